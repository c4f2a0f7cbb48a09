//! How much the archive holds of each of the ledger's lineages.
//!
//! A snapshot lists the ledger's segments with their sizes and hashes, so the head of a lineage's
//! [`Manifest`] has only to name its newest snapshot. A reader lists what was stored after that one.

use std::collections::BTreeSet;

use futures::{Stream, StreamExt, TryFutureExt, future::try_join_all, stream};
use kestrel_archive::{Archive, Error};
use kestrel_protocol::log::LogReach;
use kestrel_retention::{Life, Lineage, Manifest, PIECE_INTERVAL};
use serde::{Deserialize, Serialize};

use super::{
    entries::{self, Piece},
    snapshots::Snapshot,
};

#[derive(Clone, Debug)]
pub struct History {
    pub life: Life,
    /// The newest first, at least as far back as the one that the manifest names.
    pub snapshots: Vec<Snapshot>,
    /// The furthest that its leaders heard the log get.
    pub log_reach: Option<LogReach>,
    /// Whether its last piece says so. If not, the log may have run for as long as this ledger.
    pub has_watched_log: bool,
    /// Its last Raft entry in the archive.
    pub last_index: u64,
}

/// A lineage's first head is empty, and only says that it exists.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    first_ms: Option<u64>,
    snapshot: Option<Snapshot>,
}

impl Head {
    async fn read(archive: &Archive, of: Lineage) -> Result<Self, Error> {
        Ok(Manifest::of(of).newest(archive).await?.unwrap_or_default())
    }

    /// A head that says more has a higher key.
    fn key(&self) -> u64 {
        let index = self.snapshot.as_ref().map_or(0, |it| it.label.index + 1);
        index + u64::from(self.first_ms.is_some())
    }

    async fn store(&self, archive: &Archive, of: Lineage) -> Result<(), Error> {
        Manifest::of(of).add(archive, self.key(), self).await.map(drop)
    }
}

/// Begins a lineage's manifest, without which a reader would not look for its first snapshot.
pub(super) async fn announce(archive: &Archive, lineage: Lineage) -> Result<(), Error> {
    Head::default().store(archive, lineage).await
}

/// Gives a new head to each lineage whose manifest is behind or lost, or that an earlier release wrote.
pub(super) async fn update_manifests(archive: &Archive) -> Result<(), Error> {
    for History { life, snapshots, .. } in History::all(archive).await? {
        let head = Head { first_ms: Some(life.first_ms), snapshot: snapshots.into_iter().next() };
        if Head::read(archive, life.lineage).await?.key() < head.key() {
            head.store(archive, life.lineage).await?;
        }
    }
    Manifest::mark_converted(archive).await
}

