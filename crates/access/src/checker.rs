//! Finds the signer of each token at a public port.
//!
//! Anybody can make any number of tokens, true or false, and each costs a recovery. So callers take
//! turns by their addresses, and tokens that wait together are recovered together.

use std::time::Duration;

use alloy_primitives::Address;
use futures::future::BoxFuture;
use kestrel_admission::{
    Budget, Caller, Recent, Reserve, Resource,
    jsonrpc::{Answer, Unidentified, Viewer, Viewers},
};
use kestrel_crypto::{Signed, recover_keys};
use kestrel_net::batcher::{Batcher, Paced, Shape};
use kestrel_rpc_types::{cpu::quarter_of_cores, error::Error};
use parking_lot::Mutex;

use crate::{
    Class, class_of,
    token::{BadToken, Token},
};

/// The tokens whose signers are kept, at least. They take up to 30 MiB.
const KEPT: usize = 57_000;
const BATCH: usize = 128;
/// While new tokens are frequent, each waits up to this long for others.
const GAP: Duration = Duration::from_millis(10);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const NO_TOKEN: &str = "this chain is private; send a token in X-Authorization-Token";

pub struct TokenChecker {
    chain_id: u64,
    /// The chain's time in Unix milliseconds, which a wrong clock on this machine does not change.
    now_ms: Box<dyn Fn() -> u64 + Send + Sync>,
    signers: Mutex<Recent<Token, Address, KEPT>>,
    turns: Budget,
    recoveries: Batcher<Signed, Option<Address>>,
}

impl TokenChecker {
    pub fn spawn(chain_id: u64, now_ms: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let slots = quarter_of_cores();
        let capacity = 4 * slots * BATCH;
        let turns = Budget::new(kestrel_admission::Shape {
            name: "tokens",
            resource: Resource::Cpu,
            capacity,
            client_share: capacity / 2,
            reserve: Reserve::NONE,
            longest_wait: LONGEST_WAIT,
        });
        let recover = |all: Vec<Signed>| {
            metrics::counter!("kestrel_rpc_tokens_checked_total").increment(all.len() as u64);
            let keys = recover_keys(&all).into_iter();
            keys.map(|key| Some(Address::from_raw_public_key(key?.as_slice()))).collect()
        };
        let shape = Paced(Shape { queue: capacity, batch: BATCH, slots }, GAP);
        let recoveries = Batcher::spawn_blocking(shape, recover);
        Self { chain_id, now_ms: Box::new(now_ms), signers: Mutex::default(), turns, recoveries }
    }

    async fn recover(&self, caller: &Caller, token: Token) -> Result<Address, Unidentified> {
        let signed = token.signed()?;
        let turn = self.turns.take(&caller.clone().into(), 1).await.or(Err(Unidentified::Busy))?;
        let signer = self.recoveries.submit_holding(signed, turn).await;
        let signer = signer.or(Err(Unidentified::Busy))?.ok_or(BadToken::Signature)?;
        self.signers.lock().insert(token, signer);
        Ok(signer)
    }
}

impl Viewers for TokenChecker {
    fn identify<'a>(
        &'a self,
        caller: &'a Caller,
        text: &'a [u8],
    ) -> BoxFuture<'a, Result<Viewer, Unidentified>> {
        Box::pin(async move {
            let token = Token::parse(text)?;
            let lasts = token.time_left(self.chain_id, (self.now_ms)())?;
            let known = self.signers.lock().get(&token);
            let address = match known {
                Some(address) => address,
                None => Box::pin(self.recover(caller, token)).await?,
            };
            Ok(Viewer { address, lasts })
        })
    }

    fn is_token(&self, text: &[u8]) -> bool {
        Token::parse(text).is_ok()
    }

    fn without_token(&self, method: &str) -> Answer<()> {
        match class_of(method) {
            Class::NoToken => Ok(()),
            _ => Err(Error::Unauthenticated(NO_TOKEN.into()).into()),
        }
    }
}

impl From<BadToken> for Unidentified {
    fn from(flaw: BadToken) -> Self {
        Self::Bad(Error::Unauthenticated(flaw.to_string().into()).into())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use alloy_primitives::B256;
    use futures::future::join_all;
    use kestrel_admission::{
        Client, Clients, Settings,
        jsonrpc::{RelayedConnection, reply_budget},
    };

    use super::*;

    #[tokio::test]
    async fn a_flood_of_fresh_or_false_tokens_waits_behind_another_clients() {
        let (checker, clients) = (TokenChecker::spawn(7, kestrel_net::unix_ms), Clients::default());
        let replies = reply_budget("test", &Settings::default());
        let from = |host: u8| {
            RelayedConnection::new(&clients, &replies)
                .caller(Client::Address([10, 0, 0, host].into()))
        };
        let own = Token::current(B256::with_last_byte(1), 7).unwrap().to_string();
        // About half of these recover to some key, and the rest to none.
        let forge = |index: usize| format!("{:064x}{}", index + 1, &own[66..]);
        let flood = Vec::from_iter((0..32 * quarter_of_cores() * BATCH).map(forge));
        let ended = AtomicUsize::new(0);
        let flooding = join_all(flood.iter().map(async |token| {
            _ = checker.identify(&from(1), token.as_bytes()).await;
            ended.fetch_add(1, SeqCst);
        }));
        let paying = async {
            while ended.load(SeqCst) == 0 {
                tokio::task::yield_now().await;
            }
            let before = ended.load(SeqCst);
            assert!(checker.identify(&from(2), own.as_bytes()).await.is_ok());
            (before, ended.load(SeqCst))
        };
        let (_, (before, after)) = tokio::join!(flooding, paying);
        assert!(before < flood.len() / 2 && after - before < flood.len() / 4, "{before} {after}");
    }
}
