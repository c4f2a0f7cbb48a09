//! A wrong block cannot be derived from the log.

use alloy_consensus::Header;
use alloy_primitives::{B256, keccak256};
use kestrel_chain::testing::{Log, ledger_key};
use kestrel_chain::{Block, DeriveError, Step, Tx, derive};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{BlockHeader, Denial, Manifest, Position, Reason, SecretKey};

use crate::harness::*;

/// Two payments, two denied withdrawals and one that is held, from five wallets; then a cut.
fn txs() -> Vec<SignedTx> {
    let [a, b, c, d, e, ..] = *WALLETS;
    let legs = [withdraw(c, 0, REVOKED), withdraw(d, 0, REVOKED), withdraw(e, 0, LIVE)];
    [a.pay(0, b.address, 1), b.pay(0, a.address, 2)].into_iter().chain(legs).collect()
}

fn honest() -> (Harness, Block) {
    let mut chain = Harness::new();
    txs().into_iter().for_each(|tx| drop(chain.send(tx)));
    chain.log.cut(2000);
    let block = chain.build().seal();
    (chain, block)
}

fn verify(chain: &Harness, manifest: &Manifest) -> Result<B256, DeriveError> {
    derive(chain.params.clone(), chain.head.clone(), &chain.log.steps, manifest)
        .map(|block| block.hash())
}

/// What a builder seals if it reads `txs` where the log has others.
fn misread(txs: Vec<Option<SignedTx>>) -> Block {
    let mut chain = Harness::new();
    for tx in txs {
        match tx {
            Some(tx) => drop(chain.send(tx)),
            None => chain.log.steps.push(Step::Control),
        }
    }
    chain.log.cut(2000);
    chain.build().seal()
}

#[test]
fn a_wrong_state_root_gives_another_hash() {
    let (chain, block) = honest();
    let forged = BlockHeader::from(Header {
        state_root: chain.head.header.state_root,
        ..(*block.header).clone()
    });
    assert_eq!(verify(&chain, &block.manifest), Ok(block.hash()));
    assert_ne!(block.hash(), forged.hash());
}

#[test]
fn a_skipped_or_reordered_transaction_gives_another_hash() {
    let (chain, block) = honest();
    let faithful: Vec<_> = txs().into_iter().map(Some).collect();
    let (mut skipped, mut reordered) = (faithful.clone(), faithful.clone());
    skipped[1] = None;
    reordered.swap(0, 1);

    assert_eq!(misread(faithful).hash(), block.hash());
    for wrong in [misread(skipped), misread(reordered)] {
        assert_eq!(verify(&chain, &wrong.manifest), Ok(block.hash()));
        assert_ne!(wrong.hash(), block.hash());
    }
}

#[test]
fn a_refusal_needs_harrowgates_signature_on_its_reason() {
    let (mut chain, block) = honest();
    let held = &block.legs[0];
    let impostor = SecretKey::from(keccak256("impostor"));
    chain.denials.insert(Denial::sign(7447, held, Reason::BankFrozen, &impostor));
    let mut manifest = chain.build().seal().manifest;
    assert_eq!(verify(&chain, &manifest), Err(DeriveError::ForgedDenial { tx: held.tx }));

    // Dropping it without a word leaves a blocked sender that execution does not find.
    manifest.denials.pop();
    assert_eq!(verify(&chain, &manifest), Err(DeriveError::WrongCrossBlockState));

    let mut manifest = block.manifest.clone();
    manifest.denials[0].reason = Reason::BankFrozen;
    assert!(matches!(verify(&chain, &manifest), Err(DeriveError::ForgedDenial { .. })));
}

#[test]
fn denials_are_exactly_those_used_in_order() {
    let (chain, block) = honest();
    let [first, second] = block.manifest.denials.clone().try_into().unwrap();
    let mut elsewhere = block.legs[0].clone();
    elsewhere.tx = B256::ZERO;
    let unused = Denial::sign(7447, &elsewhere, Reason::BankFrozen, &ledger_key());
    for denials in [
        vec![second.clone(), first.clone()],
        vec![first.clone(), second.clone(), second.clone()],
        vec![first, second, unused],
    ] {
        let manifest = Manifest { denials, ..block.manifest.clone() };
        assert_eq!(verify(&chain, &manifest), Err(DeriveError::WrongDenials));
    }
}

#[test]
fn a_block_ends_after_a_cut_or_where_it_is_full_and_is_never_empty() {
    let ending = |end| Manifest { end: Position(end), ..Manifest::default() };
    let (mut chain, _) = honest();
    chain.log.steps.push(Step::Control);
    assert_eq!(verify(&chain, &ending(0)), Err(DeriveError::Empty));
    assert_eq!(verify(&chain, &ending(2)), Err(DeriveError::NotAtCut));
    assert_eq!(verify(&chain, &ending(7)), Err(DeriveError::NotAtCut));
    assert_eq!(verify(&chain, &ending(8)), Err(DeriveError::MissingSteps { reached: Position(7) }));

    let mut small = Harness::with(|params| {
        (params.limits.tx_gas, params.limits.block_gas) = (500_000, 530_000)
    });
    small.log = chain.log.clone();
    assert_eq!(verify(&small, &ending(6)), Err(DeriveError::Overfull { full_at: Position(2) }));

    chain.log = Log::default();
    chain.log.cut(2000);
    assert_eq!(verify(&chain, &ending(1)), Err(DeriveError::Empty));
}

#[test]
fn a_wrong_sender_or_hash_is_not_authentic() {
    let (alice, bob) = alice_and_bob();
    let tx = Log::default().append(alice.pay(0, bob.address, 1));
    assert!(tx.is_authentic());
    assert!(!Tx { sender: bob.address, ..(*tx).clone() }.is_authentic());
    assert!(!Tx { hash: B256::ZERO, ..(*tx).clone() }.is_authentic());
}
