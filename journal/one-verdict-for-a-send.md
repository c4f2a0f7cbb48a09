# One verdict for a send

- **Topic:** Wallets and the public ports
- **Summary:** A send has one verdict and one deadline, and no rejection is given unconfirmed.

**Problem.** A send passed through five enums, and had two ways to the log. Each step had a timeout of its own, so a rejection [could take 11.8 s](bugs/a-rejection-outlasted-its-wallet.md).
Rejections for a price or a limit skipped the search for an earlier copy. Once parameters can be amended, the resend of a final payment would have got `underpriced`, and its wallet would have paid again.

**Design.** A send is a `Case` with one `Verdict`. `Admission::decide` takes a group through a fixed list of steps, each of which refines the verdicts that concern it.

- One timeout surrounds the list, and whatever it leaves undecided is in doubt.
- `Case::answer` gives a rejection only if the last steps have confirmed it against the settled log. So a rule that is added later is safe without its author knowing of this one. Only a fixed list of flaws, such as the wrong chain, is rejected at once.
- All that needs an executed chain is asked of `Judge`, in batches. A node that executes nothing could ask the same questions over the network. That is not built, and the guards that count a sender's allowance are still local objects.

**What went.** A lagging node used to read the log to its end, or ask its peers, before it took a send. Now an append says how far its node has read, and the log looks for copies from there.
If the log's memory does not reach that far, the node has it search the gap. So no peer's word is needed. The price is that a node more than 262,144 records behind appends the send and can only say `in doubt`.

| Other option | Why not |
| --- | --- |
| Pass a deadline to each existing step | It mends the wait, but every new step could forget it, or forget the search. |
| Settle the log for every rejection | Undecodable bytes would cost the log two commits, and get no clear answer while it is away. |
| Settle only for parameters that have in fact been amended | A node that is behind may not have seen the amendment under which another node took a copy. |

**Size.** We expected the code to shrink, and it did not. Without tests it went from 1,719 lines to 1,731, which include about 140 new ones for [equal payments](equal-payments.md) and [ethers' read of the head](the-head-beside-a-send.md).

**Cost.** `underpriced` and the like now cost a signature check and a round of [the fence](a-fence-without-a-clock.md), and are in doubt while the log is away. A flood of rejected sends is held back for 8 s, where it was 20 s. Throughput was not measured.
