//! An order for a forced recovery that is used too late.

use std::time::Duration;

use kestrel_raft::admin;

use crate::{group::Group, member::Numbering};

#[tokio::test]
async fn an_order_to_force_a_recovery_lapses_once_the_group_has_gone_on_without_it() {
    let mut group = Group::of(3).await;
    group.client.put(10, 100).await;
    group.verify().await;
    (0..3).for_each(|member| group.kill(member));
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    (1..3).for_each(|member| group.start(member));
    for _ in 0..7 {
        group.client.put(10, 100).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    group.start(0);
    group.verify().await;
    assert!(group.output(0).contains("has lapsed"));
}
