//! The sources that have given a follower trouble, and how long it holds that against them.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trouble {
    Failed,
    Lagged,
}

impl Trouble {
    /// After this the follower returns to the source. Lists spread followers evenly, so they do
    /// not all end on one replica.
    fn counts_for(self) -> Duration {
        Duration::from_secs(if self == Self::Lagged { 60 } else { 10 })
    }
}

pub(super) struct Avoided {
    /// Each with until when. The latest to give trouble is the last.
    sources: Vec<(String, Trouble, Instant)>,
    /// How many of those that have lagged are asked only as a last resort, from the latest back.
    most_spurned: usize,
}

impl Avoided {
    /// Every block waits for a builder, so it reads from the leader rather than from any replica that
    /// has lagged. Other followers are many, so they take turns among those, and spare the leader.
    pub fn new(is_builder: bool) -> Self {
        Self { sources: Vec::new(), most_spurned: if is_builder { usize::MAX } else { 1 } }
    }

    pub fn add(&mut self, source: &str, trouble: Trouble) {
        let now = Instant::now();
        self.sources.retain(|(name, _, until)| name != source && *until > now);
        self.sources.push((source.to_owned(), trouble, now + trouble.counts_for()));
    }

    fn current(&self) -> impl DoubleEndedIterator<Item = &(String, Trouble, Instant)> {
        self.sources.iter().filter(|(.., until)| *until > Instant::now())
    }

    /// Sources are tried in this order.
    pub fn place(&self, source: &str) -> Option<usize> {
        self.current().position(|(name, ..)| name == source)
    }

    /// A replica that lags still answers at once. So if it only came last, it would beat every far one.
    pub fn spurns(&self, source: &str) -> bool {
        let lagged = self.current().rev().filter(|(_, trouble, _)| *trouble == Trouble::Lagged);
        lagged.take(self.most_spurned).any(|(name, ..)| name == source)
    }
}
