//! Non-interference. On two chains the caller's business is the same, and everybody else's differs. So
//! whatever differs in its replies is a leak. Only blocks' hashes and places in a block may.

use std::{collections::BTreeSet, fs, ops::Range, path::Path};

use alloy_primitives::{Address, B256, TxKind, U64, U256};
use alloy_sol_types::SolCall;
use futures::future::join_all;
use kestrel_access::{
    Class, METHODS, SUBSCRIPTIONS,
    contract::{self, Kind, Right},
};
use kestrel_chain::testing::{BALANCE, LIVE, unsigned};
use kestrel_protocol::{Reason, gateway, log::SignedTx};
use serde_json::{Value, json};

use super::*;

const PLACES: [&str; 4] = ["transactionIndex", "logIndex", "cursor", "endCursor"];
/// They follow the real clock.
const SUGGESTED_PRICES: Range<u64> = 1_000_000_000..1_000_200_000;
/// Only one of the chains has this account.
const NEWCOMER: Address = Address::repeat_byte(0x4e);
const NO_SUCH_METHOD: i64 = -32601;

/// A method or a kind of subscription, its parameters, and what came back, each with its chain's hashes hidden.
type Record = Vec<(String, String, Result<String, String>)>;

fn withdrawal(party: Party, nonce: u64, amount: u128) -> SignedTx {
    party.wallet().withdraw(nonce, B256::with_last_byte(nonce as u8), LIVE, "bank-02", amount)
}

/// Others' business: what is final, whose last is refused, and what is still open.
fn secrets(twin: usize) -> (Vec<SignedTx>, SignedTx) {
    let ([other, third], access) = ([Other, Third].map(Party::wallet), contract::ADDRESS);
    if twin == 0 {
        let ended = vec![other.pay(0, third.address, 7), withdrawal(Third, 0, 1)];
        return (ended, other.pay(1, third.address, 1));
    }
    let suspend = contract::suspendCall { wallet: third.address, isSuspended: true };
    let rights = vec![Right::of(Kind::Auditor, Address::repeat_byte(1))];
    let grant = contract::grantCall { rights, recovery: 0 }.abi_encode();
    let ended = vec![
        other.pay(0, Rival.address(), BALANCE / 2),
        other.pay_token(1, third.address, 5),
        withdrawal(Other, 2, 9),
        third.pay_token(0, other.address, 1),
        Rival.calls(0, access, Other.consents(Rival, 0, 0).abi_encode()),
        Rival.calls(1, access, Third.consents(Rival, 0, 0).abi_encode()),
        Rival.calls(2, access, suspend.abi_encode()),
        Officer.calls(0, access, grant.clone()),
        SecondOfficer.calls(0, access, grant),
        third.pay(1, NEWCOMER, 1),
        withdrawal(Other, 3, 2),
    ];
    (ended, third.pay_token(2, other.address, 2))
}

/// What is final, what is sent last and then becomes final, and what stays open.
fn shared() -> ([SignedTx; 5], SignedTx, SignedTx) {
    let (me, payer) = (Me.wallet(), Payer.wallet());
    let ended = [
        payer.pay(0, me.address, 5),
        payer.pay_token(1, me.address, 6),
        me.pay_token(0, payer.address, 9),
        me.pay(1, Other.address(), 1),
        withdrawal(Me, 2, 3),
    ];
    (ended, me.pay_token(3, payer.address, 1), me.pay(4, payer.address, 1))
}

fn every_tx() -> Vec<SignedTx> {
    let (ended, last, open) = shared();
    let others =
        [0, 1].map(secrets).into_iter().flat_map(|(all, open)| all.into_iter().chain([open]));
    others.chain(ended).chain([last, open]).collect()
}

fn log_filters() -> Vec<Value> {
    let [me, other] = [Me, Other].map(|it| it.address().into_word());
    let topics = [
        json!([]),
        json!([null, me]),
        json!([null, other]),
        json!([null, null, other]),
        json!([null, [me, other]]),
        json!([null, null, [other, me]]),
        json!([null, [], []]),
        json!([me]),
    ];
    Vec::from(topics.map(|topics| json!({ "fromBlock": "0x0", "topics": topics })))
}

