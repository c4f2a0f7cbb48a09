# A story named a refused leg's amount and bank

- **Topic:** Wallets

**Found by** a model that used the product as a bank would.

**How it showed.** The manual says that a refusal names no amount and no bank. `kestrel_getStory` gave both to anybody, with the payment's texts, for a leg that a contract had made.

**Cause.** A refusal keeps its legs, so that a withdrawal can be found by its ID. The status leaves out their terms, but the story printed the legs whole.

| Option | Verdict |
| --- | --- |
| Reword the manual | A weaker promise. |
| Ask for a token | An rpc node knows no tokens, and the page is public. |
| Hide the terms once the transaction is refused | A held leg can be refused later, by a freeze. Whoever polled before that would have its terms. |
| **Show a contract's terms only once they have settled** | Chosen. The gateway's event is public from then on. A direct call's terms are in its data, and are shown unless it is refused. |

The story also leaves out the transaction's `value` once it has legs, since that is a direct withdrawal's amount.

**What it does not hide.** The transaction's bytes are public, so anybody can run them on the state of their time, and see what the contract asked for. No rule of ours can prevent that, and the manual now says so.

**Test.** `a_story_has_no_terms_of_a_leg_that_is_refused_or_of_a_contracts_that_may_yet_be` asks by hash and by ID, at each status.

**Cost.** The page no longer shows which allocation a refused leg named.
