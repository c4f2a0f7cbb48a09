//! Gathers the records of the undone blocks, lists their refusals, and says what is missing.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use futures::{StreamExt, stream};
use kestrel_archive::Archive;
use kestrel_net::{Net, blocking};
use kestrel_node::{Node, archive::folder_of};
use kestrel_protocol::{
    Amendment, Role, TxHash,
    ledger::Recovery,
    undone::{Findings, Gap, KeepRefused, ReadStoredRefusals},
};
use kestrel_raft::{Replica, admin::Origin};
use kestrel_refusals::{
    Block, Evidence, Restored,
    archived::{self, Object},
    split,
};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{chain::Chain, survivors::Survivors};
use crate::{
    backup::Ends,
    rules::{Command, GenesisConfig, Ledger, LostDeadlines, read_kept_refusals},
};

/// The operator waits for a search, so an archive that is this slow to answer at all counts as away.
const FIRST_CALL_LIMIT: Duration = Duration::from_secs(10);
const FETCHES_AT_ONCE: usize = 8;
/// A reply names no more gaps than this.
const MOST_GAPS: usize = 16;

pub(super) struct Sources {
    net: Net,
    replica: Replica<Ledger>,
    /// The folder of the rpc nodes' entries, and the ledger's own.
    archive: Option<(Archive, Ends)>,
}

impl Sources {
    pub fn new(
        node: &Node,
        replica: &Replica<Ledger>,
        config: Arc<GenesisConfig>,
        own_folder: Option<&Archive>,
    ) -> anyhow::Result<Self> {
        let folder = folder_of(Role::Rpc, node.genesis.hash);
        let of_rpc_nodes =
            node.archive.as_ref().map(|it| Archive::follow(it, &folder)).transpose()?;
        let entries = of_rpc_nodes.map(|it| it.first().part(archived::FOLDER));
        let origin = Origin { role: node.role, genesis: node.genesis.hash };
        let ends = own_folder.map(|archive| Ends { archive: archive.clone(), origin, config });
        Ok(Self { net: node.net.clone(), replica: replica.clone(), archive: entries.zip(ends) })
    }
}

/// It keeps what it has learnt from one run to the next.
pub(super) struct Search<'a> {
    sources: &'a Sources,
    review: Recovery,
    evidence: Arc<Mutex<Evidence>>,
    survivors: Survivors,
}

/// The hashes to add to the list.
struct News {
    /// Those that are on it already, or that a committed block has listed. They take no room.
    known: HashSet<TxHash>,
    room: usize,
    hashes: BTreeSet<TxHash>,
    has_overflowed: bool,
}

impl News {
    fn extend(&mut self, hashes: Vec<TxHash>) {
        for hash in hashes.into_iter().filter(|it| !self.known.contains(it)) {
            if self.hashes.len() < self.room {
                self.hashes.insert(hash);
            }
            self.has_overflowed |= !self.hashes.contains(&hash);
        }
    }
}

impl<'a> Search<'a> {
    pub fn new(sources: &'a Sources, review: Recovery) -> Self {
        Self { sources, review, evidence: Arc::default(), survivors: Survivors::default() }
    }

