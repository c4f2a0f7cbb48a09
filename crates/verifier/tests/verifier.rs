//! A verifier confirms a block only if the log and the hold list, as it reads them, derive to it.

use std::sync::Arc;

use alloy_primitives::{B256, keccak256};
use kestrel_chain::testing::{self, CREATED_MS, Wallet};
use kestrel_chain::{Block, Chain, Decoded, Event, Mode, Predictor};
use kestrel_protocol::holds::{HoldEntry, HoldUpdate, Object};
use kestrel_protocol::log::{ControlRecord, Entry, Publish, Record};
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{
    Answer, Confirmation, Denial, HoldPoint, NodeTag, Position, Proof, Question, Reason, SecretKey,
};
use kestrel_verifier::{Report, Reporter, Verifier};

const DENIED: Answer = Answer::Denied(Denial { leg: 0, reason: Reason::AllocationRevoked });

/// Alice and Bob each pay, and Carol withdraws. Then the log cuts.
#[derive(Clone)]
struct Scene {
    genesis: Arc<Block>,
    log: Vec<Entry>,
    /// What Harrowgate says of Carol's leg.
    answer: Answer,
}

impl Predictor for Scene {
    fn predict(&mut self, _: u64, question: &Question) -> Option<Answer> {
        Some(match question {
            Question::Open { .. } => testing::hold_all(&self.genesis.params, question),
            Question::Legs { .. } => self.answer.clone(),
            Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Answer::Closed,
        })
    }

    fn on_answer(&mut self, _: u64, _: &Question, _: &Answer) {}
}

impl Scene {
    fn new() -> Self {
        let [alice, bob, carol] = [0, 1, 2].map(Wallet::new);
        let wallets = [alice, bob, carol].map(|wallet| wallet.address);
        let txs = [
            alice.pay(0, bob.address, 5),
            bob.pay(0, carol.address, 7),
            carol.withdraw(0, B256::ZERO, B256::repeat_byte(1), "birch", 9),
        ];
        let log = txs.into_iter().map(Entry::Transaction).chain([Entry::Cut]).collect();
        Self { genesis: testing::genesis(testing::params(), &wallets).1, log, answer: Answer::Held }
    }

    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn follower(&self, mode: Mode) -> Chain {
        let mut chain = Chain::new(self.genesis.clone());
        let decoded = (0..).zip(&self.log).map(|(at, entry)| {
            let timestamp_ms = CREATED_MS + if at < 3 { 1_000 } else { 2_000 };
            Decoded::new(Position(at), Record { timestamp_ms, entry: entry.clone() }, mode)
        });
        chain.on_log(Position(0), decoded.collect());
        chain
    }

    /// The hold list that a builder writes for this log, and the block that it seals.
    fn build(&self) -> (HoldUpdate, Arc<Block>) {
        let mut chain = self.follower(Mode::Speculate);
        chain.advance_with(&mut self.clone()).unwrap();
        let entries = chain.predictions().iter().map(|(q, a)| HoldEntry::new(q, a.clone()));
        let list = HoldUpdate { entries: entries.collect(), ..HoldUpdate::default() };
        chain.on_holds(list.clone());
        while chain.has_work() {
            chain.advance().unwrap();
        }
        (list, chain.branch()[0].block.clone())
    }

    /// A verifier's chain, once it has gone as far as `list` lets it.
    fn verified(&self, list: HoldUpdate) -> (Chain, Vec<Event>) {
        let (mut chain, mut events) = (self.follower(Mode::Verify), Vec::new());
        chain.on_holds(list);
        while chain.has_work() {
            events.extend(chain.advance().unwrap());
        }
        (chain, events)
    }
}

fn call(block: &Block) -> Confirm {
    let (chain_id, parent) = (block.params.chain_id, block.header.parent_hash);
    let proof = Proof::sign(chain_id, parent, block.hash(), &testing::prover_key());
    Confirm { block: block.hash(), proof }
}

