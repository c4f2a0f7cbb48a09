//! What each hiccup expires, with the reference deployment's 2 s blocks and 15 s proofs.

use kestrel_chain::testing::Then;
use kestrel_ledger::rules::NewParams;
use kestrel_protocol::{Amendment, Params, VERSION, ledger::Verdict, parameter::Parameter};

use super::*;

const INTERVAL_MS: u64 = 2_000;
const USUAL_PROOF_MS: u64 = 15_000;
const PROVERS: usize = 48;
const GAP_MS: u64 = 500;

/// Each payment is from a new wallet, so that none falls with another.
struct Payers {
    world: World,
    sent: Vec<SignedTx>,
}

impl Payers {
    fn within(within_ms: u64) -> Self {
        Self::with_proofs(USUAL_PROOF_MS, within_ms)
    }

    fn with_proofs(proof_ms: u64, within_ms: u64) -> Self {
        let (proof_ms, interval_ms) = ((proof_ms, proof_ms), INTERVAL_MS);
        let shape =
            Shape { proof_ms, interval_ms, hold_ms: 60_000, wallets: 500, ..shape(2, PROVERS) };
        let mut world = World::new(1, shape);
        assert!(world.set_limit(within_ms));
        Self { world, sent: Vec::new() }
    }

    fn send(&mut self, sign: impl FnOnce(Wallet) -> SignedTx) -> SignedTx {
        let tx = sign(Wallet::new(self.sent.len() as u64));
        self.world.post(0, tx.clone());
        self.sent.push(tx.clone());
        self.world.run_idle(GAP_MS);
        tx
    }

    fn pay_for(&mut self, for_ms: u64) -> Vec<SignedTx> {
        let pay = |wallet: Wallet| wallet.pay(0, wallet.address, 1);
        (0..for_ms / GAP_MS).map(|_| self.send(pay)).collect()
    }

    fn set_proof_time(&mut self, proof_ms: u64) {
        for name in provers::names(0..PROVERS) {
            self.world.node(&name).extra_proof_ms = proof_ms - USUAL_PROOF_MS;
        }
    }

    fn expired(&self, txs: &[SignedTx]) -> usize {
        txs.iter().filter(|tx| outcome(&self.world, tx) == Err(Reason::Expired)).count()
    }

    fn misses(&self) -> usize {
        self.world.promises.list.deadlines.misses
    }
}

#[test]
fn a_commit_that_is_delayed_past_the_mark_is_rejected_and_a_repeat_of_a_timely_one_is_not() {
    for is_timely in [true, false] {
        let mut payers = Payers::within(20_000);
        kill(&mut payers.world, "builder-1");
        payers.world.run_idle(USUAL_PROOF_MS + 2 * INTERVAL_MS);
        let (sent, world) = (payers.pay_for(GAP_MS), &mut payers.world);
        world.run_idle(USUAL_PROOF_MS - GAP_MS);
        world.stuck = Some(Vec::new());
        world.run_until("a submission", |it| it.stuck.as_ref().is_some_and(|it| !it.is_empty()));
        let submission = world.stuck.as_mut().unwrap().remove(0);
        assert!(submission.header.gas_used > 0);
        if is_timely {
            assert_eq!(world.submit(submission.clone()), Verdict::Committed);
        }
        world.run_idle(5_000);
        let verdict = world.submit(submission);
        assert_eq!(matches!(verdict, Verdict::Rejected(_)), !is_timely, "{verdict:?}");
        world.stuck = None;
        world.drain();
        assert_eq!(payers.expired(&sent), usize::from(!is_timely));
    }
}

#[test]
fn proofs_that_are_slow_but_fit_the_limit_cost_two_misses_at_most_and_then_pay() {
    let mut payers = Payers::within(40_000);
    payers.pay_for(20_000);
    payers.set_proof_time(40_000 - 3 * INTERVAL_MS / 2);
    payers.pay_for(120_000);
    let late = payers.pay_for(20_000);
    payers.world.drain();
    assert!(payers.expired(&late) == 0 && payers.misses() <= 2, "{} misses", payers.misses());
}

