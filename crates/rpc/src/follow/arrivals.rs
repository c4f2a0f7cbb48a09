//! The thread that notes each transaction as it comes from the log, and then passes it to the driver.
//!
//! The log has no index, so only a node that has read it can say whether it has a hash. Reading
//! comes before execution here, so that no such answer waits while the driver seals a block.

use std::{sync::Arc, time::Instant};

use kestrel_chain::{Decoded, Tx};
use kestrel_follower::LogInput;
use kestrel_history::Reach;
use kestrel_protocol::{NodeTag, Position};
use tokio::sync::mpsc;

use crate::{
    read::{
        first::{accounts_in, may_have_ended},
        open::{Novelty, weight},
        reach,
    },
    shared::Shared,
    status::Status,
    watchers::Change,
};

/// Inputs that wait for the driver.
const QUEUED_INPUTS: usize = 4;
/// While those wait, one more grows to about this many records. Past that the log waits.
const HELD_RECORDS: usize = 32_768;

pub struct Arrivals {
    shared: Arc<Shared>,
    /// This node's tag in the log.
    origin: NodeTag,
    from_log: mpsc::Receiver<LogInput>,
    to_driver: mpsc::Sender<LogInput>,
    doubts: mpsc::Sender<Arc<Tx>>,
}

impl Arrivals {
    /// Puts itself in front of whoever reads `log`.
    pub fn before(
        log: &mut mpsc::Receiver<LogInput>,
        shared: Arc<Shared>,
        name: &str,
        doubts: mpsc::Sender<Arc<Tx>>,
    ) -> Self {
        let (to_driver, noted) = mpsc::channel(QUEUED_INPUTS);
        let from_log = std::mem::replace(log, noted);
        Self { shared, origin: NodeTag::of(name), from_log, to_driver, doubts }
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
        let (shared, now, mut new) = (&self.shared, Instant::now(), Vec::new());
        let (txs, head) =
            (input.records.iter().filter_map(Decoded::tx), shared.view().head().clone());
        let senders = accounts_in(&head.block, txs.clone().map(|(tx, _)| tx.sender));
        for ((tx, origin), sender) in txs.zip(senders) {
            // The log stores every copy, and only one can pay.
            let charge_copy = || shared.backoff.charge(tx.sender, weight(tx), tx.nonce);
            if self.is_followed(tx) {
                charge_copy();
                continue;
            }
            // An entry is closed only after the head has passed it, so the head is checked second.
            let may_have_ended = match shared.head_number() == head.id().number {
                true => may_have_ended(&head.block, tx, sender.nonce),
                false => shared.may_have_ended(tx),
            };
            let is_own = origin == self.origin;
            let novelty = match may_have_ended {
                true => self.novelty_in_history(tx),
                false => Some(if is_own { Novelty::Certain } else { Novelty::Presumed }),
            };
            let Some(novelty) = novelty else {
                charge_copy();
                continue;
            };
            shared.open.accept(tx, novelty, now);
            match novelty {
                Novelty::Doubted => drop(self.doubts.try_send(tx.clone())),
                _ => new.push(tx),
            }
        }
        shared.progress.set_read(Position(input.first.0 + input.records.len() as u64));
        let status = Status::Accepted.reported(shared.harrowgate_reachable());

        shared.watchers.publish(status.stage(), new.into_iter().map(|tx| Change::new(tx, status)));
    }

    /// Whether an open entry already stands for this hash. Two records that share a hash and differ
    /// cannot both be true, and a forged one gives way.
    fn is_followed(&self, tx: &Tx) -> bool {
        let open = self.shared.open.read(tx.hash, Clone::clone);
        open.is_some_and(|open| open.is_copy_of(tx.sender, &tx.raw) || open.tx.is_authentic())
    }

    /// `None` if its hash has an outcome on this node's disk.
    fn novelty_in_history(&self, tx: &Tx) -> Option<Novelty> {
        let gap = self.shared.history_gap();
        match (reach::with(Reach::Disk, || self.shared.stored(tx.hash)), gap) {
            (Ok(Some(_)), _) => None,
            (Ok(None), Ok(())) => Some(Novelty::Certain),
            _ => Some(Novelty::Doubted),
        }
    }
}
