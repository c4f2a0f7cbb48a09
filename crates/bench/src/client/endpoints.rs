//! The nodes that serve one JSON-RPC API, and which of them are worth trying.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use alloy_primitives::{Address, U64};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use reqwest::{Url, header::CONTENT_TYPE};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use super::{Tokens, readiness::Readiness};

/// How often a node that failed is tried again, while another works and while none does.
const PROBE_GAP: Duration = Duration::from_secs(1);
const LAST_RESORT_GAP: Duration = Duration::from_millis(100);

/// How long a read outside the load keeps trying, and how long it gives one node.
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const CALLS_PER_BATCH: usize = 500;
const BATCHES_AT_ONCE: usize = 8;

/// A JSON-RPC error object.
#[derive(Clone, Debug, Deserialize, thiserror::Error)]
#[error("{message} (code {code})")]
pub struct RpcError {
    pub code: i32,
    pub message: String,
    #[serde(default)]
    pub data: Value,
}

const SHED: &str = "in doubt: overloaded";

impl RpcError {
    /// The call may or may not have taken effect.
    pub const IN_DOUBT: i32 = -32010;
    pub const BUSY: i32 = -32005;
    /// A synchronous send is accepted, and its time is up.
    pub const NOT_FINAL: i32 = 4;

    pub fn reason(&self) -> Option<&str> {
        self.data.get("reason")?.as_str()
    }

    /// Whether these bytes were accepted, though not by this call.
    pub fn is_already_known(&self) -> bool {
        self.code == Self::IN_DOUBT && self.message.starts_with("already known")
    }

    /// Whether an earlier copy of these bytes was accepted, whatever became of it.
    pub fn was_accepted_before(&self) -> bool {
        self.is_already_known() || self.reason() == Some("refused")
    }

    /// Stands for a node that has turned a wallet away before it could send.
    pub fn turned_away() -> Self {
        Self { code: Self::IN_DOUBT, message: SHED.into(), data: Value::Null }
    }

    /// Whether an overloaded node turned this send away. It added nothing, and looked for no other copy.
    pub fn is_shed(&self) -> bool {
        self.code == Self::IN_DOUBT && self.message.starts_with(SHED)
    }

    /// A few words by which to count it.
    pub fn brief(&self) -> &str {
        self.reason().unwrap_or(if self.is_shed() { "overloaded" } else { "an error" })
    }

    /// Whether the node judged the call itself, so that any other node would say the same.
    pub fn is_verdict(&self) -> bool {
        matches!(self.code, -32000 | -32001 | -32003 | -32602..=-32600)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("{0:?} is not an HTTP address")]
    BadAddress(String),
    #[error("the list of addresses is empty")]
    NoAddress,
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    #[error("the reply cannot be read: {0}")]
    Garbled(String),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("{method} failed")]
    Method { method: &'static str, source: Box<CallError> },
}

impl CallError {
    /// Whether the request may have reached the node.
    pub fn leaves_doubt(&self) -> bool {
        !matches!(self, Self::Http(error) if error.is_connect() || error.is_builder())
    }
}

#[derive(Deserialize)]
pub struct Reply<T> {
    pub id: u32,
    pub result: Option<T>,
    pub error: Option<Box<RpcError>>,
}

/// How a node's last request went.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EndpointHealth {
    Works,
    Slow,
    Failing,
}

struct Node {
    url: Url,
    /// With the time when it was last judged or tried.
    health: Mutex<(EndpointHealth, Instant)>,
}

pub struct Endpoints {
    http: reqwest::Client,
    nodes: Vec<Node>,
    turn: AtomicUsize,
    tokens: Tokens,
}

impl Endpoints {
    pub fn new(http: reqwest::Client, urls: &[String]) -> Result<Self, CallError> {
        let node = |text: &String| {
            let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
            let url = url.ok_or_else(|| CallError::BadAddress(text.clone()))?;
            Ok(Node { url, health: Mutex::new((EndpointHealth::Works, Instant::now())) })
        };
        let nodes = urls.iter().map(node).collect::<Result<Vec<_>, CallError>>()?;
        if nodes.is_empty() {
            return Err(CallError::NoAddress);
        }
        Ok(Self { http, nodes, turn: AtomicUsize::new(0), tokens: Tokens::default() })
    }

