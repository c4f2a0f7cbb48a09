//! How the pipeline is doing: what it waits for, and whether admission should shed load.

use std::{collections::VecDeque, time::Duration};

use kestrel_admission::Fill;
use kestrel_protocol::{Params, Position};
use kestrel_rpc_types::status::BlockRef;
use serde::Serialize;

use crate::read::live_block::BlockStage;

/// Sends are held back when this many transactions are overdue. Below it a late builder or verifier
/// costs time only: a 90 s outage at 1,500 transactions a second leaves 135,000.
const OVERDUE_TRANSACTIONS: usize = 200_000;
/// With deadlines, a wait for verifiers counts in time, once this many transactions share it. Fewer
/// cost a verifier no time, so turning sends away would not shorten their wait.
const LAGGING_TRANSACTIONS: u64 = 4_096;
/// However short the block interval, a node that lags by less than this is not overloaded.
const LEAST_LAG: Duration = Duration::from_secs(2);
/// For how many block intervals execution may lag before admission closes altogether. On a node that
/// is short of CPU, the denials after a 90 s outage take half of that to execute.
const PATIENT_BLOCKS: u32 = 15;
/// How much longer than the floor the head may stand still before the chain counts as stalled.
const STALL_MARGIN: Duration = Duration::from_secs(5);
/// How many superseded blocks `kestrel_getBlockStatus` remembers.
const SUPERSEDED_BLOCKS: usize = 4_096;

#[derive(Default)]
pub struct PipelineHealth {
    pub reading: Reading,
    pub blocks_discarded: u64,
    pub proofs_ordered: u64,
    superseded: VecDeque<BlockRef>,
}

impl PipelineHealth {
    pub fn supersede(&mut self, block: BlockRef) {
        self.blocks_discarded += 1;
        self.superseded.truncate(SUPERSEDED_BLOCKS - 1);
        self.superseded.push_front(block);
    }

    pub fn superseded(&self) -> impl Iterator<Item = &BlockRef> {
        self.superseded.iter()
    }
}

/// What the driver saw on its last turn.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// How far this node has read the log, executed or not.
    pub read_end: Position,
    pub pending_txs: u64,
    /// Records past the tip.
    pub unsealed_records: u64,
    /// Cuts that have passed since the oldest of those records.
    pub unsealed_cuts: usize,
    /// How many records past the head came while Harrowgate was away.
    pub outage_records: u64,
    /// Whether execution waits for an entry of the hold list.
    pub awaits_holds: bool,
    /// See [`kestrel_chain::Chain::has_expired_backlog`].
    pub has_expired_backlog: bool,
    /// Whether the head block expired more fresh payments than it made, or could have made none in time.
    pub is_head_too_late: bool,
    /// How long before the log's newest record the head block ended.
    pub head_age: Duration,
    /// The chain's time to settle, if it has one.
    pub settle_within_ms: Option<u64>,
    /// Whether empty blocks are committing on time, and no transaction is open.
    pub is_idle: bool,
    /// How far the oldest block in flight has got.
    pub oldest: Option<BlockStage>,
    /// How long ago that block was proved.
    pub proved_for: Duration,
    /// Transactions in proved blocks.
    pub proved_txs: u64,
    /// How long there has been no commit.
    pub stalled_for: Duration,
    pub harrowgate_reachable: bool,
    pub log_reachable: bool,
}

/// Counts the records that came while Harrowgate was away, until they are committed. They are late
/// through no fault of the load, so they do not count as an overload.
#[derive(Default)]
pub struct OutageBacklog {
    records: u64,
    /// They all lie before this.
    end: Position,
    read_end: Position,
}

