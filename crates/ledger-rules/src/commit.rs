//! The commit: a block and all its legs, or nothing.
//!
//! Every replica has the legs in its hold list already, and the list's hash names them. So one
//! replica compares them with the submission's, and the entry that commits the block has none.

use std::hint::black_box;

use kestrel_machine::{ReadTables, Tables};
use kestrel_protocol::{
    Amount, Answer, BlockHeader, Leg, LegKind, ManifestV2, Reason, Submission, TxHash,
    ledger::{Rejection, Verdict},
};
use serde::{Deserialize, Serialize};

use super::{
    About, Allocation, ChainRecord, Examined, Kind, Ledger, Party, Payee, SettledLeg, State,
    ValidationContext,
    blocks::pack_fingerprints,
    filing::Unfiled,
    holds::{Held, HoldList, Listed},
    read_context, read_proposal,
    tables::FINGERPRINTS,
};

const LEGS_READ_AHEAD: usize = 64;

/// An examined submission whose legs are those of the list up to its manifest's point. That rests
/// only on its parent and on that point's hash, so it stays true on every replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admitted(pub(super) Examined);

impl Ledger {
    /// What to examine a block's submission against. For a block that has committed, that is what
    /// it faced then, so a true copy is still accepted and a doctored one still rejected.
    pub fn context_for(&self, header: &BlockHeader, tables: &dyn ReadTables) -> ValidationContext {
        if !self.has_committed(header, tables) {
            return self.context();
        }
        read_context(header.number, tables).expect("each commit has a context")
    }

    /// What to examine the next block's submission against.
    pub fn context(&self) -> ValidationContext {
        ValidationContext {
            parent: self.head,
            confirmers: self.confirmers.keys.clone(),
            confirmers_epoch: self.confirmers.epoch,
            version: Some(self.versions.head),
            covers: self.covers().clone(),
        }
    }

    pub fn has_committed(&self, header: &BlockHeader, tables: &dyn ReadTables) -> bool {
        header.number <= self.head.number
            && read_proposal(header.number, tables).is_some_and(|kept| kept.header == *header)
    }

    /// Compares the `legs` that were examined with the list. A replica that lags may reject wrongly.
    pub fn admit(
        &self,
        examined: Examined,
        legs: &[Leg],
        tables: &dyn ReadTables,
    ) -> Result<Admitted, Rejection> {
        self.check(&examined, tables)?;
        self.check_backing(legs)?;
        self.check_listed(&examined.submission, legs)?;
        Ok(Admitted(examined))
    }

    pub(super) fn commit(
        &mut self,
        Admitted(examined): Admitted,
        tables: &mut dyn Tables,
    ) -> Verdict {
        let Submission { header, manifest, .. } = &examined.submission;
        if self.has_committed(header, tables) {
            return Verdict::Committed;
        }
        let is_held =
            || self.holds.list().backs(manifest.holds()).then_some(()).ok_or(Rejection::NotHeld);
        if let Err(rejection) = self.check(&examined, tables).and_then(|()| is_held()) {
            return Verdict::Rejected(rejection);
        }
        // Nothing can fail from here on.
        self.file(u64::MAX, tables);
        let backing_before = self.cash.backing;
        self.commit_holds(manifest.holds(), |this, list| {
            this.settle_all(list, header.number, tables)
        });
        self.move_head(&examined, backing_before, tables);
        self.unfiled = Some(Unfiled::new(examined.submission, self.now_ms));
        self.file(1, tables);
        Verdict::Committed
    }

    /// Settles the legs of block `number`, which `list` has yet to file, and tells of its denials.
    fn settle_all(&mut self, list: &HoldList, number: u64, tables: &mut dyn Tables) {
        let legs: Vec<_> = list.unfiled().flat_map(Listed::traced_legs).collect();
        let mut fingerprints = Vec::with_capacity(legs.len() * size_of::<u64>());
        for legs in legs.chunks(LEGS_READ_AHEAD) {
            self.read_ahead(legs);
            fingerprints.extend(pack_fingerprints(legs.iter().map(|(held, _)| &held.leg)));
            legs.iter().for_each(|(leg, tx)| self.settle(leg, *tx, number, tables));
        }
        tables.put(FINGERPRINTS, &number.to_be_bytes(), fingerprints.into());
        self.tell_denials(list.unfiled(), number, tables);
    }

    /// Checks that what a submission was examined against still stands.
    pub(super) fn check(
        &self,
        examined: &Examined,
        tables: &dyn ReadTables,
    ) -> Result<(), Rejection> {
        let (context, submission) = (self.context(), &examined.submission);
        // The parent's hash fixes the end and the running hash that it was examined against.
        context.check_link(submission)?;
        if examined.confirmers_epoch != context.confirmers_epoch {
            context.check_confirmations(self.params().chain_id, submission)?;
        }
        let mut confirmed = submission.confirmations.iter().map(|it| &it.participant);
        if let Some(participant) = confirmed.find(|it| self.confirms_nothing(it)).cloned() {
            return Err(Rejection::MissingConfirmation { participant });
        }
        self.check_stand_ins(submission, tables)
    }

