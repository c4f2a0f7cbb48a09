//! Reads and claims epochs under `GENESIS_HASH/epochs/`.
//!
//! | Object | Holds |
//! | --- | --- |
//! | `N` | The record. Creating it takes the number. |
//! | `N.mark` | `used` or `void`, and the record again, so that either object can stand in for the other. |
//! | `N.contested` | Nothing. A history that the epoch did not replace has run beside it. |

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_archive::{Archive, Created, Error};
use kestrel_net::checked;
use serde::{Deserialize, Serialize};

use super::{Cause, Epoch, Epochs, lease::last_lengths, record::Mark};

/// How long a command gives a running leader to void a claim that does not name it. Leaders look
/// once a second. No safety rests on this: a leader that misses it goes on, and contests the epoch.
pub const OBJECTION_WAIT: Duration = Duration::from_secs(3);
const FORMAT: u32 = 1;
const READS_AT_ONCE: usize = 8;
const MARK: &str = ".mark";
const CONTESTED: &str = ".contested";

/// The calls that epochs need, so that a simulation can interleave them and fail any one.
pub trait Store: Sync {
    fn names(&self) -> impl Future<Output = Result<BTreeSet<String>, Error>> + Send;
    fn get(&self, name: String) -> impl Future<Output = Result<Option<Bytes>, Error>> + Send;
    fn put_new(
        &self,
        name: String,
        bytes: Bytes,
    ) -> impl Future<Output = Result<Created, Error>> + Send;
    /// Only for an object whose name stands for one content.
    fn put(&self, name: String, bytes: Bytes) -> impl Future<Output = Result<(), Error>> + Send;
    fn nonce(&self) -> u64 {
        rand::random()
    }
}

impl Store for Archive {
    async fn names(&self) -> Result<BTreeSet<String>, Error> {
        Ok(self.list("").await?.into_iter().map(|(name, _)| name).collect())
    }

    async fn get(&self, name: String) -> Result<Option<Bytes>, Error> {
        self.read(&name).await
    }

    async fn put_new(&self, name: String, bytes: Bytes) -> Result<Created, Error> {
        self.create(&name, bytes).await
    }

    async fn put(&self, name: String, bytes: Bytes) -> Result<(), Error> {
        self.store(&name, bytes).await
    }
}

