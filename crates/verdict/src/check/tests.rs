//! A small honest history passes, and each way of doctoring it is caught under the right promise.

use alloy_primitives::{Address, B256, U256};
use kestrel_protocol::{Amount, Leg, Reason, genesis::TOTAL_SUPPLY};

use super::{Promise, Promise::*, Violation};
use crate::{
    history::{AllocationState as State, *},
    report::{Conditions, Report},
    workload::{BadLeg, BurstKind, EditKind, Workload},
};

const FUNDS: Amount = 1000 * UNIT;

pub const NATIVE: TxId = 0;
pub const TOKEN: TxId = 1;
pub const FIRST_LEG: TxId = 2;
pub const SECOND_LEG: TxId = 3;
pub const BAD_LEG: TxId = 4;
pub const BEHIND: TxId = 5;
pub const BUSY: TxId = 6;

pub fn at(ms: u64) -> Time {
    Time::from_ms(ms)
}

fn hash(n: u64) -> B256 {
    B256::with_last_byte(n as u8)
}

/// Two wallets and two banks. Block 1 has two transfers and two legs, and block 2 refuses a bad leg
/// and the nonce after it. The allocation is created with 10 units, and revoked between the blocks.
pub fn honest() -> History {
    let mut history = History {
        setting: Setting {
            gas_price: 2,
            banks: vec!["a".into(), "b".into()],
            ..Setting::default()
        },
        wallets: vec![Address::with_last_byte(1), Address::with_last_byte(2)].into(),
        nonces: vec![0, 7],
        ..History::default()
    };
    add_transactions(&mut history);
    add_allocations(&mut history);
    add_heads(&mut history);
    add_books(&mut history);
    history
}

fn add_transactions(history: &mut History) {
    let good = Payment::Leg { allocation: 0, bad: None, route: Route::Direct };
    let payments = [
        (0, 0, Payment::Native { to: 1 }),
        (1, 7, Payment::Token { to: 0 }),
        (0, 1, good),
        (1, 8, Payment::Leg { allocation: 0, bad: None, route: Route::Counter }),
        (0, 2, Payment::Leg { allocation: 1, bad: Some(BadLeg::Missing), route: Route::Direct }),
        (0, 3, Payment::Native { to: 1 }),
        (1, 9, Payment::Native { to: 0 }),
    ];
    for (id, (sender, nonce, payment)) in (0..).zip(payments) {
        let (scheduled, hash) = (at(100 + 10 * id), hash(100 + id));
        let (sent, answer) = (Some(scheduled), Some((at(105 + 10 * id), Answer::Accepted)));
        let (in_doubt, refusing) = (false, None);
        history.txs.push(Tx {
            hash,
            sender,
            nonce,
            payment,
            premium: 0,
            scheduled,
            sent,
            copies: 0,
            times_shed: 0,
            answer,
            in_doubt,
            refusing,
        });
    }
    history.txs[BUSY as usize].answer =
        Some((at(170), Answer::NotAccepted(AdmissionRefusal::Overloaded)));

    let include = |tx| Inclusion { tx: Some(tx), gas_used: 21_000, reverted: false };
    let block = |number, included, refused| Block {
        number,
        seen: at(1000 * number),
        included,
        unlisted: 0,
        refused,
        times: StageTimes::default(),
    };
    let refused = vec![
        (BAD_LEG, Some(Reason::AllocationMissing)),
        (BEHIND, Some(Reason::EarlierTransactionRefused)),
    ];
    let included = [NATIVE, TOKEN, FIRST_LEG, SECOND_LEG].map(include).into();
    history.blocks = vec![block(1, included, Vec::new()), block(2, Vec::new(), refused)];
    history.polls = vec![
        Poll { tx: NATIVE, asked: at(500), status: Status::Open },
        Poll { tx: NATIVE, asked: at(1500), status: Status::Finalized { block: 1 } },
        Poll { tx: BUSY, asked: at(2500), status: Status::NeverAccepted },
    ];
    let receipt = Receipt { block_number: 1, status: 1, gas_used: 21_000, refusal_reason: None };
    history.receipts = vec![(TOKEN, Some(receipt)), (BUSY, None)];
    history.resends = vec![Resend { tx: TOKEN, answer: Answer::Accepted }];
}

