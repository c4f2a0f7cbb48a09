//! A refusal that only the archive can tell from a later copy's still reaches every subscriber.

use std::{fs, path::PathBuf};

use kestrel_chain::testing;
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};

use crate::{
    archived::{launch, outlast_window},
    statuses::expect,
    world::{PAYEE, Pushes, Rpc, World, alice, bob, hex, until},
};

/// A restarted node whose archive is away, and alone has Alice's payment at nonce 0.
struct Outage {
    world: World,
    rpc: Rpc,
    paid: SignedTx,
    archive: PathBuf,
    _folder: tempfile::TempDir,
}

impl Outage {
    async fn start() -> Self {
        let (_folder, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
        let archive = _folder.path().join("archive");
        fs::create_dir(&archive).unwrap();
        let rpc = launch(&world, "rpc-1", &archive).await;
        let paid = alice().pay(0, PAYEE, 1);
        rpc.send(&paid).await;
        outlast_window(&world, rpc).await;
        fs::rename(&archive, archive.with_extension("away")).unwrap();
        let rpc = launch(&world, "rpc-1", &archive).await;
        Self { world, rpc, paid, archive, _folder }
    }

    fn end(&self) {
        fs::rename(self.archive.with_extension("away"), &self.archive).unwrap();
    }

    async fn statuses(&self, wanted: &[&str]) -> Pushes {
        self.rpc.subscribe("kestrel", json!(["transactionStatus", { "statuses": wanted }])).await
    }
}

async fn refused_hashes(outcomes: &mut Pushes) -> Vec<Value> {
    let message = outcomes.next().await;
    message["refused"].as_array().unwrap().iter().map(|it| it["hash"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_that_is_final_before_the_archive_answers_is_pushed_and_a_copys_is_not() {
    let outage = Outage::start().await;
    let Outage { world, rpc, paid, .. } = &outage;
    let mut outcomes = rpc.subscribe("kestrel", json!(["outcomes"])).await;
    let mut statuses = outage.statuses(&["finalized", "refused"]).await;
    let (rival, fresh) = (alice().pay(0, PAYEE, 9), bob().pay(0, PAYEE, 1));
    for tx in [paid, &rival] {
        world.stores().append(tx.clone());
    }
    let number = world.finalize(rpc).await.header.number;
    rpc.wait_until_none_is_open().await;
    // Other statuses do not wait for the archive.
    rpc.send(&fresh).await;
    world.finalize(rpc).await;
    expect(&mut statuses, &fresh, "finalized").await;

    outage.end();
    assert_eq!(refused_hashes(&mut outcomes).await, [json!(rival.hash)]);
    assert_eq!(expect(&mut statuses, &rival, "refused").await["reason"], "nonce_used");
    let mut replay = rpc.subscribe("kestrel", json!(["outcomes", { "from": hex(number) }])).await;
    assert_eq!(refused_hashes(&mut replay).await, [json!(rival.hash)]);
    let last = bob().pay(1, PAYEE, 1);
    rpc.send(&last).await;
    world.finalize(rpc).await;
    expect(&mut statuses, &last, "finalized").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_provisional_refusal_is_pushed_once_the_archive_has_answered() {
    let outage = Outage::start().await;
    let Outage { world, rpc, paid, .. } = &outage;
    let mut refusing = outage.statuses(&["refusing"]).await;
    let rival = alice().pay(0, PAYEE, 9);
    for tx in [paid, &rival] {
        world.stores().append(tx.clone());
    }
    until(async || rpc.pending_nonce(bob()).await == hex(0)).await;
    outage.end();
    expect(&mut refusing, &rival, "refusing").await;
}
