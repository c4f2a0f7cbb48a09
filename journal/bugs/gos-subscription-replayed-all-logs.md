# A Go program's subscription replayed every old log

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, with no fault. [An earlier fix](filters-that-skipped-logs.md) had caused it, by making a subscription keep to its range.

**How it showed.** The request that go-ethereum's `SubscribeFilterLogs` makes with no range got all 5 old logs at each subscription, and -32602 once the chain had over 10,000 blocks. Release 0.2.0 pushed only new logs. The tester read that client's source, and sent its request with a script.

**Cause.** That client cannot leave the range out, and sends `0x0` to `latest` for none.

**Fix.** `eth_subscribe` takes exactly that range as none. Block 0 has no logs, so `0x1` or `earliest` asks for them all.

**Test.** `the_range_that_gos_client_sends_for_none_subscribes_to_new_logs_only`.

**Cost.** A client that means that range literally gets no old logs, as in release 0.2.0.
