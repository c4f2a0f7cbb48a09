//! What the rules owe to the runs of old rows.

use kestrel_ledger::rules::{Command, NewRun, ROOT};
use kestrel_protocol::VERSION;
use kestrel_raft::runs::{self, Object, Run};

use crate::{lost_orders::under_version_5, restores::begin, world::World};

#[test]
fn a_run_is_listed_once_under_version_6_and_only_in_the_history_that_made_it() {
    let mut world = under_version_5();
    world.builder.is_recovering = true;
    let after = world.ledger.recovery();
    let add = |world: &mut World, id, merged: &[u64]| {
        let run = Run { id, objects: 1, outline: Object { offset: 0, len: 9, hash: [0; 32] } };
        world.execute(Command::AddRun(NewRun { after, run, merged: merged.into() }.into()));
        Vec::from_iter(runs::read(ROOT, &world.tables).iter().map(|run| run.id))
    };
    assert!(add(&mut world, 1, &[]).is_empty());
    world.execute(Command::activate(VERSION.try_into().unwrap()));
    assert_eq!([1, 2, 2].map(|id| add(&mut world, id, &[]).len()), [1, 2, 2]);
    assert_eq!(add(&mut world, 3, &[1, 2]), [3]);
    assert_eq!(add(&mut world, 4, &[2, 3]), [3]);
    begin(&mut world, 1);
    assert_eq!(add(&mut world, 5, &[]), [3]);
}
