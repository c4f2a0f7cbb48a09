//! Bounds the memory that large results leave behind.
//!
//! The budget of replies counts a result until it is sent. But a node's allocator then keeps its
//! memory for 30 s, and seldom gives the same to the next one, which is made on another thread. So a
//! flood of statements would hold several times the budget, and more on a faster machine.

use std::sync::{
    OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// Hands the process's freed memory back to the kernel. The program that chose the allocator sets it.
pub static GIVE_BACK_FREED_MEMORY: OnceLock<fn()> = OnceLock::new();

/// The memory of a smaller result is soon reused. No write or payment has a larger one.
const LARGE_BYTES: usize = 64 << 10;
/// Freed memory goes back each time that this much of large results has been made.
const MOST_SPENT_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub struct Spent(AtomicU64);

impl Spent {
    pub fn count(&self, result_bytes: usize) {
        if result_bytes >= LARGE_BYTES
            && let before = self.0.fetch_add(result_bytes as u64, Relaxed)
            && before % MOST_SPENT_BYTES + result_bytes as u64 >= MOST_SPENT_BYTES
            && let Some(give_back) = GIVE_BACK_FREED_MEMORY.get()
        {
            tokio::task::spawn_blocking(give_back);
        }
    }
}
