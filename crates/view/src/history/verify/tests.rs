use alloy_primitives::Address;
use std::sync::Arc;

use alloy_consensus::Header;
use alloy_primitives::B256;
use kestrel_chain::{
    PendingBlock, Step,
    testing::{self, Log, Wallet},
};
use kestrel_protocol::{
    Answer, Denial, Manifest, Question, Reason,
    result::{DeniedLegs, Ending, Grounds, Payout},
};

use super::*;
use crate::read::live_block::{BlockStage, LiveBlock};

/// A block that includes a token transfer and a payment, and refuses a leg and a spent nonce.
fn block() -> (Arc<LiveBlock>, BlockResult) {
    block_of_version(2)
}

fn block_of_version(version: u32) -> (Arc<LiveBlock>, BlockResult) {
    let (alice, bob) = (Wallet::new(0), Wallet::new(1));
    let wallets = [alice.address, bob.address];
    let (_, genesis) = testing::genesis_of_version(version, testing::params(), &wallets);
    let mut log = Log::default();
    log.append(alice.pay_token(0, bob.address, 1));
    log.append(alice.pay(1, bob.address, 1));
    log.append(bob.withdraw(0, B256::ZERO, B256::ZERO, "bank-02", 5));
    log.append(alice.pay(1, bob.address, 2));
    log.cut(2_000);
    let (steps, params): (Vec<&Step>, _) = (log.steps.iter().collect(), genesis.params.clone());
    let mut pending = PendingBlock::new(genesis);
    pending.run(&steps, steps.len(), &mut |_, question| match question {
        Question::Open { .. } => Some(testing::hold_all(&params, question)),
        Question::Legs { .. } => {
            Some(Answer::Denied(Denial { leg: 0, reason: Reason::BankFrozen }))
        }
        Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Some(Answer::Closed),
    });
    let live = LiveBlock::new(pending.seal().into(), BlockStage::Proved, Times::default());
    let Summary { header, payout, .. } = live.summary();
    let outcomes = (0..4).map(|index| live.outcome(index)).collect();
    (live, BlockResult { header, payout, outcomes, state_diff: None })
}

fn receipt(result: &mut BlockResult, index: usize) -> &mut Executed {
    let Ending::Included(ran) = &mut result.outcomes[index].ending else { panic!("it ran") };
    ran
}

fn denial(result: &mut BlockResult) -> (&mut Grounds, &mut DeniedLegs) {
    let Ending::Denied(grounds, legs) = &mut result.outcomes[2].ending else {
        panic!("it did not")
    };
    (grounds, legs)
}

#[test]
fn a_true_result_gives_the_summary_that_executing_it_gave() {
    let (live, result) = block();
    assert_eq!(verify(&result, &live.block.proposal()), Ok(live.summary()));
}

#[test]
fn a_change_to_any_field_is_caught() {
    type Change = fn(&mut BlockResult);
    const STRANGER: Address = Address::repeat_byte(1);
    let changes: [(Change, Forgery); 21] = [
        (|it| it.header = Header { timestamp: 1, ..(*it.header).clone() }.into(), Forgery::Header),
        (|it| it.outcomes[0].hash = B256::ZERO, Forgery::Hash),
        (|it| it.outcomes[2].raw = it.outcomes[3].raw.clone(), Forgery::Hash),
        (|it| it.outcomes.swap(0, 1), Forgery::Transactions),
        (|it| drop(it.outcomes.remove(1)), Forgery::Transactions),
        (|it| it.outcomes[1].ending = it.outcomes[3].ending.clone(), Forgery::Transactions),
        (|it| it.outcomes[1].sender = STRANGER, Forgery::Sender),
        (|it| receipt(it, 0).success = false, Forgery::Receipts),
        (|it| receipt(it, 0).logs[0].address = STRANGER, Forgery::Receipts),
        (|it| receipt(it, 1).cumulative_gas_used = 0, Forgery::Receipts),
        (|it| receipt(it, 1).gas_used += 1, Forgery::Receipts),
        (|it| receipt(it, 1).first_log += 1, Forgery::Receipts),
        (|it| drop(it.outcomes.pop()), Forgery::Refusals),
        (|it| it.outcomes.push(it.outcomes[0].clone()), Forgery::Refusals),
        (|it| it.outcomes.swap(2, 3), Forgery::Refusals),
        (|it| it.outcomes[2].sender = STRANGER, Forgery::Refusals),
        (|it| denial(it).0.reason = Reason::AllocationRevoked, Forgery::Refusals),
        (|it| denial(it).0.next_nonce += 1, Forgery::Refusals),
        (|it| denial(it).1.caller = STRANGER, Forgery::Refusals),
        (|it| denial(it).1.legs[0].id = B256::ZERO, Forgery::Refusals),
        (
            |it| {
                it.payout =
                    Some(Payout { index: 0, validator_index: 0, address: STRANGER, gwei: 1 })
            },
            Forgery::Payout,
        ),
    ];
    let (live, result) = block();
    for (index, (change, forgery)) in changes.into_iter().enumerate() {
        let mut forged = result.clone();
        change(&mut forged);
        assert_eq!(verify(&forged, &live.block.proposal()), Err(forgery), "change {index}");
    }
}

