//! A node that is far from the log. The test is expected to fail, and shows a known issue.

use std::time::Duration;

use kestrel_net::Caller;
use kestrel_protocol::log::GetLogEnd;
use serde_json::json;

use crate::world::{World, alice};

/// Three round trips of just over a second: to a follower, on to the leader, and to its quorum.
const ANSWER_TIME: Duration = Duration::from_millis(3_300);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a log that answers was called unreachable")]
async fn the_pending_nonce_can_be_read_however_far_away_the_log_is() {
    let (world, rpc) = World::start().await;
    let end = world.stores().end();
    world.log.net.handle(move |_: Caller, GetLogEnd| async move {
        tokio::time::sleep(ANSWER_TIME).await;
        Ok(end)
    });
    for _ in 0..3 {
        let params = json!([alice().address, "pending"]);
        if rpc.try_call("eth_getTransactionCount", params).await.is_ok() {
            return;
        }
    }
    panic!("a log that answers was called unreachable");
}
