# Commands refused times that the manual allows

- **Topic:** The operator's tools and the manual

**Found by** a model that tested upgrades. We found the token's life and the hold time while looking for the same mistake elsewhere.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--settle-within 2h` was "longer than an hour", and so was `access token --lasts 8h`, the example in its own help. | The type of these flags had a bound that was meant for blocks and proofs. | The type allows a day. A description bounds its block time and proofs by itself. | `an_expired_hash_never_runs…`, `tests/page/private.test.ts` and `mistakes.rs` |
| `--expires` refused a time with an offset. | It had its own parser. | It shares that of `restore --not-before`. | `an_expiry_may_have_any_zone_but_needs_one` |
| `certificates renew --valid-for 12m` gave twelve minutes in silence. | It printed no date. | It prints when they end, before anything is copied out. | `certifying.rs` |
| `participant new-key` named a next step that Harrowgate refuses for a first key. | The note knew only one case. | It names both. | None |
