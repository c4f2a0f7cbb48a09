//! Lets the cache misses of a batch overlap.

/// Asks the processor for all of `item`, and does not wait for them.
#[inline]
pub fn prefetch<T: ?Sized>(item: &T) {
    let (first, bytes) = (std::ptr::from_ref(item).cast::<i8>(), size_of_val(item));
    (0..bytes).step_by(64).for_each(|offset| prefetch_line(first.wrapping_add(offset)));
    prefetch_line(first.wrapping_add(bytes.saturating_sub(1)));
}

/// [`prefetch`] for as many of `bytes` as a usual transaction has.
#[inline]
pub fn prefetch_start(bytes: &[u8]) {
    prefetch(&bytes[..bytes.len().min(256)]);
}

/// Asks the processor for the cache line at `address`, and does not wait for it.
///
/// It goes only as far as the second cache. AMD's processors drop most of a long run of requests for
/// the first. See `journal/waves.md`.
#[inline]
pub fn prefetch_line(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse) = pulp::core_arch::x86::Sse::try_new() {
        sse._mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address);
    }
    let _ = address;
}
