//! Blocking wallets.

use alloy_primitives::Address;
use serde_json::json;

use super::session::Session;

#[derive(clap::Subcommand)]
pub enum Blocking {
    /// Refuse every transaction that is from a wallet, carries its authorization or moves its coin,
    /// from the block that the reply names. Tokens are their own contracts' business
    BlockWallet {
        #[arg(value_parser = crate::address::parse)]
        address: Address,
    },
    /// Undo that. Transactions that it refused stay refused
    UnblockWallet {
        #[arg(value_parser = crate::address::parse)]
        address: Address,
    },
    /// List the blocked wallets, each with its first block
    BlockedWallets,
}

impl Blocking {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (method, wallet) = match self {
            Self::BlockWallet { address } => ("blockWallet", address),
            Self::UnblockWallet { address } => ("unblockWallet", address),
            Self::BlockedWallets => {
                let rows = session.list("listBlockedWallets", "wallets", json!({}), None).await?;
                return Ok(session.output.table(&rows, &["wallet", "blockNumber"])?);
            }
        };
        let reply = session.write(method, json!({ "wallet": wallet })).await?;
        Ok(session.output.record(&reply, &["wallet", "blocked", "blockNumber"])?)
    }
}
