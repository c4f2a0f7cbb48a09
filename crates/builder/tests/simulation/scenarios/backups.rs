//! A backup's log ends while a transaction waits, and the lost history went on to make that final.

use super::*;

const PROVERS: usize = 14;
/// Far longer than a transaction may wait for its turn, or for an earlier nonce.
const REVIEW_MS: u64 = 20_000;

/// The chain at the backup, and the same chain to go on with. Each has taken `txs` since its last cut.
fn backup_with(txs: &[&SignedTx]) -> [World; 2] {
    [(); 2].map(|()| {
        let mut world = idle(PROVERS);
        assert!(world.set_limit(20_000));
        world.run_idle(2_000);
        (1..).zip(txs).for_each(|(nth, tx)| world.post(100 * nth, (*tx).clone()));
        world.run_idle(600);
        world
    })
}

fn payments() -> [SignedTx; 2] {
    [0, 1].map(|nonce| Wallet::new(0).pay(nonce, Wallet::new(1).address, 1))
}

#[test]
fn a_final_call_that_the_backup_has_deferred_runs_again_with_its_senders_next() {
    let call = Wallet::new(0).heavy(0, 30_000, kestrel_chain::testing::Then::Stop);
    let [_, next] = payments();
    let [mut restored, mut lost] = backup_with(&[&call, &next]);
    lost.drain();
    assert_eq!([&call, &next].map(|tx| outcome(&lost, tx)), [Ok(()); 2]);

    restored.restore_both_after(&mut lost, REVIEW_MS);
    restored.drain();
    assert_eq!([&call, &next].map(|tx| outcome(&restored, tx)), [Ok(()); 2]);
}

/// The restored log has a final payment, but has lost the one before it.
fn with_a_final_payment_behind_a_gap() -> World {
    let [first, early] = payments();
    let [mut restored, mut lost] = backup_with(&[&early]);
    lost.post(0, first);
    lost.drain();
    assert_eq!(outcome(&lost, &early), Ok(()));
    restored.restore_both_after(&mut lost, REVIEW_MS);
    restored
}

#[test]
fn a_final_payment_waits_through_the_review_for_the_nonce_that_the_backup_lacks() {
    let (mut world, [first, early]) = (with_a_final_payment_behind_a_gap(), payments());
    world.post(world.params.carry_ms - 500, first);
    world.drain();
    assert_eq!(outcome(&world, &early), Ok(()));
}

/// The promises check that it never runs after it was called expired.
#[test]
fn a_final_payment_behind_a_gap_ends_whenever_that_nonce_comes() {
    let [first, early] = payments();
    let outcomes = Vec::from_iter((0..16).map(|delay_s| {
        let mut world = with_a_final_payment_behind_a_gap();
        world.post(delay_s * 1_000, first.clone());
        world.drain();
        outcome(&world, &early)
    }));
    assert_eq!([outcomes[0], outcomes[15]], [Ok(()), Err(Reason::Expired)]);
}

#[test]
fn a_payment_that_was_still_behind_a_gap_in_the_last_lost_block_never_runs() {
    let [first, early] = payments();
    let [mut restored, mut lost] = backup_with(&[&early]);
    lost.run_until("a final block that queues it", |it| {
        it.promises.committed.last().is_some_and(|block| block.queued().count() > 0)
    });
    restored.restore_both_after(&mut lost, REVIEW_MS);
    restored.post(0, first);
    restored.drain();
    assert!(outcome(&restored, &early).is_err());
}

/// The fence gives the second run a cut-off, which the first did not have.
#[test]
fn a_final_payment_that_had_waited_behind_a_refusal_runs_again_on_a_chain_with_no_limit() {
    let ([mut forced, mut lost], [first, early]) = ([(); 2].map(|()| idle(PROVERS)), payments());
    [&mut forced, &mut lost].into_iter().for_each(|world| world.run_idle(2_000));
    let unfunded = Wallet::new(0).pay(0, Wallet::new(1).address, 1 << 126);
    lost.post(0, unfunded.clone());
    lost.drain();
    assert_eq!(outcome(&lost, &unfunded), Err(Reason::InsufficientFunds));
    lost.post(0, early.clone());
    lost.run_idle(600);
    lost.post(0, first.clone());
    lost.drain();
    assert_eq!([&first, &early].map(|tx| outcome(&lost, tx)), [Ok(()); 2]);

    forced.restore_after(&mut lost, 0.0);
    let undone = forced.promises.committed.len();
    forced.run_until("a new block", |it| it.promises.committed.len() > undone);
    assert!(forced.ledger.machine.deadlines().is_some(), "the fence is gone before its records");
    forced.drain();
    assert_eq!([&first, &early].map(|tx| outcome(&forced, tx)), [Ok(()); 2]);
}
