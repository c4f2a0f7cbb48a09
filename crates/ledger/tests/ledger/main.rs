//! Harrowgate's rules in memory, and its services on real replicas.

use kestrel_virtual_time as _;

mod access;
mod archiving;
mod bad_input;
mod blocks;
mod builder;
mod commits;
mod cutting_back;
mod days;
mod edit_wait;
mod edits;
mod estimates;
mod feeds;
mod group;
mod hold_time;
mod holds;
mod known_issues;
mod listing;
mod mandates;
mod migration;
mod movements;
mod nodes;
mod officers;
mod payments;
mod properties;
mod registry;
mod replay;
mod restores;
mod retention;
mod service;
mod sockets;
mod statements;
mod tokens;
mod version_3;
mod version_4;
mod world;
