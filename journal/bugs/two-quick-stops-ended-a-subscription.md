# Two quick stops ended a subscription at a front

- **Topic:** Wallets

**Found by** the project's CI, where `a_quiet_subscription_goes_on_without_the_blocks_that_it_has_passed` failed once. With 64 copies at a time it failed in 80 of 305 runs.

**How it showed.** A front ended a subscription when its rpc node stopped, though another was fit.

**The cause.** A subscription that failed twice within a second was taken to fail anywhere. On a busy machine the test's first node lagged, so the subscription moved to the second, and then met both of their stops.

**The fix.** It ends only if it has also got no further between the two failures.

**The test** is that one, which then passed 192 of 192 runs under the same load.

**The cost** is none that we know of.
