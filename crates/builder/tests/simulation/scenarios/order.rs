//! Transactions that ran in a lost block must run again in the same order, across senders.

use alloy_primitives::{TxKind, hex};
use kestrel_chain::testing::{BALANCE, unsigned};
use kestrel_protocol::order::{LateRun, MAX_SIZE_KEPT};
use kestrel_protocol::{Answer, Position, Question};

use super::*;
use crate::lies::LIAR;

/// A call that is heavy only if it is as `has_paid` says whether `other` has paid anything.
pub fn heavy_if(wallet: Wallet, other: Wallet, has_paid: bool) -> SignedTx {
    // rounds = 30000 * xor(eq(balance(other), BALANCE), has_paid); then as `Wallet::heavy`.
    let code = [
        &hex!("617530 73")[..],
        &other.address[..],
        &hex!("31 6f"),
        &BALANCE.to_be_bytes(),
        &[0x14, 0x60, has_paid.into()],
        &hex!("18 02 60e01b5f52 5f5f60d55f60095afa50"),
    ];
    wallet.sign(unsigned(0, TxKind::Create, 0, code.concat()))
}

/// A freeze loses a block with two withdrawals, a call and a payment. In the rebuilt block the first
/// withdrawal is denied, and the second no longer is.
fn assert_keeps_its_place(call: SignedTx, freeze_after_ms: u64) {
    assert_keeps_its_place_through(call, freeze_after_ms, |world| {
        world.set_frozen(world.bank(BANKS[1]), true);
    });
}

fn assert_keeps_its_place_through(call: SignedTx, after_ms: u64, lose: fn(&mut World)) {
    let mut world = idle(14);
    let (doomed, bank) =
        (allocation(&mut world, BANKS[1], 100, Expiry::Never), world.bank(BANKS[0]));
    let offer = Action::CreateAllocation {
        recipient: bank,
        amount: 100,
        drawer: None.into(),
        expiry: Expiry::Never,
    };
    let Some(Done::Allocation(offered, _)) = world.write(Party::Bank(bank), offer) else {
        panic!()
    };
    let payment = Wallet::new(3).pay(0, Wallet::new(3).address, 0);
    let sent = [call.hash, payment.hash];
    world.post(100, Wallet::new(0).withdraw(0, B256::ZERO, doomed, BANKS[1], 1));
    world.post(200, Wallet::new(1).withdraw(0, B256::ZERO, offered, BANKS[0], 1));
    world.post(300, call);
    world.post(400, payment);
    world.run_idle(after_ms);
    let order = |blocks: Vec<&Arc<kestrel_chain::Block>>| {
        let hashes = blocks.into_iter().flat_map(|block| &block.txs).map(|tx| tx.hash);
        Vec::from_iter(hashes.filter(|hash| sent.contains(hash)))
    };
    let truth = world.promises.truth();
    let mut first = order(truth.branch().iter().map(|it| &it.block).collect());
    first.extend(truth.pending().txs().iter().map(|tx| tx.hash).filter(|it| sent.contains(it)));
    assert_eq!(first, sent);

    edit(&mut world, offered, Edit::Accept);
    lose(&mut world);
    world.drain();
    let rebuilt = order(world.promises.committed.iter().collect());
    assert_eq!(rebuilt.len(), 2);
    assert_eq!(rebuilt, sent, "a rebuilt block reordered two senders");
}

#[test]
fn a_call_that_a_new_denial_makes_heavy_keeps_its_place() {
    assert_keeps_its_place(heavy_if(Wallet::new(2), Wallet::new(0), false), 3_000);
}

#[test]
fn a_call_that_a_lifted_denial_makes_heavy_keeps_its_place() {
    assert_keeps_its_place(heavy_if(Wallet::new(2), Wallet::new(1), true), 3_000);
}

#[test]
fn a_call_keeps_its_place_in_a_block_that_was_not_yet_sealed() {
    assert_keeps_its_place(heavy_if(Wallet::new(2), Wallet::new(0), false), 700);
}

#[test]
fn a_call_keeps_its_place_through_a_recovery_that_loses_no_record() {
    for after_ms in [700, 3_000] {
        let call = heavy_if(Wallet::new(2), Wallet::new(1), true);
        assert_keeps_its_place_through(call, after_ms, World::report_log_recovery);
    }
}

fn verifiers(world: &World) -> Vec<String> {
    let names = world.nodes.iter().map(|node| node.name.clone());
    names.filter(|name| name.starts_with("verifier")).collect()
}

