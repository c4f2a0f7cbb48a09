//! Harrowgate, the settlement ledger.