#[test]
fn with_proofs_of_twice_the_limit_every_payment_expires_and_still_gets_its_receipt() {
    let mut payers = Payers::within(20_000);
    payers.set_proof_time(40_000);
    let early = payers.pay_for(20_000);
    payers.pay_for(120_000);
    assert_eq!(payers.expired(&early), early.len());
}

#[test]
fn heavy_calls_that_run_a_block_late_expire_nothing_under_the_shortest_limit() {
    let mut payers = Payers::within(20_000);
    for _ in 0..12 {
        payers.send(|wallet| wallet.heavy(0, 30_000, Then::Stop));
        payers.pay_for(2 * GAP_MS);
    }
    payers.world.drain();
    assert!(payers.world.promises.count(IncludedAfterDeferral) > 0);
    assert_eq!((payers.expired(&payers.sent), payers.misses()), (0, 0));
}

#[test]
fn a_payment_that_is_some_cuts_behind_an_expired_one_falls_with_it() {
    let mut payers = Payers::within(40_000);
    let (world, wallet) = (&mut payers.world, Wallet::new(0));
    let builders = ["builder-0", "builder-1"];
    let [first, later, again, next] =
        [(0, 1), (1, 2), (0, 3), (1, 4)].map(|(nonce, it)| wallet.pay(nonce, wallet.address, it));
    builders.into_iter().for_each(|name| kill(world, name));
    world.post(0, first.clone());
    world.run_idle(38_000);
    world.post(0, later.clone());
    world.run_idle(3_000);
    builders.into_iter().for_each(|name| restart(world, name));
    world.run_idle(GAP_MS);
    for tx in [&again, &next] {
        world.post(0, tx.clone());
        world.run_idle(GAP_MS);
    }
    world.drain();
    let ends = [first, later, again, next].map(|tx| outcome(world, &tx));
    assert_eq!(
        ends,
        [Err(Reason::Expired), Err(Reason::EarlierTransactionRefused), Ok(()), Ok(())]
    );
}

#[test]
fn a_payment_falls_with_one_that_expires_behind_a_gap() {
    let mut payers = Payers::within(20_000);
    let (world, wallet) = (&mut payers.world, Wallet::new(0));
    let [first, later, lost, again] =
        [(1, 1), (2, 2), (0, 3), (1, 4)].map(|(nonce, it)| wallet.pay(nonce, wallet.address, it));
    // The first expires once a block that opens could not commit it in time.
    for (tx, pause_ms) in [(&first, 2_000), (&later, 2_100), (&lost, 0), (&again, 0)] {
        world.post(0, tx.clone());
        world.run_idle(pause_ms.max(100));
    }
    world.drain();
    let ends = [first, later, lost, again].map(|tx| outcome(world, &tx));
    assert_eq!(
        ends,
        [Err(Reason::Expired), Err(Reason::EarlierTransactionRefused), Ok(()), Ok(())]
    );
}

#[test]
fn payments_that_expired_together_can_be_signed_again_in_any_order() {
    let mut payers = Payers::within(40_000);
    let (world, wallet) = (&mut payers.world, Wallet::new(0));
    let builders = ["builder-0", "builder-1"];
    builders.into_iter().for_each(|name| kill(world, name));
    (0..5).for_each(|nonce| world.post(0, wallet.pay(nonce, wallet.address, 1)));
    world.run_idle(41_000);
    builders.into_iter().for_each(|name| restart(world, name));
    world.run_idle(3 * USUAL_PROOF_MS);
    let again = [4, 2, 0, 3, 1].map(|nonce| wallet.pay(nonce, wallet.address, 2));
    for tx in &again {
        world.post(0, tx.clone());
        world.run_idle(100);
    }
    world.drain();
    assert_eq!(again.map(|tx| outcome(world, &tx)), [Ok(()); 5]);
}

