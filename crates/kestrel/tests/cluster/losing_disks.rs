//! Bad disks and restarts in a group of five, for the log and for the ledger, while wallets pay and
//! a bank allocates.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::{Arc, Mutex},
    time::Duration,
};

use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel::{client::Client, wallet::DEV_KEYS};
use kestrel_protocol::Role;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::harness::{Devnet, eventually, once, outcome, pay};

const PAYEE: Address = Address::repeat_byte(0xaa);

/// All that the cluster has confirmed to its users.
#[derive(Clone, Default)]
struct Confirmed {
    accepted: Vec<B256>,
    allocations: Vec<B256>,
    /// Those of `accepted` that the end of a review may have refused, and with what reason.
    excused: Vec<(B256, &'static str)>,
}

struct Scene {
    net: Devnet,
    role: Role,
    confirmed: Arc<Mutex<Confirmed>>,
    load: JoinSet<()>,
    /// The leader, two followers that keep up, and two that will fall behind.
    replicas: [String; 5],
}

async fn keep_busy(client: Client, key: B256, confirmed: Arc<Mutex<Confirmed>>) {
    let client = once(&client);
    loop {
        if let Ok(hash) = client.send(key, PAYEE, U256::from(1), Bytes::new()).await {
            confirmed.lock().unwrap().accepted.push(hash);
        }
        if let Ok(id) = client.live_allocation(0, 1, U256::from(1)).await {
            confirmed.lock().unwrap().allocations.push(id);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

impl Scene {
    async fn start(role: Role) -> Self {
        let (ledgers, logs) = if role == Role::Ledger { ("5", "1") } else { ("1", "5") };
        let net = Devnet::start(&["--ledgers", ledgers, "--logs", logs, "--confirmers", "1"]).await;
        let (confirmed, mut load) = (Arc::default(), JoinSet::new());
        for key in &DEV_KEYS[1..4] {
            load.spawn(keep_busy(net.client.clone(), *key, Arc::clone(&confirmed)));
        }
        pay(&net.client, DEV_KEYS[0], PAYEE).await;
        let leader = net.leader(role).await;
        let mut replicas: Vec<_> =
            net.client.cluster.of_role(role).map(|n| n.name.clone()).collect();
        replicas.sort_by_key(|name| *name != leader);
        Self { net, role, confirmed, load, replicas: replicas.try_into().unwrap() }
    }

    /// Has three more blocks finalized.
    async fn go_on(&self) {
        for _ in 0..3 {
            pay(&self.net.client, DEV_KEYS[0], PAYEE).await;
        }
    }

    fn data(&self, name: &str) -> PathBuf {
        self.net.node(name).data_dir.clone()
    }

    async fn keep_old_disk(&mut self, name: &str) {
        self.net.kill(name).await;
        let data = self.data(name);
        let copied =
            Command::new("cp").arg("-R").args([&data, &data.with_extension("kept")]).status();
        assert!(copied.unwrap().success());
        self.net.restart(name);
        self.net.until_ready(name).await;
    }

    /// Swaps a stopped replica's folder with the one that was kept.
    fn swap_disks(&self, name: &str) {
        let data = self.data(name);
        let [kept, aside] = ["kept", "aside"].map(|extension| data.with_extension(extension));
        for (from, to) in [(&data, &aside), (&kept, &data), (&aside, &kept)] {
            fs::rename(from, to).unwrap();
        }
    }

    async fn metric(&self, name: &str, metric: &str) -> f64 {
        let url = format!("{}/metrics", self.net.node(name).ops);
        let text = async { reqwest::get(url).await?.text().await }.await.unwrap_or_default();
        text.lines().find_map(|line| line.strip_prefix(metric)?.trim().parse().ok()).unwrap_or(0.0)
    }

    async fn sum(&self, names: &[&String], metric: &str) -> f64 {
        let each = names.iter().map(|name| self.metric(name, metric));
        futures::future::join_all(each).await.into_iter().sum()
    }

    /// Waits until these replicas have elected one of them, or have given up on many votes.
    async fn try_to_elect(&self, names: &[&String]) {
        const GIVEN_UP: &str = "kestrel_raft_answers_without_quorum_total";
        let enough = self.sum(names, GIVEN_UP).await + 12.0;
        let tried = async || {
            let has_leader = self.sum(names, "kestrel_raft_leading").await > 0.0;
            (has_leader || self.sum(names, GIVEN_UP).await >= enough).then_some(())
        };
        eventually("a leader, or votes without a quorum", tried).await;
    }

    /// Waits until `kestrel status` exits with 1 and says `words`.
    async fn until_status_says(&self, words: &str) {
        let says = async || {
            let ran = self.net.run(&["status"]).await;
            (ran.code == Some(1) && ran.stdout.contains(words)).then_some(())
        };
        eventually(&format!("the status `{words}`"), says).await;
    }

    /// The review may expire only what was not final. That takes its sender's later payments with it, also
    /// those that are signed before the sender has heard.
    async fn reopen(&self) {
        self.until_status_says("`kestrel operator reopen`").await;
        let (accepted, mut were_final) =
            (|| self.confirmed.lock().unwrap().accepted.clone(), Vec::new());
        for hash in accepted() {
            let ask = async || {
                self.net.client.rpc("kestrel_getTransactionStatus", json!([hash])).await.ok()
            };
            let report: Value = eventually("a status", ask).await;
            were_final.extend((report["status"] == "finalized").then_some(hash));
        }
        crate::restoring::reopen_without_consent(&self.net).await;
        let excuse = |reason| {
            let open = accepted().into_iter().filter(|it| !were_final.contains(it));
            self.confirmed.lock().unwrap().excused.extend(open.map(|hash| (hash, reason)));
        };
        excuse("expired");
        self.go_on().await;
        excuse("earlier_transaction_refused");
    }

    async fn nothing_is_lost(mut self) {
        self.net.leader(self.role).await;
        self.load.shutdown().await;
        let Confirmed { accepted, allocations, excused } = self.confirmed.lock().unwrap().clone();
        let client = &self.net.client;
        for id in allocations {
            let token = &client.cluster.banks[0].token;
            let found =
                client.ledger::<Value>(token, "harrowgate_getAllocation", json!({ "id": id }));
            assert_eq!(found.await.unwrap()["state"], "live", "allocation {id}");
        }
        for hash in accepted {
            let ended = outcome(client, hash).await;
            let is_fenced =
                excused.iter().any(|it| it.0 == hash && ended.reason.as_deref() == Some(it.1));
            assert!(ended.status == "finalized" || is_fenced, "{hash}: {:?}", ended.reason);
        }
        pay(client, DEV_KEYS[0], PAYEE).await;
        self.net.run(&["audit"]).await.succeeded();
    }
}

async fn two_disks_are_half_refilled(role: Role) {
    let mut scene = Scene::start(role).await;
    let [leader, c, d, a, b] = &scene.replicas.clone();
    [a, b].into_iter().for_each(|name| scene.net.signal(name, Signal::SIGSTOP));
    scene.go_on().await;
    for name in [c, d] {
        scene.net.kill(name).await;
        fs::remove_dir_all(scene.data(name)).unwrap();
    }
    for name in [c, d] {
        scene.net.restart(name);
        let wal = scene.data(name).join("raft/wal");
        let bytes = || -> Option<u64> {
            wal.read_dir().ok()?.map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
        };
        // The first few entries come by themselves, so only a tight loop stops it before the rest.
        let refill_begins = async {
            while bytes() < Some(500) {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), refill_begins).await.unwrap();
        scene.net.kill(name).await;
    }
    scene.net.signal(leader, Signal::SIGSTOP);
    // What waits in their sockets would bring them up to date.
    for name in [a, b] {
        scene.net.kill(name).await;
    }
    [a, b, c, d].into_iter().for_each(|name| scene.net.restart(name));
    scene.try_to_elect(&[a, b, c, d]).await;
    scene.net.signal(leader, Signal::SIGCONT);
    scene.nothing_is_lost().await;
}

async fn one_disk_is_old_and_one_empty(role: Role) {
    let mut scene = Scene::start(role).await;
    let [old, witness, wiped, a, b] = &scene.replicas.clone();
    scene.keep_old_disk(old).await;
    for name in [a, b] {
        scene.net.kill(name).await;
    }
    scene.go_on().await;
    scene.net.signal(witness, Signal::SIGSTOP);
    for name in [old, wiped] {
        scene.net.kill(name).await;
    }
    scene.swap_disks(old);
    fs::remove_dir_all(scene.data(wiped)).unwrap();
    [old, wiped, a, b].into_iter().for_each(|name| scene.net.restart(name));
    scene.try_to_elect(&[old, wiped, a, b]).await;
    scene.net.signal(witness, Signal::SIGCONT);
    scene.nothing_is_lost().await;
}

async fn a_site_is_lost_and_then_a_process_restarts_and_a_machine_reboots(role: Role) {
    let mut scene = Scene::start(role).await;
    let [lost, also_lost, restarted, rebooted, _] = &scene.replicas.clone();
    for name in [lost, also_lost, restarted] {
        scene.net.kill(name).await;
    }
    scene.net.restart(restarted);
    scene.go_on().await;
    let recover = ["replica", "recover", "--force"];
    assert!(scene.net.run(&recover).await.succeeded().contains("nothing to recover"));

    scene.net.kill(rebooted).await;
    kestrel_raft::admin::erase_mark(&scene.data(rebooted)).unwrap();
    scene.until_status_says("2 of 5 running, 0 ready").await;
    scene.net.run(&recover).await.failed_naming(&["too few"]);
    scene.net.restart(rebooted);
    scene.until_status_says("0 ready): 1 cannot vouch").await;
    let shown = scene.net.run(&recover[..2]).await.succeeded();
    for words in ["unproven", "no answer", "RISK", "Nothing was changed"] {
        assert!(shown.contains(words), "{shown}");
    }
    scene.net.force(&recover).await.succeeded();
    if role == Role::Ledger {
        scene.reopen().await;
    }
    scene.go_on().await;
    for name in [lost, also_lost] {
        scene.net.restart(name);
        scene.net.until_ready(name).await;
    }
    scene.nothing_is_lost().await;
}

async fn three_disks_are_old(role: Role) {
    let mut scene = Scene::start(role).await;
    let [witness, c, d, a, b] = &scene.replicas.clone();
    for name in [witness, c, d] {
        scene.keep_old_disk(name).await;
    }
    for name in [a, b] {
        scene.net.kill(name).await;
    }
    scene.go_on().await;
    for name in [witness, c, d] {
        scene.net.kill(name).await;
        scene.swap_disks(name);
    }
    let all = [witness, c, d, a, b];
    all.into_iter().for_each(|name| scene.net.restart(name));
    scene.try_to_elect(&all).await;
    assert_eq!(scene.sum(&all, "kestrel_ready").await, 0.0);
    scene.until_status_says("3 have an empty or old disk").await;

    let shown = scene.net.force(&["replica", "recover", "--force"]).await.succeeded();
    assert!(shown.contains("EXPECT TO LOSE DATA"), "{shown}");
    scene.net.kill(witness).await;
    scene.swap_disks(witness);
    for _ in 0..2 {
        scene.net.restart(witness);
        scene.until_status_says(&format!("ALARM on {witness}, history_lost")).await;
        let node = scene.net.node(witness).clone();
        let alarmed = async || (scene.metric(witness, "kestrel_alarm").await == 1.0).then_some(());
        eventually("the alarm's metric", alarmed).await;
        assert_eq!(scene.metric(witness, "kestrel_ready").await, 0.0);
        if let Some(url) = &node.url {
            let closed = async || reqwest::get(url).await.err().filter(reqwest::Error::is_connect);
            eventually("the public port to close", closed).await;
        }
        scene.net.kill(witness).await;
    }
}

macro_rules! in_both_groups {
    ($($scenario:ident),* $(,)?) => {$(
        mod $scenario {
            #[tokio::test]
            async fn in_the_log() {
                super::$scenario(super::Role::Log).await;
            }

            #[tokio::test]
            async fn in_the_ledger() {
                super::$scenario(super::Role::Ledger).await;
            }
        }
    )*};
}

in_both_groups!(
    two_disks_are_half_refilled,
    one_disk_is_old_and_one_empty,
    a_site_is_lost_and_then_a_process_restarts_and_a_machine_reboots,
    three_disks_are_old,
);
