//! Transactions that ran in a lost block must run again in the same order, across senders.

use alloy_primitives::{TxKind, hex};
use kestrel_chain::testing::{BALANCE, unsigned};

use super::*;

/// A call that is heavy only if it is as `has_paid` says whether `other` has paid anything.
fn heavy_if(wallet: Wallet, other: Wallet, has_paid: bool) -> SignedTx {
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
    world.run_idle(freeze_after_ms);
    let order = |blocks: Vec<&Arc<kestrel_chain::Block>>| {
        let hashes = blocks.into_iter().flat_map(|block| &block.txs).map(|tx| tx.hash);
        Vec::from_iter(hashes.filter(|hash| sent.contains(hash)))
    };
    let truth = world.promises.truth();
    let mut first = order(truth.branch().iter().map(|it| &it.block).collect());
    first.extend(truth.pending().txs().iter().map(|tx| tx.hash).filter(|it| sent.contains(it)));
    assert_eq!(first, sent);

    edit(&mut world, offered, Edit::Accept);
    world.set_frozen(world.bank(BANKS[1]), true);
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

/// A known issue: a block reports its order only when it ends.
#[test]
#[should_panic(expected = "a rebuilt block reordered two senders")]
fn a_call_keeps_its_place_in_a_block_that_was_not_yet_sealed() {
    assert_keeps_its_place(heavy_if(Wallet::new(2), Wallet::new(0), false), 700);
}
