//! The parts of `kestrel devnet`.

pub mod children;
pub mod demo;
pub mod layout;
pub mod settings;
