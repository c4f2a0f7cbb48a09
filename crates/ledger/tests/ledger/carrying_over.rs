//! What the rules make of the restrictions that a lost history had.

use alloy_primitives::{Address, B256};
use kestrel_ledger::rules::{Action, CarryOver, Command, CommandError, Party, Restriction};

use crate::{lost_orders::under_version_5, world::World};

fn carry_over(restrictions: Vec<Restriction>) -> World {
    let mut world = under_version_5();
    world.builder.is_recovering = true;
    world.execute(Command::HeadLost(world.ledger.recovery()));
    let after = world.ledger.recovery();
    world.execute(Command::CarryOver(CarryOver { after, restrictions, is_last: true }.into()));
    world.execute(Command::ReopenAfter(after));
    world
}

#[test]
fn a_lost_appointment_of_the_first_approver_still_ends_the_first_tokens() {
    let appointment = Restriction::EndToken(Party::Approver, B256::ZERO);
    for (lost, refusal) in [(vec![], None), (vec![appointment], Some(CommandError::FirstToken))] {
        let mut world = carry_over(lost);
        assert_eq!(world.write("alder", world.offer(1, None)).err(), refusal);
    }
}

#[test]
fn the_first_new_block_takes_every_blocking() {
    let wallet = |number: u64| Address::right_padding_from(&number.to_be_bytes());
    let world = carry_over((1..=3_000).map(wallet).map(Restriction::Block).collect());
    assert_eq!(world.ledger.schedule().at(world.ledger.record().number + 1).wallets.len(), 3_000);
}

#[test]
fn a_token_that_only_the_lost_history_had_and_replaced_cannot_be_installed_again() {
    let leaked = B256::repeat_byte(7);
    let mut world = carry_over(vec![Restriction::EndToken(Party::Builder, leaked)]);
    let outcome = world.write("operator", Action::RotateToken(Party::Builder, leaked));
    assert_eq!(outcome, Err(CommandError::TokenInUse));
}