/// Each that is allowed has a message about the last block.
fn subscriptions() -> Vec<(&'static str, Value)> {
    let (hashes, ends) =
        (Vec::from_iter(every_tx().iter().map(|it| it.hash)), ["finalized", "refused"]);
    let statuses = [
        json!({ "statuses": ends }),
        json!({ "statuses": ends, "hashes": hashes }),
        json!({ "statuses": ends, "senders": [Me.address()] }),
        json!({ "statuses": ends, "senders": [Me.address()], "hashes": [hashes[0]] }),
        json!({ "statuses": ends, "senders": [Me.address(), Other.address()] }),
    ];
    let mut all = vec![("eth", json!(["newHeads"])), ("kestrel", json!(["outcomes"]))];
    all.push(("eth", json!(["newPendingTransactions"])));
    // Even one's own outcomes come with each block's count of transactions.
    all.push(("kestrel", json!(["outcomes", { "senders": [Me.address()] }])));
    all.extend(statuses.map(|filter| ("kestrel", json!(["transactionStatus", filter]))));
    let (wallets, banks) = ([("address", Me), ("address", Other)], [("bank", Me), ("bank", Bank)]);
    for (field, party) in wallets.into_iter().chain(banks) {
        all.push(("kestrel", json!(["transfers", { field: party.address() }])));
    }
    for filter in [0, 1, 4].map(|index| log_filters().remove(index)) {
        all.extend(["eth", "kestrel"].map(|prefix| (prefix, json!(["logs", filter]))));
    }
    all
}

