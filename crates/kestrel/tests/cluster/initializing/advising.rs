//! What `kestrel init` says of a chain that exists is true.

use std::fs;

use alloy_primitives::B256;
use kestrel_net::files;
use kestrel_protocol::{Role, SecretKey};
use serde_json::{Value, json};

use crate::{
    harness::{client_of, eventually},
    hosts::{Hosts, REPLICAS, WORKERS},
};

#[tokio::test]
async fn a_later_participant_that_has_its_own_key_is_left_alone() {
    let (hosts, core) = (Hosts::new().await, format!("{REPLICAS}\n{WORKERS}"));
    let mut running = hosts.start(&hosts.init(&[("core", &core)]).await, "core").await;
    let layout = [("core", core.as_str()), ("new", "verifiers = ['birch']")];
    let said = hosts.try_init(&layout, &[]).await.succeeded();
    let (_, rest) =
        said.split_once("birch confirms nothing until the operator adds its key, ").unwrap();
    let (issued, seed) = (rest.lines().next().unwrap(), B256::repeat_byte(7));

    let cluster = hosts.init(&layout).await;
    let verifier = cluster.of_role(Role::Verifier).last().unwrap();
    fs::write(verifier.config.with_file_name("participant.keys"), seed.to_string()).unwrap();
    let _new = hosts.start(&cluster, "new").await;
    let own = B256::from(SecretKey::from(seed).public()).to_string();
    hosts.run_as_both(&["operator", "set-confirmer", "birch", &own]).await;
    let said = hosts.try_init(&layout, &[]).await.succeeded();
    assert!(!said.contains("confirms nothing") && !said.contains(issued), "{said}");

    let undone = hosts.run(&["operator", "set-confirmer", "birch", issued]).await;
    hosts.approve(&undone, &[]).await.failed_naming(&["the operator could confirm for birch"]);
    hosts.approve(&undone, &["--unchecked"]).await.succeeded();
    assert!(undone.stderr.contains(&format!("replaces birch's key {own}")), "{undone:?}");
    Hosts::kill(&mut running).await;
    let said = hosts.try_init(&layout, &[]).await.succeeded();
    assert!(said.contains("does not answer to say whether birch confirms"), "{said}");
}

#[tokio::test]
async fn replicas_that_are_added_to_a_running_group_are_not_counted_as_voters() {
    let (hosts, core) = (Hosts::new().await, format!("{REPLICAS}\n{WORKERS}"));
    let _core = hosts.start(&hosts.init(&[("core", &core)]).await, "core").await;
    let layout = [("core", core.as_str()), ("new", "ledgers = 2")];
    for _ in 0..2 {
        let said = hosts.try_init(&layout, &[]).await.succeeded();
        assert!(said.contains("no vote for ledger-2, ledger-3"), "{said}");
        assert!(!said.contains("no vote for log"), "{said}");
    }
    let client = client_of(hosts.init(&layout).await);
    let _new = hosts.spawn(&client.cluster, "new");
    let newcomer = client.cluster.of_role(Role::Ledger).last().unwrap();
    eventually("the newcomer say what it needs", async || {
        let status = client.node_status(newcomer).await?;
        status.details.get("waitingFor")?.as_str()?.contains("replica replace").then_some(())
    })
    .await;
    eventually("the status count one voter", async || {
        let status = hosts.run(&["status"]).await.stdout;
        status.find("1 of 1 ready; leader: ledger-1").and(status.find("no vote: ledger-2 ledger-3"))
    })
    .await;
}

#[tokio::test]
async fn no_edit_of_the_secrets_is_passed_over() {
    let (hosts, core) = (Hosts::new().await, format!("{REPLICAS}\n{WORKERS}"));
    hosts.init(&[("core", &core)]).await;
    let layout = [("core", core.as_str()), ("new", "verifiers = ['birch']")];
    hosts.init(&layout).await;
    let path = hosts.home().join("deployment/secrets.json");
    let original: Value = files::read_json(&path).unwrap();
    let init_with = async |pointer: &str| {
        let mut edited = original.clone();
        *edited.pointer_mut(pointer).unwrap() = json!(B256::repeat_byte(7));
        fs::write(&path, edited.to_string()).unwrap();
        hosts.try_init(&layout, &[]).await
    };
    for (pointer, named) in [
        ("/proverKey", "`proverKey`"),
        ("/ledgerKey", "`ledgerKey`"),
        ("/operatorKey", "`operatorKey`"),
        ("/participants/alder", "`participants.alder`"),
        ("/tokens/banks/bank-01", "`tokens`"),
        ("/authority/certificate", "`authority`"),
    ] {
        init_with(pointer).await.failed_naming(&["secrets.json", named]);
    }
    let said = init_with("/participants/birch").await.succeeded();
    assert!(said.contains("verifier-2 keeps the key in its keys.json"), "{said}");
}
