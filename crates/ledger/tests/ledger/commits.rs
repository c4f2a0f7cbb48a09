//! The commit settles everything or changes nothing.

use alloy_primitives::{Address, B256, Bytes};
use kestrel_ledger::rules::{
    Action, ChainRecord, Command, Edit, Kind, Reply, State, read_settlement, read_submission,
};
use kestrel_protocol::{
    Amendment, Confirmation, Denial, HoldPoint, Leg, LegKind, Manifest, ManifestV2, PaymentDetails,
    Position, Proof, Reason, Submission,
    ledger::{Rejection, Verdict},
};
use kestrel_raft::Machine;

use crate::{
    blocks::{self, CHAIN_ID, CIRCULATION, OPENING_CASH, WALLET, claim, key},
    world::{World, leg, made},
};

/// A ledger at block 1, whose list has a block with three held legs and a denied one.
fn ready() -> (World, Vec<Leg>) {
    let mut world = World::new();
    let id = world.live(100, None);
    world.settle(&[leg(0, id, 1)]);
    let legs = vec![leg(1, id, 10), leg(2, id, 20), leg(3, id, 30)];
    world.hold(&legs[..1]).unwrap();
    world.hold(&[leg(9, id, 100)]).unwrap_err();
    world.hold(&legs[1..]).unwrap();
    (world, legs)
}

fn details() -> Box<PaymentDetails> {
    Box::new(PaymentDetails { reference: "invoice 7".into(), beneficiary: "Ann".into() })
}

#[track_caller]
fn assert_rejected(world: &mut World, submission: Submission, expected: Rejection) {
    let before = world.saved();
    assert_eq!(world.submit(submission), Verdict::Rejected(expected));
    assert!(world.saved() == before, "it changed something");
}

#[track_caller]
fn assert_doctored(expected: Rejection, doctor: impl Fn(&mut Submission)) {
    let (mut world, _) = ready();
    let honest = world.builder.first_block();
    let mut doctored = honest.clone();
    doctor(&mut doctored);
    assert_rejected(&mut world, doctored.clone(), expected.clone());
    assert_eq!(world.submit(honest), Verdict::Committed);
    assert_rejected(&mut world, doctored, expected);
}

#[test]
fn a_withdrawal_pays_the_recipient_and_the_backing_account_repays_the_owner() {
    let (mut world, legs) = ready();
    world.commit();
    let (alder, birch) = (world.account("alder"), world.account("birch"));
    assert_eq!((alder.free, alder.allocated), (OPENING_CASH - 39, 39));
    assert_eq!((birch.free, world.ledger.backing()), (OPENING_CASH + 61, CIRCULATION - 61));
    assert_eq!(read_settlement(legs[2].id, &world.tables).unwrap().block_number, 2);
    assert_eq!((world.ledger.record().end, world.ledger.held_count()), (Position(7), 0));
}

#[test]
fn a_claim_moves_a_whole_deposit_into_the_backing_account_even_while_it_is_being_cancelled() {
    let mut world = World::new();
    let deposit = Action::CreateDeposit { wallet: WALLET, amount: 50 };
    let id = made(world.write("cedar", deposit).unwrap()).0;
    assert_eq!(world.hold(&[claim(id, 49)]), Err(Reason::DepositMismatch));
    let stranger = Leg { sender: Address::ZERO, ..claim(id, 50) };
    assert_eq!(world.hold(&[stranger]), Err(Reason::DepositMismatch));
    assert_eq!(world.hold(&[leg(0, id, 50)]), Err(Reason::AllocationMissing));
    world.hold(&[claim(id, 50)]).unwrap();
    assert_eq!(world.edit("cedar", id, Edit::CancelDeposit).unwrap().state(), State::Closing);

    world.commit();
    assert_eq!(world.allocation(id).state(), State::Spent);
    let cedar = world.account("cedar");
    assert_eq!((cedar.free, cedar.allocated), (OPENING_CASH - 50, 0));
    assert_eq!(world.ledger.backing(), CIRCULATION + 50);
    assert_eq!(world.hold(&[claim(id, 50)]), Err(Reason::AlreadySettled));
}

#[test]
fn a_second_copy_is_committed_and_changes_nothing() {
    let (mut world, _) = ready();
    let submission = world.builder.first_block();
    world.commit();
    world.settle(&[]);
    let before = world.saved();
    assert_eq!(world.submit(submission), Verdict::Committed);
    assert!(world.saved() == before);
}

