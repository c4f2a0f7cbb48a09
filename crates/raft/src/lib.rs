//! One replication layer for the log and the ledger.
