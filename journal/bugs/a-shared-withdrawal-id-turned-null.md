# A withdrawal's ID turned `null` when another wallet asked for it

- **Topic:** Wallets

**Found by** a model that tested a private chain from outside.

**How it showed.** Alice's attempt through a listed contract was `refused`. Once Bob had settled the same ID, or had only been refused after her, she got `null`.

**Cause.** The node chose the ID's transaction among everybody's, and only then asked whether the caller saw it.

**Fix.** If the chosen one is hidden, the node chooses again among those that the caller sees. If a hidden one has settled the ID, the caller gets `forbidden`, since `refused` would invite it to pay by another ID.

**Test.** `a_wallet_keeps_the_status_of_an_id_that_others_ask_for_until_one_of_them_settles_it`.

**Cost.** A wallet that has asked for an ID learns that another has settled it, as its next attempt would also show. The second search gives up with -32002 after 1,024 hidden attempts.
