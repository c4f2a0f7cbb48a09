//! A block builder and EVM chain that settles atomically on Harrowgate.

fn main() {}
