//! Keeps a batch in order, and from being shed with a gap.
//!
//! The log may turn one append away and take the next. So a sender's sends leave for it only once
//! that sender's earlier ones in the batch have been answered, and are shed if those were.
//!
//! A send that has to be judged afresh holds back all that follow it, since they may depend on it.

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
        let record = &case.tx.record;
        if matches!(case.verdict, Verdict::Shed(_))
            && record.nonce >= case.tx.sealed_nonce
            && self.before(case).is_none()
        {
            self.0.insert(record.sender, (record.nonce, case.verdict.clone()));
        }
    }

    fn before(&self, Case { tx, .. }: &Case) -> Option<&Verdict> {
        let (nonce, verdict) = self.0.get(&tx.record.sender)?;
        (*nonce < tx.record.nonce).then_some(verdict)
    }
}

/// The cases before the first that may yet pass when it is judged afresh.
pub fn not_behind_suspects<'a>(cases: &'a mut [&mut Case]) -> Vec<&'a mut Case> {
    cases.iter_mut().map(|case| &mut **case).take_while(|case| !may_pass_later(case)).collect()
}

fn may_pass_later(Case { tx, verdict, .. }: &Case) -> bool {
    *verdict == Verdict::Suspect && tx.record.nonce >= tx.sealed_nonce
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
    /// Whether one of those may pass only later.
    has_suspect: bool,
    gaps: Gaps,
}

impl Order {
    pub fn must_wait(&self, case: &Case) -> bool {
        match case.verdict {
            Verdict::Passes => {
                self.has_suspect || self.on_their_way.contains(&case.tx.record.sender)
            }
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
        self.has_suspect |= cases.iter().any(|case| may_pass_later(case));
        senders
    }

    pub fn end(&mut self, senders: &[Address], cases: &[&mut Case]) {
        senders.iter().for_each(|sender| _ = self.on_their_way.remove(sender));
        self.has_suspect &= !self.on_their_way.is_empty();
        cases.iter().for_each(|case| self.gaps.note_if_shed(case));
    }
}

fn may_be_appended(case: &Case) -> bool {
    matches!(case.verdict, Verdict::Passes | Verdict::Suspect)
}
