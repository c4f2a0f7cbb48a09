//! Works on a stream's items on all of rayon's threads, while the caller's thread reads and writes.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, sync_channel};

use rayon::Yield;

/// The items under way for each thread. One slow item then holds up no other.
const ITEMS_PER_THREAD: usize = 4;

/// Gives `take` the result of `work` on each item, in the items' order.
pub fn map_in_order<T: Send, R: Send, E>(
    items: impl Iterator<Item = Result<T, E>>,
    work: impl Fn(T) -> R + Sync,
    mut take: impl FnMut(R) -> Result<(), E>,
) -> Result<(), E> {
    let (work, most) = (&work, ITEMS_PER_THREAD * rayon::current_num_threads());
    rayon::in_place_scope_fifo(|scope| {
        let mut results = VecDeque::new();
        for item in items {
            let (item, (sender, result)) = (item?, sync_channel(1));
            scope.spawn_fifo(move |_| drop(sender.send(work(item))));
            results.push_back(result);
            let excess = results.len().saturating_sub(most);
            results.drain(..excess).map(wait_for).try_for_each(&mut take)?;
        }
        results.into_iter().map(wait_for).try_for_each(take)
    })
}

fn wait_for<R>(result: Receiver<R>) -> R {
    // The caller may be its pool's only thread. Otherwise it takes no work, which would keep it from reading.
    while rayon::current_num_threads() == 1 && rayon::yield_local() == Some(Yield::Executed) {}
    result.recv().expect("the work does not panic")
}
