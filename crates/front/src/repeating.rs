//! Which failed requests a stock client should repeat by itself.
//!
//! ethers polls for receipts, heads and logs outside any promise that its caller holds, so an error
//! there ends the process. But it repeats a request that gets HTTP 429, as viem and web3.py do, and a
//! balancer can give that to another node.

use std::time::Duration;

use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded},
};
use kestrel_rpc_types::{
    error::{is_behind, is_still_open},
    limits::SEND_TIME,
};
use tokio::time::{sleep, timeout_at};

use crate::hold::RECEIPT;

const POLLS: [&str; 3] = [RECEIPT, "eth_blockNumber", "eth_getLogs"];
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// Whether a poll has failed for this node's being behind, or a hold has run out, in a request that is
/// harmless to repeat.
pub fn should_repeat(calls: &[(&str, &Answer<Encoded>)]) -> bool {
    let has_failed = |(method, answer): &(&str, &Answer<Encoded>)| {
        answer
            .as_ref()
            .is_err_and(|it| POLLS.contains(method) && is_behind(it) || is_still_open(it))
    };
    // A second send would get `already known`, and a second poll of a filter would lack its changes.
    let has_effect =
        |(method, _): &(&str, _)| method.contains("_send") || method.contains("Filter");
    calls.iter().any(has_failed) && !calls.iter().any(has_effect)
}

/// A poll in a batch with a send cannot be left to its client. So this node repeats it, for as long as
/// that send may keep the reply waiting anyway.
pub async fn beside_send<Polling: Future<Output = Answer<Encoded>>>(
    request: &Request,
    poll: impl Fn() -> Polling,
) -> Answer<Encoded> {
    let mut answer = poll().await;
    if let Some(deadline) = request.deadline(SEND_TIME).filter(|_| request.has_write()) {
        let repeating = async {
            while answer.as_ref().is_err_and(is_behind) {
                sleep(ASK_AGAIN_AFTER).await;
                answer = poll().await;
            }
        };
        Box::pin(timeout_at(deadline, repeating)).await.ok();
    }
    answer
}
