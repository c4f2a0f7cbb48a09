//! The leader stores its entries every two seconds, and a snapshot when they have grown long.
//!
//! The group records none of this. A new leader asks the archive where to go on.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use kestrel_archive::Archive;
use kestrel_node::Node;
use kestrel_protocol::{
    Role,
    log::{GetLogReach, LogReach},
};
use kestrel_raft::{Replica, admin::Origin, runs::Run};
use kestrel_refusals::Commit;
use kestrel_retention::{
    ASK_LIMIT, Lineage, Listener, PIECE_INTERVAL, Watch,
    epochs::{epochs_archive, list_if_own},
    problem, while_leading,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{
    check::Checker,
    copies::keep_copies,
    entries::{Piece, agree_on_start, reach},
    history::{History, announce, update_manifests},
    lineage_of,
    old_disks::{admit_loss, compare},
    rounds::Rounds,
    snapshots::Snapshot,
};
use crate::rules::Ledger;

const LEADER_POLL: Duration = Duration::from_millis(100);
/// The pause after a check is this many times as long as it took, within these bounds.
const CHECK_PAUSE_FACTOR: u32 = 4;
const LONGEST_CHECK_PAUSE: Duration = Duration::from_secs(60);
/// A manifest that is behind only makes its readers list a little more.
const MANIFEST_INTERVAL: Duration = Duration::from_secs(10);
const PIECE_BYTES: usize = 8 << 20;
/// A snapshot is due when the entries after the last one are this share of its size, and no less than
/// this. To replay a byte takes about four times as long as to load one.
const REPLAYED_SHARE: u64 = 4;
const LEAST_REPLAYED_BYTES: u64 = 512 << 20;
/// A piece counts as at least this, since each takes a call to fetch. An idle ledger's are tiny.
const LEAST_PIECE_BYTES: u64 = 64 << 10;

pub(crate) async fn keep_current(node: &Node, replica: &Replica<Ledger>, archive: Archive) -> ! {
    let (origin, watch) =
        (Origin { role: node.role, genesis: node.genesis.hash }, Watch::default());
    let (replica, shared, log_reach) = (replica.clone(), Mutex::default(), Listener::default());
    // Replacing a lost piece or snapshot must not wait for the second store.
    let (both, archive) = (&archive, archive.first());
    let rounds = Rounds::serve(node, &replica);
    let epochs = node.open_archive().ok().flatten().map(|it| epochs_archive(&it).first());
    let backing_up =
        BackingUp { archive, epochs, replica, origin, watch, shared, log_reach, rounds };
    let fill_second = || async {
        let Some(second) = both.second() else { return };
        let led_from = backing_up.replica.applied().borrow().index;
        // This leader's own pieces would hide the last ones that are there.
        loop {
            let compared =
                compare(second, &backing_up.replica).await.context("its second store fails");
            let has_failed = compared.is_err();
            backing_up.watch.copy_problem("pieces", problem(compared));
            if !has_failed {
                break;
            }
            sleep(PIECE_INTERVAL).await;
        }
        let copy = keep_copies((both, origin), &backing_up.replica, &backing_up.watch);
        tokio::join!(copy, backing_up.stand_in(second, led_from));
    };
    tokio::select! {
        never = while_leading(&backing_up.replica, fill_second) => never,
        never = backing_up.upload() => never,
        never = backing_up.check() => never,
        never = while_leading(&backing_up.replica, || backing_up.keep_manifests()) => never,
        never = backing_up.witness_log(node) => never,
        never = backing_up.watch.run(node, &backing_up.replica) => never,
    }
}

struct BackingUp {
    archive: Archive,
    epochs: Option<Archive>,
    replica: Replica<Ledger>,
    origin: Origin,
    watch: Watch,
    shared: Mutex<Shared>,
    log_reach: Listener<LogReach>,
    rounds: Arc<Rounds>,
}

/// What passes between the uploads and the checks.
#[derive(Default)]
struct Shared {
    /// The last entry that the archive should be able to restore.
    restorable: Option<(Lineage, u64)>,
    /// A check has found that it cannot.
    is_broken: bool,
}

/// What the archive has.
struct Stored {
    lineage: Lineage,
    /// The last entry.
    last: u64,
    /// The size of a snapshot from which the entries lead there, if there is one.
    snapshot_bytes: Option<u64>,
    /// The size of the entries since a snapshot was last begun.
    entry_bytes: u64,
    /// The runs when this leader last began a snapshot.
    runs: Vec<Run>,
    snapshotting: Option<AbortOnDropHandle<anyhow::Result<Snapshot>>>,
}

impl Stored {
    /// Entries go on from `last`, with nothing yet to replay them onto.
    fn uncovered(lineage: Lineage, last: u64) -> Self {
        Self {
            lineage,
            last,
            snapshot_bytes: None,
            entry_bytes: 0,
            runs: Vec::new(),
            snapshotting: None,
        }
    }

    /// `None` if the archive has entries of `lineage` that the group has lost, as a majority on old
    /// disks has. It would give their indexes to others.
    async fn find(
        archive: &Archive,
        replica: &Replica<Ledger>,
        (lineage, start): (Lineage, Option<u64>),
    ) -> anyhow::Result<Option<Self>> {
        let history = History::read(archive, lineage).await?;
        let last_piece = history.as_ref().map(|it| it.last_index);
        let newest = history.and_then(|it| it.snapshots.into_iter().next());
        let applied = || replica.applied().borrow().index;
        let Some(Snapshot { bytes, label, .. }) = newest else {
            return Self::before_any_snapshot(archive, replica, (lineage, start), last_piece)
                .await
                .map(Some);
        };
        let pieces = Piece::after(archive, lineage, label.index).await?;
        // The group has now applied all that it had committed when those were listed.
        replica.barrier().await?;
        if pieces.iter().map(|piece| piece.last).fold(label.index, u64::max) > applied() {
            return Ok(None);
        }
        let pieces = Vec::from_iter(reach(label.index, &pieces));
        let last = match pieces.last() {
            Some(piece) => piece.last,
            None => Self::end_of_pieces(archive, replica, lineage, label.index).await?,
        };
        if let Some(piece) = pieces.last() {
            match piece.fetch_whole(archive).await?.zip(replica.entries_after(last - 1, 0).await) {
                Some((stored, own)) if own.contradict(&stored) => return Ok(None),
                Some(_) => {}
                None => return Ok(Some(Self::uncovered(lineage, applied()))),
            }
        }
        let entry_bytes = pieces.iter().map(|piece| piece.bytes.max(LEAST_PIECE_BYTES)).sum();
        let uncovered = Self::uncovered(lineage, last);
        Ok(Some(Self { snapshot_bytes: Some(bytes), entry_bytes, ..uncovered }))
    }

    /// A snapshot may be past the last piece. A review reads every entry, so the pieces go on from their
    /// own end, if the Raft log still has that.
    async fn end_of_pieces(
        archive: &Archive,
        replica: &Replica<Ledger>,
        lineage: Lineage,
        snapshot: u64,
    ) -> anyhow::Result<u64> {
        let pieces = Piece::newest(archive, lineage, snapshot).await?;
        let end = pieces.iter().map(|piece| piece.last).rfind(|last| *last <= snapshot);
        Ok(match end {
            Some(end) if replica.entries_after(end, 0).await.is_some() => end,
            _ => snapshot,
        })
    }

    /// An earlier leader's first snapshot or piece may be on its way, and no gap may follow it. So a
    /// leader stores neither until its start has been noted while it led, and its successors go on from there.
    async fn before_any_snapshot(
        archive: &Archive,
        replica: &Replica<Ledger>,
        (lineage, start): (Lineage, Option<u64>),
        last_piece: Option<u64>,
    ) -> anyhow::Result<Self> {
        let applied = || replica.applied().borrow().index;
        announce(archive, lineage).await?;
        let last = match last_piece {
            Some(last) => last,
            None => agree_on_start(archive, lineage, start.unwrap_or_else(applied)).await?,
        };
        replica.barrier().await?;
        anyhow::ensure!(replica.status().borrow().leading, "another replica leads now");
        Ok(Self::uncovered(lineage, last.min(applied())))
    }

    /// With new `runs` a snapshot is smaller, and needs only objects that the leader keeps checking.
    fn needs_snapshot(&self, runs: Option<&Vec<Run>>) -> bool {
        let is_long = |bytes| self.entry_bytes >= LEAST_REPLAYED_BYTES.max(bytes / REPLAYED_SHARE);
        let has_new_runs = runs.is_some_and(|runs| *runs != self.runs);
        self.snapshotting.is_none() && (has_new_runs || self.snapshot_bytes.is_none_or(is_long))
    }
}

impl BackingUp {
    fn is_leading(&self) -> bool {
        self.replica.status().borrow().leading
    }

    async fn upload(&self) -> ! {
        let (mut stored, mut is_retry) = (None, false);
        loop {
            if !self.is_leading() {
                (stored, *self.shared.lock()) = Default::default();
                kestrel_net::next_tick(LEADER_POLL).await;
                continue;
            }
            let (began, number) = (Instant::now(), self.rounds.begin());
            let mut round = self.round(&mut stored, is_retry).await;
            // An upload succeeds in the empty folder of an unmounted volume too.
            if let Some(epochs) = &self.epochs
                && let Err(error) = list_if_own(epochs).await
            {
                (stored, round) = (None, round.and(Err(error.into())));
            }
            is_retry = round.is_err();
            let covered = stored.as_ref().filter(|it| it.snapshot_bytes.is_some());
            self.shared.lock().restorable = covered.map(|it| (it.lineage, it.last));
            if round.is_ok() && covered.is_some() {
                self.watch.current_at(began);
                self.rounds.note_success(number);
            }
            self.watch.upload_problem(problem(round));
            self.rounds.until_due().await;
        }
    }

    /// While the first store is behind, the second gets all that it would: the entries, and a snapshot if
    /// none there leads to them. This leader has the entries from `led_from` on.
    async fn stand_in(&self, second: &Archive, led_from: u64) {
        let stored = &tokio::sync::Mutex::new(None);
        let store = |is_new_outage| async move {
            let stored = &mut *stored.lock().await;
            // The copies have gone on since the last one.
            stored.take_if(|_| is_new_outage);
            if let Some(stored) = self.store_entries(second, stored, Some(led_from)).await? {
                // No run is made while the first store is away.
                self.keep_snapshot(second, stored, None).await?;
            }
            Ok(())
        };
        self.watch.stand_in(store).await
    }

    async fn keep_manifests(&self) -> ! {
        loop {
            let updated = update_manifests(&self.archive).await;
            let pause = if updated.is_ok() { MANIFEST_INTERVAL } else { PIECE_INTERVAL };
            self.watch.manifest_problem(updated.err().map(|error| error.to_string()));
            sleep(pause).await;
        }
    }

    /// Notes how far the log has got, so that a restore can tell if its newest pieces are missing.
    async fn witness_log(&self, node: &Node) -> ! {
        let archived = || async {
            let history = History::read(&self.archive, lineage_of(&self.replica)).await?;
            let watched = history.filter(|it| it.has_watched_log);
            Ok(watched.and_then(|it| Some((it.log_reach?, it.life.last_ms))))
        };
        let ask = || async { node.net.group(Role::Log).call(&GetLogReach, ASK_LIMIT).await.ok() };
        self.log_reach.run(&self.replica, archived, ask).await
    }

    async fn check(&self) -> ! {
        let (mut checker, mut is_broken) = (Checker::default(), false);
        loop {
            if !self.is_leading() {
                is_broken = false;
                kestrel_net::next_tick(LEADER_POLL).await;
                continue;
            }
            let (began, own) = (Instant::now(), lineage_of(&self.replica));
            let restorable = self.shared.lock().restorable.filter(|(of, _)| *of == own);
            let (of, last) = ((&self.archive, self.origin), restorable.unzip().1);
            match checker.find_break(of, own, last).await {
                Ok(Some(why)) => {
                    tracing::warn!(why, "the archive needs a new snapshot of the ledger");
                    *self.shared.lock() = Shared { restorable: None, is_broken: true };
                    is_broken = true;
                    self.watch.check_problem(Some(why));
                }
                // The new snapshot is still on its way.
                Ok(None) if is_broken && last.is_none() => {}
                checked => self.watch.check_problem(problem(checked)),
            }
            let pause = began.elapsed() * CHECK_PAUSE_FACTOR;
            sleep(pause.clamp(PIECE_INTERVAL, LONGEST_CHECK_PAUSE)).await;
        }
    }

    async fn round(&self, stored: &mut Option<Stored>, is_retry: bool) -> anyhow::Result<()> {
        if is_retry {
            self.archive.probe().await?;
        }
        let Some(stored) = self.store_entries(&self.archive, stored, None).await? else {
            return Ok(());
        };
        if std::mem::take(&mut self.shared.lock().is_broken) {
            stored.snapshot_bytes = None;
        }
        self.keep_snapshot(&self.archive, stored, self.replica.cold().settled()).await
    }

    /// Gives one store the entries that it lacks, unless another lineage begins. If it has none of this
    /// lineage, they begin at `start`, or else now.
    async fn store_entries<'a>(
        &self,
        archive: &Archive,
        stored: &'a mut Option<Stored>,
        start: Option<u64>,
    ) -> anyhow::Result<Option<&'a mut Stored>> {
        let (replica, lineage) = (&self.replica, lineage_of(&self.replica));
        let found = match stored.take().filter(|it| it.lineage == lineage) {
            Some(known) => Some(known),
            None => Stored::find(archive, replica, (lineage, start)).await?,
        };
        let applied = replica.applied().borrow().index;
        let heartbeat = replica.read(|ledger, _| ledger.heartbeat());
        // What was found, and those entries, are of two lineages if another has begun meanwhile.
        if lineage_of(replica) != lineage {
            return Ok(None);
        }
        let Some(found) = found else {
            return admit_loss(replica, heartbeat.recovery()).await.map(|()| None);
        };
        let stored = stored.insert(found);
        // On old disks, its pieces would overlap lost ones that only the other store has.
        while replica.holds_commands() {
            kestrel_net::next_tick(LEADER_POLL).await;
        }
        while stored.last < applied {
            match replica.entries_after(stored.last, PIECE_BYTES).await {
                Some(_) if lineage_of(replica) != lineage => return Ok(None),
                Some(entries) => {
                    let reach = (self.log_reach.last_word(), Commit::from(&heartbeat));
                    let piece = Piece::store(archive, lineage, entries, reach).await?;
                    (stored.last, stored.entry_bytes) =
                        (piece.last, stored.entry_bytes + piece.bytes.max(LEAST_PIECE_BYTES));
                }
                // The store was away for longer than the Raft log reaches back.
                None => *stored = Stored::uncovered(lineage, applied),
            }
        }
        Ok(Some(stored))
    }

    /// Begins a snapshot if one is due, and notes one that has ended.
    async fn keep_snapshot(
        &self,
        archive: &Archive,
        stored: &mut Stored,
        runs: Option<Vec<Run>>,
    ) -> anyhow::Result<()> {
        if let Some(task) = stored.snapshotting.take_if(|task| task.is_finished()) {
            // A failure may leave an older snapshot, but one that is too far back.
            stored.snapshot_bytes = None;
            stored.snapshot_bytes = Some(task.await??.bytes);
        }
        if stored.needs_snapshot(runs.as_ref()) {
            stored.runs = runs.unwrap_or_default();
            let storing = Snapshot::store(archive.clone(), self.replica.clone(), self.origin);
            let task = AbortOnDropHandle::new(tokio::spawn(storing));
            (stored.snapshotting, stored.entry_bytes) = (Some(task), 0);
        }
        Ok(())
    }
}