impl OutageBacklog {
    pub fn count(&mut self, head_end: Position, read_end: Position, is_away: bool) -> u64 {
        let arrived = read_end.0.saturating_sub(std::mem::replace(&mut self.read_end, read_end).0);
        if is_away {
            (self.records, self.end) = (self.records + arrived, read_end);
        }
        self.records = self.records.min(self.end.0.saturating_sub(head_end.0));
        self.records
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum WaitingFor {
    Transactions,
    Cut,
    Builders,
    Provers,
    Confirmations,
    Harrowgate,
    Log,
}

impl Reading {
    pub fn waiting_for(&self) -> WaitingFor {
        match self.oldest {
            _ if !self.harrowgate_reachable => WaitingFor::Harrowgate,
            _ if !self.log_reachable => WaitingFor::Log,
            _ if self.is_idle => WaitingFor::Transactions,
            Some(BlockStage::Proved) => WaitingFor::Confirmations,
            Some(_) => WaitingFor::Provers,
            None if self.awaits_holds => WaitingFor::Builders,
            None => WaitingFor::Cut,
        }
    }

    pub fn is_stalled(&self, params: &Params) -> bool {
        !self.harrowgate_reachable
            || !self.log_reachable
            || self.has_expired_backlog
            || self.is_head_too_late
            || self.stalled_for > stall_after(params)
    }

    /// The transactions that wait on late builders or verifiers.
    pub fn overdue(&self, params: &Params) -> Fill {
        let unsealed = if self.unsealed_cuts > 1 { self.unsealed_records } else { 0 };
        let unconfirmed = if self.proved_for > long_block(params) { self.proved_txs } else { 0 };
        let overdue = (unsealed + unconfirmed).saturating_sub(self.outage_records);
        // Without Harrowgate nothing is overloaded, and the log's own backlog limit bounds the wait.
        let waiting = if self.harrowgate_reachable { overdue as usize } else { 0 };
        Fill { waiting, limit: OVERDUE_TRANSACTIONS }
    }

    /// Why admission should take nothing at all, given how far this node lags behind the log.
    pub fn closure(&self, params: &Params, lag: Duration, has_read: bool) -> Option<&'static str> {
        if lag > long_block(params) * if has_read { PATIENT_BLOCKS } else { 2 } {
            return Some("this node is behind the log");
        }
        let is_slow = self.overdue(params).share() > 2.0 || self.nears_a_miss(params);
        is_slow.then_some("blocks are being finished too slowly")
    }

    /// Whether the verifiers' queue takes half of the slack. The other half is for the sends that
    /// have been accepted already. The time since the last commit is left out, since a stall is no queue.
    fn nears_a_miss(&self, params: &Params) -> bool {
        let Some(within_ms) = self.settle_within_ms else { return false };
        let slack = Duration::from_millis(within_ms.saturating_sub(params.floor_ms()));
        self.proved_txs >= LAGGING_TRANSACTIONS
            && self.proved_for.saturating_sub(self.stalled_for) > slack / 2
    }
}

/// How long the head may stand still before the chain counts as stalled.
pub fn stall_after(params: &Params) -> Duration {
    Duration::from_millis(params.floor_ms()) + STALL_MARGIN
}

fn long_block(params: &Params) -> Duration {
    Duration::from_millis(params.block_interval_ms).max(LEAST_LAG)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn healthy() -> Reading {
        Reading { harrowgate_reachable: true, log_reachable: true, ..Reading::default() }
    }

    fn is_busy(reading: Reading, lag_s: u64) -> bool {
        let params = kestrel_node::testing::empty_genesis().0.params;
        reading.overdue(&params).room() == 0
            || reading.closure(&params, Duration::from_secs(lag_s), false).is_some()
    }

    #[test]
    fn admission_closes_for_a_large_overdue_backlog_only() {
        let large = Reading { unsealed_records: 300_000, unsealed_cuts: 1, ..healthy() };
        assert!(!is_busy(large, 0), "a large block that is on time");
        assert!(is_busy(Reading { unsealed_cuts: 2, ..large }, 0));
        let small = Reading { unsealed_records: 135_000, unsealed_cuts: 45, ..healthy() };
        assert!(!is_busy(small, 0), "the backlog of a short outage");

        let proved = Reading { proved_txs: 300_000, ..healthy() };
        assert!(!is_busy(proved, 0));
        assert!(is_busy(Reading { proved_for: Duration::from_secs(3), ..proved }, 0));
    }

    #[test]
    fn a_lag_of_execution_alone_closes_admission_only_when_it_lasts() {
        let params = kestrel_node::testing::empty_genesis().0.params;
        let is_busy =
            |lag_s| healthy().closure(&params, Duration::from_secs(lag_s), true).is_some();
        assert!(!is_busy(29) && is_busy(31));
    }

    #[test]
    fn admission_closes_altogether_at_twice_the_overdue_limit() {
        let params = kestrel_node::testing::empty_genesis().0.params;
        let is_closed = |unsealed_records| {
            let reading = Reading { unsealed_records, unsealed_cuts: 2, ..healthy() };
            reading.closure(&params, Duration::ZERO, true).is_some()
        };
        assert_eq!([399_000, 401_000].map(is_closed), [false, true]);
    }

    #[test]
    fn with_deadlines_admission_closes_at_any_rate_once_verifiers_lag_by_half_of_the_slack() {
        let floor_ms = kestrel_node::testing::empty_genesis().0.params.floor_ms();
        let lagging = Reading {
            settle_within_ms: Some(floor_ms + 12_000),
            proved_txs: 10_000,
            proved_for: Duration::from_secs(8),
            stalled_for: Duration::from_secs(1),
            ..healthy()
        };
        assert!(is_busy(lagging, 0));
        assert!(!is_busy(Reading { proved_for: Duration::from_secs(6), ..lagging }, 0));
        assert!(!is_busy(Reading { stalled_for: Duration::from_secs(8), ..lagging }, 0), "a stall");
        assert!(!is_busy(Reading { proved_txs: 100, ..lagging }, 0), "distance, and no load");
        assert!(!is_busy(Reading { settle_within_ms: None, ..lagging }, 0));
    }

    #[test]
    fn an_absent_harrowgate_does_not_close_admission_but_lag_does() {
        let away = Reading { harrowgate_reachable: false, ..healthy() };
        let away = Reading { unsealed_records: 900_000, unsealed_cuts: 9, ..away };
        assert!(!is_busy(away, 1));
        assert!(is_busy(away, 5));
        assert_eq!(away.waiting_for(), WaitingFor::Harrowgate);
    }

    /// Three minutes at 1,500 a second is no overload.
    #[test]
    fn admission_stays_open_when_harrowgate_returns_from_a_long_outage() {
        let mut backlog = OutageBacklog::default();
        let mut is_busy_at = |head_end, read_end, is_away: bool| {
            let reading = Reading {
                outage_records: backlog.count(Position(head_end), Position(read_end), is_away),
                unsealed_records: read_end - head_end,
                unsealed_cuts: 2,
                harrowgate_reachable: !is_away,
                ..healthy()
            };
            is_busy(reading, 0)
        };
        assert!(!is_busy_at(0, 30_000, false));
        assert!(!is_busy_at(0, 300_000, true));
        assert!(!is_busy_at(0, 330_000, false), "the backlog of an outage closed admission");
        assert!(is_busy_at(0, 500_000, false), "an overload on top of it");
        assert!(!is_busy_at(0, 501_000, true));
        assert!(is_busy_at(0, 501_000, false), "a short absence excuses no earlier overload");
        assert!(is_busy_at(501_000, 720_000, false), "the outage's records are committed");
    }
}
