//! The tokens that a private chain asks for.

use std::time::Duration;

use kestrel_access::token::Token;
use kestrel_client::wallet::DEV_KEYS;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::genesis::BulkWallets;

/// It holds the chain's ID, and gives no token if the chain is public.
#[derive(Clone, Copy, Default)]
pub struct Tokens(Option<u64>);

impl Tokens {
    pub fn of(cluster: &Cluster) -> Self {
        Self(cluster.private.then_some(cluster.chain_id))
    }

    /// For all but stock wallets. The first development account is a devnet's auditor.
    pub fn auditors(self) -> Option<String> {
        Some(Token::current(DEV_KEYS[0], self.0?).ok()?.to_string())
    }

    /// A new one, as if this development wallet had not paid lately.
    pub fn wallets(self, wallet: u32) -> Option<String> {
        let (key, now_s) = (BulkWallets::dev_key(wallet.into()), kestrel_net::unix_ms() / 1_000);
        let life = Duration::from_secs(rand::random_range(3_600..86_400));
        Some(Token::sign(key, self.0?, now_s, life).ok()?.to_string())
    }
}
