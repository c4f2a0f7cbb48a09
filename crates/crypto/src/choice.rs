//! The one switch between this crate's own arithmetic and the libraries'.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static ONLY_LIBRARIES: AtomicBool = AtomicBool::new(false);

/// From now on this process hashes with alloy and recovers each key with libsecp256k1, and checks no
/// signatures in batches. No result changes, unless this crate has a bug, which the process then does not share.
pub fn use_only_libraries() {
    ONLY_LIBRARIES.store(true, Relaxed);
}

pub(crate) fn allows_own_code() -> bool {
    !ONLY_LIBRARIES.load(Relaxed)
}
