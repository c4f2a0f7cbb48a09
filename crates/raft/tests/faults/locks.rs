//! No lock of a replica is held while another is awaited.

use crate::{
    group::{ATTEMPT, Group, name},
    member::BorrowStatus,
};

/// If it did, a reader of the status that then asked Raft anything would wait for itself.
#[tokio::test]
async fn raft_never_waits_for_a_reader_of_the_status() {
    let mut group = Group::of(3).await;
    let (leader, followers) = group.roles().await;
    group.client.net.peer(&name(followers[0])).call(&BorrowStatus, ATTEMPT).await.unwrap();
    // The status has to change now, and nothing commits without that member's Raft.
    group.kill(leader);
    group.client.aim_at(followers[1]);
    for _ in 0..10 {
        group.client.put(1, 100).await;
        tokio::time::sleep(ATTEMPT / 50).await;
    }
}
