//! Replacements that are interrupted, repeated, mistyped or run at once.

use std::{fs, time::Duration};

use kestrel_faults::{Fault, Syncs};
use kestrel_net::CallError;
use kestrel_protocol::{Call, Role};
use kestrel_raft::{
    Identity,
    admin::{self, Add, ListMembers, Remove, Replace, Replacing},
};
use tokio::time::{sleep, timeout};

use crate::{
    disks::files_named,
    group::{Group, copy_folder, eventually, name},
};

const LIMIT: Duration = Duration::from_secs(30);
/// Several times as long as a replica waits before it stands.
const ELECTIONS: Duration = Duration::from_secs(2);

impl Group {
    /// A group of `size` whose topology lists `spares` more, which have not started.
    async fn with_spares(size: usize, spares: usize) -> Self {
        let mut group = Self::lay_out(size + spares);
        let spares = group.cluster.topology.nodes.split_off(size);
        group.cluster.publish_topology();
        (0..size).for_each(|member| group.start(member));
        group.bootstrap(0, Identity::random(), None).await;
        group.verify().await;
        group.cluster.topology.nodes.extend(spares);
        group.cluster.publish_topology();
        group
    }

    async fn step(&self, old: usize, new: usize) -> Result<Replacing, CallError> {
        let replace = Replace { old: name(old), new: name(new) };
        self.client.net.group(Role::Log).call(&replace, LIMIT).await
    }

    /// Repeats the step until it gives `wanted`.
    async fn step_until(&self, old: usize, new: usize, wanted: Replacing) {
        let step = async || self.step(old, new).await.ok().filter(|at| *at == wanted);
        eventually(&format!("log-{new} to be {wanted:?}"), step).await;
    }

    async fn voters(&self) -> Vec<String> {
        let list = async || self.client.net.group(Role::Log).call(&ListMembers, LIMIT).await.ok();
        let members = eventually("the members", list).await.into_iter();
        members.filter(|member| member.voter).map(|member| member.name).collect()
    }

    /// Waits until this many memberships in a member's log name `new`. The first adds it, the second
    /// is the joint one, and the third ends the change.
    async fn until_named(&self, member: usize, new: usize, times: usize) {
        let (file, name) = (files_named(self, member, ".wal").remove(0), name(new));
        let count =
            |log: Vec<u8>| log.windows(name.len()).filter(|it| *it == name.as_bytes()).count();
        let is_named = async || (count(fs::read(&file).unwrap()) >= times).then_some(());
        eventually("a change of members", is_named).await;
    }

    fn delay_links(&self, member: usize, delay_ms: u64) {
        self.inject(member, Fault::SlowLink { delay_ms, except: ["test".to_owned()].into() });
    }
}

#[tokio::test]
async fn a_newcomer_with_a_former_members_name_does_not_elect_itself_on_the_first_membership() {
    let mut group = Group::with_spares(1, 1).await;
    group.client.put(600, 1_000).await;
    group.start(1);
    group.step_until(0, 1, Replacing::Done).await;
    group.kill(0);
    group.client.put(10, 100).await;
    group.wipe(0);

    // The leader sends a few entries, and waits for their sync before it sends the rest.
    group.inject(0, Fault::StuckSync { only: Syncs::of(".wal") });
    group.start(0);
    group.step_until(1, 0, Replacing::CatchingUp).await;
    let has_entries = |file: &std::path::PathBuf| file.metadata().is_ok_and(|it| it.len() > 0);
    let first_file = group.data(0).join(format!("raft/wal/{:020}.wal", 0));
    eventually("the first entries", async || has_entries(&first_file).then_some(())).await;
    group.signal(1, "STOP");
    group.heal(0);
    for restarts in [false, true] {
        if restarts {
            group.kill(0);
            group.start(0);
        }
        eventually("the newcomer to start", async || group.client.look(0).await).await;
        sleep(ELECTIONS).await;
        assert!(!group.output(0).contains("history_lost"));
        assert!(group.client.try_put(0, ELECTIONS).await.is_err(), "the group has forked");
    }
    group.signal(1, "CONT");
    group.step_until(1, 0, Replacing::Done).await;
    group.kill(1);
    group.client.put(10, 100).await;
    group.verify().await;
}

