# The wallet guide made a wallet pay twice

- **Topic:** Wallets

**Found by** a model that tested fronts and stock clients from outside.

**How it showed.** A front died before it answered a send. web3.py repeated the request unseen, and raised `already known`. The guide said that after a first send this means "not made", so the wallet signed the next nonce.

**Cause.** The guide assumed that a program knows whether its send is the first. The examples died on the same answer, and the reference called -32003 final although an unanswered copy can still arrive.

**Fix.** `already known` always means "wait for the receipt", and a rejected payment keeps its nonce. The guide's programs tell equal payments apart by an ID in the access list. The examples sign once and resend.

**Cost.** The ID takes 4,300 gas. A wallet that compares hashes with its own records needs none.

**Tests.** `tests/clients/repeats.test.ts` runs the guide's and the examples' own code with viem, ethers and web3.py, behind a proxy that loses replies and repeats sends.
