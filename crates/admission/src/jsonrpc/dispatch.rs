//! From the bytes of a request to the bytes of its reply.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use jsonrpsee::types::{ErrorCode, ErrorObject, ErrorObjectOwned, error::OVERSIZED_RESPONSE_CODE};
use parking_lot::Mutex;
use serde_json::value::RawValue;

use super::{
    Answer, Server,
    methods::{Kind, Method},
    socket::{Accepted, Socket},
    wire::{self, Call, ENVELOPE_BYTES, Request},
};
use crate::{Caller, Permit};

/// A reply this small is never withheld, so a write always gets its own answer.
const SMALL_REPLY_BYTES: usize = 1_024;
/// The calls of one request that run at once.
const RUNNING_CALLS: usize = 1_024;
/// A long batch lets other tasks have the thread after this many calls.
const CALLS_PER_TURN: usize = 128;

pub struct Reply {
    /// `None` if the request held only notifications.
    pub text: Option<Bytes>,
    pub subscriptions: Vec<Accepted>,
}

/// One request while its calls run.
struct Running<'a> {
    server: &'a Server,
    socket: Option<&'a Socket>,
    is_batch: bool,
    made: Mutex<Made>,
}

#[derive(Default)]
struct Made {
    permits: Vec<Permit>,
    /// The bytes of the large replies, which the permits cover.
    counted_bytes: usize,
    subscriptions: Vec<Accepted>,
}

impl Server {
    /// With a `refusal`, no call is run and each gets that.
    pub(super) async fn answer(
        &self,
        body: &[u8],
        refusal: Option<ErrorObjectOwned>,
        socket: Option<&Socket>,
    ) -> Reply {
        let Request { is_batch, calls } =
            match Request::parse(body, self.service.limits.batch_calls) {
                Ok(request) => request,
                Err(error) => return self.reply(wire::refusal(error), Made::default()),
            };
        if calls.is_empty() {
            return Reply { text: None, subscriptions: Vec::new() };
        }
        let running = Running { server: self, socket, is_batch, made: Mutex::default() };
        let answers = match refusal {
            Some(refusal) => vec![Err(refusal); calls.len()],
            None => running.run(&calls).await,
        };
        let losable = self.service.losable;
        if calls.iter().any(|call| call.method.as_deref() == Some(losable))
            && self.net.drops_reply(losable)
        {
            std::future::pending().await
        }
        self.reply(write_all(&calls, answers, is_batch), running.made.into_inner())
    }

    fn reply(&self, text: Vec<u8>, mut made: Made) -> Reply {
        let uncounted = text.len().saturating_sub(made.counted_bytes);
        made.permits.extend(self.replies.take_from_hoarders(uncounted, true));
        Reply { text: Some(wire::counted(text, made.permits)), subscriptions: made.subscriptions }
    }
}

