# `init` gave a removed node's name to a new node

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** Once the removed node's folder was deleted, the next node got its name, and the removed process was let in again with its old certificate.

**Cause.** Only the folders recorded which names had been used.

**Fix.** `topology.json` lists the removed names, and a new node's number is past every one of its role.

**Test.** `a_removed_nodes_name_is_not_used_again_although_its_folder_is_gone`.

**Cost.** 0.2.0 refuses a topology with that list. If 0.2.0 removed the highest name of a role and its folder is gone, nothing records that name.
