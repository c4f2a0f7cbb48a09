# A drill's update number got silence at the real chain

- **Topic:** Banks

A number from a later generation than the ledger's gets `history_restored`. Numbers past the last generation do not, since clients pass the largest number to ask where the updates end. A drill runs one generation past the last, so that no chain can reach it, and so fell on the wrong side.

A model that tested restores read a bank's updates from a drill and resumed at the real chain, which gave empty pages for ever. The range now includes the drill's generation.
