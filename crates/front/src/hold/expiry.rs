//! Finds out that a held send has passed its deadline, which comes a proof before its receipt.

use std::{future::pending, time::Duration};

use alloy_primitives::U64;
use jsonrpsee::types::Params;
use kestrel_admission::Request;
use kestrel_rpc_types::{backend::Backend, methods::STATUS, status::Stage};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};

/// An idle Harrowgate has moved its mark, and sent a heartbeat, within this.
const POLL: Duration = Duration::from_millis(250);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Status {
    status: Stage,
    accepted_at: Option<U64>,
    final_by: Option<U64>,
}

/// Returns once the transaction that `call` names, which has just been accepted, has expired.
///
/// The clock only says when to ask. No limit is shorter than a block interval past the floor, so a send
/// that is final in the usual time costs nothing.
pub async fn until_expired(backend: &dyn Backend, request: &Request, call: Params<'_>) {
    let (since, params) = (Instant::now(), backend.params());
    let mut due = since + Duration::from_millis(params.floor_ms() + params.block_interval_ms);
    loop {
        sleep_until(due).await;
        let reply = backend.read(request, STATUS, vec![call.clone()]).await.remove(0);
        due = Instant::now() + POLL;
        match reply.ok().and_then(|it| serde_json::from_str(it.get()).ok()) {
            Some(Status { status: Stage::Expired, .. }) => return,
            Some(Status { accepted_at: Some(from), final_by: Some(to), .. }) => {
                due = due.max(since + Duration::from_millis(to.saturating_sub(from).to()));
            }
            Some(Status { final_by: None, .. }) => return pending().await,
            _ => {}
        }
    }
}
