//! Which failed requests a stock client should repeat by itself.
//!
//! ethers polls for receipts, heads and logs outside any promise that its caller holds, so an error
//! there ends the process. But it repeats a request that gets HTTP 429, as viem and web3.py do, and a
//! balancer can give that to another node.

use kestrel_admission::jsonrpc::{Answer, Encoded};
use kestrel_rpc_types::error::is_behind;

use crate::hold::RECEIPT;

const POLLS: [&str; 3] = [RECEIPT, "eth_blockNumber", "eth_getLogs"];

/// Whether a poll has failed for this node's being behind, in a request that is harmless to repeat.
pub fn should_repeat(calls: &[(&str, &Answer<Encoded>)]) -> bool {
    let has_failed = |(method, answer): &(&str, &Answer<Encoded>)| {
        POLLS.contains(method) && answer.as_ref().is_err_and(is_behind)
    };
    // A second send would get `already known`, and a second poll of a filter would lack its changes.
    let has_effect =
        |(method, _): &(&str, _)| method.contains("_send") || method.contains("Filter");
    calls.iter().any(has_failed) && !calls.iter().any(has_effect)
}
