//! The limits on what participants sign. The builder's simulation tests what commits do with it.

use kestrel_ledger::rules::{
    Action, Command, NewToken, Request, Write, Written, read_stand_ins, token_hash,
};
use kestrel_protocol::{
    ledger::{Rejection, Verdict},
    mandates::{Mandate, NewKey, Refusal, STATEMENTS_PER_DAY, Signed},
};

use crate::{
    blocks::{CHAIN_ID, CONFIRMERS, key},
    movements::with_approver,
    version_3::under_version_3,
    version_4::under_version_4,
    world::World,
};

fn with_four(mut world: World) -> World {
    let admit = Action::SetConfirmer("fir".into(), Some(key("fir").public().into()));
    world.write("operator", admit).unwrap();
    assert_eq!(world.ledger.confirmers().len(), 4);
    world
}

fn next_sequence(world: &World, name: &str) -> u64 {
    world.ledger.mandates().sequences.get(name).unwrap_or(&0) + 1
}

fn mandate(world: &World, name: &str, any: u32, deputies: &[&str]) -> Command {
    let deputies = deputies.iter().map(|it| (it.to_string(), key(it).public().into())).collect();
    let (recovery, sequence) = (world.ledger.recovery(), next_sequence(world, name));
    let mandate = Mandate { participant: name.into(), recovery, sequence, any, deputies };
    Command::SetMandate(Box::new(Signed::new(CHAIN_ID, mandate, &key(name)).into()))
}

fn give(world: &mut World, name: &str, any: u32, deputies: &[&str]) -> Result<(), Refusal> {
    world.execute(mandate(world, name, any, deputies)).stated()
}

#[test]
fn a_mandate_that_could_never_apply_is_refused_and_leaves_no_trace() {
    let mut old = with_four(under_version_3());
    assert_eq!(give(&mut old, "fir", 1, &["west"]), Err(Refusal::NotActivated));
    let too_few = give(&mut under_version_4(), CONFIRMERS[0], 1, &CONFIRMERS[1..]);
    assert_eq!(too_few, Err(Refusal::TooFewParticipants));

    let mut world = with_four(under_version_4());
    let before = world.saved();
    let cases: [(_, _, &[_], _); 5] = [
        ("oak", 1, &["west"], Refusal::UnknownParticipant),
        ("fir", 1, &["oak"], Refusal::BadDeputy { name: "oak".into() }),
        ("fir", 1, &["fir"], Refusal::BadDeputy { name: "fir".into() }),
        ("fir", 2, &["west"], Refusal::WrongCount { any: 2, deputies: 1 }),
        ("fir", 0, &["west"], Refusal::WrongCount { any: 0, deputies: 1 }),
    ];
    for (name, any, deputies, refusal) in cases {
        assert_eq!(give(&mut world, name, any, deputies), Err(refusal));
    }
    let taken = NewKey::new(CHAIN_ID, ("fir", world.ledger.recovery(), 1), &key("west"));
    let taken = Command::ReplaceKey(Box::new(Signed::new(CHAIN_ID, taken, &key("fir")).into()));
    assert_eq!(world.execute(taken).stated(), Err(Refusal::BadNewKey));
    assert!(world.saved() == before && !world.ledger.heartbeat().may_have_mandates);
}

#[test]
fn a_change_of_key_during_a_review_ends_a_mandate_that_the_revived_key_has_signed() {
    let mut world = with_four(under_version_4());
    world.builder.is_recovering = true;
    world.execute(Command::activate(kestrel_protocol::VERSION.try_into().unwrap()));
    crate::restores::begin(&mut world, 1);
    give(&mut world, "fir", 1, &["west"]).unwrap();
    let place = ("fir", world.ledger.recovery(), next_sequence(&world, "fir"));
    let new = Signed::new(CHAIN_ID, NewKey::new(CHAIN_ID, place, &key("new")), &key("fir"));
    world.execute(Command::ReplaceKey(Box::new(new.into()))).stated().unwrap();
    assert!(world.ledger.covers().is_empty());
}

