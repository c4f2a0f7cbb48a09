# What an audit can know, and what the page may cost

- **Topic:** Operating
- **Summary:** The audit counts for itself and reconciles two records, and the page stays cheap.

## The audit

**Problem.** An audit that only calls `derive` and compares hashes repeats what verifiers do, and shares their bugs.

**Choice.** It also counts for itself (each accepted hash is included, refused or parked), and reconciles two records that are
written by different code: the legs that execution makes, and the rows of each bank's statement. Three checks of cash close
the loop.

**A running chain.** `harrowgate_listBanks` names no block, so its total cannot be matched to one reading of the backing.
Options: stop the chain; retry until two readings of the backing agree, which may never happen with short blocks; or accept the
total if it fits the backing at any height between two readings. The replay knows the backing at every height, so the last costs nothing.

**Confirmers.** Harrowgate's updates say that a participant changed, but not to which key. Checking old blocks against today's
keys would accuse an honest chain, so after any change the audit says that confirmations were not checked. Recording keys in
those updates would close the gap.

**Can it fail?** A proxy falsifies one kind of reply at a time, 11 lies in all, and each must break exactly the expected check.
The `outcomes` check has no such lie: it reads the log over mutual TLS, where the proxy cannot stand.

## The page

All argued, not measured.

- Computing everything in the browser from the `outcomes` subscription would send 36 bytes a transaction to each open tab, and a new
  tab would start empty. So the node keeps a row of numbers for each of 150 blocks.
- The rows come from a task that follows the published views. The driver, which is on the path to finality, does nothing for it. A block that
  is proposed and superseded between two looks is counted but not listed.
- The browser cannot reach ops ports, so the rpc node asks them. Anyone can open the page, so a round is shared by all viewers, is followed by
  a pause that grows with the cluster, and never delays a reply. A frozen node takes 2 s to count as down.
- Text stays text by construction: the content security policy requires trusted types, so the browser throws on any `innerHTML`.

## What stock clients showed

Measured with viem 2.58, ethers 6.17, web3.py 8.0 and cast 1.7.

- When an estimate failed for a leg, ethers said only `missing revert data`. It searches the error for an object with a `message` about
  a revert and hex `data`, so the error now carries the reason in that form too, beside `data.reason`.
- The execution API's receipt schema allows no extra field, so `refusalReason` breaks it. The field stays, since it is the only place where
  a stock client meets the reason. The schema test allows that one field.
- A wrong guess: cast seemed to succeed on a revert. Its npm launcher drops the exit code, so the tests run the binary itself.
