//! Keeps a batch in nonce order from being shed with a gap.
//!
//! The log may turn one append away and take the next. So a sender's sends leave for it only once
//! that sender's earlier ones in the batch have been answered, and are shed if those were.

use alloy_primitives::{
    Address,
    map::{AddressMap, AddressSet},
};

use super::case::{Case, Verdict};

/// For each sender, the lowest unspent nonce that has been left out of the log, and why.
#[derive(Default)]
pub struct Gaps(AddressMap<(u64, Verdict)>);

impl Gaps {
    /// Sheds the cases that follow a shed one. None of them may be on its way to the log.
    pub fn shed_behind(&mut self, cases: &mut [&mut Case]) {
        for case in cases {
            match self.before(case).filter(|_| may_be_appended(case)) {
                Some(shed) => case.verdict = shed.clone(),
                None => self.note_if_shed(case),
            }
        }
    }

    fn note_if_shed(&mut self, case: &Case) {
        if matches!(case.verdict, Verdict::Shed(_)) {
            self.note(case);
        }
    }

    fn note(&mut self, case: &Case) {
        let record = &case.tx.record;
        if record.nonce >= case.tx.sealed_nonce && self.before(case).is_none() {
            self.0.insert(record.sender, (record.nonce, case.verdict.clone()));
        }
    }

    fn before(&self, Case { tx, .. }: &Case) -> Option<&Verdict> {
        let (nonce, verdict) = self.0.get(&tx.record.sender)?;
        (*nonce < tx.record.nonce).then_some(verdict)
    }
}

/// The cases that follow none of their sender's which has yet to be judged afresh. Any such case could
/// leave a gap, or take the nonce or the funds by which the earlier one is judged.
pub fn not_behind_suspects<'a>(cases: &'a mut [&mut Case]) -> Vec<&'a mut Case> {
    let mut suspects = Gaps::default();
    let is_clear = |case: &&mut Case| {
        if case.verdict == Verdict::Suspect {
            suspects.note(case);
        }
        case.verdict != Verdict::Passes || !suspects.0.contains_key(&case.tx.record.sender)
    };
    cases.iter_mut().map(|case| &mut **case).filter(is_clear).collect()
}

/// Takes back each rejection for funds that follows a send which is yet to be appended, and so may
/// bring them. True if there was any.
pub fn reopen_unfunded(cases: &mut [&mut Case], undecided: &Verdict) -> bool {
    let mut has_reopened = false;
    for case in cases.iter_mut().skip_while(|case| case.verdict != Verdict::Passes) {
        if matches!(&case.verdict, Verdict::Rejected(it) if it.reason == "insufficient_funds") {
            (case.verdict, has_reopened) = (undecided.clone(), true);
        }
    }
    has_reopened
}

/// What one batch has on its way to the log, and what it has had shed.
#[derive(Default)]
pub struct Order {
    on_their_way: AddressSet,
    gaps: Gaps,
}

impl Order {
    pub fn must_wait(&self, case: &Case) -> bool {
        match case.verdict {
            Verdict::Passes => self.on_their_way.contains(&case.tx.record.sender),
            // Any earlier send may bring its funds.
            Verdict::Suspect => !self.on_their_way.is_empty(),
            _ => false,
        }
    }

    /// Returns the senders whose later cases must wait for [`Self::end`].
    pub fn begin(&mut self, cases: &mut [&mut Case]) -> Vec<Address> {
        self.gaps.shed_behind(cases);
        let leaving = cases.iter().filter(|case| may_be_appended(case));
        let senders = Vec::from_iter(leaving.map(|case| case.tx.record.sender));
        self.on_their_way.extend(&senders);
        senders
    }

    pub fn end(&mut self, senders: &[Address], cases: &[&mut Case]) {
        senders.iter().for_each(|sender| _ = self.on_their_way.remove(sender));
        cases.iter().for_each(|case| self.gaps.note_if_shed(case));
    }
}

fn may_be_appended(case: &Case) -> bool {
    matches!(case.verdict, Verdict::Passes | Verdict::Suspect)
}