#[test]
fn a_repeat_succeeds_and_a_days_limit_never_keeps_a_mandate_in_force() {
    let mut world = with_four(under_version_4());
    let first = mandate(&world, "fir", 1, &["west"]);
    assert_eq!([(); 2].map(|()| world.execute(first.clone()).stated()), [Ok(()), Ok(())]);
    (1..STATEMENTS_PER_DAY).for_each(|_| give(&mut world, "fir", 1, &["west"]).unwrap());
    world.reload();
    assert_eq!(give(&mut world, "fir", 1, &["west"]), Err(Refusal::TooManyStatements));
    assert_eq!(give(&mut world, "fir", 0, &[]), Ok(()));
    assert_eq!(give(&mut world, "fir", 0, &[]), Err(Refusal::TooManyStatements));
    world.pass(86_400_000);
    assert_eq!(give(&mut world, "fir", 1, &["west"]), Ok(()));
}

#[test]
fn a_copy_of_a_commit_may_lack_what_the_first_lacked_even_once_the_mandate_has_ended() {
    let mut world = with_four(under_version_4());
    give(&mut world, "fir", 1, &["west"]).unwrap();
    world.open();
    let block = world.builder.first_block();
    let mut without_deputy = block.clone();
    without_deputy.confirmations.retain(|it| it.participant != "west");
    assert_eq!(world.submit(block.clone()), Verdict::Committed);
    give(&mut world, "fir", 0, &[]).unwrap();
    world.reload();

    let used = read_stand_ins(block.header.number, &world.tables).unwrap().mandates;
    assert!(matches!(&used[..], [only] if only.signed.statement.any == 1));
    assert_eq!(world.submit(block), Verdict::Committed);
    let missing = Rejection::MissingConfirmation { participant: "west".into() };
    assert_eq!(world.submit(without_deputy), Verdict::Rejected(missing));
}

pub fn with_two_officers(mut world: World) -> World {
    world.execute(Command::activate(5.try_into().unwrap()));
    let own = NewToken { hash: token_hash("second") };
    world.write("approver", Action::RotateOwnToken(own.into())).unwrap();
    world
}

fn register(world: &mut World, name: &str) {
    let key = Some(key(name).public().into());
    world.write("operator", Action::SetConfirmer(name.into(), key)).unwrap();
    let approve = Action::Approve(Request { id: world.ledger.requests()[0].id() }.into());
    let write = Write { token_hash: token_hash("second"), ..world.command("approver", approve) };
    assert!(matches!(world.try_write(write), Written::Applied(Ok(_))));
}

#[test]
fn a_key_that_init_made_cannot_choose_a_participants_deputies() {
    let mut world = with_two_officers(with_four(with_approver()));
    for name in ["fir", "north"] {
        assert_eq!(give(&mut world, name, 1, &["west"]), Err(Refusal::FirstKey));
        assert_eq!(give(&mut world, name, 0, &[]), Ok(()));
        register(&mut world, name);
        world.reload();
        assert_eq!(give(&mut world, name, 1, &["west"]), Ok(()));
    }
    assert!(world.ledger.officers_note().unwrap().contains("`init` may have made: 2"));
}

#[test]
fn a_later_key_that_one_officer_registered_cannot_replace_itself() {
    let mut world = with_two_officers(with_four(with_approver()));
    let new = NewKey::new(CHAIN_ID, ("fir", world.ledger.recovery(), 1), &key("next"));
    let replace = Command::ReplaceKey(Box::new(Signed::new(CHAIN_ID, new, &key("fir")).into()));
    assert_eq!(world.execute(replace.clone()).stated(), Err(Refusal::FirstKey));
    register(&mut world, "fir");
    assert_eq!(world.execute(replace).stated(), Ok(()));
}

#[test]
fn keys_that_init_made_confirm_no_block_under_version_6() {
    assert!(with_approver().ledger.awaits_own_keys());
    let mut world = with_two_officers(with_approver());
    world.settle(&[]);
    for name in &CONFIRMERS[1..] {
        register(&mut world, name);
    }
    assert!(world.ledger.awaits_own_keys());
    // The API would not have done this.
    world.execute(Command::activate(6.try_into().unwrap()));
    world.pass(2_000);
    world.open();
    let (block, participant) = (world.builder.first_block(), CONFIRMERS[0].into());
    let refusal = Verdict::Rejected(Rejection::MissingConfirmation { participant });
    assert_eq!(world.submit(block), refusal, "keys from the operator's files confirmed a block");
    register(&mut world, CONFIRMERS[0]);
    world.commit();
}