fn add_allocations(history: &mut History) {
    let allocation = |id| Allocation { id, owner: 0, recipient: 1, expires: None };
    history.allocations = vec![allocation(Some(hash(50))), allocation(None)];
    for (kind, units, ms, state) in [
        (EditKind::Create, 10, 10, State::Offered),
        (EditKind::Accept, 0, 20, State::Live),
        (EditKind::Revoke, 0, 1200, State::Revoked),
    ] {
        let answer = Some((at(ms + 5), EditAnswer::Applied(state)));
        history.edits.push(Edit { kind, allocation: 0, units, scheduled: at(ms), answer });
    }
    let line =
        |seq, kind, moved: Amount, total: Amount, allocated: Amount, state: Option<State>| Update {
            seen: at(2000),
            seq,
            time: 100 * seq,
            previous: None,
            kind,
            amount: moved * UNIT,
            balance: BankBalance { free: total - allocated * UNIT, allocated: allocated * UNIT },
            owned: state.map(|state| (0, state)),
        };
    let owner = vec![
        line(1, UpdateKind::Created, 10, FUNDS, 10, Some(State::Offered)),
        line(2, UpdateKind::Accepted, 0, FUNDS, 10, Some(State::Live)),
        line(3, UpdateKind::Settled, 1, FUNDS, 9, Some(State::Live)),
        line(4, UpdateKind::Settled, 1, FUNDS, 8, Some(State::Live)),
        line(5, UpdateKind::Revoked, 8, FUNDS, 0, Some(State::Revoked)),
    ];
    let paid = |seq| line(seq, UpdateKind::Settled, 1, FUNDS + Amount::from(seq) * UNIT, 0, None);
    history.statements = vec![owner, vec![paid(1), paid(2)]];
    history.listed = vec![(0, Listed { state: State::Revoked, amount: 0 })];
}

fn add_heads(history: &mut History) {
    for (ms, number) in [(500, 0), (1010, 1), (1500, 1), (2010, 2)] {
        history.heads.push(HeadRead {
            asked: at(ms),
            answered: at(ms + 2),
            number,
            hash: hash(number),
        });
    }
    for number in 1..=2 {
        let made = history.made_legs().nth(number as usize - 1).unwrap();
        let made = made.into_iter().map(|made| made.leg);
        let (legs, parent_hash, hash) = (made.collect(), hash(number - 1), hash(number));
        history.commits.push(Commit { number, hash, parent_hash, legs });
        for node in ["one", "two"].map(String::from) {
            let seen = at(1000 * number);
            history.reports.push(BlockReport {
                node,
                seen,
                number,
                hash,
                outcomes: Some(hash),
                is_filtered: false,
            });
        }
    }
}

fn add_books(history: &mut History) {
    let bank = |free| BankBalance { free, allocated: 0 };
    history.opening = Books {
        wallets: vec![WalletBalance { native: FUNDS, token: FUNDS }; 2],
        gateway: TOTAL_SUPPLY - 2 * FUNDS,
        backing: 2 * FUNDS,
        banks: vec![(0, bank(FUNDS)); 2],
        ..Books::default()
    };
    // Each wallet pays two fees and one leg. Transfers move their transaction's number plus one.
    let left = FUNDS - 2 * 42_000 - UNIT;
    history.closing = Books {
        number: 2,
        hash: hash(2),
        wallets: vec![
            WalletBalance { native: left - 1, token: FUNDS + 2 },
            WalletBalance { native: left + 1, token: FUNDS - 2 },
        ],
        gateway: TOTAL_SUPPLY - 2 * FUNDS + 2 * UNIT,
        operator: 4 * 42_000,
        running_hash: Leg::fold_all(B256::ZERO, &history.commits[0].legs),
        payouts: 1,
        apps: Default::default(),
        backing: 2 * FUNDS - 2 * UNIT,
        banks: vec![(5, bank(FUNDS)), (2, bank(FUNDS + 2 * UNIT))],
    };
}

/// The violations of a history in which everything could be checked.
#[track_caller]
pub fn check(history: &History) -> Vec<Violation> {
    let verdict = super::check(history);
    let is_whole = verdict.coverage.iter().all(|it| it.skipped == 0);
    assert!(is_whole || !verdict.violations.is_empty(), "{verdict:#?}");
    verdict.violations
}