    /// Calls as the auditor, if the chain is private.
    pub fn with_tokens(self, tokens: Tokens) -> Self {
        Self { tokens, ..self }
    }

    /// Only these nodes, if there are any.
    pub fn only(&self, nodes: impl Iterator<Item = usize>) -> Result<Self, CallError> {
        let urls: Vec<_> = nodes.map(|node| self.url(node).to_owned()).collect();
        Ok(Self::new(self.http.clone(), &urls)?.with_tokens(self.tokens))
    }

    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    pub fn url(&self, node: usize) -> &str {
        self.nodes[node].url.as_str()
    }

    pub fn ws_url(&self, node: usize) -> String {
        let query = self.tokens.auditors().map(|token| format!("?token={token}"));
        self.url(node).replacen("http", "ws", 1) + &query.unwrap_or_default()
    }

    pub fn readiness(&self) -> Readiness {
        Readiness::new(self.http.clone(), self.nodes.iter().map(|node| &node.url))
    }

    /// The first usable node from `turn` on. One that does not work is usable once in a while.
    /// If none works, a slow one takes whatever is `piling_up`, so that overload stays open loop.
    pub fn pick(&self, turn: usize, piling_up: bool) -> Option<usize> {
        let nodes = || (turn..turn + self.count()).map(|node| node % self.count());
        let some_work =
            nodes().any(|node| self.nodes[node].health.lock().0 == EndpointHealth::Works);
        let gap = if some_work { PROBE_GAP } else { LAST_RESORT_GAP };
        nodes().find(|&node| match &mut *self.nodes[node].health.lock() {
            (EndpointHealth::Works, _) => true,
            (EndpointHealth::Slow, _) if piling_up && !some_work => true,
            (_, tried) if tried.elapsed() < gap => false,
            (_, tried) => {
                *tried = Instant::now();
                true
            }
        })
    }

    pub fn judge(&self, node: usize, health: EndpointHealth) {
        *self.nodes[node].health.lock() = (health, Instant::now());
    }

    /// Sends a batch of `calls` calls to one node, once. Replies come in any order.
    pub async fn post<T: DeserializeOwned>(
        &self,
        node: usize,
        token: Option<&str>,
        (body, calls): (Bytes, usize),
        timeout: Duration,
    ) -> Result<Vec<Reply<T>>, CallError> {
        let mut request = self.http.post(self.nodes[node].url.clone());
        if let Some(token) = token.or(self.tokens.auditors().as_deref()) {
            request = request.bearer_auth(token);
        }
        let request = request.header(CONTENT_TYPE, "application/json").timeout(timeout).body(body);
        let text = request.send().await?.error_for_status()?.bytes().await?;
        let garbled = |why: &dyn std::fmt::Display| {
            let start = String::from_utf8_lossy(&text[..text.len().min(200)]);
            CallError::Garbled(format!("{why}, in {start}"))
        };
        // From bytes, the parser would check the encoding of each key and string by itself.
        let json = str::from_utf8(&text).map_err(|error| garbled(&error))?;
        let replies: Vec<_> = serde_json::from_str(json).map_err(|error| garbled(&error))?;
        if replies.len() != calls {
            return Err(garbled(&"a call has no answer"));
        }
        Ok(replies)
    }

