//! Rules that begin with protocol version 5.

use alloy_primitives::Address;
use kestrel_ledger::rules::{
    Action, Command, CommandError, Edit, Expiry, Kind, NewHoldTime, NewParams, NewReader, NewToken,
    Party, ReaderName, Rotation, token_hash,
};
use kestrel_protocol::{
    Answer, Leg, Question, Reason,
    mandates::{NewKey, Refusal, Signed},
    order::RunOrder,
    parameter::Parameter,
};

use crate::{
    blocks::{CHAIN_ID, key},
    mandates::with_two_officers,
    movements::with_approver,
    payments::denials,
    world::{HOLD_MS, World, leg},
};

fn just_activated() -> World {
    let mut world = with_approver();
    world.execute(Command::activate(5.try_into().unwrap()));
    world
}

#[test]
fn a_request_that_cannot_apply_is_refused_at_once() {
    let mut world = just_activated();
    let fees = Rotation::Fees { address: Address::ZERO };
    let price = NewParams {
        settle_within_ms: None,
        values: [(Parameter::MinGasPrice, 5_000_000_000)].into(),
        hold_time: NewHoldTime { usual_ms: Some(1), cap_ms: None },
    };
    let least_ms = 2 * world.ledger.params().floor_ms();
    for (action, refusal) in [
        (Action::SetConfirmer("typo".into(), None), CommandError::UnknownConfirmer),
        (Action::RotateKey(Box::new(fees.into())), CommandError::BadFeeAccount),
        (Action::Amend(price.into()), CommandError::HoldTimeTooShort { least_ms }),
    ] {
        assert_eq!(world.write("operator", action), Err(refusal));
    }
    assert_eq!(world.ledger.requests(), []);
}

#[test]
fn a_bank_hears_of_its_drawers_denied_draws_whatever_strangers_send() {
    let mut world = just_activated();
    for reference in 0..32 {
        let mut offer = world.offer(1, None);
        if let (Action::CreateAllocation { drawer, .. }, 16..) = (&mut offer, reference) {
            drawer.address = None;
        }
        let id = world.accept("alder", offer);
        let strangers = Leg { sender: Address::repeat_byte(0xee), ..leg(reference, id, 2) };
        world.hold(&[strangers]).unwrap_err();
    }
    let id = world.live(1, None);
    world.hold(&[leg(40, id, 2)]).unwrap_err();
    world.hold(&[Leg { recipient: "cedar".into(), ..leg(41, id, 1) }]).unwrap_err();
    world.reload();
    world.commit();

    let told = denials(&world, "alder");
    let own =
        [Reason::AllocationInsufficient, Reason::WrongRecipient].map(|it| (Some((id, it)), 1));
    assert_eq!(told[16..18], own);
    assert!(told[..16].iter().all(|it| it.0.unwrap().1 == Reason::AllocationInsufficient));
    assert_eq!(told[18..], [(None, 16)]);
}

#[test]
fn no_refusals_hide_a_denied_draw_on_an_allocation_that_anybody_may_draw_on() {
    let (mut world, mut expected) = (just_activated(), Vec::new());
    for reference in 0..600 {
        let (recipient, drawer) = (world.bank("birch"), None.into());
        let offer =
            Action::CreateAllocation { recipient, amount: 1, drawer, expiry: Expiry::Never };
        let id = world.accept("alder", offer);
        for copy in 0..2 {
            world.hold(&[leg(2 * reference + copy, id, 2)]).unwrap_err();
        }
        expected.push((Some((id, Reason::AllocationInsufficient)), 2));
    }
    world.commit();
    for bank in ["alder", "birch"] {
        let told = denials(&world, bank);
        assert!(
            told == expected,
            "{bank} was told {} things, and last {:?}",
            told.len(),
            told.last()
        );
    }
}

#[test]
fn an_edit_whose_deadline_passes_in_an_election_ends_at_its_deadline() {
    let mut world = just_activated();
    let id = world.live(5, None);
    world.hold(&[leg(1, id, 1)]).unwrap();
    let closes_by_ms = world.edit("alder", id, Edit::Revoke).unwrap().closes_by_ms;
    world.pass(HOLD_MS - 300);
    world.pass(400);
    let last = world.updates(Party::Bank(world.bank("alder")), 0).pop().unwrap();
    assert_eq!((last.kind, last.time_ms), (Kind::Revoked, closes_by_ms));
    assert_eq!(world.ledger.heartbeat().time_ms, world.now_ms);
}

#[test]
fn the_version_in_force_is_the_new_one_when_its_first_block_is_rebuilt() {
    let mut world = just_activated();
    let id = world.live(5, None);
    world.hold(&[leg(1, id, 1)]).unwrap();
    world.extend(vec![(Question::Close(RunOrder::default().into()), Answer::Closed)]);
    world.edit("alder", id, Edit::Revoke).unwrap();
    world.pass(HOLD_MS);
    for _ in 0..2 {
        world.open();
        assert!(matches!(world.builder.entries[0].1, Answer::Keep(_)));
        assert_eq!(world.ledger.heartbeat().protocol_version, 5);
    }
}

#[test]
fn a_confirmers_first_key_cannot_replace_itself_once_there_are_two_officers() {
    let replace = |world: &mut World, (name, sequence), old, new| {
        let new = NewKey::new(CHAIN_ID, (name, world.ledger.recovery(), sequence), &key(new));
        let signed = Signed::new(CHAIN_ID, new, &key(old));
        world.execute(Command::ReplaceKey(Box::new(signed.into()))).stated()
    };
    let mut world = just_activated();
    replace(&mut world, ("west", 1), "west", "own").unwrap();
    let own = NewToken { hash: token_hash("second") };
    world.write("approver", Action::RotateOwnToken(own.into())).unwrap();
    assert_eq!(replace(&mut world, ("north", 1), "north", "taken"), Err(Refusal::FirstKey));
    replace(&mut world, ("west", 2), "own", "next").unwrap();
}

#[test]
fn a_first_token_that_only_reads_removes_no_read_only_token() {
    let mut world = with_approver();
    let auditor = NewReader { name: "auditor".into(), token_hash: token_hash("reads") };
    world.write("alder", Action::AddReader(auditor.into())).unwrap();
    let remove = Action::RemoveReader(ReaderName { name: "auditor".into() }.into());
    assert_eq!(with_two_officers(world).write("alder", remove), Err(CommandError::FirstToken));
}
