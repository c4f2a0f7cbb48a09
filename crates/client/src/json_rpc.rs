//! JSON-RPC over HTTP or HTTPS, to whichever of several endpoints gives a definite answer.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use alloy_primitives::{B256, Bytes, keccak256};
use anyhow::{bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_access::token::{self, Token};
use serde::{Deserialize, Deserializer, de::DeserializeOwned};
use serde_json::{Value, json, value::RawValue};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a ledger replica may be silent before the next is asked as well.
const HEAD_START: Duration = Duration::from_secs(1);
const REPEAT_PAUSE: Duration = Duration::from_millis(50);
const ID: u64 = 1;
/// `unavailable` and an internal error. Neither tells whether the call took effect.
const IN_DOUBT: [i64; 2] = [-32010, INTERNAL];
const INTERNAL: i64 = -32603;
/// `busy` and `unauthenticated`. They speak of one attempt, and say nothing of another.
const TURNED_AWAY: [i64; 2] = [BUSY, UNAUTHENTICATED];
const BUSY: i64 = -32005;
const UNAUTHENTICATED: i64 = -32001;
/// An rpc node is behind or cut off, and another may know.
const CANNOT_TELL: i64 = -32002;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("{}", .0.message)]
    Refused(RpcError),
    #[error("no endpoint answered {method}; the last said: {last}")]
    Unreachable {
        method: String,
        last: String,
        /// Whether the call may have reached any of them.
        was_sent: bool,
    },
    /// One endpoint turned the call away, but another may have applied it.
    #[error("one endpoint did not answer {method}, and another said: {}", .refusal.message)]
    InDoubt { method: String, refusal: RpcError },
    #[error("the reply to {method} is not what this release expects: {cause}")]
    Unexpected { method: String, cause: serde_json::Error },
}

/// Why a call's last try of its endpoints gave no definite answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Setback {
    /// Every endpoint refused the connection, or closed it with no reply.
    #[default]
    Disconnected,
    /// Some endpoint replied, or kept the call until its time was up.
    Unsettled,
}

/// Given how long ago a call began, whether to make it again.
pub type Patience = fn(Duration, Setback) -> bool;

/// What a call's tries have shown, besides the last one's error.
#[derive(Default)]
struct Tries {
    /// A copy may have taken effect.
    is_in_doubt: bool,
    /// A node has given an internal error or a malformed reply, which no wait explains.
    has_met_a_fault: bool,
    setback: Setback,
}

impl Tries {
    /// Whether the API tells a client to make the same call again.
    fn may_repeat_after(&self, error: &ClientError) -> bool {
        let will_pass = match error {
            ClientError::Unreachable { last, .. } => !last.starts_with("already known"),
            ClientError::InDoubt { .. } => true,
            ClientError::Refused(it) if it.code == CANNOT_TELL => it.data["reason"] != "damaged",
            ClientError::Refused(it) => {
                it.code == BUSY && (it.data["reason"] == "busy" || it.message.starts_with("busy"))
            }
            ClientError::Unexpected { .. } => false,
        };
        will_pass && !self.has_met_a_fault
    }
}

#[derive(Debug, Deserialize)]
pub struct RpcError {
    pub code: i64,
    pub message: String,
    #[serde(default)]
    pub data: Value,
}

#[derive(Deserialize)]
struct Response {
    jsonrpc: String,
    id: Option<u64>,
    #[serde(default, deserialize_with = "even_if_null")]
    result: Option<Box<RawValue>>,
    error: Option<RpcError>,
}

fn even_if_null<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Box<RawValue>>, D::Error> {
    Box::deserialize(input).map(Some)
}

fn request(method: &str, params: &Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": ID, "method": method, "params": params })
}

