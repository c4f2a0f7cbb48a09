//! Real rpc nodes, reached over HTTP and WebSocket, against a log and a ledger that each test
//! scripts. That puts a node in states, such as "behind", which a cluster passes through by chance.

use kestrel_virtual_time as _;

mod archived;
mod backfill;
mod backing_off;
mod bad_input;
mod batch_order;
mod batches;
mod borrowing;
mod copies;
mod cut_off;
mod deferring;
mod distance;
mod doubting;
mod estimating;
mod filling;
mod filtering;
mod fronts;
mod holding;
mod large_blocks;
mod listing;
mod memory;
mod overload;
mod overriding;
mod past;
mod pushing;
mod quota;
mod reading;
mod rebooting;
mod reference;
mod rejecting;
mod repeating;
mod restarting;
mod results;
mod rewinding;
mod sending;
mod simulating;
mod slow_archive;
mod statuses;
mod stores;
mod stranded;
mod traces;
mod undoing;
mod waiting;
mod withdrawals;
mod world;
