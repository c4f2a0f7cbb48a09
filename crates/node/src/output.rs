//! A node's standard error, which never makes the node wait.
//!
//! A write to a pipe, a socket or a terminal blocks while nobody reads it. So one thread does all
//! the writing, and every other thread only adds to its queue. A full queue drops its oldest lines,
//! because the newest say why a node stopped. See `journal/output-that-nobody-reads.md`.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, ErrorKind, Write},
    os::fd::AsFd,
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// About 5,000 lines.
const QUEUE_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines to be taken.
const FLUSH_LIMIT: Duration = Duration::from_secs(1);
/// The status reports a write that has taken this long.
const BLOCKED_AFTER: Duration = Duration::from_secs(5);
/// The pause before another try, if standard error is non-blocking and full.
const RETRY_PAUSE: Duration = Duration::from_millis(10);

static STDERR: LazyLock<Arc<Queue>> = LazyLock::new(|| {
    // A handle of its own, so that a blocked write does not hold the standard library's lock.
    match io::stderr().as_fd().try_clone_to_owned() {
        Ok(handle) => Queue::start(File::from(handle)),
        Err(_) => Queue::start(io::stderr()),
    }
});

/// A writer for a logger. Each call must hold whole lines, which are kept or dropped together.
pub struct Output;

impl Write for Output {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        STDERR.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Queues a line of plain text.
pub fn print(text: impl std::fmt::Display) {
    STDERR.push(format!("{text}\n").into_bytes());
}

/// Waits until the queued lines are written, for a second at most.
pub fn flush() {
    STDERR.flush(FLUSH_LIMIT);
}

/// Ends the process after a [`flush`]. A node exits in no other way, or it would lose its last lines.
pub fn exit(code: i32) -> ! {
    flush();
    std::process::exit(code)
}

/// Is shown why the process is about to [`fail`], and may run it again instead of returning.
pub static BEFORE_FAILING: std::sync::OnceLock<fn(&str)> = std::sync::OnceLock::new();

/// Ends a process that cannot go on, for a `cause` that it has printed.
pub fn fail(cause: &str, code: i32) -> ! {
    BEFORE_FAILING.get().inspect(|hook| hook(cause));
    exit(code)
}

pub(crate) fn dropped_lines() -> u64 {
    STDERR.state.lock().dropped
}

/// A sentence for the status while lines are not getting out.
pub(crate) fn problem(node: &str) -> Option<String> {
    let state = STDERR.state.lock();
    let is_blocked = state.writing_since.is_some_and(|since| since.elapsed() >= BLOCKED_AFTER);
    (is_blocked || state.dropped > state.announced).then(|| {
        format!(
            "{node} cannot write to its standard error, and has dropped {} lines so far: check the \
             program or disk that takes its output",
            state.dropped
        )
    })
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    /// The lines that were pushed out of the queue, or whose write failed.
    dropped: u64,
    /// How many of those the output itself has reported.
    announced: u64,
    writing_since: Option<Instant>,
}

impl Queue {
    fn start(sink: impl Write + Send + 'static) -> Arc<Self> {
        let queue = Arc::new(Self::default());
        let (drained, thread) = (queue.clone(), thread::Builder::new().name("output".into()));
        thread.spawn(move || drained.drain(sink)).expect("a node can start a thread");
        queue
    }

    fn push(&self, line: Vec<u8>) {
        let mut state = self.state.lock();
        while state.bytes + line.len() > QUEUE_BYTES
            && let Some(oldest) = state.lines.pop_front()
        {
            state.bytes -= oldest.len();
            state.dropped += 1;
        }
        state.bytes += line.len();
        state.lines.push_back(line);
        self.changed.notify_all();
    }

    /// False if some lines are still unwritten after `limit`.
    fn flush(&self, limit: Duration) -> bool {
        let is_busy = |state: &mut State| !state.lines.is_empty() || state.writing_since.is_some();
        !self.changed.wait_while_for(&mut self.state.lock(), is_busy, limit).timed_out()
    }

    fn drain(&self, mut sink: impl Write) {
        let mut state = self.state.lock();
        loop {
            let Some(line) = state.lines.pop_front() else {
                state.writing_since = None;
                self.changed.notify_all();
                self.changed.wait(&mut state);
                continue;
            };
            state.bytes -= line.len();
            state.writing_since = Some(Instant::now());
            let gap = state.dropped - state.announced;
            let (is_announced, is_written) = MutexGuard::unlocked(&mut state, || {
                let is_announced = gap > 0 && write_whole(&mut sink, notice(gap).as_bytes());
                (is_announced, write_whole(&mut sink, &line))
            });
            state.announced += if is_announced { gap } else { 0 };
            state.dropped += u64::from(!is_written);
        }
    }
}

/// The line that stands where others were dropped, in the form of the node's other JSON lines.
fn notice(lines: u64) -> String {
    let notice = serde_json::json!({
        "timestamp": humantime::format_rfc3339_micros(std::time::SystemTime::now()).to_string(),
        "level": "WARN",
        "message": "lines were dropped here, since standard error did not take them",
        "lines": lines,
        "target": module_path!(),
    });
    format!("{notice}\n")
}

/// Like `write_all`, but it also waits for a sink that the parent process has made non-blocking.
fn write_whole(sink: &mut impl Write, mut rest: &[u8]) -> bool {
    while !rest.is_empty() {
        match sink.write(rest).map_err(|error| error.kind()) {
            Ok(written @ 1..) => rest = &rest[written..],
            Err(ErrorKind::WouldBlock | ErrorKind::Interrupted) => thread::sleep(RETRY_PAUSE),
            Ok(0) | Err(_) => return false,
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader},
        os::unix::net::UnixStream,
    };

    use serde_json::Value;

    use super::*;

    const LINES: u64 = 50_000;

    #[test]
    fn an_unread_sink_blocks_nobody_and_its_reader_learns_where_lines_are_missing() {
        for is_nonblocking in [false, true] {
            let (reader, writer) = UnixStream::pair().unwrap();
            writer.set_nonblocking(is_nonblocking).unwrap();
            let queue = Queue::start(writer);
            (0..LINES).for_each(|number| queue.push(format!("{number:100}\n").into_bytes()));
            assert!(!queue.flush(Duration::from_millis(10)));
            assert!(queue.state.lock().bytes <= QUEUE_BYTES);

            let (mut lines, mut next, mut missing) = (BufReader::new(reader).lines(), 0, 0);
            while next < LINES {
                let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
                let gap = line["lines"].as_u64();
                assert!(gap.is_some() || line == next, "{line} where {next} was due");
                next += gap.unwrap_or(1);
                missing += gap.unwrap_or(0);
            }
            assert!(queue.flush(Duration::from_secs(60)));
            assert!(missing > 0);
            assert_eq!((next, missing), (LINES, queue.state.lock().dropped));
        }
    }

    #[test]
    fn lines_that_a_closed_sink_refuses_are_counted() {
        let (reader, writer) = UnixStream::pair().unwrap();
        reader.shutdown(std::net::Shutdown::Both).unwrap();
        let queue = Queue::start(writer);
        (0..3).for_each(|_| queue.push(b"line\n".to_vec()));
        assert!(queue.flush(Duration::from_secs(60)));
        assert_eq!(queue.state.lock().dropped, 3);
    }
}
