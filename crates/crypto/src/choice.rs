//! Which arithmetic a process uses: this crate's own or the libraries', and on which vectors.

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

/// Setting `KESTREL_NO_AVX512` gains nothing: it makes hashing and signatures two to three times as
/// dear. It is for profiling the code that other processors run, as in `journal/lanes-for-avx2.md`.
#[cfg(target_arch = "x86_64")]
pub(crate) fn allows_avx512() -> bool {
    static IS_ALLOWED: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var_os("KESTREL_NO_AVX512").is_none());
    *IS_ALLOWED
}
