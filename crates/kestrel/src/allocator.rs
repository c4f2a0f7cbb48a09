//! How long the allocator keeps memory that has been freed.

use kestrel_protocol::Role;

/// `mi_option_purge_delay`, which the bindings do not name. Their version is pinned for it.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// A node frees a block's worth of memory at each commit, and needs as much for the next block.
/// The allocator would hand it back after 1 s, and the kernel would then have to clear it again.
/// So it waits 30 s. With much longer, a node would come to keep the sum of all its buffers' peaks.
/// Verifiers are many, and have the time to clear memory, so theirs waits 4 s.
///
/// It is for the start of the process, while no other thread runs.
#[allow(unsafe_code)]
pub fn keep_freed_memory(role: Option<Role>) {
    let delay_ms = if role == Some(Role::Verifier) { 4_000 } else { 30_000 };
    // SAFETY: setting an option needs only that no other thread runs, and none has started.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, delay_ms) }
}
