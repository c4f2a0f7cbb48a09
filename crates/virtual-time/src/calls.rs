//! The linker prefers these functions to the C library's, for the standard library too.
//!
//! `epoll_wait` is left alone, since tokio reads the clock again whenever that returns.

use std::{
    ffi::{CStr, c_int, c_long},
    ptr,
    sync::atomic::{AtomicPtr, Ordering::Relaxed},
};

use libc::{clockid_t, timespec};

use crate::clock::{now_ns, read_ns};

const SECOND_NS: i64 = 1_000_000_000;
/// A wait that the clock's lag has cut short goes on for at least this long, so that it never spins.
const LEAST_REPEAT_NS: i64 = 1_000_000;

type ClockGettime = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;
type Syscall = unsafe extern "C" fn(c_long, ...) -> c_long;

/// The C library's own function. It takes no lock, since a lock would call `syscall`.
///
/// # Safety
///
/// `F` must be the type of a pointer to that function.
unsafe fn original<F>(found: &AtomicPtr<libc::c_void>, name: &CStr) -> F {
    // SAFETY: The name ends in a zero, and the caller vouches for the type.
    unsafe {
        if found.load(Relaxed).is_null() {
            found.store(libc::dlsym(libc::RTLD_NEXT, name.as_ptr()), Relaxed);
        }
        std::mem::transmute_copy(&found.load(Relaxed))
    }
}

fn real_clock_gettime() -> ClockGettime {
    static FOUND: AtomicPtr<libc::c_void> = AtomicPtr::new(ptr::null_mut());
    // SAFETY: That is its type.
    unsafe { original(&FOUND, c"clock_gettime") }
}

fn real_syscall() -> Syscall {
    static FOUND: AtomicPtr<libc::c_void> = AtomicPtr::new(ptr::null_mut());
    // SAFETY: That is its type.
    unsafe { original(&FOUND, c"syscall") }
}

fn to_ns(time: timespec) -> i64 {
    time.tv_sec.saturating_mul(SECOND_NS).saturating_add(time.tv_nsec)
}

fn from_ns(ns: i64) -> timespec {
    timespec { tv_sec: ns / SECOND_NS, tv_nsec: ns % SECOND_NS }
}

/// A real clock's reading, or zero if that clock has gone with its process.
pub fn real_ns(id: clockid_t) -> i64 {
    let mut time = from_ns(0);
    // SAFETY: The pointer is to a local.
    unsafe { real_clock_gettime()(id, &mut time) };
    to_ns(time)
}

/// A signal may end it early.
pub fn sleep_for_real(span_ns: i64) {
    // SAFETY: The span outlives the call.
    unsafe { real_syscall()(libc::SYS_nanosleep, &from_ns(span_ns), ptr::null_mut::<timespec>()) };
}

/// Repeats `wait`, which takes a span of real time, until it gives a result or the deadline passes.
fn wait_until<T>(deadline_ns: i64, mut wait: impl FnMut(i64) -> Option<T>) -> Option<T> {
    let left_ns = || (deadline_ns - now_ns()).max(0);
    let mut result = wait(left_ns());
    while result.is_none() && left_ns() > 0 {
        result = wait(left_ns().max(LEAST_REPEAT_NS));
    }
    result
}

fn after(span: timespec) -> i64 {
    now_ns().saturating_add(to_ns(span))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(id: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: The call is passed on as it came.
    let Some(ns) = read_ns(id) else { return unsafe { real_clock_gettime()(id, time) } };
    // SAFETY: The caller gives a place for the result.
    unsafe { time.write(from_ns(ns)) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(span: *const timespec, _left: *mut timespec) -> c_int {
    let sleep = |span_ns| {
        sleep_for_real(span_ns);
        None
    };
    // SAFETY: The caller gives a span.
    wait_until(after(unsafe { *span }), sleep).unwrap_or(0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    _id: clockid_t,
    flags: c_int,
    span: *const timespec,
    left: *mut timespec,
) -> c_int {
    assert_eq!(flags, 0, "virtual time has no sleep until a given time");
    // SAFETY: The arguments mean the same there.
    unsafe { nanosleep(span, left) }
}

/// Locks, channels and condition variables wait in `futex`, which they reach through this.
///
/// Linux passes a variadic function's integers as it passes those of any other.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    address: c_long,
    operation: c_long,
    value: c_long,
    timeout: *const timespec,
    fifth: c_long,
    sixth: c_long,
) -> c_long {
    // SAFETY: The call is passed on as it came, with at most another timeout.
    let call = |timeout: *const timespec| unsafe {
        real_syscall()(number, address, operation, value, timeout, fifth, sixth)
    };
    let is_absolute = match operation as c_int & !libc::FUTEX_PRIVATE_FLAG {
        _ if number != libc::SYS_futex || timeout.is_null() => return call(timeout),
        libc::FUTEX_WAIT => false,
        libc::FUTEX_WAIT_BITSET => true,
        _ => return call(timeout),
    };
    // SAFETY: For these two operations it points to a time.
    let timeout = unsafe { *timeout };
    let wait = |span_ns: i64| {
        let base_ns = if is_absolute { real_ns(libc::CLOCK_MONOTONIC) } else { 0 };
        let result = call(&from_ns(base_ns.saturating_add(span_ns)));
        let error = std::io::Error::last_os_error().raw_os_error();
        (result != -1 || error != Some(libc::ETIMEDOUT)).then_some(result)
    };
    wait_until(if is_absolute { to_ns(timeout) } else { after(timeout) }, wait).unwrap_or(-1)
}
