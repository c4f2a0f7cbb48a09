//! A client that calls as viem's HTTP transport does on its defaults: one call in each request, and
//! another connection for each call that is under way.

use std::{sync::Arc, time::Duration};

use http::header::RETRY_AFTER;
use parking_lot::Mutex;
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};

use super::{
    RpcError,
    balancer::{Balancer, Home, Place},
    body,
};
use crate::{
    history::{Clock, Time, Traffic},
    workload::StockUrl,
};

pub const RECEIPT: &str = "eth_getTransactionReceipt";
pub const BLOCK: &str = "eth_getBlockByNumber";

const TIMEOUT: Duration = Duration::from_secs(10);
const RETRIES: u32 = 3;
/// It doubles with each retry.
const RETRY_DELAY: Duration = Duration::from_millis(150);
const RETRIED_CODES: [i32; 5] = [-1, 429, RpcError::BUSY, -32007, -32603];
/// These say that the method is not served, so no HTTP status has them retried.
const FINAL_CODES: [i32; 2] = [-32004, -32601];
const RETRIED_STATUSES: [u16; 8] = [403, 408, 413, 429, 500, 502, 503, 504];

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("no node could be reached")]
    Unsent,
    #[error("it timed out")]
    TimedOut,
    #[error("its connection broke")]
    Broken,
    /// `code` is that of a JSON-RPC error in its body.
    #[error("HTTP {status}")]
    Status { status: u16, code: Option<i32>, retry_after: Option<Duration> },
    #[error("its reply was too large")]
    TooLarge,
    #[error("its reply could not be read")]
    Garbled,
    #[error("error {}", .0.code)]
    Rpc(Box<RpcError>),
}

impl Failure {
    /// How long viem waits before this retry, from 0, if it makes one.
    fn pause_before(&self, retry: u32) -> Option<Duration> {
        let usual = RETRY_DELAY * (1 << retry);
        match self {
            Self::Rpc(error) => RETRIED_CODES.contains(&error.code).then_some(usual),
            Self::Status { code: Some(code), .. } if FINAL_CODES.contains(code) => None,
            Self::Status { status, code, retry_after } => {
                let is_retried = RETRIED_STATUSES.contains(status)
                    || code.is_some_and(|code| RETRIED_CODES.contains(&code));
                is_retried.then(|| retry_after.unwrap_or(usual))
            }
            Self::Unsent | Self::TimedOut | Self::Broken | Self::TooLarge | Self::Garbled => {
                Some(usual)
            }
        }
    }
}

pub struct Answered<T> {
    pub result: Option<T>,
    pub asked: Time,
    pub at: Time,
    pub is_stale: bool,
}

#[derive(Deserialize)]
struct Reply<T> {
    result: Option<T>,
    error: Option<Box<RpcError>>,
}

pub struct StockClient {
    balancer: Arc<Balancer>,
    clock: Clock,
    home: Home,
    url: StockUrl,
    is_wallet: bool,
    token: Option<String>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Its places that have no call under way.
    idle: Vec<Place>,
    /// Where its last call went.
    node: usize,
    traffic: Traffic,
    mishaps: Vec<String>,
}

/// One call's hold on a place. It gives the place back however the call ends, even if it is cancelled.
struct Call<'a> {
    client: &'a StockClient,
    place: Option<Place>,
    bytes: u64,
    is_read_whole: bool,
}

impl StockClient {
    /// It opens connections for itself, unless wallets share them.
    pub fn wallet(balancer: Arc<Balancer>, clock: Clock, url: StockUrl) -> Self {
        Self {
            home: balancer.new_home(),
            balancer,
            clock,
            url,
            is_wallet: true,
            token: None,
            state: Mutex::default(),
        }
    }

    /// It keeps connections alive, as a server would, and calls the node's own URL.
    pub fn reader(balancer: Arc<Balancer>, clock: Clock) -> Self {
        Self { is_wallet: false, ..Self::wallet(balancer, clock, StockUrl::Plain) }
    }

    pub fn with_token(self, token: Option<String>) -> Self {
        Self { token, ..self }
    }

    pub fn node(&self) -> usize {
        self.state.lock().node
    }