/// The simulation itself checks that the survivors keep their order.
#[test]
fn a_freeze_expires_nothing_once_the_slack_is_one_and_a_half_proofs() {
    for (within_ms, is_free) in [(40_000, true), (20_000, false)] {
        let mut payers = Payers::within(within_ms);
        let id = lasting_allocation(&mut payers.world, 1);
        payers.pay_for(20_000);
        let leg = payers.send(|wallet| wallet.withdraw(0, B256::ZERO, id, BANKS[0], 1));
        let in_flight = payers.pay_for(USUAL_PROOF_MS - GAP_MS);
        payers.world.set_frozen(payers.world.bank(BANKS[0]), true);
        let later = payers.pay_for(20_000);
        payers.world.drain();
        assert!(
            outcome(&payers.world, &leg).is_err() && payers.world.promises.count(Discarded) > 5
        );
        assert_eq!(payers.expired(&in_flight) == 0, is_free);
        assert_eq!((payers.expired(&later), payers.misses()), (0, 0));
    }
}

#[test]
fn a_freeze_just_before_the_commit_expires_nothing_however_the_cut_offs_steps_fall() {
    for blocks in 0..8 {
        let mut payers = Payers::within(40_000);
        let id = lasting_allocation(&mut payers.world, 1);
        payers.pay_for(20_000 + blocks * 3 * INTERVAL_MS);
        let leg = payers.send(|wallet| wallet.withdraw(0, B256::ZERO, id, BANKS[0], 1));
        let number = payers.world.promises.truth().tip().header.number;
        while payers.world.ledger.machine.record().number < number {
            payers.pay_for(GAP_MS);
        }
        payers.pay_for(INTERVAL_MS - 2 * GAP_MS);
        payers.world.set_frozen(payers.world.bank(BANKS[0]), true);
        payers.pay_for(4_000);
        payers.world.drain();
        assert!(outcome(&payers.world, &leg).is_err());
        assert_eq!((payers.expired(&payers.sent), payers.misses()), (0, 0), "{blocks}");
    }
}

#[test]
fn a_stall_of_the_builders_expires_nothing_until_it_nears_the_slack() {
    for (proof_ms, within_ms) in [(USUAL_PROOF_MS, 40_000), (5_000, 20_000)] {
        for phase_ms in (0..INTERVAL_MS).step_by(GAP_MS as usize) {
            let (mut payers, builders) =
                (Payers::with_proofs(proof_ms, within_ms), ["builder-0", "builder-1"]);
            payers.pay_for(20_000 + phase_ms);
            builders.into_iter().for_each(|name| kill(&mut payers.world, name));
            payers.pay_for(within_ms - proof_ms - INTERVAL_MS - INTERVAL_MS / 2 - GAP_MS);
            builders.into_iter().for_each(|name| restart(&mut payers.world, name));
            payers.pay_for(4_000);
            payers.world.drain();
            assert_eq!(payers.expired(&payers.sent), 0, "{within_ms} ms, at {phase_ms}");
        }
    }
}

#[test]
fn one_amendment_that_lengthens_the_proofs_and_the_limit_expires_nothing() {
    for phase_ms in (0..INTERVAL_MS).step_by(GAP_MS as usize) {
        let mut payers = Payers::with_proofs(5_000, 10_000);
        payers.pay_for(10_000 + phase_ms);
        let world = &mut payers.world;
        let proofs = [Parameter::ShortestProofMs, Parameter::LongestProofMs];
        let values = proofs.map(|it| (it, USUAL_PROOF_MS)).into();
        let new = NewParams { values, settle_within_ms: Some(40_000), ..NewParams::default() };
        let done = world.write(Party::Operator, Action::Amend(new.into()));
        let Some(Done::Amended { first_block }) = done else { panic!("{done:?}") };
        let proof_ms = (USUAL_PROOF_MS, USUAL_PROOF_MS);
        let params = Params { proof_ms, ..Params::clone(&world.params) };
        world.promises.list.amendments.insert(first_block, Amendment::new(VERSION, params));
        world.promises.list.deadlines.set_limit(40_000, world.ledger.machine.heartbeat().time_ms);
        payers.pay_for(12_000);
        payers.world.drain();
        assert_eq!((payers.expired(&payers.sent), payers.misses()), (0, 0), "at {phase_ms}");
    }
}

