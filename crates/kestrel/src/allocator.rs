//! The allocator, and how long it keeps memory that has been freed.

#[allow(unsafe_code)]
mod recent;

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use mimalloc::MiMalloc;

use recent::Class;

/// `mi_option_purge_delay`, which the bindings do not name. Their version is pinned for it.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// A node frees a block's worth of memory at each commit, and needs as much for the next block.
/// The allocator would hand it back after 1 s, and the kernel would then have to clear it again.
/// So it waits 30 s. With much longer, a node would come to keep the sum of all its buffers' peaks.
///
/// It is for the start of the process, while no other thread runs.
#[allow(unsafe_code)]
pub(crate) fn keep_freed_memory() {
    // SAFETY: setting an option needs only that no other thread runs, and none has started.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, 30_000) }
}

static GIVES_BACK_PROMPTLY: AtomicBool = AtomicBool::new(false);

/// Memory that goes back must be cleared and mapped again for the next block. At every tidying, that took a
/// fifth of a small verifier's time.
const GIVING_BACK_INTERVAL: Duration = Duration::from_secs(10);

/// While this is set, free memory goes back to the kernel that often.
#[cfg(target_os = "linux")]
pub(crate) fn give_back_promptly(is_prompt: bool) {
    GIVES_BACK_PROMPTLY.store(is_prompt, Relaxed);
}

/// Hands back all free memory, apart from the pages that other threads hold.
#[allow(unsafe_code)]
pub(crate) fn give_back_freed() {
    // SAFETY: any thread may collect its own pages between two calls of the allocator.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// Hands back the memory of a state that has been dropped, once that has been freed in the background.
/// The allocator does so only while it is in use, so a process that goes on to idle would keep gigabytes.
pub(crate) fn give_back_freed_state() {
    struct Last;
    impl Drop for Last {
        fn drop(&mut self) {
            rayon::broadcast(|_| give_back_freed());
            give_back_freed();
        }
    }
    kestrel_state::free_later(Last);
}

/// mimalloc, whose threads reuse the small blocks that they freed last, and give up their empty pages
/// by the clock.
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
        unsafe { libmimalloc_sys::mi_collect(is_time_to_give_back(now)) }
    }
}

/// It is true for only one thread in each interval.
fn is_time_to_give_back(now: Instant) -> bool {
    static DUE: Mutex<Option<Instant>> = Mutex::new(None);
    GIVES_BACK_PROMPTLY.load(Relaxed)
        && DUE.try_lock().is_ok_and(|mut due| {
            let is_due = due.is_none_or(|due| due <= now);
            *due = if is_due { Some(now + GIVING_BACK_INTERVAL) } else { *due };
            is_due
        })
}

// SAFETY: a block whose layout has a class is taken and given back through that class alone, and is
// large enough for all its sizes. Every other call goes to mimalloc unchanged.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(class) = Class::of(layout) {
            return class.take();
        }
        before_taking(layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(block) = Class::of(layout).map(Class::take) else {
            before_taking(layout.size());
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) }
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        match (Class::of(layout), Class::of(new)) {
            (None, None) => {
                before_taking(bytes);
                unsafe { MiMalloc.realloc(block, layout, bytes) }
            }
            (before, after) if before == after => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match Class::of(layout) {
            Some(class) => unsafe { class.give(block) },
            None => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }
}

#[cfg(test)]
#[allow(unsafe_code)]
mod tests {
    use std::thread;

    use rand::prelude::*;

    use super::*;

    /// Another test might take the pages that one has given up.
    static ALONE: Mutex<()> = Mutex::new(());

    /// A block that is filled with one byte, so that any overlap with another shows.
    struct Filled(usize, Layout, u8);

    impl Filled {
        fn new(block: *mut u8, layout: Layout, byte: u8) -> Self {
            assert!((block as usize).is_multiple_of(layout.align()));
            assert!(unsafe { libmimalloc_sys::mi_usable_size(block.cast()) } >= layout.size());
            unsafe { block.write_bytes(byte, layout.size()) };
            Self(block as usize, layout, byte)
        }
    }

    fn is_filled(block: *mut u8, bytes: usize, byte: u8) -> bool {
        unsafe { std::slice::from_raw_parts(block, bytes) }.iter().all(|it| *it == byte)
    }

    fn shuffle(live: &mut Vec<Filled>, rng: &mut StdRng) {
        let most = *[40, 1_100, 3_000].choose(rng).unwrap();
        let (bytes, byte) = (rng.random_range(1..most), rng.random());
        if live.len() < rng.random_range(1..200) {
            let layout = Layout::from_size_align(bytes, 1 << rng.random_range(0..7)).unwrap();
            let block = match rng.random() {
                true => unsafe { Allocator.alloc(layout) },
                false => Some(unsafe { Allocator.alloc_zeroed(layout) })
                    .filter(|block| is_filled(*block, bytes, 0))
                    .expect("it is zeroed"),
            };
            return live.push(Filled::new(block, layout, byte));
        }
        let Filled(block, old, held) = live.swap_remove(rng.random_range(0..live.len()));
        assert!(is_filled(block as *mut u8, old.size(), held));
        if rng.random() {
            return unsafe { Allocator.dealloc(block as *mut u8, old) };
        }
        let block = unsafe { Allocator.realloc(block as *mut u8, old, bytes) };
        assert!(is_filled(block, bytes.min(old.size()), held));
        live.push(Filled::new(block, Layout::from_size_align(bytes, old.align()).unwrap(), byte));
    }

    #[test]
    fn blocks_of_any_size_keep_their_bytes_as_they_grow_shrink_and_change_threads() {
        let (_alone, mut live, mut rng) = (ALONE.lock(), Vec::new(), StdRng::seed_from_u64(1));
        for _ in 0..10 {
            let work = || (0..5_000).for_each(|_| shuffle(&mut live, &mut rng));
            thread::scope(|scope| scope.spawn(work).join()).unwrap();
        }
    }

    #[test]
    fn a_small_block_is_the_next_to_be_reused() {
        let (_alone, [first, second]) = (ALONE.lock(), [97, 112].map(Layout::array::<u8>));
        let block = unsafe { Allocator.alloc(first.clone().unwrap()) };
        unsafe { Allocator.dealloc(block, first.unwrap()) };
        assert_eq!(unsafe { Allocator.alloc(second.unwrap()) }, block);
    }

    #[test]
    fn a_quiet_thread_gives_up_the_pages_of_sizes_that_it_no_longer_uses() {
        let _alone = ALONE.lock();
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