/// The part of a chain's folder that holds its epochs.
pub fn epochs_archive(chain: &Archive) -> Archive {
    chain.part("epochs").apart()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ClaimError {
    /// Another claim came first, or a running leader has objected.
    #[error("another claim came first")]
    Lost,
    /// The claim may or may not have been made.
    #[error("{0}")]
    Archive(String),
}

impl From<Error> for ClaimError {
    fn from(error: Error) -> Self {
        Self::Archive(error.to_string())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Object<E> {
    format: u32,
    /// Its writer knew of [stores' IDs](super::store_id), so it does not show that a place is the chain's.
    #[serde(default)]
    needs_id: bool,
    mark: Option<Mark>,
    epoch: E,
}

fn name(number: u64, suffix: &str) -> String {
    format!("{number}{suffix}")
}

fn object(epoch: &Epoch, mark: Option<Mark>) -> (String, Bytes) {
    let name = name(epoch.number, if mark.is_some() { MARK } else { "" });
    (name, checked::encode(&Object { format: FORMAT, needs_id: true, mark, epoch }).into())
}

fn decode(name: &str, bytes: &[u8]) -> Result<Object<Epoch>, Error> {
    let damaged = || Error::Damaged(format!("epochs/{name}"));
    let outline = checked::decode::<Object<serde::de::IgnoredAny>>(bytes);
    match outline.ok().filter(|it| it.is_checked).ok_or_else(damaged)?.value.format {
        FORMAT => Ok(checked::decode(bytes).map_err(|_| damaged())?.value),
        format => Err(Error::Setup(format!("epochs/{name} has the unknown format {format}"))),
    }
}

pub(super) async fn has_epoch_from_before_ids(
    store: &impl Store,
    names: &BTreeSet<String>,
) -> Result<bool, Error> {
    let is_an_epochs = |it: &&String| it.strip_suffix(MARK).unwrap_or(it).parse::<u64>().is_ok();
    for name in Vec::from_iter(names.iter().filter(is_an_epochs)) {
        match store.get(name.clone()).await.and_then(|it| decode(name, &it.unwrap_or_default())) {
            Ok(Object { needs_id: false, .. }) => return Ok(true),
            Err(error) if !error.is_loss() => return Err(error),
            _ => {}
        }
    }
    Ok(false)
}

/// Reads every epoch. An archive that is away is an error, and never an empty list.
pub async fn read(store: &impl Store) -> Result<Epochs, Error> {
    read_listed(store, &store.names().await?).await
}

pub(super) async fn read_listed(
    store: &impl Store,
    names: &BTreeSet<String>,
) -> Result<Epochs, Error> {
    let numbers = |suffix| {
        Vec::from_iter(names.iter().filter_map(|it| it.strip_suffix(suffix)?.parse::<u64>().ok()))
    };
    let (contested, leases) = (numbers(CONTESTED).into_iter().collect(), last_lengths(names));
    let mut epochs = Epochs { contested, leases, ..Epochs::default() };
    let mut wanted = Vec::new();
    for suffix in ["", MARK] {
        wanted.extend(numbers(suffix).into_iter().map(|number| (number, name(number, suffix))));
    }
    let get = |(number, name): (u64, String)| async move {
        (number, store.get(name.clone()).await, name)
    };
    let mut objects = stream::iter(wanted).map(get).buffered(READS_AT_ONCE);
    while let Some((number, bytes, name)) = objects.next().await {
        // The listing may be another place's. To call this damage would have a leader mend it here.
        if bytes == Ok(None) && !store.names().await?.contains(&name) {
            return Err(Error::Unavailable(format!("epochs/{name} vanished while it was read")));
        }
        match bytes.and_then(|bytes| decode(&name, &bytes.unwrap_or_default())) {
            Ok(Object { mark, epoch, .. }) => {
                epochs.marks.extend(mark.map(|mark| (number, mark)));
                epochs.records.insert(number, epoch);
            }
            Err(error) if error.is_loss() => {
                epochs.damaged.insert(number);
                if name.ends_with(MARK) {
                    epochs.lost_marks.insert(number);
                    epochs.marks.insert(number, Mark::Void);
                }
            }
            Err(error) => return Err(error),
        }
    }
    Ok(epochs)
}

/// Takes the epoch's number. It counts for nothing until it is confirmed. It is safe to repeat.
///
/// A forced group runs before it confirms, so this also fails if another command has picked the same
/// recovery number. Each writes before it looks, so at least one of the two sees the other.
pub async fn reserve(store: &impl Store, epoch: &Epoch) -> Result<(), ClaimError> {
    let is_twin = |it: &Epoch| it != epoch && !it.begins.is_disjoint(&epoch.begins);
    let is_lost = !create(store, epoch, None).await?
        || epoch.cause == Cause::Recovery && read(store).await?.all().any(is_twin);
    if is_lost { Err(ClaimError::Lost) } else { Ok(()) }
}

/// Fails if a leader, or a later claim, has voided a reserved epoch.
pub async fn check_for_objections(store: &impl Store, epoch: &Epoch) -> Result<(), ClaimError> {
    (read(store).await?.mark(epoch) != Some(Mark::Void)).then_some(()).ok_or(ClaimError::Lost)
}

/// Marks a reserved epoch as used, unless another has come between it and the one that it follows.
/// It is safe to repeat.
///
/// Each of two claims for one group reserves before it looks, so at least one sees the other. The
/// lower one then gives way, or the higher one voids it, or finds it used and gives way itself.
pub async fn confirm(store: &impl Store, epoch: &Epoch) -> Result<(), ClaimError> {
    let mark = if clear_the_way(store, epoch).await? { Mark::Used } else { Mark::Void };
    // An earlier attempt may have left the other mark.
    let (name, bytes) = object(epoch, Some(mark));
    let is_used = match store.put_new(name, bytes).await? {
        Created::Ours => mark == Mark::Used,
        Created::Taken(found) => holds(&found, epoch, Some(Mark::Used)),
    };
    is_used.then_some(()).ok_or(ClaimError::Lost)
}

/// Whether every other claim for the same groups, since the one that `epoch` follows, is void.
async fn clear_the_way(store: &impl Store, epoch: &Epoch) -> Result<bool, Error> {
    let epochs = read(store).await?;
    let is_rival = |it: &&Epoch| it.number > epoch.follows && *it != epoch && it.overlaps(epoch);
    for other in Vec::from_iter(epochs.all().filter(is_rival)) {
        let is_void = match epochs.mark(other) {
            None if other.number < epoch.number => void(store, other).await?,
            found => found == Some(Mark::Void),
        };
        if !is_void {
            return Ok(false);
        }
    }
    Ok(epochs.damaged.last().is_none_or(|last| *last <= epoch.follows))
}

/// Returns false if the epoch has been marked otherwise.
pub(super) async fn void(store: &impl Store, epoch: &Epoch) -> Result<bool, Error> {
    create(store, epoch, Some(Mark::Void)).await
}

pub(super) async fn contest(store: &impl Store, epoch: &Epoch) -> Result<(), Error> {
    store.put_new(name(epoch.number, CONTESTED), Bytes::new()).await.map(drop)
}

async fn create(store: &impl Store, epoch: &Epoch, mark: Option<Mark>) -> Result<bool, Error> {
    let (name, bytes) = object(epoch, mark);
    Ok(match store.put_new(name, bytes).await? {
        Created::Ours => true,
        Created::Taken(found) => holds(&found, epoch, mark),
    })
}

/// Another release writes the same object in other bytes.
fn holds(bytes: &[u8], epoch: &Epoch, mark: Option<Mark>) -> bool {
    decode("", bytes).is_ok_and(|it| it.epoch == *epoch && it.mark == mark)
}

/// Puts back the objects of used epochs that were `known`, and that the archive has lost since.
/// Returns whether there were any.
pub(super) async fn mend(
    store: &impl Store,
    known: &Epochs,
    (names, found): (&BTreeSet<String>, &Epochs),
) -> Result<bool, Error> {
    let mut has_mended = false;
    for epoch in Vec::from_iter(known.used()) {
        if found.records.get(&epoch.number).is_some_and(|other| other != epoch) {
            continue;
        }
        // The mark comes first, since a record with no mark could be voided.
        for (name, bytes) in [Some(Mark::Used), None].map(|mark| object(epoch, mark)) {
            if !names.contains(&name) {
                _ = store.put_new(name, bytes).await?;
            } else if found.damaged.contains(&epoch.number) {
                store.put(name, bytes).await?;
            } else {
                continue;
            }
            has_mended = true;
        }
    }
    Ok(has_mended)
}
