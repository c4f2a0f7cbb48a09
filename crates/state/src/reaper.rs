//! Frees large things, such as old versions of the state, on a thread of their own.

use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

/// Things that wait to be freed. At the bound, whoever has one more frees it.
const QUEUE: usize = 64;

static REAPER: LazyLock<SyncSender<Box<dyn Send>>> = LazyLock::new(|| {
    let (sender, garbage) = sync_channel(QUEUE);
    std::thread::Builder::new()
        .name("reaper".into())
        .spawn(move || garbage.into_iter().for_each(drop))
        .expect("the system has room for one more thread");
    sender
});

pub fn free_later(garbage: impl Send + 'static) {
    drop(REAPER.try_send(Box::new(garbage)));
}
