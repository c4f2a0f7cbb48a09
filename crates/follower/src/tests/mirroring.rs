//! One verifier copies another's checkpoints.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use kestrel_net::CallError;

use super::History;
use super::cluster::{Cluster, OPTIONS, store};
use crate::{Mirror, share_checkpoints, store};

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_replaces_the_nodes_own_files_only_when_it_is_whole() {
    let cluster = Cluster::new(History::new(0)).await;
    let (twin, standby) = (cluster.open("twin").await, cluster.open("standby").await);
    store(&twin, &cluster.history(), 5);
    store(&standby, &cluster.history(), 2);
    fs::write(store::folder(&twin).join(".tmp-half-written"), "").unwrap();
    let names = || {
        let paths = store::list(&store::folder(&standby)).unwrap();
        Vec::from_iter(paths.iter().map(|path| path.file_name().unwrap().to_owned()))
    };
    let (mirror, source) = (Mirror::new(&standby), standby.net.peer("twin"));

    // The twin lists its files, and then refuses to send them.
    let calls = Arc::new(AtomicU32::new(0));
    share_checkpoints(&twin, move |_| match calls.fetch_add(1, Relaxed) {
        1 => Err(CallError::Denied("not now".into())),
        _ => Ok(()),
    });
    assert!(mirror.copy(&source).await.is_err());
    assert_eq!(names(), ["00000000000000000002.delta"]);

    mirror.copy(&source).await.unwrap();
    assert_eq!(names(), ["00000000000000000005.delta"]);
    assert_eq!(cluster.catch_up(&standby, OPTIONS).await.0, 5);
}

#[test]
fn no_path_is_a_checkpoints_name() {
    let names = ["07.delta", "../07.delta", "/07.image", "keys.json", "07.delta/.."];
    assert_eq!(names.map(store::is_checkpoint), [true, false, false, false, false]);
}
