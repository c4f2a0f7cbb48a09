//! A wrong block cannot be derived from the log.

use alloy_consensus::Header;
use alloy_primitives::B256;
use kestrel_chain::testing::Log;
use kestrel_chain::{Block, DeriveError, Step, Tx, derive};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Denial, Manifest, ManifestV2, Position, Proposal, Reason};

use crate::harness::*;

/// Two payments, two denied withdrawals and one that is held, from five wallets; then a cut.
fn txs() -> Vec<SignedTx> {
    let [a, b, c, d, e, ..] = *WALLETS;
    let legs = [withdraw(c, 0, REVOKED), withdraw(d, 0, REVOKED), withdraw(e, 0, LIVE)];
    [a.pay(0, b.address, 1), b.pay(0, a.address, 2)].into_iter().chain(legs).collect()
}

/// What a builder seals if it reads `txs`, with a control record for each `None`.
fn sealed(txs: impl IntoIterator<Item = Option<SignedTx>>) -> (Harness, Block) {
    let mut chain = Harness::new();
    for tx in txs {
        match tx {
            Some(tx) => drop(chain.send(tx)),
            None => chain.log.steps.push(Step::Control { timestamp_ms: chain.log.now_ms }),
        }
    }
    chain.cut();
    let block = chain.build().seal();
    (chain, block)
}

fn honest() -> (Harness, Block) {
    sealed(txs().into_iter().map(Some))
}

fn verify(chain: &Harness, proposal: &Proposal) -> Result<B256, DeriveError> {
    derive(chain.head.clone(), &chain.log.steps, proposal).map(|block| block.hash())
}

/// The error for `block` with another manifest, which its header names.
fn error_with(chain: &Harness, block: &Block, change: impl Fn(&mut ManifestV2)) -> DeriveError {
    let mut manifest = block.manifest.v2().unwrap().clone();
    change(&mut manifest);
    let manifest = Manifest::V2(manifest);
    let header = Header { extra_data: manifest.hash().into(), ..(*block.header).clone() };
    verify(chain, &Proposal { header: header.into(), manifest }).unwrap_err()
}

#[test]
fn a_wrong_state_root_is_caught() {
    let (chain, block) = honest();
    assert_eq!(verify(&chain, &block.proposal()), Ok(block.hash()));
    let header = Header { state_root: chain.head.header.state_root, ..(*block.header).clone() };
    let forged = Proposal { header: header.into(), ..block.proposal() };
    assert_eq!(verify(&chain, &forged), Err(DeriveError::WrongHeader { derived: block.hash() }));
}

#[test]
fn a_skipped_or_reordered_transaction_is_caught() {
    let (chain, _) = honest();
    let faithful: Vec<_> = txs().into_iter().map(Some).collect();
    let (mut skipped, mut reordered) = (faithful.clone(), faithful);
    skipped[1] = None;
    // Both are refused, so the state is the same either way.
    reordered.swap(2, 3);
    for (_, wrong) in [sealed(skipped), sealed(reordered)] {
        assert_eq!(verify(&chain, &wrong.proposal()), Err(DeriveError::WrongManifest));
    }
}

#[test]
fn every_part_of_a_manifest_is_checked() {
    let (chain, block) = honest();
    const FROZEN: Denial = Denial { leg: 0, reason: Reason::BankFrozen };
    let changes: [fn(&mut ManifestV2); 13] = [
        |manifest| manifest.version = 1,
        |manifest| manifest.denials[0].1 = FROZEN,
        |manifest| manifest.denials.swap(0, 1),
        |manifest| manifest.denials.truncate(1),
        |manifest| manifest.denials.push((3, FROZEN)),
        |manifest| manifest.denials.push((4, FROZEN)),
        |manifest| manifest.voids.push(Position(9)),
        |manifest| manifest.holds.hash[0] ^= 1,
        |manifest| manifest.log[0] ^= 1,
        |manifest| manifest.refusals[0] ^= 1,
        |manifest| manifest.carried[0] ^= 1,
        |manifest| manifest.unpaid_fees += 1,
        |manifest| manifest.hashes[0] ^= 1,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        assert_eq!(error_with(&chain, &block, change), DeriveError::WrongManifest, "{index}");
    }
    const LATER: u32 = kestrel_protocol::VERSION + 1;
    assert_eq!(
        error_with(&chain, &block, |it| it.version = LATER),
        DeriveError::UnknownVersion(LATER)
    );
}

#[test]
fn a_block_ends_before_the_first_record_past_its_end_or_where_it_is_full() {
    let (chain, block) = honest();
    let ending = |chain: &Harness, end| error_with(chain, &block, |it| it.end = Position(end));
    assert_eq!(ending(&chain, 0), DeriveError::Empty);
    assert_eq!(ending(&chain, 2), DeriveError::EndsLater);
    assert_eq!(ending(&chain, 6), DeriveError::EndsEarlier { at: Position(5) });
    assert_eq!(ending(&chain, 7), DeriveError::MissingSteps { reached: Position(6) });

    let mut small = Harness::with(|params| {
        (params.limits.tx_gas, params.limits.block_gas) = (500_000, 530_000)
    });
    small.log = chain.log.clone();
    assert_eq!(ending(&small, 5), DeriveError::EndsEarlier { at: Position(2) });
}

#[test]
fn a_forged_record_is_void_and_the_true_transaction_still_runs() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let payment = alice.pay(0, bob.address, 1);
    // Taken on trust, these bytes are refused, and leave a tombstone for the true hash.
    let forged = chain.send(SignedTx { raw: withdraw(alice, 0, REVOKED).raw, ..payment.clone() });
    let payment = chain.send(payment);
    chain.cut();
    let mut pending = chain.build();
    assert_eq!((pending.txs().len(), pending.refusals().len()), (0, 1));

    let void = Step::Void { timestamp_ms: forged.timestamp_ms };
    let logged = std::mem::replace(&mut chain.log.steps[0], void);
    pending.rewind(forged.position);
    chain.fill(&mut pending);
    let block = pending.seal();
    assert_eq!((included(&block), refused(&block)), (vec![payment.hash], vec![]));

    // A node that never heard of the forgery learns of it from the manifest.
    chain.log.steps[0] = logged;
    assert_eq!(verify(&chain, &block.proposal()), Ok(block.hash()));
    let censored = error_with(&chain, &block, |manifest| manifest.voids.push(payment.position));
    assert_eq!(censored, DeriveError::NotForged { position: payment.position });
}

#[test]
fn a_wrong_sender_or_hash_is_not_authentic() {
    let (alice, bob) = alice_and_bob();
    let tx = Log::default().append(alice.pay(0, bob.address, 1));
    assert!(tx.is_authentic());
    assert!(!Tx { sender: bob.address, ..(*tx).clone() }.is_authentic());
    assert!(!Tx { hash: B256::ZERO, ..(*tx).clone() }.is_authentic());
}
