//! What a check of legs, or a refusal, tells a stranger.

use alloy_primitives::{Address, B256};
use kestrel_ledger::rules::{Action, Drawer, Edit, Expiry};
use kestrel_protocol::{Amount, Denial, Leg, Reason};

use crate::{
    blocks::{self, WALLET, claim},
    world::{World, leg, made},
};

fn check(world: &World, legs: &[Leg]) -> Option<Denial> {
    world.ledger.check_legs(legs, &world.tables)
}

fn reason(world: &World, leg: Leg) -> Option<Reason> {
    check(world, &[leg]).map(|denial| denial.reason)
}

/// Every answer that a stranger can get about an allocation and a deposit, before and after the
/// allocation's expiry.
fn all_answers(world: &mut World, id: B256, deposit: B256) -> Vec<Option<Denial>> {
    let amounts = [0, 1, 50, 100, 101, Amount::MAX].map(|amount| leg(1, id, amount));
    let wrong =
        [blocks::withdrawal(2, id, "cedar", 1), Leg { sender: Address::ZERO, ..leg(3, id, 1) }];
    let others = [leg(4, id, 60), leg(5, B256::ZERO, 1), claim(deposit, 7), claim(deposit, 8)];
    let probes = [&amounts[..], &wrong, &others].concat();
    let mut answers = Vec::new();
    for _ in 0..2 {
        for first in &probes {
            answers.push(check(world, std::slice::from_ref(first)));
            answers.extend(probes.iter().map(|next| check(world, &[first.clone(), next.clone()])));
        }
        world.pass(10_000);
    }
    answers
}

#[test]
fn no_answer_depends_on_what_is_left_or_on_a_freeze() {
    let secrets: [fn(&mut World, B256); 7] = [
        |world, id| _ = world.edit("alder", id, Edit::TopUp(1_000)).unwrap(),
        |world, id| _ = world.edit("alder", id, Edit::Reduce(99)).unwrap(),
        |world, id| _ = world.edit("alder", id, Edit::Reduce(100)).unwrap(),
        |world, id| world.hold(&[leg(0, id, 100)]).unwrap(),
        |world, id| {
            world.hold(&[leg(0, id, 60)]).unwrap();
            world.edit("alder", id, Edit::Reduce(50)).unwrap();
        },
        |world, _| world.freeze("alder", true),
        |world, _| world.freeze("birch", true),
    ];
    for is_accepted in [true, false] {
        let answers = |secret: fn(&mut World, B256)| {
            let mut world = World::new();
            let id = world.live(100, Some(5_000));
            let deposit = world.write("alder", Action::CreateDeposit { wallet: WALLET, amount: 7 });
            if !is_accepted {
                world.edit("birch", id, Edit::WithdrawAcceptance).unwrap();
            }
            secret(&mut world, id);
            all_answers(&mut world, id, made(deposit.unwrap()).0)
        };
        let plain = answers(|_, _| ());
        // An allocation that is not accepted can have no hold.
        for index in (0..secrets.len()).filter(|index| is_accepted || !(3..5).contains(index)) {
            assert!(answers(secrets[index]) == plain, "secret {index} shows");
        }
    }
}

#[test]
fn a_real_send_shows_funds_or_a_freeze_only_to_a_drawer_of_an_accepted_allocation() {
    let secrets: [fn(&mut World, B256); 4] = [
        |_, _| (),
        |world, id| _ = world.edit("alder", id, Edit::Reduce(99)).unwrap(),
        |world, _| world.freeze("alder", true),
        |world, _| world.freeze("birch", true),
    ];
    let reasons = |sender, is_accepted: bool| {
        secrets.map(|secret| {
            let mut world = World::new();
            let id = world.live(100, None);
            if !is_accepted {
                world.edit("birch", id, Edit::WithdrawAcceptance).unwrap();
            }
            secret(&mut world, id);
            world.hold(&[Leg { sender, ..leg(1, id, 50) }]).err()
        })
    };
    assert_eq!(reasons(Address::ZERO, true), [Some(Reason::WrongDrawer); 4]);
    // Any bank can make an offer to any other.
    assert_eq!(reasons(WALLET, false), [Some(Reason::AllocationNotAccepted); 4]);
    let [short, frozen] = [Reason::AllocationInsufficient, Reason::BankFrozen].map(Some);
    assert_eq!(reasons(WALLET, true), [None, short, frozen, frozen]);
}

#[test]
fn every_other_reason_is_given() {
    let mut world = World::new();
    let [id, revoked, offered] = [(); 3].map(|()| world.live(100, Some(5_000)));
    world.edit("alder", revoked, Edit::Revoke).unwrap();
    world.edit("birch", offered, Edit::WithdrawAcceptance).unwrap();
    world.settle(&[leg(0, id, 1)]);
    let cases = [
        (leg(0, id, 1), Reason::AlreadySettled),
        (leg(1, B256::ZERO, 1), Reason::AllocationMissing),
        (leg(1, revoked, 1), Reason::AllocationRevoked),
        (leg(1, offered, 1), Reason::AllocationNotAccepted),
        (blocks::withdrawal(1, id, "cedar", 1), Reason::WrongRecipient),
        (Leg { sender: Address::ZERO, ..leg(1, id, 1) }, Reason::WrongDrawer),
        (claim(id, 1), Reason::DepositMissing),
    ];
    for (bad, reason) in cases {
        assert_eq!(check(&world, &[leg(2, id, 1), bad]), Some(Denial { leg: 1, reason }));
    }
    world.pass(4_000);
    assert_eq!(reason(&world, leg(1, id, 1)), Some(Reason::AllocationExpired));
}

#[test]
fn an_owner_can_show_its_own_funds_and_freeze_but_not_the_recipients_freeze() {
    let mut world = World::new();
    let (recipient, drawer) =
        (world.bank("birch"), Drawer { sees_funds: true, ..Drawer::default() });
    let offer = Action::CreateAllocation { recipient, amount: 100, drawer, expiry: Expiry::Never };
    let id = made(world.write("alder", offer).unwrap()).0;
    world.edit("birch", id, Edit::Accept).unwrap();
    world.hold(&[leg(0, id, 40)]).unwrap();
    world.reload();
    assert_eq!(reason(&world, leg(1, id, 60)), None);
    assert_eq!(reason(&world, leg(1, id, 61)), Some(Reason::AllocationInsufficient));
    world.freeze("birch", true);
    assert_eq!(reason(&world, leg(1, id, 1)), None);
    world.freeze("alder", true);
    assert_eq!(reason(&world, leg(1, id, 1)), Some(Reason::BankFrozen));
}
