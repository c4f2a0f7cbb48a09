//! How a client can tell that a reply may be out of date.

use std::sync::Arc;

use alloy_primitives::U64;
use kestrel_rpc_types::error::Result;
use serde_json::{Value, json};

use super::{Api, Methods, Params};

pub fn register(methods: &mut Methods) {
    methods.add_unchecked("kestrel_checkHead", check_head);
}

/// What the headers say, for a WebSocket or a library that hides them.
async fn check_head(api: Arc<Api>, _: Params) -> Result<Value> {
    let is_current = api.head_check.wait().await;
    Ok(json!({
        "stale": !is_current,
        "number": U64::from(api.blocks.head_number()),
        "generation": U64::from(api.sync.generation),
        "recovery": U64::from(api.sync.data.recovery()),
    }))
}
