//! Gathers the records of the undone blocks, lists their refusals, and says what is missing.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::OptionFuture, stream};
use kestrel_net::{Net, blocking};
use kestrel_protocol::{
    Amendment, BlockHash, Fork, Role, TxHash,
    ledger::Recovery,
    log::GetLogReach,
    undone::{FenceExpiries, Findings, Gap, KeepRefused, ReadStoredRefusals, as_reverted},
};
use kestrel_raft::Replica;
use kestrel_refusals::{Block, Evidence, Parts, Restored, split};
use parking_lot::Mutex;

use super::{
    chain::Chain,
    stores::{Entries, Stores},
    survivors::{Survivors, last_mark_ms},
};
use crate::rules::{Command, Grant, Ledger, read_kept_refusals};

const FETCHES_AT_ONCE: usize = 8;
const LOG_CALL_LIMIT: Duration = Duration::from_secs(5);
/// A reply names no more gaps than this.
const MOST_GAPS: usize = 16;

pub(super) struct Sources {
    pub net: Net,
    pub replica: Replica<Ledger>,
    pub stores: Option<Stores>,
}

/// It keeps what it has learnt from one run to the next.
pub(super) struct Search<'a> {
    sources: &'a Sources,
    review: Recovery,
    evidence: Arc<Mutex<Evidence>>,
    survivors: Survivors,
}

/// The hashes to add to the list.
#[derive(Default)]
struct News {
    /// Those that are on it already, or that a committed block has listed. They take no room.
    known: HashSet<TxHash>,
    room: usize,
    hashes: BTreeSet<TxHash>,
    has_overflowed: bool,
    /// The undone blocks of which every hash is on the list, or among `hashes`.
    whole_blocks: HashSet<BlockHash>,
    /// The rules cannot tell a revert from a refusal, and nor can a search. So each hash is listed as both.
    lists_both: bool,
}

