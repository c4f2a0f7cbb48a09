//! This machine's wall clock, and which boot it is in.

use std::sync::LazyLock;

/// It can leap either way at any moment, so no duration is measured with it.
pub fn unix_ms() -> u64 {
    let real_ms = std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
    real_ms.saturating_add_signed(kestrel_faults::clock_offset_ms())
}

/// The same for every process until the machine restarts. If the kernel does not say, it is new for
/// each process.
pub fn boot_id() -> &'static str {
    static DRAWN: LazyLock<String> = LazyLock::new(|| rand::random::<u128>().to_string());
    kestrel_faults::simulated_boot().or_else(kernels_boot_id).unwrap_or_else(|| &DRAWN)
}

/// The boot from which uptime counts, if the kernel says. A simulated power cut changes neither.
pub fn kernels_boot_id() -> Option<&'static str> {
    static READ: LazyLock<Option<String>> =
        LazyLock::new(|| std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok());
    READ.as_deref().map(str::trim)
}
