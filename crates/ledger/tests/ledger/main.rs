//! Harrowgate's rules in memory, and its services on real replicas.

mod access;
mod bad_input;
mod blocks;
mod commits;
mod edits;
mod group;
mod holds;
mod properties;
mod service;
mod world;
