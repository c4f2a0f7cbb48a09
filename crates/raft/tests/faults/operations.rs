//! Replacing a member, backing up and restoring, and recovering by force.

use std::time::Duration;

use kestrel_faults::Fault;
use kestrel_net::CallError;
use kestrel_protocol::{BlockHash, Role};
use kestrel_raft::{
    Identity,
    admin::{self, AdminError, Contents, ListMembers, Origin, Replace, Replacing},
};

use crate::{
    group::{Group, eventually, name},
    member::{BALLAST_BYTES, COUNTERS, Numbering},
};

const ORIGIN: Origin = Origin { role: Role::Log, genesis: BlockHash::repeat_byte(2) };
const LIMIT: Duration = Duration::from_secs(30);

#[tokio::test]
async fn a_leader_is_replaced_under_load() {
    let mut group = Group::lay_out(4);
    let newcomer = group.cluster.topology.nodes.pop().unwrap();
    group.cluster.publish_topology();
    (0..3).for_each(|member| group.start(member));
    group.bootstrap(0, Identity::random(), None).await;
    group.verify().await;
    let (old, others) = group.roles().await;
    let log = group.client.net.group(Role::Log);
    let replace = Replace { old: name(old), new: name(3) };
    assert_eq!(log.call(&replace, LIMIT).await, Ok(Replacing::Unlisted));
    let with_a_member = Replace { new: name(others[0]), ..replace.clone() };
    assert!(matches!(log.call(&with_a_member, LIMIT).await, Err(CallError::Invalid(_))));

    group.cluster.topology.nodes.push(newcomer);
    group.cluster.publish_topology();
    group.start(3);
    let done = async || log.call(&replace, LIMIT).await.ok().filter(|at| *at == Replacing::Done);
    tokio::join!(group.client.put(3000, 100), eventually("the replacement", done));
    let members = log.call(&ListMembers, LIMIT).await.unwrap();
    let voters: Vec<_> = members.into_iter().map(|member| (member.name, member.voter)).collect();
    assert_eq!(voters, [others[0], others[1], 3].map(|member| (name(member), true)));

    // The newcomer's vote counts: the group works with it and one of the first members.
    group.kill(old);
    group.kill(others[0]);
    group.client.put(10, 100).await;
    group.verify().await;
}

/// Every frame that is left still has the right checksum.
fn without_a_chunk(file: &[u8]) -> Vec<u8> {
    let frame_end = |start: usize| {
        start + 8 + u32::from_be_bytes(*file[start..].first_chunk().unwrap()) as usize
    };
    let chunk = (0..3).fold("kestrel backup\n".len(), |start, _| frame_end(start));
    [&file[..chunk], &file[frame_end(chunk)..]].concat()
}

#[tokio::test]
async fn a_backup_restores_a_group_that_lost_every_disk() {
    let mut group = Group::of(3).await;
    group.client.put(300, 10_000).await;
    let file = group.file("log.backup");
    admin::backup::<Numbering>(&group.client.net, ORIGIN, Default::default(), &file).await.unwrap();
    let contents = Contents::read::<Numbering>(&file, ORIGIN, COUNTERS).unwrap();
    let backup = contents.pair_with(&contents).unwrap();
    (0..3).for_each(|member| group.kill(member));
    let restore =
        |origin| admin::restore::<Numbering>(&file, (origin, backup), &name(1), &group.data(1));
    assert!(matches!(restore(ORIGIN), Err(AdminError::NotEmpty(_))));
    (0..3).for_each(|member| group.wipe(member));

    let other_chain = Origin { genesis: BlockHash::ZERO, ..ORIGIN };
    assert!(matches!(restore(other_chain), Err(AdminError::Backup { .. })));
    let whole = std::fs::read(&file).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for damaged in [&flipped, &whole[..whole.len() - 1], &without_a_chunk(&whole)] {
        std::fs::write(&file, damaged).unwrap();
        assert!(matches!(restore(ORIGIN), Err(AdminError::Backup { .. })));
    }
    std::fs::write(&file, whole).unwrap();
    restore(ORIGIN).unwrap();

    (0..3).for_each(|member| group.start(member));
    group.bootstrap(1, Identity { generation: 1, ..backup.of }, Some(backup)).await;
    group.client.put(10, 100).await;
    group.verify().await;
}

#[tokio::test]
async fn a_group_that_lost_two_disks_of_three_waits_to_be_forced() {
    let mut group = Group::of(3).await;
    group.client.put(200, 100).await;
    group.verify().await;
    (0..3).for_each(|member| group.kill(member));
    (1..3).for_each(|member| group.wipe(member));
    (0..3).for_each(|member| group.start(member));
    assert!(group.halts().await);
    assert!(group.client.try_read(0).await.is_err());

    group.kill(0);
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    group.start(0);
    group.client.put(10, 100).await;
    group.verify().await;
}

#[tokio::test]
async fn after_forced_recovery_killed_members_that_were_further_on_take_the_survivors_history() {
    // Their marks survive, and name entries that the survivor lacks.
    members_that_were_further_on_take_the_survivors_history(Group::kill).await;
}

#[tokio::test]
async fn after_forced_recovery_members_that_lost_power_further_on_take_the_survivors_history() {
    members_that_were_further_on_take_the_survivors_history(|group, member| {
        group.cut_power(member);
        admin::erase_mark(&group.data(member)).unwrap();
    })
    .await;
}

