//! An empty place becomes a store only at an operator's word, whatever the order of the steps.

use kestrel_net::checked;

use super::*;
use crate::archiving::files_under;

#[tokio::test]
async fn a_restore_that_has_never_served_needs_old_hosts_off_with_no_store_or_an_empty_one() {
    let (mut old, mut new) = start_with_spare_hosts(&[]).await;
    for name in REPLICAS {
        new.kill(name).await;
        restart_on_the_mount(&mut new, name);
    }
    new.run(&["bootstrap", "--last-generation", "0"]).await.succeeded();
    let assert_is_refused = async |need| {
        for name in REPLICAS {
            until_it_needs(&new, name, need).await;
        }
        let asks_for_the_flag = async || {
            let ran = new.run(&["replica", "confirm-epoch"]).await;
            assert_eq!(ran.code, Some(1), "{ran:?}");
            (ran.stdout.matches("--old-hosts-off").count() == REPLICAS.len()).then_some(())
        };
        eventually("both groups to refuse", asks_for_the_flag).await;
        assert_serves_nobody(&new, RESTORE_LOSS).await;
    };
    assert_is_refused("archive").await;
    mount_an_empty_folder(&new);
    assert_is_refused("operator").await;
    until_it_transfers(&old).await;

    old.stop().await;
    let serves = async || {
        new.run(&["replica", "confirm-epoch", "--old-hosts-off"]).await;
        reads(&new).await.then_some(())
    };
    eventually("a read", serves).await;
}

#[tokio::test]
async fn an_upload_to_an_unmounted_folder_does_not_count_for_a_change_of_key() {
    let net = start_on_a_mount(&[], &REPLICAS).await;
    mount_an_empty_folder(&net);
    net.run(&["operator", "rotate-key", "ledger"]).await.failed_naming(&["not_archived"]);
}

/// A later takeover would claim only in the real store, and never stop a lease from the other.
#[tokio::test]
async fn a_confirmation_makes_no_store_of_one_hosts_unmounted_folder() {
    let net = start_on_a_mount(&[], &["ledger-1"]).await;
    mount_an_empty_folder(&net);
    until_status_says(&net, 1, "has no record of this chain").await;
    let is_refused = async || {
        let ran = net.run(&["replica", "confirm-epoch"]).await;
        let mut written = files_under(&net.home().join("empty"));
        written.retain(|it| it.to_string_lossy().contains("/epochs/store-"));
        assert!(written.is_empty(), "{written:?} after {ran:?}");
        assert!(!ran.stdout.contains("ledger-1         confirmed"), "{ran:?}");
        ran.stdout.find("other replicas find the chain's")
    };
    eventually("a refusal", is_refused).await;
}

/// One unmount under release 0.5.0 leaves an epoch in the mount point.
#[tokio::test]
async fn a_folder_that_an_earlier_release_wrote_to_does_not_become_a_store_after_the_upgrade() {
    let mut net = start_small(&["--logs", "1", "--lease", "20s"]).await;
    let (archive, epoch) = (net.home().join(".kestrel/archive"), objects(&net, ".mark").remove(0));
    let mut fields: serde_json::Map<_, _> =
        checked::decode(&fs::read(&epoch).unwrap()).unwrap().value;
    fields.retain(|key, _| key != "needsId" && key != "checksum");
    let bare = net.home().join("bare");
    let stray = bare.join(epoch.strip_prefix(&archive).unwrap());
    fs::create_dir_all(stray.parent().unwrap()).unwrap();
    fs::write(stray, checked::encode(&fields)).unwrap();
    net.stop().await;
    fs::rename(&archive, net.home().join("volume")).unwrap();
    fs::rename(bare, &archive).unwrap();

    // The ledger stands for a replica with a new disk, which has only the other's word.
    fs::remove_file(net.node("ledger-1").data_dir.join("first-store-seen")).ok();
    for name in ["log-1", "ledger-1"] {
        net.restart(name);
        let refuses = async || {
            assert_eq!(objects(&net, "/epochs/store-").pop(), None);
            let problem =
                net.client.node_status(net.node(name)).await?.details.remove("leaseProblem")?;
            problem.as_str()?.contains("has no record of this chain").then_some(())
        };
        eventually(&format!("{name} to refuse the folder"), refuses).await;
    }
}