#[test]
fn a_leg_added_missing_reordered_or_altered_is_rejected() {
    let doctors: [fn(&mut Vec<Leg>); 11] = [
        |legs| legs.push(leg(4, legs[0].allocation, 1)),
        |legs| legs.truncate(2),
        Vec::clear,
        |legs| legs.swap(0, 1),
        |legs| legs[1].kind = LegKind::Deposit,
        |legs| legs[1].id = B256::ZERO,
        |legs| legs[1].sender = Address::ZERO,
        |legs| legs[1].allocation = B256::ZERO,
        |legs| legs[1].recipient = "cedar".into(),
        |legs| legs[1].amount += 1,
        |legs| legs[1].details = Some(details()),
    ];
    for doctor in doctors {
        assert_doctored(Rejection::LegMismatch, |submission| doctor(&mut submission.legs));
    }
}

#[test]
fn a_wrong_gateway_proof_is_rejected() {
    let (world, legs) = ready();
    let running_hash = Leg::fold_all(world.ledger.record().running_hash, &legs);
    let other_state = blocks::state(world.ledger.record().running_hash).1;
    let other_account = blocks::state_proving(WALLET, running_hash).1;
    let bad =
        |doctor: &dyn Fn(&mut Submission)| assert_doctored(Rejection::BadGatewayProof, doctor);
    bad(&|s| (s.gateway_proof, s.legs) = (other_state.clone(), Vec::new()));
    bad(&|s| s.gateway_proof.storage_proof = other_state.storage_proof.clone());
    bad(&|s| s.gateway_proof = other_account.clone());
    bad(&|s| s.gateway_proof = Default::default());
    bad(&|s| drop(s.gateway_proof.account_proof.remove(0)));
    bad(&|s| drop(s.gateway_proof.storage_proof.pop()));
    bad(&|s| s.gateway_proof.storage_proof.push(Bytes::from_static(b"\xc2\x20\x01")));
    bad(&|s| s.gateway_proof.account_proof[0] = Bytes::from_static(b"junk"));
}

#[test]
fn a_proof_for_another_block_or_from_another_key_is_rejected() {
    let sign =
        |s: &Submission, block, by| Proof::sign(CHAIN_ID, s.header.parent_hash, block, &key(by));
    assert_doctored(Rejection::BadProof, |s| s.proof = sign(s, B256::ZERO, "prover"));
    assert_doctored(Rejection::BadProof, |s| s.proof = sign(s, s.header.hash(), "north"));
}

#[test]
fn a_missing_or_foreign_confirmation_is_rejected() {
    let missing = Rejection::MissingConfirmation { participant: "west".into() };
    let foreign = |name: &str| Rejection::ForeignConfirmation { participant: name.into() };
    let sign = |block, name, by| Confirmation::sign(CHAIN_ID, block, name, &key(by));
    assert_doctored(missing.clone(), |s| s.confirmations.truncate(2));
    assert_doctored(missing.clone(), |s| s.confirmations[2] = sign(B256::ZERO, "west", "west"));
    assert_doctored(missing, |s| s.confirmations[2] = sign(s.header.hash(), "west", "north"));
    assert_doctored(foreign("north"), |s| s.confirmations[2] = s.confirmations[0].clone());
    assert_doctored(foreign("east"), |s| {
        s.confirmations.push(sign(s.header.hash(), "east", "east"));
    });
}

#[test]
fn a_manifest_that_was_changed_or_goes_back_is_rejected() {
    assert_doctored(Rejection::WrongManifest, |s| s.manifest = Manifest::V2(Default::default()));
    let (mut world, legs) = ready();
    let manifest = ManifestV2 { end: Position(1), ..world.builder.first_manifest().0 };
    let backwards = blocks::submission(world.ledger.record(), manifest, &legs);
    assert_rejected(&mut world, backwards, Rejection::WrongManifest);
}

#[test]
fn a_wrong_parent_a_skipped_height_and_a_rival_that_lost_are_rejected() {
    let (mut world, legs) = ready();
    let (head, manifest) = (world.ledger.record(), world.builder.first_manifest().0);
    let orphan =
        blocks::submission(ChainRecord { hash: B256::ZERO, ..head }, manifest.clone(), &legs);
    assert_rejected(&mut world, orphan, Rejection::WrongParent { head: head.hash });
    let skipping = blocks::submission(ChainRecord { number: 2, ..head }, manifest.clone(), &legs);
    assert_rejected(&mut world, skipping, Rejection::WrongNumber { expected: 2 });
    let rival = blocks::submission(head, manifest, &[]);
    world.commit();
    assert_rejected(&mut world, rival, Rejection::WrongNumber { expected: 3 });
}