#[tokio::test]
async fn a_group_resumes_after_a_power_cut_in_which_only_its_retiring_leader_has_the_last_change() {
    let mut group = Group::with_spares(1, 1).await;
    group.client.put(10, 100).await;
    group.start(1);
    eventually("the newcomer to start", async || group.client.look(1).await).await;
    group.delay_links(0, 300);
    let replacing = async {
        group.step_until(0, 1, Replacing::Done).await;
        std::future::pending().await
    };
    tokio::select! {
        () = replacing => {}
        () = group.until_named(0, 1, 3) => {}
    }
    (0..2).for_each(|member| group.kill(member));
    group.heal(0);
    for member in 0..2 {
        admin::erase_mark(&group.data(member)).unwrap();
        group.start(member);
    }
    eventually("the new member to serve", async || group.client.try_read(1).await.ok()).await;
    assert_eq!(group.voters().await, [name(1)]);
}

#[tokio::test]
async fn a_change_that_is_interrupted_half_way_is_finished_and_the_group_keeps_its_size() {
    let mut group = Group::with_spares(3, 1).await;
    group.start(3);
    (0..4).for_each(|member| group.delay_links(member, 75));
    let leader = group.leader().await;
    let old = (leader + 1) % 3;
    let replacing = async {
        group.step_until(old, 3, Replacing::Done).await;
        std::future::pending().await
    };
    tokio::select! {
        () = replacing => {}
        () = group.until_named(leader, 3, 2) => {}
    }
    let expected = Vec::from_iter((0..4).filter(|member| *member != old).map(name));
    eventually("three voters", async || (group.voters().await == expected).then_some(())).await;
}

#[tokio::test]
async fn a_newcomer_that_caught_up_once_and_then_died_gets_no_vote() {
    let mut group = Group::with_spares(1, 1).await;
    group.step_until(0, 1, Replacing::CatchingUp).await;
    group.start(1);
    let has_rejoined = async || {
        let members = group.client.net.group(Role::Log).call(&ListMembers, LIMIT).await.ok()?;
        members.get(1)?.rejoined.then_some(())
    };
    eventually("the newcomer to catch up", has_rejoined).await;
    group.kill(1);
    group.wipe(1);
    assert_eq!(group.step(0, 1).await, Ok(Replacing::CatchingUp));
    assert_eq!(group.voters().await, [name(0)]);

    group.start(1);
    group.step_until(0, 1, Replacing::Done).await;
    let mistyped = async || match group.step(9, 1).await {
        Ok(at) => panic!("a replacement of nobody is {at:?}"),
        Err(error) => matches!(error, CallError::Invalid(_)).then_some(()),
    };
    eventually("a refusal", mistyped).await;
}

#[tokio::test]
async fn two_replacements_at_once_take_turns() {
    let mut group = Group::with_spares(3, 2).await;
    (3..5).for_each(|member| group.start(member));
    let both = async {
        let mut open = vec![(0, 3), (1, 4)];
        while !open.is_empty() {
            let (old, new) = open.remove(0);
            if group.step(old, new).await != Ok(Replacing::Done) {
                open.push((old, new));
            }
        }
    };
    timeout(3 * LIMIT, both).await.expect("both replacements end");
    assert_eq!(group.voters().await, [2, 3, 4].map(name));
}

impl Group {
    async fn resize_until(&self, step: &impl Call<Reply = Replacing>, wanted: Replacing) {
        let group = self.client.net.group(Role::Log);
        let step = async || group.call(step, LIMIT).await.ok().filter(|at| *at == wanted);
        eventually(&format!("{wanted:?}"), step).await;
    }
}

#[tokio::test]
async fn growth_is_done_once_every_voter_has_heard_and_no_removal_halts_the_group() {
    let mut group = Group::with_spares(3, 1).await;
    let (leader, followers) = group.roles().await;
    let (add, [away, other]) =
        (Add { new: name(3), allow_unsafe: false }, [followers[0], followers[1]]);
    group.kill(away);
    group.start(3);
    group.resize_until(&add, Replacing::Unheard(vec![name(away)])).await;
    group.client.put(10, 100).await;
    group.start(away);
    group.resize_until(&add, Replacing::Done).await;

    let remove = |member| Remove { old: name(member), allow_unsafe: true };
    group.resize_until(&remove(leader), Replacing::Done).await;
    group.kill(leader);
    group.kill(away);
    group.resize_until(&remove(other), Replacing::TooFew(vec![name(away)])).await;
    group.client.put(10, 100).await;
    assert_eq!(group.voters().await.len(), 3);
    group.resize_until(&remove(away), Replacing::Done).await;
    group.verify().await;
}

