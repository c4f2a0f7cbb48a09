//! Members that an operator has given up, and that come back.

use std::fs;

use kestrel_node::config::Config;
use kestrel_raft::admin;

use crate::{
    group::{Group, name},
    member::Numbering,
};

#[tokio::test]
async fn a_majority_that_was_given_up_stops_when_it_returns_with_its_old_topology() {
    let mut group = Group::of(3).await;
    group.client.put(10, 100).await;
    group.verify().await;
    (0..3).for_each(|member| group.kill(member));
    let topology = group.file("old-topology.json");
    fs::copy(group.config(0).topology, &topology).unwrap();
    for member in 1..3 {
        let config = Config { topology: topology.clone(), ..group.config(member) };
        let path = group.file(&format!("{}.toml", name(member)));
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    }
    let given_up = group.cluster.topology.nodes.split_off(1);
    group.cluster.publish_topology();
    group.cluster.topology.nodes.extend(given_up);
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    group.start(0);
    group.verify().await;

    (1..3).for_each(|member| group.start(member));
    for member in 1..3 {
        assert!(group.stopped(member).await.contains("superseded"));
    }
    group.client.put(10, 100).await;
    group.verify().await;
}
