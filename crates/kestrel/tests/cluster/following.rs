//! Restarting followers on good, old, damaged and empty disks.

use std::{fs, path::PathBuf};

use alloy_primitives::{Address, U256};
use kestrel::wallet::DEV_KEYS;
use kestrel_faults::Fault;
use serde_json::json;

use crate::{
    harness::{Devnet, coins, eventually, pay},
    outlasting::set_fault,
};

/// One of each, so nothing is finalized unless all three have recovered.
pub const FOLLOWERS: [&str; 3] = ["builder-1", "verifier-1", "rpc-1"];
pub const ONE_OF_EACH: &[&str] =
    &["--builders", "1", "--confirmers", "1", "--verifiers", "1", "--rpcs", "1"];
const PAYEE: Address = Address::repeat_byte(0xaa);

/// The finished checkpoints of a node, oldest first.
fn checkpoints(net: &Devnet, name: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(net.node(name).data_dir.join("checkpoints")).unwrap();
    let mut files: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    files.retain(|path| path.extension().is_some());
    files.sort();
    files
}

/// How many times a node has said `words`.
pub fn said(net: &Devnet, name: &str, words: &str) -> usize {
    fs::read_to_string(net.node(name).log_file()).unwrap().matches(words).count()
}

/// Pays until every follower has two checkpoints.
pub async fn pay_until_saved(net: &Devnet, paid: &mut u128) {
    eventually("checkpoints", async || {
        pay(&net.client, DEV_KEYS[0], PAYEE).await;
        *paid += 1;
        FOLLOWERS.iter().all(|name| checkpoints(net, name).len() >= 2).then_some(())
    })
    .await
}

/// Kills every follower, lets `damage` at its disk, and restarts it. The first answer after that
/// must count every payment.
async fn restart_all(net: &mut Devnet, paid: u128, damage: impl Fn(&Devnet, &str)) {
    for name in FOLLOWERS {
        net.kill(name).await;
        damage(net, name);
        net.restart(name);
    }
    net.until_ready("rpc-1").await;
    let balance: U256 = net.client.rpc("eth_getBalance", json!([PAYEE, "latest"])).await.unwrap();
    assert_eq!(balance, coins(paid));
    for name in FOLLOWERS {
        net.until_ready(name).await;
    }
}

#[tokio::test]
async fn followers_recover_from_any_disk() {
    let (mut net, mut paid) = (Devnet::start(ONE_OF_EACH).await, 0);
    pay_until_saved(&net, &mut paid).await;

    restart_all(&mut net, paid, |_, _| {}).await;
    assert_eq!(FOLLOWERS.map(|name| said(&net, name, "resuming from a checkpoint")), [1; 3]);

    let lose_all_but_the_oldest = |net: &Devnet, name: &str| {
        checkpoints(net, name)[1..].iter().for_each(|path| fs::remove_file(path).unwrap());
    };
    restart_all(&mut net, paid, lose_all_but_the_oldest).await;

    let flip_a_bit = |net: &Devnet, name: &str| {
        // It may have saved again since it started, and would then not read the oldest.
        lose_all_but_the_oldest(net, name);
        let oldest = &checkpoints(net, name)[0];
        let mut bytes = fs::read(oldest).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(oldest, bytes).unwrap();
    };
    restart_all(&mut net, paid, flip_a_bit).await;
    assert!(FOLLOWERS.iter().all(|name| said(&net, name, "discarding a checkpoint") > 0));
    pay_until_saved(&net, &mut paid).await;

    restart_all(&mut net, paid, |net, name| fs::remove_dir_all(&net.node(name).data_dir).unwrap())
        .await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
}

#[tokio::test]
async fn blocks_in_flight_are_proved_while_a_restarted_builder_loads_its_state() {
    let mut net =
        Devnet::start(&[ONE_OF_EACH, &["--logs", "1", "--provers", "1", "--faults"]].concat())
            .await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    net.kill("prover-1").await;
    let proposed = said(&net, "builder-1", "proposed");
    let hash = net.client.send(DEV_KEYS[0], PAYEE, coins(1), Default::default()).await.unwrap();
    let has_posted = async || (said(&net, "builder-1", "proposed") > proposed + 2).then_some(());
    eventually("blocks in flight", has_posted).await;
    net.kill("builder-1").await;
    net.kill("log-1").await;

    // With no checkpoint, its start waits for this answer.
    fs::remove_dir_all(net.node("builder-1").data_dir.join("checkpoints")).unwrap();
    net.restart("log-1");
    net.until_ready("log-1").await;
    let calls = ["/log/GetStart".into()].into();
    set_fault(&net, "log-1", Some(Fault::DropReplies { calls, share: 1.0 })).await;
    let count = |net: &Devnet| {
        (said(net, "prover-1", "proof started"), said(net, "builder-1", "following"))
    };
    let before = count(&net);
    ["prover-1", "builder-1"].into_iter().for_each(|name| net.restart(name));
    eventually("a proof", async || (count(&net).0 > before.0).then_some(())).await;
    assert_eq!(count(&net).1, before.1);
    set_fault(&net, "log-1", None).await;
    assert_eq!(crate::harness::outcome(&net.client, hash).await.status, "finalized");
}
