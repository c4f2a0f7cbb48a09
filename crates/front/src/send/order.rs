//! Keeps a batch in order, and from being shed with a gap.
//!
//! Appends overtake one another, and the log may turn one away and take the next. So a batch's sends
//! leave for it only once the earlier ones have been answered, and are shed if their sender's were.
//!
//! A send that has to be judged afresh holds back all that follow it, since they may depend on it.
//! If a send gets no verdict, or is in doubt, those that follow it are in doubt with it.

use alloy_primitives::map::AddressMap;
use kestrel_rpc_types::case::{Case, Verdict};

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

/// Whether a resend may be what puts it in the log.
fn is_in_doubt(Case { tx, verdict, .. }: &Case) -> bool {
    *verdict == Verdict::InDoubt && tx.record.nonce >= tx.sealed_nonce
}

/// Keeps out of the log whatever follows a send in doubt, or everything if `has_stopped`.
pub fn stop_at_doubt(cases: &mut [&mut Case], mut has_stopped: bool) {
    for case in cases {
        has_stopped |= is_in_doubt(case);
        if has_stopped && is_unfinished(case) {
            case.verdict = Verdict::InDoubt;
        }
    }
}

/// Takes back each rejection for funds that follows an unfinished send, which may bring them.
/// True if there was any.
pub fn reopen_unfunded(cases: &mut [&mut Case]) -> bool {
    let mut has_reopened = false;
    for case in cases.iter_mut().skip_while(|case| !is_unfinished(case)) {
        if matches!(&case.verdict, Verdict::Rejected(it) if it.reason == "insufficient_funds") {
            (case.verdict, has_reopened) = (Verdict::Suspect, true);
        }
    }
    has_reopened
}

/// Lets one wave of a batch go to the log at a time.
#[derive(Default)]
pub struct Order {
    is_taken: bool,
    /// Whether a wave has left a send undecided that the later ones must not overtake.
    has_stopped: bool,
    gaps: Gaps,
}

impl Order {
    pub fn must_wait(&self, case: &Case) -> bool {
        self.is_taken && may_be_appended(case)
    }

    /// True if later cases must wait for [`Self::end`].
    pub fn begin(&mut self, cases: &mut [&mut Case]) -> bool {
        self.gaps.shed_behind(cases);
        stop_at_doubt(cases, self.has_stopped);
        let has_turn = cases.iter().any(|case| is_unfinished(case));
        self.is_taken |= has_turn;
        has_turn
    }

    pub fn end(&mut self, cases: &[&mut Case]) {
        self.is_taken = false;
        self.has_stopped |= cases.iter().any(|case| is_unfinished(case));
        cases.iter().for_each(|case| self.gaps.note_if_shed(case));
    }
}

/// Whether it has yet to take its place in the log, or to be denied one.
pub fn is_unfinished(case: &Case) -> bool {
    case.verdict == Verdict::Passes || may_pass_later(case) || is_in_doubt(case)
}

fn may_be_appended(case: &Case) -> bool {
    matches!(case.verdict, Verdict::Passes | Verdict::Suspect)
}
