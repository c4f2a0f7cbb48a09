//! The totals that every generator's payments move. They are read as of one block on both ledgers, so that
//! they reconcile while others are still paying.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use alloy_primitives::{Address, U64, U128, U256};
use kestrel_protocol::{BlockHash, Submission, apps, gateway, payout};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Api, CallError, books::Read};
use crate::history::{AppState, BlockReport, Books};

/// Under load a node keeps a block's state for only seconds, so each new try takes a new block.
const TRY_FOR: Duration = Duration::from_secs(60);
const TRY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Backing {
    balance: U128,
    block_number: U64,
}

impl Api {
    /// As [`Self::books`], without the wallets and the banks.
    pub(super) async fn totals(&self) -> Read<(Books, Self, Vec<BlockReport>)> {
        let (fee_accounts, began) = (self.fee_accounts().await?, Instant::now());
        let (_, earlier_hash) = self.head().await?;
        loop {
            let backing: Backing = self.as_operator("harrowgate_getBacking", json!({})).await?;
            let number = backing.block_number.to();
            let (current, reports) = self.survey(number).await?;
            let mut books = match current.state_at(number, &fee_accounts).await {
                Ok(books) => {
                    Books { number, hash: earlier_hash, backing: backing.balance.to(), ..books }
                }
                Err(_) if began.elapsed() < TRY_FOR => {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
                Err(error) => return Err(error),
            };
            if number > 0 {
                let (hash, unpaid_fees) = self.hash_and_unpaid_fees(number).await?;
                (books.hash, books.operator) = (hash, books.operator + unpaid_fees);
            }
            return Ok((books, current, reports));
        }
    }

    /// Kestrel's side of the totals, in one try.
    async fn state_at(&self, number: u64, fee_accounts: &BTreeSet<Address>) -> Read<Books> {
        let (block, gateway) = (U64::from(number), self.cluster.gateway);
        let accounts = [&gateway].into_iter().chain(fee_accounts).map(|it| json!([it, block]));
        let mut slots = vec![
            json!([gateway, gateway::RUNNING_HASH_SLOT, block]),
            json!([payout::ADDRESS, "0x0", block]),
        ];
        for app in apps::POOLS.into_iter().chain([apps::NFT]) {
            slots.extend(["0x0", "0x1", "0x2"].map(|slot| json!([app, slot, block])));
        }
        let (balances, slots) = tokio::try_join!(
            self.words("eth_getBalance", accounts.collect()),
            self.words("eth_getStorageAt", slots)
        )?;
        let app = |index: usize| {
            let [results, total_supply, coin_in] = slots[2..].as_chunks().0[index];
            AppState { results: results.into(), total_supply, coin_in }
        };
        Ok(Books {
            gateway: balances[0].saturating_to(),
            operator: balances[1..].iter().sum::<U256>().saturating_to(),
            running_hash: slots[0].into(),
            payouts: slots[1].saturating_to(),
            apps: std::array::from_fn(app),
            ..Books::default()
        })
    }

    async fn words(&self, method: &'static str, params: Vec<Value>) -> Read<Vec<U256>> {
        let words = self.rpc.ask_any(None, (method, &params), TRY_TIMEOUT).await;
        let words = words.map_err(|error| CallError::Method { method, source: error.into() })?;
        Option::from_iter(words)
            .ok_or_else(|| CallError::Garbled(format!("{method} returned null")))
    }

    /// The account of genesis, and each one that a rotation has named.
    async fn fee_accounts(&self) -> Read<BTreeSet<Address>> {
        let (mut accounts, mut cursor) = (BTreeSet::from([self.cluster.operator]), json!("0x0"));
        // The generator also measures releases that have no record of acts.
        let present: Address = self.rpc.read(None, "eth_coinbase", json!([])).await?;
        while present != self.cluster.operator && !cursor.is_null() {
            let mut page: Value =
                self.as_operator("harrowgate_listActs", json!({ "cursor": cursor })).await?;
            let acts = page["acts"].as_array().into_iter().flatten();
            accounts.extend(
                acts.filter_map(|act| Address::deserialize(&act["result"]["address"]).ok()),
            );
            cursor = page["cursor"].take();
        }
        Ok(accounts)
    }

    /// The fees are the burnt base fees that this block had yet to pay to the operator.
    async fn hash_and_unpaid_fees(&self, number: u64) -> Read<(BlockHash, u128)> {
        #[derive(Deserialize)]
        struct Commit {
            hash: BlockHash,
            submission: Submission,
        }
        let fields = json!({ "number": U64::from(number) });
        let Commit { hash, submission } = self.as_operator("harrowgate_getCommit", fields).await?;
        Ok((hash, submission.manifest.v2().map_or(0, |manifest| manifest.unpaid_fees.into())))
    }
}
