//! Marks that another program removes from under running replicas.

use std::fs;

use kestrel_raft::admin::mark_path;

use crate::group::{ATTEMPT, Group, eventually};

async fn until_reported(group: &Group, member: usize, words: &str) {
    let url = format!("http://{}/status", group.config(member).ops_listen);
    eventually(words, async || {
        let status: serde_json::Value = reqwest::get(&url).await.ok()?.json().await.ok()?;
        status["markProblem"].as_str()?.contains(words).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_deleted_mark_is_made_again_so_a_restart_beside_a_dead_replica_does_not_halt_the_group() {
    let mut group = Group::of(3).await;
    group.verify().await;
    let marks = [0, 1].map(|member| mark_path(&group.data(member)).unwrap());
    fs::remove_file(&marks[0]).unwrap();
    until_reported(&group, 0, "has made it again").await;

    // This one cannot be made again at first, since its name leads nowhere.
    let link = marks[1].with_extension("link");
    std::os::unix::fs::symlink(group.file("missing/mark"), &link).unwrap();
    fs::rename(link, &marks[1]).unwrap();
    until_reported(&group, 1, "cannot keep its mark").await;
    group.client.put(20, 100).await;
    fs::remove_file(&marks[1]).unwrap();
    until_reported(&group, 1, "has made it again").await;

    (0..3).rev().for_each(|member| group.kill(member));
    (0..2).for_each(|member| group.start(member));
    group.client.put(20, 100).await;
    group.verify().await;
}

/// Without its mark, the replica may be on an old disk, and may have committed entries with the dead
/// one. No rule that keeps those can go on here.
#[tokio::test]
async fn a_mark_that_is_deleted_during_a_restart_beside_a_dead_replica_halts_three_with_no_loss() {
    let mut group = without_a_mark_beside_a_dead_replica(3).await;
    let put = tokio::time::timeout(2 * ATTEMPT, group.client.put(1, 100));
    put.await.expect_err("a replica that cannot vouch for its disk made a quorum");
    group.start(2);
    group.client.put(20, 100).await;
    group.verify().await;
}

#[tokio::test]
async fn a_mark_that_is_deleted_during_a_restart_beside_a_dead_replica_does_not_halt_five() {
    let group = without_a_mark_beside_a_dead_replica(5).await;
    group.client.put(20, 100).await;
    group.verify().await;
}

async fn without_a_mark_beside_a_dead_replica(size: usize) -> Group {
    let mut group = Group::of(size).await;
    group.client.put(20, 100).await;
    group.verify().await;
    group.kill(2);
    group.kill(1);
    fs::remove_file(mark_path(&group.data(1)).unwrap()).unwrap();
    group.start(1);
    group
}