/// The rules that are left unchecked. None may be called broken, and the run may not pass.
#[track_caller]
pub fn skipped(doctor: impl FnOnce(&mut History)) -> Vec<&'static str> {
    let mut history = honest();
    doctor(&mut history);
    let report = report_of(&history);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    let rules = Vec::from_iter(report.checks.iter().filter(|it| it.skipped > 0).map(|it| it.rule));
    assert_eq!(report.passed(), rules.is_empty());
    assert!(rules.iter().all(|rule| report.to_string().contains(rule)));
    rules
}

pub fn report_of(history: &History) -> Report {
    let workload = Workload::parse("", "w.toml".as_ref()).unwrap();
    Report::new(&workload, history, Conditions::at(at(0))).with(super::check(history))
}

/// `words` tell apart the rules of one promise.
#[track_caller]
pub fn caught(promise: Promise, words: &str, doctor: impl FnOnce(&mut History)) {
    let mut history = honest();
    doctor(&mut history);
    let found = check(&history);
    let hit = found.iter().any(|found| found.promise == promise && found.rule.contains(words));
    assert!(hit, "{found:#?}");
}

#[test]
fn an_honest_history_passes() {
    let found = check(&honest());
    assert!(found.is_empty(), "{found:#?}");
}

#[test]
fn lists_of_only_the_runs_senders_are_compared_with_their_like_and_explain_only_the_fees() {
    let mut history = honest();
    (history.reports[1].is_filtered, history.reports[1].outcomes) = (true, Some(hash(9)));
    (history.blocks[0].unlisted, history.closing.operator) = (1, history.closing.operator + 1);
    assert!(check(&history).is_empty());
    caught(P3, "agree", |h| {
        h.reports.iter_mut().for_each(|report| report.is_filtered = true);
        h.reports[1].outcomes = Some(hash(9));
    });
}

#[test]
fn p1_a_leg_apart_from_its_block_or_settled_twice() {
    caught(P1, "settles in its block", |h| drop(h.commits[0].legs.pop()));
    caught(P1, "settles once", |h| h.commits[1].legs = h.commits[0].legs.clone());
    caught(P1, "comes from", |h| {
        h.commits[1].legs = vec![Leg { id: hash(9), ..h.commits[0].legs[0].clone() }];
    });
}

#[test]
fn p2_a_gap_a_fork_or_a_step_back() {
    caught(P2, "child", |h| drop(h.commits.remove(0)));
    caught(P2, "child", |h| h.commits[1].parent_hash = hash(9));
    caught(P2, "stays", |h| h.heads[1].hash = hash(9));
    caught(P2, "goes back", |h| (h.heads[2].number, h.heads[2].hash) = (0, hash(0)));
}

#[test]
fn p3_finality_that_is_early_or_reverted() {
    caught(P3, "only after", |h| h.reports[3].seen = at(1400));
    caught(P3, "Harrowgate holds", |h| h.reports[1].hash = hash(9));
    caught(P3, "agree", |h| h.reports[1].outcomes = Some(hash(9)));
    caught(P3, "never changes", |h| h.polls[1].status = Status::Finalized { block: 2 });
    caught(P3, "never changes", |h| h.polls[1].tx = BEHIND);
}

#[test]
fn p4_a_lost_doubled_or_contradicted_outcome() {
    caught(P4, "has an outcome", |h| h.blocks[1].refused.truncate(1));
    caught(P4, "is answered", |h| h.txs[BUSY as usize].answer = None);
    caught(P4, "reason", |h| h.blocks[1].refused[0].1 = None);
    caught(P4, "one outcome", |h| h.blocks[1].refused.push((NATIVE, Some(Reason::NonceUsed))));
    caught(P4, "turned away has no", |h| h.blocks[1].refused.push((BUSY, Some(Reason::NonceGap))));
    caught(P4, "forgotten", |h| h.polls[0].status = Status::NeverAccepted);
    caught(P4, "refused never", |h| h.polls[0].status = Status::Refused { reason: None });
    caught(P4, "resend", |h| {
        h.resends[0].answer = Answer::NotAccepted(AdmissionRefusal::NonceTooLow)
    });
    caught(P4, "receipt", |h| h.receipts[0].1 = None);
    caught(P4, "result", |h| {
        h.results.insert(NATIVE, FirstResult { seen: at(110), has_reverted: true });
    });
}

#[test]
fn p4_a_send_in_doubt_may_have_an_outcome_though_one_copy_was_turned_away() {
    let mut history = honest();
    history.txs[TOKEN as usize].answer = history.tx(BUSY).answer;
    history.txs[TOKEN as usize].in_doubt = true;
    assert!(check(&history).is_empty());
}

