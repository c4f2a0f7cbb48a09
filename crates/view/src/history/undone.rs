//! Tells Harrowgate which transactions were [refused in undone blocks](kestrel_protocol::undone).
//!
//! It needs only the node's files and the archive, so it also works while an alarm has stopped the node.

use std::{
    cell::Cell,
    collections::{BTreeSet, HashMap},
    io::ErrorKind,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_follower::ledger_head;
use kestrel_history::{ArchivedBlocks, BlockFiles, HistoryError, StoredBlock};
use kestrel_net::{
    blocking,
    files::{self, Access},
};
use kestrel_node::{Node, set_aside::SetAside};
use kestrel_protocol::{
    Amendment, BlockHash, Fork, Reason, Role, TxHash,
    ledger::{GetReview, Recovery},
    undone::{KeepRefused, ReportRefused, Search},
};
use tokio::{runtime::Handle, sync::watch, time::sleep};

use super::{committed::is_committed, setup};

/// A history's folder has this file if it is a drill's, whose refusals nobody was told.
pub(super) const DRILL_MARK: &str = "drill";
/// The hashes of the last report, since a second restore can undo their listing after their blocks are gone.
const REPORTED_FILE: &str = "undone-refusals";
const CALL_LIMIT: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Reports whenever the operator asks. A node that has started over for a restore or an alarm
/// reports at once too, since its folder may be gone by the end of the review.
pub async fn report_undone_refusals(node: Node) {
    let ((ask, mut asked), (finish, finished)) = (watch::channel(()), watch::channel(None));
    let blocks_read = Arc::new(AtomicU64::new(0));
    let count = blocks_read.clone();
    node.net.handle(move |_, ReportRefused(review)| {
        let done = finished.borrow().and_then(|(it, search)| (it == review).then_some(search));
        ask.send_if_modified(|()| done.is_none());
        std::future::ready(Ok(done.unwrap_or(Search::Going { blocks_read: count.load(Relaxed) })))
    });
    if node.health.alarm().is_some() || SetAside::history(&node.data_dir).exists() {
        asked.mark_changed();
    }
    while asked.changed().await.is_ok() {
        match report(&node, blocks_read.clone()).await {
            Ok(reported) => {
                finish.send_replace(reported);
                asked.mark_unchanged();
            }
            Err(error) => {
                tracing::warn!(%error, "cannot report what undone blocks refused");
                sleep(RETRY_AFTER).await;
                asked.mark_changed();
            }
        }
    }
}

/// Returns the review, if there is one.
async fn report(
    node: &Node,
    blocks_read: Arc<AtomicU64>,
) -> anyhow::Result<Option<(Recovery, Search)>> {
    let ledger = node.net.group(Role::Ledger);
    let Some((after, _)) = ledger.call(&GetReview, CALL_LIMIT).await? else { return Ok(None) };
    let head = ledger_head(node).await;
    if !Fork::RefusalsAreKept.is_active_in(head.active_version) {
        return Ok(None);
    }
    let mut folders = SetAside::history(&node.data_dir).copies()?;
    let setup = setup(node, node.data_dir.join("history"), node.open_archive()?);
    folders.push(setup.folder.clone());
    folders.retain(|folder| node.is_drill() || !folder.join(DRILL_MARK).exists());
    let file = node.data_dir.join(REPORTED_FILE);
    let earlier = match std::fs::read(&file) {
        Err(error) if error.kind() == ErrorKind::NotFound => BTreeSet::new(),
        read => read?.as_chunks().0.iter().map(TxHash::from).collect(),
    };
    let (own, runtime) = (node.clone(), Handle::current());
    let search = move || {
        let mut undone = Undone::new(earlier, |number, hash| {
            blocks_read.fetch_add(1, Relaxed);
            runtime.block_on(is_committed(&own, head.number, number, hash))
        });
        for files in folders.into_iter().map(BlockFiles::new) {
            undone.read(&files, files.backwards());
        }
        match ArchivedBlocks::recall(&setup) {
            Ok(archived) => undone.read_archived(&archived),
            Err(error) => {
                warn_of(&error);
                undone.has_missed_some |= undone.parents.is_empty();
            }
        }
        let room = Amendment::MAX_REFUSED - undone.refused.len();
        undone.refused.extend(undone.earlier.iter().take(room));
        if !own.is_drill() {
            let bytes = Vec::from_iter(undone.refused.iter().flatten().copied());
            if let Err(error) = files::replace(&file, &bytes, Access::Everyone) {
                tracing::warn!(%error, "cannot keep what undone blocks refused");
            }
        }
        (undone.is_whole(), undone.refused)
    };
    let (is_whole, hashes) = blocking(search).await;
    let count = hashes.len();
    if count > 0 {
        ledger.call(&KeepRefused { after, hashes }, CALL_LIMIT).await?;
        tracing::info!(count, "reported what undone blocks refused");
    }
    Ok(Some((after, Search::Done { is_whole })))
}

/// A search of the undone blocks.
struct Undone<Stands> {
    /// Whether Harrowgate still has the block with this number and hash.
    stands: Stands,
    /// For each undone block that has been read, its parent's number and hash.
    parents: HashMap<BlockHash, (u64, BlockHash)>,
    /// The hashes whose first outcome is a refusal, as far as one block can list them.
    refused: BTreeSet<TxHash>,
    /// Those of the last report, which get what room is left.
    earlier: BTreeSet<TxHash>,
    may_have_copies: bool,
    has_missed_some: bool,
}

impl<Stands: Fn(u64, BlockHash) -> bool> Undone<Stands> {
    fn new(earlier: BTreeSet<TxHash>, stands: Stands) -> Self {
        let (parents, refused) = Default::default();
        let may_have_copies = !earlier.is_empty();
        Self { stands, parents, refused, earlier, may_have_copies, has_missed_some: false }
    }

    fn is_whole(&self) -> bool {
        let is_known =
            |&(number, hash): &_| self.parents.contains_key(&hash) || (self.stands)(number, hash);
        !self.has_missed_some
            && self.refused.len() < Amendment::MAX_REFUSED
            && self.parents.values().all(is_known)
    }

    /// Goes on where the disk's blocks end.
    fn read_archived(&mut self, archived: &ArchivedBlocks) {
        let Some((mut number, mut hash)) = archived.newest() else { return };
        // The disk was then lost, with the last blocks, which had yet to be archived.
        self.has_missed_some |= !self.parents.contains_key(&hash) && !(self.stands)(number, hash);
        while let Some(parent) = self.parents.get(&hash) {
            (number, hash) = *parent;
        }
        let blocks = archived.backwards(number).map_while(|it| it.inspect_err(warn_of).ok());
        self.read(&archived.files, blocks);
    }

    /// Reads `blocks`, which go backwards, up to the first that stands.
    fn read(&mut self, files: &BlockFiles, blocks: impl Iterator<Item = StoredBlock>) {
        for block in blocks {
            let header = &block.summary.header;
            if (self.stands)(header.number, header.hash()) {
                return;
            }
            let parent = (header.number.saturating_sub(1), header.parent_hash);
            self.parents.insert(header.hash(), parent);
            self.read_outcomes(files, &block);
        }
    }

    fn read_outcomes(&mut self, files: &BlockFiles, block: &StoredBlock) {
        let has_failed = Cell::new(false);
        let note = |error: &_| {
            warn_of(error);
            has_failed.set(true);
        };
        let outcomes = |indices| {
            files.outcomes(block, indices).flat_map(move |it| it.inspect_err(note)).flatten()
        };
        for outcome in outcomes(block.summary.included..block.summary.outcomes()) {
            if self.refused.len() < Amendment::MAX_REFUSED {
                self.refused.insert(outcome.hash);
                let reason = outcome.ending.refusal().map(|(grounds, _)| grounds.reason);
                self.may_have_copies |= reason == Some(Reason::NonceUsed);
            }
        }
        // A later copy of an included transaction is refused too, and that does not count.
        for outcome in outcomes(0..if self.may_have_copies { block.summary.included } else { 0 }) {
            self.refused.remove(&outcome.hash);
            self.earlier.remove(&outcome.hash);
        }
        self.has_missed_some |= has_failed.get();
    }
}

fn warn_of(error: &HistoryError) {
    tracing::warn!(%error, "cannot read all of the undone blocks");
}