#[test]
fn a_refusals_place_is_checked_from_version_3_on() {
    for (version, true_place) in [(2, None), (3, Some(2))] {
        let (live, mut result) = block_of_version(version);
        assert_eq!(result.outcomes[3].ending.included_before(), true_place);
        let (grounds, _) = result.outcomes[3].ending.refusal().unwrap();
        for place in [None, Some(1), Some(2)] {
            result.outcomes[3].ending = place
                .map_or(Ending::Refused(grounds), |it| Ending::RefusedAfter(grounds, None, it));
            assert_eq!(verify(&result, &live.block.proposal()).is_ok(), place == true_place);
        }
    }
}

#[test]
fn times_of_acceptance_are_kept_and_checked_from_version_6_on() {
    for version in [5, 6] {
        let (live, result) = block_of_version(version);
        let verdict = |result: &BlockResult| verify(result, &live.block.proposal()).map(drop);
        assert_eq!(verdict(&result), Ok(()));
        for (index, tx) in live.txs().enumerate() {
            let ending = &result.outcomes[index].ending;
            assert_eq!(ending.accepted_ms(), (version == 6).then_some(tx.timestamp_ms));
            let undated = match (ending.executed(), ending.refusal().zip(ending.included_before()))
            {
                (_, Some(((grounds, legs), place))) => {
                    Ending::RefusedAfter(grounds, legs.cloned(), place)
                }
                (ran, None) => Ending::Included(ran.unwrap().clone()),
            };
            for forged in [undated.clone().dated(tx.timestamp_ms + 1), undated] {
                let (mut result, is_true) = (result.clone(), forged == *ending);
                result.outcomes[index].ending = forged;
                assert_eq!(verdict(&result), if is_true { Ok(()) } else { Err(Forgery::Times) });
            }
        }
    }
}

#[test]
fn no_peer_is_believed_about_a_block_of_version_1() {
    let (live, result) = block();
    let committed =
        Proposal { manifest: Manifest::V1(Default::default()), ..live.block.proposal() };
    assert_eq!(verify(&result, &committed), Err(Forgery::Refusals));
}

#[test]
fn a_block_that_is_taken_back_after_a_restore_is_stored_as_it_was() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [old, new] = folders.each_ref().map(|folder| {
        let setup = kestrel_history::Setup {
            folder: folder.path().into(),
            chain: B256::ZERO,
            node: "rpc-1".into(),
            secret: [0; 32],
            archive: None,
            may_upload: false,
            window: Default::default(),
            turn: (0, 1),
            check_limit: std::time::Duration::MAX,
            more_keys: Box::new(|_| Default::default()),
        };
        kestrel_history::History::open(setup).unwrap()
    });
    let (live, result) = block_of_version(4);
    old.put(&live.summary(), result.outcomes.into_iter()).unwrap();
    crate::history::restored::copy(&old, &new, 1, live.block.hash(), 4).unwrap();
    let [before, after] = folders.each_ref().map(|folder| {
        let mut path = folder.path().join("blocks");
        while path.is_dir() {
            path = path.read_dir().unwrap().next().unwrap().unwrap().path();
        }
        std::fs::read(path).unwrap()
    });
    assert!(before == after, "its entries for the index have changed");
}
