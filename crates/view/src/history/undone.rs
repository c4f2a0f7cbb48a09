//! Shows Harrowgate, during a review, what this node's disk has of [undone refusals](kestrel_protocol::undone).
//!
//! It needs only the node's files, so it also works while an alarm has stopped the node.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_history::{BlockFiles, HistoryError, StoredBlock};
use kestrel_net::{CallError, blocking};
use kestrel_node::{Node, set_aside::SetAside};
use kestrel_protocol::{
    Amendment, TxHash,
    result::Outcome,
    undone::{FenceExpiries, ReadJournal, ReadStoredRefusals, StoredRefusals, as_reverted},
};
use kestrel_refusals::journal;
use parking_lot::Mutex;

use crate::{follow::refusals::link, read::first::may_be_repeat};

/// A history's folder has this file if it is a drill's, whose refusals nobody was told.
pub(super) const DRILL_MARK: &str = "drill";
/// Where release 0.5.0 kept the hashes of its last report. Delete this with the release after 0.6.0.
const REPORTED_FILE: &str = "undone-refusals";
/// A reply has the newest blocks up to these bounds, and Harrowgate sees that the rest are missing.
const MOST_BLOCKS: usize = 1 << 19;
const MOST_HASHES: usize = 2 * Amendment::MAX_REFUSED;
/// The review waits meanwhile, so the blocks that have left the window get only this long.
const ARCHIVE_TIME: Duration = Duration::from_secs(60);

/// The last request for stored blocks, and its reply once that is ready.
type Job = Option<(ReadStoredRefusals, Option<StoredRefusals>)>;

pub fn serve_undone_refusals(node: &Node) {
    let fence = node.expiry_fence.clone();
    node.net.handle(move |_, call: FenceExpiries| {
        let mut fence = fence.lock();
        *fence = (*fence).max(Some(call));
        std::future::ready(Ok(()))
    });
    let folder = node.data_dir.join(journal::FOLDER);
    node.net.handle(move |_, ReadJournal(least_id)| {
        let folder = folder.clone();
        let failed = |error: std::io::Error| CallError::Unavailable(error.to_string());
        async move { blocking(move || journal::read(&folder, least_id)).await.map_err(failed) }
    });
    let (own, job) = (node.clone(), Arc::<Mutex<Job>>::default());
    node.net.handle(move |_, call: ReadStoredRefusals| {
        std::future::ready(Ok(poll_stored(&own, &job, call)))
    });
}

/// One job runs at a time.
fn poll_stored(
    node: &Node,
    job: &Arc<Mutex<Job>>,
    call: ReadStoredRefusals,
) -> Option<StoredRefusals> {
    match &mut *job.lock() {
        Some((asked, reply)) if *asked == call || reply.is_none() => reply.clone(),
        idle => {
            *idle = Some((call.clone(), None));
            let (node, job) = (node.clone(), job.clone());
            tokio::task::spawn_blocking(move || {
                let reply = read_stored(&node, &call);
                *job.lock() = Some((call, Some(reply)));
            });
            None
        }
    }
}

fn read_stored(node: &Node, call: &ReadStoredRefusals) -> StoredRefusals {
    let mut folders = SetAside::history(&node.data_dir).copies().unwrap_or_default();
    folders.push(node.data_dir.join("history"));
    folders.retain(|folder| node.is_drill() || !folder.join(DRILL_MARK).exists());
    let reported = std::fs::read(node.data_dir.join(REPORTED_FILE)).unwrap_or_default();
    let reported = reported.as_chunks().0.iter().map(TxHash::from).collect();
    let mut stored = StoredRefusals { blocks: Vec::new(), reported };
    let mut archive_time = ARCHIVE_TIME;
    for folder in folders.into_iter().rev() {
        add_blocks(&files_of(node, folder), call, &mut archive_time, &mut stored);
    }
    stored
}

/// Blocks that cannot be read stay a gap.
fn files_of(node: &Node, folder: PathBuf) -> BlockFiles {
    let with_archive = || -> anyhow::Result<_> {
        let open = |archive| BlockFiles::with_archive(folder.clone(), node.genesis.hash, archive);
        Ok(node.open_archive()?.map(open).transpose()?)
    };
    let files =
        with_archive().inspect_err(|error| tracing::warn!(%error, "cannot read old blocks"));
    files.ok().flatten().unwrap_or_else(|| BlockFiles::new(folder))
}

/// It leaves out a block that it cannot read.
fn add_blocks(
    files: &BlockFiles,
    call: &ReadStoredRefusals,
    archive_time: &mut Duration,
    stored: &mut StoredRefusals,
) {
    let (numbers, mut blocks) = (call.first_block..call.last_block.saturating_add(1), Vec::new());
    let mut last = None::<Instant>;
    let archived = files.archived_backwards(numbers.clone()).take_while(|_| {
        let spent = last.replace(Instant::now()).map_or(Duration::ZERO, |it| it.elapsed());
        *archive_time = archive_time.saturating_sub(spent);
        !archive_time.is_zero()
    });
    let mut count: usize = stored.blocks.iter().map(|(_, hashes)| hashes.len()).sum();
    let mut copies = Copies::default();
    for block in files.backwards(numbers).chain(archived) {
        if count > MOST_HASHES || stored.blocks.len() + blocks.len() >= MOST_BLOCKS {
            break;
        }
        match copies.refusals_in(files, &block) {
            Ok(hashes) => {
                count += hashes.len();
                blocks.push((link(&block.summary.header, block.summary.end), hashes));
            }
            Err(error) => tracing::warn!(%error, "cannot read an undone block"),
        }
    }
    blocks.iter_mut().for_each(|(_, hashes)| hashes.retain(|it| !copies.certain.contains(it)));
    stored.blocks.extend(blocks);
}

/// A later copy of an included transaction is refused too, and that does not count.
#[derive(Default)]
struct Copies {
    suspected: BTreeSet<TxHash>,
    certain: BTreeSet<TxHash>,
}

impl Copies {
    /// It must be given the blocks from the newest to the oldest.
    fn refusals_in(
        &mut self,
        files: &BlockFiles,
        block: &StoredBlock,
    ) -> Result<Vec<TxHash>, HistoryError> {
        let (included, mut refused) = (block.summary.included, Vec::new());
        for outcomes in files.outcomes(block, included..block.summary.outcomes()) {
            for outcome in outcomes? {
                self.suspected.extend(may_be_repeat(&outcome).then_some(outcome.hash));
                refused.push(outcome.hash);
            }
        }
        for outcomes in files.outcomes(block, 0..included) {
            for Outcome { hash, ending, .. } in outcomes? {
                self.certain.extend(self.suspected.take(&hash));
                refused
                    .extend(ending.executed().filter(|it| !it.success).map(|_| as_reverted(hash)));
            }
        }
        Ok(refused)
    }
}