impl History {
    /// In the order of their lineages.
    pub async fn all(archive: &Archive) -> Result<Vec<Self>, Error> {
        let (manifests, with_entries, is_converted) = tokio::try_join!(
            Manifest::all(archive),
            entries::lineages(archive),
            Manifest::is_converted(archive)
        )?;
        let mut lineages = BTreeSet::from_iter(with_entries);
        lineages.extend(manifests.iter().filter_map(|it| it.lineage));
        if !is_converted {
            lineages.extend(Snapshot::all(archive).await?.iter().map(|it| it.label.lineage));
        }
        let reads = Vec::from_iter(lineages.into_iter().map(|of| Self::read(archive, of)));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// `None` if the archive has no snapshot and no entry of that lineage.
    pub(super) async fn read(archive: &Archive, of: Lineage) -> Result<Option<Self>, Error> {
        let head = Head::read(archive, of).await?;
        let from = head.snapshot.as_ref().map_or(0, |it| it.label.index);
        let (snapshots, newest) = tokio::try_join!(
            Snapshot::since(archive, of, head.snapshot),
            Piece::newest(archive, of, from)
        )?;
        let mut times = Vec::from_iter(snapshots.iter().map(|it| it.label.now_ms));
        times.extend(head.first_ms);
        if head.first_ms.is_none() {
            let first = first_time(archive, Piece::oldest(archive, of).await?.iter()).await?;
            times.extend(first.map(|((ms, _), unread_ms)| ms.saturating_sub(unread_ms)));
        }
        let last = first_time(archive, newest.iter().rev()).await?;
        times.extend(last.map(|((_, ms), unread_ms)| ms + unread_ms));

        let (first_ms, last_ms) = (times.iter().min(), times.iter().max());
        let [first_ms, last_ms] = [first_ms, last_ms].map(|ms| ms.copied().unwrap_or(0));
        let indexes = snapshots.iter().map(|it| it.label.index);
        let last_index = indexes.chain(newest.iter().map(|piece| piece.last)).max();
        let life = Life { lineage: of, first_ms, last_ms };
        let log_reach = newest.iter().filter_map(Piece::log_reach).max();
        let has_watched_log = newest.last().and_then(Piece::log_reach).is_some();
        Ok(last_index.map(|last_index| Self {
            life,
            snapshots,
            log_reach,
            has_watched_log,
            last_index,
        }))
    }

    /// All its snapshots, the newest first. The older ones are listed only if the caller gets to them.
    pub fn every_snapshot(&self, archive: &Archive) -> impl Stream<Item = Result<Snapshot, Error>> {
        let older = async {
            let mut all = Snapshot::since(archive, self.life.lineage, None).await?;
            all.retain(|it| self.snapshots.iter().all(|known| known.name != it.name));
            Ok(stream::iter(all).map(Ok))
        };
        stream::iter(self.snapshots.clone()).map(Ok).chain(older.try_flatten_stream())
    }
}

/// The times in the first of `pieces` that has any, and about how long the lost ones before it took.
async fn first_time(
    archive: &Archive,
    pieces: impl Iterator<Item = &Piece>,
) -> Result<Option<((u64, u64), u64)>, Error> {
    let mut unread_ms = 0;
    for piece in pieces {
        match piece.fetch_whole(archive).await?.map(|entries| entries.times_ms()) {
            Some(Some(times)) => return Ok(Some((times, unread_ms))),
            Some(None) => {}
            None => unread_ms += PIECE_INTERVAL.as_millis() as u64,
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    };

    use futures::TryStreamExt;
    use kestrel_archive::testing::{Fault, Memory};

    use super::*;

    const LINEAGE: &str = "0-00000000000000000000000000000001-0";

    fn snapshot(hour: u64) -> String {
        format!("snapshots/{LINEAGE}_{:020}_{}", hour << 20, hour * 3_600_000)
    }

    /// Each hour has a snapshot and a folder of entries. Only their names are real.
    fn add_hour(store: &Memory, hour: u64) {
        let piece =
            format!("entries/{LINEAGE}/{hour:014}/{:020}-{:020}", hour << 20, (hour << 20) + 9);
        store
            .objects()
            .extend([snapshot(hour), piece].map(|it| (format!("ledger/{it}"), "x".into())));
    }

    async fn converted(hours: u64) -> (Memory, Archive) {
        let store = Memory::default();
        (1..=hours).for_each(|hour| add_hour(&store, hour));
        let archive = store.archive("ledger");
        update_manifests(&archive).await.unwrap();
        (store, archive)
    }

    /// Counts the calls from now on, and fails the one with this number.
    fn count_calls(store: &Memory, failing: usize) -> Arc<AtomicUsize> {
        let calls = Arc::new(AtomicUsize::new(0));
        let counted = calls.clone();
        store.set_faults(move |_, _| {
            (counted.fetch_add(1, Ordering::Relaxed) == failing).then_some(Fault::Away)
        });
        calls
    }

    #[tokio::test]
    async fn a_year_takes_no_more_calls_than_a_day_and_none_that_fails_is_taken_for_nothing() {
        let mut counts = Vec::new();
        for hours in [24, 8_760] {
            let (store, archive) = converted(hours).await;
            let calls = count_calls(&store, usize::MAX);
            let history = History::all(&archive).await.unwrap().remove(0);
            assert_eq!((history.life.first_ms, history.last_index), (3_600_000, (hours << 20) + 9));
            counts.push(calls.load(Ordering::Relaxed));
            for failing in 0..calls.load(Ordering::Relaxed) {
                count_calls(&store, failing);
                assert!(matches!(History::all(&archive).await, Err(Error::Unavailable(_))));
            }
        }
        assert_eq!(counts[0], counts[1]);
    }

    #[tokio::test]
    async fn a_manifest_that_is_behind_or_lost_hides_no_snapshot() {
        let (store, archive) = converted(2).await;
        add_hour(&store, 3);
        for lost in ["nothing", "/manifest/0-", "/manifest/", "/entries/"] {
            store.objects().retain(|key, _| !key.contains(lost));
            let history = History::all(&archive).await.unwrap().remove(0);
            let names = history.every_snapshot(&archive).map_ok(|it| it.name);
            assert_eq!(names.try_collect::<Vec<_>>().await.unwrap(), [3, 2, 1].map(snapshot));
        }
    }
}
