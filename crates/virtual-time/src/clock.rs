//! The virtual clock: the real monotonic clock less a lag, and never past a limit.

use std::{
    env,
    sync::{
        OnceLock,
        atomic::{AtomicI32, AtomicI64, Ordering::SeqCst},
    },
};

use libc::{CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_REALTIME};

use crate::calls::real_ns;

const VIRTUAL: [libc::clockid_t; 3] = [CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME];

/// Names the inherited descriptor of the shared memory.
const VARIABLE: &str = "KESTREL_VIRTUAL_TIME_FD";
/// The most processes that can share a clock at once.
const PROCESSES: usize = 1_024;

static CLOCK: OnceLock<&'static Clock> = OnceLock::new();

#[repr(C)]
pub struct Clock {
    lag_ns: AtomicI64,
    limit_ns: AtomicI64,
    /// How far each of [`VIRTUAL`] is ahead of the monotonic clock.
    leads_ns: [AtomicI64; VIRTUAL.len()],
    /// The IDs of the processes that read this clock. A free place has zero.
    pub processes: [AtomicI32; PROCESSES],
}

impl Clock {
    /// Lets the clock run for `span_ns` more. Time that it has spent at its limit is lost for good.
    pub fn allow(&self, span_ns: i64) {
        let limit = self.limit_ns.load(SeqCst);
        let real = real_ns(CLOCK_MONOTONIC);
        let now = (real - self.lag_ns.load(SeqCst)).min(limit);
        self.lag_ns.store(real - now, SeqCst);
        self.limit_ns.store(limit.max(now + span_ns), SeqCst);
    }
}

/// The virtual reading of a clock, unless that clock is left real.
pub fn read_ns(id: libc::clockid_t) -> Option<i64> {
    let clock = CLOCK.get()?;
    let lead = clock.leads_ns[VIRTUAL.iter().position(|&it| it == id)?].load(SeqCst);
    // In the reverse of the order in which they are written, so a new limit never meets an old lag.
    let (limit, lag) = (clock.limit_ns.load(SeqCst), clock.lag_ns.load(SeqCst));
    Some((real_ns(CLOCK_MONOTONIC) - lag).min(limit) + lead)
}

pub fn now_ns() -> i64 {
    read_ns(CLOCK_MONOTONIC).unwrap_or_else(|| real_ns(CLOCK_MONOTONIC))
}

/// Puts this process on its parent's clock, or else on a new one, which it returns to be paced.
///
/// # Safety
///
/// It sets an environment variable, so no other thread may be running.
pub unsafe fn join_or_create() -> Option<&'static Clock> {
    let inherited = env::var(VARIABLE).ok().map(|text| text.parse().expect("it is a descriptor"));
    // SAFETY: The memory is never unmapped, and any bytes are a valid `Clock`.
    let clock = unsafe {
        let file = inherited.unwrap_or_else(|| libc::memfd_create(c"virtual-time".as_ptr(), 0));
        assert_eq!(libc::ftruncate(file, size_of::<Clock>() as i64), 0);
        env::set_var(VARIABLE, file.to_string());
        let (anywhere, access) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
        let memory = libc::mmap(anywhere, size_of::<Clock>(), access, libc::MAP_SHARED, file, 0);
        assert_ne!(memory, libc::MAP_FAILED);
        &*memory.cast::<Clock>()
    };
    let own = std::process::id() as i32;
    let take = |place: &AtomicI32| place.compare_exchange(0, own, SeqCst, SeqCst).is_ok();
    assert!(clock.processes.iter().any(take), "over {PROCESSES} processes share a clock");
    if inherited.is_none() {
        let readings = VIRTUAL.map(real_ns);
        clock.limit_ns.store(readings[0], SeqCst);
        for (lead, reading) in clock.leads_ns.iter().zip(readings) {
            lead.store(reading - readings[0], SeqCst);
        }
    }
    CLOCK.get_or_init(|| clock);
    inherited.is_none().then_some(clock)
}
