//! Bugs that are still open. Each test states the promise, and is expected to fail.

use std::future::pending;

use kestrel_net::{CallError, Caller};
use kestrel_rpc::{FetchBlock, Page};
use serde_json::{Value, json};

use crate::{
    restarting::some_history,
    world::{PAYEE, World, bob},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a new node could not say that a hash is unknown")]
async fn a_new_node_says_that_a_hash_is_unknown_before_it_has_checked_every_block() {
    let (world, rpc) = World::start().await;
    some_history(&world, &rpc).await;
    let unknown = json!([bob().pay(7, PAYEE, 1).hash]);
    let peer = world.launch("rpc-2").await.ready().await;
    peer.wait_for("eth_getTransactionReceipt", unknown.clone(), Value::is_null).await;
    world.lose_history(rpc).await;

    // The old blocks take as long to arrive as those of a long chain would.
    peer.node.net.handle(|_: Caller, _: FetchBlock| pending::<Result<Page, CallError>>());
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    let receipt = rpc.try_call("eth_getTransactionReceipt", unknown).await;
    let cannot_tell = receipt.as_ref().is_err_and(|error| error["code"] == -32002);
    assert!(!cannot_tell, "a new node could not say that a hash is unknown");
    assert_eq!(receipt, Ok(Value::Null));
}
