//! A ledger that is restored from a backup, in memory.

use kestrel_ledger::rules::{
    Command, CommandError, Edit, Kind, NUMBERS_PER_GENERATION, Party, State,
};
use kestrel_protocol::{Answer, holds::Stopped};
use kestrel_raft::Machine;

use crate::{
    blocks::BANKS,
    world::{World, leg, made},
};

fn begin(world: &mut World, generation: u64) {
    world.ledger.begin_generation(generation, &mut world.tables);
    world.reload();
    world.execute(Command::Tick);
}

#[test]
fn banks_and_legs_wait_until_the_operator_reopens_this_generation() {
    let mut world = World::new();
    let id = world.live(100, None);
    world.hold(&[leg(1, id, 10)]).unwrap();
    begin(&mut world, 1);
    assert_eq!(world.allocation(id).held, 0);

    world.execute(Command::Reopen { generation: 0 });
    let offer = world.offer(5, None);
    let write = world.command(BANKS[0], offer);
    let attempt = |world: &mut World| format!("{:?}", world.try_write(write.clone()));
    assert!(attempt(&mut world).contains(&format!("{:?}", CommandError::ClosedForReview)));
    let question = world.ask(&[leg(1, id, 10)]);
    let reply = world.extend(vec![(question, Answer::Held)]);
    assert_eq!((reply.answers, reply.stopped), (vec![], Some(Stopped::ClosedForReview)));
    world.freeze(BANKS[2], true);

    world.execute(Command::Reopen { generation: 1 });
    world.reload();
    assert!(attempt(&mut world).contains("Ok("), "the refusal is not the command's result");
    world.settle(&[leg(1, id, 10)]);
}

#[test]
fn no_number_or_id_from_after_the_backup_is_given_out_again() {
    let mut backup = World::new();
    let id = backup.live(100, None);
    backup.hold(&[leg(1, id, 10)]).unwrap();
    backup.edit(BANKS[0], id, Edit::Revoke).unwrap();
    let owner = Party::Bank(backup.bank(BANKS[0]));
    let kept = backup.updates(owner, 0).len() as u64;

    // The same command at the same moment, in the lost history and after each of two restores.
    let ids = [0, 1, 2].map(|generation| {
        let mut world = backup.clone();
        if generation > 0 {
            begin(&mut world, generation);
            world.execute(Command::Reopen { generation });
            // Dropping the hold completes the revocation, which is news too.
            assert_eq!(world.allocation(id).state(), State::Revoked);
            let kinds: Vec<_> = world.updates(owner, kept).iter().map(|u| u.kind).collect();
            assert_eq!(kinds, [Kind::Restored, Kind::Revoked]);
            let first = world.ledger.numbering(owner).number(kept + 1);
            assert_eq!(first, generation * NUMBERS_PER_GENERATION + 1);
        }
        let offer = world.offer(5, None);
        made(world.write(BANKS[0], offer).unwrap()).0
    });
    assert!(ids[0] != ids[1] && ids[1] != ids[2] && ids[0] != ids[2]);
}

#[test]
fn a_forced_recovery_keeps_the_holds_and_stays_open_but_outruns_the_lost_replicas() {
    let mut world = World::new();
    let id = world.live(100, None);
    world.hold(&[leg(1, id, 10)]).unwrap();
    let (epoch, tip) = world.ledger.holds_tip();
    world.ledger.begin_generation(0, &mut world.tables);
    world.reload();
    assert!(world.ledger.holds_tip().0 > epoch + 1_000_000 && !world.ledger.is_closed());
    assert_eq!(world.ledger.holds_tip().1, tip);
}
