//! Gathers calls into batches, and repeats each call elsewhere until it has a definite answer.
//!
//! A call is only a number here. Its owner writes the JSON each time that it is sent, so a waiting
//! call costs eight bytes.

use std::{
    collections::VecDeque,
    sync::{Arc, mpsc},
    time::Duration,
};

use alloy_primitives::hex;
use kestrel_crypto::Messages;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;

use super::{
    endpoints::{EndpointHealth, Endpoints, Reply, RpcError},
    routing::Router,
};
use crate::{
    history::{Clock, Time},
    workload::Clients,
};

/// The first copy's answer still counts for this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
const MAX_BATCH_CALLS: usize = 1000;
const USUAL_CALL_BYTES: usize = 256;
/// More than a call takes beside its method and its parameter.
const ENVELOPE_BYTES: usize = 64;

/// How one kind of call is sent.
#[derive(Clone)]
pub struct CallPolicy {
    pub token: Option<Arc<str>>,
    /// At this many requests that are not yet overdue, calls wait and batches grow.
    pub max_requests: usize,
    /// Whether a call with no definite answer is repeated.
    pub persistent: bool,
    /// Who sends it, if it is a send.
    pub clients: Option<Clients>,
    pub is_definite: fn(&RpcError) -> bool,
}

pub enum Heard<T> {
    Answer {
        call: u32,
        node: usize,
        asked: Time,
        at: Time,
        result: Result<Option<T>, Box<RpcError>>,
    },
    /// One copy has ended with no definite answer. `doubt` if it may have taken effect.
    Nothing { call: u32, doubt: bool },
    /// One copy is taking so long that another may go. It still ends in one of the other two ways.
    Overdue { call: u32 },
}

enum Report<T> {
    Replies { node: usize, asked: Time, at: Time, replies: Vec<Reply<T>>, overdue: bool },
    Failed { node: usize, calls: Vec<u32>, doubt: bool, overdue: bool },
    Overdue { node: usize, calls: Vec<u32> },
}

struct Waiting {
    call: u32,
    avoid: Option<u16>,
}

pub struct Outbox<T> {
    endpoints: Arc<Endpoints>,
    router: Router,
    runtime: Handle,
    policy: CallPolicy,
    clock: Clock,
    waiting: VecDeque<Waiting>,
    requests: usize,
    reporter: mpsc::Sender<Report<T>>,
    reports: mpsc::Receiver<Report<T>>,
}

