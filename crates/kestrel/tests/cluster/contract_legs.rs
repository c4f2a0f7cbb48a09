//! Legs that contracts make are judged in their turn, however they depend on each other.

use std::{ops::Range, slice::from_ref};

use alloy_primitives::{Address, B256, U256};
use alloy_sol_types::{SolCall, sol};
use futures::{StreamExt, stream};
use kestrel_chain::testing::{Wallet, unsigned};
use kestrel_protocol::{
    Amount, Role, gateway,
    genesis::COIN,
    log::SignedTx,
    payout::{RefFrom, payCall},
};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::{
    crowd::{assert_all, deploy, outcomes, send, send_while_paused, signal_all, until_all},
    harness::{Devnet, coins, eventually},
};

const PAYOUT: &str = include_str!("../../../../contracts/compiled/DevPayout.hex");
const PROBE: &str = include_str!("../../../../contracts/compiled/Probe.hex");
const RECIPIENT: &str = "bank-02";
const MISSING: B256 = B256::repeat_byte(7);
/// Enough that a denial for each pair of them would fill the log's backlog.
const CROWD: Range<u64> = 10..3210;

sol! {
    struct Call { address to; uint256 value; bytes data; bool mayFail; }
    function run(Call[] calls);
}

/// A cluster on which wallet 0 has deployed a contract.
struct Scene {
    net: Devnet,
    contract: Address,
}

impl Scene {
    async fn start(code: &str) -> Self {
        let net = Devnet::start(&["--wallets", &CROWD.end.to_string()]).await;
        Self { contract: deploy(&net, Wallet::new(0), code).await, net }
    }

    async fn allocation(&self, amount: U256) -> B256 {
        self.net.client.live_allocation(0, 1, amount).await.unwrap()
    }

    async fn as_owner(&self, method: &str, params: Value) -> Value {
        let client = &self.net.client;
        client.command(&client.cluster.banks[0].token, method, params).await.unwrap()
    }

    async fn read(&self, allocation: B256) -> Value {
        let (client, id) = (&self.net.client, json!({ "id": allocation }));
        let token = &client.cluster.operator_token;
        client.ledger(token, "harrowgate_getAllocation", id).await.unwrap()
    }

    /// Has the payout contract withdraw one coin.
    fn pay_out(&self, (wallet, nonce): (u64, u64), from: RefFrom, allocation: B256) -> SignedTx {
        let input = pay_call(from, allocation).abi_encode();
        Wallet::new(wallet).sign(unsigned(nonce, self.contract.into(), COIN, input))
    }

    /// Has the probe contract make a call, with its own cash.
    fn relay(&self, wallet: u64, to: Address, call: impl SolCall, value: U256) -> SignedTx {
        let calls = vec![Call { to, value, data: call.abi_encode().into(), mayFail: false }];
        let input = runCall { calls }.abi_encode();
        Wallet::new(wallet).sign(unsigned(0, self.contract.into(), 0, input))
    }

    /// Each wrong prediction costs a round trip to Harrowgate, during which everybody waits.
    async fn wrong_predictions(&self) -> f64 {
        let (http, mut total) = (reqwest::Client::builder().no_proxy().build().unwrap(), 0.0);
        for node in self.net.client.cluster.of_role(Role::Builder) {
            let reply = http.get(format!("{}/metrics", node.ops)).send().await.unwrap();
            let text = reply.text().await.unwrap();
            let value = |name| text.lines().find_map(|line| line.strip_prefix(name));
            let value = value("kestrel_wrong_predictions_total ").expect("a builder counts them");
            total += value.parse::<f64>().unwrap();
        }
        total
    }

    /// Sends `crowd` with a payment and a good leg behind it. Only the crowd is refused.
    async fn refuses_all(&self, crowd: &[SignedTx], reason: &str) {
        let allocation = self.allocation(coins(1)).await;
        let behind = [
            Wallet::new(1).pay(0, Address::ZERO, 1),
            self.pay_out((2, 0), RefFrom::Counter, allocation),
        ];
        send(&self.net, crowd).await;
        send(&self.net, &behind).await;
        assert_all(&self.net, &behind, "succeeded").await;
        assert_all(&self.net, crowd, reason).await;
        // A builder's copy may be behind on the few edits that the test made.
        let wrong = self.wrong_predictions().await;
        assert!(wrong <= 8.0, "{wrong} wrong predictions for {} legs", crowd.len());
    }

