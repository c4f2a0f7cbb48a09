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
    static KERNELS: LazyLock<String> = LazyLock::new(|| {
        let read = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
        read.unwrap_or_else(|_| rand::random::<u128>().to_string())
    });
    kestrel_faults::simulated_boot().unwrap_or_else(|| KERNELS.trim())
}