/// None changes the chain. `block` has everybody's business.
fn probes(block: &Block) -> Vec<(&'static str, Value)> {
    let (number, hash, mut all) = (hex(block.header.number), block.hash(), Vec::new());
    let ([me, other], spying) = ([Me, Other].map(Party::address), spying_code());
    for at in [me, other, Third.address(), Rival.address(), testing::OPERATOR, gateway::ADDRESS] {
        for tag in [json!("latest"), json!("pending"), number.clone()] {
            let methods = ["eth_getBalance", "eth_getTransactionCount", "eth_getCode"];
            all.extend(methods.map(|method| (method, json!([at, tag]))));
        }
        all.extend([
            ("kestrel_getAccess", json!([at])),
            ("kestrel_getTransfers", json!([{ "address": at }])),
            ("kestrel_getTransfers", json!([{ "bank": at }])),
            ("kestrel_getTransfers", json!([{ "bank": at, "address": me }])),
            ("kestrel_getTransfers", json!([{ "address": at, "sender": me }])),
            ("kestrel_getTransactionsBySender", json!([{ "sender": at }])),
            ("kestrel_getTransactionsBySender", json!([{ "sender": at, "address": me }])),
            ("eth_getProof", json!([at, [], "latest"])),
            ("eth_getStorageAt", json!([at, "0x0", "latest"])),
        ]);
    }
    all.push(("kestrel_getTransfers", json!([{ "bank": Bank.address() }])));
    for tx in every_tx() {
        let methods = [
            "eth_getTransactionByHash",
            "eth_getTransactionReceipt",
            "kestrel_getTransactionStatus",
        ];
        all.extend(methods.map(|method| (method, json!([tx.hash]))));
    }
    for (party, reference) in [(Me, 2), (Other, 2), (Other, 3), (Third, 0), (Payer, 9)] {
        let id = gateway::withdrawal_id(CHAIN_ID, party.address(), B256::with_last_byte(reference));
        all.push(("kestrel_getWithdrawalStatus", json!([id])));
    }
    all.extend(log_filters().into_iter().map(|filter| ("eth_getLogs", json!([filter]))));

    let data = |input: Vec<u8>| Bytes::from(input);
    let balance_of = |owner| data(balanceOfCall { owner }.abi_encode());
    let stranger = contract::registerCall { wallet: other, signature: [1; 65].into() };
    let of_rights = [
        contract::suspendCall { wallet: other, isSuspended: true }.abi_encode(),
        contract::releaseCall { wallet: other }.abi_encode(),
        stranger.abi_encode(),
    ];
    let calls = [
        json!({ "from": me, "to": other, "value": "0x1" }),
        json!({ "from": me, "to": TOKEN, "data": balance_of(me) }),
        json!({ "from": me, "to": TOKEN, "data": balance_of(other) }),
        json!({ "from": me, "to": TOKEN, "input": balance_of(other) }),
        json!({ "from": me, "to": MULTICALL, "data": data(getEthBalanceCall { owner: other }.abi_encode()) }),
        json!({ "from": me, "data": spying }),
        json!({ "from": me, "to": SPY }),
        json!({ "from": me, "to": SPY, "data": "0x01" }),
        json!({ "from": other, "to": me, "value": U256::from(BALANCE * 3 / 4) }),
        json!({ "to": me, "value": U256::from(BALANCE * 2) }),
    ];
    let of_rights = of_rights.map(|it| json!({ "to": contract::ADDRESS, "data": data(it) }));
    for mut call in calls.into_iter().chain(of_rights) {
        call["gasPrice"] = hex(SUGGESTED_PRICES.start);
        let methods = ["eth_call", "eth_estimateGas", "eth_fillTransaction"];
        all.extend(methods.map(|method| (method, json!([call]))));
    }
    for wallet in [me, NEWCOMER] {
        // At a past block no leg is checked, so any deposit will do.
        let claim = gateway::claimForCall { deposit: LIVE, amount: U256::ONE, wallet };
        let call = json!({ "to": gateway::ADDRESS, "data": data(claim.abi_encode()) });
        all.push(("eth_estimateGas", json!([call, number])));
    }
    let overrides = json!({ me.to_string(): { "code": spying } });
    all.push(("eth_call", json!([{ "from": me, "to": me }, "latest", overrides])));

    // The last block on either chain has refused the one, and spent the other's nonce or found it short.
    let cheque = Other.wallet().pay(4, me, BALANCE * 2);
    let creation = Me.wallet().sign(unsigned(0, TxKind::Create, 0, spying.into()));
    for tx in [cheque, secrets(0).0.remove(0), shared().0[2].clone(), creation] {
        all.push(("eth_sendRawTransaction", json!([tx.raw])));
        all.push(("eth_sendRawTransactionSync", json!([tx.raw])));
    }
    for tag in [number.clone(), json!("latest"), json!("pending")] {
        all.extend([false, true].map(|is_full| ("eth_getBlockByNumber", json!([tag, is_full]))));
        all.push(("eth_getHeaderByNumber", json!([tag, false])));
    }
    all.extend([
        ("eth_getBlockByHash", json!([hash, true])),
        ("eth_getHeaderByHash", json!([hash])),
        ("eth_feeHistory", json!(["0x2", number, [50]])),
        ("kestrel_getBlockStatus", json!([hash])),
        ("kestrel_getRights", json!([])),
    ]);
    let is_bare = |(name, class): &&(&str, Class)| {
        matches!(class, Class::NoToken | Class::AnyToken)
            && !name.contains("Filter")
            && all.iter().all(|(probed, _)| probed != name)
    };
    let bare = Vec::from_iter(METHODS.iter().filter(is_bare).map(|(name, _)| (*name, json!([]))));
    all.extend(bare);
    all
}

/// One party's way to one node, and what it has opened there.
struct Observer {
    party: Party,
    caller: Caller,
    filters: Vec<(String, Value)>,
    pushes: Vec<(Value, Subscription<Value>)>,
    heard: Vec<(String, Value, Reply)>,
}

impl Observer {
    async fn open(party: Party, caller: Caller) -> Self {
        let (filters, pushes, heard) = Default::default();
        let mut this = Self { party, caller, filters, pushes, heard };
        let of_logs = log_filters().into_iter().map(|it| ("eth_newFilter", json!([it])));
        let bare =
            ["eth_newBlockFilter", "eth_newPendingTransactionFilter"].map(|it| (it, json!([])));
        for (method, params) in of_logs.chain(bare) {
            let id = this.caller.call(method, params.clone()).await;
            this.filters.extend(id.clone().map(|id| (format!("{method} {params}"), id)));
            this.heard.push((method.into(), params, id.map(|_| json!("an ID"))));
        }
        for (prefix, params) in subscriptions().into_iter().filter(|_| this.caller.socket.is_some())
        {
            match this.caller.subscribe(prefix, params.clone()).await {
                Ok(pushes) => this.pushes.push((params, pushes)),
                Err(error) => {
                    this.heard.push((params[0].as_str().unwrap().into(), params, Err(error)))
                }
            }
        }
        this
    }

