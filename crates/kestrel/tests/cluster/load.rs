//! Payments and banks' edits that go on while a test does something to the cluster.

use std::sync::{Arc, Mutex};

use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel::{client::Client, wallet::DEV_KEYS};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::harness::{eventually, once, outcome};

type Acknowledged = Arc<Mutex<Vec<B256>>>;

/// Dropping it ends the load.
pub struct Load {
    transactions: Acknowledged,
    allocations: Acknowledged,
    tasks: JoinSet<()>,
}

impl Load {
    /// Returns once both groups have acknowledged some of it.
    pub async fn start(client: &Client) -> Self {
        let mut load = Self {
            transactions: Arc::default(),
            allocations: Arc::default(),
            tasks: JoinSet::new(),
        };
        let (payer, accepted) = (once(client), load.transactions.clone());
        load.tasks.spawn(async move {
            for amount in 1_u64.. {
                let to = Address::repeat_byte(0x10);
                let sent = payer.send(DEV_KEYS[9], to, U256::from(amount), Bytes::new()).await;
                accepted.lock().unwrap().extend(sent);
                pause().await;
            }
        });
        let (bank, made) = (once(client), load.allocations.clone());
        load.tasks.spawn(async move {
            loop {
                let allocation = bank.live_allocation(2, 1, U256::ONE).await;
                made.lock().unwrap().extend(allocation);
                pause().await;
            }
        });
        load.progress().await;
        load
    }

    /// Waits until both groups have acknowledged more.
    pub async fn progress(&self) {
        for list in [&self.transactions, &self.allocations] {
            let count = || list.lock().unwrap().len();
            let goal = count() + 5;
            eventually("the load get answers", async || (count() >= goal).then_some(())).await;
        }
    }

    /// Ends the load, and checks that the cluster has all that it acknowledged.
    pub async fn verify(mut self, client: &Client) {
        self.progress().await;
        self.tasks.shutdown().await;
        let [transactions, allocations] =
            [self.transactions, self.allocations].map(|list| list.lock().unwrap().clone());
        for hash in transactions {
            outcome(client, hash).await;
        }
        for id in allocations {
            let token = &client.cluster.operator_token;
            let read = async || {
                client.ledger(token, "harrowgate_getAllocation", json!({ "id": id })).await.ok()
            };
            let allocation: Value = eventually("an allocation", read).await;
            assert_eq!(allocation["state"], "live");
        }
    }
}

async fn pause() {
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
}
