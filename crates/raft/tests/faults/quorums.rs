//! The bad-disk rule: who counts after a restart, a reboot or a change of disk.

use std::{fs, time::Duration};

use kestrel_faults::{Fault, Syncs};
use kestrel_protocol::Role;
use kestrel_raft::admin::{self, GroupSurvey, Inspection};

use crate::{
    disks::{files_named, outrun_every_log, outrun_the_log},
    group::{Group, copy_folder, eventually},
    member::Numbering,
};

impl Group {
    /// Copies a member's folder while it is stopped.
    async fn keep_old_disk(&mut self, member: usize) {
        self.kill(member);
        copy_folder(&self.data(member), &self.file(&format!("old-{member}")));
        self.start(member);
        self.verify().await;
    }

    /// Swaps a stopped member's folder with the one that was kept.
    fn swap_disks(&self, member: usize) {
        let (data, kept, aside) =
            (self.data(member), self.file(&format!("old-{member}")), self.file("aside"));
        for (from, to) in [(&data, &aside), (&kept, &data), (&aside, &kept)] {
            fs::rename(from, to).unwrap();
        }
    }

    /// Waits until the running members have twice each given up on an answer that had no quorum.
    /// False if one of them comes to lead instead.
    pub async fn halts(&self) -> bool {
        const GIVEN_UP: &str = "kestrel_raft_answers_without_quorum_total";
        let given_up = async || {
            let each = self.running().into_iter().map(|member| self.counter(member, GIVEN_UP));
            futures::future::join_all(each).await.into_iter().sum::<u64>()
        };
        for member in self.running() {
            eventually("a member to start", async || self.client.look(member).await).await;
        }
        let enough = given_up().await + 2 * self.running().len() as u64;
        let outcome = async || {
            let has_given_up = given_up().await >= enough;
            for member in self.running() {
                if self.client.try_put(member, Duration::from_millis(200)).await.is_ok() {
                    return Some(false);
                }
            }
            has_given_up.then_some(true)
        };
        eventually("a halt or a leader", outcome).await
    }

    async fn inspect(&self, member: usize) -> Option<Inspection> {
        GroupSurvey::take(&self.client.net, Role::Log).await.0.swap_remove(member).1
    }

    pub async fn last_index(&self, member: usize) -> u64 {
        eventually("a member's log", async || self.inspect(member).await?.last()).await.index
    }

    async fn go_on(&self) {
        let survey = GroupSurvey::take(&self.client.net, Role::Log).await;
        assert!(survey.can_go_on() && !survey.is_running());
        survey.go_on(&self.client.net, kestrel_net::unix_ms() / 1000).await.unwrap();
    }
}

/// Has entries acknowledged that only the leader and `count` followers hold, with old disks kept of
/// them all. Returns those members, the leader first, and the others, which are stopped.
async fn entries_on_only(group: &mut Group, count: usize) -> (Vec<usize>, Vec<usize>) {
    group.client.put(50, 100).await;
    for member in group.running() {
        group.keep_old_disk(member).await;
    }
    let (leader, mut holders) = group.roles().await;
    let behind = holders.split_off(count);
    behind.iter().for_each(|member| group.kill(*member));
    group.client.put(200, 100).await;
    holders.insert(0, leader);
    (holders, behind)
}

#[derive(Clone, Copy)]
enum Disk {
    Empty,
    Old,
}

/// The followers that hold the entries forget them, and the only other copy is away.
async fn the_only_copy_is_away(disks: &[Disk], reboot: bool) {
    let mut group = Group::of(2 * disks.len() + 1).await;
    let (holders, behind) = entries_on_only(&mut group, disks.len()).await;
    holders.iter().for_each(|member| group.kill(*member));
    for (&member, disk) in holders[1..].iter().zip(disks) {
        if reboot {
            group.cut_power(member);
        }
        match disk {
            Disk::Empty => group.wipe(member),
            Disk::Old => group.swap_disks(member),
        }
    }
    holders[1..].iter().chain(&behind).for_each(|member| group.start(*member));
    let halted = group.halts().await;
    group.start(holders[0]);
    group.verify().await;
    assert!(halted);
}

#[tokio::test]
async fn an_empty_disk_of_three_does_not_outvote_the_only_copy() {
    the_only_copy_is_away(&[Disk::Empty], false).await;
}

#[tokio::test]
async fn an_old_disk_of_three_does_not_outvote_the_only_copy() {
    the_only_copy_is_away(&[Disk::Old], false).await;
}

#[tokio::test]
async fn an_old_and_an_empty_disk_of_five_do_not_outvote_the_only_copy() {
    the_only_copy_is_away(&[Disk::Old, Disk::Empty], false).await;
}

