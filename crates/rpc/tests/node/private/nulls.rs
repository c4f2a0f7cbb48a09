//! A `null` never takes the place of what its caller has seen, and tells nobody what it may not see.

use std::fs;

use alloy_primitives::B256;
use contract::{releaseCall, revokeCall};
use kestrel_protocol::{
    Reason, gateway,
    payout::{self, RefFrom},
};

use super::*;
use crate::archived;

const ALLOCATION: B256 = B256::repeat_byte(9);
const BY_HASH: &str = "kestrel_getTransactionStatus";
const BY_ID: &str = "kestrel_getWithdrawalStatus";

impl Chain {
    /// The status, `null`, or the reason of the error.
    async fn told(&self, viewer: Party, method: &str, key: B256) -> String {
        match viewer.at(&self.rpc).call(method, json!([key])).await {
            Ok(found) => found["status"].as_str().unwrap_or("null").into(),
            failed => reason(failed),
        }
    }

    /// What a viewer is told of a withdrawal, by its hash and by its ID.
    async fn told_of(&self, viewer: Party, [hash, id]: [B256; 2]) -> [String; 2] {
        [self.told(viewer, BY_HASH, hash).await, self.told(viewer, BY_ID, id).await]
    }

    /// Commits a withdrawal, and gives its hash and its ID.
    async fn withdraw(&self, party: Party) -> [B256; 2] {
        let nonce = self.nonce(party);
        let reference = B256::with_last_byte(nonce as u8);
        let tx = party.wallet().withdraw(nonce, reference, ALLOCATION, "bank-02", 1);
        self.commit([tx.clone()]).await;
        [tx.hash, gateway::withdrawal_id(CHAIN_ID, party.address(), reference)]
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whoever_has_lost_a_wallet_or_a_right_gets_no_null_for_what_it_can_have_seen() {
    let chain = Chain::start().await;
    for (wallet, bank) in [(Me, Bank), (Other, Rival), (Third, Rival)] {
        assert!(chain.act(bank, wallet.consents(bank, 0, 0)).await);
    }
    let mut earlier = Vec::new();
    for (viewer, wallet) in [(Bank, Me), (Rival, Other), (Rival, Third), (Auditor, Payer)] {
        let keys = chain.withdraw(wallet).await;
        assert_eq!(chain.told_of(viewer, keys).await, ["finalized", "settled"]);
        earlier.push((viewer, wallet, keys));
    }
    let (open, socket) =
        (Me.wallet().pay(2, Payer.address(), 1), Bank.at(&chain.rpc).on_socket().await);
    assert_eq!(reason(socket.send(&open).await), "ok");
    let watched = json!(["transactionStatus", { "hashes": [open.hash] }]);
    let mut pushes = socket.subscribe("kestrel", watched).await.unwrap();
    assert!(next(&mut pushes).await.is_some());

    assert!(chain.act(Bank, releaseCall { wallet: Me.address() }).await);
    // Nobody comes to see anything by losing a right that it never had.
    let rights = [(Kind::Bank, Rival), (Kind::Auditor, Auditor), (Kind::Auditor, Officer)];
    let rights = rights.map(|(kind, party)| Right::of(kind, party.address())).into();
    assert!(chain.act(Officer, revokeCall { rights }).await);
    assert_eq!(chain.told(Bank, BY_HASH, open.hash).await, "forbidden");
    chain.commit([Me.wallet().pay(1, Payer.address(), 1)]).await;
    while let Some(pushed) = next(&mut pushes).await {
        assert_ne!(pushed["status"], "finalized");
    }

    chain.world.stores().skip(Duration::from_secs(3_700));
    chain.commit([]).await;
    assert!(chain.act(Bank, Third.consents(Bank, 1, 0)).await);
    for (viewer, wallet, keys) in earlier {
        assert_eq!(chain.told_of(viewer, keys).await, ["forbidden"; 2], "{viewer:?} {wallet:?}");
        for keys in [chain.withdraw(wallet).await, [B256::ZERO; 2]] {
            assert_eq!(chain.told_of(viewer, keys).await, ["null"; 2], "{viewer:?} {wallet:?}");
        }
        assert_eq!(chain.told_of(Officer, keys).await, ["null"; 2]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_keeps_the_status_of_an_id_that_others_ask_for_until_one_of_them_settles_it() {
    let chain = Chain::start().await;
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    let id = gateway::withdrawal_id(CHAIN_ID, payout::ADDRESS, B256::ZERO);
    let ask = |party: Party, amount, denial: Option<Reason>| {
        let reference = (RefFrom::Caller, B256::ZERO);
        let tx = party.wallet().pay_out(0, reference, &[ALLOCATION], "bank-02", amount);
        denial.inspect(|reason| chain.world.stores().deny(tx.hash, *reason));
        tx
    };
    let hash_told = async |viewer: Party| {
        let told = viewer.at(&chain.rpc).call(BY_ID, json!([id])).await;
        told.unwrap()["transactionHash"].take()
    };
    let [own, others] = [Me, Other].map(|it| ask(it, 1, Some(Reason::AllocationInsufficient)));
    chain.commit([own.clone()]).await;
    chain.commit([others.clone()]).await;
    for (viewer, tx) in [(Me, &own), (Bank, &own), (Other, &others), (Auditor, &others)] {
        assert_eq!(hash_told(viewer).await, json!(tx.hash), "{viewer:?}");
    }
    assert_eq!(chain.told(Rival, BY_ID, id).await, "null");

    chain.commit([ask(Third, 2, None)]).await;
    for (viewer, told) in
        [(Me, "forbidden"), (Bank, "forbidden"), (Third, "settled"), (Rival, "null")]
    {
        assert_eq!(chain.told(viewer, BY_ID, id).await, told, "{viewer:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_the_archive_away_anothers_old_payment_is_answered_like_an_unknown_one() {
    let folder = tempfile::tempdir().unwrap();
    let [archive, away] = ["archive", "away"].map(|name| folder.path().join(name));
    fs::create_dir(&archive).unwrap();
    let mut chain = Chain::start().await;
    chain.rpc.stop().await;
    chain.rpc = archived::launch(&chain.world, "rpc-2", &archive).await;
    let [cached, old] = [chain.withdraw(Other).await, chain.withdraw(Other).await];
    let index = chain.rpc.node.data_dir.join("history/index");
    while chain.commit([]).await.header.number < 160 {}
    let names = || index.read_dir().unwrap().flatten().map(|entry| entry.file_name());
    until(async || names().all(|name| name.to_str().unwrap()[..12] >= *"000000000064")).await;
    let recent = chain.withdraw(Other).await;
    assert_eq!(chain.told_of(Other, cached).await, ["finalized", "settled"]);
    for keys in [cached, recent, [B256::ZERO; 2]] {
        assert_eq!(chain.told_of(Me, keys).await, ["null"; 2]);
    }

    fs::rename(&archive, &away).unwrap();
    let socket = Me.at(&chain.rpc).on_socket().await;
    let own = Me.wallet().pay(0, Payer.address(), 1);
    let watched = json!(["transactionStatus", { "hashes": [old[0], own.hash] }]);
    let mut pushes = socket.subscribe("kestrel", watched).await.unwrap();
    for (method, place) in [(BY_HASH, 0), ("eth_getTransactionReceipt", 0), (BY_ID, 1)] {
        let of_unknown = socket.call(method, json!([B256::ZERO])).await;
        for keys in [old, cached, recent] {
            assert_eq!(socket.call(method, json!([keys[place]])).await, of_unknown, "{method}");
        }
    }
    assert_eq!(chain.told_of(Other, recent).await, ["finalized", "settled"]);
    assert_eq!(reason(socket.send(&own).await), "ok");
    assert_eq!(next(&mut pushes).await.unwrap()["hash"], json!(own.hash));
}
