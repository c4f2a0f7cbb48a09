//! Sizes and timeouts that follow the CPU that this process gets.

use std::time::Duration;

/// The most that one stall of the process counts as, in a wait for its own work.
const STEP: Duration = Duration::from_millis(100);

/// A quarter of the cores, and at least two.
pub fn quarter_of_cores() -> usize {
    std::thread::available_parallelism().map_or(2, |cores| (cores.get() / 4).max(2))
}

/// A timeout for the work of this node's own threads. They do none while the process is paused or
/// gets no CPU, so that time hardly counts.
pub async fn within<T>(time: Duration, work: impl Future<Output = T>) -> Option<T> {
    let running = async {
        for _ in 0..time.div_duration_f32(STEP).ceil() as u32 {
            tokio::time::sleep(STEP).await;
        }
    };
    tokio::select! {
        biased;
        done = work => Some(done),
        () = running => None,
    }
}