    async fn observe(&mut self, busy: &Block, last: &Block) {
        let ends = [last.hash(), shared().1.hash].map(|hash| hash.to_string());
        // An auditor also hears of another's transfers, the last of which is this.
        let others = [shared().0[3].hash.to_string()];
        for (params, pushes) in &mut self.pushes {
            let is_others = params[1]["address"] == json!(Other.address());
            let ends = if is_others { &others[..] } else { &ends[..] };
            let mut messages = Vec::<Value>::new();
            while !messages
                .last()
                .is_some_and(|it| ends.iter().any(|end| it.to_string().contains(end)))
            {
                // Where a page of transfers ends depends on timing.
                match next(pushes).await.unwrap() {
                    page if params[0] == "transfers" => {
                        messages.extend_from_slice(page["transfers"].as_array().unwrap());
                    }
                    message => messages.push(message),
                }
            }
            self.heard.push((
                params[0].as_str().unwrap().into(),
                params.clone(),
                Ok(json!(messages)),
            ));
        }
        for (made_by, id) in &self.filters {
            for method in ["eth_getFilterChanges", "eth_getFilterLogs"] {
                let reply = self.caller.call(method, json!([id])).await;
                self.heard.push((method.into(), json!(made_by), reply));
            }
        }
        // An auditor's sends would be accepted, and change what the others see.
        let is_safe = |(method, _): &(&str, _)| self.party != Auditor || !method.contains("_send");
        for (method, params) in probes(busy).into_iter().filter(is_safe) {
            let reply = self.caller.call(method, params.clone()).await;
            self.heard.push((method.into(), params, reply));
        }
    }

    /// A filter's ID may be stolen.
    async fn poll_and_end(&mut self, stolen: &[(String, Value)]) {
        for (made_by, id) in stolen {
            let reply = self.caller.call("eth_getFilterLogs", json!([id])).await;
            self.heard.push(("eth_getFilterLogs".into(), json!(made_by), reply));
        }
        let ended = self.caller.call("eth_uninstallFilter", json!([self.filters[0].1])).await;
        self.heard.push(("eth_uninstallFilter".into(), json!([]), ended));
    }
}

fn hide(value: &mut Value, hashes: &[B256]) {
    match value {
        Value::Object(fields) => {
            fields.retain(|name, _| !PLACES.contains(&name.as_str()));
            fields.values_mut().for_each(|it| hide(it, hashes));
        }
        Value::Array(items) => items.iter_mut().for_each(|it| hide(it, hashes)),
        Value::String(text) => {
            if let Some(index) = hashes.iter().position(|it| it.to_string() == *text) {
                *text = format!("block {index}");
            } else if text.parse().is_ok_and(|it: U64| SUGGESTED_PRICES.contains(&it.to())) {
                *text = "a price".into();
            }
        }
        _ => {}
    }
}

/// The auditor's record, and then each other observer's.
async fn play(twin: usize) -> Vec<Record> {
    let chain = Chain::start().await;
    let front = chain.world.front("front-1", 1).await;
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    let mut observers =
        vec![Observer::open(Auditor, Auditor.at(&chain.rpc).on_socket().await).await];
    for (party, node) in [(Me, &chain.rpc), (Me, &front), (Bank, &chain.rpc), (Bank, &front)] {
        observers.push(Observer::open(party, party.at(node)).await);
        observers.push(Observer::open(party, party.at(node).on_socket().await).await);
    }

    let ((secret, secret_open), (ended, last, open)) = (secrets(twin), shared());
    chain.world.stores().deny(secret.last().unwrap().hash, Reason::AllocationRevoked);
    let busy = chain.commit(secret.into_iter().chain(ended)).await;
    // Others' gas comes before the receipt of this send.
    let first = Rival.wallet().pay(chain.nonce(Rival), Third.address(), 1);
    (twin == 1).then(|| chain.world.stores().append(first));
    let (sender, raw) = (&observers[1].caller, json!([last.raw]));
    let (receipt, head) =
        tokio::join!(sender.call("eth_sendRawTransactionSync", raw.clone()), async {
            until(async || chain.world.stores().has(last.hash)).await;
            chain.commit([]).await
        });
    chain.world.stores().append(secret_open);
    let sent = sender.send(&open).await;
    observers[1].heard.push(("eth_sendRawTransactionSync".into(), raw, receipt));
    observers[1].heard.push(("eth_sendRawTransaction".into(), json!([open.raw]), sent));
    let tip = chain.world.stores().propose();
    until(async || {
        let status = observers[1].caller.call("kestrel_getTransactionStatus", json!([open.hash]));
        status.await.unwrap()["status"] == "proposed"
    })
    .await;

    join_all(observers.iter_mut().map(|it| it.observe(&busy, &head))).await;
    let stolen = observers[0].filters.clone();
    for observer in observers.iter_mut().rev() {
        observer.poll_and_end(&stolen).await;
    }
    let hashes = [busy.header.parent_hash, busy.hash(), head.hash(), tip.hash()];
    let text = |mut value: Value| {
        hide(&mut value, &hashes);
        value.to_string()
    };
    let record = |it: Observer| {
        let heard = it.heard.into_iter();
        heard
            .map(|(name, params, reply)| (name, text(params), reply.map(text).map_err(text)))
            .collect()
    };
    observers.into_iter().map(record).collect()
}

