//! The [deadlines](kestrel_protocol::deadline): the operator's limit, each block's cut-off, and misses.
//!
//! Time passes before every command, and loses each block whose age the mark has passed. So the commit
//! needs no check of its own.

mod restored;

use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Fork, Manifest, Params,
    deadline::{
        Cutoff, Deadlines, LONGER_LIMIT_NOTICE_MS, Limit, ShorterLimit, Spared, UnworkableLimit,
    },
    encoding::Extensible,
    terms::Timing,
};
pub use restored::{Grant, LostDeadlines};
use serde::{Deserialize, Serialize};

use super::{LossCause, Note};
use crate::{CommandError, Ledger, tables::ROOT};

/// It is absent until a chain's deadlines first differ from those of its genesis.
const ROW: &[u8] = b"deadlines";
/// The usual grace is the slack over this. The rest lets queued and deferred transactions wait.
const GRACES_IN_SLACK: u64 = 3;
/// However short the interval, a late block needs this for its round trips to Harrowgate.
const LEAST_GRACE_MS: u64 = 1_000;
/// After so many misses, proofs are taken to be slow, and get the whole slack.
const MISSES_FOR_WHOLE_SLACK: u32 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeadlineState {
    limit: Limit,
    /// False while a block that opened with no cut-off can still commit.
    is_in_force: bool,
    /// Since a block last committed within its proof and the usual grace.
    recent_misses: u32,
    misses: u64,
    spared: Option<Spared>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_miss: Option<Miss>,
    /// Spared transactions may wait for their turns and their earlier nonces until this time. Only the
    /// last fields of a row can be left out, so `last_miss` is set whenever this is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    spared_until_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Miss {
    /// Where it began. The blocks before that were late in the same stall, if they miss too.
    from: u64,
    /// Whether one of the recent misses was of a block that had ended. An open one can miss with no payment late.
    has_ended: bool,
}

impl DeadlineState {
    fn has_lost_ended_block(&self) -> bool {
        self.recent_misses > 0 && self.last_miss.is_some_and(|it| it.has_ended)
    }

    pub fn of_genesis(within_ms: u64) -> Self {
        let limit = Limit { within_ms: Some(within_ms), ..Limit::default() };
        Self { limit, is_in_force: true, ..Self::default() }
    }

    pub fn read(tables: &dyn ReadTables) -> Option<Self> {
        tables.get(ROOT, ROW).map(|row| *decode::<Extensible<DeadlineState>>(&row))
    }
}

impl Ledger {
    /// `None` on a chain that has never had a limit, unless its blocks have yet to pass a fence.
    pub fn deadlines(&self) -> Option<Deadlines> {
        let state = self.deadlines?;
        let params = &self.schedule.at(self.next_block()).params;
        let is_slow = state.recent_misses >= MISSES_FOR_WHOLE_SLACK;
        // Followers must then execute all that was in flight again, and a block with little grace would miss too.
        let has_backlog = state.has_lost_ended_block();
        Some(Deadlines {
            limit: state.limit,
            mark_ms: self.mark_ms(),
            proof_ms: params.proof_ms.1,
            grace_ms: self.slack_ms(params) / if is_slow { 1 } else { GRACES_IN_SLACK },
            spared: self.is_closed().then(|| self.spared_in_review()).or(state.spared),
            misses: state.misses,
            left_ms: self.time_to_miss_ms(),
            spared_until_ms: state.spared_until_ms,
            least_grace_ms: (self.has(Fork::LateBlocksKeepTheirStart) && !is_slow && !has_backlog)
                .then_some(LEAST_GRACE_MS.max(params.block_interval_ms / 2)),
        })
    }

