//! Who votes in a group that has just been started.

use kestrel_protocol::Role;
use kestrel_raft::admin::{self, ListMembers};

use crate::group::{ATTEMPT, Group, eventually, name};

/// The replicas' topology gains a node as it does when `kestrel init` runs just after the bootstrap.
#[tokio::test]
async fn a_replica_that_the_operators_command_did_not_see_gets_no_vote() {
    let mut group = Group::lay_out(4);
    (0..3).for_each(|member| group.start(member));
    group.cluster.topology.nodes.truncate(3);
    admin::bootstrap_for_test(&group.cluster, &name(0)).await;
    let list = async || group.client.net.group(Role::Log).call(&ListMembers, ATTEMPT).await.ok();
    let members = eventually("a leader", list).await;
    assert_eq!(members.iter().filter(|member| member.voter).count(), 3);
}