#[tokio::test]
async fn a_leader_that_is_to_be_removed_leaves_that_to_its_successor() {
    let group = Group::of(4).await;
    let leader = group.leader().await;
    let remove = Remove { old: name(leader), allow_unsafe: false };
    let step = group.client.net.peer(&name(leader)).call(&remove, LIMIT).await;
    assert_ne!(step, Ok(Replacing::Done));
    group.resize_until(&remove, Replacing::Done).await;
    assert_eq!(group.voters().await.len(), 3);
}

#[tokio::test]
async fn the_first_member_of_a_grown_group_does_not_go_on_alone_from_an_old_disk() {
    let (mut group, _) = grow_and_go_back_to_an_image().await;
    (1..3).for_each(|member| group.kill(member));
    // One that answers with more must hold it back as a silent one does.
    for member in 0..2 {
        group.start(member);
        eventually("it to start", async || group.client.look(member).await).await;
        sleep(ELECTIONS).await;
        assert!(group.client.try_put(0, ELECTIONS).await.is_err(), "the group has forked");
    }
    group.start(2);
    group.client.put(10, 100).await;
    group.verify().await;
}

/// Grows a group from one voter to three, puts the first back on its old disk, and returns its old topology.
async fn grow_and_go_back_to_an_image() -> (Group, kestrel_net::Topology) {
    let mut group = Group::with_spares(1, 2).await;
    group.client.put(10, 100).await;
    group.kill(0);
    copy_folder(&group.data(0), &group.file("old"));
    (0..3).for_each(|member| group.start(member));
    for new in [1, 2].map(name) {
        group.resize_until(&Add { new, allow_unsafe: true }, Replacing::Done).await;
    }
    group.client.put(10, 100).await;
    group.verify().await;
    group.kill(0);
    group.wipe(0);
    fs::rename(group.file("old"), group.data(0)).unwrap();
    admin::erase_mark(&group.data(0)).unwrap();
    let mut topology = group.cluster.topology.clone();
    topology.nodes.truncate(1);
    (group, topology)
}

#[tokio::test]
async fn newer_members_stop_a_first_member_that_is_back_on_an_image_of_its_host() {
    let (mut group, topology) = grow_and_go_back_to_an_image().await;
    (1..3).for_each(|member| group.signal(member, "STOP"));
    group.start_with_topology(0, &topology);
    eventually("it to lead", async || group.client.look(0).await.filter(|it| it.leading)).await;
    (1..3).for_each(|member| group.signal(member, "CONT"));
    assert!(group.stopped(0).await.contains("the current topology"));
    group.client.put(10, 100).await;
    group.verify().await;
}

/// Otherwise two leaders that are both being replaced hand the lead back and forth.
#[tokio::test]
async fn a_new_leader_keeps_the_newcomer_of_the_last() {
    let mut group = Group::with_spares(3, 2).await;
    group.step_until(0, 3, Replacing::CatchingUp).await;
    (0..3).for_each(|member| group.kill(member));
    (0..3).for_each(|member| group.start(member));
    let step = async || group.step(1, 4).await.ok().filter(|at| *at != Replacing::Changing);
    assert_eq!(eventually("a step", step).await, Replacing::Behind(name(3)));
    group.start(4);
    group.step_until(1, 4, Replacing::Done).await;
}

#[tokio::test]
async fn a_newcomer_that_leaves_the_topology_leaves_the_group() {
    let mut group = Group::with_spares(3, 1).await;
    group.step_until(0, 3, Replacing::CatchingUp).await;
    group.cluster.topology.nodes.pop();
    group.cluster.publish_topology();
    let list = async || group.client.net.group(Role::Log).call(&ListMembers, LIMIT).await.ok();
    eventually("three members", async || list().await.filter(|it| it.len() == 3)).await;
}

#[tokio::test]
async fn a_newcomer_gets_no_vote_while_a_running_voter_has_an_old_topology() {
    let mut group = Group::with_spares(3, 1).await;
    let (_, followers) = group.roles().await;
    let (stale, old, current) = (followers[0], followers[1], group.cluster.topology.clone());
    group.start(3);
    group.step_until(old, 3, Replacing::CatchingUp).await;
    let mut earlier = current.clone();
    earlier.nodes.pop();
    for (topology, reached) in [(earlier, Replacing::Unlisted), (current, Replacing::Done)] {
        group.kill(stale);
        group.start_with_topology(stale, &topology);
        eventually("it to rejoin", async || group.client.try_read(stale).await.ok()).await;
        let is_an_end = |at: &Replacing| matches!(at, Replacing::Unlisted | Replacing::Done);
        let step = async || group.step(old, 3).await.ok().filter(is_an_end);
        assert_eq!(eventually("a step", step).await, reached);
    }
}