    /// How many blocks `params` must wait, since the limit that is being replaced is too short for their proofs.
    pub(crate) fn blocks_until_workable(
        &self,
        state: Option<DeadlineState>,
        params: &Params,
    ) -> u64 {
        let is_too_short = |it: &ShorterLimit| {
            it.until_ms > self.now_ms
                && UnworkableLimit::check(it.within_ms, params.timing()).is_err()
        };
        let shorter = state.and_then(|it| it.limit.shorter).filter(is_too_short);
        let Some(shorter) = shorter.filter(|_| self.has(Fork::ProofsAwaitTheirLimit)) else {
            return 0;
        };
        // In a stall the next block begins in the past. What is older than the limit has expired anyway.
        let listed_ms = self.holds.list.edges().filter_map(|(_, it)| it.end_ms()).last();
        let earliest_ms = self.now_ms.saturating_sub(shorter.within_ms);
        let from_ms = listed_ms.map_or(self.now_ms, |ms| ms.clamp(earliest_ms, self.now_ms));
        (shorter.until_ms - from_ms).div_ceil(params.block_interval_ms) + 1
    }

    fn time_to_miss_ms(&self) -> Option<u64> {
        let ages = self.blocks_in_flight().filter(|it| it.has_ended).filter_map(|it| it.age_ms);
        let age_ms = ages.min()?;
        let within_ms = self.deadlines?.limit.within_ms_for(age_ms)?;
        Some(age_ms.saturating_add(within_ms).saturating_sub(self.now_ms))
    }

    fn mark_ms(&self) -> Option<u64> {
        self.deadlines.filter(|it| it.is_in_force).map(|it| it.limit.mark_at(self.now_ms))
    }

    /// The limit for the transactions that the mark reaches next.
    fn present_limit_ms(&self) -> Option<u64> {
        let limit = self.deadlines?.limit;
        limit.within_ms_for(limit.mark_at(self.now_ms))
    }

    fn slack_ms(&self, params: &Params) -> u64 {
        self.present_limit_ms().unwrap_or(0).saturating_sub(params.floor_ms())
    }

    /// A chain that has turned deadlines off goes on naming its last mark, so that nothing which was
    /// called expired can run.
    pub(super) fn cutoff_for(&self, first_ms: u64, end_ms: u64) -> Option<Cutoff> {
        Some(self.deadlines()?.cutoff(first_ms, end_ms, self.now_ms))
    }

    /// Where a loss at `index` must start. While the mark moves, the block needs a new cut-off.
    pub(super) fn start_of_loss(&self, index: u64) -> u64 {
        let starts = self.blocks_in_flight().map(|it| it.first_entry);
        let start = self.present_limit_ms().and_then(|_| starts.filter(|it| *it <= index).last());
        start.unwrap_or(index)
    }

    pub(super) fn lose_late_blocks(&mut self, tables: &mut dyn Tables) {
        let Some(mut state) = self.deadlines else { return };
        if !state.is_in_force && self.blocks_in_flight().all(|it| it.has_cutoff) {
            state.is_in_force = true;
            self.store_deadlines(state, tables);
        }
        let mark_ms = self.mark_ms().unwrap_or(0);
        let late = self.blocks_in_flight().find(|it| it.age_ms.is_some_and(|ms| ms < mark_ms));
        let Some(late) = late else { return };
        let has_ended = late.has_ended || state.has_lost_ended_block();
        let miss = Miss { from: late.first_entry, has_ended };
        let is_new_stall = match self.has(Fork::OneMissPerStall) {
            true => state.last_miss.replace(miss).is_none_or(|last| last.from <= miss.from),
            false => !self.awaits_lost_order(),
        };
        if is_new_stall {
            state.recent_misses = state.recent_misses.saturating_add(1);
        }
        self.store_deadlines(DeadlineState { misses: state.misses + 1, ..state }, tables);
        self.lose_blocks(late.first_entry, LossCause::Miss, tables);
    }

    /// Takes the manifest of a block that commits now.
    pub(super) fn relax_deadlines(&mut self, manifest: &Manifest, tables: &mut dyn Tables) {
        let (Some(mut state), Some(manifest)) = (self.deadlines, manifest.v2()) else { return };
        let usual_ms = self.params().proof_ms.1 + self.slack_ms(self.params()) / GRACES_IN_SLACK;
        if self.now_ms <= manifest.end_ms.saturating_add(usual_ms) {
            state.recent_misses = 0;
        }
        // The rpc nodes then call what still waits expired, so no block in flight may spare it.
        state.spared.take_if(|it| match state.spared_until_ms {
            Some(_) => manifest.cutoff.is_some_and(|cutoff| cutoff.spared.is_none()),
            None => manifest.end >= it.end,
        });
        let has_had_limit = state.limit.within_ms.is_some() || state.limit.shorter.is_some();
        if state.spared.is_none() && state.spared_until_ms.is_some() && !has_had_limit {
            // Every record behind the fence has its outcome, and the chain is as it was before.
            self.deadlines = None;
            return tables.delete(ROOT, ROW);
        }
        self.store_deadlines(state, tables);
    }

