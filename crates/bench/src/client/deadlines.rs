//! Reads a chain's limit on the time to settle, and when Harrowgate committed each block.

use alloy_primitives::U64;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Api;
use crate::history::{Expiries, TimeLimit};

#[derive(Deserialize)]
struct Page {
    updates: Vec<Update>,
    last: U64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Update {
    seq: U64,
    time: U64,
    kind: String,
    block_number: Option<U64>,
    cause: Option<String>,
}

impl Api {
    /// `None` from a chain with none, or a release that has none.
    pub(super) async fn time_limit(&self) -> anyhow::Result<Option<TimeLimit>> {
        let params = self.as_operator::<Value>("harrowgate_getParams", json!({})).await;
        let within_ms = params.ok().and_then(|it| U64::deserialize(&it["settleWithinMs"]).ok());
        let Some(within_ms) = within_ms else { return Ok(None) };
        let Page { last, .. } = self.as_operator(UPDATES, json!({ "limit": "0x1" })).await?;
        Ok(Some(TimeLimit { within_ms: within_ms.to(), updates_before: last.to() }))
    }

    /// Reads the operator's updates of the run.
    pub async fn read_commit_times(
        &self,
        limit: TimeLimit,
        into: &mut Expiries,
    ) -> anyhow::Result<()> {
        let mut after = U64::from(limit.updates_before);
        loop {
            let Page { updates, last } =
                self.as_operator(UPDATES, json!({ "after": after })).await?;
            after = updates.last().map_or(last, |update| update.seq);
            for Update { time, kind, block_number, cause, .. } in updates {
                into.misses += usize::from(cause.as_deref() == Some("miss"));
                let committed = block_number.filter(|_| kind == "committed");
                into.committed_ms
                    .extend(committed.map(|number| (number.to::<u64>(), time.to::<u64>())));
            }
            if after >= last {
                return Ok(());
            }
        }
    }
}

const UPDATES: &str = "harrowgate_getUpdates";