/// A node's own answer. It fails on anything else, such as a proxy's error.
async fn answer(reply: reqwest::Response) -> anyhow::Result<Result<Box<RawValue>, RpcError>> {
    let (status, url) = (reply.status(), reply.url().clone());
    let response = serde_json::from_slice::<Response>(&reply.bytes().await?).ok();
    match response.filter(|response| response.jsonrpc == "2.0") {
        Some(Response { id: Some(ID), result: Some(result), error: None, .. })
            if status.is_success() =>
        {
            Ok(Ok(result))
        }
        Some(Response { id: Some(ID) | None, result: None, error: Some(error), .. }) => {
            ensure!(!status.is_server_error(), error.message);
            Ok(Err(error))
        }
        _ => bail!("{url} gave HTTP {status}, with no JSON-RPC reply to this call"),
    }
}

#[derive(Clone)]
pub struct JsonRpc {
    pub(super) http: reqwest::Client,
    /// Where calls start: the rpc node that was last asked, and the ledger replica that last gave a
    /// result.
    preferred: Arc<Mutex<[String; 2]>>,
    /// The key that signs its tokens for rpc nodes, and the chain's ID.
    viewer: Option<(B256, u64)>,
    patience: Patience,
}

impl JsonRpc {
    /// Trusts the public authorities, and those in this bundle too.
    pub fn new(authorities_pem: Option<&[u8]>) -> anyhow::Result<Self> {
        let authorities = reqwest::Certificate::from_pem_bundle(authorities_pem.unwrap_or(b""))?;
        let http = reqwest::Client::builder();
        Self::with(authorities.into_iter().fold(http, |http, it| http.add_root_certificate(it)))
    }

    /// Takes any certificate, so its answers deserve only the trust of an ops port's, which has no
    /// TLS at all. It must never be given a token.
    pub fn for_monitoring() -> anyhow::Result<Self> {
        Self::with(reqwest::Client::builder().danger_accept_invalid_certs(true))
    }

    fn with(http: reqwest::ClientBuilder) -> anyhow::Result<Self> {
        let http =
            http.no_proxy().connect_timeout(CONNECT_TIMEOUT).timeout(CALL_TIMEOUT).build()?;
        Ok(Self { http, preferred: Arc::default(), viewer: None, patience: |_, _| false })
    }

    /// For a private chain.
    pub fn viewing_as(&self, key: B256, chain_id: u64) -> Self {
        Self { viewer: Some((key, chain_id)), ..self.clone() }
    }

    /// Its calls are repeated unchanged while the API says to, and `patience` agrees.
    pub fn repeating_while(&self, patience: Patience) -> Self {
        Self { patience, ..self.clone() }
    }

    fn as_viewer(&self, request: reqwest::RequestBuilder) -> reqwest::RequestBuilder {
        match self.viewer.and_then(|(key, chain_id)| Token::current(key, chain_id).ok()) {
            Some(token) => request.header(token::HEADER, token.to_string()),
            None => request,
        }
    }

