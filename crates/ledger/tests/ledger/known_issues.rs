//! Bugs that are still open. Each test states the promise, and is expected to fail.

use std::{fs, path::PathBuf, time::Duration};

use alloy_primitives::B256;
use kestrel_archive::{Location, Retention, Settings};
use kestrel_protocol::{Reason, Role, ledger::Verdict};
use serde_json::json;

use crate::{
    archiving::{has_dropped_all, segments},
    group::{Group, TIMEOUT, offer, until},
    world::{World, leg},
};

#[test]
#[should_panic(expected = "free refusals showed the exact balance")]
fn a_drawer_cannot_learn_an_allocations_balance_without_paying() {
    const BALANCE: u128 = 4_711;
    let mut world = World::new();
    let id = world.live(BALANCE, None);
    // The second leg always fails, so no attempt holds or pays anything.
    let amounts = Vec::from_iter(1..10_000);
    let learned = amounts.partition_point(|amount| {
        let refusal = world.hold(&[leg(1, id, *amount), leg(2, B256::ZERO, 1)]).unwrap_err();
        refusal != Reason::AllocationInsufficient
    });
    assert_ne!(learned as u128, BALANCE, "free refusals showed the exact balance");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a stranger can tell the withdrawal from none")]
async fn one_damaged_segment_shows_a_stranger_nothing() {
    let home = tempfile::tempdir().unwrap();
    let retain = Retention(Duration::from_secs(1));
    let settings = Settings { url: Location::Folder(home.path().into()), retain };
    let group = Group::configured(|node| node.archive = Some(settings.clone())).await;
    let settled = leg(1, group.live().await, 7);
    let submission = group.list(std::slice::from_ref(&settled)).await.first_block();
    let ledger = group.builder().group(Role::Ledger);
    assert_eq!(ledger.call(&submission, TIMEOUT).await, Ok(Verdict::Committed));
    let ask = async |bank, id| group.send(Some(bank), "getWithdrawal", json!([{ "id": id }])).await;
    assert!(ask("birch", settled.id).await.unwrap().is_object());

    let has_leg =
        |path: &PathBuf| fs::read(path).is_ok_and(|it| it.windows(32).any(|it| it == settled.id));
    let of_leg = || Vec::from_iter(segments(home.path().into()).into_iter().filter(has_leg));
    until(|| !of_leg().is_empty() && has_dropped_all(&group)).await;
    let damaged = of_leg();
    group.write("alder", "createAllocation", offer()).await;
    // Both answers need the damaged segment until that write's own has been dropped.
    let shown = async {
        loop {
            damaged.iter().for_each(|path| fs::write(path, "damaged").unwrap());
            let (old, absent) = (ask("cedar", settled.id).await, ask("cedar", B256::ZERO).await);
            assert!(old.is_ok() || absent.is_err(), "a stranger can tell the withdrawal from none");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, shown).await.ok();
}