/// The blocks that catch up may each take a single interval of the stall.
#[test]
fn longer_proofs_wait_for_the_blocks_of_a_stall_too() {
    let [soon, late] = [1_000, 7_000].map(|stalled_ms| {
        let mut payers = Payers::with_proofs(5_000, 20_000);
        payers.pay_for(10_000);
        let world = &mut payers.world;
        ["builder-0", "builder-1"].into_iter().for_each(|name| kill(world, name));
        world.run_idle(stalled_ms);
        let values = [(Parameter::LongestProofMs, 19_000)].into();
        let new = NewParams { values, settle_within_ms: Some(60_000), ..NewParams::default() };
        let done = world.write(Party::Operator, Action::Amend(new.into()));
        let Some(Done::Amended { first_block }) = done else { panic!("{done:?}") };
        first_block
    });
    assert!(late >= soon + 2, "{soon} and {late}");
}

#[test]
fn new_payments_succeed_one_proof_after_every_prover_returns() {
    let mut payers = Payers::within(40_000);
    payers.pay_for(20_000);
    provers::names(0..PROVERS).for_each(|name| kill(&mut payers.world, &name));
    let stalled = payers.pay_for(60_000);
    payers.pay_for(60_000);
    let called_expired = &payers.world.promises.list.deadlines.called_expired;
    assert!(stalled.iter().all(|tx| called_expired.contains_key(&tx.hash)));
    provers::names(0..PROVERS).for_each(|name| restart(&mut payers.world, &name));
    let fresh = payers.pay_for(USUAL_PROOF_MS + 2 * INTERVAL_MS);
    assert_eq!(outcome(&payers.world, &fresh[0]), Ok(()));
    payers.world.drain();
    assert_eq!((payers.expired(&stalled), payers.expired(&fresh)), (stalled.len(), 0));
}

/// The open block misses first, since its cut-off stands for its age, and the ended ones follow.
#[test]
fn one_outage_of_the_builders_is_not_taken_for_slow_proofs() {
    let mut payers = Payers::within(40_000);
    payers.pay_for(20_000);
    let grace_ms = |it: &Payers| it.world.ledger.machine.deadlines().unwrap().grace_ms;
    let usual_ms = grace_ms(&payers);
    ["builder-0", "builder-1"].into_iter().for_each(|name| kill(&mut payers.world, name));
    payers.pay_for(60_000);
    assert!(payers.misses() > 1);
    assert_eq!(grace_ms(&payers), usual_ms);
}

/// The call is heavy only after a withdrawal, whose allocation the restore undoes.
#[test]
fn a_call_that_the_last_lost_block_had_deferred_stays_expired_after_a_restore() {
    let [mut restored, mut lost] = [(); 2].map(|()| {
        let mut world = idle(14);
        assert!(world.set_limit(10_000));
        world.run_idle(2_000);
        world
    });
    let id = lasting_allocation(&mut lost, 1);
    let call = order::heavy_if(Wallet::new(2), Wallet::new(0), true);
    lost.post(100, Wallet::new(0).withdraw(0, B256::ZERO, id, BANKS[0], 1));
    lost.post(300, call.clone());
    lost.run_until("a final block that defers it", |it| {
        it.promises.committed.last().is_some_and(|block| block.queued().count() > 0)
    });
    provers::names(0..14).for_each(|name| kill(&mut lost, &name));
    lost.run_idle(10_000);
    assert!(lost.promises.list.deadlines.called_expired.contains_key(&call.hash));

    restored.restore_after(&mut lost, 0.0);
    restored.drain();
    assert_eq!(outcome(&restored, &call), Err(Reason::RefusedBefore));
}