    /// Checks that the list starts with this one block: its end, orders, denials and legs.
    fn check_listed(&self, submission: &Submission, legs: &[Leg]) -> Result<(), Rejection> {
        let manifest = submission.manifest.v2().ok_or(Rejection::WrongManifest)?;
        if !self.holds.list().backs(manifest.holds) {
            return Err(Rejection::NotHeld);
        }
        let indexes = self.holds.list().root.head.len..manifest.holds.len;
        let listed = self.holds.list().range(indexes.clone());
        let answers = || listed.clone().map(|listed| &listed.entry.answer);
        let end = manifest.opening();
        let mut kept = ManifestV2::default();
        for (index, listed) in indexes.clone().zip(listed.clone()) {
            listed.kept_order().into_iter().for_each(|order| kept.keep(index, order));
        }
        let mut asked = listed.clone().filter(|listed| listed.kept_order().is_none());
        let denials = indexes.zip(answers()).filter_map(|(index, answer)| match answer {
            Answer::Denied(denial) => Some((index, *denial)),
            _ => None,
        });
        let is_listed = asked.next().is_some_and(|first| first.entry.answer == end)
            && asked.all(|listed| listed.end_ms().is_none())
            && (&kept.kept_orders, &kept.forfeits) == (&manifest.kept_orders, &manifest.forfeits)
            && denials.eq(manifest.denials.iter().copied())
            && listed.flat_map(|listed| &listed.legs).map(|held| &held.leg).eq(legs);
        is_listed.then_some(()).ok_or(Rejection::NotHeld)
    }

    /// A valid block cannot fail this: no more cash can leave Kestrel than circulates there.
    pub(super) fn check_backing(&self, legs: &[Leg]) -> Result<(), Rejection> {
        let step = |backing: Amount, (index, leg): (u32, &Leg)| {
            match leg.kind {
                LegKind::Withdrawal => backing.checked_sub(leg.amount),
                LegKind::Deposit => backing.checked_add(leg.amount),
            }
            .ok_or(Rejection::LegFailed { index, reason: Reason::InsufficientFunds })
        };
        (0..).zip(legs).try_fold(self.cash.backing, step).map(drop)
    }

    /// Settling a leg mostly waits for memory. In a loop this tight, the waits overlap.
    fn read_ahead(&self, legs: &[(&Held, Option<&TxHash>)]) {
        black_box(legs.iter().fold(0, |sum, (held, _)| sum ^ self.book.touch(held.slot)));
    }

    /// Pays a held leg.
    pub(super) fn settle(
        &mut self,
        held: &Held,
        tx: Option<&TxHash>,
        block_number: u64,
        tables: &mut dyn Tables,
    ) {
        let (leg, mut allocation) = (&held.leg, *self.book.at(held.slot));
        allocation.amount -= leg.amount;
        allocation.held -= leg.amount;
        allocation.holds -= 1;
        self.account_mut(allocation.owner).allocated -= leg.amount;
        match allocation.payee {
            Payee::Bank(recipient) => {
                self.account_mut(recipient).free += leg.amount;
                self.cash.backing -= leg.amount;
                self.account_mut(allocation.owner).free += leg.amount;
            }
            Payee::Backing => {
                self.cash.backing += leg.amount;
                // A claim takes the whole deposit, so a waiting cancellation has lost.
                allocation.closure = None;
            }
        }
        let settled = SettledLeg::new(leg, tx, block_number);
        if allocation.drawer.refills && allocation.closure.is_none() {
            self.settle_and_refill(leg, &mut allocation, settled, tables);
        } else {
            self.tell_parties(
                leg.source(),
                &allocation,
                (Kind::Settled, leg.amount),
                settled,
                tables,
            );
        }
        match allocation.state() {
            // No edit waits, so there is nothing to resolve.
            State::Live => self.book.store_live(held.slot, allocation),
            _ => _ = self.resolve(leg.source(), allocation, false, tables),
        }
    }

    /// The backing account has just repaid the owner this very amount, so a refill cannot fail.
    fn settle_and_refill(
        &mut self,
        leg: &Leg,
        allocation: &mut Allocation,
        settled: SettledLeg,
        tables: &mut dyn Tables,
    ) {
        let Allocation { owner, payee, amount: remaining, .. } = *allocation;
        allocation.amount += leg.amount;
        // One that is empty for this moment is not `spent`.
        let (id, state) = (leg.source(), allocation.state());
        let about = About::Allocation { id, owner, payee, state, remaining, leg: settled };
        self.tell_both(allocation, (Kind::Settled, leg.amount), about, tables);
        let owner = self.account_mut(allocation.owner);
        (owner.free, owner.allocated) = (owner.free - leg.amount, owner.allocated + leg.amount);
        let refilled = (Kind::Refilled, leg.amount);
        self.tell_parties(leg.source(), allocation, refilled, SettledLeg::None, tables);
    }

    /// Makes a block whose legs have settled the head.
    pub(super) fn move_head(
        &mut self,
        Examined { submission, running_hash, .. }: &Examined,
        backing_before: Amount,
        tables: &mut dyn Tables,
    ) {
        self.record_stand_ins(submission, tables);
        let (context, number) = (self.context(), submission.header.number);
        let (hash, end) = (submission.header.hash(), submission.manifest.end());
        self.head = ChainRecord { number, hash, end, running_hash: *running_hash };
        self.versions.move_head(&submission.manifest);
        self.move_schedule(number, tables);
        self.forget_refusals(submission.manifest.amendment(), tables);
        self.on_new_head(&submission.manifest, tables);
        self.book.changes.record(None);
        let moved = self.cash.backing.abs_diff(backing_before);
        self.tell(Party::Operator, Kind::Committed, moved, About::Block(number), tables);
        self.record_block(submission, &context, tables);
    }
}
