//! The thread that notes each transaction as it comes from the log, and then passes it to the driver.
//!
//! The log has no index, so only a node that has read it can say whether it has a hash. Reading
//! comes before execution here, so that no such answer waits while the driver seals a block.

use std::sync::Arc;

use kestrel_chain::Decoded;
use kestrel_follower::LogInput;
use kestrel_protocol::{NodeTag, Position};
use kestrel_rpc_types::status::Status;
use tokio::sync::mpsc;

use crate::{
    backoff::Backoff,
    parts::Parts,
    read::{index::TxIndex, novelty::Novelty, open::weight},
    sync::SyncState,
    watchers::{Change, Occasion, Watchers},
};

/// Inputs that wait for the driver.
const QUEUED_INPUTS: usize = 4;
/// While those wait, one more grows to about this many records. Past that the log waits.
const HELD_RECORDS: usize = 32_768;

pub struct Arrivals {
    txs: Arc<TxIndex>,
    sync: Arc<SyncState>,
    backoff: Arc<Backoff>,
    watchers: Arc<Watchers>,
    /// This node's tag in the log.
    origin: NodeTag,
    from_log: mpsc::Receiver<LogInput>,
    to_driver: mpsc::Sender<LogInput>,
}

impl Arrivals {
    /// Puts itself in front of whoever reads `log`.
    pub fn before(log: &mut mpsc::Receiver<LogInput>, parts: &Parts, name: &str) -> Self {
        let (to_driver, noted) = mpsc::channel(QUEUED_INPUTS);
        let from_log = std::mem::replace(log, noted);
        let Parts { txs, sync, backoff, watchers, .. } = parts.clone();
        Self { txs, sync, backoff, watchers, origin: NodeTag::of(name), from_log, to_driver }
    }

    /// Runs until the driver stops.
    pub async fn run(mut self) {
        let mut held: Option<LogInput> = None;
        loop {
            let has_room = held.as_ref().is_none_or(|held| held.records.len() < HELD_RECORDS);
            let input = tokio::select! {
                biased;
                () = self.to_driver.closed() => return,
                Ok(permit) = self.to_driver.reserve(), if held.is_some() => {
                    permit.send(held.take().expect("an input is held"));
                    continue;
                }
                Some(input) = self.from_log.recv(), if has_room => input,
            };
            self.note(&input);
            match &mut held {
                None => held = Some(input),
                Some(held) => {
                    held.records.extend(input.records);
                    held.end = input.end;
                }
            }
        }
    }

    fn note(&self, input: &LogInput) {
        let txs = input.records.iter().filter_map(Decoded::tx);
        let keyed = txs.clone().map(|(tx, by, key)| (tx, (by != self.origin).then_some(key)));
        for copy in self.txs.open.accept(keyed) {
            // The log stores every copy, and only one can pay.
            self.backoff.charge(copy.sender, weight(copy), copy.nonce);
        }
        let last = input.records.last().map(Decoded::timestamp_ms);
        last.into_iter().for_each(|time_ms| self.sync.progress.set_read_ms(time_ms));
        self.sync.progress.set_read(Position(input.first.0 + input.records.len() as u64));

        let status = Status::Accepted.reported(self.sync.harrowgate_reachable());
        let mut wanted = self.watchers.wanted(status.stage(), txs.map(|(tx, ..)| tx));
        self.txs.vet(wanted.iter().copied());
        wanted.retain(|tx| self.txs.open.novelty(tx).is_some_and(Novelty::may_be_pushed));
        let changes = wanted.iter().map(|tx| Change::new(tx, status).on(Occasion::Arrival));
        self.watchers.publish(status.stage(), changes);
    }
}
