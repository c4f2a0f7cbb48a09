//! Playing a workload with `kestrel bench`.

use std::{
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use kestrel_protocol::Role;
use serde_json::{Value, json};

use crate::harness::{Devnet, kestrel, permit};

const SMOKE: &str = include_str!("../../../../workloads/smoke.toml");

/// Fits the harness's cluster. Bad legs in batches make wallets go back to earlier nonces.
const SMALL: &str = "
[population]
wallets = 5
banks = 3
allocations = 50

[[phase]]
duration_s = 2
tx_per_s = 50
edits_per_s = 20
leg_share = 0.3
bad_leg_share = 0.2
erc20_share = 0.2
contract_share = 0.3
";

const STOCK: &str = "
system = { block_interval_s = 0.5, proof_s = [0.5, 1], confirmers = 1 }
population = { wallets = 1000, allocations = 100 }

[[phase]]
duration_s = 4
tx_per_s = 40
edits_per_s = 20
leg_share = 0.3
stock_share = 0.5
# A refusal with a later nonce behind it would keep the run waiting for 30 s.
batch_share = 0
sender_zipf = 0
balance_reads_per_s = 20
receipt_reads_per_s = 20
";

fn report_in(dir: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(dir.join("report.json")).unwrap()).unwrap()
}

#[tokio::test]
async fn stock_wallets_and_readers_are_checked_while_an_rpc_node_is_killed() {
    let _permit = permit().await;
    for (client, sharing, fewest_calls) in [("viem", 1, 3.0), ("viem_sync", 20, 2.0)] {
        let workload = STOCK.to_owned()
            + &format!("[stock]\nclient = '{client}'\nwallets_per_connection = {sharing}\n")
            + "[[fault]]\nat_s = 2\nrole = 'rpc'\nfor_s = 1\n";
        let home = tempfile::tempdir().unwrap();
        std::fs::write(home.path().join("w.toml"), workload).unwrap();
        let args =
            "bench w.toml --base-port 0 --ledgers 1 --logs 1 --verifiers 1 --json report.json";
        kestrel(home.path(), &args.split(' ').collect::<Vec<_>>()).await.succeeded();

        let report = report_in(home.path());
        let wallets = &report["wallets"];
        assert_eq!((&report["violations"], &wallets["client"]), (&json!([]), &json!(client)));
        let counts = ["/stock", "/batched", "/balanceReads/count", "/receiptReads/count"];
        assert!(
            counts.iter().all(|it| wallets.pointer(it).unwrap().as_u64() > Some(0)),
            "{wallets}"
        );
        // A payment whose send fails or is turned away makes fewer.
        assert!(wallets["callsPerPayment"].as_f64().unwrap() > fewest_calls - 1.0, "{wallets}");
    }
}

/// Plays a workload on a small cluster of its own, with these further arguments.
async fn report_of(workload: &str, args: &str) -> Value {
    let (_permit, home) = (permit().await, tempfile::tempdir().unwrap());
    std::fs::write(home.path().join("w.toml"), workload).unwrap();
    let args = format!("bench w.toml --base-port 0 --verifiers 1 --json report.json {args}");
    kestrel(home.path(), &Vec::from_iter(args.split_whitespace())).await.succeeded();
    report_in(home.path())
}

#[tokio::test]
async fn stock_wallets_pay_over_tls_at_either_url_and_read_their_balances() {
    for (keys, args) in [("url = 'plain'", "--fronts 1"), ("wallets_per_connection = 20", "")] {
        let workload = format!("{STOCK}[stock]\ntls = true\nreads_per_payment = 10\n{keys}");
        let wallets =
            &report_of(&workload, &format!("--ledgers 1 --logs 1 {args}")).await["wallets"];
        assert_eq!(wallets["tls"], true);
        assert!(wallets["prepareAndSend"]["count"].as_u64() > Some(0), "{wallets}");
        assert!(wallets["callsPerPayment"].as_f64() > Some(12.0), "{wallets}");
    }
}

