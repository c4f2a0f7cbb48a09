# The operator's page said false things

- **Topic:** The operator's tools and the manual

**Found by** a model that used the page in a browser, on a devnet with faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At a node that was cut off, a contract's paid withdrawal read "refused", or as never asked for. `kestrel_getWithdrawalStatus` said the same. | The node answered from its last head. Errors at a node that knows itself to be behind had ended only some of this, since it may reach no other rpc node. | Without a check of the head, only a settlement is certain. A refusal, a revert and `null` become -32002. Calling the first two `unknown` was tried first, but that named an attempt which had ended, and looked like an answer to a client that retries only errors. |
| A good leg had another leg's reason, heading and amount. | The page dropped the failed leg's index. | The searched leg comes first, and the failed one is marked. |
| A story stayed "finalized" after a restore. | The page stopped asking. | It asks again when `Kestrel-Recovery` rises. |
| A paused node dated a commit 21 s late. | Its stamps are when it heard. | It asks Harrowgate when a leg settled, and marks its own times as its own. The feed has no time for a commit, so a block without legs has only those. |
| A node that was cut off called the chain stalled. | It took its own silence for the group's. | It says `Cut off` if a later roll call finds a leader, or another rpc node is ahead. |
| An unknown outcome stood beside "Proposed" or "reverted". | Those came from a block that may never commit. | They are left out, and the verdict says that outcomes are unknown. |
| "Running" in green, with an alarm on a ledger. | The roll call left alarms out. | It gives each alarm's kind, and the verdict is `Alarm`. |
| A sponsor stood for the wallet, a reverted payment "sends" coins, and a duplicate hid its settlement. | The page showed what was asked for. | It tells what was paid from what was asked for, and links to the settlement. |
| During a restore it advised `kestrel replica recover`, and a hidden tab kept its old verdict. | Empty replicas look lost for a moment, and a hidden tab asks nothing. | The page gives no such advice, and a hidden tab's title has no verdict. |

The same tester found smaller faults, which are fixed too: empty and long searches, encoded addresses, lost keyboard focus, the pipeline on a phone, a queued transaction's missing nonce, times with no date or zone, and the browser's own words for a timeout.

**Tests.** Each has one in Chromium, in `tests/page/faults.test.ts` or `tests/page/page.test.ts`.

**Cost.** While Harrowgate is away for everybody, `kestrel_getWithdrawalStatus` gives `unknown` for an open attempt, and -32002 for any other ID that has not settled. It does so too if the check of the head takes over 1 s. A settled story costs Harrowgate one read. A window under 760 pixels shows the pipeline's numbers without its bars.
