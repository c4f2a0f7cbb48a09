//! Bad input gets an error that names the field, and changes nothing.

use serde_json::{Value, json};

use crate::{
    blocks,
    group::{Group, offer, request},
    world::{World, leg},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn errors_name_the_field() {
    let group = Group::start().await;
    let field_of = async |party, method, params: Value| {
        group.send(Some(party), method, params).await.unwrap_err()["field"].take()
    };
    let too_large = format!("0x1{}", "0".repeat(32));
    let amounts = json!([100, "100", "0x", "0x0", "0x+1", "0x-1", "0x1.5", too_large, null, []]);
    let others = [
        ("commandId", json!("")),
        ("commandId", json!(7)),
        ("commandId", json!("x".repeat(129))),
        ("recipient", json!("nobody")),
        ("recipient", json!("operator")),
        ("drawer", json!("0x1234")),
        ("drawer", Value::Null),
        ("expiresAt", json!("tomorrow")),
        ("expiresAt", json!("0x1")),
        ("expiresAt", json!("0x10000000000000000")),
        ("expiresIn", json!("0x0")),
        ("expiresIn", json!("1h")),
        ("showFunds", json!("yes")),
        ("expiry", json!("0x1")),
    ];
    let amounts = amounts.as_array().unwrap().iter().map(|amount| ("amount", amount.clone()));
    for (field, value) in amounts.chain(others) {
        let mut params = group.command(offer());
        params[field] = value.clone();
        assert_eq!(field_of("alder", "createAllocation", json!([params])).await, field, "{value}");
    }
    let mut both = group.command(offer());
    (both["expiresAt"], both["expiresIn"]) = (json!("0xffffffffffff"), json!("0x1"));
    let calls = [
        ("createAllocation", json!([both]), "expiresIn"),
        ("createAllocation", json!([offer()]), "commandId"),
        ("getAllocation", json!([{ "id": "0x12" }]), "id"),
        ("getAllocation", json!([]), "id"),
        ("getHead", json!([{}, {}]), "params"),
        ("getHead", json!([1]), "params"),
        ("getHead", json!([Value::from_iter((0..33).map(|at| (at.to_string(), 0)))]), "params"),
        ("getUpdates", json!([{ "limit": "0x2711" }]), "limit"),
        ("listAllocations", json!([{ "state": "lively" }]), "state"),
    ];
    for (method, params, field) in calls {
        assert_eq!(field_of("alder", method, params).await, field);
    }
    assert_eq!(group.read("alder", "getUpdates", json!({})).await["last"], "0x0");

    let (genesis, legs) = (World::new().ledger.record(), [leg(0, Default::default(), 1)]);
    let mut submission = json!(blocks::submission(genesis, Default::default(), &legs));
    submission["legs"][0]["sender"] = json!("0x12");
    assert_eq!(field_of("builder", "commit", json!([submission])).await, "legs[0].sender");
    submission["header"] = json!("0xc0");
    assert_eq!(field_of("builder", "commit", json!([submission])).await, "header");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_and_oversized_requests_are_refused() {
    let group = Group::start().await;
    let code_of = async |body: String| {
        let reply: Value = group.post(Some("alder"), body).await.json().await.unwrap();
        reply["error"]["code"].as_i64()
    };
    let call = request("getHead", json!([]));
    assert_eq!(code_of("{\"jsonrpc\":".into()).await, Some(-32700));
    assert_eq!(code_of(request("nothing", json!([])).to_string()).await, Some(-32601));
    assert_eq!(code_of(json!(vec![&call; 10_001]).to_string()).await, Some(-32005));
    let nested = format!("[{{\"id\":{}{}}}]", "[".repeat(100_000), "]".repeat(100_000));
    let nested = request("getAllocation", json!([])).to_string().replace("[]", &nested);
    assert_eq!(code_of(nested).await, Some(-32602));

    let far = json!({ "after": "0xffffffffffffffff" });
    assert_eq!(group.read("alder", "getUpdates", far).await["updates"], json!([]));
    let far = json!({ "cursor": "0xffffffffffffffff" });
    assert_eq!(group.read("alder", "listAllocations", far).await["allocations"], json!([]));

    let address = group.cluster.topology.nodes[0].url.as_ref().unwrap().replace("http://", "");
    assert!(announce_body(&address, (32 << 20) + 1).await.contains(" 413 "));
}

/// The start of the reply to a request that only says how long its body will be.
async fn announce_body(address: &str, bytes: usize) -> String {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let head = "POST / HTTP/1.1\r\nhost: ledger\r\ncontent-type: application/json";
    stream
        .write_all(format!("{head}\r\ncontent-length: {bytes}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut status = [0; 16];
    stream.read_exact(&mut status).await.unwrap();
    String::from_utf8_lossy(&status).into_owned()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_error_that_is_withheld_calls_no_other_write_of_its_batch_busy() {
    const GOOD: usize = 20;
    let replies_mib = std::num::NonZeroUsize::MIN;
    let group =
        Group::with(kestrel_admission::Settings { replies_mib, ..Default::default() }).await;
    let create = |params| request("createAllocation", json!([group.command(params)]));
    let mut bad = offer();
    bad["𝔵".repeat(200)] = json!(1);
    let batch = (0..1_000).map(|index| create(if index < GOOD { offer() } else { bad.clone() }));
    let batch = Value::from_iter(batch).to_string();
    // The good writes are still on their way when the errors pass the limit.
    let _slow = group.slow_down_links();
    let replies: Vec<Value> = group.post(Some("alder"), batch).await.json().await.unwrap();
    let is_withheld = |reply: &Value| {
        reply["error"]["message"].as_str().is_some_and(|it| it.contains("too many replies"))
    };
    assert!(replies[GOOD..].iter().any(is_withheld), "no error was withheld");
    assert!(!replies[..GOOD].iter().any(is_withheld), "{:?}", &replies[..GOOD]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_refusal_that_is_on_record_says_so() {
    let group = Group::start().await;
    for (recipient, reason, recorded) in
        [("elm", "unknown_bank", Value::Null), ("alder", "same_bank", json!(true))]
    {
        let transfer = group.command(json!({ "recipient": recipient, "amount": "0x1" }));
        for _copy in 0..2 {
            let data = group.send(Some("alder"), "transfer", json!([transfer])).await.unwrap_err();
            assert_eq!((&data["reason"], &data["recorded"]), (&json!(reason), &recorded));
        }
    }
}
