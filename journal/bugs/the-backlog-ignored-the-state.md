# The default backlog ignored the state's memory

- **Topic:** Admission and load

**Found by** a model that loaded nodes from outside.

**How it showed.** An rpc node that was told it had 1,344 MiB held 960 MiB of state. With no commits, it passed its memory after 264,000 sends, and still accepted more.

**Cause.** The default for `backlog_mib` was half of all the memory.

**Fix.** It is half of what is left once the state is loaded. A node with a large state thus turns sends away sooner in a stall. The figure is fixed at the start, so a state that grows by more than the other half needs a restart.

**Test.** `by_default_the_backlog_may_take_nothing_that_the_state_has`, in `crates/rpc`.