impl Running<'_> {
    async fn run(&self, calls: &[Call<'_>]) -> Vec<Answer> {
        let _working = Caller::current().connection.work();
        let table = &self.server.service.methods;
        let find = |call: &Call| match &call.method {
            Some(name) => table.by_name.get(&**name).ok_or(ErrorCode::MethodNotFound),
            None => Err(ErrorCode::InvalidRequest),
        };
        let methods: Vec<_> = calls.iter().map(find).collect();
        let mut turns = Vec::new();
        for (index, budget) in table.budgets.iter().enumerate() {
            let count = methods.iter().flatten().filter(|it| it.budget == Some(index)).count();
            let turn =
                if count > 0 { Some(budget.take(count.min(RUNNING_CALLS)).await) } else { None };
            turns.push(turn.and_then(Result::ok));
        }

        let mut answers = Vec::with_capacity(calls.len());
        let (mut singles, mut groups) = (Vec::new(), BTreeMap::<_, (_, Vec<_>)>::new());
        for (index, method) in methods.into_iter().enumerate() {
            match method {
                Err(code) => answers.push((index, Err(code.into()))),
                Ok(method) if method.budget.is_some_and(|budget| turns[budget].is_none()) => {
                    answers.push((index, Err(wire::busy())));
                }
                Ok(method @ Method { kind: Kind::Grouped(_), .. }) => {
                    groups
                        .entry(&calls[index].method)
                        .or_insert((method, Vec::new()))
                        .1
                        .push(index);
                }
                Ok(method) => singles.push(self.run_one(method, calls, index)),
            }
        }
        let groups: Vec<_> =
            groups.into_values().map(|(method, at)| self.run_group(method, calls, at)).collect();
        let (singles, groups) = tokio::join!(run_in_turns(singles), join_all(groups));
        answers.extend(singles.into_iter().chain(groups.into_iter().flatten()));
        answers.sort_unstable_by_key(|(index, _)| *index);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }

    async fn run_one(&self, method: &Method, calls: &[Call<'_>], index: usize) -> (usize, Answer) {
        let params = calls[index].params().into_owned();
        let answer = match (&method.kind, self.socket) {
            (Kind::Single(call), _) => call(params).await,
            (Kind::Subscribe(names, open), Some(socket)) => {
                let opened = open(params).await;
                opened.and_then(|push| socket.accept(*names, push)).map(|accepted| {
                    let id = accepted.id();
                    self.made.lock().subscriptions.push(accepted);
                    id
                })
            }
            (Kind::Unsubscribe, Some(socket)) => {
                let was_open = params.one::<String>().is_ok_and(|id| socket.unsubscribe(&id));
                Ok(if was_open { RawValue::TRUE } else { RawValue::FALSE }.to_owned())
            }
            _ => {
                let code = ErrorCode::InternalError.code();
                Err(ErrorObject::owned(code, "subscriptions need a WebSocket", None::<()>))
            }
        };
        (index, self.count(method, &calls[index], answer))
    }

    async fn run_group(
        &self,
        method: &Method,
        calls: &[Call<'_>],
        indices: Vec<usize>,
    ) -> Vec<(usize, Answer)> {
        let Kind::Grouped(call) = &method.kind else { unreachable!("only these are grouped") };
        let answers = call(&indices.iter().map(|at| calls[*at].params()).collect::<Vec<_>>());
        let answers = answers.await;
        assert_eq!(answers.len(), indices.len(), "a grouped method answers each call");
        let count = |(at, answer): (usize, _)| (at, self.count(method, &calls[at], answer));
        indices.into_iter().zip(answers).map(count).collect()
    }

    /// Counts a large answer as soon as it is made, or puts an error in its place.
    fn count(&self, method: &Method, call: &Call, answer: Answer) -> Answer {
        let bytes = answer_bytes(&answer);
        if bytes <= SMALL_REPLY_BYTES {
            return answer;
        }
        let (mut made, limit) = (self.made.lock(), self.server.service.limits.response_bytes);
        let error = if made.counted_bytes + bytes <= limit {
            if let Ok(permit) = self.server.replies.take_from_hoarders(bytes, false) {
                made.permits.push(permit);
                made.counted_bytes += bytes;
                return answer;
            }
            wire::over_limit("too many replies are waiting to be read; ask again shortly")
        } else if self.is_batch {
            wire::over_limit(format!("the replies of one batch may total {} MiB", limit >> 20))
        } else {
            let message = format!("a reply may be {} MiB", limit >> 20);
            ErrorObject::owned(OVERSIZED_RESPONSE_CODE, message, None::<()>)
        };
        if let Some(amends) = &method.amends {
            amends(&call.params().into_owned());
        }
        Err(error)
    }
}

/// Starts the calls in order, and runs them together, so that writes can share a sync.
async fn run_in_turns<F: Future>(calls: Vec<F>) -> Vec<F::Output> {
    let mut calls = calls.into_iter();
    let (mut running, mut answers) = (stream::FuturesUnordered::new(), Vec::new());
    loop {
        let room = RUNNING_CALLS - running.len();
        running.extend(calls.by_ref().take(room));
        let Some(answer) = running.next().await else { return answers };
        answers.push(answer);
        if answers.len() % CALLS_PER_TURN == 0 {
            tokio::task::yield_now().await;
        }
    }
}

fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Ok(result) => result.get().len(),
        Err(error) => error.message().len() + error.data().map_or(0, |data| data.get().len()),
    }
}

fn write_all(calls: &[Call], answers: Vec<Answer>, is_batch: bool) -> Vec<u8> {
    let size = |(call, answer): (&Call, _)| call.id.get().len() + answer_bytes(answer);
    let bytes: usize = calls.iter().zip(&answers).map(size).sum();
    let mut text = Vec::with_capacity(bytes + (calls.len() + 1) * ENVELOPE_BYTES);
    for (index, (call, answer)) in calls.iter().zip(answers).enumerate() {
        text.extend(is_batch.then_some(if index == 0 { b'[' } else { b',' }));
        wire::write_reply(&mut text, call.id, &answer);
    }
    text.extend(is_batch.then_some(b']'));
    text
}
