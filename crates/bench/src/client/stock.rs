//! A client that calls as viem's HTTP transport does on its defaults: one call in each request.

use std::{sync::Arc, time::Duration};

use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::{
    Reply, RpcError,
    balancer::{Balancer, Home, Place},
};
use crate::history::{Clock, Time, Traffic};

const TIMEOUT: Duration = Duration::from_secs(10);
const RETRIES: u32 = 3;
/// It doubles with each retry.
const RETRY_DELAY: Duration = Duration::from_millis(150);

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("no node could be reached")]
    Unsent,
    #[error("it timed out")]
    TimedOut,
    #[error("its connection broke")]
    Broken,
    #[error("HTTP {0}")]
    Status(u16),
    #[error("its reply could not be read")]
    Garbled,
    #[error("error {}", .0.code)]
    Rpc(Box<RpcError>),
}

pub struct Answered<T> {
    pub result: Option<T>,
    pub asked: Time,
    pub at: Time,
    pub is_stale: bool,
}

pub struct StockClient {
    balancer: Arc<Balancer>,
    clock: Clock,
    home: Home,
    place: Option<Place>,
    is_wallet: bool,
    pub traffic: Traffic,
    /// Each call that went wrong, though a retry may have hidden that.
    pub mishaps: Vec<String>,
}

impl StockClient {
    /// It opens a connection for itself, unless wallets share them, and calls the URL for wallets.
    pub fn wallet(balancer: Arc<Balancer>, clock: Clock) -> Self {
        let (traffic, mishaps) = Default::default();
        Self {
            home: balancer.new_home(),
            balancer,
            clock,
            place: None,
            is_wallet: true,
            traffic,
            mishaps,
        }
    }

    /// It keeps connections alive, as a server would, and calls the node's own URL.
    pub fn reader(balancer: Arc<Balancer>, clock: Clock) -> Self {
        let mut client = Self::wallet(balancer, clock);
        client.is_wallet = false;
        client
    }

    pub fn node(&self) -> usize {
        self.place.as_ref().map_or(0, Place::node)
    }

    /// As [`Self::call`], but with viem's retries.
    pub async fn read<T: DeserializeOwned>(
        &mut self,
        method: &'static str,
        params: &str,
    ) -> Result<Answered<T>, Failure> {
        for retry in 0..RETRIES {
            match self.call(method, params).await {
                Err(Failure::Rpc(error)) if ![RpcError::BUSY, -32603].contains(&error.code) => {
                    return Err(Failure::Rpc(error));
                }
                Err(_) => sleep(RETRY_DELAY * (1 << retry)).await,
                answered => return answered,
            }
        }
        self.call(method, params).await
    }

    pub async fn call<T: DeserializeOwned>(
        &mut self,
        method: &'static str,
        params: &str,
    ) -> Result<Answered<T>, Failure> {
        self.call_within(TIMEOUT, method, params).await
    }

    pub async fn call_within<T: DeserializeOwned>(
        &mut self,
        patience: Duration,
        method: &'static str,
        params: &str,
    ) -> Result<Answered<T>, Failure> {
        let body = format!(r#"{{"jsonrpc":"2.0","id":0,"method":"{method}","params":[{params}]}}"#);
        self.traffic.calls += 1;
        let answer = timeout(patience, self.post(body)).await.unwrap_or(Err(Failure::TimedOut));
        let Err(failure) = &answer else { return answer };
        let is_mishap = match failure {
            Failure::Rpc(error) => !error.is_verdict() && error.code != RpcError::NOT_FINAL,
            // A held call outlasts the timeout on purpose.
            Failure::TimedOut => !(self.is_wallet && method == "eth_getTransactionReceipt"),
            _ => true,
        };
        if is_mishap {
            self.traffic.failed_calls += 1;
            self.mishaps.push(format!("a stock client's {method} failed: {failure}"));
        }
        // Over HTTP/1.1 the only way to give up on a call is to close its connection.
        self.place.take_if(|it| !matches!(failure, Failure::Rpc(_)) && !it.is_shared());
        answer
    }

    async fn post<T: DeserializeOwned>(&mut self, body: String) -> Result<Answered<T>, Failure> {
        let asked = self.clock.now();
        let place = self.balancer.place(self.place.take(), self.home, !self.is_wallet).await;
        let place = self.place.insert(place.or(Err(Failure::Unsent))?);
        let path = if self.is_wallet { "/wallet" } else { "/" };
        let response = self.balancer.post(place, path, body).await.ok_or(Failure::Broken)?;
        let (head, body) = response.into_parts();
        let text = body.collect().await.or(Err(Failure::Broken))?.to_bytes();
        self.traffic.bytes += text.len() as u64;
        if !head.status.is_success() {
            return Err(Failure::Status(head.status.as_u16()));
        }
        let Reply { result, error, .. } =
            serde_json::from_slice(&text).or(Err(Failure::Garbled))?;
        let (at, is_stale) = (self.clock.now(), head.headers.contains_key("kestrel-stale"));
        error.map_or(Ok(Answered { result, asked, at, is_stale }), |it| Err(Failure::Rpc(it)))
    }
}

impl Drop for StockClient {
    fn drop(&mut self) {
        if let Some(place) = self.place.take() {
            self.balancer.leave(place, !self.is_wallet);
        }
    }
}