#[test]
fn p5_legs_that_are_not_the_gateways() {
    caught(P5, "signed terms", |h| h.commits[0].legs.swap(0, 1));
    caught(P5, "signed terms", |h| h.commits[0].legs[0].recipient = "a".into());
    caught(P5, "running hash", |h| h.closing.running_hash = hash(9));
}

#[test]
fn p6_a_bad_leg_that_gets_in_or_sinks_another_transaction() {
    caught(P6, "is dropped", |h| {
        h.blocks[1].refused.remove(0);
        h.blocks[1].included.push(Inclusion { tx: Some(BAD_LEG), gas_used: 1, reverted: false });
    });
    caught(P6, "no leg", |h| h.blocks[1].refused[1].1 = Some(Reason::AllocationMissing));
}

#[test]
fn p7_a_reordering_or_a_skipped_nonce() {
    caught(P7, "overtaken", |h| h.blocks[0].included.swap(0, 1));
    caught(P7, "nonces", |h| h.blocks[0].included.swap(0, 2));
    caught(P7, "nonces", |h| h.nonces[1] = 6);
}

#[test]
fn p7_only_a_call_and_what_follows_it_may_be_deferred() {
    let order_with_a_call_at = |call: TxId| {
        let mut history = honest();
        history.txs[call as usize].payment = Payment::Call(AppCall::Signature);
        // Wallet 0's two transactions fall behind both of wallet 1's.
        history.blocks[0].included.swap(2, 3);
        history.blocks[0].included[..3].rotate_left(1);
        check(&history).iter().filter(|it| it.promise == P7).map(|it| it.count).sum::<u64>()
    };
    assert_eq!([NATIVE, FIRST_LEG, TOKEN].map(order_with_a_call_at), [0, 1, 2]);
}

#[test]
fn the_report_gives_a_deferred_call_and_its_wallets_next_transaction_apart() {
    let mut history = honest();
    history.txs[NATIVE as usize].payment = Payment::Call(AppCall::Signature);
    history.blocks[0].included.swap(2, 3);
    history.blocks[0].included[..3].rotate_left(1);
    let run = report_of(&history).run;
    assert_eq!([run.payments.count, run.calls.count, run.deferred.count], [2, 1, 2]);
}

#[test]
fn p8_a_swap_a_mint_or_a_payout_that_left_no_trace() {
    let becomes =
        |call| move |h: &mut History| h.txs[NATIVE as usize].payment = Payment::Call(call);
    caught(P8, "swap and mint", becomes(AppCall::Swap { pool: 3 }));
    caught(P8, "swap and mint", becomes(AppCall::Mint));
    caught(P8, "wallet", becomes(AppCall::Payout { first: 0 }));
}

#[test]
fn p7_sends_that_overlap_may_land_in_either_order() {
    let mut history = honest();
    history.txs[NATIVE as usize].answer = Some((at(112), Answer::Accepted));
    history.blocks[0].included.swap(0, 1);
    assert!(check(&history).is_empty());
}

#[test]
fn p8_one_base_unit_astray_anywhere() {
    caught(P8, "wallet", |h| h.closing.wallets[0].native += 1);
    caught(P8, "wallet", |h| h.closing.wallets[1].token -= 1);
    caught(P8, "gateway", |h| h.closing.gateway += 1);
    caught(P8, "operator", |h| h.closing.operator += 1);
    caught(P8, "backing", |h| h.closing.backing += 1);
    caught(P8, "bank's cash", |h| h.closing.banks[1].1.free += 1);
    caught(P8, "allocated cash", |h| h.statements[0][2].balance.allocated += 1);
    caught(P8, "that of its statement", |h| h.closing.banks[0].1 = h.statements[0][0].balance);
    caught(P8, "allocation's balance", |h| h.listed[0].1.amount += 1);
    caught(P8, "no gaps", |h| h.statements[1][0].seq = 2);
}

#[test]
fn p8_numbers_jump_only_at_a_recovery_that_names_the_line_before() {
    let recover = |history: &mut History, kind, previous, next| {
        let last = Update { amount: 0, ..history.statements[1][1].clone() };
        let jump = Update { seq: 64_001, previous: Some(previous), kind, ..last.clone() };
        history.statements[1].extend([jump, Update { seq: next, kind: UpdateKind::Other, ..last }]);
    };
    let mut history = honest();
    recover(&mut history, UpdateKind::Restored, 2, 64_002);
    assert!(check(&history).is_empty());
    caught(P8, "no gaps", |h| recover(h, UpdateKind::Restored, 3, 64_002));
    caught(P8, "no gaps", |h| recover(h, UpdateKind::Restored, 2, 64_003));
    caught(P8, "no gaps", |h| recover(h, UpdateKind::Other, 2, 64_002));
}

