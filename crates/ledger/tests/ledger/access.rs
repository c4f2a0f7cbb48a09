//! Every method with every kind of token, and with none.

use alloy_primitives::B256;
use jsonrpsee::{
    core::client::{Error, SubscriptionClientT},
    rpc_params,
};
use kestrel_ledger::rules::token_hash;
use serde_json::{Value, json};

use crate::{
    blocks::{WALLET, key},
    group::{Group, offer},
    world::leg,
};

/// The owner, the recipient, a bank with no part in it, and the other two parties.
const PARTIES: [&str; 5] = ["alder", "birch", "cedar", "operator", "builder"];

const OK: &str = "ok";
const NO: &str = "forbidden";
const USED: &str = "token_in_use";
const NULL: &str = "null";
const HIDDEN: &str = "allocation_missing";
const NO_DEPOSIT: &str = "deposit_missing";
const OPERATOR: [&str; 5] = [NO, NO, NO, OK, NO];
const OWNER: [&str; 5] = [OK, NO, HIDDEN, NO, NO];
const RECIPIENT: [&str; 5] = [NO, OK, HIDDEN, NO, NO];

async fn check(group: &Group, method: &str, params: Value, is_write: bool, expected: [&str; 5]) {
    let strangers = [None, Some("nobody"), Some("")].map(|token| (token, "unauthenticated"));
    for (token, expected) in
        strangers.into_iter().chain(PARTIES.map(Some).into_iter().zip(expected))
    {
        let params = if is_write { group.command(params.clone()) } else { params.clone() };
        let outcome = match group.send(token, method, json!([params])).await {
            Ok(result) => json!(if result.is_null() { NULL } else { OK }),
            Err(data) => data["reason"].clone(),
        };
        assert_eq!(outcome, expected, "{method} as {token:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_party_can_do_and_see_only_its_own_business() {
    let group = Group::start().await;
    let id = group.live().await;
    let deposit = json!({ "wallet": WALLET, "amount": "0x1" });
    let deposit_id =
        json!({ "id": group.write("alder", "createDeposit", deposit.clone()).await["id"] });
    let (alder, settled) = (json!({ "bank": "alder" }), leg(0, id, 1));

    let block = group.list(std::slice::from_ref(&settled)).await.first_block();
    group.write("operator", "closeDay", json!({ "day": "2020-01-01" })).await;
    let reads = [
        ("commit", json!(block), [NO, NO, NO, NO, OK]),
        ("getHead", json!({}), [OK; 5]),
        ("getParty", json!({}), [OK; 5]),
        ("getHoldTime", json!({}), [OK; 5]),
        ("getCommit", json!({ "number": "0x1" }), [NO, NO, NO, OK, OK]),
        ("getBacking", json!({}), [NO, NO, NO, OK, OK]),
        ("getConfirmers", json!({}), [NO, NO, NO, OK, OK]),
        ("listBars", json!({}), OPERATOR),
        ("listRequests", json!({}), OPERATOR),
        ("listBanks", json!({}), OPERATOR),
        ("getAllocation", json!({ "id": id }), [OK, OK, HIDDEN, OK, NO]),
        ("getDeposit", deposit_id.clone(), [OK, NO_DEPOSIT, NO_DEPOSIT, OK, NO]),
        ("getWithdrawal", json!({ "id": settled.id }), [OK, OK, NULL, OK, NO]),
        ("getBalance", alder.clone(), [OK, NO, NO, OK, NO]),
        ("getUpdates", alder.clone(), [OK, NO, NO, OK, NO]),
        ("listAllocations", alder.clone(), [OK, NO, NO, OK, NO]),
        ("listDays", alder.clone(), [OK, NO, NO, OK, NO]),
        ("listDeposits", alder.clone(), [OK, NO, NO, OK, NO]),
        ("listReadTokens", alder.clone(), [OK, NO, NO, OK, NO]),
        ("listActs", json!({}), OPERATOR),
        ("getStatement", json!({ "bank": "alder", "day": "2020-01-01" }), [OK, NO, NO, OK, NO]),
    ];
    for (method, params, expected) in reads {
        check(&group, method, params, false, expected).await;
    }
    let past_the_close = json!({ "after": "0x1" });
    assert_eq!(group.read("cedar", "getUpdates", past_the_close).await["updates"], json!([]));
    assert_eq!(group.read("cedar", "listAllocations", json!({})).await["allocations"], json!([]));

    let east = json!({ "participant": "east", "key": B256::from(key("east").public()) });
    let cash = json!({ "bank": "alder", "amount": "0x1" });
    let writes = [
        ("createAllocation", offer(), [OK, OK, OK, NO, NO]),
        ("createDeposit", deposit, [OK, OK, OK, NO, NO]),
        ("withdrawAcceptance", json!({ "id": id }), RECIPIENT),
        ("acceptAllocation", json!({ "id": id }), RECIPIENT),
        ("topUpAllocation", json!({ "id": id, "amount": "0x1" }), OWNER),
        ("reduceAllocation", json!({ "id": id, "amount": "0x1" }), OWNER),
        ("revokeAllocation", json!({ "id": id }), OWNER),
        ("cancelDeposit", deposit_id, [OK, NO_DEPOSIT, NO_DEPOSIT, NO, NO]),
        (
            "transfer",
            json!({ "recipient": "cedar", "amount": "0x1" }),
            [OK, OK, "same_bank", NO, NO],
        ),
        ("payIn", cash.clone(), OPERATOR),
        ("payOut", cash, OPERATOR),
        ("approve", json!({ "id": id }), [NO; 5]),
        ("cancelRequest", json!({ "id": id }), [NO, NO, NO, "request_missing", NO]),
        ("retireBank", alder.clone(), [NO, NO, NO, "bank_has_cash", NO]),
        (
            "rotateOwnToken",
            json!({ "tokenHash": token_hash("builder") }),
            [USED, USED, USED, NO, NO],
        ),
        ("closeDay", json!({ "day": "2020-01-02" }), OPERATOR),
        ("setCurrency", json!({ "currency": "EUR" }), OPERATOR),
        ("freezeBank", alder.clone(), OPERATOR),
        ("unfreezeBank", alder, OPERATOR),
        ("setHoldTime", json!({ "capMs": "0x100000" }), OPERATOR),
        ("liftBar", json!({ "builder": "builder-1" }), [NO, NO, NO, "not_barred", NO]),
        ("setConfirmer", east, OPERATOR),
        ("removeConfirmer", json!({ "participant": "east" }), OPERATOR),
        ("rotateToken", json!({ "party": "alder", "tokenHash": token_hash("new") }), OPERATOR),
    ];
    for (method, params, expected) in writes {
        check(&group, method, params, true, expected).await;
    }
    for _replica in 0..3 {
        let refused = group.send(Some("alder"), "getHead", json!([])).await;
        assert_eq!(refused, Err(json!({ "reason": "unauthenticated" })));
    }
    assert_eq!(group.read("new", "getParty", json!({})).await["party"], "alder");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_bank_and_the_operator_can_subscribe_to_its_updates() {
    let group = Group::start().await;
    let expected = [None, Some(-32003), Some(-32003), None, Some(-32003)];
    let strangers = [None, Some("nobody")].map(|token| (token, Some(-32001)));
    for (token, expected) in PARTIES.map(Some).into_iter().zip(expected).chain(strangers) {
        let (socket, params) = (group.socket(token).await, rpc_params![json!({ "bank": "alder" })]);
        let subscribed = socket.subscribe::<Value, _>("harrowgate_subscribeUpdates", params, "-");
        let code = subscribed.await.err().map(|error| match error {
            Error::Call(error) => error.code(),
            other => panic!("{other}"),
        });
        assert_eq!(code, expected, "as {token:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_public_metrics_do_not_count_the_operators_changes() {
    let group = Group::start().await;
    group.live().await;
    group.write("operator", "freezeBank", json!({ "bank": "alder" })).await;
    let metrics = group.metrics().await.to_lowercase();
    assert!(metrics.contains("harrowgate_createallocation"));
    assert!(!metrics.contains("freeze") && !metrics.contains("frozen"));
}
