//! Linearizable reads, which write nothing.

use std::time::Duration;

use kestrel_faults::{Fault, Syncs};

use crate::{
    group::{Group, eventually, name},
    member::Seen,
};

pub const ROUNDS: &str = "kestrel_raft_read_rounds_total";

#[tokio::test]
async fn every_member_shows_each_write_at_once_and_needs_no_entry_for_that() {
    let group = Group::of(3).await;
    let rounds = async || {
        let each = (0..3).map(|member| group.counter(member, ROUNDS));
        futures::future::join_all(each).await.into_iter().sum::<u64>()
    };
    let before = rounds().await;
    for member in (0..3).cycle().take(60) {
        group.client.put(1, 100).await;
        eventually("a read", async || group.client.try_read(member).await.ok()).await;
    }
    // A read that meets an election commits an entry.
    assert!(rounds().await >= before + 30);
}

/// The leader goes on thinking that it leads, since its syncs have taught it to be patient. False if
/// it gave that up too soon to be tempted, as it may on a busy machine.
async fn tempt_a_deposed_leader(with_a_wiped_follower: bool, delay_ms: u64) -> bool {
    let mut group = Group::of(3).await;
    let slow = Fault::SlowSync { delay_ms, only: Syncs::of(".wal") };
    (0..3).for_each(|member| group.inject(member, slow.clone()));
    group.client.put(1, 100).await;
    group.client.put(1, 100).await;
    let (leader, followers) = group.roles().await;
    let Some(Seen { term, .. }) = group.client.look(leader).await else { return false };
    group.cut_off(leader);
    followers.iter().for_each(|member| group.heal(*member));
    // The followers have learnt patience too, so their election can outlast a single attempt.
    let write = async || group.client.try_put(followers[0], Duration::from_secs(10)).await.ok();
    eventually("the followers to take a write", write).await;
    group.client.aim_at(followers[0]);
    group.client.put(10, 100).await;
    if with_a_wiped_follower {
        // It forgets its vote, which its mark would give back, and is all that the old leader reaches.
        followers.iter().for_each(|member| group.cut_power(*member));
        group.wipe(followers[1]);
        group.start(followers[1]);
        group.inject(leader, Fault::cut([&name(followers[0])]));
    }
    let (mut reads, mut tempting) = (tokio::task::JoinSet::new(), 0);
    while group.client.look(leader).await.is_some_and(|seen| seen.leading) {
        // Until the wiped follower has taken the old leader's ballot, it confirms nothing anyway.
        let follower = group.client.look(followers[1]).await;
        tempting +=
            usize::from(!with_a_wiped_follower || follower.is_some_and(|it| it.term == term));
        let client = group.client.clone();
        reads.spawn(async move { client.try_read(leader).await });
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(reads.join_all().await.iter().all(Result::is_err));
    tempting >= 5
}

async fn a_deposed_leader_reads_nothing_stale(with_a_wiped_follower: bool) {
    for delay_ms in [2_000, 3_000, 4_000] {
        if tempt_a_deposed_leader(with_a_wiped_follower, delay_ms).await {
            return;
        }
    }
    panic!("the deposed leader never went on leading for long enough");
}

#[tokio::test]
async fn a_leader_that_is_cut_off_reads_nothing_stale() {
    a_deposed_leader_reads_nothing_stale(false).await;
}

#[tokio::test]
async fn a_wiped_follower_does_not_confirm_a_deposed_leader() {
    a_deposed_leader_reads_nothing_stale(true).await;
}
