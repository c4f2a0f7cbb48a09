//! Members that are slow or stuck. Each fault stays on for good, so a test that ends has shown
//! that the group works around it.

use kestrel_faults::{Fault, Syncs};
use kestrel_protocol::Role;
use kestrel_raft::admin::{self, Origin};

use crate::{
    group::{Group, eventually, name},
    member::{EndPermit, Numbering},
};

fn slow_link(delay_ms: u64) -> Fault {
    Fault::SlowLink { delay_ms, except: ["test".to_owned()].into() }
}

fn slow_syncs(delay_ms: u64) -> Fault {
    Fault::SlowSync { delay_ms, only: Syncs::default() }
}

impl Group {
    async fn until_another_leads(&self, than: usize) {
        let another = async || {
            for member in self.running().into_iter().filter(|member| *member != than) {
                if self.client.look(member).await.is_some_and(|seen| seen.leading) {
                    return Some(());
                }
            }
            None
        };
        eventually("another leader", another).await;
    }

    /// Waits until a member's `/status` has this value.
    async fn until_status(&self, member: usize, key: &str, value: serde_json::Value) {
        let url = format!("{}/status", self.cluster.topology.nodes[member].ops);
        let has_it = async || {
            let status: serde_json::Value = reqwest::get(&url).await.ok()?.json().await.ok()?;
            (status[key] == value).then_some(())
        };
        eventually(&format!("{key} of {} to be {value}", name(member)), has_it).await;
    }
}

#[tokio::test]
async fn a_leader_with_no_permit_hands_the_lead_to_a_member_that_has_one() {
    let group = Group::of(3).await;
    let leader = group.leader().await;
    let peer = group.client.net.peer(&name(leader));
    let end = async || peer.call(&EndPermit, std::time::Duration::from_secs(5)).await.ok();
    eventually("the end of its permit", end).await;
    group.until_another_leads(leader).await;
    group.client.put(1, 8).await;
}

#[tokio::test]
async fn a_leader_on_a_slow_link_is_replaced_and_named() {
    let group = Group::of(3).await;
    let leader = group.leader().await;
    // Too little for any follower to find it silent.
    group.inject(leader, slow_link(140));
    group.until_another_leads(leader).await;
    group.client.put(20, 100).await;
    group.until_status(leader, "slow", "link".into()).await;
    group.verify().await;
}

#[tokio::test]
async fn a_leader_whose_syncs_are_stuck_is_replaced_during_a_backup() {
    let group = Group::of(3).await;
    let leader = group.leader().await;
    group.inject(leader, Fault::StuckSync { only: Syncs::default() });
    let origin = Origin { role: Role::Log, genesis: Default::default() };
    let file = group.file("backup");
    let backup = admin::backup::<Numbering>(&group.client.net, origin, Default::default(), &file);
    let (backup, ()) = tokio::join!(backup, group.until_another_leads(leader));
    backup.unwrap();
    group.client.put(20, 100).await;
    group.heal(leader);
    group.verify().await;
}

#[tokio::test]
async fn a_leader_whose_main_tasks_are_blocked_is_replaced_although_it_still_answers_its_group() {
    let mut group = Group::of(3).await;
    let leader = group.leader().await;
    let peer = group.client.net.peer(&crate::group::name(leader));
    // The reply may be caught in the freeze.
    peer.call(&crate::member::Freeze, std::time::Duration::from_secs(5)).await.ok();
    group.until_another_leads(leader).await;
    group.kill(leader);
    group.client.put(20, 100).await;
    group.verify().await;
}

#[tokio::test]
async fn a_follower_whose_tables_cannot_sync_is_not_ready() {
    let group = Group::of(3).await;
    let follower = group.roles().await.1[0];
    group.inject(follower, Fault::StuckSync { only: Syncs::of("/tables") });
    group.client.put(20, 100).await;
    group.until_status(follower, "slow", "stuck_disk".into()).await;
    group.until_status(follower, "ready", false.into()).await;
    group.heal(follower);
    group.until_status(follower, "ready", true.into()).await;
    group.verify().await;
}

#[tokio::test]
async fn a_leader_is_elected_although_a_needed_voter_takes_over_a_second_to_sync() {
    let mut group = Group::of(3).await;
    let (leader, followers) = group.roles().await;
    // On both, so that neither can win with a vote that is quick.
    followers.iter().for_each(|member| group.inject(*member, slow_syncs(1_200)));
    group.kill(leader);
    group.until_another_leads(leader).await;
    group.client.put(5, 100).await;
}

#[tokio::test]
async fn members_that_are_all_300_ms_apart_elect_a_leader_and_commit() {
    let mut group = Group::of(3).await;
    (0..3).for_each(|member| group.inject(member, slow_link(75)));
    group.client.put(20, 100).await;
    let leader = group.leader().await;
    group.kill(leader);
    group.client.put(20, 100).await;
    group.verify().await;
}

/// The leader's probes wait behind the command, so its rivals' idle links seem quicker.
#[tokio::test]
async fn a_large_command_over_equally_narrow_links_does_not_depose_the_leader() {
    let group = Group::of(3).await;
    let cap = Fault::CappedLink { kbit_s: 4_000.try_into().unwrap() };
    (0..3).for_each(|member| group.inject(member, cap.clone()));
    let leader = group.leader().await;
    let term = async || group.client.look(leader).await.map(|seen| seen.term);
    let before = eventually("the leader to answer", term).await;
    let rises = async || term().await.filter(|term| *term > before);
    group.client.put(1, 100).await;
    // Each takes the links 25 s. The second goes straight to the leader.
    for is_aimed in [false, true] {
        is_aimed.then(|| group.client.aim_at(leader));
        tokio::select! {
            () = group.client.put(1, 4 << 20) => {}
            _ = eventually("another term", rises) => panic!("the large command deposed the leader"),
        }
    }
    assert_eq!(eventually("the leader to answer", term).await, before);
}

#[tokio::test]
async fn a_leader_whose_link_alone_is_too_narrow_for_its_load_is_replaced() {
    let group = Group::of(3).await;
    let leader = group.leader().await;
    group.inject(leader, Fault::CappedLink { kbit_s: 4_000.try_into().unwrap() });
    let load = async {
        loop {
            group.client.put(2, 1 << 20).await;
        }
    };
    tokio::select! {
        never = load => never,
        () = group.until_another_leads(leader) => {}
    }
    group.verify().await;
}

/// A probe waits for only part of one stop, which is too little to count against it.
#[tokio::test]
async fn a_leader_that_runs_for_only_a_part_of_each_tenth_of_a_second_is_replaced() {
    let group = Group::of(3).await;
    let leader = group.leader().await;
    let throttle = async {
        loop {
            for (signal, ms) in [("STOP", 65), ("CONT", 35)] {
                group.signal(leader, signal);
                tokio::time::sleep(std::time::Duration::from_millis(ms)).await;
            }
        }
    };
    tokio::select! {
        never = throttle => never,
        () = group.until_another_leads(leader) => {}
    }
    group.signal(leader, "CONT");
    group.client.put(20, 100).await;
    group.verify().await;
}