    /// Calls `method` once for each of `params` at one node, once. Results are in order.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        node: usize,
        token: Option<&str>,
        (method, params): (&str, &[Value]),
        timeout: Duration,
    ) -> Result<Vec<Option<T>>, CallError> {
        if params.is_empty() {
            return Ok(Vec::new());
        }
        let call =
            |(id, params)| json!({"jsonrpc": "2.0", "id": id, "method": method, "params": params});
        let body = Value::from_iter(params.iter().enumerate().map(call)).to_string();
        let mut replies = self.post(node, token, (body.into(), params.len()), timeout).await?;
        replies.sort_by_key(|reply| reply.id);
        let result = |reply: Reply<T>| reply.error.map_or(Ok(reply.result), |e| Err((*e).into()));
        replies.into_iter().map(result).collect()
    }

    /// [`Self::ask`] at the next usable node.
    pub async fn ask_any<T: DeserializeOwned>(
        &self,
        token: Option<&str>,
        calls: (&str, &[Value]),
        timeout: Duration,
    ) -> Result<Vec<Option<T>>, CallError> {
        let node = loop {
            match self.pick(self.turn.fetch_add(1, Relaxed), false) {
                Some(node) => break node,
                None => tokio::time::sleep(LAST_RESORT_GAP / 4).await,
            }
        };
        let results = self.ask(node, token, calls, timeout).await;
        self.judge(
            node,
            if results.is_ok() { EndpointHealth::Works } else { EndpointHealth::Failing },
        );
        results
    }

    /// Reads, moving from node to node until one answers.
    pub async fn read_all<T: DeserializeOwned>(
        &self,
        token: Option<&str>,
        method: &'static str,
        params: &[Value],
    ) -> Result<Vec<Option<T>>, CallError> {
        let deadline = Instant::now() + READ_RETRY_TIMEOUT;
        loop {
            let error = match self.ask_any(token, (method, params), READ_TIMEOUT).await {
                Ok(results) => return Ok(results),
                Err(error) => error,
            };
            let hopeless = match &error {
                CallError::Rpc(error) => error.is_verdict(),
                CallError::Http(error) => error.status() == Some(reqwest::StatusCode::UNAUTHORIZED),
                _ => false,
            };
            if hopeless || Instant::now() > deadline {
                return Err(CallError::Method { method, source: Box::new(error) });
            }
        }
    }

    /// [`Self::read_all`] for one call, whose result must not be null.
    pub async fn read<T: DeserializeOwned>(
        &self,
        token: Option<&str>,
        method: &'static str,
        params: Value,
    ) -> Result<T, CallError> {
        let result = self.read_all(token, method, &[params]).await?.pop().flatten();
        result.ok_or_else(|| CallError::Garbled(format!("{method} returned null")))
    }

    /// Calls a method that needs no token for each of `items`, in large batches.
    pub async fn read_each<I, T: DeserializeOwned>(
        &self,
        method: &'static str,
        items: &[I],
        params: fn(&I) -> Value,
    ) -> Result<Vec<Option<T>>, CallError> {
        let read = async |some: &[I]| {
            self.read_all(None, method, &some.iter().map(params).collect::<Vec<_>>()).await
        };
        let batches: Vec<_> = items.chunks(CALLS_PER_BATCH).map(&read).collect();
        futures::stream::iter(batches).buffered(BATCHES_AT_ONCE).try_concat().await
    }

    pub async fn nonces(&self, wallets: &[Address]) -> Result<Vec<u64>, CallError> {
        let params = |wallet: &Address| json!([wallet, "latest"]);
        let nonces = self.read_each::<_, U64>("eth_getTransactionCount", wallets, params).await?;
        Ok(nonces.into_iter().map(|nonce| nonce.unwrap_or_default().to()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_takes_a_backlog_only_when_no_node_works() {
        let urls = ["http://127.0.0.1:1".into(), "http://127.0.0.1:2".into()];
        let endpoints = Endpoints::new(reqwest::Client::new(), &urls).unwrap();
        // A time in the future keeps either from being due for another try.
        let set = |node: usize, health| {
            *endpoints.nodes[node].health.lock() = (health, Instant::now() + READ_RETRY_TIMEOUT);
        };
        set(0, EndpointHealth::Slow);
        assert_eq!(endpoints.pick(0, true), Some(1));
        set(1, EndpointHealth::Failing);
        assert_eq!(endpoints.pick(1, false), None);
        assert_eq!(endpoints.pick(1, true), Some(0));
    }
}
