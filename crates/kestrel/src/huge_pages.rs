//! Gives a node transparent huge pages only if it is large.
//!
//! Each thread's heap touches a little of many 2 MiB pages, which cost a small node over 100 MiB for
//! nothing. A large one hardly notices that, and updates its state a fifth faster with them. See
//! `journal/idle-cost.md` and `journal/a-cheaper-trie.md`.

use std::time::Duration;

use kestrel_node::Node;
use kestrel_protocol::Role;
use nix::sys::prctl::set_thp_disable;

use crate::allocator::give_back_promptly;

const LARGE_NODE_BYTES: u64 = 1 << 30;
/// About 900,000 wallets.
const LARGE_CHECKPOINT_BYTES: u64 = 80 << 20;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Before any thread starts. A failure, here or below, changes only speed or size.
pub fn start_without() {
    set_thp_disable(true).ok();
}

pub fn use_when_large(node: &Node) {
    let will_be_large = Role::FOLLOWERS.contains(&node.role)
        && kestrel_follower::stored_bytes(node) >= LARGE_CHECKPOINT_BYTES;
    if will_be_large {
        become_large();
        return;
    }
    // Verifiers are many, and a small one has the time to clear its memory again.
    give_back_promptly(node.role == Role::Verifier);
    tokio::spawn(async {
        while resident_bytes() < LARGE_NODE_BYTES {
            kestrel_net::next_tick(CHECK_INTERVAL).await;
        }
        become_large();
    });
}

fn become_large() {
    give_back_promptly(false);
    set_thp_disable(false).ok();
}

fn resident_bytes() -> u64 {
    let memory = procfs::process::Process::myself().and_then(|process| process.statm());
    memory.map_or(0, |pages| pages.resident * procfs::page_size())
}
