//! Appends the transactions that have passed, and learns which of them were new.
//!
//! A rejection at any node relies on one rule here: an attempt carries a mark of the log's fence
//! only if this node heard of that mark before it answered any of the attempt's sends. A barrier
//! that follows an answer of "in doubt" then voids every attempt that is still on its way.

use std::{
    mem::take,
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use alloy_primitives::map::AddressSet;
use futures::future::join_all;
use kestrel_admission::{Gate, Ticket};
use kestrel_net::{
    CallError, Group,
    batcher::{Batcher, Paced, Shape},
};
use kestrel_protocol::{
    Position,
    batch::PackedTxs,
    log::{Append, Appended, FenceMark, SignedTx},
};
use kestrel_rpc_types::{
    backend::{Backend, Counted},
    case::{Case, Fate, Verdict, among},
    error::Shed,
    limits::QUOTA_UNIT_BYTES,
    search::LogSearch,
};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{QUEUED_GROUPS, call_size::CallSize, in_groups};

/// Up to 1,024 groups leave for the log together.
const SHAPE: Shape = Shape { queue: QUEUED_GROUPS, batch: 1_024, slots: 4 };
/// Sends that were checked together then leave together.
const GAP: Duration = Duration::from_millis(4);
/// Enough for sends to keep leaving while every reply is lost, until the oldest give up.
const EXTRA_SLOTS: usize = 128;
/// After this long with no reply, a wallet does better to try another node.
const CALL_TIME: Duration = Duration::from_secs(5);
const LOG_IS_FULL: &str = "the log's backlog is at its limit";

pub struct Appender {
    groups: Batcher<Vec<Request>, Vec<Reply>>,
    search: LogSearch,
}

struct Request {
    tx: SignedTx,
    unread_from: Position,
    deadline: Instant,
    _counted: Option<Counted>,
    /// It is dropped before the send is answered. The sends of one batch share it.
    unanswered: Weak<()>,
}

/// What the log has turned away during one turn of the appender.
#[derive(Default)]
struct TurnedAway(AddressSet);

impl TurnedAway {
    /// Which of the requests must stay out: these senders', and all behind one in its batch.
    fn covers(&self, requests: &[Request]) -> Vec<bool> {
        let mut stopped = None::<&Weak<()>>;
        let covers = requests.iter().map(|Request { tx, unanswered, .. }| {
            let is_shed =
                self.0.contains(&tx.sender) || stopped.is_some_and(|it| it.ptr_eq(unanswered));
            stopped = is_shed.then_some(unanswered);
            is_shed
        });
        covers.collect()
    }
}

/// What the log said, and from where it looked for repeats.
type Reply = (Verdict, Position);

/// The last attempt at one call.
#[derive(Default)]
struct Attempt {
    /// Which of the requests were in it.
    sent: Vec<usize>,
    answer: Option<Appended>,
    /// The log may have these very sends under another number, and name them as their own repeats.
    may_find_itself: bool,
}

/// The calls to the log's leader.
struct Link {
    log: Group,
    backend: Arc<dyn Backend>,
    gate: Arc<Gate>,
    next_id: AtomicU32,
    heard: Mutex<FenceMark>,
    round_trip_ms: AtomicU32,
    call_size: Mutex<CallSize>,
}

impl Appender {
    pub fn spawn(backend: Arc<dyn Backend>, gate: Arc<Gate>, log: Group) -> Self {
        let search = LogSearch::spawn(log.clone());
        let (next_id, (heard, round_trip_ms, call_size)) =
            (rand::random::<u32>().into(), Default::default());
        let link = Arc::new(Link { log, backend, gate, next_id, heard, round_trip_ms, call_size });
        let groups = Batcher::spawn_overtaking(Paced(SHAPE, GAP), EXTRA_SLOTS, move |groups| {
            let (link, (requests, regroup)) = (link.clone(), in_groups(groups));
            async move { regroup(link.append_all(&requests).await) }
        });
        Self { groups, search }
    }

    /// Appends the cases that pass. `counted` stays with them until the log has answered, and so do
    /// the `tickets`, which have waited for so many `appends` by then.
    pub async fn append(
        &self,
        cases: &mut [&mut Case],
        counted: Option<Counted>,
        (tickets, appends): (Vec<Ticket>, usize),
        deadline: Instant,
    ) {
        let passing = among(cases, |it| *it == Verdict::Passes);
        if passing.is_empty() {
            return;
        }
        let unanswered = Arc::new(());
        let request = |case: &&mut Case| Request {
            tx: case.tx.to_signed(),
            unread_from: case.unread_from,
            deadline,
            _counted: counted.clone(),
            unanswered: Arc::downgrade(&unanswered),
        };
        let requests = passing.iter().map(request).collect();
        let (tickets, started) = (Arc::new(tickets), Instant::now());
        let replies = self.groups.submit_holding(requests, tickets.clone()).await;
        tickets.iter().for_each(|ticket| ticket.note_service(started.elapsed(), appends));
        // The sends are in the log, so a slow search of it must not close the gate.
        drop(tickets);
        let mut searches = Vec::new();
        for (case, (verdict, searched_from)) in passing.into_iter().zip(replies.unwrap_or_default())
        {
            match verdict {
                Verdict::Accepted if case.unread_from < searched_from => {
                    searches.push(self.look_back(case, searched_from));
                }
                verdict => case.verdict = verdict,
            }
        }
        join_all(searches).await;
    }

    /// The log remembers only seconds, so an earlier copy may lie where nobody has looked yet.
    async fn look_back(&self, case: &mut Case, searched_from: Position) {
        case.verdict =
            match self.search.has(case.tx.to_signed(), case.unread_from..searched_from).await {
                Some(false) => Verdict::Accepted,
                Some(true) => Verdict::Known(Fate::Open),
                None => Verdict::InDoubt,
            };
    }
}

impl Link {
    /// Once a send is shed, so are the later ones of its sender and of its batch. Once one is in doubt,
    /// no later call is made, since its sends would overtake that one.
    async fn append_all(&self, mut requests: &[Request]) -> Vec<Reply> {
        let (mut replies, mut shed) = (Vec::with_capacity(requests.len()), TurnedAway::default());
        let is_doubt = |((verdict, _), request): (&Reply, &Request)| {
            *verdict == Verdict::InDoubt && request.unanswered.strong_count() > 0
        };
        while !requests.is_empty() {
            let (mut bytes, most_bytes) = (0, self.call_size.lock().bytes());
            let fitting = requests.iter().take(PackedTxs::MAX_COUNT).take_while(|request| {
                bytes += request.tx.raw.len();
                bytes <= most_bytes
            });
            let (call, rest) = requests.split_at(fitting.count().max(1));
            replies.extend(self.append(call, &mut shed).await);
            requests = rest;
            if let Some((last, (Verdict::Shed(_), _))) = call.last().zip(replies.last()) {
                let behind = rest.iter().take_while(|it| it.unanswered.ptr_eq(&last.unanswered));
                shed.0.extend(behind.map(|it| it.tx.sender));
            }
            if replies[replies.len() - call.len()..].iter().zip(call).any(is_doubt) {
                replies.extend(take(&mut requests).iter().map(|_| (Verdict::InDoubt, Position(0))));
            }
        }
        replies
    }

    async fn append(&self, requests: &[Request], shed: &mut TurnedAway) -> Vec<Reply> {
        let (started, is_shed) = (Instant::now(), shed.covers(requests));
        let Attempt { sent, answer, may_find_itself } =
            self.call_until_taken(requests, &is_shed).await;
        metrics::histogram!("kestrel_rpc_append_seconds").record(started.elapsed());
        let turned_away = || Verdict::Shed(Shed::NoRoom(LOG_IS_FULL.into()));
        let unsent = |is_shed: &bool| if *is_shed { turned_away() } else { Verdict::InDoubt };
        let mut replies = Vec::from_iter(is_shed.iter().map(|it| (unsent(it), Position(0))));
        let large =
            || sent.iter().map(|at| &requests[*at].tx).filter(|it| it.raw.len() > QUOTA_UNIT_BYTES);
        match answer {
            Some(Appended::At(first, repeats)) => {
                let end = Position(first.0 + sent.len() as u64);
                self.backend.note_appended(end);
                sent.iter()
                    .for_each(|at| replies[*at] = (Verdict::Accepted, repeats.searched_from));
                for index in repeats.found {
                    replies[sent[usize::from(index)]].0 = match may_find_itself {
                        true => Verdict::InDoubt,
                        false => Verdict::Known(Fate::Open),
                    };
                }
            }
            // The log has less room for large sends, and they must not take other batches with them.
            Some(Appended::Busy) if (1..sent.len()).contains(&large().count()) => {
                shed.0.extend(large().map(|tx| tx.sender));
                return Box::pin(self.append(requests, shed)).await;
            }
            Some(Appended::Busy) => {
                sent.iter().for_each(|at| replies[*at].0 = turned_away());
                shed.0.extend(sent.iter().map(|at| requests[*at].tx.sender));
            }
            None => {}
        }
        replies
    }

    /// Tries again while a barrier voids the call.
    async fn call_until_taken(&self, requests: &[Request], is_shed: &[bool]) -> Attempt {
        let (mut id, mut count, started) = (0, 0, Instant::now());
        let (mut may_have_landed, mut may_find_itself) = (false, false);
        loop {
            // The mark must be read first.
            let heard = *self.heard.lock();
            let (sent, waiting): (Vec<_>, Vec<_>) = requests
                .iter()
                .enumerate()
                .filter(|(at, it)| it.unanswered.strong_count() > 0 && !is_shed[*at])
                .unzip();
            let Some(deadline) = waiting.iter().map(|it| it.deadline).max() else {
                return Attempt::default();
            };
            // The log must still remember a copy of this call when the next arrives.
            let deadline =
                if may_have_landed { deadline.min(started + CALL_TIME) } else { deadline };
            // The log knows an earlier attempt's copies by the call's number and their places in it.
            if std::mem::replace(&mut count, sent.len()) != sent.len() {
                (id, may_find_itself) = (self.next_id.fetch_add(1, Relaxed), may_have_landed);
            }
            let call = Append {
                heard,
                round_trip_ms: self.round_trip_ms.load(Relaxed),
                settled: self.backend.committed_end(),
                id,
                unread_from: waiting.iter().map(|it| it.unread_from).min().unwrap_or_default(),
                txs: PackedTxs::pack(&Vec::from_iter(waiting.iter().map(|it| it.tx.clone()))),
            };
            let Some((answer, was_repeated)) = self.call(&call, deadline).await else {
                return Attempt::default();
            };
            may_have_landed |= was_repeated;
            match answer {
                None => {}
                Some(Appended::Busy) if may_have_landed => return Attempt::default(),
                answer => return Attempt { sent, answer, may_find_itself },
            }
        }
    }

    /// The answer, unless the call was void, and whether another copy of it may have been taken.
    async fn call(&self, call: &Append, deadline: Instant) -> Option<(Option<Appended>, bool)> {
        let (started, leader, bytes) =
            (Instant::now(), self.log.leader(), call.txs.raw_bytes as usize);
        let limit = deadline.saturating_duration_since(started).min(CALL_TIME);
        // A call whose bytes keep moving would outlast its own limit.
        let late = |_| Err(CallError::InDoubt("the log has not answered in time".into()));
        let calling = timeout(limit, self.log.call_noting_repeats(call, limit));
        let (reply, was_repeated) = match calling.await.unwrap_or_else(late) {
            Ok(reply) => reply,
            Err(error) => {
                tracing::warn!(count = call.txs.count, %error, "sends are in doubt");
                self.call_size.lock().unanswered(bytes);
                return None;
            }
        };
        let (took, is_void) = (started.elapsed(), reply.answer.is_none());
        if !is_void {
            self.call_size.lock().answered(bytes, took);
        }
        let has_new_leader = leader != self.log.leader();
        if has_new_leader {
            self.gate.forget_distance();
        }
        // The search for a new leader says nothing about the distance.
        if is_void || !has_new_leader {
            let round_trip = took.saturating_sub(Duration::from_millis(reply.served_ms.into()));
            // Every node's rejections may wait for what this one reports, so a slow call that was
            // taken raises that only a little.
            let most_ms = if is_void { u32::MAX } else { 2 * call.round_trip_ms + 10 };
            self.round_trip_ms.store(most_ms.min(round_trip.as_millis() as u32), Relaxed);
        }
        // Replies overtake one another, and only a recovery of the log can take a mark back.
        let mut heard = self.heard.lock();
        if reply.mark > *heard || (is_void && call.heard == *heard) {
            *heard = reply.mark;
        }
        Some((reply.answer, was_repeated))
    }
}
