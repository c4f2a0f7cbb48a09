//! The durable, ordered record of accepted transactions.
