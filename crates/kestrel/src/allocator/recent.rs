//! The last few small blocks that each thread has freed, which it takes again before any others.
//!
//! mimalloc reuses a freed block only when the rest of its page's free list is used up. In a large heap
//! those are scattered and cold, so even a buffer that lives for a microsecond costs a cache miss.
//! See `journal/a-cache-before-the-allocator.md`.

use std::{alloc::Layout, cell::Cell, ptr};

/// Sizes are rounded up to a multiple of this, as mimalloc's own are. Blocks are aligned to it.
const STEP_BYTES: usize = 16;
const CLASSES: usize = 64;
/// A thread keeps this many blocks of each class, and so at most 260 KiB.
const DEPTH: usize = 8;

/// The sizes, up to 1 KiB, that can share one another's blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Class(usize);

impl Class {
    #[inline]
    pub fn of(layout: Layout) -> Option<Self> {
        let index = layout.size().wrapping_sub(1) / STEP_BYTES;
        (index < CLASSES && layout.align() <= STEP_BYTES).then_some(Self(index))
    }

    /// A block for any size of the class, which is null if memory has run out.
    #[inline]
    pub fn take(self) -> *mut u8 {
        match RECENT.try_with(|recent| recent.pop(self)) {
            Ok(Some(block)) => block,
            // SAFETY: the size is within `MI_SMALL_SIZE_MAX`, which is 128 words.
            _ => unsafe { libmimalloc_sys::mi_malloc_small((self.0 + 1) * STEP_BYTES).cast() },
        }
    }

    /// # Safety
    /// `block` came from [`Class::take`] of this class, on any thread, and is not used again.
    #[inline]
    pub unsafe fn give(self, block: *mut u8) {
        if RECENT.try_with(|recent| recent.push(self, block)) != Ok(Some(())) {
            // SAFETY: the block is mimalloc's, and nothing has kept it.
            unsafe { libmimalloc_sys::mi_free(block.cast()) }
        }
    }
}

const _: () = assert!(CLASSES * STEP_BYTES <= libmimalloc_sys::MI_SMALL_SIZE_MAX);

struct Recent {
    counts: [Cell<u8>; CLASSES],
    blocks: [[Cell<*mut u8>; DEPTH]; CLASSES],
}

// The standard library keeps its list of destructors without the global allocator.
thread_local! {
    static RECENT: Recent = const {
        Recent {
            counts: [const { Cell::new(0) }; CLASSES],
            blocks: [const { [const { Cell::new(ptr::null_mut()) }; DEPTH] }; CLASSES],
        }
    };
}

impl Recent {
    #[inline]
    fn pop(&self, Class(class): Class) -> Option<*mut u8> {
        let top = self.counts[class].get().wrapping_sub(1);
        let block = self.blocks[class].get(usize::from(top))?.get();
        self.counts[class].set(top);
        Some(block)
    }

    #[inline]
    fn push(&self, Class(class): Class, block: *mut u8) -> Option<()> {
        let count = self.counts[class].get();
        self.blocks[class].get(usize::from(count))?.set(block);
        self.counts[class].set(count + 1);
        Some(())
    }
}

impl Drop for Recent {
    fn drop(&mut self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = self.pop(class) {
                // SAFETY: the block is mimalloc's, and this was its only owner.
                unsafe { libmimalloc_sys::mi_free(block.cast()) }
            }
        }
    }
}
