//! The parts of `kestrel devnet`.

pub mod children;
pub mod demo;
pub mod deputies;
pub mod faults;
pub mod layout;
pub mod settings;
