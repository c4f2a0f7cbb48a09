//! The commit: a block and all its legs, or nothing.

use std::hint::black_box;

use kestrel_protocol::{
    Amount, BlockHeader, Leg, LegKind, Proposal, Reason, Submission,
    ledger::{Rejection, Verdict},
};
use kestrel_raft::{ReadTables, Tables, decode, encode};

use super::{
    About, ChainRecord, Examined, Kind, Ledger, Party, Payee, Settlement, ValidationContext,
    holding::source,
    read_proposal,
    tables::{BASES, PROPOSALS, SUBMISSIONS},
};

const LEGS_READ_AHEAD: usize = 64;

impl Ledger {
    /// What to examine a block's submission against. For a block that has committed, that is what
    /// it faced then, so a true copy is still accepted and a doctored one still rejected.
    pub fn context_for(&self, header: &BlockHeader, tables: &dyn ReadTables) -> ValidationContext {
        if !self.has_committed(header, tables) {
            return self.context();
        }
        decode(&tables.get(BASES, &header.number.to_be_bytes()).expect("each commit has a basis"))
    }

    fn context(&self) -> ValidationContext {
        ValidationContext {
            parent: self.root.record,
            confirmers: self.root.confirmers.clone(),
            confirmers_epoch: self.root.confirmers_epoch,
        }
    }

    pub fn has_committed(&self, header: &BlockHeader, tables: &dyn ReadTables) -> bool {
        header.number <= self.root.record.number
            && read_proposal(header.number, tables).is_some_and(|kept| kept.header == *header)
    }

    pub(super) fn commit(&mut self, examined: Examined, tables: &mut dyn Tables) -> Verdict {
        if self.has_committed(&examined.submission.header, tables) {
            return Verdict::Committed;
        }
        let context = self.context();
        if let Err(rejection) = self.check(&context, &examined, tables) {
            return Verdict::Rejected(rejection);
        }
        // Nothing can fail from here on.
        let Examined { submission, running_hash, .. } = examined;
        let (number, end) = (submission.header.number, submission.manifest.end);
        let backing_before = self.root.backing;
        // Holding the unheld legs first keeps their allocations open until the last has settled.
        for (_, leg) in self.holds.unheld(&submission.legs).collect::<Vec<_>>() {
            self.grant(leg, context.parent.end, 0);
        }
        for legs in submission.legs.chunks(LEGS_READ_AHEAD) {
            self.read_ahead(legs);
            legs.iter().for_each(|leg| self.settle(leg, number, tables));
        }
        let passed = self.holds.take_before(end);
        self.release(passed, tables);
        self.denials.forget_before(end, tables);
        self.root.record =
            ChainRecord { number, hash: submission.header.hash(), end, running_hash };

        let moved = self.root.backing.abs_diff(backing_before);
        self.tell(Party::Operator, Kind::Committed, moved, About::Block(number), tables);
        archive(submission, &context, tables);
        Verdict::Committed
    }

    fn check(
        &self,
        context: &ValidationContext,
        examined: &Examined,
        tables: &dyn ReadTables,
    ) -> Result<(), Rejection> {
        // The parent's hash fixes the end and the running hash that it was examined against.
        context.check_link(&examined.submission)?;
        if examined.confirmers_epoch != context.confirmers_epoch {
            context
                .check_confirmations(self.genesis_config.params.chain_id, &examined.submission)?;
        }
        let legs = &examined.submission.legs;
        (self.test_legs(legs, tables).and_then(|()| self.test_backing(legs)))
            .map_err(|(index, reason)| Rejection::LegFailed { index: index as u32, reason })
    }

    /// A valid block cannot fail this: no more cash can leave Kestrel than circulates there.
    fn test_backing(&self, legs: &[Leg]) -> Result<(), (usize, Reason)> {
        let step = |backing: Amount, (index, leg): (usize, &Leg)| {
            match leg.kind {
                LegKind::Withdrawal => backing.checked_sub(leg.amount),
                LegKind::Deposit => backing.checked_add(leg.amount),
            }
            .ok_or((index, Reason::InsufficientFunds))
        };
        legs.iter().enumerate().try_fold(self.root.backing, step).map(drop)
    }

    /// Settling a leg mostly waits for memory. In loops this tight, the waits overlap.
    fn read_ahead(&self, legs: &[Leg]) {
        let sources = legs.iter().filter_map(|leg| self.book.open(source(leg)));
        black_box(sources.filter(|open| open.amount > open.held && !open.ended).count());
        black_box(legs.iter().filter(|leg| self.holds.has_id(leg.id)).count());
    }

    fn settle(&mut self, leg: &Leg, block_number: u64, tables: &mut dyn Tables) {
        // Holds on this ID with other terms can never settle now. Ending them is what lets a held
        // leg skip the look-up of settled IDs.
        let ended = std::iter::from_fn(|| self.holds.pop(leg.id));
        let rivals = ended.filter(|hold| hold.leg != *leg).collect();
        self.release(rivals, tables);

        let mut allocation = self.held_source(leg);
        allocation.amount -= leg.amount;
        allocation.held -= leg.amount;
        allocation.holds -= 1;
        self.account_mut(allocation.owner).allocated -= leg.amount;
        match allocation.payee {
            Payee::Bank(recipient) => {
                self.account_mut(recipient).free += leg.amount;
                self.root.backing -= leg.amount;
                self.account_mut(allocation.owner).free += leg.amount;
            }
            Payee::Backing => {
                self.root.backing += leg.amount;
                // A claim takes the whole deposit, so a waiting cancellation has lost.
                allocation.closure = None;
            }
        }
        let settlement = Settlement {
            block_number,
            sender: leg.sender,
            allocation: source(leg),
            owner: allocation.owner,
            payee: allocation.payee,
            amount: leg.amount,
            settled_at_ms: self.root.now_ms,
        };
        self.settled.insert(leg.id, settlement);
        let settled = Some((leg.id, block_number));
        self.tell_parties(source(leg), &allocation, (Kind::Settled, leg.amount), settled, tables);
        self.resolve(source(leg), allocation, false, tables);
    }
}

fn archive(submission: Submission, context: &ValidationContext, tables: &mut dyn Tables) {
    let key = submission.header.number.to_be_bytes();
    tables.put(BASES, &key, encode(context));
    tables.put(SUBMISSIONS, &key, encode(&submission));
    let proposal = Proposal { header: submission.header, manifest: submission.manifest };
    tables.put(PROPOSALS, &key, encode(&proposal));
}
