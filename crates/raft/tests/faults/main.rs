//! Faults done to real replica processes. Each test ends by reading back, from every member, all
//! that was acknowledged.

use kestrel_virtual_time as _;

mod copies;
mod crashes;
mod cuts;
mod disks;
mod founding;
mod given_up;
mod group;
mod locks;
mod marks;
mod measure;
mod member;
mod operations;
mod orders;
mod power;
mod quorums;
mod reads;
mod replacing;
mod returning;
mod sites;
mod slowness;
mod small_files;
mod undone;
