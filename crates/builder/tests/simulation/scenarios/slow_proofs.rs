//! Proofs that become slower than the hold time, while a bank keeps revoking what is in flight.

use kestrel_ledger::rules::{NewHoldTime, NewParams};
use kestrel_protocol::{Amendment, VERSION, parameter::Parameter};

use super::*;

/// The reference deployment, at a quarter of its times.
const INTERVAL_MS: u64 = 500;
const QUICK_MS: u64 = 3_750;
const HOLD_MS: u64 = 15_000;
const SLOW_MS: u64 = 5 * QUICK_MS;
const PROVERS: usize = 20;

fn set_proof_time(world: &mut World, proof_ms: u64) {
    for name in provers::names(0..PROVERS) {
        world.node(&name).extra_proof_ms = proof_ms - QUICK_MS;
    }
}

/// Revokes an allocation under a leg in every block. Returns the longest time without a commit.
fn run_with_revocations(
    world: &mut World,
    wallets: &mut std::ops::RangeFrom<u64>,
    for_ms: u64,
) -> u64 {
    let (until_ms, mut committed, mut longest_ms) = (world.now_ms + for_ms, (0, world.now_ms), 0);
    while world.now_ms < until_ms {
        let (id, wallet) = (lasting_allocation(world, 1), wallets.next().unwrap());
        // A denied leg would take its sender's later ones with it.
        world.post(0, Wallet::new(wallet).withdraw(0, id, id, BANKS[0], 1));
        world.run_idle(INTERVAL_MS);
        if world.ledger.allocation(id).is_some_and(|it| it.held > 0) {
            edit(world, id, Edit::Revoke);
        }
        if committed.0 != world.promises.count(Blocks) {
            committed = (world.promises.count(Blocks), world.now_ms);
        }
        longest_ms = longest_ms.max(world.now_ms - committed.1);
    }
    longest_ms
}

#[test]
fn blocks_commit_within_three_slow_proofs_and_go_on_and_the_hold_time_comes_back() {
    let (proof_ms, interval_ms, hold_ms) = ((QUICK_MS, QUICK_MS), INTERVAL_MS, HOLD_MS);
    let shape = Shape { proof_ms, interval_ms, hold_ms, wallets: 500, ..shape(2, PROVERS) };
    let (mut world, wallets) = (World::new(1, shape), &mut (0..));
    run_with_revocations(&mut world, wallets, 2 * QUICK_MS);

    set_proof_time(&mut world, SLOW_MS);
    let first_ms = run_with_revocations(&mut world, wallets, 5 * SLOW_MS);
    assert!(first_ms <= 3 * SLOW_MS, "no block committed for {first_ms} ms");
    let lapses = world.promises.count(Lapses);
    let later_ms = run_with_revocations(&mut world, wallets, 4 * SLOW_MS);
    assert!(later_ms <= SLOW_MS + INTERVAL_MS, "later, no block committed for {later_ms} ms");
    assert!(lapses > 0 && world.promises.count(Lapses) == lapses, "holds went on lapsing");

    set_proof_time(&mut world, QUICK_MS);
    run_with_revocations(&mut world, wallets, SLOW_MS + 3 * QUICK_MS);
    assert_eq!(world.ledger.machine.hold_time().present_ms, HOLD_MS);
}

#[test]
fn blocks_go_on_committing_while_most_provers_renew_their_leases_and_never_finish() {
    let mut world = running(8);
    provers::names(0..5).for_each(|name| world.node(&name).extra_proof_ms = 1_000 * PROOF_MS);
    world.run_with_load(60_000);
    // A block can meet each stuck prover in turn, before any is known to be slow.
    assert_waits_at_most(&finish(world), FLOOR_MS + 6 * (PROOF_MS + SLACK_MS));
}

#[test]
fn blocks_go_on_committing_when_proofs_and_the_hold_time_are_shortened_together() {
    const SHORT_MS: u64 = 1_000;
    let (proof_ms, interval_ms, hold_ms) = ((QUICK_MS, QUICK_MS), INTERVAL_MS, HOLD_MS);
    let shape = Shape { proof_ms, interval_ms, hold_ms, wallets: 500, ..shape(2, PROVERS) };
    let (mut world, wallets) = (World::new(1, shape), &mut (0..));
    run_with_revocations(&mut world, wallets, 2 * QUICK_MS);

    let values =
        [Parameter::ShortestProofMs, Parameter::LongestProofMs].map(|it| (it, SHORT_MS)).into();
    let params = world.params.amended(&values).unwrap();
    let least_ms = Some(2 * params.floor_ms());
    let hold_time = NewHoldTime { usual_ms: least_ms, cap_ms: least_ms };
    let new = NewParams { values, hold_time, settle_within_ms: None };
    let Some(Done::Amended { first_block }) =
        world.write(Party::Operator, Action::Amend(new.into()))
    else {
        panic!("the amendment was refused")
    };
    world.promises.list.amendments.insert(first_block, Amendment::new(VERSION, params));
    world.promises.list.hold_ms = least_ms;
    world.stand_in.set_terms(world.ledger.machine.schedule().prover_terms(|salt| salt));

    let longest_ms = run_with_revocations(&mut world, wallets, 2 * HOLD_MS);
    assert!(longest_ms <= QUICK_MS, "no block committed for {longest_ms} ms");
    assert_eq!(world.promises.count(Lapses), 0);
    assert_eq!(Some(world.ledger.machine.hold_time().present_ms), least_ms);
}