#[tokio::test]
async fn two_old_disks_of_five_do_not_outvote_the_only_copy_after_a_reboot() {
    the_only_copy_is_away(&[Disk::Old, Disk::Old], true).await;
}

#[tokio::test]
async fn two_half_refilled_disks_of_five_do_not_outvote_the_only_copy() {
    let mut group = Group::of(5).await;
    let (holders, behind) = entries_on_only(&mut group, 2).await;
    holders[1..].iter().for_each(|member| group.kill(*member));
    for &member in &holders[1..] {
        group.wipe(member);
        // The leader sends a few entries, and waits for their sync before it sends the rest.
        group.inject(member, Fault::SlowSync { delay_ms: 400, only: Syncs::of("wal") });
        group.start(member);
        eventually("a refill to begin", async || group.inspect(member).await?.last()).await;
        group.cut_off(member);
        group.kill(member);
        group.heal(member);
    }
    group.cut_off(holders[0]);
    holders[1..].iter().chain(&behind).for_each(|member| group.start(*member));
    let halted = group.halts().await;
    group.heal(holders[0]);
    group.verify().await;
    assert!(halted);
}

#[tokio::test]
async fn a_rebooted_replicas_acknowledgement_commits_nothing() {
    let mut group = Group::of(3).await;
    let (_, followers) = group.roles().await;
    group.kill(followers[0]);
    group.cut_power(followers[1]);
    group.start(followers[1]);
    assert!(group.halts().await);
    group.start(followers[0]);
    group.verify().await;
}

async fn all_restart_and_wait_for_the_roll_call(stop: fn(&mut Group, usize)) {
    let mut group = Group::of(3).await;
    group.client.put(50, 100).await;
    for member in 0..3 {
        stop(&mut group, member);
        let calls = ["/raft/RollCall".to_owned()].into();
        group.inject(member, Fault::DropReplies { calls, share: 1.0 });
    }
    (0..3).for_each(|member| group.start(member));
    assert!(group.halts().await);
    (0..3).for_each(|member| group.heal(member));
    group.verify().await;
}

#[tokio::test]
async fn after_a_power_cut_every_vote_is_not_enough_without_the_roll_call() {
    all_restart_and_wait_for_the_roll_call(Group::cut_power).await;
}

#[tokio::test]
async fn votes_that_rest_on_marks_are_not_enough_without_the_roll_call() {
    all_restart_and_wait_for_the_roll_call(Group::kill).await;
}

#[tokio::test]
async fn with_two_of_five_lost_any_process_may_restart_under_load() {
    let mut group = Group::of(5).await;
    let (client, (leader, followers)) = (group.client.clone(), group.roles().await);
    [leader, followers[0]].into_iter().for_each(|member| group.kill(member));
    let restarts = async {
        for restarted in [&followers[1..2], &followers[2..], &followers[1..]] {
            client.put(50, 100).await;
            restarted.iter().for_each(|member| group.kill(*member));
            restarted.iter().for_each(|member| group.start(*member));
        }
    };
    tokio::join!(client.put(2000, 100), restarts);
    group.verify().await;
}

#[tokio::test]
async fn a_disk_that_was_away_while_the_replica_ran_does_not_vouch() {
    let mut group = Group::of(3).await;
    group.keep_old_disk(0).await;
    group.client.put(50, 100).await;
    group.verify().await;
    (0..3).for_each(|member| group.kill(member));
    // First the old disk, and then again the one that matches the mark.
    for _ in 0..2 {
        group.swap_disks(0);
        group.start(0);
        assert!(!eventually("it to start", async || group.inspect(0).await).await.vouches);
        group.kill(0);
    }
}

/// `count` followers move to other hosts, and hold entries there that only the leader has too. Then
/// they return to the disks and the marks that they left, which match.
async fn marks_that_were_left_behind_do_not_outvote_the_only_copy(count: usize) {
    let mut group = Group::of(2 * count + 1).await;
    let (_, mut movers) = group.roles().await;
    let behind = movers.split_off(count);
    let mut left = Vec::new();
    for &member in &movers {
        group.kill(member);
        copy_folder(&group.data(member), &group.file(&format!("old-{member}")));
        let mark = admin::mark_path(&group.data(member)).unwrap();
        left.push((member, fs::read(&mark).unwrap(), mark));
        admin::erase_mark(&group.data(member)).unwrap();
        group.start(member);
        group.verify().await;
    }
    behind.iter().for_each(|member| group.kill(*member));
    group.client.put(200, 100).await;
    let holders = group.running();
    holders.iter().for_each(|member| group.kill(*member));
    for (member, mark, path) in left {
        group.swap_disks(member);
        fs::write(path, mark).unwrap();
    }
    movers.iter().chain(&behind).for_each(|member| group.start(*member));
    let halted = group.halts().await;
    group.start(holders.into_iter().find(|member| !movers.contains(member)).unwrap());
    group.verify().await;
    assert!(halted);
    // Their marks count again.
    behind.iter().for_each(|member| group.kill(*member));
    movers.iter().for_each(|member| group.kill(*member));
    movers.iter().for_each(|member| group.start(*member));
    group.verify().await;
}