#[tokio::test]
async fn tls_is_asked_of_a_running_cluster_and_a_missing_binary_is_named() {
    let devnet = Devnet::start(&[]).await;
    std::fs::write(devnet.home().join("w.toml"), format!("stock.tls = true\n{SMALL}")).unwrap();
    let ran = kestrel(devnet.home(), &["bench", "w.toml", "--cluster", ".kestrel"]).await;
    ran.failed_naming(&["stock.tls", "kestrel devnet --tls"]);
    let ran = kestrel(devnet.home(), &["bench", "w.toml", "--binary", "missing"]).await;
    ran.failed_naming(&["cannot run", "missing"]);
}

#[tokio::test]
async fn another_binary_gets_tls_though_its_devnet_has_no_flag_for_that() {
    let folder = tempfile::tempdir().unwrap();
    let (binary, used) = (folder.path().join("older"), folder.path().join("used"));
    let script = format!(
        "#!/bin/sh\ncase \"$*\" in *--tls*) exit 2; esac\necho $1 >> {}\nexec {} \"$@\"\n",
        used.display(),
        env!("CARGO_BIN_EXE_kestrel")
    );
    std::fs::write(&binary, script).unwrap();
    std::fs::set_permissions(&binary, PermissionsExt::from_mode(0o755)).unwrap();
    let workload =
        format!("{STOCK}[stock]\ntls = true\n[[fault]]\nat_s = 1\nrole = 'rpc'\nfor_s = 1");
    let args = format!("--ledgers 1 --logs 1 --binary {}", binary.display());
    assert_eq!(report_of(&workload, &args).await["wallets"]["tls"], true);
    assert_eq!(std::fs::read_to_string(used).unwrap(), "devnet\ndevnet\nnode\n");
}

