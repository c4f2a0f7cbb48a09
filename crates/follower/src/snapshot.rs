//! A committed block and its whole state, on its way from a peer or from the archive.
//!
//! No source is trusted. The header must be the one that Harrowgate committed at its height, and
//! everything else is checked against the header. A peer that fails a check is named.
//!
//! Followers `serve` their newest block. The log's replicas, which alone need keys to the archive,
//! `upload` one now and then to one of its `slots`, and serve those. A starting node `fetch`es either,
//! and takes the `spans` of a large one from several peers. After a restore it can also get that of a `backup`.

mod archived;
pub mod backup;
mod fetch;
mod pace;
mod read;
mod serve;
mod slots;
mod spans;
mod upload;

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use kestrel_net::CallError;
use kestrel_protocol::{Position, Role, call};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub use archived::ArchivedStates;
pub use fetch::archived_state;
pub(super) use fetch::{Wanted, fetch};
pub(super) use read::Reader;
pub(super) use serve::serve;
#[cfg(test)]
pub(super) use slots::{ListArchived, Slots};
#[cfg(test)]
pub(super) use spans::GetSpan;
pub use upload::archive_states;
#[cfg(test)]
pub(super) use upload::upload;

const PART_BYTES: usize = 256 << 10;
/// Either end gives up after the other has done nothing for this long.
const STALL: Duration = Duration::from_secs(10);
const OPEN_LIMIT: Duration = Duration::from_secs(1);
/// A replica ends its own calls to the archive, and pings show if it is dead or frozen.
const LONGEST_ARCHIVE_LIMIT: Duration = Duration::from_secs(20 * 60);

/// Asks for the peer's newest committed block, if it is within these bounds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GetSnapshot {
    pub generation: u64,
    pub earliest_end: Position,
    pub latest_number: u64,
}
call!(GetSnapshot => Part, "/follower/Snapshot", Role::FOLLOWERS);

/// The same, but a large state may come as an [outline](Part::Outline).
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetOutline(GetSnapshot);
call!(GetOutline => Part, "/follower/Outline", Role::FOLLOWERS);

/// Asks for a block that is yet to be committed, so that several followers send the same one.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct AwaitSnapshot {
    generation: u64,
    number: u64,
}
call!(AwaitSnapshot => Part, "/follower/AwaitSnapshot", &[Role::Log]);

#[derive(Serialize, Deserialize)]
pub(super) enum Part {
    /// The only part: the peer has a snapshot, and is sending it to another node.
    Busy,
    Snapshot(Bytes),
    /// It stands for the bytes of its spans.
    Outline(spans::Outline),
}

impl GetSnapshot {
    fn accepts(&self, number: u64, end: Position) -> bool {
        end >= self.earliest_end && number <= self.latest_number
    }
}

/// `None` at the end of the stream.
async fn next_part(
    parts: &mut (impl Stream<Item = Result<Part, CallError>> + Unpin),
    limit: Duration,
) -> Result<Option<Part>, CallError> {
    let stalled = |_| CallError::Unavailable("the snapshot has stalled".into());
    timeout(limit, parts.next()).await.map_err(stalled)?.transpose()
}
