//! What a filter of pending transactions has yet to deliver.

use kestrel_protocol::TxHash;
use kestrel_view::watchers::Watch;

/// A filter ends if a poll with more hashes than this is given up.
const KEPT: usize = 16_384;

pub struct Arrivals {
    watch: Watch,
    /// How many hashes have been taken from the watch.
    taken: u64,
    /// Those of the last poll, which may never reach its client.
    kept: Vec<TxHash>,
}

impl Arrivals {
    pub fn new(watch: Watch) -> Self {
        Self { watch, taken: 0, kept: Vec::new() }
    }

    /// The hashes after the first `delivered`, and the count with them. `None` if any has been lost.
    pub fn after(&mut self, delivered: u64) -> Option<(Vec<TxHash>, u64)> {
        let undelivered = (self.taken - delivered) as usize;
        let mut hashes = self.kept.split_off(self.kept.len().checked_sub(undelivered)?);
        hashes.extend(self.watch.drain()?.iter().filter(|it| it.is_arrival()).map(|it| it.hash));
        self.taken = delivered + hashes.len() as u64;
        self.kept = if hashes.len() <= KEPT { hashes.clone() } else { Vec::new() };
        Some((hashes, self.taken))
    }
}
