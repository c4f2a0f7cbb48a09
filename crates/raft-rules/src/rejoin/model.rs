//! A search of every state of small groups: the rule loses nothing, and each weaker rule does.
//!
//! | File | Holds |
//! | --- | --- |
//! | `setup` | The bounds of a search, and the ways of weakening the rule |
//! | `world` | The state, and its fingerprint with the symmetry between replicas removed |
//! | `choices` | The steps that Raft and the faults allow |
//! | `steps` | What each step does |
//! | `deciding` | Elections, commits, and the promises that are checked |
//! | `search` | The breadth-first search |
//!
//! Restarts and bad disks are not counted, so only ballots and entries bound a search. Left out are
//! bootstrapping and an operator's recovery; compaction, since a copy of the tables acts as an
//! append of committed entries; pre-votes, leases and the limit on known losses, which only refuse;
//! a second change of membership; and the code in `quorum` that holds answers back from openraft.
//!
//! The deeper searches have tens of millions of states, and take minutes and gigabytes each:
//!
//! ```sh
//! cargo test -p kestrel-raft --lib model -- --ignored --nocapture --test-threads 1
//! ```

mod choices;
mod deciding;
mod search;
mod setup;
mod steps;
mod world;

use setup::{Bounds, Disks, Group::*, Model, Weakening, Weakening::*};

fn assert_safe(bounds: Bounds) {
    let outcome = search::run(&Model { weakening: None, bounds });
    println!("{} states of {bounds:?}", outcome.states);
    assert_eq!(outcome.loss, None);
}

fn assert_loses(weakening: Weakening, bounds: Bounds) {
    let outcome = search::run(&Model { weakening: Some(weakening), bounds });
    let loss = outcome.loss.unwrap_or_else(|| panic!("{weakening:?} loses nothing"));
    println!("{weakening:?}, after {} states: {loss}", outcome.states);
}

/// Replicas get only their own past back, and the loss is carried through to an overwritten entry.
const THREE: Bounds = Bounds { disks: Disks::Older, ..Bounds::lean(Fixed(3), 2, 3).overwriting() };
const FIVE: Bounds = Bounds::lean(Fixed(5), 2, 2).overwriting();

const fn moving(group: setup::Group, ballots: u8, entries: u8) -> Bounds {
    Bounds { marks: true, two_hosts: true, ..Bounds::lean(group, ballots, entries) }
}

#[test]
fn replicas_that_move_to_another_host_and_back_lose_nothing() {
    assert_safe(moving(Fixed(3), 2, 2));
}

#[test]
#[ignore = "takes minutes"]
fn deeper_searches_of_moving_replicas_lose_nothing() {
    assert_safe(moving(Fixed(3), 2, 3));
}

#[test]
#[ignore = "takes minutes"]
fn a_majority_that_moves_and_returns_in_turn_loses_nothing() {
    let bounds = Bounds { disks: Disks::LeftBehind, ..moving(Fixed(5), 1, 2) };
    assert_loses(NoRollCallOfMarked, bounds);
    assert_safe(bounds);
}

#[test]
#[ignore = "takes minutes"]
fn five_replicas_that_move_and_lose_disks_lose_nothing() {
    assert_safe(moving(Fixed(5), 1, 2));
}

#[test]
#[ignore = "takes minutes"]
fn five_replicas_that_move_between_two_elections_lose_nothing() {
    assert_safe(Bounds { disks: Disks::LeftBehind, ..moving(Fixed(5), 2, 1) });
}

#[test]
fn two_bad_disks_of_five_lose_nothing() {
    assert_safe(Bounds::lean(Fixed(5), 2, 2));
}

#[test]
fn one_bad_disk_of_three_loses_nothing_whatever_restarts_with_or_without_its_mark() {
    assert_safe(Bounds { late_sync: true, ..Bounds::full(Fixed(3), 2, 2) });
    assert_safe(Bounds::lean(Fixed(3), 3, 3));
}

#[test]
fn a_change_of_membership_loses_nothing() {
    assert_safe(Bounds::lean(ReplaceOneOf(3), 2, 2));
    assert_safe(Bounds::lean(Grow(3, 5), 1, 3));
}

