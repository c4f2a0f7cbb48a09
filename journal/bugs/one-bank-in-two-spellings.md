# One bank in two spellings, and a mistyped currency

- **Topic:** Banks

**Found by** a model that gave release 0.4.0 an operator's slips.

**How it showed.** `North Bank` and `NORTH BANK` became two banks, each with cash. `init` and `set-currency` took `EUT`, which could then never change.

**The cause.** Names were compared as bytes, and a currency only had to be three capitals.

**The fix.** A new chain's names are compared without case and spaces, and so are admissions under protocol version 5. A new currency must be in ISO 4217. Existing chains keep theirs.

`init` also took a participant's private seed for its public key, since about half of all seeds are points on the curve. `make-keys` now prints a checksum, which a new chain requires.
An existing chain's description may lack it, since 0.4.0 printed none, and is then not checked.

**The test** is `a_second_spelling_of_a_name_and_an_unlisted_currency_are_refused`, and the cluster test of `init`'s banks has the same cases. The test of a participant's own keys, in `certifying.rs`, tries a wrong one.

**The cost.** A private currency code is refused, and one that ISO adds needs a newer `iso_currency` crate.
