//! The allocator, and how long it keeps memory that has been freed.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    time::{Duration, Instant},
};

use kestrel_protocol::Role;
use mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name. Their version is pinned for it.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// A node frees a block's worth of memory at each commit, and needs as much for the next block.
/// The allocator would hand it back after 1 s, and the kernel would then have to clear it again.
/// So it waits 30 s. With much longer, a node would come to keep the sum of all its buffers' peaks.
/// Verifiers are many, and have the time to clear memory, so theirs waits 4 s.
///
/// It is for the start of the process, while no other thread runs.
#[allow(unsafe_code)]
pub(crate) fn keep_freed_memory(role: Option<Role>) {
    let delay_ms = if role == Some(Role::Verifier) { 4_000 } else { 30_000 };
    // SAFETY: setting an option needs only that no other thread runs, and none has started.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, delay_ms) }
}

/// mimalloc, whose threads give up their empty pages by the clock.
///
/// Each thread has a page of up to 4 MiB for every size that it has asked for. Left alone, it looks
/// for empty ones only when it has refilled its lists 10,000 times, which takes a quiet thread hours.
/// A node's threads would come to hold hundreds of MiB that nothing uses.
pub struct Allocator;

/// A smaller block is not worth a look at the clock, and its page has only 64 KiB.
const TIDYING_BYTES: usize = 4 << 10;
const TIDYING_INTERVAL: Duration = Duration::from_millis(250);

#[inline]
fn before_taking(bytes: usize) {
    if bytes >= TIDYING_BYTES {
        tidy_if_due();
    }
}

#[inline(never)]
#[allow(unsafe_code)]
fn tidy_if_due() {
    // It has no destructor, so it never allocates, and is there until the thread has ended.
    thread_local!(static DUE: Cell<Option<Instant>> = const { Cell::new(None) });
    let now = Instant::now();
    if DUE.get().is_none_or(|due| due <= now) {
        DUE.set(Some(now + TIDYING_INTERVAL));
        // SAFETY: any thread may collect its own pages between two calls of the allocator.
        unsafe { libmimalloc_sys::mi_collect(false) }
    }
}

// SAFETY: every call goes to mimalloc unchanged.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        before_taking(layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        before_taking(layout.size());
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        before_taking(bytes);
        unsafe { MiMalloc.realloc(block, layout, bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

#[cfg(test)]
#[allow(unsafe_code)]
mod tests {
    use std::thread;

    use super::*;

    /// No other test here uses mimalloc, so nothing takes the pages that this one gives up.
    #[test]
    fn a_quiet_thread_gives_up_the_pages_of_sizes_that_it_no_longer_uses() {
        let layout = |kib: usize| Layout::from_size_align(kib << 10, 8).unwrap();
        // SAFETY: no size is zero, each block is freed once, and none is read or written.
        let take = |kib| (unsafe { Allocator.alloc(layout(kib)) } as usize, kib);
        let free = move |(block, kib)| unsafe { Allocator.dealloc(block as *mut u8, layout(kib)) };
        let is_held = |&(block, _): &(usize, usize)| unsafe {
            libmimalloc_sys::mi_is_in_heap_region(block as *const _)
        };
        let still_used = take(8);
        let [freed_here, freed_elsewhere] = [[20, 100, 300], [40, 200, 500]].map(|it| it.map(take));
        freed_here.into_iter().for_each(free);
        thread::spawn(move || freed_elsewhere.into_iter().for_each(free)).join().unwrap();

        // A page that its own thread has emptied is spared three times.
        for _ in 0..4 {
            thread::sleep(TIDYING_INTERVAL);
            free(take(8));
        }
        let held: Vec<_> = freed_here.into_iter().chain(freed_elsewhere).filter(is_held).collect();
        assert!(held.is_empty(), "the thread still has the pages of {held:?}");
        assert!(is_held(&still_used));
        free(still_used);
    }
}