impl<T: DeserializeOwned + Send + 'static> Outbox<T> {
    /// Its requests will run on the present Tokio runtime.
    pub fn new(endpoints: Arc<Endpoints>, policy: CallPolicy, clock: Clock) -> Self {
        let (reporter, reports) = mpsc::channel();
        Self {
            router: Router::new(endpoints.clone(), policy.clients, clock),
            endpoints,
            runtime: Handle::current(),
            policy,
            clock,
            waiting: VecDeque::new(),
            requests: 0,
            reporter,
            reports,
        }
    }

    /// Queues a call, for a node other than `avoid` if there is one.
    pub fn push(&mut self, call: u32, avoid: Option<usize>) {
        let avoid = avoid.filter(|_| self.endpoints.count() > 1).map(|node| node as u16);
        self.waiting.push_back(Waiting { call, avoid });
    }

    pub fn is_definite(&self, error: &RpcError) -> bool {
        (self.policy.is_definite)(error)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.requests == 0
    }

    /// Sends what is waiting. `write` appends a call's `"method":…,"params":…`, or returns false
    /// if the call is no longer needed.
    pub fn flush(&mut self, mut write: impl FnMut(u32, &mut Vec<u8>) -> bool) {
        for _ in 0..self.waiting.len().div_ceil(MAX_BATCH_CALLS) {
            let Some((node, mut calls)) = self.next_batch() else { return };
            let mut body = Vec::with_capacity(calls.len() * USUAL_CALL_BYTES);
            calls.retain(|&call| append(&mut body, call, |out| write(call, out)));
            self.spawn(node, calls, move |_| body);
        }
    }

    /// As [`Self::flush`], for a method whose one parameter is bytes that may be costly to make.
    /// `prepare` only gathers what a call needs, and `make` runs on a network thread, just before
    /// the batch leaves.
    pub fn flush_later<Parts: Send + 'static>(
        &mut self,
        method: &'static str,
        mut prepare: impl FnMut(u32) -> Option<Parts>,
        make: impl FnOnce(&[u32], Vec<Parts>) -> Messages + Clone + Send + 'static,
    ) {
        for _ in 0..self.waiting.len().div_ceil(MAX_BATCH_CALLS) {
            let Some((node, mut calls)) = self.next_batch() else { return };
            let (mut all, make) = (Vec::with_capacity(calls.len()), make.clone());
            calls.retain(|&call| prepare(call).map(|parts| all.push(parts)).is_some());
            self.spawn(node, calls, move |calls| {
                let params = make(calls, all);
                let digits: usize = params.iter().map(|bytes| 2 * bytes.len()).sum();
                let mut body =
                    Vec::with_capacity(digits + calls.len() * (ENVELOPE_BYTES + method.len()));
                for (&call, bytes) in calls.iter().zip(params.iter()) {
                    append(&mut body, call, |out| {
                        write_call(method, bytes, out);
                        true
                    });
                }
                body
            });
        }
    }

    /// A node, and the calls for it.
    fn next_batch(&mut self) -> Option<(usize, Vec<u32>)> {
        if self.requests >= self.policy.max_requests {
            return None;
        }
        let node = self.router.pick(self.waiting.len() >= MAX_BATCH_CALLS)?;
        let size = self.waiting.len().min(MAX_BATCH_CALLS);
        let mut calls = Vec::with_capacity(size);
        for _ in 0..size {
            let Waiting { call, avoid } = self.waiting.pop_front()?;
            if avoid == Some(node as u16) {
                // It gives up its wish, in case no other node works.
                self.waiting.push_back(Waiting { call, avoid: None });
            } else {
                calls.push(call);
            }
        }
        Some((node, calls))
    }

    /// `write` gives the batch without its closing bracket.
    fn spawn(
        &mut self,
        node: usize,
        calls: Vec<u32>,
        write: impl FnOnce(&[u32]) -> Vec<u8> + Send + 'static,
    ) {
        if calls.is_empty() {
            return;
        }
        self.requests += 1;
        let (endpoints, token) = (self.endpoints.clone(), self.policy.token.clone());
        let (reporter, clock, asked) = (self.reporter.clone(), self.clock, self.clock.now());
        let until_overdue = self.router.until_overdue(node, calls.len());
        // A report fails to send only when the run is over.
        self.runtime.spawn(async move {
            let mut body = write(&calls);
            body.push(b']');
            let batch = (body.into(), calls.len());
            let mut post =
                std::pin::pin!(endpoints.post(node, token.as_deref(), batch, GIVE_UP_AFTER));
            let (replies, overdue) = tokio::select! {
                biased;
                replies = &mut post => (replies, false),
                () = until_overdue => {
                    reporter.send(Report::Overdue { node, calls: calls.clone() }).ok()?;
                    (post.await, true)
                }
            };
            let report = match replies {
                Ok(replies) => Report::Replies { node, asked, at: clock.now(), replies, overdue },
                Err(error) => Report::Failed { node, calls, doubt: error.leaves_doubt(), overdue },
            };
            reporter.send(report).ok()
        });
    }

    /// Hands over what has come back, and queues what must be repeated.
    pub fn receive(&mut self, mut hear: impl FnMut(Heard<T>)) {
        while let Ok(report) = self.reports.try_recv() {
            match report {
                Report::Overdue { node, calls } => {
                    self.give_up_on(node, &calls, EndpointHealth::Slow);
                    calls.into_iter().for_each(|call| hear(Heard::Overdue { call }));
                }
                Report::Failed { node, calls, doubt, overdue } => {
                    if !overdue {
                        self.give_up_on(node, &calls, EndpointHealth::Failing);
                    }
                    calls.into_iter().for_each(|call| hear(Heard::Nothing { call, doubt }));
                }
                Report::Replies { node, asked, at, replies, overdue } => {
                    self.requests -= usize::from(!overdue);
                    let mut health = EndpointHealth::Failing;
                    // A prompt refusal does not show that a copy of a slow send would fare better.
                    let is_shed = |it: &Reply<T>| it.error.as_ref().is_some_and(|e| e.is_shed());
                    let is_comparable = !replies.iter().all(is_shed);
                    for Reply { id: call, result, error } in replies {
                        match error {
                            Some(error) if !self.is_definite(&error) => {
                                if !overdue {
                                    self.repeat(call, node);
                                }
                                hear(Heard::Nothing {
                                    call,
                                    doubt: error.code == RpcError::IN_DOUBT,
                                });
                            }
                            error => {
                                health = EndpointHealth::Works;
                                let result = error.map_or(Ok(result), Err);
                                hear(Heard::Answer { call, node, asked, at, result });
                            }
                        }
                    }
                    if is_comparable && health == EndpointHealth::Works {
                        health = self.router.compare(asked, at);
                    }
                    // A node that is cut off may answer some queries, but it can take no send.
                    if self.policy.persistent {
                        self.router.judge(node, health);
                    }
                }
            }
        }
    }

    fn give_up_on(&mut self, node: usize, calls: &[u32], health: EndpointHealth) {
        self.requests -= 1;
        self.router.judge(node, health);
        calls.iter().for_each(|&call| self.repeat(call, node));
    }

    fn repeat(&mut self, call: u32, node: usize) {
        if self.policy.persistent {
            self.push(call, Some(node));
        }
    }
}

/// Writes a call whose one parameter is `bytes`.
fn write_call(method: &str, bytes: &[u8], out: &mut Vec<u8>) {
    for part in [r#""method":""#, method, r#"","params":["0x"#] {
        out.extend_from_slice(part.as_bytes());
    }
    let start = out.len();
    out.resize(start + 2 * bytes.len(), 0);
    hex::encode_to_slice(bytes, &mut out[start..]).expect("there is room for every digit");
    out.extend_from_slice(br#""]"#);
}

/// Adds a call to a batch, unless `write` returns false.
fn append(body: &mut Vec<u8>, call: u32, write: impl FnOnce(&mut Vec<u8>) -> bool) -> bool {
    let start = body.len();
    body.push(if start == 0 { b'[' } else { b',' });
    body.extend_from_slice(br#"{"jsonrpc":"2.0","id":"#);
    serde_json::to_writer(&mut *body, &call).expect("a Vec takes any write");
    body.push(b',');
    let is_needed = write(body);
    if is_needed {
        body.push(b'}')
    } else {
        body.truncate(start)
    }
    is_needed
}