impl News {
    fn extend(&mut self, hashes: Vec<TxHash>) {
        let others = hashes.iter().filter(|_| self.lists_both).map(|it| as_reverted(*it));
        for hash in hashes.iter().copied().chain(others).filter(|it| !self.known.contains(it)) {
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

    /// It also gives what the review would end with if it ended now, unless only the log could tell.
    pub async fn run(&mut self) -> anyhow::Result<(Findings, Option<Grant>)> {
        let Sources { net, replica, .. } = self.sources;
        let reported = replica.read(|ledger, _| ledger.log_forced_s());
        let (chain, unread) = self.read_sources(reported.unwrap_or(0)).await?;
        let (mut news, mut gaps, mut last) = self.collect(&chain).await;
        // Blocks of release 0.5.0 have no entries, and nor have those that every rpc node missed.
        if let Some(last_block) = gaps.iter().chain(&unread).map(last_block_of).max() {
            let (review, first_block) = (self.review, chain.head().number + 1);
            let call = ReadStoredRefusals { review, first_block, last_block };
            let reported = self.survivors.read_stored(net, &call, &self.evidence).await;
            (news, gaps, last) = self.collect(&chain).await;
            news.extend(reported);
        }
        // If the log has yet to report, what it has lost is listed when it does.
        let log_forced_s = replica.read(|ledger, _| ledger.log_forced_s());
        gaps.extend(self.fetch_all(self.expiries(&chain, log_forced_s), &mut news).await);
        gaps.drain(..gaps.len().saturating_sub(MOST_GAPS));
        let whole_blocks = std::mem::take(&mut news.whole_blocks);
        gaps.extend(unread.into_iter().chain(self.list(news).await?));
        let (grant, granted) = self.grant(&chain, whole_blocks).await.unzip();
        let granted = granted.flatten();
        let listed = replica.read(|ledger, _| ledger.lost_refusal_count()) as u64;
        let lost_fee_account = self.survivors.lost_fee_account(&chain);
        Ok((Findings { listed, gaps, last, lost_fee_account, granted }, grant))
    }

    /// Lists only what had expired, and may be missing from the log's history `log_forced_s`. More than
    /// fit are listed only in the last search, since an earlier one may have missed the newest.
    pub async fn list_expiries(
        &mut self,
        log_forced_s: u64,
        is_last: bool,
    ) -> anyhow::Result<Vec<Gap>> {
        let ((chain, mut gaps), mut news) =
            (self.read_sources(log_forced_s).await?, self.news().await);
        gaps.extend(self.emptied_nodes(&chain));
        gaps.extend(self.fetch_all(self.expiries(&chain, Some(log_forced_s)), &mut news).await);
        gaps.dedup();
        gaps.truncate(MOST_GAPS);
        gaps.extend(match news.has_overflowed && !is_last {
            true => Some(Gap::Overflow),
            false => self.list(news).await?,
        });
        Ok(gaps)
    }

    /// An expiry has no parent, so nothing shows that the archive has missed the last ones. In a review
    /// the operator vouches for the record's end instead.
    fn emptied_nodes(&self, chain: &Chain) -> Option<Gap> {
        let (survivors, head_s) = (&self.survivors, chain.head().timestamp_s);
        let nodes = self
            .rpc_nodes(|it| survivors.has_answered(it) && !survivors.has_journal_from(it, head_s));
        let is_in_review = self.sources.replica.read(|ledger, _| ledger.is_closed());
        (!nodes.is_empty() && !is_in_review).then_some(Gap::Emptied { nodes })
    }

    fn rpc_nodes(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<String> {
        let topology = self.sources.net.topology();
        topology.of_role(Role::Rpc).map(|it| it.name.clone()).filter(|it| is_wanted(it)).collect()
    }

    /// It also gives the sources that could not be read. `log_forced_s` is the log's present history, or 0.
    async fn read_sources(&mut self, log_forced_s: u64) -> anyhow::Result<(Chain, Vec<Gap>)> {
        let Sources { net, replica, stores } = self.sources;
        replica.barrier().await?;
        let chain = Chain::read(replica, self.review).await;
        self.survivors.fence(net, FenceExpiries { history: self.review, log_forced_s }).await;
        let ((), archived) = tokio::join!(
            self.survivors.read(net, &chain, &self.evidence),
            OptionFuture::from(stores.as_ref().map(|it| it.read(&chain, &self.evidence)))
        );
        Ok((chain, self.unread_sources(archived.and_then(Result::err))))
    }

    fn expiries(
        &self,
        chain: &Chain,
        log_forced_s: Option<u64>,
    ) -> Vec<(Option<BlockHash>, Block)> {
        let (evidence, at_head) = (self.evidence.lock(), chain.head_log_forced_s);
        let lost = evidence.lost_expiries((chain, self.review), at_head, log_forced_s).into_iter();
        let own = lost.filter(|(it, _)| it.history == self.review || chain.has_lost(it.history));
        own.map(|(_, hashes)| (None, hashes.clone())).collect()
    }

    async fn list(&self, news: News) -> anyhow::Result<Option<Gap>> {
        if !news.hashes.is_empty() {
            let is_too_old = |it: &Ledger| !it.is_closed() && !it.has(Fork::ExpiriesAreListed);
            if self.sources.replica.read(|ledger, _| is_too_old(ledger)) {
                return Ok(Some(Gap::OldVersion));
            }
            let report = KeepRefused { after: self.review, hashes: news.hashes.clone() };
            self.sources.replica.submit(Command::KeepRefused(report.into()).into()).await?;
            // An rpc node of release 0.5.0 may have taken the room meanwhile.
            self.sources.replica.barrier().await?;
            let known = self.news().await.known;
            anyhow::ensure!(
                news.hashes.iter().all(|it| known.contains(it)),
                "the list has changed"
            );
        }
        Ok(news.has_overflowed.then_some(Gap::Overflow))
    }

    /// It also gives [`Findings::granted`].
    async fn grant(
        &self,
        chain: &Chain,
        whole_blocks: HashSet<BlockHash>,
    ) -> Option<(Grant, Option<u64>)> {
        let Sources { net, replica, .. } = self.sources;
        let own_mark_ms = last_mark_ms(replica.read(|ledger, _| ledger.deadlines()));
        let had_deadlines =
            own_mark_ms.max(self.survivors.last_mark_ms()) > chain.head().timestamp_s * 1000;
        let nothing = Grant { after: self.review, had_deadlines, ..Grant::default() };
        if !replica.read(|ledger, _| ledger.needs_fence(&nothing)) {
            return Some((nothing, None));
        }
        let log = net.group(Role::Log).call(&GetLogReach, LOG_CALL_LIMIT).await.ok();
        let own_logs = [
            Some(0),
            Some(chain.head_log_forced_s),
            log.map(|it| it.forced_s),
            log.and_then(|it| it.forced_before_s),
        ];
        let (evidence, own) = (self.evidence.clone(), chain.clone());
        let find = move || {
            let evidence = evidence.lock();
            let granted = |is_own_log: &dyn Fn(u64) -> bool| {
                let it = evidence.granted(&own, |hash| whole_blocks.contains(hash), is_own_log)?;
                Some((it.number, it.spared, Vec::from_iter(it.last_blocks.into_iter().cloned())))
            };
            let found = granted(&|forced_s| own_logs.contains(&Some(forced_s)));
            // Silence must not expire what the log's answer would spare.
            (log.is_some() || found == granted(&|_| true)).then_some(found)
        };
        if let Some((number, spared, last_blocks)) = blocking(find).await? {
            let (entries, mut postponed, mut are_whole) = (self.entries(), BTreeSet::new(), true);
            for block in &last_blocks {
                let (hashes, is_whole) = fetch(block, &entries).await;
                postponed.extend(hashes.postponed);
                are_whole &= is_whole;
            }
            if are_whole && postponed.len() <= self.news().await.room {
                return Some((Grant { spared: Some(spared), postponed, ..nothing }, Some(number)));
            }
        }
        Some((nothing, Some(chain.head().number)))
    }

    fn entries(&self) -> Entries {
        self.sources.stores.as_ref().map(Stores::begin_fetching).unwrap_or_default()
    }

    /// An entry may be only in the archive, or only in one journal.
    fn unread_sources(&self, archive: Option<anyhow::Error>) -> Vec<Gap> {
        let nodes = self.rpc_nodes(|name| !self.survivors.has_answered(name));
        let archive = archive.map(|problem| Gap::Archive(format!("{problem:#}")));
        archive.into_iter().chain((!nodes.is_empty()).then_some(Gap::Silent { nodes })).collect()
    }

    async fn news(&self) -> News {
        let replica = self.sources.replica.clone();
        let room = Amendment::MAX_REFUSED - replica.read(|ledger, _| ledger.lost_refusal_count());
        let lists_both = !replica.read(|ledger, _| ledger.has(Fork::RevertsAreKept));
        let known = blocking(move || read_kept_refusals(&replica.view()).collect()).await;
        News { known, room, lists_both, ..News::default() }
    }

    /// The newest blocks' refusals get the room first. It also gives [`Findings::last`].
    async fn collect(&self, chain: &Chain) -> (News, Vec<Gap>, (u64, u64)) {
        let (evidence, chain) = (self.evidence.clone(), chain.clone());
        let (blocks, mut gaps, last) = blocking(move || {
            let evidence = evidence.lock();
            let undone = evidence.undone(&chain);
            let (newest, head) = (undone.blocks.first(), chain.head());
            let last = newest.map(|(_, it)| (it.number, it.timestamp_s));
            let blocks = undone.blocks.into_iter().map(|(hash, it)| (Some(hash), it.clone()));
            (Vec::from_iter(blocks), undone.gaps, last.unwrap_or((head.number, head.timestamp_s)))
        })
        .await;
        let mut news = self.news().await;
        gaps.extend(self.fetch_all(blocks, &mut news).await);
        (news, gaps, last)
    }

    /// Each block comes with its hash, unless it stands for expiries.
    async fn fetch_all(
        &self,
        blocks: Vec<(Option<BlockHash>, Block)>,
        news: &mut News,
    ) -> Vec<Gap> {
        let entries = &self.entries();
        let fetches = blocks.iter().map(|(_, block)| fetch(block, entries));
        let fetched = stream::iter(Vec::from_iter(fetches)).buffered(FETCHES_AT_ONCE);
        let (mut gaps, mut fetched) = (Vec::new(), fetched.zip(stream::iter(&blocks)));
        while !news.has_overflowed
            && let Some(((hashes, is_whole), (hash, block))) = fetched.next().await
        {
            news.extend(hashes.refused);
            for (hash, forced_s) in
                hash.iter().flat_map(|it| hashes.logs.iter().map(|log| (*it, *log)))
            {
                self.evidence.lock().add_log_of(block.number, hash, forced_s);
            }
            if !is_whole && !block.is_stored {
                gaps.push(Gap::Blocks(block.number..=block.number));
            } else if !news.has_overflowed {
                news.whole_blocks.extend(hash);
            }
        }
        gaps
    }
}

/// The last block whose stored file could close this gap.
fn last_block_of(gap: &Gap) -> u64 {
    if let Gap::Blocks(blocks) = gap { *blocks.end() } else { u64::MAX }
}

struct Hashes {
    /// The newest expiries come first.
    refused: Vec<TxHash>,
    postponed: Vec<TxHash>,
    /// The histories of the log that the fetched objects name.
    logs: Vec<u64>,
}

/// Those that can be read, and whether that is all of them.
async fn fetch(block: &Block, entries: &Entries) -> (Hashes, bool) {
    let refused = block.refused.iter().chain(block.expired.iter().rev()).copied().collect();
    let postponed = block.postponed.iter().copied().collect();
    let (mut hashes, mut is_whole) = (Hashes { refused, postponed, logs: Vec::new() }, true);
    for object in &block.objects {
        let fetched = entries.fetch(object).await;
        is_whole &= fetched.is_some();
        let Parts { log_forced_s, refused, postponed } =
            split(fetched.as_deref().unwrap_or_default());
        hashes.logs.extend(log_forced_s);
        hashes.refused.extend(refused.iter().rev());
        hashes.postponed.extend(postponed);
    }
    (hashes, is_whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_that_are_listed_already_take_no_room_and_cause_no_overflow() {
        let hashes = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|it| TxHash::repeat_byte(*it)));
        let known = hashes(&[1, 2, 3]).into_iter().collect();
        let mut news = News { known, room: 2, ..News::default() };
        news.extend(hashes(&[1, 2, 9, 3, 8, 9]));
        assert!(!news.has_overflowed);
        news.extend(hashes(&[4]));
        assert!(news.has_overflowed);
        assert_eq!(Vec::from_iter(news.hashes), hashes(&[8, 9]));
    }

    #[test]
    fn under_version_5_a_revert_is_listed_as_a_refusal() {
        let mut news = News { room: 2, lists_both: true, ..News::default() };
        news.extend(vec![as_reverted(TxHash::repeat_byte(1))]);
        assert!(news.hashes.contains(&TxHash::repeat_byte(1)));
    }
}
