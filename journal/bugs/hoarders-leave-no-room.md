# Hoarding banks locked the others out

- **Topic:** Admission and load

**Found by** a model that tested the banks' API from outside.

**How it showed.** After eleven or twelve banks had each made allocations until `over_share`, a bank with none got `over_share` too.

**Cause.** Each bank could take half of what was left, so the room halved to nothing.

**Fix.** An eighth of the room is set aside in equal parts. A bank may always have its part, and nobody takes more once only an eighth is free.

**Tests.** `every_bank_gets_its_part_however_many_have_hoarded_before_it` in `crates/ledger/src/api/writer.rs`.

**Cost.** Forty banks that all try get 34,000 each, where they got 38,000.
