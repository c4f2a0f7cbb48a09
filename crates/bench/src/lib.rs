//! Workload player and promise checker.
