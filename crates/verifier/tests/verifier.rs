//! A verifier confirms a block only if the log, as it reads it, derives to that block.

use std::sync::Arc;

use alloy_primitives::{B256, keccak256};
use kestrel_chain::testing::{self, Wallet};
use kestrel_chain::{Block, Chain, Decoded, Denials, Mode, PendingBlock, Step};
use kestrel_protocol::log::{ControlRecord, Cover, Entry, Record};
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{
    Confirmation, Denial, Params, Position, Proof, Proposal, Reason, SecretKey,
};
use kestrel_verifier::Verifier;

/// Alice and Bob each pay, Carol withdraws, and the log cuts.
struct Scene {
    params: Arc<Params>,
    genesis: Arc<Block>,
    log: Vec<Entry>,
}

impl Scene {
    fn new() -> Self {
        let [alice, bob, carol] = [0, 1, 2].map(Wallet::new);
        let params = testing::params();
        let genesis = testing::genesis(params.clone(), &[alice, bob, carol].map(|w| w.address)).1;
        let txs = [
            alice.pay(0, bob.address, 5),
            bob.pay(0, carol.address, 7),
            carol.withdraw(0, B256::ZERO, B256::repeat_byte(1), "birch", 9),
        ];
        let log = txs.into_iter().map(Entry::Transaction).chain([Entry::Cut]).collect();
        Self { params: Arc::new(params), genesis, log }
    }

    /// What a builder would seal if the log were `log`.
    fn build(&self, log: &[Entry], denials: &Denials) -> Block {
        let mut pending = PendingBlock::new(self.params.clone(), self.genesis.clone());
        for (position, record) in records(log) {
            pending.push(&Step::decode(position, &record), denials).unwrap();
        }
        pending.seal()
    }

    fn honest(&self) -> Block {
        self.build(&self.log, &Denials::default())
    }

    fn deny_carol(&self, key: &SecretKey) -> Denials {
        let legs = &self.honest().legs[0];
        [Denial::sign(self.params.chain_id, legs, Reason::AllocationRevoked, key)]
            .into_iter()
            .collect()
    }

    fn verifier_after(&self, proposal: &Proposal) -> Verifier {
        let control = ControlRecord::Proposal {
            proposal: proposal.clone(),
            builder: "b".into(),
            cover: Cover::default(),
        };
        let log = [self.log.clone(), vec![Entry::Control(Box::new(control))]].concat();
        let mut chain = Chain::new(self.params.clone(), self.genesis.clone(), Mode::Verify);
        let decoded = records(&log).map(|(at, record)| Decoded::new(at, record, Mode::Verify));
        chain.on_log(Position(0), decoded.collect());
        chain.advance().unwrap();
        let mut verifier =
            Verifier::new(self.params.clone(), "alder".into(), keccak256("alder").into());
        verifier.learn(&chain);
        verifier
    }

    fn call(&self, proposal: &Proposal) -> Confirm {
        let proof = Proof::sign(
            self.params.chain_id,
            proposal.header.parent_hash,
            proposal.header.hash(),
            &testing::prover_key(),
        );
        Confirm { block: proposal.header.hash(), proof }
    }

    fn ask(&self, proposal: &Proposal) -> Result<Confirmation, Unconfirmed> {
        self.verifier_after(proposal).confirm(&self.call(proposal))
    }

    #[track_caller]
    fn assert_refuses(&self, proposal: &Proposal) {
        assert!(matches!(self.ask(proposal), Err(Unconfirmed::Invalid(_))));
    }
}

fn records(log: &[Entry]) -> impl Iterator<Item = (Position, Record)> {
    let record =
        |entry: &Entry| Record { timestamp_ms: testing::CREATED_MS + 2_000, entry: entry.clone() };
    (0..).map(Position).zip(log.iter().map(record))
}

#[test]
fn confirms_an_honest_block_with_or_without_a_signed_denial() {
    let scene = Scene::new();
    let key = SecretKey::from(keccak256("alder")).public();
    for denials in [Denials::default(), scene.deny_carol(&testing::ledger_key())] {
        let proposal = scene.build(&scene.log, &denials).proposal();
        let Confirm { block, proof } = scene.call(&proposal);
        assert!(scene.ask(&proposal).unwrap().confirms(scene.params.chain_id, block, &proof, &key));
    }
}

#[test]
fn refuses_a_wrong_state_root() {
    let scene = Scene::new();
    let mut proposal = scene.honest().proposal();
    let mut header = (*proposal.header).clone();
    header.state_root = scene.genesis.header.state_root;
    proposal.header = header.into();
    scene.assert_refuses(&proposal);
}

#[test]
fn refuses_a_skipped_transaction() {
    let scene = Scene::new();
    let mut log = scene.log.clone();
    log[1] = Entry::Cut;
    scene.assert_refuses(&scene.build(&log, &Denials::default()).proposal());
}

#[test]
fn refuses_reordered_transactions() {
    let scene = Scene::new();
    let mut log = scene.log.clone();
    log.swap(0, 1);
    scene.assert_refuses(&scene.build(&log, &Denials::default()).proposal());
}

#[test]
fn refuses_a_drop_that_harrowgate_did_not_sign() {
    let scene = Scene::new();
    let forged = scene.deny_carol(&keccak256("a builder").into());
    scene.assert_refuses(&scene.build(&scene.log, &forged).proposal());
}

#[test]
fn refuses_a_drop_with_no_denial_in_the_manifest() {
    let scene = Scene::new();
    let mut proposal =
        scene.build(&scene.log, &scene.deny_carol(&testing::ledger_key())).proposal();
    proposal.manifest.denials.clear();
    let mut header = (*proposal.header).clone();
    header.extra_data = proposal.manifest.hash().into();
    proposal.header = header.into();
    scene.assert_refuses(&proposal);
}

#[test]
fn refuses_a_transaction_logged_under_another_sender() {
    let mut scene = Scene::new();
    let Entry::Transaction(tx) = &mut scene.log[0] else { unreachable!() };
    tx.sender = Wallet::new(1).address;
    scene.assert_refuses(&scene.honest().proposal());
}

#[test]
fn refuses_another_blocks_proof_and_a_block_that_it_has_not_seen() {
    let scene = Scene::new();
    let (seen, unseen) = (scene.honest().proposal(), scene.genesis.proposal());
    let verifier = scene.verifier_after(&seen);
    let call = Confirm { proof: scene.call(&unseen).proof, ..scene.call(&seen) };
    assert_eq!(verifier.confirm(&call), Err(Unconfirmed::BadProof));
    let call = Confirm { block: B256::repeat_byte(9), ..call };
    assert_eq!(verifier.confirm(&call), Err(Unconfirmed::Unknown));
}