#[test]
fn a_group_that_grows_or_shrinks_by_one_loses_nothing() {
    for group in [Grow(3, 4), RemoveOneOf(4)] {
        assert_safe(Bounds::lean(group, 2, 2));
    }
    for group in [Grow(3, 4), Grow(4, 5), RemoveOneOf(5), RemoveOneOf(4)] {
        assert_safe(Bounds::lean(group, 1, 3));
    }
}

/// So `replica add` refuses such a group, unless it is told otherwise.
#[test]
fn old_disks_of_every_voter_of_a_smaller_group_lose_entries() {
    let bounds = Bounds { ballot_reuse: false, ..Bounds::lean(Grow(1, 3), 2, 2) };
    assert!(search::run(&Model { weakening: None, bounds }).loss.is_some());
}

#[test]
fn a_smaller_quorum_loses_entries() {
    assert_loses(ElectByAnyMajority, THREE);
    assert_loses(CommitByAnyMajority, THREE);
    assert_loses(FourOfFive, FIVE);
    assert_loses(CommitByFourOfFive, FIVE);
    assert_loses(VouchAfterAnswering, FIVE);
}

#[test]
fn a_weaker_roll_call_loses_entries() {
    assert_loses(NoRollCall, FIVE);
    assert_loses(RollCallWithoutVote, FIVE);
    assert_loses(RollCallWithoutFlag, Bounds::lean(Grow(3, 5), 1, 3));
}

#[test]
fn rejoining_sooner_or_reusing_a_ballot_loses_entries() {
    assert_loses(RejoinWhenCaughtUp, THREE);
    assert_loses(RejoinBeforeCommit, THREE);
    assert_loses(GrantTwice, Bounds::lean(Fixed(5), 1, 1));
    assert_loses(ResumeLeading, THREE);
}

#[test]
fn a_careless_mark_loses_entries() {
    let marked = Bounds { marks: true, ..THREE };
    assert_loses(MarkWithoutVote, marked);
    assert_loses(MarkWithoutEntry, marked);
    let no_bad_disk =
        Bounds { marks: true, disks: Disks::LeftBehind, ..Bounds::lean(Fixed(3), 3, 3) };
    assert_safe(Bounds { restarts: true, ..no_bad_disk });
    assert_loses(MarkCutBackForCopy, no_bad_disk);
    assert_loses(MarkOfAnyIncarnation, moving(Fixed(3), 2, 2));
    for weakening in [MarkAfterAnswering, MarkWhileUnproven, MarkNotVoided, MarkNotRewritten] {
        assert_loses(weakening, Bounds { restarts: true, ..marked });
    }
}

#[test]
fn hearing_a_removed_replica_loses_entries() {
    assert_loses(
        RemovedReplicaRuns,
        Bounds { ballot_reuse: false, ..Bounds::lean(ReplaceOneOf(3), 2, 2) },
    );
}

#[test]
#[ignore = "takes minutes"]
fn the_subtlest_weakenings_lose_entries() {
    assert_loses(RollCallOnlyForCommits, Bounds { entries: 3, ..FIVE });
    assert_loses(RollCallOnlyOfUnproven, Bounds::lean(Grow(3, 5), 2, 2));
    assert_loses(RollCallWithoutFlag, Bounds::lean(ReplaceOneOf(5), 1, 2));
    assert_loses(
        GrowthDoneAtCommit,
        Bounds { ballot_reuse: false, ..Bounds::lean(Grow(3, 5), 2, 2) },
    );
}

#[test]
#[ignore = "takes minutes"]
fn deeper_searches_of_fixed_groups_lose_nothing() {
    assert_safe(Bounds { late_sync: true, ..Bounds::full(Fixed(3), 2, 3) });
    assert_safe(Bounds::full(Fixed(3), 3, 2));
    assert_safe(Bounds::full(Fixed(5), 2, 1));
    assert_safe(Bounds::lean(Fixed(5), 2, 4));
    assert_safe(Bounds::lean(Fixed(5), 3, 2));
}

#[test]
#[ignore = "takes minutes"]
fn deeper_searches_of_changing_groups_lose_nothing() {
    assert_safe(Bounds::lean(ReplaceOneOf(3), 2, 3));
    assert_safe(Bounds::lean(Grow(3, 5), 2, 2));
    assert_safe(Bounds::lean(ReplaceOneOf(5), 1, 3));
    assert_safe(Bounds::lean(Grow(4, 5), 2, 2));
    assert_safe(Bounds::lean(RemoveOneOf(5), 2, 2));
}
