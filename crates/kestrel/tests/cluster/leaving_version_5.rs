//! A chain of release 0.5.0 that was killed with blocks and holds in flight goes on from its
//! folders, its backup or its archive. That release wrote the fixture as `leaving_version_4` does.

use crate::{
    leaving_version_1::{assert_goes_on, assert_goes_on_past_a_fence, assert_goes_on_with_holds},
    leaving_version_2::start_on_archive,
    upgrading::{restore_everything, start_on_fixture},
};

const FIXTURE: &str = "0.5.0-in-flight";

#[tokio::test]
async fn the_folders_and_the_backup_of_release_0_5_open_whole() {
    let mut net = start_on_fixture(FIXTURE).await;
    // Whether they have lapsed depends on this machine's date. A restore drops them.
    assert_goes_on_with_holds(&net, true).await;
    restore_everything(&mut net).await;
    assert_goes_on(&net).await;
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn the_archive_of_release_0_5_brings_its_chain_back() {
    assert_goes_on_past_a_fence(&start_on_archive(FIXTURE).await).await;
}