    /// Sends `groups` while a role is paused, and reads what `allocation` has held once the
    /// last is judged. Nothing commits meanwhile, so a hold has no other way to end.
    async fn held_after(&self, paused: Role, groups: &[&[SignedTx]], allocation: B256) -> U256 {
        signal_all(&self.net, Role::Verifier, Signal::SIGSTOP);
        send_while_paused(&self.net, paused, groups).await;
        let last = groups[groups.len() - 1];
        until_all(&self.net, last, |tx| matches!(&*tx.status, "refusing" | "proposed")).await;
        let held = serde_json::from_value(self.read(allocation).await["held"].take()).unwrap();
        signal_all(&self.net, Role::Verifier, Signal::SIGCONT);
        held
    }

    /// A good leg that waits for its wallet's nonce 0, and then a bad leg at that nonce.
    fn doomed_pair(&self, wallet: u64, allocation: B256) -> [SignedTx; 2] {
        [self.pay_out((wallet, 1), RefFrom::Caller, allocation), withdrawal(wallet, MISSING, COIN)]
    }
}

fn pay_call(from: RefFrom, allocation: B256) -> payCall {
    let (allocations, recipient) = (vec![allocation], RECIPIENT.into());
    payCall { from, reference_: B256::ZERO, allocations, recipient, spread: U256::ZERO }
}

/// A wallet's first transaction, which calls the gateway itself.
fn withdrawal(wallet: u64, allocation: B256, amount: Amount) -> SignedTx {
    Wallet::new(wallet).withdraw(0, B256::ZERO, allocation, RECIPIENT, amount)
}

#[tokio::test]
async fn a_crowd_on_a_revoked_allocation_with_refs_from_a_counter_holds_up_nobody() {
    let scene = Scene::start(PAYOUT).await;
    let revoked = scene.allocation(coins(1)).await;
    scene.as_owner("harrowgate_revokeAllocation", json!({ "id": revoked })).await;
    let pay_out = |wallet| scene.pay_out((wallet, 0), RefFrom::Counter, revoked);
    scene.refuses_all(&CROWD.map(pay_out).collect::<Vec<_>>(), "allocation_revoked").await;
}

#[tokio::test]
async fn a_crowd_that_claims_one_false_deposit_holds_up_nobody() {
    let scene = Scene::start(PAYOUT).await;
    let crowd: Vec<_> = CROWD.map(|wallet| Wallet::new(wallet).claim(0, MISSING, COIN)).collect();
    scene.refuses_all(&crowd, "deposit_missing").await;
}

#[tokio::test]
async fn legs_with_the_block_number_in_their_ref_all_settle_on_exact_allocations() {
    let scene = &Scene::start(PAYOUT).await;
    let pay_out = async |wallet| {
        scene.pay_out((wallet, 0), RefFrom::BlockNumber, scene.allocation(coins(1)).await)
    };
    let txs: Vec<_> = stream::iter(CROWD.take(990)).map(pay_out).buffered(32).collect().await;
    // A stream of small batches runs across several cuts.
    for batch in txs.chunks(10) {
        send(&scene.net, batch).await;
    }
    assert_all(&scene.net, &txs, "succeeded").await;
}

#[tokio::test]
async fn a_leg_behind_its_senders_bad_leg_holds_nothing() {
    let scene = Scene::start(PAYOUT).await;
    let allocation = scene.allocation(coins(1)).await;
    let pair = scene.doomed_pair(1, allocation);
    assert_eq!(
        scene.held_after(Role::Builder, &[&pair[..1], &pair[1..]], allocation).await,
        U256::ZERO
    );

    let honest = [withdrawal(2, allocation, COIN)];
    send(&scene.net, &honest).await;
    assert_all(&scene.net, &honest, "succeeded").await;
    assert_eq!(
        outcomes(&scene.net, &pair).await,
        ["earlier_transaction_refused", "allocation_missing"]
    );
}

