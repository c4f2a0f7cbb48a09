//! The types, signatures and calls that pass between roles.
