//! Frees old versions of the state on a thread of their own.

use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

use crate::account::AccountLeaf;
use crate::trie::Trie;

/// Versions waiting to be freed. At the bound, whoever drops one more frees it.
const QUEUE: usize = 64;

static REAPER: LazyLock<SyncSender<Trie<AccountLeaf>>> = LazyLock::new(|| {
    let (sender, tries) = sync_channel(QUEUE);
    std::thread::Builder::new()
        .name("state-reaper".into())
        .spawn(move || tries.into_iter().for_each(drop))
        .expect("the system has room for one more thread");
    sender
});

pub(crate) fn free(accounts: Trie<AccountLeaf>) {
    drop(REAPER.try_send(accounts));
}
