//! A backup is whole and paired, or it is refused.

use std::{fs, path::Path};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use tokio::process::Command;

use crate::{
    bootstrapping::stalled_saying,
    harness::{Devnet, KESTREL, Ran, eventually, outcome, pay},
    load::Load,
};

const PAYEE: Address = Address::repeat_byte(0xaa);

async fn restore(net: &Devnet, backup: &str, name: &str) -> Ran {
    net.run(&["restore", backup, "--config", net.node(name).config.to_str().unwrap()]).await
}

fn wipe(net: &Devnet) {
    net.client.cluster.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
}

/// Makes a backup's folder from the given files of others.
fn assemble(home: &Path, name: &str, files: &[&str]) {
    fs::create_dir(home.join(name)).unwrap();
    for file in files {
        let to = home.join(name).join(Path::new(file).file_name().unwrap());
        fs::copy(home.join(file), to).unwrap();
    }
}

/// Rewrites a file as release 0.1 framed it: in replication format 2, with no ID and no digest.
fn without_identity(path: &Path) {
    let bytes = fs::read(path).unwrap();
    let (magic, mut rest) = bytes.split_at("kestrel backup\n".len());
    let mut frames = Vec::new();
    while let Some(length) = rest.first_chunk() {
        frames.push(rest.split_off(..8 + u32::from_be_bytes(*length) as usize).unwrap());
    }
    let formats = [2, frames[0][9]];
    let header =
        [magic, &frames[0][..4], &crc32fast::hash(&formats).to_be_bytes(), &formats, frames[1]];
    fs::write(path, [&header, &frames[3..frames.len() - 1]].concat().concat()).unwrap();
}

#[tokio::test]
async fn a_backup_that_runs_out_of_space_leaves_nothing_and_can_be_taken_again() {
    let mut net = Devnet::start(&["--provers", "1"]).await;
    // The log's file, which is written second, is to be the one that does not fit. With no prover,
    // the ledger's stops growing.
    net.kill("prover-1").await;
    let limit = eventually("a log much larger than the ledger", async || {
        for key in DEV_KEYS {
            let noise: Vec<u8> = (0..4_000).map(|_| rand::random()).collect();
            net.client.send(key, PAYEE, Default::default(), noise.into()).await.unwrap();
        }
        net.run(&["backup", "whole"]).await.succeeded();
        let size = |name: &str| net.home().join("whole").join(name).metadata().unwrap().len();
        let (ledger, log) = (size("ledger.backup"), size("log.backup"));
        fs::remove_dir_all(net.home().join("whole")).unwrap();
        (log > 4 * ledger).then_some(log - 1024)
    })
    .await;

    let script = format!("trap '' XFSZ; ulimit -f {}; exec \"$0\" backup full", limit / 512);
    let mut full = Command::new("sh");
    let output =
        full.args(["-c", &script, KESTREL]).current_dir(net.home()).output().await.unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains("backing up the log"), "{said}");
    assert_eq!(fs::read_dir(net.home().join("full")).unwrap().count(), 0);
    net.run(&["backup", "full"]).await.succeeded();
}

#[tokio::test]
async fn only_both_whole_files_of_one_backup_restore_the_chain() {
    let mut net = Devnet::start(&[]).await;
    let load = Load::start(&net.client).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    net.run(&["backup", "tuesday"]).await.succeeded();
    drop(load);
    net.stop().await;
    wipe(&net);

    let home = net.home().to_owned();
    assemble(&home, "no-log", &["tuesday/ledger.backup"]);
    assemble(&home, "no-ledger", &["tuesday/log.backup"]);
    assemble(&home, "old-log", &["tuesday/ledger.backup", "monday/log.backup"]);
    assemble(&home, "old-ledger", &["monday/ledger.backup", "tuesday/log.backup"]);
    assemble(&home, "cut", &["tuesday/ledger.backup", "tuesday/log.backup"]);
    let cut = fs::File::options().write(true).open(home.join("cut/log.backup")).unwrap();
    cut.set_len(cut.metadata().unwrap().len() - 1).unwrap();
    assemble(&home, "0.1", &["tuesday/ledger.backup", "monday/log.backup"]);
    ["0.1/ledger.backup", "0.1/log.backup"]
        .iter()
        .for_each(|file| without_identity(&home.join(file)));
    for (backup, why) in [
        ("0.1", "do not belong together"),
        ("no-log", "log.backup is missing"),
        ("no-ledger", "ledger.backup is missing"),
        ("old-log", "different backups"),
        ("old-ledger", "different backups"),
        ("cut", "cut short"),
    ] {
        for name in ["ledger-1", "log-1"] {
            restore(&net, backup, name).await.failed_naming(&[why]);
            assert!(!net.node(name).data_dir.exists());
        }
    }

    // Each host sees a whole backup, so only the two together show the mistake.
    restore(&net, "tuesday", "ledger-1").await.succeeded();
    restore(&net, "monday", "log-2").await.succeeded();
    let names: Vec<_> = net.client.cluster.nodes.iter().map(|node| node.name.clone()).collect();
    names.iter().for_each(|name| net.restart(name));
    stalled_saying(&home, ".kestrel", "`kestrel bootstrap`, to start Harrowgate").await;
    net.run(&["bootstrap"]).await.failed_naming(&["different backups", "ledger-1", "log-2"]);

    net.kill("log-2").await;
    fs::remove_dir_all(&net.node("log-2").data_dir).unwrap();
    restore(&net, "tuesday", "log-2").await.succeeded();
    net.restart("log-2");
    assert!(
        net.run(&["bootstrap", "--replace", "1", "--old-hosts-off"])
            .await
            .succeeded()
            .contains("generation 1")
    );
    assert_eq!(outcome(&net.client, paid).await.status, "finalized");
    net.run(&["audit"]).await.succeeded();
}

#[tokio::test]
async fn a_backup_that_was_killed_between_its_renames_can_be_taken_again() {
    let net = Devnet::start(crate::following::ONE_OF_EACH).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let log = net.home().join("monday/log.backup");
    fs::rename(&log, log.with_added_extension("partial")).unwrap();
    net.run(&["backup", "monday"]).await.succeeded();
    net.run(&["backup", "monday"]).await.failed_naming(&["never overwrites"]);
}
