//! `kestrel devnet --demo`: a withdrawal and a refusal, told step by step, through the public APIs.

use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, Bytes, U256};
use anstream::println;
use anyhow::{Context, ensure};
use kestrel_protocol::genesis::COIN;
use serde_json::{Value, json};

use crate::{
    client::{Client, TxStatus},
    wallet::DEV_KEYS,
};

const PAYMENTS: usize = 24;
/// On top of three times the floor.
const TIMEOUT: Duration = Duration::from_secs(120);

pub async fn play(client: &Client) -> anyhow::Result<()> {
    let floor = Duration::from_millis(client.cluster.block_interval_ms + client.cluster.proof_ms.1);
    println!("Demo. A transaction is final after at most a block and its proof: {floor:?} here.\n");
    let demo = Demo { client, start: Instant::now() };
    tokio::time::timeout(3 * floor + TIMEOUT, demo.play())
        .await
        .context("it did not finish in time")?
}

struct Demo<'a> {
    client: &'a Client,
    start: Instant,
}

impl Demo<'_> {
    async fn play(&self) -> anyhow::Result<()> {
        let banks = &self.client.cluster.banks;
        let to = 1 % banks.len();
        let (owner, recipient) = (&banks[0], &banks[to].name);
        let live = self.client.live_allocation(0, to, coins(100)).await?;
        self.say(format!("{} allocates 100 coins to {recipient}, which accepts", owner.name));
        let revoked = self.client.live_allocation(0, to, coins(100)).await?;
        let revoke = json!({ "id": revoked });
        self.client.command::<Value>(&owner.token, "harrowgate_revokeAllocation", revoke).await?;
        self.say(format!("{} makes a second allocation, and revokes it", owner.name));

        tokio::try_join!(
            self.good_leg(live, recipient),
            self.bad_leg(revoked, recipient),
            self.payments()
        )?;
        println!("\nDemo complete. The cluster is still running; Ctrl-C stops it.");
        Ok(())
    }

    async fn good_leg(&self, allocation: B256, recipient: &str) -> anyhow::Result<()> {
        let (hash, id) =
            self.client.withdraw(DEV_KEYS[1], allocation, recipient, coins(25)).await?;
        self.say(format!("wallet 1 withdraws 25 coins through the live allocation: {hash}"));
        if self.client.wait_for(hash, |tx| tx.status == "proposed" || tx.is_final()).await.status
            == "proposed"
        {
            self.say("wallet 1's leg is held on Harrowgate, and its block is being proved");
        }
        let block = self.outcome(hash, "finalized").await?;
        let operator = &self.client.cluster.operator_token;
        let settled: Value =
            self.client.ledger(operator, "harrowgate_getWithdrawal", json!({ "id": id })).await?;
        ensure!(!settled.is_null(), "Harrowgate has no record of withdrawal {id}");
        self.say(format!("wallet 1's withdrawal is finalized in block {block}: Harrowgate paid {recipient} 25 coins in the same commit"));
        Ok(())
    }

    async fn bad_leg(&self, allocation: B256, recipient: &str) -> anyhow::Result<()> {
        let (hash, _) = self.client.withdraw(DEV_KEYS[2], allocation, recipient, coins(25)).await?;
        self.say(format!("wallet 2 withdraws 25 coins through the revoked allocation: {hash}"));
        let told = self.client.wait_for(hash, |tx| tx.reason.is_some() || tx.is_final()).await;
        let reason = told.reason.context("the withdrawal was not refused")?;
        self.say(format!("wallet 2 hears `{}` ({reason}), and may reuse its nonce", told.status));
        let block = self.outcome(hash, "refused").await?;
        self.say(format!(
            "wallet 2's withdrawal is refused for good by block {block}: {reason}. It paid no fee"
        ));
        Ok(())
    }

    async fn payments(&self) -> anyhow::Result<()> {
        let mut hashes = Vec::new();
        for &key in DEV_KEYS[3..].iter().cycle().take(PAYMENTS) {
            let payee = Address::from(rand::random::<[u8; 20]>());
            hashes.push(self.client.send(key, payee, coins(1), Bytes::new()).await?);
        }
        self.say(format!("other wallets send {PAYMENTS} ordinary payments"));
        for hash in hashes {
            self.outcome(hash, "finalized").await?;
        }
        self.say(format!("all {PAYMENTS} payments are finalized"));
        Ok(())
    }

    /// Waits for a final status, which must be `expected`, and returns its block.
    async fn outcome(&self, hash: B256, expected: &str) -> anyhow::Result<u64> {
        let outcome = self.client.wait_for(hash, TxStatus::is_final).await;
        ensure!(outcome.status == expected, "{hash} ended {outcome:?}, not {expected}");
        Ok(outcome.block_number.context("a final status with no block")?.to())
    }

    fn say(&self, step: impl std::fmt::Display) {
        println!("  {:5.2}s  {step}", self.start.elapsed().as_secs_f64());
    }
}

fn coins(count: u128) -> U256 {
    U256::from(count * COIN)
}
