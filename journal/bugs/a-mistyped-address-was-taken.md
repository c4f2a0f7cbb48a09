# `kestrel bank` took a mistyped address

- **Topic:** Banks

**Found by** a model that tried bad input on the banks' commands.

**How it showed.** `deposit --wallet` and `allocate --drawer` accepted an address whose checksum was wrong. Anybody may claim a deposit for a wallet that has no code, so the cash could end where nobody has a key.

**Cause.** The library's parser ignores case. `init` had been given a check for the same mistake, and nobody had looked for other commands that take an address.

**Fix.** All three use one parser. Harrowgate's API still takes any case, as Ethereum's does.

**Test.** `an_address_with_a_wrong_checksum_is_refused`.

**Cost.** A script that passes mixed case with no valid checksum must pass lower case.
