//! No officer can take anybody's money, or decide who confirms, without the other.

use alloy_primitives::B256;
use kestrel_ledger::{
    Change,
    rules::{Party, token_hash},
};
use kestrel_protocol::{
    Genesis, Role, VERSION,
    holds::Stopped,
    ledger::Recovery,
    mandates::{NewKey, Refusal, Signed},
};
use serde_json::{Value, json};
use strum::VariantArray;

use crate::{
    blocks::{self, CHAIN_ID, WALLET, key},
    group::{Group, TIMEOUT, offer, until},
    world::World,
};

pub async fn deployment(version: u32, others: &[&'static str]) -> Group {
    Group::of(Genesis { version, ..blocks::genesis() }, others, |_| ()).await
}

/// The reason of the refusal, or else `pending` or `done`.
pub async fn attempt(group: &Group, token: &str, method: &str, terms: &Value) -> String {
    match group.send(Some(token), method, json!([group.command(terms.clone())])).await {
        Ok(result) if result["state"] == "pending" => "pending".into(),
        Ok(_) => "done".into(),
        Err(data) => data["reason"].as_str().unwrap().into(),
    }
}

/// A reply that was in doubt is asked for again with the new token.
pub async fn replace_token(group: &Group, old: &str, new: &str) {
    let terms = group.command(json!({ "tokenHash": token_hash(new) }));
    if group.send(Some(old), "rotateOwnToken", json!([terms])).await.is_err() {
        group.read(new, "rotateOwnToken", terms).await;
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Needs {
    /// It moves somebody else's money, or decides who can.
    Both,
    /// It can delay or stop a payment, and gives nobody anything. This is what the operator gets.
    Operator(&'static str),
    /// What the operator and the approver get, where each has nothing but its token.
    More(&'static str, &'static str),
    Bank,
}

/// Every method that changes something, with terms for it. A new one must be classed here.
pub fn methods() -> impl Iterator<Item = (&'static str, Needs, Value)> {
    use Change::*;
    const ALONE: Needs = Needs::Operator("done");
    let class = |method| match method {
        PayIn | PayOut => (Needs::Both, json!({ "bank": "alder", "amount": "0x1" })),
        AddBank => (Needs::Both, json!({ "bank": "elm", "tokenHash": token_hash("elm") })),
        RotateToken => (Needs::Both, json!({ "party": "cedar", "tokenHash": token_hash("taken") })),
        SetConfirmer => {
            (Needs::Both, json!({ "participant": "east", "key": B256::from(key("east").public()) }))
        }
        RemoveConfirmer => (Needs::Both, json!({ "participant": "east" })),
        Amend => (Needs::Both, json!({ "minGasPrice": "0x38d7ea4c68000" })),
        RotateKey => (Needs::Both, json!({ "key": "fees", "address": WALLET })),
        FreezeBank | UnfreezeBank => (ALONE, json!({ "bank": "alder" })),
        BlockWallet | UnblockWallet => (ALONE, json!({ "wallet": WALLET })),
        CloseDay => (ALONE, json!({ "day": "2020-01-01" })),
        SetHoldTime => (ALONE, json!({ "capMs": "0x100000" })),
        SetCurrency => (ALONE, json!({ "currency": "EUR" })),
        AddReadToken => (ALONE, json!({ "name": "auditor", "tokenHash": token_hash("auditor") })),
        RemoveReadToken => (ALONE, json!({ "name": "auditor" })),
        LiftBar => (Needs::Operator("not_barred"), json!({ "builder": "builder-1" })),
        RetireBank => (Needs::Operator("bank_has_cash"), json!({ "bank": "alder" })),
        Approve => (Needs::More("forbidden", "request_missing"), json!({ "id": B256::ZERO })),
        CancelRequest => {
            (Needs::More("request_missing", "request_missing"), json!({ "id": B256::ZERO }))
        }
        Rejoin => (Needs::More("done", "done"), json!({})),
        RotateOwnToken => (
            Needs::More("forbidden", "token_in_use"),
            json!({ "tokenHash": token_hash("operator") }),
        ),
        AppointOfficer => (
            Needs::More("invalid_params", "invalid_params"),
            json!({ "party": "approver", "tokenHash": token_hash("both") }),
        ),
        CreateAllocation | AcceptAllocation | WithdrawAcceptance | TopUpAllocation
        | ReduceAllocation | RevokeAllocation | CreateDeposit | CancelDeposit | Transfer
        | ReturnWithdrawal => {
            assert!(!method.allows(Party::Operator) && !method.allows(Party::Approver));
            (Needs::Bank, json!({}))
        }
    };
    Change::VARIANTS.iter().map(move |&method| {
        let (needs, terms) = class(method);
        (<&str>::from(method).trim_start_matches("harrowgate_"), needs, terms)
    })
}

/// All that the acts of both officers can change.
async fn stakes(group: &Group) -> Value {
    let read = async |method| group.read("operator", method, json!({})).await;
    let pending = read("getParams").await["pending"].take();
    let cedar = group.send(Some("cedar"), "getParty", json!([])).await.is_ok();
    let (banks, confirmers) = (read("listBanks").await, read("getConfirmers").await);
    let cash = |it: &Value| json!([it["bank"], it["free"], it["allocated"]]);
    let banks = Vec::from_iter(banks["banks"].as_array().unwrap().iter().map(cash));
    json!([banks, confirmers, pending["minGasPrice"], pending["feeAccount"], cedar])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_method_lets_one_officer_take_money_or_decide_who_confirms() {
    let group = deployment(VERSION, &["approver"]).await;
    for (method, needs, terms) in methods() {
        let before = stakes(&group).await;
        let (operator, approver) = match needs {
            Needs::Both => ("pending", "forbidden"),
            Needs::Operator(outcome) => (outcome, "forbidden"),
            Needs::More(operator, approver) => (operator, approver),
            Needs::Bank => ("forbidden", "forbidden"),
        };
        assert_eq!(attempt(&group, "operator", method, &terms).await, operator, "{method}");
        assert_eq!(attempt(&group, "approver", method, &terms).await, approver, "{method}");
        assert_eq!(stakes(&group).await, before, "{method}");
        if needs == Needs::Both {
            let shown =
                group.read("approver", "listRequests", json!({})).await["requests"][0].take();
            for term in terms.as_object().unwrap().values() {
                assert!(shown.to_string().contains(&term.to_string()), "{shown} lacks {term}");
            }
            let id = json!({ "id": shown["id"] });
            assert_eq!(attempt(&group, "operator", "approve", &id).await, "forbidden");
            assert_eq!(attempt(&group, "approver", "approve", &id).await, "done");
            assert_ne!(stakes(&group).await, before, "{method}");
        }
    }
}

async fn refuses_the_acts_of_both(group: &Group, reasons: &[&str]) {
    let before = stakes(group).await;
    for (method, _, terms) in methods().filter(|it| it.1 == Needs::Both) {
        let outcome = attempt(group, "operator", method, &terms).await;
        assert!(reasons.contains(&&*outcome), "{method}: {outcome}");
    }
    assert_eq!(stakes(group).await, before);
    until(|| note(group).contains("There is no approver")).await;
}

fn note(group: &Group) -> String {
    json!(group.nodes[0].health.status().details.get("officersNote")).to_string()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chain_with_no_approver_refuses_the_acts_of_both() {
    refuses_the_acts_of_both(&deployment(VERSION, &[]).await, &["no_approver"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_tokens_move_no_cash_before_version_5_either() {
    let group = deployment(4, &["approver"]).await;
    replace_token(&group, "approver", "second").await;
    let before = stakes(&group).await;
    let (transfer, taken) = (json!({ "recipient": "cedar", "amount": "0x1" }), token_hash("taken"));
    for (token, method, terms) in [
        ("alder", "transfer", transfer),
        ("alder", "createAllocation", offer()),
        ("alder", "rotateOwnToken", json!({ "tokenHash": taken })),
    ] {
        assert_eq!(attempt(&group, token, method, &terms).await, "not_activated", "{method}");
    }
    for (method, needs, terms) in methods().filter(|it| !matches!(it.1, Needs::More(..))) {
        let expected = match method {
            _ if needs == Needs::Bank => "forbidden",
            "freezeBank" | "blockWallet" => "done",
            "removeReadToken" => "read_token_missing",
            _ => "not_activated",
        };
        assert_eq!(attempt(&group, "operator", method, &terms).await, expected, "{method}");
    }
    assert_eq!(stakes(&group).await, before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_block_opens_and_no_first_key_signs_before_version_5() {
    let group = deployment(4, &["approver"]).await;
    let (mut builder, ledger) = (World::new().builder, group.builder().group(Role::Ledger));
    builder.version = 4;
    let open = builder.open(0, 2_000);
    let reply = ledger.call(&builder.call(vec![open]), TIMEOUT).await.unwrap();
    assert_eq!((reply.answers, reply.stopped), (Vec::new(), Some(Stopped::ClosedForReview)));

    let recovery = Recovery { generation: 0, forced_s: 0 };
    let new = NewKey::new(CHAIN_ID, ("north", recovery, 1), &key("taken"));
    let operator = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    let handover = operator.call(&Signed::new(CHAIN_ID, new, &key("north")), TIMEOUT).await;
    assert_eq!(handover.unwrap(), Err(Refusal::NotActivated));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_tokens_in_the_operators_files_move_no_cash_once_there_are_two_officers() {
    let group = deployment(VERSION, &["approver"]).await;
    let hash = |token| json!({ "tokenHash": token_hash(token) });
    group.write("birch", "rotateOwnToken", hash("birch's own")).await;
    group.write("approver", "rotateOwnToken", hash("second")).await;
    let transfer = json!({ "recipient": "cedar", "amount": "0x1" });
    assert_eq!(attempt(&group, "alder", "transfer", &transfer).await, "first_token");
    assert_eq!(attempt(&group, "alder", "rotateOwnToken", &hash("taken")).await, "first_token");
    assert_eq!(attempt(&group, "birch's own", "transfer", &transfer).await, "done");
    until(|| note(&group).contains("made: 2") && note(&group).contains("only reads")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_spelling_of_a_name_and_an_unlisted_currency_are_refused() {
    let group = Group::start().await;
    for name in ["ALDER", "al der", "Operator"] {
        let terms = json!({ "bank": name, "tokenHash": token_hash(name) });
        assert_eq!(attempt(&group, "operator", "addBank", &terms).await, "name_in_use");
    }
    let slip = json!({ "currency": "EUT" });
    assert_eq!(attempt(&group, "operator", "setCurrency", &slip).await, "invalid_params");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_activation_locks_no_bank_out_unless_it_is_told_to() {
    let group = deployment(4, &["approver"]).await;
    replace_token(&group, "approver", "second").await;
    let activate = async |terms| group.send(Some("operator"), "activate", json!([terms])).await;
    assert_eq!(activate(json!({})).await.unwrap_err()["field"], "lockOutBanks");
    // It goes on to ask the other nodes, which this group lacks.
    let told = activate(json!({ "lockOutBanks": true })).await;
    assert_eq!(told.unwrap_err()["reason"], "nodes_missing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_names_what_the_operator_still_has_before_version_5() {
    let group = deployment(4, &["approver"]).await;
    replace_token(&group, "approver", "second").await;
    let parts = ["made: 3, such", "version 6 waits", "`init` may have made: 3"];
    until(|| parts.iter().all(|part| note(&group).contains(part))).await;
}
