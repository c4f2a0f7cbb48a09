//! The clock lags while threads wait for a core, and every way of waiting follows it.

use std::{
    process::Command,
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use kestrel_virtual_time as _;

const SPAN: Duration = Duration::from_millis(60);

fn real_uptime() -> Duration {
    let text = std::fs::read_to_string("/proc/uptime").unwrap();
    Duration::from_secs_f64(text.split(' ').next().unwrap().parse().unwrap())
}

/// The threads that this one starts later keep to it too.
#[expect(unsafe_code, reason = "the standard library cannot choose a core")]
fn keep_to_one_core() {
    // SAFETY: Zeros are an empty set, and the pointer is to a local.
    unsafe {
        let mut cores = std::mem::zeroed();
        libc::CPU_SET(libc::sched_getcpu() as usize, &mut cores);
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&cores), &cores), 0);
    }
}

/// Runs `work` while sixteen threads share one core, and checks that the clock never goes back.
fn crowded<T>(work: impl FnOnce() -> T + Send) -> T
where
    T: Send,
{
    let is_over = AtomicBool::new(false);
    keep_to_one_core();
    let spin = || {
        let mut last = (Instant::now(), SystemTime::now());
        while !is_over.load(Relaxed) {
            let now = (Instant::now(), SystemTime::now());
            assert!(now.0 >= last.0 && now.1 >= last.1, "{now:?} follows {last:?}");
            last = now;
        }
    };
    thread::scope(|scope| {
        (0..16).for_each(|_| drop(scope.spawn(spin)));
        let result = scope.spawn(work).join();
        is_over.store(true, Relaxed);
        result.unwrap()
    })
}

#[test]
fn time_spent_waiting_for_a_core_is_left_out() {
    let (began, really_began) = (Instant::now(), real_uptime());
    crowded(|| thread::sleep(3 * SPAN));
    let (took, really_took) = (began.elapsed(), real_uptime() - really_began);
    assert!(really_took > 2 * took, "{took:?} of virtual time took {really_took:?}");
}

#[test]
fn no_wait_ends_before_its_virtual_time() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let waits: [&(dyn Fn() + Sync); 4] = [
        &|| thread::sleep(SPAN),
        &|| assert!(mpsc::channel::<()>().1.recv_timeout(SPAN).is_err()),
        &|| {
            let (lock, change) = (parking_lot::Mutex::new(()), parking_lot::Condvar::new());
            assert!(change.wait_for(&mut lock.lock(), SPAN).timed_out());
        },
        &|| runtime.block_on(async { tokio::time::sleep(SPAN).await }),
    ];
    for (way, wait) in waits.into_iter().enumerate() {
        let took = crowded(|| {
            let began = Instant::now();
            wait();
            began.elapsed()
        });
        assert!(took >= SPAN, "way {way} took {took:?}");
    }
}

#[test]
fn a_wait_with_a_limit_still_ends_at_its_event() {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        crowded(|| thread::sleep(SPAN));
        sender.send(())
    });
    assert_eq!(receiver.recv_timeout(Duration::from_secs(3_600)), Ok(()));
}

#[test]
fn a_copy_of_the_test_shares_its_clock() {
    let now = || UNIX_EPOCH.elapsed().unwrap().as_nanos();
    if std::env::var_os("IS_THE_COPY").is_some() {
        return eprint!("{}", now());
    }
    crowded(|| thread::sleep(SPAN));
    let mut copy = Command::new(std::env::current_exe().unwrap());
    copy.args(["a_copy_of_the_test", "--nocapture"]).env("IS_THE_COPY", "1");
    let (before, said, after) = (now(), copy.output().unwrap().stderr, now());
    let said = String::from_utf8(said).unwrap().parse().unwrap();
    assert!((before..=after).contains(&said), "{said} is not from {before} to {after}");
}
