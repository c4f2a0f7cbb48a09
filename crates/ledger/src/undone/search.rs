//! Gathers the records of the undone blocks, lists their refusals, and says what is missing.

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::OptionFuture, stream};
use kestrel_net::{Net, blocking};
use kestrel_protocol::{
    Amendment, BlockHash, Fork, Role, TxHash,
    ledger::Recovery,
    log::{GetLogReach, LogFork},
    undone::{
        FenceExpiries, Findings, Gap, KeepRefused, ReadStoredRefusals, as_reverted, effects_in,
    },
};
use kestrel_raft::Replica;
use kestrel_refusals::{Block, Evidence, Parts, Restored, split};
use parking_lot::Mutex;

use super::{
    chain::Chain,
    stores::{Entries, Stores},
    survivors::Survivors,
};
use crate::rules::{Command, Grant, Ledger, read_kept_refusals};

const FETCHES_AT_ONCE: usize = 8;
const LOG_CALL_LIMIT: Duration = Duration::from_secs(5);
/// A reply names no more gaps than this.
const MOST_GAPS: usize = 16;
/// Calls' effects leave this much of the list to a later search's refusals, and to the grant.
const RESERVED: usize = Amendment::MAX_REFUSED / 4;

pub(super) struct Sources {
    pub net: Net,
    pub replica: Replica<Ledger>,
    pub stores: Option<Stores>,
    /// Whether the chain may be a devnet that reopens under version 5.
    pub may_be_an_old_devnet: bool,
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
    /// The effects of each such block's calls, the oldest block's last, and how many they are.
    effects: (VecDeque<(BlockHash, Vec<TxHash>)>, usize),
    has_dropped_effects: bool,
    /// The blocks come from the oldest on, and each gets room for its whole record.
    is_oldest_first: bool,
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

    /// Takes a block's record, which is usually older than all before it. Its calls then get what room
    /// the refusals leave, and there the oldest come first, since a grant starts with those.
    fn add_record(&mut self, block: Option<BlockHash>, record: Vec<TxHash>, is_whole: bool) {
        let (mut effects, refused): (Vec<_>, _) =
            record.into_iter().partition(|it| !self.is_oldest_first && effects_in(it).is_some());
        self.extend(refused);
        self.whole_blocks.extend(block.filter(|_| is_whole && !self.has_overflowed));
        effects.retain(|it| !self.known.contains(it));
        let (blocks, count) = &mut self.effects;
        *count += effects.len();
        blocks.extend(block.filter(|_| !effects.is_empty()).map(|block| (block, effects)));
        while *count > self.room.saturating_sub(self.hashes.len() + RESERVED)
            && let Some((newest, effects)) = blocks.pop_front()
        {
            *count -= effects.len();
            self.whole_blocks.remove(&newest);
            self.has_dropped_effects = true;
        }
    }

    fn add_effects(&mut self) {
        self.hashes.extend(std::mem::take(&mut self.effects).0.into_iter().flat_map(|it| it.1));
    }
}

impl<'a> Search<'a> {
    pub fn new(sources: &'a Sources, review: Recovery) -> Self {
        Self { sources, review, evidence: Arc::default(), survivors: Survivors::default() }
    }

