# When a private chain says `null`

- **Topic:** Wallets and the public ports
- **Summary:** A `null` must neither take back what its caller has seen, nor tell a hidden transaction from an unknown one.

On a private chain `null` means "none that you see", but programs read it as "never accepted", and pay again. A model that tested such a chain found three ways in which that went wrong.
[A released wallet's payment](bugs/a-released-wallets-payment-turned-null.md) and [a shared ID](bugs/a-shared-withdrawal-id-turned-null.md) turned `null`, and [an outage of the archive](bugs/a-stranger-told-an-old-payment-from-an-unknown-one.md) showed which old payments exist.
The options below were argued from the code. Only the chosen ones were built.

## A caller that has lost sight of a sender

Any answer but `null` tells the caller that the transaction exists. That is no news for one that it could see before, so the node has to know which those are.

| Option | Verdict |
| --- | --- |
| Never give `null` to anybody who has been a bank or an auditor | It leaks nothing and is never wrong. But a bank needs `null` to learn what a restore has lost, and its `Payer` needs it to say `not paid`. |
| `forbidden` for every transaction of a former wallet | An ID can be guessed, so the bank could follow a former customer for ever. |
| `forbidden` up to the block of the release | The bank sees the wallet until that block is final, and by then it has seen later transactions as open. Those would turn `null`, and they are the ones that it would send again. |
| `forbidden` up to the moment at which that block became final | Exact, but the chain does not record that moment. Each node knows only its own, and forgets it with the window. |
| **`forbidden` up to an hour after that block's time** | Chosen. |

The hour errs towards a small leak, and away from a wrong answer. It leaves one case: if the release's block takes over an hour to commit, a payment that the bank saw as open after that hour turns `null`. No final status can.

We first thought of showing the bank the old statuses themselves. But a release is meant to end its sight of the wallet's past too, and the transfers already went with it.

## A search that can fail

A filter on the node's disk rules out an unknown key, and only the archive can say whose a known one is.

| Option | Verdict |
| --- | --- |
| Give `null` when the archive fails | That is a wrong answer for the payment's owner. |
| Index each transaction under its sender too | A wallet would then never search for another's. But a bank has thousands of wallets, and sees the past of each that it registers later. |
| Keep a fingerprint of each sender on the disk | It grows with the chain for good, which the archive is there to prevent. |
| Fail while the archive is known to be away | The node learns that from the first failed read, and that read is the leak. A caller could also use up its own share of the archive's turns. |
| **Make each `null` read the archive, in the caller's own turn** | Chosen. The usual payment gets no such `null`, since its wallet asks only about a transaction that has been accepted. |

A store that has lost one block still fails only the searches that end there, and a search that finds something still takes longer. The manual lists both.
