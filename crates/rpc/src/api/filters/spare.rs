//! A copy of the filters of logs on the disk, for when a reboot has taken [those in memory](super::saved).
//!
//! No poll waits for it, and the disk may be an old one. So it says only that a filter had got *at
//! least* this far. That is enough if no log of the filter lies between there and the head, and
//! otherwise nothing on this machine can say whether that log was given.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use alloy_primitives::{B256, keccak256};
use kestrel_net::files::{self, Access};
use kestrel_node::Node;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::saved::{Place, Terms};

/// The pause between two copies, and how many bytes make it that much longer.
const PAUSE: Duration = Duration::from_secs(1);
const BYTES_PER_PAUSE: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub terms: Terms,
    pub place: Place,
    /// Whether it had a file in memory too.
    pub is_saved: bool,
}

/// The file has a line of JSON for each entry, and then the hash of those lines.
pub struct Spare(PathBuf);

/// The hash of what was last written, or `None` once the folder may belong to another run.
type Written = Mutex<Option<B256>>;

struct Closing(Arc<Written>);

impl Drop for Closing {
    fn drop(&mut self) {
        *self.0.lock() = None;
    }
}

impl Spare {
    pub fn of(node: &Node) -> Self {
        Self(node.data_dir.join("filters"))
    }

    /// A file that is damaged has none.
    pub fn load(&self) -> Vec<Entry> {
        let bytes = fs::read(&self.0).unwrap_or_default();
        let whole = bytes.split_last_chunk().filter(|(lines, sum)| keccak256(lines).0 == **sum);
        let lines = whole.map_or(&[][..], |(lines, _)| lines);
        serde_json::Deserializer::from_slice(lines).into_iter().map_while(Result::ok).collect()
    }

    /// Writes what `entries` gives, whenever that has changed.
    pub async fn keep<Entries: Iterator<Item = Entry> + Send + 'static>(
        &self,
        entries: impl Fn() -> Entries,
    ) -> ! {
        let first = if self.0.exists() { B256::ZERO } else { keccak256([]) };
        let closing = Closing(Arc::new(Mutex::new(Some(first))));
        loop {
            let (path, written, entries) = (self.0.clone(), closing.0.clone(), entries());
            let bytes = tokio::task::spawn_blocking(move || write(path, &written, entries)).await;
            tokio::time::sleep(PAUSE * (1 + bytes.unwrap_or(0) / BYTES_PER_PAUSE) as u32).await;
        }
    }
}

/// Returns the size of the copy.
fn write(path: PathBuf, written: &Written, entries: impl Iterator<Item = Entry>) -> usize {
    let mut bytes = Vec::new();
    for entry in entries {
        serde_json::to_writer(&mut bytes, &entry).expect("a filter can be written as JSON");
        bytes.push(b'\n');
    }
    let sum = keccak256(&bytes);
    bytes.extend(sum);
    if let Some(last) = written.lock().as_mut().filter(|last| **last != sum) {
        match files::replace(&path, &bytes, Access::Owner) {
            Ok(()) => *last = sum,
            Err(error) => tracing::warn!(%error, "filters may not outlast a reboot"),
        }
    }
    bytes.len()
}
