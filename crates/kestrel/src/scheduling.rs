//! Tells the kernel which threads someone is waiting for, which matters when roles share a machine.

/// For a thread that wakes often and runs briefly, and those that it starts. It asks for short time
/// slices, so that when it wakes it need not wait out a busy thread's long one. Its share of the CPU
/// stays the same. This needs no privilege. Kernels before 6.12 ignore it, and a failure changes nothing.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub fn wake_promptly() {
    const SLICE_NS: u64 = 300_000;
    // SAFETY: it takes no pointer.
    let nice = unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `size` bytes at the pointer, during the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
pub fn wake_promptly() {}
