use kestrel_chain::testing::{self, Wallet};
use kestrel_rpc_types::{
    case::Fate,
    rejection::RejectionReason::{InsufficientFunds, NonceTooLow, Underpriced},
};

use super::*;

/// What the judge and the log will make of a send.
#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Kind {
    Good,
    /// It has funds once the send before it is in the log.
    Payee,
    SpentNonce,
    BreaksRule,
    /// It breaks a rule, and the judge cannot tell whether that still holds.
    MayBreakRule,
    LogIsFull,
    LogIsSilent,
}

fn case(wallet: u64, nonce: u64, verdict: Verdict) -> Case {
    let raw = Wallet::new(wallet).pay(nonce, Default::default(), 1).raw;
    Case { verdict, ..Case::open_all(&testing::params(), vec![raw]).remove(0).unwrap() }
}

fn rejected(reason: RejectionReason) -> Verdict {
    Verdict::Rejected(reason.because(""))
}

fn full() -> Verdict {
    Verdict::Shed(Shed::NoRoom("full".into()))
}

impl Kind {
    fn screened(self) -> Verdict {
        match self {
            Self::Good | Self::LogIsFull | Self::LogIsSilent => Verdict::Passes,
            Self::Payee | Self::SpentNonce => Verdict::Suspect,
            Self::BreaksRule | Self::MayBreakRule => rejected(Underpriced),
        }
    }

    /// Its answer if it is sent alone, after the answer `before`.
    fn alone(self, before: Option<&Verdict>) -> Verdict {
        match self {
            Self::Payee if before != Some(&Verdict::Accepted) => rejected(InsufficientFunds),
            Self::Good | Self::Payee => Verdict::Accepted,
            Self::SpentNonce => rejected(NonceTooLow),
            Self::BreaksRule => rejected(Underpriced),
            Self::MayBreakRule | Self::LogIsSilent => Verdict::InDoubt,
            Self::LogIsFull => full(),
        }
    }
}

fn is_left_out(verdict: &Verdict) -> bool {
    matches!(verdict, Verdict::Shed(_) | Verdict::InDoubt)
}

/// Plays a batch in two waves, with a judge that takes every undecided send at once.
fn play(kinds: &[Kind], cases: &mut [Case], second_wave: usize) {
    let mut order = Order::new(false);
    for wave in [0..second_wave, second_wave..kinds.len()] {
        loop {
            let next = order.next(&mut Vec::from_iter(&mut cases[wave.clone()]));
            let alone = |cases: &[Case], at: usize| {
                kinds[at].alone(at.checked_sub(1).map(|before| &cases[before].verdict))
            };
            match next {
                Next::Done => break,
                Next::Append(range) => {
                    for at in range.map(|at| wave.start + at) {
                        if cases[at].verdict == Verdict::Passes {
                            cases[at].verdict = alone(cases, at);
                            if is_left_out(&cases[at].verdict) {
                                break;
                            }
                        }
                    }
                }
                Next::Judge(_) => {
                    for at in Vec::from_iter(wave.clone().filter(|at| holds_back(&cases[*at]))) {
                        (cases[at].verdict, cases[at].is_confirmed) = match alone(cases, at) {
                            Verdict::Accepted => (Verdict::Passes, false),
                            verdict => (verdict, true),
                        };
                    }
                }
            }
        }
    }
}

#[test]
fn every_short_batch_gets_the_answers_of_a_client_that_sends_one_by_one_and_stops() {
    const LENGTH: usize = 5;
    let all = <Kind as strum::VariantArray>::VARIANTS;
    let fresh = Vec::from_iter((0..LENGTH as u64).map(|wallet| case(wallet, 0, Verdict::InDoubt)));
    for number in 0..all.len().pow(LENGTH as u32) {
        let kind_at = |at: usize| all[number / all.len().pow(at as u32) % all.len()];
        let kinds = Vec::from_iter((0..LENGTH).map(kind_at));
        for second_wave in 0..LENGTH {
            let mut cases = fresh.clone();
            for (case, kind) in cases.iter_mut().zip(&kinds) {
                case.verdict = kind.screened();
                case.tx.sealed_nonce = u64::from(*kind == Kind::SpentNonce);
            }
            play(&kinds, &mut cases, second_wave);

            let (mut before, mut has_stopped) = (None, false);
            for (Case { verdict, is_confirmed, .. }, &kind) in cases.iter().zip(&kinds) {
                let is_right = match kind {
                    Kind::SpentNonce => *verdict == Verdict::Suspect,
                    Kind::BreaksRule if verdict.is_rejection() => *is_confirmed,
                    _ if has_stopped => is_left_out(verdict),
                    _ => *verdict == kind.alone(before),
                };
                assert!(is_right, "{kind:?} is {verdict:?} in {kinds:?}, cut at {second_wave}");
                (before, has_stopped) = (Some(verdict), has_stopped || is_left_out(verdict));
            }
        }
    }
}

#[test]
fn a_lack_of_funds_stands_only_if_it_was_found_after_every_earlier_copy() {
    let (known, unfunded) = (Verdict::Known(Fate::Open), rejected(InsufficientFunds));
    let mut cases = [0, 1, 2, 3].map(|wallet| case(wallet, 0, Verdict::Suspect));
    let mut order = Order::new(false);
    assert_eq!(order.next(&mut cases.each_mut()), Next::Judge(0..4));
    let mut judge = |from: usize, verdicts: &[&Verdict]| {
        for (case, &verdict) in cases[from..].iter_mut().zip(verdicts) {
            (case.verdict, case.is_confirmed) = (verdict.clone(), true);
        }
        order.next(&mut cases.each_mut())
    };
    // Another copy of the batch gets one send further during each of the first two rounds.
    assert_eq!(judge(0, &[&unfunded, &known, &unfunded, &unfunded]), Next::Judge(2..4));
    assert_eq!(judge(2, &[&known, &unfunded]), Next::Judge(3..4));
    assert_eq!(judge(3, &[&unfunded]), Next::Done);
    assert_eq!(cases.map(|it| it.verdict), [unfunded.clone(), known.clone(), known, unfunded]);
}

#[test]
fn an_early_nonce_holds_back_only_its_sender_unless_the_batch_brings_an_earlier_one() {
    const EARLY: Verdict = Verdict::Shed(Shed::Early);
    let mut cases = [
        case(1, 5, EARLY),
        case(1, 6, Verdict::Passes),
        case(2, 0, Verdict::Passes),
        case(1, 4, Verdict::Passes),
        case(3, 0, Verdict::Passes),
    ];
    assert_eq!(Order::new(true).next(&mut cases.each_mut()), Next::Append(2..5));
    assert_eq!(
        cases.map(|case| case.verdict),
        [EARLY, EARLY, Verdict::Passes, Verdict::Passes, Verdict::Shed(Shed::Behind)]
    );
}

#[test]
fn a_sender_that_must_back_off_is_told_so_behind_a_shed_send_but_takes_no_place_in_the_log() {
    let mut cases = [case(1, 0, full()), case(2, 5, rejected(RejectionReason::SenderBackoff))];
    let mut order = Order::new(false);
    assert_eq!(order.next(&mut cases.each_mut()), Next::Judge(1..2));
    cases[1].verdict = Verdict::Passes;
    assert_eq!(order.next(&mut cases.each_mut()), Next::Done);
    assert_eq!(cases[1].verdict, Verdict::Shed(Shed::Behind));
}
