//! Deriving blocks from the log, and following the chain.
