//! Harrowgate is restored to an earlier moment, and the real rules of a review say what may run again.

use std::collections::BTreeSet;

use kestrel_ledger::rules::{Command, Grant, read_kept_refusals};
use kestrel_protocol::holds::CLOCK_SKEW_MS;
use kestrel_protocol::ledger::{LogRecovery, Recovery};
use kestrel_protocol::undone::{BlockLink, KeepRefused};
use kestrel_protocol::{Amendment, BlockHash, TxHash, VERSION};
use kestrel_raft::Machine;
use kestrel_refusals::{Commit, Entry, Evidence, Restored, Sealed, THEN_POSTPONED};
use rand::Rng;

use crate::promises::Cause;
use crate::stores::Store;
use crate::world::{TICK_MS, World};

/// The only lost history is the chain's own.
struct Head(BlockLink);

impl Restored for Head {
    fn head(&self) -> BlockLink {
        self.0
    }

    fn has(&self, number: u64, _: BlockHash) -> bool {
        number <= self.0.number
    }

    fn descends_from(&self, _: Recovery) -> bool {
        true
    }

    fn ignores(&self, _: Recovery, _: u64) -> bool {
        false
    }
}

impl World {
    /// What `lost` has left of its blocks past this world's head, and all that they refused for good.
    fn evidence_of(&mut self, lost: &World, loss: f64) -> (Evidence, BTreeSet<TxHash>) {
        let (mut evidence, mut all) = (Evidence::default(), BTreeSet::new());
        let last = lost.ledger.machine.heartbeat();
        let is_first = |hash: &TxHash| !lost.promises.list.deadlines.included.contains(hash);
        for block in &lost.promises.committed[self.promises.committed.len()..] {
            let (number, hash, end) = (block.header.number, block.hash(), block.end());
            let (parent, timestamp_s) = (block.header.parent_hash, block.header.timestamp);
            let link = BlockLink { number, hash, parent, timestamp_s, end };
            let sealed = Sealed { block: link, history: last.recovery(), epoch: 0 };
            let mut refused = Vec::from_iter(block.refusals.iter().map(|it| it.tx.hash));
            refused.retain(is_first);
            all.extend(&refused);
            refused.extend([THEN_POSTPONED].into_iter().chain(block.queued().map(|tx| tx.hash)));
            let mut survives = || loss == 0.0 || !self.rng.random_bool(loss);
            if survives() {
                evidence.add_entry(Entry { sealed, refused });
            }
            if survives() {
                let by_ms = last.time_ms;
                evidence.add_commit(last.recovery(), Commit { number, hash, end, by_ms });
            }
        }
        (evidence, all)
    }

    /// Harrowgate goes on from this world's state, while the log has all that `lost` accepted. Each record
    /// of a block and each proof of a commit is gone with the chance `loss`. It returns how many refusals
    /// the list then lacks.
    pub fn restore_after(&mut self, lost: &mut World, loss: f64) -> usize {
        let evidence = self.evidence_of(lost, loss);
        self.take_log_of(lost);
        self.review(lost, evidence)
    }

    /// The log too goes on from this world's state, and takes only cuts for as long as the review lasts.
    pub fn restore_both_after(&mut self, lost: &mut World, review_ms: u64) {
        let evidence = self.evidence_of(lost, 0.0);
        self.stop_until(lost.now_ms + 2 * CLOCK_SKEW_MS);
        let open_ms = self.now_ms + review_ms;
        self.nodes.iter_mut().for_each(|node| node.until.dead_ms = open_ms + TICK_MS);
        self.run_idle(review_ms);
        self.review(lost, evidence);
    }

    fn review(
        &mut self,
        lost: &World,
        (evidence, all_refused): (Evidence, BTreeSet<TxHash>),
    ) -> usize {
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        machine.go_on_by_force(None, clock.now_ms / 1000, tables);
        let (after, own) = (machine.recovery(), machine.heartbeat());
        let head = Head(BlockLink { number: own.number, hash: own.hash, ..BlockLink::default() });
        let undone = evidence.undone(&head).blocks;
        let hashes = undone.iter().flat_map(|(_, block)| block.refused.iter().copied()).collect();
        let last = evidence.granted(&head, |hash| undone.iter().any(|it| it.0 == *hash), |_| true);
        let grant = Grant {
            after,
            log_ahead_ms: self.log.clock.now_ms.checked_signed_diff(clock.now_ms).unwrap(),
            spared: last.as_ref().map(|it| it.spared),
            postponed: last.map(|it| it.last_blocks[0].postponed.clone()).unwrap_or_default(),
        };
        let spared_to = grant.spared.map_or(own.end, |it| it.end);
        assert!(spared_to <= lost.ledger.machine.heartbeat().end, "it spares what was never final");
        for command in [
            Command::NoteLogRecovery(Some(LogRecovery { forced_s: 0, now_ms: clock.now_ms })),
            Command::KeepRefused(KeepRefused { after, hashes }.into()),
            Command::ReopenWith(grant.into()),
        ] {
            machine.execute(clock.now_ms, command, tables);
        }
        assert!(!machine.is_closed());
        self.promises.list.on_restore(&self.ledger);
        let Store { machine, tables, .. } = &self.ledger;
        let refused = read_kept_refusals(tables).collect::<BTreeSet<_>>();
        let unlisted = all_refused.difference(&refused).count();
        let due =
            Amendment::new(VERSION, self.params.clone()).after(machine.heartbeat().recoveries());
        let (list, number) = (&mut self.promises.list, machine.record().number + 1);
        list.amendments.split_off(&number);
        list.amendments.insert(number, Amendment { refused: refused.into(), ..due });
        list.deadlines.spared_to = spared_to;
        let has_limit = machine.deadlines().is_some_and(|it| it.limit.within_ms.is_some());
        list.deadlines.fence_ms =
            if has_limit { machine.heartbeat().time_ms } else { self.log.clock.now_ms };
        list.deadlines.refused_before = all_refused;
        list.deadlines.inherit(&lost.promises.list.deadlines);
        list.follow(Cause::Other, &self.ledger);
        unlisted
    }
}