    /// The deadlines after an amendment, which leaves later blocks with `params`. A limit of 0 is none.
    pub(crate) fn deadlines_after(
        &self,
        new_ms: Option<u64>,
        params: &Params,
    ) -> Result<Option<DeadlineState>, CommandError> {
        let old = self.deadlines.unwrap_or_default();
        let within_ms = new_ms.map_or(old.limit.within_ms, |ms| Some(ms).filter(|ms| *ms > 0));
        let [new_ms, old_ms] = [within_ms, old.limit.within_ms].map(|it| it.unwrap_or(u64::MAX));
        // The blocks before the amendment keep their proofs, and a shorter limit holds for them too.
        let slowest_ms =
            self.schedule.longest_floor_ms(self.head.number) - params.block_interval_ms;
        let proof_ms = params.proof_ms.1.max(if new_ms < old_ms { slowest_ms } else { 0 });
        let timing = Timing { proof_ms: (0, proof_ms), ..params.timing() };
        (within_ms.map_or(Ok(()), |within_ms| UnworkableLimit::check(within_ms, timing)))
            .map_err(CommandError::UnworkableLimit)?;
        if new_ms == old_ms {
            return Ok(self.deadlines);
        }
        let mut limit =
            Limit { within_ms, least_mark_ms: self.mark_ms().unwrap_or(0), ..old.limit };
        if new_ms > old_ms {
            let until_ms = self.now_ms + LONGER_LIMIT_NOTICE_MS;
            let last = limit.shorter.replace(ShorterLimit { within_ms: old_ms, until_ms });
            if let Some(last) = last.filter(|it| old.limit.mark_at(self.now_ms) < it.until_ms) {
                let wait_ms = last.until_ms + last.within_ms.min(old_ms) - self.now_ms;
                return Err(CommandError::LimitIsChanging { wait_ms });
            }
        }
        Ok(Some(DeadlineState { limit, ..old }))
    }

    pub(crate) fn store_deadlines(&mut self, state: DeadlineState, tables: &mut dyn Tables) {
        if self.deadlines.replace(state) != Some(state) {
            tables.put(ROOT, ROW, encode(&Extensible::from(state)));
        }
    }

    /// Those that are not lost, oldest first.
    fn blocks_in_flight(&self) -> impl Iterator<Item = BlockInFlight> {
        let list = &self.holds.list;
        let (mut edges, lost_from) = (list.edges().peekable(), list.lost_from());
        let is_live = move |(index, _): &(u64, _)| lost_from.is_none_or(|from| *index < from);
        std::iter::from_fn(move || {
            let (index, opening) = edges.find(|it| is_live(it) && it.1.end_ms().is_some())?;
            let closing = edges.next_if(|it| is_live(it) && it.1.end_ms().is_none());
            let (end_ms, cutoff) = (opening.end_ms()?, opening.entry.answer.cutoff());
            let cutoff_ms = cutoff.map(|it| it.before_ms).filter(|ms| *ms < end_ms);
            let age_ms = match closing.map(|(_, closing)| &closing.note) {
                Some(Note::RanSince(_, oldest_ms)) => {
                    cutoff_ms.zip(*oldest_ms).map(|(a, b)| a.max(b))
                }
                _ => cutoff_ms,
            };
            let (first_entry, has_ended) = (list.start_of_block(index), closing.is_some());
            Some(BlockInFlight { first_entry, has_cutoff: cutoff.is_some(), has_ended, age_ms })
        })
    }
}

struct BlockInFlight {
    first_entry: u64,
    has_cutoff: bool,
    has_ended: bool,
    /// The cut-off is its least value, and stands for it until the block has ended. A block that
    /// includes nothing, or ends by its cut-off, has none and is never late.
    age_ms: Option<u64>,
}