#[test]
fn a_proved_and_confirmed_block_that_the_list_does_not_start_with_settles_nothing() {
    let (mut world, legs) = ready();
    let (honest, head) = (world.builder.first_manifest().0, world.ledger.record());
    world.open();
    let (two_blocks, mid_block) = (world.builder.tip(), world.builder.entries[1].2);
    let params = world.genesis_config.params().clone();
    let other_reason = vec![(honest.denials[0].0, Denial { leg: 0, reason: Reason::BankFrozen })];
    let manifests = [
        ManifestV2 { holds: two_blocks, ..honest.clone() },
        ManifestV2 { holds: mid_block, ..honest.clone() },
        ManifestV2 { holds: world.builder.head, ..honest.clone() },
        ManifestV2 { holds: HoldPoint { hash: B256::ZERO, ..honest.holds }, ..honest.clone() },
        ManifestV2 { end_ms: honest.end_ms + 2_000, ..honest.clone() },
        ManifestV2 { amendment: Some(Amendment::new(2, params)), ..honest.clone() },
        ManifestV2 { denials: Vec::new(), ..honest.clone() },
        ManifestV2 { denials: other_reason, ..honest.clone() },
    ];
    let good_but_unheld = [&legs[..], &[leg(4, legs[0].allocation, 1)]].concat();
    let other_legs = [legs[..2].to_vec(), legs.iter().rev().cloned().collect(), good_but_unheld];
    let blocks = manifests.map(|manifest| (manifest, legs.clone())).into_iter();
    for (manifest, legs) in blocks.chain(other_legs.map(|legs| (honest.clone(), legs))) {
        assert_rejected(&mut world, blocks::submission(head, manifest, &legs), Rejection::NotHeld);
    }
    let unknown = blocks::submission(head, ManifestV2 { version: 3, ..honest }, &legs);
    assert_rejected(&mut world, unknown, Rejection::WrongManifest);
    world.commit();
}

#[test]
fn no_more_cash_leaves_kestrel_than_circulates_there() {
    let mut world = World::new();
    let id = world.live(2 * CIRCULATION, None);
    world.hold(&[leg(0, id, CIRCULATION), leg(1, id, 1)]).unwrap();
    let rejection = Rejection::LegFailed { index: 1, reason: Reason::InsufficientFunds };
    let submission = world.builder.first_block();
    assert_rejected(&mut world, submission, rejection);
}

#[test]
fn a_payments_details_are_stored_with_its_settlement() {
    let mut world = World::new();
    let id = world.live(2, None);
    let legs = [leg(0, id, 1), Leg { details: Some(details()), ..leg(1, id, 1) }];
    world.settle(&legs);
    world.reload();
    for leg in legs {
        assert_eq!(read_settlement(leg.id, &world.tables).unwrap().details, leg.details);
    }
}

#[test]
fn what_changes_between_examining_and_applying_is_noticed() {
    let apply_after = |change: &dyn Fn(&mut World)| {
        let (mut world, _) = ready();
        let submission = world.builder.first_block();
        let context = world.ledger.context_for(&submission.header, &world.tables);
        let examined = context.examine(world.genesis_config.params(), &submission).unwrap();
        let admitted = world.ledger.admit(examined, &submission.legs, &world.tables).unwrap();
        change(&mut world);
        world.execute(Command::Commit(admitted.into()))
    };
    let rejected = |rejection| Reply::Commit(Verdict::Rejected(rejection));
    let add_east = Action::SetConfirmer("east".into(), Some(Box::new(key("east").public())));
    assert_eq!(
        apply_after(&|world| assert!(world.write("operator", add_east.clone()).is_ok())),
        rejected(Rejection::MissingConfirmation { participant: "east".into() })
    );
    assert_eq!(apply_after(&|world| world.freeze("birch", true)), rejected(Rejection::NotHeld));
    let commit_a_rival = |world: &mut World| {
        world.freeze("birch", true);
        world.commit();
    };
    let hold_others = |world: &mut World| {
        let count = world.builder.held_legs().count() as u64;
        [true, false].into_iter().for_each(|frozen| world.freeze("birch", frozen));
        let id = world.live(100, None);
        (0..count).for_each(|n| world.hold(&[leg(900 + n, id, 1)]).unwrap());
    };
    assert_eq!(apply_after(&hold_others), rejected(Rejection::NotHeld));
    assert_eq!(apply_after(&commit_a_rival), rejected(Rejection::WrongNumber { expected: 3 }));
}

