//! The `outcomes` subscription for only some senders.

use alloy_primitives::Address;
use kestrel_protocol::Reason;
use kestrel_rpc_types::limits::SUBSCRIPTION_TERMS;
use serde_json::{Value, json};

use crate::world::{PAYEE, Rpc, World, alice, bob, hex, withdrawal};

/// What one message says of block 1, but for its times.
async fn first_block(node: &Rpc, senders: &Value) -> Value {
    let options = json!({ "from": "0x1", "senders": senders });
    let mut message = node.subscribe("kestrel", json!(["outcomes", options])).await.next().await;
    message["times"].take();
    message
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_senders_outcomes_are_listed_from_memory_from_disk_and_through_a_front() {
    let (world, rpc) = World::start().await;
    let wallets = [alice(), bob()];
    let (paid, refused) =
        (wallets.map(|it| it.pay(0, PAYEE, 1)), wallets.map(|it| withdrawal(it, 1)));
    for tx in paid.iter().chain(&refused) {
        rpc.send(tx).await;
    }
    refused.iter().for_each(|tx| world.stores().deny(tx.hash, Reason::AllocationMissing));
    world.finalize(&rpc).await;

    let whole = first_block(&rpc, &Value::Null).await;
    assert_eq!(
        (whole["refused"].as_array().unwrap().len(), whole.get("transactionCount")),
        (2, None)
    );
    let listing = |included: Value, gas_used: Value, refused: Value| {
        let mut message = whole.clone();
        (message["included"], message["gasUsed"], message["refused"]) =
            (included, gas_used, refused);
        message["transactionCount"] = hex(2);
        message
    };
    let of = |at: usize| {
        listing(json!(paid[at].hash), json!("0x00005208"), json!([whole["refused"][at]]))
    };
    let (lowest, highest) = (Address::ZERO, Address::repeat_byte(0xff));
    let lower = usize::from(bob().address < alice().address);
    let both =
        listing(whole["included"].clone(), whole["gasUsed"].clone(), whole["refused"].clone());
    let cases = [
        (json!([alice().address]), of(0)),
        (json!([PAYEE, bob().address, bob().address]), of(1)),
        (json!([[lowest, wallets[lower].address]]), of(lower)),
        (json!([[wallets[1 - lower].address, highest]]), of(1 - lower)),
        (json!([[lowest, highest], alice().address]), both),
        (json!([PAYEE]), listing(json!("0x"), json!("0x"), json!([]))),
    ];
    let check = async |node: &Rpc| {
        for (senders, expected) in &cases {
            assert_eq!(&first_block(node, senders).await, expected, "{senders}");
        }
        assert_eq!(first_block(node, &Value::Null).await, whole);
    };
    check(&rpc).await;

    // It then starts from that block, and has its transactions only on disk.
    world.checkpoint(&rpc).await;
    rpc.stop().await;
    let rpc = world.launch("rpc-1").await.ready().await;
    check(&rpc).await;
    check(&world.front("front-1", 1).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proposal_lists_the_same_senders_and_its_commit_adds_their_refusals() {
    let (world, rpc) = World::start().await;
    let options = json!({ "early": true, "senders": [bob().address] });
    let mut early = rpc.subscribe("kestrel", json!(["outcomes", options])).await;
    // So many that they are counted before they are listed.
    (0..2_100).for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
    let (paid, refused) = (bob().pay(0, PAYEE, 1), withdrawal(bob(), 1));
    rpc.send(&paid).await;
    rpc.send(&refused).await;
    world.stores().deny(refused.hash, Reason::AllocationMissing);

    let block = world.stores().propose();
    let proposed = json!({ "proposed": {
        "number": "0x1", "hash": block.hash(), "included": paid.hash, "gasUsed": "0x00005208"
    } });
    assert_eq!(early.next().await, proposed);
    world.stores().commit(&block);
    let message = early.next().await;
    assert_eq!((message.get("included"), &message["transactionCount"]), (None, &hex(2_101)));
    assert_eq!(message["refused"][0]["hash"], json!(refused.hash));
    assert_eq!(first_block(&rpc, &options["senders"]).await["included"], json!(paid.hash));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_that_is_empty_backwards_malformed_or_too_long_is_refused() {
    let (_world, rpc) = World::start().await;
    let subscribe = async |senders: Value| {
        rpc.try_subscribe("kestrel", json!(["outcomes", { "senders": senders }])).await
    };
    let [low, high] = [1, 2].map(Address::with_last_byte);
    let too_many = json!(vec![low; SUBSCRIPTION_TERMS + 1]);
    for senders in
        [json!([]), json!([[high, low]]), json!([[low]]), json!(["0x1"]), json!(low), too_many]
    {
        assert!(subscribe(senders).await.is_none());
    }
    assert!(subscribe(json!(vec![low; SUBSCRIPTION_TERMS])).await.is_some());
}
