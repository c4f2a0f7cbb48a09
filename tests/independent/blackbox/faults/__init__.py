"""A local devnet, and the faults done to it."""