#[test]
fn a_removed_participant_need_not_confirm() {
    let (mut world, _) = ready();
    world.write("operator", Action::SetConfirmer("west".into(), None)).unwrap();
    let mut submission = world.builder.first_block();
    submission.confirmations.truncate(2);
    assert_eq!(world.submit(submission), Verdict::Committed);
    assert_eq!(world.ledger.heartbeat().confirmers_epoch, 1);
}

#[test]
fn a_large_blocks_legs_stay_settled_while_their_rows_are_written_and_after_a_restart() {
    let mut world = World::new();
    let legs: Vec<Leg> = (0..1_000).map(|n| leg(n, world.live(1, None), 1)).collect();
    world.settle(&legs);
    let check = |world: &World| {
        for leg in &legs {
            let again = world.ledger.judge(std::slice::from_ref(leg), 0, &world.tables);
            assert_eq!(again, Err(Denial { leg: 0, reason: Reason::AlreadySettled }));
            assert_eq!(world.allocation(leg.allocation).state(), State::Spent);
        }
    };
    check(&world);
    world.pass(1);
    check(&world);
    world.reload();
    check(&world);
}

#[test]
fn a_large_block_settles_whole_in_its_own_entry_whatever_comes_while_it_is_filed() {
    const LEGS: u64 = 7_000;
    let mut world = World::new();
    let [spent, revoked] = [LEGS / 2, LEGS].map(|amount| world.live(amount.into(), None));
    let legs: Vec<Leg> = (0..LEGS).map(|n| leg(n, [spent, revoked][n as usize % 2], 1)).collect();
    world.open();
    legs.chunks(7).for_each(|legs| world.hold(legs).unwrap());
    let (submission, before) = (world.builder.first_block(), world.account("birch").free);
    assert_eq!(world.submit(submission.clone()), Verdict::Committed);
    let settled_at_ms = world.now_ms;

    assert_eq!((world.ledger.unfiled_block(), world.ledger.held_count()), (Some(1), 0));
    assert_eq!(world.account("birch").free, before + u128::from(LEGS));
    let story = world.story("birch", 0);
    assert_eq!(story.iter().filter(|(kind, _)| *kind == Kind::Settled).count() as u64, LEGS);
    assert_eq!(world.allocation(spent).state(), State::Spent);
    let last = std::slice::from_ref(legs.last().unwrap());
    let meanwhile: [fn(&mut World, B256); 5] = [
        |world, _| world.freeze("birch", true),
        |world, id| {
            assert_eq!(world.edit("alder", id, Edit::Revoke).unwrap().state(), State::Revoked)
        },
        |world, _| world.ledger.go_on_by_force(Some(1), 0, &mut world.tables),
        |world, _| world.settle(&[]),
        |world, _| world.reload(),
    ];
    for interrupt in meanwhile {
        let mut world = world.clone();
        world.now_ms += 2_000;
        assert_eq!(world.ledger.unfiled_block_of(last[0].id), Some(1));
        interrupt(&mut world, revoked);
        loop {
            world.reload();
            let again = world.ledger.judge(last, 0, &world.tables);
            assert_eq!(again, Err(Denial { leg: 0, reason: Reason::AlreadySettled }));
            let filed = read_submission(1, &world.tables);
            assert_eq!(filed.is_some(), world.ledger.unfiled_block().is_none());
            if let Some(filed) = filed {
                break assert!(filed == submission);
            }
            world.now_ms += 7;
            world.ledger.execute(world.now_ms, Command::Tick, &mut world.tables);
        }
        for leg in legs.iter().step_by(499) {
            let found = read_settlement(leg.id, &world.tables).unwrap();
            assert_eq!((found.allocation, found.settled_at_ms), (leg.allocation, settled_at_ms));
        }
        assert_eq!(world.account("birch").free, before + u128::from(LEGS));
    }
}
