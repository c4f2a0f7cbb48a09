//! Both groups under load, through clock leaps, failed syncs and a shortage of descriptors.

use std::{fs, time::Duration};

use alloy_primitives::{Address, B256, U64};
use kestrel::client::Client;
use kestrel_faults::{Control, Fault, Syncs};
use kestrel_net::unix_ms;
use kestrel_protocol::{Role, genesis::BulkWallets};
use serde_json::{Value, json};
use tokio::{sync::watch, task::JoinHandle};

use crate::harness::{Devnet, coins, eventually, is_running, once, outcome};

const GROUPS: [Role; 2] = [Role::Ledger, Role::Log];
const HOUR_MS: u64 = 3_600_000;

/// A wallet that pays and a bank that allocates, as fast as they are answered.
struct Load {
    acknowledged: watch::Receiver<Acknowledged>,
    running: JoinHandle<()>,
}

#[derive(Clone, Default)]
struct Acknowledged {
    payments: Vec<B256>,
    allocations: Vec<B256>,
}

impl Load {
    fn start(client: &Client) -> Self {
        let (client, (record, acknowledged)) = (once(client), watch::channel(Default::default()));
        let running = tokio::spawn(async move {
            let key = BulkWallets::dev_key(0);
            loop {
                let payment = client.send(key, Address::repeat_byte(7), coins(0), [].into());
                let (payment, allocation) = tokio::join!(payment, allocate(&client));
                record.send_modify(|done: &mut Acknowledged| {
                    done.payments.extend(payment);
                    done.allocations.extend(allocation);
                });
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
        Self { acknowledged, running }
    }

    /// Waits until both groups have acknowledged more, and returns the last payment.
    async fn goes_on(&self) -> B256 {
        let counts = |done: &Acknowledged| [done.payments.len(), done.allocations.len()];
        let [payments, allocations] = counts(&self.acknowledged.borrow());
        eventually("both groups take writes", async || {
            let done = self.acknowledged.borrow();
            let is_more =
                done.payments.len() > payments + 5 && done.allocations.len() > allocations + 5;
            done.payments.last().copied().filter(|_| is_more)
        })
        .await
    }

    /// Stops, and checks that every payment has an outcome and every allocation is still on offer.
    async fn check(self, client: &Client) {
        self.goes_on().await;
        self.running.abort();
        let Acknowledged { payments, allocations } = self.acknowledged.borrow().clone();
        for hash in payments {
            outcome(client, hash).await;
        }
        for id in allocations {
            let token = &client.cluster.banks[0].token;
            let read = async || {
                client
                    .ledger::<Value>(token, "harrowgate_getAllocation", json!({ "id": id }))
                    .await
                    .ok()
            };
            assert_eq!(eventually("an answer", read).await["state"], "offered", "{id}");
        }
    }
}

/// Offers an allocation for an hour, by this machine's true clock.
async fn allocate(client: &Client) -> Option<B256> {
    let (banks, expires_at) = (&client.cluster.banks, U64::from(unix_ms() + HOUR_MS));
    let terms = json!({ "recipient": banks[1].name, "amount": "0x1", "drawer": "any", "expiresAt": expires_at });
    let created =
        client.command::<Value>(&banks[0].token, "harrowgate_createAllocation", terms).await;
    created.ok()?["id"].as_str()?.parse().ok()
}

fn names(devnet: &Devnet, roles: &[Role]) -> Vec<String> {
    let nodes = devnet.client.cluster.nodes.iter().filter(|node| roles.contains(&node.role));
    nodes.map(|node| node.name.clone()).collect()
}

fn control(devnet: &Devnet, name: &str) -> Control {
    Control::beside(&devnet.node(name).config)
}

pub async fn set_fault(devnet: &Devnet, name: &str, fault: Option<Fault>) {
    let control = control(devnet, name);
    fault.map_or_else(|| control.remove("test"), |fault| control.add("test", &fault)).unwrap();
    control.apply().await.unwrap();
}

async fn start_all_again(devnet: &mut Devnet, names: &[String], cuts_power: bool) {
    for name in names {
        devnet.kill(name).await;
    }
    for name in names {
        if cuts_power {
            control(devnet, name).cut_power().unwrap();
        }
        devnet.restart(name);
    }
}

async fn restart_all(devnet: &mut Devnet, names: &[String], cuts_power: bool) {
    start_all_again(devnet, names, cuts_power).await;
    for name in names {
        devnet.until_ready(name).await;
    }
}

/// Checks that Harrowgate's time and a new block's both lie within the check itself.
async fn assert_true_time(client: &Client, load: &Load) {
    // A block's timestamp is in whole seconds, and the groups' clocks may trail by a round trip.
    const SLACK_MS: u64 = 3_000;
    let from_ms = unix_ms() - SLACK_MS;
    let read = async || {
        client
            .ledger::<Value>(&client.cluster.banks[0].token, "harrowgate_getHead", json!({}))
            .await
            .ok()
    };
    let number = |value: &Value| value.as_str().unwrap().parse::<U64>().unwrap().to::<u64>();
    let check = |whose: &str, time_ms: u64| {
        let is_true = (from_ms..unix_ms() + SLACK_MS).contains(&time_ms);
        assert!(is_true, "{whose} time is off by {} ms", time_ms as i64 - unix_ms() as i64);
    };
    let first = eventually("Harrowgate's head", read).await;
    let later = async || read().await.filter(|head| head["time"] != first["time"]);
    check("Harrowgate's", number(&eventually("Harrowgate's time move", later).await["time"]));
    let height = outcome(client, load.goes_on().await).await.block_number;
    let read = async || {
        client.rpc::<Option<Value>>("eth_getBlockByNumber", json!([height, false])).await.ok()?
    };
    let block = eventually("the block", read).await;
    check("the log's", number(&block["timestamp"]) * 1_000);
}

#[tokio::test]
async fn a_leap_of_every_clock_moves_neither_group_even_through_elections_and_restarts() {
    let mut devnet = Devnet::start(&["--faults"]).await;
    let (client, replicas) = (devnet.client.clone(), names(&devnet, &GROUPS));
    let everyone: Vec<_> = client.cluster.nodes.iter().map(|node| node.name.clone()).collect();
    let load = Load::start(&client);
    for offset_ms in [8 * HOUR_MS as i64, -8 * HOUR_MS as i64] {
        for name in &everyone {
            set_fault(&devnet, name, Some(Fault::Clock { offset_ms })).await;
        }
        assert_true_time(&client, &load).await;
        // The leaders' machines restart, so they have only the others to learn the time from.
        let leaders = [devnet.leader(Role::Ledger).await, devnet.leader(Role::Log).await];
        restart_all(&mut devnet, &leaders, true).await;
        assert_true_time(&client, &load).await;
        restart_all(&mut devnet, &replicas, false).await;
        assert_true_time(&client, &load).await;
    }
    for name in &everyone {
        set_fault(&devnet, name, None).await;
    }
    assert_true_time(&client, &load).await;
    load.check(&client).await;
}

#[tokio::test]
async fn a_leap_is_not_taken_although_every_machine_reboots_inside_it() {
    let mut devnet = Devnet::start(&["--faults"]).await;
    let (client, replicas) = (devnet.client.clone(), names(&devnet, &GROUPS));
    let load = Load::start(&client);
    let set_clocks = async |devnet: &Devnet, offset_ms: Option<i64>| {
        for name in &replicas {
            set_fault(devnet, name, offset_ms.map(|offset_ms| Fault::Clock { offset_ms })).await;
        }
    };
    set_clocks(&devnet, Some(8 * HOUR_MS as i64)).await;
    // The log still has the time.
    let ledgers = names(&devnet, &[Role::Ledger]);
    restart_all(&mut devnet, &ledgers, true).await;
    assert_true_time(&client, &load).await;

    start_all_again(&mut devnet, &replicas, true).await;
    let says_why =
        async || devnet.run(&["status"]).await.stdout.contains("confirm-time").then_some(());
    eventually("the status say why", says_why).await;
    devnet.run(&["replica", "recover", "--force"]).await.failed_naming(&["confirm-time"]);
    devnet.run(&["replica", "confirm-time"]).await.failed_naming(&["this machine's time"]);
    set_clocks(&devnet, None).await;
    for name in &replicas {
        devnet.until_ready(name).await;
    }
    assert_true_time(&client, &load).await;
    load.check(&client).await;
}

/// Fails a sync of these files on each replica in turn, and later cuts the power of all.
async fn failed_syncs_and_a_later_power_cut(files: &str) {
    let mut devnet = Devnet::start(&["--faults"]).await;
    let (client, replicas) = (devnet.client.clone(), names(&devnet, &GROUPS));
    let load = Load::start(&client);
    for name in &replicas {
        load.goes_on().await;
        set_fault(&devnet, name, Some(Fault::FailSync { only: Syncs::of(files) })).await;
        let stopped = async || (!is_running(devnet.node(name))).then_some(());
        eventually(&format!("{name} stop"), stopped).await;
        set_fault(&devnet, name, None).await;
        devnet.restart(name);
        devnet.until_ready(name).await;
    }
    load.goes_on().await;
    restart_all(&mut devnet, &replicas, true).await;
    load.check(&client).await;
}

#[tokio::test]
async fn both_groups_resume_after_failed_syncs_of_their_raft_logs_and_a_power_cut() {
    failed_syncs_and_a_later_power_cut(".wal").await;
}

#[tokio::test]
async fn both_groups_resume_after_failed_syncs_of_their_tables_and_a_power_cut() {
    failed_syncs_and_a_later_power_cut(".jnl").await;
}

/// Lets a process open this many more descriptors, or as many as its hard limit allows.
fn leave_descriptors(pid: u32, spare: Option<u64>) {
    let (resource, mut limits) = (rlimit::Resource::NOFILE, (0, 0));
    rlimit::prlimit(pid as i32, resource, None, Some((&mut limits.0, &mut limits.1))).unwrap();
    let is_free = |number: &u64| fs::read_link(format!("/proc/{pid}/fd/{number}")).is_err();
    let soft = spare.map_or(limits.1, |spare| (0..).filter(is_free).nth(spare as usize).unwrap());
    rlimit::prlimit(pid as i32, resource, Some((soft, limits.1)), None).unwrap();
}

#[tokio::test]
async fn a_refill_waits_while_its_sources_are_short_of_descriptors() {
    let mut devnet = Devnet::start(&["--ledgers", "5", "--logs", "5"]).await;
    // After a forced recovery a group's log starts far ahead, so an empty replica needs a copy.
    let survivors = [devnet.leader(Role::Ledger).await, devnet.leader(Role::Log).await];
    devnet.stop().await;
    for node in devnet.client.cluster.nodes.iter() {
        if survivors.contains(&node.name) {
            let config = node.config.to_str().unwrap();
            let force = ["replica", "recover", "--config", config, "--force"];
            devnet.force(&[&force[..], &["--without-harrowgate"]].concat()).await.succeeded();
        } else {
            fs::remove_dir_all(&node.data_dir).unwrap();
        }
    }
    devnet.resume(&[]).await;
    // Every follower was wiped too, so nobody can say which blocks the lost history had.
    devnet.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
    let (client, load) = (devnet.client.clone(), Load::start(&devnet.client));
    for role in GROUPS {
        load.goes_on().await;
        let (leader, mut sources) = (devnet.leader(role).await, names(&devnet, &[role]));
        let emptied = sources.remove(sources.iter().position(|name| *name != leader).unwrap());
        let sources: Vec<_> = sources.iter().map(|name| devnet.node(name).clone()).collect();
        sources.iter().for_each(|source| leave_descriptors(source.pid.unwrap(), Some(3)));
        devnet.kill(&emptied).await;
        fs::remove_dir_all(&devnet.node(&emptied).data_dir).unwrap();
        devnet.restart(&emptied);
        eventually("the refill wait", async || {
            assert!(sources.iter().all(is_running), "a source has stopped");
            let log = fs::read_to_string(devnet.node(&emptied).log_file()).unwrap();
            log.contains("descriptors are spare").then_some(())
        })
        .await;
        load.goes_on().await;
        sources.iter().for_each(|source| leave_descriptors(source.pid.unwrap(), None));
        devnet.until_ready(&emptied).await;
        assert!(sources.iter().all(is_running));
    }
    load.check(&client).await;
}

#[tokio::test]
async fn no_node_exits_when_it_runs_out_of_descriptors() {
    let devnet = Devnet::start(&[]).await;
    let (nodes, load) = (&devnet.client.cluster.nodes, Load::start(&devnet.client));
    load.goes_on().await;
    let hard = rlimit::Resource::NOFILE.get().unwrap().1;
    for pid in nodes.iter().map(|node| node.pid.unwrap() as i32) {
        rlimit::prlimit(pid, rlimit::Resource::NOFILE, Some((8, hard)), None).unwrap();
    }
    // Some soon need a file, for a checkpoint or a scrub. The others do without.
    let one_has_run_out = async || {
        assert!(nodes.iter().all(is_running), "a node has exited");
        let mut logs = nodes.iter().map(|node| fs::read_to_string(node.log_file()).unwrap());
        logs.find(|log| log.contains("so starting over"))
    };
    eventually("a node run out", one_has_run_out).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    for node in nodes {
        assert!(is_running(node), "{} has exited", node.name);
        leave_descriptors(node.pid.unwrap(), None);
    }
    load.check(&devnet.client).await;
    assert!(nodes.iter().all(is_running));
}
