//! Followers of a large cluster, over real connections, while relays die, return and lie.

mod cluster;
mod counters;
mod failing;
mod lying;
mod stripes;