    pub async fn run(&mut self) -> anyhow::Result<Findings> {
        let Sources { net, replica, archive } = self.sources;
        replica.barrier().await?;
        let chain = Chain::read(replica, self.review).await;
        let ((), archived) = tokio::join!(
            self.survivors.read(net, &self.evidence),
            read_archive(archive.as_ref(), &chain, &self.evidence)
        );
        let unread = self.unread_sources(archived.err());
        let (mut news, mut gaps, mut last) = self.collect(&chain).await;
        // Blocks of release 0.5.0 have no entries, and nor have those that every rpc node missed.
        if let Some(last_block) = gaps.iter().chain(&unread).map(last_block_of).max() {
            let (review, first_block) = (self.review, chain.head().number + 1);
            let call = ReadStoredRefusals { review, first_block, last_block };
            let reported = self.survivors.read_stored(net, &call, &self.evidence).await;
            (news, gaps, last) = self.collect(&chain).await;
            news.extend(reported);
        }
        gaps.drain(..gaps.len().saturating_sub(MOST_GAPS));
        gaps.extend(unread.into_iter().chain(news.has_overflowed.then_some(Gap::Overflow)));

        let report = KeepRefused { after: self.review, hashes: news.hashes };
        let (hashes, count) = (report.hashes.clone(), report.hashes.len());
        if count > 0 {
            replica.propose(Command::KeepRefused(report.into()).into()).await?;
            // An rpc node of release 0.5.0 may have taken the room meanwhile.
            let known = self.news().await.known;
            anyhow::ensure!(hashes.iter().all(|it| known.contains(it)), "the list has changed");
        }
        self.carry_deadlines_over(&chain).await?;
        let listed = replica.read(|ledger, _| ledger.lost_refusal_count()) as u64;
        Ok(Findings { listed, gaps, last })
    }

    async fn carry_deadlines_over(&self, chain: &Chain) -> anyhow::Result<()> {
        let (evidence, chain) = (self.evidence.clone(), chain.clone());
        let end = move || evidence.lock().last_committed(&chain).map(|(_, block)| block.end);
        let committed_end = blocking(end).await.unwrap_or_default();
        let mark_ms = self.survivors.mark_ms();
        let lost = LostDeadlines { after: self.review, committed_end, mark_ms };
        if self.sources.replica.read(|ledger, _| ledger.lacks(&lost)) {
            self.sources.replica.propose(Command::CarryDeadlinesOver(lost.into()).into()).await?;
        }
        Ok(())
    }

    /// An entry may be only in the archive, or only in one journal.
    fn unread_sources(&self, archive: Option<anyhow::Error>) -> Vec<Gap> {
        let topology = self.sources.net.topology();
        let mut nodes = Vec::from_iter(topology.of_role(Role::Rpc).map(|it| it.name.clone()));
        nodes.retain(|name| !self.survivors.has_answered(name));
        let archive = archive.map(|problem| Gap::Archive(format!("{problem:#}")));
        archive.into_iter().chain((!nodes.is_empty()).then_some(Gap::Silent { nodes })).collect()
    }

    async fn news(&self) -> News {
        let replica = self.sources.replica.clone();
        let room = Amendment::MAX_REFUSED - replica.read(|ledger, _| ledger.lost_refusal_count());
        let known = blocking(move || read_kept_refusals(&replica.view()).collect()).await;
        News { known, room, hashes: BTreeSet::new(), has_overflowed: false }
    }

    /// The newest blocks' refusals get the room first. It also gives [`Findings::last`].
    async fn collect(&self, chain: &Chain) -> (News, Vec<Gap>, (u64, u64)) {
        let (evidence, chain) = (self.evidence.clone(), chain.clone());
        let has_deadlines = self.survivors.mark_ms() > 0
            || self.sources.replica.read(|ledger, _| ledger.deadlines().is_some());
        let (blocks, mut gaps, last) = blocking(move || {
            let evidence = evidence.lock();
            let undone = evidence.undone(&chain);
            let (newest, head) = (undone.blocks.first(), chain.head());
            let last = newest.map(|(_, it)| (it.number, it.timestamp_s));
            let spared = evidence.last_committed(&chain).filter(|_| has_deadlines).map(|it| it.0);
            let blocks = undone.blocks.into_iter().map(|(hash, it)| (it, Some(hash) == spared));
            let refusing = blocks.filter(|(it, is_last)| {
                *is_last || !it.refused.is_empty() || !it.objects.is_empty()
            });
            (
                Vec::from_iter(refusing.map(|(block, is_last)| (block.clone(), is_last))),
                undone.gaps,
                last.unwrap_or((head.number, head.timestamp_s)),
            )
        })
        .await;
        let archive = Mutex::new(self.sources.archive.as_ref().map(|(entries, _)| entries));
        let fetches =
            Vec::from_iter(blocks.into_iter().map(|(it, is_last)| fetch(it, is_last, &archive)));
        let (mut news, mut fetched) =
            (self.news().await, stream::iter(fetches).buffered(FETCHES_AT_ONCE));
        while !news.has_overflowed
            && let Some((hashes, gap)) = fetched.next().await
        {
            news.extend(hashes);
            gaps.extend(gap);
        }
        (news, gaps, last)
    }
}

