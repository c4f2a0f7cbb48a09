//! The log and the ledger keep a window on their own disks, and serve what is older from the archive.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_archive::{Location, Settings};
use kestrel_follower::archived_state;
use kestrel_node::config::Config;
use kestrel_protocol::{Role, log::GetLogStart};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};

use crate::{
    harness::{Devnet, eventually, kestrel, pay},
    hosts::{Hosts, REPLICAS, WORKERS},
    load::Load,
};

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let files = paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] });
    let mut files: Vec<_> = files.collect();
    files.sort();
    files
}

/// A replica's segment files, each with its first position, the oldest first.
fn segments(net: &Devnet, replica: &str) -> Vec<(u64, PathBuf)> {
    let files = files_under(&net.node(replica).data_dir).into_iter();
    let files = files.filter(|file| file.parent().unwrap().ends_with("segments"));
    let numbered = files.filter_map(|file| Some((file.file_name()?.to_str()?.parse().ok()?, file)));
    let mut segments: Vec<_> = numbered.collect();
    segments.sort();
    segments
}

pub fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

async fn log_start(net: &Devnet) -> u64 {
    let log = net.acting_as("rpc-1").group(Role::Log);
    log.call(&GetLogStart, Duration::from_secs(60)).await.unwrap().0
}

async fn until_dropped_everywhere(net: &Devnet) {
    for replica in [Role::Log, Role::Ledger].iter().flat_map(|it| net.client.cluster.of_role(*it)) {
        let is_dropped =
            async || segments(net, &replica.name).first().filter(|it| it.0 > 0).map(drop);
        eventually("the first segment go", is_dropped).await;
    }
}

pub async fn until_status_says(net: &Devnet, words: &str) {
    eventually(words, async || net.run(&["status"]).await.stdout.contains(words).then_some(()))
        .await;
}

pub async fn until_logged(net: &Devnet, replicas: &[&str], words: &str) {
    let has = |name: &&str| fs::read_to_string(net.node(name).log_file()).unwrap().contains(words);
    eventually(words, async || replicas.iter().any(has).then_some(())).await;
}

pub async fn wipe(net: &mut Devnet, name: &str) {
    net.kill(name).await;
    fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    net.restart(name);
    net.until_ready(name).await;
}

/// The ID of a command, whose result none of an audit's checks reads.
const UNREAD: &str = "only a repeat reads this";

async fn assert_audit_finds_a_damaged_result(net: &Devnet, archive: &Path) {
    let segments = files_under(archive).into_iter();
    let mut segments = segments.filter(|path| path.parent().unwrap().ends_with("ledger"));
    let find = |path: PathBuf| {
        let bytes = fs::read(&path).ok()?;
        Some((bytes.windows(UNREAD.len()).position(|it| it == UNREAD.as_bytes())?, bytes, path))
    };
    let (place, whole, path) = segments.find_map(find).unwrap();
    let mut damaged = whole.clone();
    damaged[place] ^= 1;
    // The leader mends the object for as long as the replicas have their own copies.
    let audit = eventually("an audit fail", async || {
        fs::write(&path, &damaged).unwrap();
        Some(net.run(&["audit", "--from-genesis"]).await).filter(|ran| ran.code != Some(0))
    });
    let audit = audit.await;
    assert_eq!(audit.code, Some(2), "{audit:#?}");
    fs::write(path, whole).unwrap();
}

