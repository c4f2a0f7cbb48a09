//! Gathers a batch on purpose, when requests arrive one by one and often.
//!
//! Unaided, batches grow only once a node is short of CPU. Until then each request wakes every thread
//! on its way and finds their caches cold, which costs more than its work.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::Shape;

/// No batch waits unless this many requests can be expected in one gap.
const WORTHWHILE: f64 = 8.0;
/// Requests are counted over spans of at least this length.
const SPAN: Duration = Duration::from_millis(250);

/// A shape, and the least time between two batches that are not full, while requests are frequent.
pub struct Paced(pub Shape, pub Duration);

/// A shape, and how its batches are gathered.
pub struct Plan {
    pub(super) shape: Shape,
    pub(super) gap: Duration,
    pub(super) goes_last: bool,
}

impl From<Paced> for Plan {
    fn from(Paced(shape, gap): Paced) -> Self {
        Self { shape, gap, goes_last: false }
    }
}

impl From<Shape> for Plan {
    fn from(shape: Shape) -> Self {
        Paced(shape, Duration::ZERO).into()
    }
}

impl Shape {
    /// A batch closes only once the thread's other tasks have run, so that it has a whole
    /// [beat's](crate::Beat) requests.
    pub fn going_last(self) -> Plan {
        Plan { goes_last: true, ..self.into() }
    }
}

pub struct Pace {
    gap: Duration,
    last_at: Instant,
    counted: (usize, Instant),
    is_worthwhile: bool,
}

impl Pace {
    pub fn new(gap: Duration) -> Self {
        let now = Instant::now();
        Self { gap, last_at: now, counted: (0, now), is_worthwhile: false }
    }

    /// Returns whether requests are frequent enough to be gathered.
    pub fn note_batch(&mut self, requests: usize) -> bool {
        self.last_at = Instant::now();
        self.counted.0 += requests;
        let span = self.last_at - self.counted.1;
        if span >= SPAN {
            self.is_worthwhile =
                self.counted.0 as f64 * self.gap.div_duration_f64(span) >= WORTHWHILE;
            self.counted = (0, self.last_at);
        }
        self.is_worthwhile
    }

    /// Returns once the next batch that is not full is due.
    pub async fn wait(&self) {
        if self.is_worthwhile && self.last_at.elapsed() < self.gap {
            sleep_until(self.last_at + self.gap).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::{super::Batcher, *};

    #[tokio::test(start_paused = true)]
    async fn only_frequent_requests_wait_for_one_another_and_no_longer_than_the_gap() {
        const GAP: Duration = Duration::from_millis(100);
        for (spacing_ms, sizes) in [(10, 9..=11), (20, 1..=1)] {
            let shape = Paced(Shape { queue: 100, batch: 100, slots: 1 }, GAP);
            let batcher =
                Batcher::spawn(shape, async |batch: Vec<()>| vec![batch.len(); batch.len()]);
            let start = Instant::now();
            let ask = async |index: u64| {
                let at = start + Duration::from_millis(index * spacing_ms);
                sleep_until(at).await;
                (batcher.submit(()).await.unwrap(), at.elapsed())
            };
            let answers = join_all((0..100).map(&ask)).await;
            assert!(sizes.contains(&answers[70].0), "{answers:?}");
            assert!(answers.iter().all(|(_, waited)| *waited <= GAP));
        }
    }
}