/// The last block whose stored file could close this gap.
fn last_block_of(gap: &Gap) -> u64 {
    if let Gap::Blocks(blocks) = gap { *blocks.end() } else { u64::MAX }
}

/// All the hashes that can be read, and a gap if some cannot. It gives up an archive that has gone
/// away, so that the other fetches do not wait for it. What the last committed block had postponed
/// counts as refused.
async fn fetch(
    block: Block,
    is_last: bool,
    archive: &Mutex<Option<&Archive>>,
) -> (Vec<TxHash>, Option<Gap>) {
    let (mut hashes, mut is_whole) = (Vec::from_iter(block.refused), true);
    hashes.extend(block.postponed.into_iter().filter(|_| is_last));
    for object in block.objects {
        let Some(entries) = *archive.lock() else {
            is_whole = false;
            break;
        };
        match object.fetch(entries).await {
            Ok(fetched) => {
                let (refused, postponed) = split(&fetched);
                hashes.extend(refused.iter().chain(postponed.iter().filter(|_| is_last)));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read what an undone block refused");
                archive.lock().take_if(|_| !error.is_loss());
                is_whole = false;
            }
        }
    }
    (
        hashes,
        (!is_whole && (is_last || !block.is_stored))
            .then_some(Gap::Blocks(block.number..=block.number)),
    )
}

async fn read_archive(
    archive: Option<&(Archive, Ends)>,
    chain: &Chain,
    evidence: &Mutex<Evidence>,
) -> anyhow::Result<()> {
    let Some((entries, ends)) = archive else { return Ok(()) };
    let histories = timeout(FIRST_CALL_LIMIT, archived::histories(entries)).await;
    for history in histories.context("it does not answer")?? {
        let mut last_ms = 0;
        let are_needless = |objects: &[Object]| {
            let mut blocks = objects.iter().map(|it| it.sealed.block);
            let times_ms = blocks.clone().map(|it| it.timestamp_s.saturating_mul(1000));
            last_ms = times_ms.fold(last_ms, u64::max);
            (last_ms > 0 && chain.ignores(history, last_ms))
                || blocks.any(|it| chain.has(it.number, it.hash))
        };
        let objects = archived::list(entries, history, are_needless).await?;
        let mut evidence = evidence.lock();
        objects.into_iter().for_each(|object| evidence.add_object(object));
    }
    let is_wanted = |history, last_ms| chain.has_lost(history) && !chain.ignores(history, last_ms);
    for (history, end) in ends.read(is_wanted).await? {
        let mut evidence = evidence.lock();
        if let Some((number, hash, time_ms)) = end.head {
            evidence.add_archived_head(history, number, hash, time_ms);
        }
        end.opened_at.into_iter().for_each(|position| evidence.add_opening(history, position));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_that_are_listed_already_take_no_room_and_cause_no_overflow() {
        let hashes = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|it| TxHash::repeat_byte(*it)));
        let known = hashes(&[1, 2, 3]).into_iter().collect();
        let mut news = News { known, room: 2, hashes: BTreeSet::new(), has_overflowed: false };
        news.extend(hashes(&[1, 2, 9, 3, 8, 9]));
        assert!(!news.has_overflowed);
        news.extend(hashes(&[4]));
        assert!(news.has_overflowed);
        assert_eq!(Vec::from_iter(news.hashes), hashes(&[8, 9]));
    }
}
