//! The archive's state snapshots, and how a replica of the log serves them.
//!
//! Uploads are numbered from 1, and each goes to the slot whose number is its count of trailing zero
//! bits. So every other upload replaces slot 0, every fourth slot 1, and so on. The space is bounded
//! with nothing ever deleted, and the snapshots that remain thin out with age.
//!
//! An object is a [`Label`] and then a snapshot as a follower sends it.

use std::future::ready;
use std::sync::Arc;

use alloy_primitives::keccak256;
use bytes::{Buf, BufMut, Bytes};
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_net::{CallError, Net};
use kestrel_node::Node;
use kestrel_protocol::{Position, Role, call};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::{PART_BYTES, Part, pace::Pacer};

/// The last is replaced about once a year, at one upload a minute.
const SLOTS: u32 = 20;
/// With the format's version.
const MAGIC: [u8; 8] = *b"KSNP\x01\0\0\0";

/// What an uploader says of a snapshot. It only helps a reader to choose one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub sequence: u64,
    pub generation: u64,
    pub number: u64,
    /// The block ends here in the log, or a few blocks later.
    pub end: Position,
}

impl Label {
    /// The magic, four numbers, and the hash of those.
    pub const BYTES: usize = MAGIC.len() + 4 * 8 + 32;

    pub fn name(&self) -> String {
        slot_name(self.sequence.trailing_zeros().min(SLOTS - 1))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        for number in [self.sequence, self.generation, self.number, self.end.0] {
            bytes.put_u64_le(number);
        }
        bytes.extend(keccak256(&bytes));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut numbers = bytes.strip_prefix(&MAGIC)?;
        let [sequence, generation, number, end] = [(); 4].map(|()| numbers.get_u64_le());
        Some(Self { sequence, generation, number, end: Position(end) })
            .filter(|label| label.encode() == bytes)
    }
}

fn slot_name(slot: u32) -> String {
    format!("{slot:02}")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ListArchived;
call!(ListArchived => Vec<Label>, "/log/ListSnapshots", Role::FOLLOWERS);

/// Streams what is in this snapshot's slot, which may be a later one by now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GetArchived(pub Label);
call!(GetArchived => Part, "/log/Snapshot", Role::FOLLOWERS);

#[derive(Clone)]
pub(crate) struct Slots(pub Archive);

impl Slots {
    pub fn open(node: &Node) -> Result<Option<Self>, Error> {
        Ok(node.open_archive()?.map(|chain| Self::of_chain(&chain)))
    }

    pub fn of_chain(chain: &Archive) -> Self {
        Self(chain.part("state").apart())
    }

    /// A slot whose label is damaged or cannot be read counts as empty, so that it hides no other.
    pub async fn list(&self) -> Result<Vec<Label>, Error> {
        let label =
            async |slot| match self.0.read_start(&slot_name(slot), Label::BYTES as u64).await {
                Err(error) if error.is_loss() => {
                    tracing::warn!(%error, "a snapshot of the state is passed over");
                    Ok(None)
                }
                start => Ok::<_, Error>(start?.and_then(|bytes| Label::decode(&bytes))),
            };
        let labels = try_join_all((0..SLOTS).map(label)).await?;
        Ok(labels.into_iter().flatten().collect())
    }

    /// Answers followers, and sends to one at a time. With no archive, it lists nothing.
    pub fn serve(slots: Option<Self>, net: &Net) {
        let listed = slots.clone();
        net.handle(move |_, ListArchived| {
            let slots = listed.clone();
            async move {
                let Some(slots) = slots else { return Ok(Vec::new()) };
                slots.list().await.map_err(unavailable)
            }
        });
        let Some(slots) = slots else { return };
        let turn = Arc::new(Semaphore::new(1));
        net.handle_stream(move |_, GetArchived(label)| {
            let (slots, turn) = (slots.clone(), turn.clone().try_acquire_owned());
            async move {
                let Ok(turn) = turn else { return Ok(stream::iter([Ok(Part::Busy)]).boxed()) };
                let parts = slots.0.read_parts(&label.name()).await.map_err(unavailable)?;
                Ok(paced(parts).inspect(move |_| _ = &turn).boxed())
            }
        });
    }
}

/// The object without its label, in small parts.
fn paced(
    object: impl Stream<Item = Result<Bytes, Error>>,
) -> impl Stream<Item = Result<Part, CallError>> {
    let (mut skipped, mut pacer) = (Label::BYTES, Pacer::new());
    let split = move |bytes: Bytes| {
        let starts = (std::mem::take(&mut skipped)..bytes.len()).step_by(PART_BYTES);
        let part = move |start| bytes.slice(start..bytes.len().min(start + PART_BYTES));
        ready(Ok(stream::iter(starts.map(part).map(Ok))))
    };
    object.map_err(unavailable).and_then(split).try_flatten().and_then(move |bytes: Bytes| {
        let delay = pacer.delay(bytes.len());
        async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            Ok(Part::Snapshot(bytes))
        }
    })
}

fn unavailable(error: Error) -> CallError {
    CallError::Unavailable(error.to_string())
}
