//! From the bytes of a request to the bytes of its reply.

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::Poll,
};

use bytes::Bytes;
use futures::future::join_all;
use jsonrpsee::types::{ErrorCode, ErrorObject, ErrorObjectOwned, error::OVERSIZED_RESPONSE_CODE};
use parking_lot::Mutex;
use serde_json::value::RawValue;
use tokio::time::Instant;

use super::{
    Encoded, Library, Server,
    methods::{Kind, Method},
    shared::SharedJson,
    socket::{Accepted, Socket},
    wire::{self, Call, Text},
};
use crate::{
    Caller, Effect, Permit, Request,
    connections::Unfinished,
    request::{Shared, Waiting},
    turns,
};

type Answer = super::Answer<Encoded>;

/// A reply this small is never withheld, so a write always gets its own answer.
const SMALL_REPLY_BYTES: usize = 1_024;

#[derive(Default)]
pub struct Reply {
    /// `None` if the request held only notifications.
    pub text: Option<Vec<Bytes>>,
    /// See [`Text::shared`].
    pub shared: Vec<(usize, Arc<SharedJson>)>,
    pub subscriptions: Vec<Accepted>,
    /// To be run only if the reply can still be sent.
    pub effects: Vec<Effect>,
    /// See [`Methods::should_repeat`](super::Methods).
    pub should_repeat: bool,
    pub is_stale: bool,
    /// Its calls were refused for want of a valid [token](super::Viewers).
    pub lacks_viewer: bool,
}

/// One request while its calls run.
struct Running<'a> {
    server: &'a Server,
    request: &'a Request,
    socket: Option<&'a Socket>,
    is_batch: bool,
    made: Mutex<Made>,
}

