//! What followers and builders are sent, in memory.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use kestrel_ledger::rules::{Action, Command, Edit, Ledger, SourceFeed, read_settled_ids};
use kestrel_protocol::{
    HoldPoint,
    holds::HoldEntry,
    judge::{Bank, FollowSources, GetSettledIds, Source, SourceBatch, fingerprint},
    ledger::FollowLedger,
};

use crate::world::{World, leg};

pub const FROM_GENESIS: FollowLedger = FollowLedger { commit: 1, holds_epoch: 0, holds_len: 0 };

/// A builder's copy of the sources.
#[derive(Default)]
pub struct SourceCopy {
    pub sources: BTreeMap<B256, Source>,
    pub banks: Vec<Bank>,
    pub version: Option<u64>,
    pub head: u64,
    pub resets: usize,
}

impl SourceCopy {
    pub fn take(&mut self, batch: SourceBatch) {
        if batch.is_reset {
            *self = Self { resets: self.resets + 1, ..Self::default() };
        }
        for (id, source) in batch.sources {
            match source {
                Some(source) => self.sources.insert(id, source),
                None => self.sources.remove(&id),
            };
        }
        self.banks = batch.banks.unwrap_or(std::mem::take(&mut self.banks));
        (self.version, self.head) = (batch.version, batch.head);
    }

    pub fn resume(&self) -> SourceFeed {
        SourceFeed::new(FollowSources { version: self.version })
    }

    #[track_caller]
    pub fn assert_copies(&self, world: &World) {
        let ledger = &world.ledger;
        let open = ledger.open_allocations().map(|(id, open)| (*id, open.source()));
        assert!(self.sources == open.collect(), "the sources differ");
        let frozen = world.ledger.registry().banks().map(|bank| ledger.is_frozen(bank));
        assert!(self.banks.iter().map(|bank| bank.is_frozen).eq(frozen));
        assert_eq!(self.version, Some(ledger.sources_version()));
        assert_eq!(self.head, ledger.record().number);
    }
}

#[test]
fn a_snapshot_comes_in_pages_and_is_right_though_the_book_changes_under_it() {
    let mut world = World::new();
    let mut ids: Vec<_> = (0..15_000).map(|_| world.live(10, None)).collect();
    let (mut copy, mut pages) = (SourceCopy::default(), 0);
    let mut feed = copy.resume();
    while copy.version.is_none() {
        for id in ids.drain(..50) {
            world.edit("alder", id, Edit::Revoke).unwrap();
        }
        world.settle(&[leg(pages, ids[0], 1)]);
        world.live(1, None);
        world.freeze("cedar", pages % 2 == 0);
        let batch = feed.next(&world.ledger);
        assert!(batch.sources.len() < 4_500);
        copy.take(batch);
        pages += 1;
    }
    assert_eq!((pages, copy.resets), (4, 1));
    copy.assert_copies(&world);
    let idle = feed.next(&world.ledger);
    assert_eq!((idle.sources, idle.banks, idle.version), (vec![], None, copy.version));
}

#[test]
fn a_copy_resumes_at_any_replica_that_has_the_changes_and_otherwise_starts_again() {
    let mut world = World::new();
    let id = world.live(10, None);
    let behind = world.ledger.clone();
    world.live(10, None);
    let mut copy = SourceCopy::default();
    copy.take(copy.resume().next(&world.ledger));
    world.hold(&[leg(0, id, 1)]).unwrap();
    assert_eq!(copy.version, Some(world.ledger.sources_version()), "a hold changes no source");
    world.commit();

    let resumed = |ledger: &Ledger| copy.resume().next(ledger);
    assert_eq!((resumed(&world.ledger).is_reset, resumed(&world.ledger).sources.len()), (false, 1));
    assert!(resumed(&behind).is_reset);
    world.reload();
    copy.take(resumed(&world.ledger));
    assert_eq!(copy.resets, 2);
    copy.assert_copies(&world);
}

#[test]
fn a_copy_is_not_whole_until_it_has_all_of_a_long_run_of_changes() {
    let mut world = World::new();
    let id = world.live(1, None);
    let mut copy = SourceCopy::default();
    let mut feed = copy.resume();
    copy.take(feed.next(&world.ledger));
    let top_ups = (0..70_000).map(|_| world.command("alder", Action::Edit(id, Edit::TopUp(1))));
    let top_ups = Command::Writes(top_ups.collect());
    world.execute(top_ups);
    world.live(1, None);
    copy.take(feed.next(&world.ledger));
    assert_eq!(copy.version, None);
    while copy.version.is_none() {
        copy.take(feed.next(&world.ledger));
    }
    copy.assert_copies(&world);
}

#[test]
fn a_follower_gets_only_what_it_lacks_and_the_whole_list_after_a_cut() {
    let mut world = World::new();
    let ids = [world.live(100, None), world.live_from("cedar", 100)];
    let mut follower = FROM_GENESIS;
    let mut next = |world: &World| {
        let update = world.ledger.ledger_update(&follower, &world.tables);
        assert!(follower.advance(&update));
        (
            update.commits.len(),
            update.holds.epoch,
            update.holds.after.len,
            update.holds.entries.len(),
        )
    };
    world.hold(&[leg(0, ids[0], 1)]).unwrap();
    let lagging = world.clone();
    assert_eq!(next(&world), (0, 0, 0, 2));
    world.open();
    world.hold(&[leg(1, ids[0], 1)]).unwrap();
    world.hold(&[leg(2, ids[1], 1)]).unwrap();
    world.commit();
    assert_eq!(next(&world), (1, 0, 2, 3));
    assert_eq!(next(&world), (0, 0, 5, 0));
    assert_eq!(next(&lagging), (0, 0, 2, 0));
    world.freeze("cedar", true);
    assert_eq!(next(&world), (0, 1, 2, 2));
    assert_eq!(next(&lagging), (0, 0, 0, 0));
    assert_eq!(next(&world), (0, 1, 4, 0));
}

#[test]
fn a_new_follower_and_a_new_builder_catch_up_in_pages() {
    let mut world = World::new();
    let id = world.live(100, None);
    let legs: Vec<_> = (0..70).map(|reference| leg(reference, id, 1)).collect();
    legs.chunks(1).for_each(|legs| world.settle(legs));
    world.open();
    let mut follower = FROM_GENESIS;
    let updates = [(); 2].map(|()| {
        let update = world.ledger.ledger_update(&follower, &world.tables);
        assert!(follower.advance(&update));
        update
    });
    assert_eq!(updates.each_ref().map(|update| update.commits.len()), [64, 6]);
    let entries: &[HoldEntry] = &updates[0].holds.entries;
    assert_eq!(entries.iter().fold(updates[0].holds.after, HoldPoint::then), world.builder.tip());

    let settled = |from| read_settled_ids(GetSettledIds { from }, &world.tables);
    let all: Vec<_> = legs.iter().map(|leg| fingerprint(leg.id)).collect();
    assert_eq!((settled(0).fingerprints, settled(0).next), (all.clone(), 71));
    assert_eq!(settled(69).fingerprints, all[68..]);
    assert_eq!((settled(u64::MAX).fingerprints, settled(u64::MAX).next), (vec![], u64::MAX));
}