    /// Asks one rpc node once. Any error of the node's own is an answer.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        url: &str,
        method: &str,
        params: Value,
    ) -> anyhow::Result<Result<T, RpcError>> {
        let request = self.as_viewer(self.http.post(url)).json(&request(method, &params));
        Ok(match answer(request.send().await?).await? {
            Ok(result) => Ok(serde_json::from_str(result.get())?),
            Err(error) => Err(error),
        })
    }

    /// The first definite answer. It asks each endpoint once, unless it is [`Self::repeating_while`].
    pub async fn call<T: DeserializeOwned>(
        &self,
        urls: &[String],
        token: Option<&str>,
        method: &str,
        params: Value,
    ) -> Result<T, ClientError> {
        let (began, mut tries) = (Instant::now(), Tries::default());
        loop {
            match self.call_each(urls, token, method, &params, &mut tries).await {
                Err(it)
                    if tries.may_repeat_after(&it)
                        && (self.patience)(began.elapsed(), tries.setback) => {}
                answer => return answer,
            }
            tokio::time::sleep(REPEAT_PAUSE).await;
        }
    }

    /// Tries each endpoint at most once, until one gives a definite answer.
    ///
    /// A call with a token is for Harrowgate. Its replicas all answer alike and apply a command
    /// once, so the call starts at the one that last answered, and does not wait out a silent one.
    /// Rpc nodes may lag one another, so they are tried one at a time, in order.
    async fn call_each<T: DeserializeOwned>(
        &self,
        urls: &[String],
        token: Option<&str>,
        method: &str,
        params: &Value,
        Tries { is_in_doubt, has_met_a_fault, setback }: &mut Tries,
    ) -> Result<T, ClientError> {
        let is_read = token.is_some() && params[0].get("commandId").is_none();
        // Only a refusal that Harrowgate has recorded under a command's ID also ends its other copies.
        let is_for_one_attempt = |error: &RpcError| match token.is_some() && !is_read {
            true => error.data["recorded"] != true,
            false => TURNED_AWAY.contains(&error.code),
        };
        let body = request(method, params);
        let preferred = || self.preferred.lock().expect("nothing panics with the lock");
        let kind = usize::from(token.is_some());
        let first = urls.iter().position(|url| *url == preferred()[kind]).unwrap_or(0);
        let mut untried = (first..urls.len()).chain(0..first);
        let mut attempts = FuturesUnordered::new();
        let (method, mut last) = (method.to_owned(), "there are none".to_owned());
        // Only a command's earlier copy changes what a refusal of this one means.
        *is_in_doubt &= token.is_some() && !is_read;
        *setback = Setback::Disconnected;
        let mut turned_away = None;
        loop {
            if let Some(index) = untried.next() {
                let mut request = self.http.post(&urls[index]).json(&body);
                match token {
                    Some(token) => request = request.bearer_auth(token),
                    None => {
                        request = self.as_viewer(request);
                        preferred()[kind].clone_from(&urls[index]);
                    }
                }
                attempts.push(async move { (index, request.send().await) });
            }
            let ended = tokio::select! {
                biased;
                ended = attempts.next() => ended,
                () = tokio::time::sleep(HEAD_START), if token.is_some() => continue,
            };
            let Some((index, sent)) = ended else { break };
            let is_unsent = sent.as_ref().is_err_and(|it| it.is_connect() || it.is_builder());
            let status = sent.as_ref().ok().map(|reply| reply.status().as_u16());
            if sent.as_ref().err().is_none_or(reqwest::Error::is_timeout) {
                *setback = Setback::Unsettled;
            }
            // No other attempt starts while a reply arrives, since it would share the same link.
            match async { answer(sent?).await }.await {
                Ok(Ok(result)) => {
                    if token.is_some() {
                        preferred()[kind].clone_from(&urls[index]);
                    }
                    return serde_json::from_str(result.get())
                        .map_err(|cause| ClientError::Unexpected { method, cause });
                }
                // It has applied, and the other replicas have the same archive.
                Ok(Err(error)) if error.data["reason"] == "not_archived" => {
                    return Err(ClientError::Refused(error));
                }
                Ok(Err(error)) if IN_DOUBT.contains(&error.code) => {
                    *has_met_a_fault |= error.code == INTERNAL;
                    (*is_in_doubt, last) = (true, error.message);
                }
                Ok(Err(error)) if token.is_none() && error.code == CANNOT_TELL => {
                    turned_away = Some(error);
                }
                // Every replica knows the same tokens, and a read leaves nothing to be in doubt.
                Ok(Err(error)) if is_read && error.code == UNAUTHENTICATED => {
                    return Err(ClientError::Refused(error));
                }
                Ok(Err(error))
                    if is_for_one_attempt(&error) && (*is_in_doubt || !attempts.is_empty()) =>
                {
                    turned_away = Some(error);
                }
                Ok(Err(error)) => return Err(ClientError::Refused(error)),
                // An endpoint that is down says less than one that took the call.
                Err(_) if is_unsent && *is_in_doubt => {}
                Err(error) => {
                    *is_in_doubt |= !is_unsent;
                    *has_met_a_fault |=
                        matches!(status, Some(200 | 500)) && !error.is::<reqwest::Error>();
                    last = format!("{error:#}");
                }
            }
        }
        Err(match turned_away {
            Some(error) if !*is_in_doubt => ClientError::Refused(error),
            Some(refusal) => ClientError::InDoubt { method, refusal },
            None => ClientError::Unreachable { method, last, was_sent: *is_in_doubt },
        })
    }

    /// A node may take the transaction and be slow to say so, and the next then calls it a repeat.
    /// Its status settles that. Bytes that are finally refused were taken too.
    pub async fn send_transaction(&self, urls: &[String], raw: Bytes) -> Result<B256, ClientError> {
        let (hash, sent) =
            (keccak256(&raw), self.call(urls, None, "eth_sendRawTransaction", json!([raw])).await);
        if matches!(&sent, Err(ClientError::Refused(error)) if error.data["reason"] == "refused") {
            return Ok(hash);
        }
        if let Err(ClientError::Unreachable { .. } | ClientError::InDoubt { .. }) = sent
            && let Ok(Value::Object(_)) =
                self.call(urls, None, "kestrel_getTransactionStatus", json!([hash])).await
        {
            return Ok(hash);
        }
        sent
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use axum::{Json, Router, http::StatusCode};

    use super::*;

    /// An endpoint that gives this reply after `delay`, and how often it has been called.
    async fn endpoint(delay: Duration, status: u16, reply: Value) -> (String, Arc<AtomicUsize>) {
        let calls = Arc::new(AtomicUsize::new(0));
        let counted = calls.clone();
        let router = Router::new().fallback(move || async move {
            counted.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(delay).await;
            (StatusCode::from_u16(status).unwrap(), Json(reply))
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        (url, calls)
    }

    fn result(value: &str) -> Value {
        json!({ "jsonrpc": "2.0", "id": 1, "result": value })
    }

    fn error(code: i64) -> Value {
        json!({ "jsonrpc": "2.0", "id": 1, "error": { "code": code, "message": "no" } })
    }

    async fn call(rpc: &JsonRpc, urls: &[String]) -> Result<Value, ClientError> {
        rpc.call(urls, Some("token"), "method", json!([])).await
    }

    #[tokio::test]
    async fn a_reply_that_is_not_the_nodes_own_is_neither_a_result_nor_a_refusal() {
        let (healthy, _) = endpoint(Duration::ZERO, 200, result("true")).await;
        for (status, reply) in [
            (503, json!({ "message": "Service Unavailable" })),
            (200, json!({})),
            (200, json!({ "jsonrpc": "2.0", "id": 1 })),
            (200, json!({ "jsonrpc": "2.0", "id": 2, "result": "another call's" })),
            (429, json!({ "error": { "code": 429, "message": "slow down" } })),
            (504, error(-32000)),
            (200, error(-32603)),
        ] {
            let (proxy, _) = endpoint(Duration::ZERO, status, reply.clone()).await;
            let (rpc, urls) = (JsonRpc::new(None).unwrap(), [proxy, healthy.clone()]);
            let alone = call(&rpc, &urls[..1]).await;
            assert!(matches!(alone, Err(ClientError::Unreachable { .. })), "{reply}: {alone:?}");
            assert_eq!(call(&rpc, &urls).await.unwrap(), "true", "{reply}");
        }
    }

    #[tokio::test]
    async fn only_an_answer_that_says_so_is_repeated_and_only_by_a_client_that_was_told_to() {
        let saying = |code, message: &str, reason: &str| {
            let error = json!({ "code": code, "message": message, "data": { "reason": reason } });
            json!({ "jsonrpc": "2.0", "id": 1, "error": error })
        };
        for (first, is_repeated) in [
            (saying(-32002, "this node is behind", "behind"), true),
            (saying(-32005, "busy: ask again shortly", ""), true),
            (saying(-32010, "in doubt", ""), true),
            (saying(-32002, "no good copy", "damaged"), false),
            (saying(-32603, "internal error", ""), false),
            (json!({}), false),
            (saying(-32005, "not reopened", "closed_for_review"), false),
            (saying(-32010, "already known", ""), false),
            (saying(-32003, "nonce too low", "nonce_too_low"), false),
        ] {
            for patience in [|_, _| false, |_, it| it == Setback::Unsettled] as [Patience; 2] {
                let reply = Arc::new(Mutex::new(first.clone()));
                let router = Router::new().fallback(async move || {
                    Json(std::mem::replace(&mut *reply.lock().unwrap(), result("second")))
                });
                let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
                let urls = [format!("http://{}", listener.local_addr().unwrap())];
                tokio::spawn(axum::serve(listener, router).into_future());
                let rpc = JsonRpc::new(None).unwrap().repeating_while(patience);
                let answer = rpc.call::<Value>(&urls, None, "method", json!([])).await;
                let is_patient = patience(Duration::ZERO, Setback::Unsettled);
                assert_eq!(answer.is_ok(), is_repeated && is_patient, "{first}");
            }
        }
    }

    #[tokio::test]
    async fn a_closed_connection_is_told_from_a_reply_that_settles_nothing() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = [format!("http://{}", listener.local_addr().unwrap())];
        tokio::spawn(async move {
            drop(listener.accept().await);
            axum::serve(listener, Router::new().fallback(async || Json(result("second")))).await
        });
        let rpc = JsonRpc::new(None).unwrap().repeating_while(|_, it| it == Setback::Unsettled);
        assert!(rpc.call::<Value>(&urls, None, "method", json!([])).await.is_err());
    }

    #[tokio::test]
    async fn a_replica_that_is_down_does_not_hide_what_another_said() {
        let (running, _) = endpoint(Duration::ZERO, 200, error(-32010)).await;
        // Bound and not listening, so it refuses connections and no other test can take it.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let down = format!("http://{}", socket.local_addr().unwrap());
        let failure = call(&JsonRpc::new(None).unwrap(), &[running, down]).await.unwrap_err();
        assert!(failure.to_string().ends_with("said: no"), "{failure}");
    }

    #[tokio::test]
    async fn a_send_that_was_in_doubt_succeeds_if_it_has_a_status() {
        for status in [json!({ "status": "refusing" }), Value::Null] {
            let is_accepted = status.is_object();
            let router = Router::new().fallback(async move |Json(call): Json<Value>| {
                Json(match call["method"].as_str() {
                    Some("eth_sendRawTransaction") => error(-32010),
                    _ => json!({ "jsonrpc": "2.0", "id": 1, "result": status }),
                })
            });
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let urls = [format!("http://{}", listener.local_addr().unwrap())];
            tokio::spawn(axum::serve(listener, router).into_future());
            let sent = JsonRpc::new(None).unwrap().send_transaction(&urls, [1].into()).await;
            assert_eq!(sent.ok(), is_accepted.then(|| keccak256([1])));
        }
    }

    #[tokio::test]
    async fn an_rpc_node_that_cannot_tell_or_is_silent_is_passed_over() {
        let (behind, asked) = endpoint(Duration::ZERO, 200, error(-32002)).await;
        let (silent, calls) = endpoint(CALL_TIMEOUT * 2, 200, result("late")).await;
        let (healthy, _) = endpoint(Duration::ZERO, 200, result("true")).await;
        let rpc = JsonRpc::new(None).unwrap();
        let call = async |urls: &[String]| rpc.call::<Value>(urls, None, "method", json!([])).await;
        let urls = [behind, healthy.clone()];
        assert!(matches!(call(&urls[..1]).await, Err(ClientError::Refused(_))));
        for _ in 0..2 {
            assert_eq!(call(&urls).await.unwrap(), "true");
        }
        assert_eq!(asked.load(Ordering::Relaxed), 2);
        let rpc = JsonRpc::new(None).unwrap();
        let call = async |urls: &[String]| rpc.call::<Value>(urls, None, "method", json!([])).await;
        let urls = [silent, healthy];
        for _ in 0..2 {
            assert_eq!(call(&urls).await.unwrap(), "true");
        }
        assert_eq!(calls.load(Ordering::Relaxed), 1);
    }

    #[tokio::test]
    async fn a_send_whose_reply_was_lost_succeeds_if_the_next_node_calls_it_refused() {
        let mut refused = error(-32003);
        refused["error"]["data"] = json!({ "reason": "refused" });
        let (lost, _) = endpoint(Duration::ZERO, 504, Value::Null).await;
        let (healthy, _) = endpoint(Duration::ZERO, 200, refused).await;
        let (rpc, urls) = (JsonRpc::new(None).unwrap(), [lost, healthy]);
        assert_eq!(rpc.send_transaction(&urls, [1].into()).await.unwrap(), keccak256([1]));
    }

    #[tokio::test]
    async fn a_silent_replica_is_not_waited_out_and_the_next_call_starts_elsewhere() {
        let (slow, calls) = endpoint(CALL_TIMEOUT * 2 / 3, 200, result("late")).await;
        let (healthy, _) = endpoint(Duration::ZERO, 200, result("prompt")).await;
        let (rpc, urls) = (JsonRpc::new(None).unwrap(), [slow, healthy]);
        for _ in 0..5 {
            assert_eq!(call(&rpc, &urls).await.unwrap(), "prompt");
        }
        assert!(calls.load(Ordering::Relaxed) < 5);
    }

    #[tokio::test]
    async fn a_replica_that_does_not_answer_hides_no_refusal_of_the_token() {
        let (silent, _) = endpoint(CALL_TIMEOUT * 2, 200, result("late")).await;
        let (cut_off, _) = endpoint(Duration::ZERO, 200, error(-32010)).await;
        let (healthy, _) = endpoint(Duration::ZERO, 200, error(UNAUTHENTICATED)).await;
        let rpc = JsonRpc::new(None).unwrap();
        let read = call(&rpc, &[silent, healthy.clone()]).await;
        assert!(matches!(read, Err(ClientError::Refused(_))), "{read:?}");
        // The first attempt may have applied while the token was still good.
        let (urls, params) = ([cut_off, healthy], json!([{ "commandId": "once" }]));
        let write = rpc.call::<Value>(&urls, Some("token"), "method", params).await;
        assert!(matches!(write, Err(ClientError::InDoubt { .. })), "{write:?}");
    }

    #[tokio::test]
    async fn a_busy_replica_does_not_speak_for_an_attempt_that_is_still_under_way() {
        let (slow, _) = endpoint(HEAD_START * 2, 200, result("applied")).await;
        let (busy, _) = endpoint(Duration::ZERO, 200, error(-32005)).await;
        assert_eq!(call(&JsonRpc::new(None).unwrap(), &[slow, busy]).await.unwrap(), "applied");
    }

    #[tokio::test]
    async fn while_a_copy_of_a_command_is_out_only_a_recorded_refusal_is_final() {
        let refusal = |data| {
            let mut refusal = error(-32000);
            refusal["error"]["data"] = data;
            endpoint(Duration::ZERO, 200, refusal)
        };
        let (unknown, _) = refusal(json!({ "reason": "unknown_bank" })).await;
        let (recorded, _) = refusal(json!({ "reason": "same_bank", "recorded": true })).await;
        let (lost, _) = endpoint(Duration::ZERO, 504, Value::Null).await;
        let (slow, _) = endpoint(HEAD_START * 2, 200, result("applied")).await;
        let write = async |urls: &[&String]| {
            let (rpc, params) = (JsonRpc::new(None).unwrap(), json!([{ "commandId": "once" }]));
            let urls = Vec::from_iter(urls.iter().copied().cloned());
            rpc.call::<Value>(&urls, Some("token"), "method", params).await
        };
        let doubt = write(&[&lost, &unknown]).await;
        assert!(matches!(doubt, Err(ClientError::InDoubt { .. })), "{doubt:?}");
        assert_eq!(write(&[&slow, &unknown]).await.unwrap(), "applied");
        assert!(matches!(write(&[&unknown]).await, Err(ClientError::Refused(_))));
        assert!(matches!(write(&[&lost, &recorded]).await, Err(ClientError::Refused(_))));
    }
}
