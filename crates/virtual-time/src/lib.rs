//! Virtual time for tests whose nodes have real threads, sockets and files.
//!
//! A node reads a long wait as a fault: it holds an election, or answers that it cannot tell. On a
//! busy machine a test would meet such faults without having asked for them. So a test binary says
//! `use kestrel_virtual_time as _;`, and then its clocks leave out the time for which its threads
//! wait for a core or for the disk. Its sleeps and timeouts follow those clocks. Time passes at the
//! usual rate while every thread sleeps, so injected delays and hangs work as before.
//!
//! | Module | Job |
//! | --- | --- |
//! | `clock` | the reading, in memory that a test shares with copies of itself that it starts |
//! | `pace` | the thread that watches those processes, and lets the clock advance |
//! | `calls` | replaces the C library's calls that read a clock or wait for one |
//!
//! # Invariants
//!
//! - The clock never goes back, and never runs faster than the real one.
//! - The monotonic clock, the boot clock and the wall clock all lag by the same amount.
//! - A process that a test has stopped does not hold the clock, so it wakes to a later time.
//! - Other programs, such as `kestrel` itself, and the times of files stay on real time.

#![expect(unsafe_code, reason = "it stands in for parts of the C library")]

mod calls;
mod clock;
mod pace;

/// Runs before `main`, while the process has one thread.
#[used]
#[unsafe(link_section = ".init_array")]
static START: extern "C" fn() = {
    extern "C" fn start() {
        // SAFETY: No other thread can be reading the environment.
        if let Some(clock) = unsafe { clock::join_or_create() } {
            let thread = std::thread::Builder::new().name("virtual-time".into());
            thread.spawn(|| pace::keep(clock)).expect("a thread can be started");
        }
    }
    start
};