fn ask(chain: &Chain, call: &Confirm) -> Result<Confirmation, Unconfirmed> {
    let mut verifier = Verifier::new("alder".into(), keccak256("alder").into());
    verifier.learn(chain);
    verifier.confirm(call)
}

fn objection(chain: &Chain) -> Option<Object> {
    Reporter::default().reports(0, chain).into_iter().find_map(|report| match report {
        Report::FalseEntry(objection) => Some(objection),
        Report::Forged(_) | Report::LostOrder(_) => None,
    })
}

#[test]
fn confirms_an_honest_block_whether_its_leg_is_held_or_denied() {
    let key = SecretKey::from(keccak256("alder")).public();
    for (answer, included) in [(Answer::Held, 3), (DENIED, 2)] {
        let scene = Scene::new().with(|scene| scene.answer = answer);
        let (list, block) = scene.build();
        let (chain, call) = (scene.verified(list).0, call(&block));
        assert_eq!(block.txs.len(), included);
        assert!(ask(&chain, &call).unwrap().confirms(7447, call.block, &key));
        assert!(Reporter::default().reports(0, &chain).is_empty());
    }
}

#[test]
fn refuses_a_block_that_skips_reorders_or_drops_what_harrowgate_held() {
    let honest = Scene::new();
    let (list, block) = honest.build();
    let mut verifier = Verifier::new("alder".into(), keccak256("alder").into());
    verifier.learn(&honest.verified(list).0);
    assert!(verifier.confirm(&call(&block)).is_ok(), "it knows the true block at this height");
    let lies: [fn(&mut Scene); 3] = [
        |scene| scene.log[1] = Entry::Control(Box::new(ControlRecord::Retired)),
        |scene| scene.log.swap(0, 1),
        |scene| scene.answer = DENIED,
    ];
    for lie in lies {
        let scene = Scene::new().with(lie);
        let (list, false_block) = scene.build();
        assert_eq!(false_block.header.parent_hash, block.header.parent_hash);
        assert_eq!(verifier.confirm(&call(&false_block)), Err(Unconfirmed::Unknown));
        // The block and its proof are sound in themselves, so only the lie is held against them.
        assert!(ask(&scene.verified(list).0, &call(&false_block)).is_ok());
    }
}

#[test]
fn refuses_a_wrong_state_root_and_another_blocks_proof() {
    let scene = Scene::new();
    let (list, block) = scene.build();
    let chain = scene.verified(list).0;
    let mut header = (*block.header).clone();
    header.state_root = scene.genesis.header.state_root;
    let mut doctored = (*block).clone();
    doctored.header = header.into();
    assert!(ask(&chain, &call(&block)).is_ok());
    assert_eq!(ask(&chain, &call(&doctored)), Err(Unconfirmed::Unknown));
    let borrowed = Confirm { proof: call(&doctored).proof, ..call(&block) };
    assert_eq!(ask(&chain, &borrowed), Err(Unconfirmed::BadProof));
}

#[test]
fn a_standby_hands_out_its_twins_verdict_against_a_good_proof_and_signs_nothing() {
    let [old, new] = ["old", "new"].map(|seed| SecretKey::from(keccak256(seed)));
    let (scene, mut twin) = (Scene::new(), Verifier::new("alder".into(), old));
    let (list, block) = scene.build();
    twin.learn(&scene.verified(list).0);
    let mut standby = Verifier::new("alder".into(), keccak256("unused").into());
    standby.set_log_forced(0);
    standby.take(twin.verdicts().to_vec());
    // The twin has restarted, and the standby is given another key.
    standby.take(Vec::new());
    standby.set_key(new.clone());
    assert_eq!(standby.confirm(&call(&block)), Ok(twin.confirm(&call(&block)).unwrap()));
    assert!(standby.verdicts().is_empty());

    let other = Scene::new().with(|scene| scene.answer = DENIED).build().1;
    assert_eq!(standby.confirm(&call(&other)), Err(Unconfirmed::Unknown));
    let borrowed = Confirm { proof: call(&other).proof, ..call(&block) };
    assert_eq!(standby.confirm(&borrowed), Err(Unconfirmed::BadProof));

    twin.set_key(new.clone());
    standby.take(twin.verdicts().to_vec());
    assert!(standby.confirm(&call(&block)).unwrap().confirms(7447, block.hash(), &new.public()));
}