/// A method, and the places of its calls in the request.
enum Job<'a> {
    One(&'a Method, usize),
    Group(&'a Method, Vec<usize>),
}

#[derive(Default)]
struct Made {
    answers: Vec<(usize, Answer)>,
    /// The methods of which a reply found no room. Their other calls get the same error, unrun.
    withheld: BTreeMap<String, ErrorObjectOwned>,
    permits: Vec<Permit>,
    /// The bytes of the large replies, which the permits cover.
    counted_bytes: usize,
    batch: Option<Unfinished>,
    subscriptions: Vec<Accepted>,
}

impl Server {
    /// With a `refusal`, no call is run and each gets that.
    pub(super) async fn answer(
        &self,
        caller: &Caller,
        body: &[u8],
        refusal: Option<ErrorObjectOwned>,
        socket: Option<&Socket>,
    ) -> Reply {
        let wire::Request { is_batch, calls } =
            match wire::Request::parse(body, self.service.limits.batch_calls) {
                Ok(request) => request,
                Err(error) => return self.reply(caller, wire::refusal(error), Made::default()),
            };
        if calls.is_empty() {
            return Reply::default();
        }
        let viewers = self.service.methods.viewers.as_ref().filter(|_| caller.viewer.is_none());
        let refusal = refusal.or_else(|| {
            calls.iter().find_map(|call| viewers?.without_token(call.method.as_deref()?).err())
        });
        let lacks_viewer = viewers.is_some() && refusal.is_some();
        let waiting = match (socket, self.service.methods.patience) {
            (Some(socket), _) if !socket.has_room_to_wait() => Waiting::Never,
            (_, Some(patience)) if patience.covers(caller, &calls) => Waiting::Always,
            _ => Waiting::IfCalledFor,
        };
        let losable = self.service.losable;
        let has_write = calls.iter().any(|call| call.method.as_deref() == Some(losable));
        let shared = Shared {
            has_write,
            batch_began: (calls.len() > 1).then(Instant::now),
            waiting,
            socket: socket.map(|it| it.answers_due.clone()),
            library: Library::of(body, caller.is_native),
            ..Shared::of(caller.clone())
        };
        let (request, effects) = Request::from(shared).gathering_effects();
        let batch = is_batch.then(|| caller.connection.begin_batch());
        let made = Mutex::new(Made { batch, ..Made::default() });
        let running = Running { server: self, request: &request, socket, is_batch, made };
        let answers = match refusal {
            Some(refusal) => vec![Err(refusal); calls.len()],
            None => running.run(&calls).await,
        };
        if has_write && self.net.drops_reply(losable) {
            std::future::pending().await
        }
        let should_repeat = self.service.methods.should_repeat(&calls, &answers);
        let reply =
            self.reply(caller, write_all(&calls, answers, is_batch), running.made.into_inner());
        let (effects, is_stale) = (effects.take(), request.is_stale());
        Reply { effects, should_repeat, is_stale, lacks_viewer, ..reply }
    }

    fn reply(&self, caller: &Caller, mut text: Text, mut made: Made) -> Reply {
        let uncounted = text.bytes().saturating_sub(made.counted_bytes)
            + caller.connection.reply_overhead_bytes();
        made.permits.extend(self.replies.take_from_hoarders(caller, uncounted, true));
        let shared = std::mem::take(&mut text.shared);
        Reply {
            text: Some(text.into_pieces(made.permits)),
            shared,
            subscriptions: made.subscriptions,
            ..Reply::default()
        }
    }
}

impl Running<'_> {
    async fn run(&self, calls: &[Call<'_>]) -> Vec<Answer> {
        let _working = self.request.connection.work();
        let table = &self.server.service.methods;
        self.made.lock().answers.reserve_exact(calls.len());
        if let [call] = calls
            && let Some(method) = table.of(call)
        {
            let job = match method.kind {
                Kind::Grouped(_) => Job::Group(method, vec![0]),
                _ => Job::One(method, 0),
            };
            let budget = method.budget.map(|index| &table.budgets[index]);
            if !turns::run_alone(budget, self.request, |it| self.run_job(it, job, calls)).await {
                self.made.lock().answers.push((0, Err(wire::busy())));
            }
        } else {
            // Boxed, so that a lone call which is held keeps only a small future.
            Box::pin(self.run_together(calls)).await;
        }
        let mut answers = std::mem::take(&mut self.made.lock().answers);
        answers.sort_unstable_by_key(|(index, _)| *index);
        answers.into_iter().map(|(index, answer)| table.reword(&calls[index], answer)).collect()
    }

    async fn run_together(&self, calls: &[Call<'_>]) {
        let table = &self.server.service.methods;
        let mut lanes = BTreeMap::<_, (VecDeque<_>, usize)>::new();
        let mut groups = BTreeMap::<_, (_, Vec<_>)>::new();
        for (index, call) in calls.iter().enumerate() {
            let Some(method) = table.of(call) else {
                let error = match &call.method {
                    Some(name) => wire::no_such_method(name),
                    None => ErrorCode::InvalidRequest.into(),
                };
                self.made.lock().answers.push((index, Err(error)));
                continue;
            };
            let (jobs, count) = lanes.entry(method.budget).or_default();
            *count += 1;
            match method.kind {
                Kind::Grouped(_) => groups
                    .entry(call.method.as_deref())
                    .or_insert((method, Vec::new()))
                    .1
                    .push(index),
                _ => jobs.push_back(Job::One(method, index)),
            }
        }
        let hosts = groups.iter().filter_map(|(name, (method, _))| Some((*name, method.guest?)));
        for (host, guest) in Vec::from_iter(hosts) {
            let guests = groups.remove(&Some(guest)).map(|(_, indices)| indices);
            groups.entry(host).and_modify(|(_, indices)| {
                indices.extend(guests.into_iter().flatten());
                indices.sort_unstable();
            });
        }
        for (method, indices) in groups.into_values() {
            lanes.entry(method.budget).or_default().0.push_front(Job::Group(method, indices));
        }
        // Each budget's calls have a turn of their own, so a slow read keeps nothing from writes.
        let mut running = Vec::new();
        for (budget, jobs) in lanes {
            let budget = budget.map(|index| &table.budgets[index]);
            running.push(turns::run_all(budget, self.request, jobs, |it, job| {
                self.run_job(it, job, calls)
            }));
        }
        let not_run = join_all(running).await;
        let answers = &mut self.made.lock().answers;
        for job in not_run.iter().flatten() {
            let indices = match job {
                Job::One(_, index) => std::slice::from_ref(index),
                Job::Group(_, indices) => indices,
            };
            answers.extend(indices.iter().map(|index| (*index, Err(wire::busy()))));
        }
    }

    async fn run_job(&self, request: Request, job: Job<'_>, calls: &[Call<'_>]) {
        match job {
            Job::One(method, index) => {
                let call = &calls[index];
                let mut running = pin!(self.run_one(request, method, call));
                let answer = poll_fn(|context| {
                    let withheld = self.made.lock().withheld(call);
                    withheld
                        .map_or_else(|| running.as_mut().poll(context), |it| Poll::Ready(Err(it)))
                });
                let answer = answer.await;
                if answer.is_ok() {
                    self.request.note_progress();
                }
                self.made.lock().answers.push((index, answer));
            }
            Job::Group(method, indices) => {
                let answers = self.run_group(request, method, calls, indices).await;
                self.made.lock().answers.extend(answers);
            }
        }
    }

    async fn run_one(&self, request: Request, method: &Method, call: &Call<'_>) -> Answer {
        let params = call.params().into_owned();
        let answer = match (&method.kind, self.socket) {
            (Kind::Single(call), _) => call(request, params).await,
            (Kind::Other(other), _) => {
                other(request, call.method.as_deref().unwrap_or_default(), params).await
            }
            (Kind::Subscribe(names, open), Some(socket)) => {
                let opened = open(request, params).await;
                opened.and_then(|push| socket.accept(*names, push)).map(|accepted| {
                    let id = accepted.id();
                    self.made.lock().subscriptions.push(accepted);
                    id.into()
                })
            }
            (Kind::Unsubscribe, Some(socket)) => {
                let was_open = params.one::<String>().is_ok_and(|id| socket.unsubscribe(&id));
                Ok(if was_open { RawValue::TRUE } else { RawValue::FALSE }.to_owned().into())
            }
            _ => {
                let code = ErrorCode::InternalError.code();
                Err(ErrorObject::owned(code, "subscriptions need a WebSocket", None::<()>))
            }
        };
        self.count(method, call, answer)
    }

    async fn run_group(
        &self,
        request: Request,
        method: &Method,
        calls: &[Call<'_>],
        indices: Vec<usize>,
    ) -> Vec<(usize, Answer)> {
        let Kind::Grouped(call) = &method.kind else { unreachable!("only these are grouped") };
        let is_guest = |index: usize| calls[indices[index]].method.as_deref() == method.guest;
        let answers =
            call(request, &Vec::from_iter(indices.iter().map(|at| calls[*at].params())), &is_guest);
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
            if let Ok(permit) = self.server.replies.take_from_hoarders(self.request, bytes, false) {
                made.permits.push(permit);
                made.counted_bytes += bytes;
                made.batch.iter_mut().for_each(|batch| batch.add(bytes));
                return answer;
            }
            wire::too_many_replies()
        } else if self.is_batch {
            wire::over_limit(format!("the replies of one batch may total {} MiB", limit >> 20))
        } else {
            let message = format!("a reply may be {} MiB", limit >> 20);
            ErrorObject::owned(OVERSIZED_RESPONSE_CODE, message, None::<()>)
        };
        match (&method.amends, &call.method) {
            // A call of such a method must not be dropped halfway.
            (Some(amends), _) => return Err(amends(&call.params().into_owned()).unwrap_or(error)),
            (None, name) => {
                made.withheld.extend(name.as_deref().map(|it| (it.into(), error.clone())))
            }
        }
        Err(error)
    }
}

impl Made {
    fn withheld(&self, call: &Call) -> Option<ErrorObjectOwned> {
        self.withheld.get(call.method.as_deref()?).cloned()
    }
}

fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Ok(result) => result.get().len(),
        Err(error) => error.message().len() + error.data().map_or(0, |data| data.get().len()),
    }
}

fn write_all(calls: &[Call], answers: Vec<Answer>, is_batch: bool) -> Text {
    let mut text = Text::default();
    for (index, (call, answer)) in calls.iter().zip(answers).enumerate() {
        if is_batch {
            text.push(if index == 0 { b"[" } else { b"," });
        }
        text.push_reply(call.id, answer);
    }
    text.push(if is_batch { b"]" } else { b"" });
    text
}