    /// It also gives what the review would end with if it ended now, unless it cannot end yet.
    pub async fn run(&mut self) -> anyhow::Result<(Findings, Option<Grant>)> {
        let Sources { net, replica, .. } = self.sources;
        let reported = replica.read(|ledger, _| ledger.log_forced_s());
        let (chain, unread) = self.read_sources(reported.unwrap_or(0)).await?;
        let (mut news, mut gaps, mut last) = self.collect(&chain).await;
        // Blocks of release 0.5.0 have no entries, and nor have those that every rpc node missed.
        let lacking = gaps.iter().chain(&unread).map(last_block_of);
        if let Some(last_block) = lacking.chain(chain.may_lack_reverts.then_some(u64::MAX)).max() {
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
        let (grant, granted) = self.grant(&chain, whole_blocks, &mut gaps).await.unzip();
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
        let Sources { net, replica, stores, .. } = self.sources;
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
        Ok((news.has_overflowed || news.has_dropped_effects).then_some(Gap::Overflow))
    }

    /// It also gives [`Findings::granted`]. Whatever makes it give up final blocks here is a gap.
    async fn grant(
        &self,
        chain: &Chain,
        whole_blocks: HashSet<BlockHash>,
        gaps: &mut Vec<Gap>,
    ) -> Option<(Grant, u64)> {
        let Sources { net, replica, .. } = self.sources;
        if !replica.read(|ledger, _| ledger.has(Fork::Grants)) {
            return None;
        }
        let log = net.group(Role::Log).call(&GetLogReach, LOG_CALL_LIMIT).await.ok();
        let ahead_ms = log.and_then(|it| it.now_ms?.checked_signed_diff(replica.now_ms()));
        let nothing =
            Grant { after: self.review, log_ahead_ms: ahead_ms.unwrap_or(0), ..Grant::default() };
        let own_logs = [
            Some(0),
            Some(chain.head_log_forced_s),
            log.map(|it| it.forced_s),
            log.and_then(|it| it.forced_before_s),
        ];
        let (evidence, own) = (self.evidence.clone(), chain.clone());
        let find = move || {
            let mut evidence = evidence.lock();
            evidence.set_source_log(log.and_then(|it| it.forced_before_s));
            let granted = |is_own_log: &dyn Fn(u64) -> bool| {
                let it = evidence.granted(&own, |hash| whole_blocks.contains(hash), is_own_log)?;
                Some((it.number, it.spared, Vec::from_iter(it.last_blocks.into_iter().cloned())))
            };
            let found = granted(&|forced_s| own_logs.contains(&Some(forced_s)));
            // Silence must not expire what the log's answer would spare.
            (log.is_some() || found == granted(&|_| true)).then_some(found)
        };
        if let Some((number, spared, last_blocks)) = blocking(find).await? {
            let (entries, mut postponed, mut gap) = (self.entries(), BTreeSet::new(), None);
            for block in &last_blocks {
                let (hashes, is_whole) = fetch(block, &entries).await;
                postponed.extend(hashes.postponed);
                gap = gap.or((!is_whole).then_some(Gap::Blocks(block.number..=block.number)));
            }
            match gap.or((postponed.len() > self.news().await.room).then_some(Gap::Overflow)) {
                None => {
                    return Some((Grant { spared: Some(spared), postponed, ..nothing }, number));
                }
                Some(gap) if !gaps.contains(&gap) => gaps.push(gap),
                Some(_) => {}
            }
        }
        Some((nothing, chain.head().number))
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
        let lists_both = self.sources.may_be_an_old_devnet
            && !replica.read(|ledger, _| ledger.has(Fork::Rejoining));
        let known = blocking(move || read_kept_refusals(&replica.view()).collect()).await;
        News { known, room, lists_both, ..News::default() }
    }

    /// After a restore the newest refusals get the room first, since the log lacks them, and wallets may
    /// send them again. A forced ledger has kept its log, so the fence stops those, and the room goes to
    /// the longest grant. It also gives [`Findings::last`].
    async fn collect(&self, chain: &Chain) -> (News, Vec<Gap>, (u64, u64)) {
        let is_restored = chain.is_restored();
        let (evidence, chain) = (self.evidence.clone(), chain.clone());
        let (mut blocks, mut gaps, last) = blocking(move || {
            let evidence = evidence.lock();
            let undone = evidence.undone(&chain);
            let (newest, head) = (undone.blocks.first(), chain.head());
            let last = newest.map(|(_, it)| (it.number, it.timestamp_s));
            let blocks = undone.blocks.into_iter().map(|(hash, it)| (Some(hash), it.clone()));
            (Vec::from_iter(blocks), undone.gaps, last.unwrap_or((head.number, head.timestamp_s)))
        })
        .await;
        let mut news = self.news().await;
        if !is_restored {
            blocks.reverse();
            (news.is_oldest_first, news.room) = (true, news.room.saturating_sub(RESERVED));
        }
        gaps.extend(self.fetch_all(blocks, &mut news).await);
        news.add_effects();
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
            news.add_record(*hash, hashes.refused, is_whole || block.is_stored);
            for (hash, forced_s) in
                hash.iter().flat_map(|it| hashes.logs.iter().map(|log| (*it, *log)))
            {
                self.evidence.lock().add_log_of(block.number, hash, forced_s);
            }
            hashes.forks.into_iter().for_each(|fork| self.evidence.lock().add_fork(fork));
            if !is_whole && !block.is_stored {
                gaps.push(Gap::Blocks(block.number..=block.number));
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
    forks: Vec<LogFork>,
}

/// Those that can be read, and whether that is all of them.
async fn fetch(block: &Block, entries: &Entries) -> (Hashes, bool) {
    let refused = block.refused.iter().chain(block.expired.iter().rev()).copied().collect();
    let postponed = block.postponed.iter().copied().collect();
    let (logs, forks) = Default::default();
    let (mut hashes, mut is_whole) = (Hashes { refused, postponed, logs, forks }, true);
    for object in &block.objects {
        let fetched = entries.fetch(object).await;
        is_whole &= fetched.is_some();
        let Parts { log_forced_s, fork, refused, postponed } =
            split(fetched.as_deref().unwrap_or_default());
        hashes.logs.extend(log_forced_s);
        hashes.forks.extend(fork);
        hashes.refused.extend(refused.iter().rev());
        hashes.postponed.extend(postponed);
    }
    (hashes, is_whole)
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::undone::with_effects;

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
    fn calls_push_out_no_refusal_and_the_oldest_blocks_keep_theirs() {
        let call = |byte| with_effects(TxHash::repeat_byte(byte), Default::default());
        let (mut news, block) =
            (News { room: RESERVED + 5, ..News::default() }, BlockHash::repeat_byte);
        for it in [3, 2, 1] {
            news.add_record(Some(block(it)), vec![call(it), TxHash::repeat_byte(it)], true);
        }
        news.add_effects();
        let refusals = [1, 2, 3].map(TxHash::repeat_byte).into_iter();
        assert_eq!(news.hashes, refusals.chain([1, 2].map(call)).collect());
        assert_eq!(news.whole_blocks, [1, 2].map(block).into());
        assert!(news.has_dropped_effects);
    }

    #[test]
    fn from_the_oldest_on_a_flood_costs_only_its_own_block_and_later_ones() {
        let mut news = News { room: 3, is_oldest_first: true, ..News::default() };
        let call = with_effects(TxHash::ZERO, Default::default());
        let flood = Vec::from_iter((2..9).map(TxHash::repeat_byte));
        for (block, record) in (1..).zip([vec![TxHash::repeat_byte(1), call], flood, Vec::new()]) {
            news.add_record(Some(BlockHash::repeat_byte(block)), record, true);
        }
        assert_eq!(news.whole_blocks, [BlockHash::repeat_byte(1)].into());
        assert!(news.hashes.contains(&call) && news.has_overflowed);
    }

    /// This is a known issue. After a restore the log lacks that refusal too, so its bytes can run.
    #[test]
    #[should_panic(expected = "it is not listed")]
    fn a_later_flood_pushes_no_refusal_off_the_list() {
        let mut news = News { room: Amendment::MAX_REFUSED, ..News::default() };
        let flood = (1..=Amendment::MAX_REFUSED).map(|it| alloy_primitives::U256::from(it).into());
        news.add_record(Some(BlockHash::repeat_byte(2)), flood.collect(), true);
        news.add_record(Some(BlockHash::repeat_byte(1)), vec![TxHash::ZERO], true);
        assert!(news.hashes.contains(&TxHash::ZERO), "it is not listed");
    }

    #[test]
    fn under_version_5_a_revert_is_listed_as_a_refusal() {
        let mut news = News { room: 2, lists_both: true, ..News::default() };
        news.extend(vec![as_reverted(TxHash::repeat_byte(1))]);
        assert!(news.hashes.contains(&TxHash::repeat_byte(1)));
    }
}