#[tokio::test]
async fn history_outlasts_the_window_and_a_bad_archive_costs_only_disk() {
    let mut net = Devnet::start(&["--retain", "30s"]).await;
    let [archive, away] = [".kestrel/archive", "away"].map(|path| net.home().join(path));
    let offer =
        json!({ "commandId": UNREAD, "recipient": "bank-02", "amount": "0x1", "drawer": "any" });
    let bank = &net.client.cluster.banks[0].token;
    let _: Value = net.client.ledger(bank, "harrowgate_createAllocation", offer).await.unwrap();

    // An object that is damaged while the replicas still have it is mended before they drop theirs.
    // The load may take longer than the window, so this does not wait for it.
    let is_whole = |path: &PathBuf| {
        !path.to_string_lossy().contains('#') && path.parent().unwrap().ends_with("log")
    };
    let damage = async {
        let second = async || files_under(&archive).into_iter().filter(is_whole).nth(1);
        let second = eventually("an upload", second).await;
        let first = files_under(second.parent().unwrap()).into_iter().find(is_whole).unwrap();
        let whole = fs::read(&first).unwrap();
        flip_a_bit(&first);
        (first, whole)
    };
    let load = async { Load::start(&net.client).await.verify(&net.client).await };
    let ((first, whole), _) = tokio::join!(damage, load);
    // This one's checkpoint will be older than the window.
    net.kill("verifier-1").await;
    until_dropped_everywhere(&net).await;
    assert!(fs::read(&first).unwrap() == whole);

    fs::rename(&archive, &away).unwrap();
    until_status_says(&net, "the archive cannot be used").await;
    let start = log_start(&net).await;
    net.restart("verifier-1");
    net.until_ready("verifier-1").await;
    wipe(&mut net, "builder-1").await;
    wipe(&mut net, "rpc-2").await;
    wipe(&mut net, "ledger-2").await;
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
    assert_eq!(log_start(&net).await, start);
    assert!(!archive.exists());

    flip_a_bit(&away.join(first.strip_prefix(&archive).unwrap()));
    fs::rename(&away, &archive).unwrap();
    let mend = async {
        until_logged(&net, &["log-1", "log-2", "log-3"], "in the archive is damaged").await;
        fs::write(&first, whole).unwrap();
    };
    tokio::join!(net.run(&["audit", "--from-genesis"]), mend).0.succeeded();
    eventually("more to be dropped", async || (log_start(&net).await > start).then_some(())).await;

    assert_audit_finds_a_damaged_result(&net, &archive).await;

    // A backup has the window, and the hashes of what is before it. The others copy that window.
    net.run(&["backup", "monday"]).await.succeeded();
    crate::restoring::restore(&mut net).await;
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
    assert!(["log-1", "log-2", "log-3"].iter().all(|name| segments(&net, name)[0].0 > start));
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn with_every_follower_wiped_they_start_from_the_archives_state() {
    let mut net = Devnet::start(&["--retain", "30s"]).await;
    let load = Load::start(&net.client).await;
    until_logged(&net, &["log-1", "log-2", "log-3"], "archived the state").await;
    load.verify(&net.client).await;

    let nodes = net.client.cluster.nodes.iter().filter(|it| Role::FOLLOWERS.contains(&it.role));
    let followers = Vec::from_iter(nodes.map(|node| node.name.clone()));
    for name in &followers {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    // It has no peer to ask.
    net.restart("builder-1");
    net.until_ready("builder-1").await;
    until_logged(&net, &["builder-1"], "took a snapshot from the archive").await;
    let others = || followers.iter().filter(|name| *name != "builder-1");
    others().for_each(|name| net.restart(name));
    for name in others() {
        net.until_ready(name).await;
    }
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
}

#[tokio::test]
async fn a_flipped_bit_in_a_segment_that_nobody_reads_stops_its_replica_which_is_then_refilled() {
    let mut net = Devnet::start(&["--retain", "30s"]).await;
    let load = Load::start(&net.client).await;
    // With no archive to take it, the segment stays.
    fs::rename(net.home().join(".kestrel/archive"), net.home().join("away")).unwrap();
    let sealed = async || segments(&net, "log-2").into_iter().rev().nth(1);
    let (_, sealed) = eventually("a sealed segment", sealed).await;
    net.kill("log-2").await;
    flip_a_bit(&sealed);
    net.restart("log-2");
    until_logged(&net, &["log-2"], "does not match its checksum").await;
    wipe(&mut net, "log-2").await;
    load.verify(&net.client).await;
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn nothing_is_dropped_until_most_replicas_share_the_archive() {
    // The window is short only once a replica has its own folder.
    let mut net = Devnet::start(&[]).await;
    let replicas = ["log-1", "log-2", "log-3"];
    let use_folder = async |net: &mut Devnet, replica, folder: &str| {
        let (path, folder) = (net.node(replica).config.clone(), net.home().join(folder));
        fs::create_dir_all(&folder).unwrap();
        let mut config = Config::read(&path).unwrap();
        config.archive = Some(Settings::new(Location::Folder(folder), "30s".parse().unwrap()));
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        net.kill(replica).await;
        net.restart(replica);
        net.until_ready(replica).await;
    };
    for replica in replicas {
        use_folder(&mut net, replica, replica).await;
    }
    until_status_says(&net, "only 1 of 3 replicas find").await;
    // The next leader stores the same segments in its own folder, so that most replicas have them.
    let first = net.leader(Role::Log).await;
    net.kill(&first).await;
    net.leader(Role::Log).await;
    net.restart(&first);
    net.until_ready(&first).await;
    for key in &DEV_KEYS[..5] {
        pay(&net.client, *key, Address::ZERO).await;
    }
    assert_eq!(log_start(&net).await, 0);

    // An empty folder is filled from the replicas' disks, and one replica may be silent.
    for replica in replicas {
        use_folder(&mut net, replica, "shared").await;
    }
    net.signal("log-3", Signal::SIGSTOP);
    let is_dropped = async || segments(&net, "log-1").first().filter(|it| it.0 > 0).map(drop);
    eventually("the first segment go", is_dropped).await;
    net.signal("log-3", Signal::SIGCONT);
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn a_bad_archive_or_window_is_refused_by_name() {
    let home = tempfile::tempdir().unwrap();
    let devnet = async |flag| kestrel(home.path(), &["devnet", "--base-port=0", flag]).await;
    devnet("--retain=5s").await.failed_naming(&["--retain", "30s"]);
    devnet("--archive=ftp://archive").await.failed_naming(&["--archive", "s3://"]);
    fs::write(home.path().join("file"), "").unwrap();
    devnet("--archive=file/archive").await.failed_naming(&["--archive", "cannot make"]);
}

#[tokio::test]
#[ignore = "needs the S3 server that tests/s3/run starts"]
async fn a_bucket_serves_what_the_replicas_have_dropped() {
    let mut net = Devnet::start(&["--retain", "30s", "--archive", "s3://kestrel/devnet"]).await;
    Load::start(&net.client).await.verify(&net.client).await;
    until_dropped_everywhere(&net).await;
    net.run(&["audit", "--from-genesis"]).await.succeeded();
    until_logged(&net, &["log-1", "log-2", "log-3"], "archived the state").await;
    let params = kestrel_net::files::read_genesis(&net.client.cluster.genesis).unwrap().params;
    assert!(archived_state(&net.acting_as("builder-1"), &params, u64::MAX).await.is_some());

    let server = std::env::var("S3_SERVER_PID").unwrap().parse().map(Pid::from_raw).unwrap();
    kill(server, Signal::SIGSTOP).unwrap();
    until_status_says(&net, "the archive cannot be used").await;
    let start = log_start(&net).await;
    wipe(&mut net, "builder-1").await;
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
    assert_eq!(log_start(&net).await, start);
    kill(server, Signal::SIGCONT).unwrap();
    eventually("more to be dropped", async || (log_start(&net).await > start).then_some(())).await;
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn init_gives_the_archive_to_the_replicas_and_takes_no_relative_folder() {
    let hosts = Hosts::new().await;
    let with = |url| format!("{REPLICAS}\n{WORKERS}\n[archive]\nurl = '{url}'\nretain = '12h'");
    hosts.try_init(&[("only", &with("archive"))], &[]).await.failed_naming(&["[archive] url"]);
    let url = "s3://bucket/kestrel";
    let wanted = Settings::new(url.parse().unwrap(), "12h".parse().unwrap());
    for node in hosts.init(&[("only", &with(url))]).await.nodes {
        let archive = Config::read(&node.config).unwrap().archive;
        assert_eq!(archive, node.role.uses_archive().then(|| wanted.clone()));
    }
}