async fn members_that_were_further_on_take_the_survivors_history(stop: fn(&mut Group, usize)) {
    let mut group = Group::of(3).await;
    group.client.put(50, 100).await;
    group.verify().await;
    group.kill(0);
    let kept = group.client.acknowledged.lock().clone();
    group.client.put(50, 100).await;
    (1..3).for_each(|member| stop(&mut group, member));
    let holding = |member| admin::survivor::<Numbering>(&group.data(member)).unwrap().holding;
    assert!(holding(0) < holding(1).max(holding(2)));

    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    *group.client.acknowledged.lock() = kept;
    (1..3).for_each(|member| group.wipe(member));
    (0..3).for_each(|member| group.start(member));
    group.client.put(10, 100).await;
    group.verify().await;
    assert_eq!(group.client.try_read(2).await.unwrap().len(), 60);
}

#[tokio::test]
async fn disks_that_turn_up_after_a_forced_recovery_keep_what_it_gave_up() {
    disks_turn_up_after(1).await;
}

#[tokio::test]
async fn disks_that_turn_up_after_two_forced_recoveries_keep_what_the_first_gave_up() {
    disks_turn_up_after(2).await;
}

async fn disks_turn_up_after(recoveries: usize) {
    let mut group = Group::of(3).await;
    group.client.put(5, 100).await;
    group.verify().await;
    group.kill(0);
    let kept = group.client.acknowledged.lock().clone();
    group.client.put(5, 100).await;
    group.verify().await;
    let all = std::mem::replace(&mut *group.client.acknowledged.lock(), kept);
    let lost = |group: &Group, member: usize| group.file(&format!("lost-{member}"));
    for member in 1..3 {
        group.cut_power_at_once(member);
        std::fs::rename(group.data(member), lost(&group, member)).unwrap();
    }
    for earlier in 0..recoveries {
        group.running().into_iter().for_each(|member| group.kill(member));
        admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
        (1..3).filter(|_| earlier > 0).for_each(|member| group.wipe(member));
        (0..3).for_each(|member| group.start(member));
        group.verify().await;
        group.client.put(1, 100).await;
        group.verify().await;
    }

    for member in 1..3 {
        group.cut_power(member);
        group.wipe(member);
        std::fs::rename(lost(&group, member), group.data(member)).unwrap();
    }
    (1..3).for_each(|member| group.start(member));
    for member in 1..3 {
        assert!(group.stopped(member).await.contains("another disk took its place"));
    }

    group.kill(0);
    admin::force_recovery::<Numbering>(&group.data(1)).unwrap();
    [0, 2].into_iter().for_each(|member| group.wipe(member));
    *group.client.acknowledged.lock() = all;
    (0..3).for_each(|member| group.start(member));
    group.verify().await;
}

#[tokio::test]
async fn a_member_of_another_group_is_refused_by_name_and_counts_for_nothing() {
    let mut group = Group::lay_out(3);
    group.start(2);
    group.bootstrap(2, Identity::random(), None).await;
    group.kill(2);
    let stray = group.file("stray");
    std::fs::rename(group.data(2), &stray).unwrap();
    (0..3).for_each(|member| group.start(member));
    group.bootstrap(0, Identity::random(), None).await;
    group.client.put(50, 100).await;
    group.verify().await;

    group.kill(2);
    group.wipe(2);
    std::fs::rename(stray, group.data(2)).unwrap();
    group.start(2);
    for member in [0, 2] {
        let refusal = format!("but log-{member} holds generation 0 of group");
        eventually("a refusal", async || group.output(member).contains(&refusal).then_some(()))
            .await;
    }
    group.client.put(50, 100).await;
    assert!(group.client.try_read(2).await.is_err());
    group.kill(2);
    group.verify().await;
}

#[tokio::test]
async fn a_backup_outlasts_a_power_cut() {
    let group = Group::of(1).await;
    let (folder, injector) = (group.file("backups"), kestrel_faults::Injector::default());
    std::fs::create_dir(&folder).unwrap();
    let machine = injector.catch_syncs(&folder, &group.file("record")).unwrap();
    let file = folder.join("log.backup");
    admin::backup::<Numbering>(&group.client.net, ORIGIN, Default::default(), &file).await.unwrap();
    machine.cut_power().unwrap();
    Contents::read::<Numbering>(&file, ORIGIN, COUNTERS).unwrap();
}

#[tokio::test]
async fn a_backup_goes_on_from_another_replica_when_its_source_dies() {
    let mut group = Group::of(3).await;
    group.client.put(4, BALLAST_BYTES).await;
    // The first replica is asked first, and would take five minutes.
    group.inject(0, Fault::CappedLink { kbit_s: 100.try_into().unwrap() });
    let (net, file) = (group.client.net.clone(), group.file("log.backup"));
    let backup = admin::backup::<Numbering>(&net, ORIGIN, Default::default(), &file);
    let (backup, ()) = tokio::join!(backup, async {
        eventually("the copy to begin", async || file.exists().then_some(())).await;
        group.kill(0);
    });
    backup.expect("the backup died with its source");
    Contents::read::<Numbering>(&file, ORIGIN, COUNTERS).unwrap();
}
