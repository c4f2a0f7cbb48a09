//! Gathers calls into batches, and repeats each call elsewhere until it has a definite answer.
//!
//! A call is only a number here. Its owner writes the JSON each time that it is sent, so a waiting
//! call costs eight bytes.

use std::{
    collections::VecDeque,
    io::Write,
    sync::{Arc, mpsc},
    time::Duration,
};

use serde::de::DeserializeOwned;

use super::endpoints::{Endpoints, Reply, RpcError, Standing};
use crate::history::{Clock, Time};

/// A call with no definite answer for this long is sent again.
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// The first copy's answer still counts for this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
const MAX_BATCH_CALLS: usize = 1000;

/// How one kind of call is sent.
#[derive(Clone)]
pub struct Lane {
    pub token: Option<Arc<str>>,
    /// At this many requests that are not yet overdue, calls wait and batches grow.
    pub max_requests: usize,
    /// Whether a call with no definite answer is repeated.
    pub persistent: bool,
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
    /// One copy got no definite answer. `doubt` if it may have taken effect.
    Nothing { call: u32, doubt: bool },
}

enum Report<T> {
    Replies { node: usize, asked: Time, at: Time, replies: Vec<Reply<T>>, overdue: bool },
    Failed { node: usize, calls: Vec<u32>, doubt: bool, standing: Standing },
}

struct Waiting {
    call: u32,
    avoid: Option<u16>,
}

pub struct Outbox<T> {
    endpoints: Arc<Endpoints>,
    lane: Lane,
    clock: Clock,
    waiting: VecDeque<Waiting>,
    requests: usize,
    turn: usize,
    reporter: mpsc::Sender<Report<T>>,
    reports: mpsc::Receiver<Report<T>>,
}

impl<T: DeserializeOwned + Send + 'static> Outbox<T> {
    pub fn new(endpoints: Arc<Endpoints>, lane: Lane, clock: Clock) -> Self {
        let (reporter, reports) = mpsc::channel();
        let waiting = VecDeque::new();
        Self { endpoints, lane, clock, waiting, requests: 0, turn: 0, reporter, reports }
    }

    /// Queues a call, for a node other than `avoid` if there is one.
    pub fn push(&mut self, call: u32, avoid: Option<usize>) {
        let avoid = avoid.filter(|_| self.endpoints.count() > 1).map(|node| node as u16);
        self.waiting.push_back(Waiting { call, avoid });
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.requests == 0
    }

    /// Sends what is waiting. `write` appends a call's `"method":…,"params":…`, or returns false
    /// if the call is no longer needed. Needs a Tokio context.
    pub fn flush(&mut self, mut write: impl FnMut(u32, &mut Vec<u8>) -> bool) {
        for _ in 0..self.waiting.len().div_ceil(MAX_BATCH_CALLS) {
            if self.requests >= self.lane.max_requests {
                return;
            }
            let piling_up = self.waiting.len() >= MAX_BATCH_CALLS;
            let Some(node) = self.endpoints.pick(self.turn, piling_up) else { return };
            self.turn = node + 1;
            let (body, calls) = self.batch(node, &mut write);
            if !calls.is_empty() {
                self.requests += 1;
                self.spawn(node, body, calls);
            }
        }
    }

    fn batch(
        &mut self,
        node: usize,
        write: &mut impl FnMut(u32, &mut Vec<u8>) -> bool,
    ) -> (Vec<u8>, Vec<u32>) {
        let size = self.waiting.len().min(MAX_BATCH_CALLS);
        let (mut body, mut calls) = (Vec::with_capacity(size * 448), Vec::with_capacity(size));
        for _ in 0..size {
            let Some(Waiting { call, avoid }) = self.waiting.pop_front() else { break };
            if avoid == Some(node as u16) {
                // It gives up its wish, in case no other node works.
                self.waiting.push_back(Waiting { call, avoid: None });
                continue;
            }
            let start = body.len();
            body.push(if calls.is_empty() { b'[' } else { b',' });
            write!(body, r#"{{"jsonrpc":"2.0","id":{call},"#).expect("a Vec takes any write");
            if write(call, &mut body) {
                body.push(b'}');
                calls.push(call);
            } else {
                body.truncate(start);
            }
        }
        body.push(b']');
        (body, calls)
    }

    fn spawn(&self, node: usize, body: Vec<u8>, calls: Vec<u32>) {
        let (endpoints, token) = (self.endpoints.clone(), self.lane.token.clone());
        let (reporter, clock, asked) = (self.reporter.clone(), self.clock, self.clock.now());
        // A report fails to send only when the run is over.
        tokio::spawn(async move {
            let batch = (body.into(), calls.len());
            let mut post =
                std::pin::pin!(endpoints.post(node, token.as_deref(), batch, GIVE_UP_AFTER));
            let timely = tokio::time::timeout(RESEND_AFTER, &mut post).await;
            let overdue = timely.is_err();
            let replies = match timely {
                Ok(Ok(replies)) => replies,
                Ok(Err(error)) => {
                    let doubt = error.leaves_doubt();
                    return reporter
                        .send(Report::Failed { node, calls, doubt, standing: Standing::Failing })
                        .ok();
                }
                Err(_) => {
                    reporter
                        .send(Report::Failed { node, calls, doubt: true, standing: Standing::Slow })
                        .ok()?;
                    post.await.ok()?
                }
            };
            reporter.send(Report::Replies { node, asked, at: clock.now(), replies, overdue }).ok()
        });
    }

    /// Hands over what has come back, and queues what must be repeated.
    pub fn receive(&mut self, mut hear: impl FnMut(Heard<T>)) {
        while let Ok(report) = self.reports.try_recv() {
            match report {
                Report::Failed { node, calls, doubt, standing } => {
                    self.requests -= 1;
                    self.endpoints.judge(node, standing);
                    calls.into_iter().for_each(|call| self.repeat(call, node, doubt, &mut hear));
                }
                Report::Replies { node, asked, at, replies, overdue } => {
                    self.requests -= usize::from(!overdue);
                    let mut standing = Standing::Failing;
                    for Reply { id: call, result, error } in replies {
                        match error {
                            Some(error) if !(self.lane.is_definite)(&error) => {
                                if !overdue {
                                    let doubt = error.code == RpcError::IN_DOUBT;
                                    self.repeat(call, node, doubt, &mut hear);
                                }
                            }
                            error => {
                                standing = Standing::Works;
                                let result = error.map_or(Ok(result), Err);
                                hear(Heard::Answer { call, node, asked, at, result });
                            }
                        }
                    }
                    // A node that is cut off may answer some queries, but it can take no send.
                    if self.lane.persistent {
                        self.endpoints.judge(node, standing);
                    }
                }
            }
        }
    }

    fn repeat(&mut self, call: u32, node: usize, doubt: bool, hear: &mut impl FnMut(Heard<T>)) {
        if self.lane.persistent {
            self.push(call, Some(node));
        }
        hear(Heard::Nothing { call, doubt });
    }
}