    /// Leaves its places. Returns its traffic, and each call that went wrong, though a retry may have
    /// hidden that.
    pub fn finish(self) -> (Traffic, Vec<String>) {
        let State { idle, traffic, mishaps, .. } = self.state.into_inner();
        idle.into_iter().for_each(|place| self.balancer.leave(place, !self.is_wallet));
        (traffic, mishaps)
    }

    /// As [`Self::call`], but with viem's retries.
    pub async fn read<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: &str,
    ) -> Result<Answered<T>, Failure> {
        for retry in 0.. {
            let failure = match self.call(method, params).await {
                Ok(answered) => return Ok(answered),
                Err(failure) => failure,
            };
            sleep(failure.pause_before(retry).filter(|_| retry < RETRIES).ok_or(failure)?).await;
        }
        unreachable!("the last retry returns")
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: &str,
    ) -> Result<Answered<T>, Failure> {
        self.call_within(TIMEOUT, method, params).await
    }

    pub async fn call_within<T: DeserializeOwned>(
        &self,
        patience: Duration,
        method: &'static str,
        params: &str,
    ) -> Result<Answered<T>, Failure> {
        let place = self.state.lock().idle.pop();
        let mut call = Call { client: self, place, bytes: 0, is_read_whole: false };
        let answer = timeout(patience, call.post(method, params)).await;
        let failure = match answer.unwrap_or(Err(Failure::TimedOut)) {
            Ok(answered) => return Ok(answered),
            Err(failure) => failure,
        };
        let is_mishap = match &failure {
            Failure::Rpc(error) => !error.is_verdict() && error.code != RpcError::NOT_FINAL,
            // A held call outlasts the timeout on purpose.
            Failure::TimedOut => !(self.url == StockUrl::Wallet && method == RECEIPT),
            _ => true,
        };
        if is_mishap {
            let mut state = self.state.lock();
            state.traffic.failed_calls += 1;
            state.mishaps.push(format!("a stock client's {method} failed: {failure}"));
        }
        Err(failure)
    }
}

impl Call<'_> {
    async fn post<T: DeserializeOwned>(
        &mut self,
        method: &str,
        params: &str,
    ) -> Result<Answered<T>, Failure> {
        let StockClient { balancer, clock, home, url, is_wallet, token, .. } = self.client;
        let asked = clock.now();
        let place = balancer.place(self.place.take(), home, !is_wallet).await;
        let place = self.place.insert(place.or(Err(Failure::Unsent))?);
        let path = if *url == StockUrl::Wallet { "/wallet" } else { "/" };
        let request =
            format!(r#"{{"jsonrpc":"2.0","id":0,"method":"{method}","params":[{params}]}}"#);
        let response =
            balancer.post(place, (path, token.as_deref()), request).await.ok_or(Failure::Broken)?;

        let (status, headers) = (response.status(), response.headers());
        let is_stale = headers.contains_key("kestrel-stale");
        let seconds = headers.get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
        let text = body::read(response, method == BLOCK, &mut self.bytes).await?;
        self.is_read_whole = true;
        let reply =
            serde_json::from_slice::<Reply<T>>(text.as_deref().unwrap_or(br#"{"result":{}}"#));
        if !status.is_success() {
            let code = reply.ok().and_then(|it| Some(it.error?.code));
            let retry_after = seconds.map(Duration::from_secs);
            return Err(Failure::Status { status: status.as_u16(), code, retry_after });
        }
        let Reply { result, error } = reply.or(Err(Failure::Garbled))?;
        let answered = Answered { result, asked, at: clock.now(), is_stale };
        error.map_or(Ok(answered), |it| Err(Failure::Rpc(it)))
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut state = self.client.state.lock();
        state.traffic.calls += 1;
        state.traffic.bytes += self.bytes;
        let Some(place) = self.place.take() else { return };
        state.node = place.node();
        if place.is_shared() && !state.idle.is_empty() {
            self.client.balancer.leave(place, true);
        } else if place.is_shared() || self.is_read_whole {
            // Over HTTP/1.1 the only way to give up on a call is to close its connection.
            state.idle.push(place);
        }
    }
}
