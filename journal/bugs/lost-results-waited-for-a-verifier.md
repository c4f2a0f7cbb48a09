# Lost results waited for a verifier

- **Topic:** Rules of the chain

**Found by** a model that used the product as a customer.

**How it showed.** With the only verifier paused, a bank revoked an allocation, and the hold lapsed. Harrowgate reported the allocation as revoked for good, and 30 s later the withdrawal still read `proposed` and `success`, in a block that read `proved`.

**The cause.** [A loss has two steps](an-open-block-was-reordered.md): Harrowgate marks it, and cuts the list once a verifier has reported the order. Nodes undid blocks only at the cut. That entry counted this as a cost, but it is a wrong answer, since the node knew that the block could never commit.

**The fix.** A node that shows results undoes everything from the first lost entry as soon as it has the mark, and takes no lost entry as an answer, in its forecast either. The same script now reads `accepted` at once.
Verifiers must still go on through the lost blocks. Builders do too, as before, since they show nothing to wallets.

A front compares rpc nodes by the list's epoch, which rises only at the cut. A node that had not heard of the mark had executed further, so it would have counted as ahead, and brought `success` back. A node's mark now says that the list ends in a loss.

A `refusing` status stays until the rebuild, as after any loss. It usually comes straight back, and a wallet that acts on it signs the same nonce, which is safe.

**Tests.** `a_node_takes_back_lost_results_while_every_verifier_is_away`, for an open block and a sealed one. Every run of the simulation now checks it at each step of its rpc node.
