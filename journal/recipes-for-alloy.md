# Recipes for alloy, and no package

- **Topic:** Wallets and the public ports
- **Summary:** alloy gets four functions to copy, which are built outside the workspace.

A model that ran alloy 2.10 against release 0.5.0 found no error in 3,440 payments through killed and frozen leaders, and four traps in its defaults.

| Trap | Measured | Why no node can mend it |
| --- | --- | --- |
| The provider counts nonces, and a refusal spends none. | After one refusal, 3 of 3 later payments were refused, each after 30 s. | A failed estimate does the same, and never reaches the log. |
| `call` reads `pending`. | It read an order as paid, and after a freeze as unpaid. | The request is the same as that of a program which wants `pending`. |
| `watch` looks for the hash in blocks' lists. | It was still waiting 40 s after a refusal. | A refused transaction is in no block. |
| `FallbackLayer` sends to three nodes, and takes the first reply. | 5, 8 and 13 of 60 payments failed, and all were made. | Giving a repeat its hash would hide an [equal payment](equal-payments.md). |

A third client package would have to mirror the other two. Four functions of about 70 lines avoid every trap, so they are an example to copy, in `examples/rust`.

## What the test costs

As a dependency of the workspace's tests, alloy's provider would be built by everybody, and its features would change the alloy crates that the nodes are tested with. So the example is a workspace of its own, without optimisation or TLS.
Its first build took 44 s with four jobs and 162 s of CPU, and its five tests 13 s. They run as one part, beside the other suites. Listing that part only fetches the crates, so that nobody builds them by listing the suites.