#[test]
fn p8_an_edit_that_is_lost_or_was_never_sent() {
    let also = |kind, units| {
        move |h: &mut History| h.edits.push(Edit { kind, units, ..h.edits[1].clone() })
    };
    caught(P8, "applied once", also(EditKind::TopUp, 10));
    caught(P8, "if its owner revoked", |h| h.edits.truncate(2));
    caught(P8, "when it is due", |h| h.statements[0][4].kind = UpdateKind::Expired);
    caught(P8, "each reduction", |h| {
        h.edits.truncate(2);
        h.statements[0].truncate(4);
        also(EditKind::Reduce, 3)(h);
    });
}

#[test]
fn p8_a_leg_against_a_closed_or_unaccepted_allocation() {
    caught(P8, "reported closed", |h| {
        h.edits[2].answer = Some((at(400), h.edits[2].answer.unwrap().1))
    });
    caught(P8, "accepted, open", |h| h.statements[0][1].owned = Some((0, State::Offered)));
    caught(P8, "accepted, open", |h| h.statements[0][2].owned = Some((0, State::Expired)));
}

#[test]
fn a_contract_leg_must_have_the_id_that_its_turn_gives() {
    caught(P1, "settles in its block", |h| h.opening.payouts = 1);
    caught(P5, "counts exactly", |h| h.closing.payouts = 2);
}

/// Adds a burst of one to block 2. It repeats the payout contract's `reference`, of which only 0
/// has settled, and it reverts if it has no `reason`.
fn repeat(history: &mut History, reference: u64, reason: Option<Reason>) {
    let (kind, references) = (BurstKind::RepeatedId, vec![U256::from(reference).into()]);
    let (start, allocations) = (at(200), vec![0]);
    history.bursts =
        vec![Burst { kind, start, count: 1, first_wallet: 1, allocations, references }];
    let (id, payment) = (history.txs.len() as TxId, Payment::Burst { burst: 0 });
    let (sent, answer) = (Some(at(200)), Some((at(205), Answer::Accepted)));
    history.txs.push(Tx { hash: hash(120), payment, sent, answer, ..history.tx(BUSY).clone() });
    let block = &mut history.blocks[1];
    match reason {
        Some(_) => block.refused.push((id, reason)),
        None => block.included.push(Inclusion { tx: Some(id), gas_used: 0, reverted: true }),
    }
}

#[test]
fn a_burst_must_fail_in_the_right_way() {
    for (reference, reason) in [(0, None), (1, Some(Reason::AlreadySettled))] {
        let mut history = honest();
        repeat(&mut history, reference, reason);
        assert!(check(&history).is_empty(), "{:#?}", check(&history));
    }
    caught(P8, "what is wrong with it", |h| repeat(h, 1, Some(Reason::AllocationInsufficient)));
    caught(P6, "remembers reverts", |h| repeat(h, 0, Some(Reason::AlreadySettled)));
    caught(P6, "only to revert", |h| repeat(h, 1, None));
    caught(P6, "only to revert", |h| {
        repeat(h, 0, None);
        h.blocks[1].included[0].reverted = false;
    });
}

#[test]
fn a_transfer_of_the_unknown_token_must_show_in_both_balances() {
    let mut history = honest();
    history.txs[TOKEN as usize].payment = Payment::UnknownToken { to: 0 };
    for (closing, opening) in history.closing.wallets.iter_mut().zip(&history.opening.wallets) {
        closing.token = opening.token;
    }
    let (grant, amount) = (UNKNOWN_TOKEN_GRANT, history.setting.transfer_amount(TOKEN));
    let mut broken_rules = |balances: &[Amount]| {
        history.unknown_token_balances =
            (0..).zip(balances.iter().map(|it| U256::from(*it))).collect();
        check(&history).len()
    };
    assert_eq!(broken_rules(&[grant + amount, grant - amount]), 0);
    assert_eq!(broken_rules(&[grant + amount, grant]), 1);
    assert_eq!(broken_rules(&[grant + amount]), 1);
}