/// The first loss leaves no room, since a verifier pads its order with positions that nothing has.
#[test]
fn transactions_whose_order_cannot_be_kept_are_refused() {
    let mut world = World::new(1, Shape { interval_ms: 2_000, ..shape(3, 14) });
    let [first, second] =
        [1, 0].map(|bank| allocation(&mut world, BANKS[bank], 100, Expiry::Never));
    world.post(100, Wallet::new(4).withdraw(0, B256::ZERO, first, BANKS[1], 1));
    world.run_idle(300);
    let verifiers = verifiers(&world);
    verifiers.iter().for_each(|name| world.node(name).until.paused_ms = u64::MAX);
    world.set_frozen(world.bank(BANKS[1]), true);
    world.post(0, Wallet::new(7).withdraw(0, B256::ZERO, first, BANKS[1], 1));
    world.run_until("execution meets the loss", |world| {
        world.promises.truth().lost_order().is_some()
    });
    let mut report = world.promises.truth().lost_order().unwrap();
    report.order.unrun.extend((1 << 40..).map(Position).take(MAX_SIZE_KEPT - report.order.size()));
    let participant = world.ledger.machine.confirmers().keys().next().unwrap().clone();
    world.report_order(participant, report);
    verifiers.iter().for_each(|name| world.node(name).until.paused_ms = 0);

    // With the withdrawal denied the call is heavy, so the usual rules would put the payment first.
    let call = heavy_if(Wallet::new(2), Wallet::new(0), false);
    let [payment, early, later] = [(3, 0), (5, 1), (6, 0)]
        .map(|(wallet, nonce)| Wallet::new(wallet).pay(nonce, Wallet::new(3).address, 0));
    world.run_idle(200);
    world.post(0, Wallet::new(0).withdraw(0, B256::ZERO, second, BANKS[0], 1));
    for (delay_ms, tx) in [(40, &call), (80, &payment), (120, &early)] {
        world.post(delay_ms, tx.clone());
    }
    world.run_idle(300);
    world.set_frozen(world.bank(BANKS[0]), true);
    world.post(3_000, later.clone());
    world.run_idle(4_000);
    world.drain();
    let outcomes = [call, payment, early, later].map(|tx| outcome(&world, &tx));
    let lost = Err(Reason::PlaceLost);
    assert_eq!(outcomes, [lost, lost, lost, Ok(())]);
}

#[test]
fn a_node_takes_back_lost_results_while_every_verifier_is_away() {
    for after_ms in [500, 3_000] {
        let mut world = idle(14);
        let doomed = allocation(&mut world, BANKS[1], 100, Expiry::Never);
        let [before, after] = [1, 2].map(|it| Wallet::new(it).pay(0, Wallet::new(3).address, 1));
        let verifiers = verifiers(&world);
        verifiers.iter().for_each(|name| kill(&mut world, name));
        world.post(100, before.clone());
        world.post(200, Wallet::new(0).withdraw(0, B256::ZERO, doomed, BANKS[1], 1));
        world.post(300, after.clone());
        let shown_after = |world: &mut World, ms| {
            world.run_idle(ms);
            let chain = world.node("observer").chain().unwrap();
            let sealed = chain.branch().iter().flat_map(|sealed| &sealed.block.txs);
            Vec::from_iter(sealed.chain(chain.pending().txs().iter()).map(|tx| tx.hash))
        };
        assert_eq!(shown_after(&mut world, after_ms).len(), 3);
        world.set_frozen(world.bank(BANKS[1]), true);
        assert_eq!([100, 5_000].map(|ms| shown_after(&mut world, ms)), [[before.hash]; 2]);
        verifiers.iter().for_each(|name| restart(&mut world, name));
        world.drain();
        assert_eq!(outcome(&world, &after), Ok(()));
    }
}

/// The freeze comes before any verifier has seen the lie.
#[test]
fn a_rebuild_does_not_follow_a_builders_false_order() {
    let mut world = with_builders(1, 14);
    let doomed = allocation(&mut world, BANKS[1], 100, Expiry::Never);
    let payments = [1, 2].map(|wallet| Wallet::new(wallet).pay(0, Wallet::new(3).address, 1));
    world.post(100, Wallet::new(0).withdraw(0, B256::ZERO, doomed, BANKS[1], 1));
    world.post(200, payments[0].clone());
    world.post(300, payments[1].clone());
    world.run_idle(600);
    kill(&mut world, "builder-0");
    world.run_until("the block ends", |world| world.promises.truth().question().is_some());
    let pending = world.promises.truth().pending();
    let [first, second] = [1, 2].map(|index| pending.txs().get(index).unwrap().position);
    let mut order = pending.order();
    (order.unrun, order.late) = (vec![first], vec![LateRun { tx: first, after: second }]);
    let lie = vec![(Question::Close(order.into()), Answer::Closed)];
    assert_eq!(world.lie(LIAR, lie).answers, [Answer::Closed]);
    world.set_frozen(world.bank(BANKS[1]), true);
    restart(&mut world, "builder-0");
    world.drain();
    let txs = world.promises.committed.iter().flat_map(|block| &block.txs);
    assert_eq!(Vec::from_iter(txs.map(|tx| tx.hash)), payments.map(|tx| tx.hash));
    assert_eq!(world.promises.count(Bars), 1);
}

/// No node then gets as far as the next question.
#[test]
fn blocks_are_rebuilt_when_as_many_are_lost_as_can_be_in_flight() {
    let mut world = idle(200);
    provers::names(0..200).for_each(|name| world.node(&name).extra_proof_ms = 150_000);
    let doomed = allocation(&mut world, BANKS[1], 100, Expiry::Never);
    let withdrawal = Wallet::new(0).withdraw(0, B256::ZERO, doomed, BANKS[1], 1);
    world.post(100, withdrawal.clone());
    world.run_idle(140_000);
    assert_eq!(world.promises.truth().branch().len(), kestrel_chain::MAX_DEPTH);
    provers::names(0..200).for_each(|name| world.node(&name).extra_proof_ms = 0);
    world.set_frozen(world.bank(BANKS[1]), true);
    world.drain();
    assert_eq!(outcome(&world, &withdrawal), Err(Reason::BankFrozen));
}