#[test]
fn a_taken_verdict_is_handed_out_only_if_its_records_survived_the_logs_last_recovery() {
    let [mut twin, mut standby] =
        [(); 2].map(|()| Verifier::new("alder".into(), keccak256("alder").into()));
    let (list, block) = Scene::new().build();
    twin.learn(&Scene::new().verified(list).0);
    let uses = |it: &Verifier| {
        [it.confirm(&call(&block)).is_ok(), it.twin_confirms(block.hash()), it.has_taken(0, &block)]
    };
    standby.take(twin.verdicts().to_vec());
    assert_eq!(uses(&standby), [false; 3], "the log has not answered yet");
    standby.set_log_forced(0);
    assert_eq!(uses(&standby), [true; 3]);

    standby.set_log_forced(1_000);
    assert_eq!(uses(&standby), [false; 3]);
    standby.take(twin.verdicts().to_vec());
    assert_eq!(uses(&standby), [false; 3], "the twin has not checked its records since");
    twin.vouch_for(1_000);
    standby.take(twin.verdicts().to_vec());
    assert_eq!(uses(&standby), [true; 3]);
}

#[test]
fn objects_to_a_hold_that_execution_did_not_ask_for_and_blames_the_builder() {
    let larger = Wallet::new(2).withdraw(0, B256::ZERO, B256::repeat_byte(1), "birch", 10);
    let (list, block) = Scene::new().with(|s| s.log[2] = Entry::Transaction(larger)).build();
    let entry = list.entries[..2].iter().fold(HoldPoint::default(), HoldPoint::then);
    let chain = Scene::new().verified(list).0;
    assert_eq!(objection(&chain), Some(Object { entry, blames_builder: true }));
    assert_eq!(ask(&chain, &call(&block)), Err(Unconfirmed::Unknown));
}

#[test]
fn a_forged_sender_is_named_and_void_and_the_builder_that_trusted_it_is_not_blamed() {
    let mut scene = Scene::new().with(|scene| {
        let Entry::Transaction(tx) = &mut scene.log[2] else { unreachable!() };
        (tx.sender, tx.origin) = (Wallet::new(0).address, NodeTag::of("rpc-2"));
        scene.log[0] = Entry::Control(Box::new(ControlRecord::Retired));
    });
    let (list, block) = scene.build();
    assert_eq!(block.legs.len(), 1, "a builder takes the record on trust");
    let (chain, events) = scene.verified(list);
    let is_named = |event: &Event| matches!(event, Event::Voided { origin, .. } if *origin == NodeTag::of("rpc-2"));
    assert!(events.iter().any(is_named));
    assert_eq!(ask(&chain, &call(&block)), Err(Unconfirmed::Unknown));
    assert_eq!(objection(&chain).map(|objection| objection.blames_builder), Some(false));

    let Report::Forged(Publish(hints)) = Reporter::default().reports(0, &chain).remove(0) else {
        panic!("the forged record comes first");
    };
    scene.log.extend(hints.into_iter().map(|hint| Entry::Control(Box::new(hint))));
    let (list, block) = scene.build();
    let chain = scene.verified(list).0;
    assert_eq!(block.manifest.v2().unwrap().voids, [Position(2)]);
    assert!(ask(&chain, &call(&block)).is_ok());
    assert!(Reporter::default().reports(0, &chain).is_empty());
}

#[test]
fn a_false_hint_voids_nothing() {
    let hint = Entry::Control(Box::new(ControlRecord::Forged(vec![Position(0), Position(99)])));
    let hinted = Scene::new().with(|scene| scene.log.push(hint));
    assert_eq!(hinted.build().1.hash(), Scene::new().build().1.hash());
}