fn differing<'a>(a: &'a Record, b: &'a Record) -> impl Iterator<Item = (&'a str, String)> {
    assert_eq!(a.len(), b.len());
    a.iter()
        .zip(b)
        .filter(|(a, b)| a != b)
        .map(|(a, b)| (a.0.as_str(), format!("{a:?}\n{:?}", b.2)))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_reply_to_a_wallet_or_a_bank_depends_on_the_business_of_others() {
    let (first, second) = tokio::join!(play(0), play(1));
    for (observer, (a, b)) in first.iter().zip(&second).enumerate().skip(1) {
        if let Some((name, both)) = differing(a, b).next() {
            panic!("observer {observer} learns of others by {name}:\n{both}");
        }
    }
    // Without the rules these probes would show something, and with them each still gets an answer.
    let telling = BTreeSet::from_iter(differing(&first[0], &second[0]).map(|(name, _)| name));
    let answered = first[1..].iter().flatten().filter(|(.., reply)| reply.is_ok());
    let answered = BTreeSet::from_iter(answered.map(|(name, ..)| name.as_str()));
    for (name, class) in METHODS.iter().chain(SUBSCRIPTIONS) {
        assert!(answered.contains(name) || *class == Class::Officers, "{name} has no probe");
        let is_open = matches!(class, Class::NoToken | Class::AnyToken | Class::Send);
        assert!(
            is_open || *name == "eth_newFilter" || telling.contains(name),
            "{name} probes nothing"
        );
    }
}

fn quoted_names(folder: &Path, names: &mut BTreeSet<String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            quoted_names(&path, names);
            continue;
        }
        let text = fs::read_to_string(path).unwrap();
        let is_name = |it: &&str| {
            let parts = it.split_once('_');
            parts.is_some_and(|(a, b)| {
                !a.is_empty() && [a, b].concat().chars().all(char::is_alphanumeric)
            })
        };
        names.extend(text.split('"').filter(is_name).map(String::from));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_method_that_the_table_lacks_is_only_for_auditors() {
    let (chain, mut names) = (Chain::start().await, BTreeSet::new());
    for folder in ["rpc", "front", "rpc-types"] {
        quoted_names(
            &Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(folder).join("src"),
            &mut names,
        );
    }
    names.retain(|name| {
        METHODS.iter().all(|(listed, _)| listed != name) && !name.ends_with("subscribe")
    });
    let (front, mut served) = (chain.world.front("front-1", 1).await, 0);
    let callers = [Auditor.at(&chain.rpc), Me.at(&chain.rpc), Bank.at(&front), Officer.at(&front)];
    for name in names {
        if callers[0].call(&name, json!([])).await.is_err_and(|it| it["code"] == NO_SUCH_METHOD) {
            continue;
        }
        served += 1;
        for caller in &callers[1..] {
            assert_eq!(reason(caller.call(&name, json!([])).await), "forbidden", "{name}");
        }
    }
    assert!(served >= 15, "only {served} methods were found");
}