#[tokio::test]
async fn a_leg_signed_after_the_expiry_inherits_no_hold_from_one_with_the_same_terms() {
    let scene = Scene::start(PAYOUT).await;
    let (client, banks) = (&scene.net.client, &scene.net.client.cluster.banks);
    let expires_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() + 30_000;
    let terms = json!({
        "recipient": RECIPIENT, "amount": coins(1), "drawer": "any", "expiresAt": U256::from(expires_ms),
    });
    let id = scene.as_owner("harrowgate_createAllocation", terms).await["id"].take();
    let accept = client.command::<Value>(
        &banks[1].token,
        "harrowgate_acceptAllocation",
        json!({ "id": id }),
    );
    accept.await.unwrap();
    let allocation = serde_json::from_value(id).unwrap();

    // Nothing commits until the late leg is in the log, so no commit ends a hold before then.
    signal_all(&scene.net, Role::Verifier, Signal::SIGSTOP);
    let pair = scene.doomed_pair(1, allocation);
    send_while_paused(&scene.net, Role::Builder, &[&pair[..1], &pair[1..]]).await;
    let has_ended = async || (scene.read(allocation).await["state"] != "live").then_some(());
    eventually("the expiry", has_ended).await;
    let late = [scene.pay_out((2, 0), RefFrom::Caller, allocation)];
    send(&scene.net, &late).await;
    signal_all(&scene.net, Role::Verifier, Signal::SIGCONT);
    assert_all(&scene.net, &late, "allocation_expired").await;
}

#[tokio::test]
async fn cash_from_a_false_claim_holds_nothing() {
    let scene = Scene::start(PROBE).await;
    let (client, bank) = (&scene.net.client, &scene.net.client.cluster.banks[0]);
    let balance = client.ledger(&bank.token, "harrowgate_getBalance", json!({ "bank": bank.name }));
    let mut balance: Value = balance.await.unwrap();
    let amount: U256 = serde_json::from_value(balance["free"].take()).unwrap();
    let allocation = scene.allocation(amount).await;

    let payout = deploy(&scene.net, Wallet::new(6), PAYOUT).await;
    let bad = gateway::withdrawCall::new((B256::ZERO, MISSING, RECIPIENT.into()));
    let fund = [Wallet::new(7).pay(0, scene.contract, 1)];
    send(&scene.net, &fund).await;
    assert_all(&scene.net, &fund, "succeeded").await;

    // The bad leg and the claim come from one contract, and the withdrawal from another.
    let txs = [
        scene.relay(1, gateway::ADDRESS, bad, U256::ONE),
        scene.relay(
            2,
            gateway::ADDRESS,
            gateway::claimCall { deposit: MISSING, amount },
            U256::ZERO,
        ),
        scene.relay(3, payout, pay_call(RefFrom::Counter, allocation), amount),
        // Once this is refusing, those before it have been judged.
        withdrawal(4, MISSING, COIN),
    ];
    // The question about the first is still unanswered when the others execute.
    let held = scene.held_after(Role::Ledger, &txs.each_ref().map(from_ref), allocation).await;
    assert_eq!(held, U256::ZERO);

    let honest = [withdrawal(5, allocation, COIN)];
    send(&scene.net, &honest).await;
    assert_all(&scene.net, &honest, "succeeded").await;
    let expected = ["allocation_missing", "deposit_missing", "reverted", "allocation_missing"];
    assert_eq!(outcomes(&scene.net, &txs).await, expected);
}

#[tokio::test]
async fn a_strangers_bad_leg_does_not_change_which_of_two_good_legs_settles() {
    let scene = Scene::start(PAYOUT).await;
    let allocation = scene.allocation(coins(1)).await;
    let txs = [
        scene.pay_out((1, 0), RefFrom::Counter, MISSING),
        scene.pay_out((2, 0), RefFrom::Counter, allocation),
        withdrawal(3, allocation, COIN),
    ];
    assert_eq!(
        scene.held_after(Role::Builder, &txs.each_ref().map(from_ref), allocation).await,
        coins(1)
    );
    let expected = ["allocation_missing", "succeeded", "allocation_insufficient"];
    assert_eq!(outcomes(&scene.net, &txs).await, expected);
}