#[tokio::test]
async fn an_unknown_token_reconciles_when_it_is_spent_as_it_arrives() {
    let load = "erc20_share = 0.6\nunknown_token_share = 0.7\nrespend_share = 0.5\n";
    let (_permit, home) = (permit().await, tempfile::tempdir().unwrap());
    std::fs::write(home.path().join("w.toml"), format!("{STOCK}{load}")).unwrap();
    let args = "bench w.toml --base-port 0 --ledgers 1 --logs 1 --verifiers 1 --history history";
    kestrel(home.path(), &Vec::from_iter(args.split(' '))).await.succeeded();
    let history = std::fs::read_to_string(home.path().join("history")).unwrap();
    assert!(history.matches(r#"["unknownTokenBalance""#).count() > 20);
}

#[tokio::test]
async fn slow_builders_at_unequal_distances_keep_the_promises_through_a_restart() {
    let workload = format!(
        "sites.round_trips_ms = [10, 30, 40]
        system = {{ block_interval_s = 0.5, proof_s = [0.5, 0.5], confirmers = 1 }}
        fault = [
          {{ action = 'slow_execution', pick = 'all', factor = 3, for_s = 0 }},
          {{ action = 'few_cores', role = 'rpc', pick = 'all', for_s = 1 }},
          {{ action = 'kill', at_s = 0.5, for_s = 0.5 }},
        ]
        {SMALL}"
    );
    let report = report_of(&workload, "--ledgers 3 --logs 3").await;
    assert_eq!(report["faults"].as_array().unwrap().len(), 5, "{}", report["faults"]);
    // A send crosses to the nearest other site and back before it is accepted.
    assert!(report["accept"]["p50S"].as_f64() > Some(0.010), "{}", report["accept"]);
}

#[tokio::test]
async fn the_smoke_workload_passes_while_an_rpc_node_is_killed() {
    let (_permit, home) = (permit().await, tempfile::tempdir().unwrap());
    let workload = format!("{SMOKE}\n[[fault]]\nat_s = 2\nrole = 'rpc'\nfor_s = 1\n");
    std::fs::write(home.path().join("w.toml"), workload).unwrap();
    let args = "bench w.toml --base-port 0 --ledgers 3 --logs 3 --verifiers 1 \
                --json report.json --history history.jsonl";
    kestrel(home.path(), &args.split_whitespace().collect::<Vec<_>>()).await.succeeded();

    let report = report_in(home.path());
    assert_eq!((&report["violations"], &report["open"]), (&json!([]), &json!(0)));
    assert_eq!(report["faults"][0]["action"], "kill");
    assert_eq!(report["referenceParticipants"], json!([]));
    for figure in ["rssMibByRole", "diskMibByRole"] {
        assert!(report["samples"][0][figure]["log"].as_f64().unwrap() > 0.0);
    }
    assert!(report["legsSettled"].as_u64().unwrap() > 0);
    let history = std::fs::read_to_string(home.path().join("history.jsonl")).unwrap();
    let rows = history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert_eq!(report["offered"], rows.filter(|row| row[0] == "tx").count());
    assert_eq!(home.path().read_dir().unwrap().count(), 3, "the cluster's folder is removed");
}

#[tokio::test]
async fn generators_that_share_a_workload_each_reconcile_their_part() {
    let devnet = Devnet::start(&[]).await;
    let home = devnet.home();
    let play = async |share: u8, start_s: u64| {
        let shared = format!(
            "--share {share}/2 --start-at {start_s} --json {share}.json --history {share}.jsonl"
        );
        let args = "bench w.toml --cluster .kestrel".split(' ').chain(shared.split(' '));
        kestrel(home, &Vec::from_iter(args)).await
    };
    std::fs::write(home.join("w.toml"), SMALL).unwrap();
    play(1, 0).await.failed_naming(&["--share", "contract calls"]);
    std::fs::write(home.join("w.toml"), SMALL.replace("contract_share = 0.3", "")).unwrap();
    let started = Instant::now();
    play(2, 0).await.failed_naming(&["after --start-at"]);

    // That run showed how long set-up takes on this machine.
    let start = SystemTime::now() + 4 * started.elapsed() + Duration::from_secs(5);
    let start_s = start.duration_since(UNIX_EPOCH).unwrap().as_secs();
    let (first, second) = tokio::join!(play(1, start_s), play(2, start_s));
    for (share, run) in [(1, first), (2, second)] {
        run.succeeded();
        let report = std::fs::read(home.join(format!("{share}.json"))).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        assert!(report["legsSettled"].as_u64().unwrap() > 0);
        let history = std::fs::read_to_string(home.join(format!("{share}.jsonl"))).unwrap();
        let mut blocks = history.lines().filter(|line| line.starts_with(r#"["block","#));
        assert!(blocks.clone().any(|block| !block.contains(r#""unlisted":0"#)));
        assert!(blocks.all(|block| !block.contains(r#""tx":null"#)), "it was sent the other's");
    }
}

#[tokio::test]
async fn a_run_fails_if_a_node_that_it_could_do_without_is_dead() {
    let mut devnet = Devnet::start(&[]).await;
    devnet.kill("verifier-2").await;
    let workload = "clients = 'patient'
        population = { wallets = 5, banks = 3, allocations = 0 }
        phase = [{ duration_s = 2, tx_per_s = 20, edits_per_s = 0, leg_share = 0 }]";
    std::fs::write(devnet.home().join("w.toml"), workload).unwrap();
    let args = ["bench", "w.toml", "--cluster", ".kestrel", "--json", "report.json"];
    assert_eq!(kestrel(devnet.home(), &args).await.code, Some(1));
    let report = report_in(devnet.home());
    assert_eq!(report["violations"], json!([]));
    let [why] = &report["invalid"].as_array().unwrap()[..] else { panic!("{}", report["invalid"]) };
    assert!(why.as_str().unwrap().starts_with("verifier-2 does not answer"), "{why}");
}

#[tokio::test]
async fn an_rpc_nodes_execution_can_be_slowed() {
    // The fault fails once it has looked for the thread for 5 s.
    let workload = "system = { block_interval_s = 0.5, proof_s = [0.5, 0.5], confirmers = 1 }
        population = { wallets = 100, banks = 2, allocations = 0 }
        phase = [{ duration_s = 8, tx_per_s = 20, edits_per_s = 0, leg_share = 0 }]
        fault = [{ action = 'slow_execution', role = 'rpc', pick = 'all', for_s = 7 }]";
    let report = report_of(workload, "--ledgers 1 --logs 1").await;
    assert_eq!(report["faults"][0]["action"], "slow_execution");
}

#[tokio::test]
async fn a_running_cluster_reconciles_run_after_run_and_fails_when_it_stalls() {
    let mut devnet = Devnet::start(&[]).await;
    let home = devnet.home().to_owned();
    let args = ["bench", "w.toml", "--cluster", ".kestrel", "--json", "report.json"];
    for (seed, flags) in [(1, &[][..]), (2, &["--flood", "--flood-per-s=10"])] {
        std::fs::write(home.join("w.toml"), format!("seed = {seed}\n{SMALL}")).unwrap();
        kestrel(&home, &[&args, flags].concat()).await.succeeded();
        for kind in ["payments", "calls"] {
            assert!(report_in(&home)[kind]["count"].as_u64().unwrap() > 0, "no {kind}");
        }
    }
    assert_eq!(report_in(&home)["referenceParticipants"], json!(["participant-01"]));
    let notes = &report_in(&home)["notes"];
    assert!(notes["flood of unfunded: insufficient_funds"].is_u64(), "{notes}");

    let provers = devnet.client.cluster.of_role(Role::Prover).map(|node| node.name.clone());
    for name in provers.collect::<Vec<_>>() {
        devnet.kill(&name).await;
    }
    std::fs::write(home.join("w.toml"), format!("drain_s = 1\n{SMALL}")).unwrap();
    assert_eq!(kestrel(&home, &args).await.code, Some(1));
    assert_eq!(report_in(&home)["violations"][0]["promise"], "P4");
}

#[tokio::test]
async fn payments_go_on_beside_heavy_floods_and_every_payout_is_paid() {
    let (_permit, home) = (permit().await, tempfile::tempdir().unwrap());
    let floods = "floods = ['heavy-unpaid', 'heavy-paid', 'payouts']
        heavy_flood = { wallets = 1, gas = 300_000 }
        system = { block_interval_s = 1, proof_s = [0.2, 0.2], confirmers = 2 }";
    std::fs::write(home.path().join("w.toml"), format!("{floods}\n{SMALL}")).unwrap();
    let args = "bench w.toml --base-port 0 --ledgers 1 --logs 1 --verifiers 1 --flood-per-s 5 \
                --json report.json";
    kestrel(home.path(), &args.split_whitespace().collect::<Vec<_>>()).await.succeeded();

    let notes = &report_in(home.path())["notes"];
    assert!(notes["flood of heavy-unpaid: accepted"].is_u64(), "{notes}");
    assert!(notes["flood of heavy-paid: accepted"].is_u64(), "{notes}");
    assert_eq!(notes["flood of payouts: paid"], 50, "{notes}");
    assert_eq!(notes["flood of payouts: a payee has its coin"], 20_000, "{notes}");
}

#[tokio::test]
async fn a_mistake_in_the_workload_names_the_file_and_the_key() {
    let home = tempfile::tempdir().unwrap();
    std::fs::write(home.path().join("w.toml"), "[load]\nleg_share = 8").unwrap();
    let ran = kestrel(home.path(), &["bench", "w.toml"]).await;
    ran.failed_naming(&["w.toml", "load.leg_share", "from 0 to 1"]);
}