#[tokio::test]
async fn a_replica_that_moves_to_another_host_and_back_does_not_vouch_for_its_old_disk() {
    marks_that_were_left_behind_do_not_outvote_the_only_copy(1).await;
}

#[tokio::test]
async fn two_of_five_that_move_to_other_hosts_and_back_do_not_vouch_for_their_old_disks() {
    marks_that_were_left_behind_do_not_outvote_the_only_copy(2).await;
}

#[tokio::test]
async fn after_a_power_cut_that_one_does_not_return_from_an_operator_lets_the_rest_go_on() {
    let mut group = Group::of(5).await;
    let (holders, behind) = entries_on_only(&mut group, 2).await;
    (0..5).for_each(|member| group.cut_power(member));
    holders[1..].iter().chain(&behind).for_each(|member| group.start(*member));
    assert!(group.halts().await);
    group.go_on().await;
    group.client.put(10, 100).await;
    group.verify().await;
    group.start(holders[0]);
    group.verify().await;
}

#[tokio::test]
async fn three_bad_disks_of_five_halt_the_group_although_all_five_answer() {
    let mut group = Group::of(5).await;
    let (holders, behind) = entries_on_only(&mut group, 2).await;
    for &member in &holders {
        group.kill(member);
        group.swap_disks(member);
    }
    holders.iter().chain(&behind).for_each(|member| group.start(*member));
    assert!(group.halts().await);
    // One disk that comes back leaves two bad ones.
    group.kill(holders[0]);
    group.swap_disks(holders[0]);
    group.start(holders[0]);
    group.verify().await;
}

/// Three rebooted machines on old disks, which nobody present can detect. Then a true disk returns.
async fn a_true_disk_returns(after_compaction: bool) {
    let mut group = Group::of(5).await;
    let (holders, behind) = entries_on_only(&mut group, 2).await;
    let witness = holders[0];
    outrun_the_log(&group, witness).await;
    let true_end = group.last_index(witness).await;
    for &member in &holders {
        group.cut_power(member);
        group.swap_disks(member);
    }
    let true_history = std::mem::take(&mut *group.client.acknowledged.lock());
    holders.iter().chain(&behind).for_each(|member| group.start(*member));
    group.verify().await;
    group.kill(witness);
    if after_compaction {
        while group.last_index(behind[0]).await < 3 * true_end {
            group.client.put(1, 10).await;
        }
        outrun_every_log(&group).await;
        // This leader remembers how far the witness had got, and a heartbeat would give that away.
        let leader = group.leader().await;
        group.kill(leader);
        group.start(leader);
        group.verify().await;
    }
    group.swap_disks(witness);
    let tables = files_named(&group, witness, "/tables-");
    for starts in 1..=2 {
        group.start(witness);
        let output = group.stopped(witness).await;
        assert_eq!(output.matches("stopped with the alarm history_lost").count(), starts);
    }
    assert_eq!(group.output(witness).contains("copied the tables"), after_compaction);
    assert!(tables.iter().any(|file| file.exists()), "the evidence is gone");
    group.verify().await;

    // The operator takes the witness's history after all.
    group.running().into_iter().for_each(|member| group.kill(member));
    admin::force_recovery::<Numbering>(&group.data(witness)).unwrap();
    *group.client.acknowledged.lock() = true_history;
    holders[1..].iter().chain(&behind).for_each(|member| group.wipe(*member));
    holders.iter().chain(&behind).for_each(|member| group.start(*member));
    eventually("the witness to serve", async || group.client.try_read(witness).await.ok()).await;
    group.verify().await;
}

#[tokio::test]
async fn a_replica_that_the_leader_contradicts_stops_with_an_alarm() {
    a_true_disk_returns(false).await;
}

#[tokio::test]
async fn a_replica_that_a_copy_contradicts_stops_and_keeps_its_tables() {
    a_true_disk_returns(true).await;
}

#[tokio::test]
async fn a_groups_only_replica_stops_with_an_alarm_on_an_old_disk() {
    let mut group = Group::of(1).await;
    group.keep_old_disk(0).await;
    group.client.put(10, 100).await;
    group.kill(0);
    group.swap_disks(0);
    group.start(0);
    assert!(group.stopped(0).await.contains("history_lost"));
    group.swap_disks(0);
    group.start(0);
    group.verify().await;
}
