//! A bank that fills Harrowgate's memory with allocations of 1 wei.

use std::time::Duration;

use futures::future::join_all;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::Flooder;

const BATCH_CALLS: usize = 1_000;
const CONNECTIONS: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

impl Flooder<'_> {
    /// The last bank offers them to the one before it, so neither may be in the population.
    pub(super) async fn create_allocations(&self) {
        let [.., recipient, bank] = &self.api.cluster.banks[..] else {
            return self.count("could not start");
        };
        let create = async |connection: usize| {
            for batch in 0_u64.. {
                let call = |id| {
                    let command =
                        format!("flood-{}-{connection}-{batch}-{id}", self.setting.run_id);
                    let fields = json!({"commandId": command, "recipient": recipient.name, "amount": "0x1", "drawer": "any"});
                    json!({"jsonrpc": "2.0", "id": id, "method": "harrowgate_createAllocation", "params": [fields]})
                };
                let body =
                    (Value::from_iter((0..BATCH_CALLS).map(call)).to_string().into(), BATCH_CALLS);
                let node = connection % self.api.ledger.count();
                match self
                    .api
                    .ledger
                    .post::<IgnoredAny>(node, Some(&bank.token), body, TIMEOUT)
                    .await
                {
                    Ok(replies) => replies.iter().for_each(|reply| self.count_reply(reply)),
                    Err(_) => self.count("a batch got no answer"),
                }
                tokio::time::sleep(PAUSE).await;
            }
        };
        join_all((0..CONNECTIONS).map(create)).await;
    }
}
