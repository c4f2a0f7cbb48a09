//! A front's end of its session with one rpc node.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded},
};
use kestrel_admission::{Budget, Permit, Request, Reserve, Resource, Shape};
use kestrel_net::{CallError, Peer, Replies};
use kestrel_protocol::Position;
use kestrel_rpc_types::wire::{Ask, Asked, FromFront, Replied, ToFront, Told, Topic, gather};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, watch};

use super::shown::ShownSoFar;

const OPENING_TIME: Duration = Duration::from_secs(3);
/// The bytes of reads and subscriptions that the rpc node is not known to have got to. It takes a
/// session's questions in order, so these are what a flood can put ahead of another client's call, or
/// of the question whose late answer would make the node count as silent.
const UNHEARD: Shape = Shape {
    name: "rpc_questions",
    resource: Resource::Memory,
    capacity: 2 << 20,
    client_share: 1 << 20,
    reserve: Reserve { capacity: 512 << 10, per_connection: 4 << 10, longest_use: None },
    longest_wait: Duration::MAX,
};
/// Sends have passed the gate, and must stay in order. Larger groups of them take turns to wait in the
/// outbox, with no more than [`QUEUED_BYTES`] between them.
const SMALL_BYTES: usize = 32 << 10;
const QUEUED_BYTES: usize = 1 << 20;

pub struct Session {
    pub name: String,
    /// The front's budgets bound the questions, and each has only a few items here.
    outbox: mpsc::UnboundedSender<(Asked, Option<OwnedSemaphorePermit>)>,
    queued_bytes: Arc<Semaphore>,
    unheard_bytes: Budget,
    given_up: Notify,
    state: Mutex<State>,
    lag: watch::Sender<Lag>,
}

/// Whether what a node pushes may be older than what the front has shown.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Lag {
    None,
    /// It may, but no other node would do better.
    BehindFront,
    BehindOthers,
}

#[derive(Default)]
struct State {
    last_id: u64,
    open: HashMap<u64, Asker>,
    /// In the order of their questions' numbers.
    unheard: VecDeque<(u64, Permit)>,
    has_ended: bool,
}

struct Asker {
    /// The rpc node bounds what it sends ahead.
    inbox: UnboundedSender<Told>,
    /// Whether it waits for a first answer, which another node could give as well.
    can_move: bool,
}

/// An open question. Dropping it tells the rpc node that no client will see more of its answer.
pub struct Question {
    pub session: Arc<Session>,
    id: u64,
    inbox: UnboundedReceiver<Told>,
    has_reached_client: bool,
}

impl Session {
    /// `appended` is the end of this front's latest append.
    pub async fn open(
        peer: Peer,
        appended: Arc<AtomicU64>,
        shown: Arc<ShownSoFar>,
    ) -> Result<(Arc<Self>, Replies<ToFront>), CallError> {
        let ((outbox, queue), name) = (mpsc::unbounded_channel(), peer.name().to_owned());
        let queued_bytes = Arc::new(Semaphore::new(QUEUED_BYTES));
        let session = Arc::new(Self {
            name,
            outbox,
            queued_bytes,
            unheard_bytes: Budget::new(UNHEARD),
            given_up: Notify::new(),
            state: Mutex::default(),
            lag: watch::Sender::new(Lag::None),
        });
        let weak = Arc::downgrade(&session);
        let open = move || weak.upgrade().map_or(0, |it| it.state.lock().open.len());
        let bytes_of = |(asked, _): &(Asked, _)| match &asked.ask {
            Ask::Open { topic, .. } => topic.bytes(),
            _ => 0,
        };
        // An append from before the session may be one that a recovery of the log has undone.
        let mut told = appended.load(SeqCst);
        let counters = ["kestrel_front_messages_total", "kestrel_front_message_items_total"];
        let [messages, all_items] = counters.map(|name| metrics::counter!(name));
        let messages = gather(queue, bytes_of, open).map(move |items| {
            messages.increment(1);
            all_items.increment(items.len() as u64);
            let end = appended.load(SeqCst);
            let appended = (std::mem::replace(&mut told, end) != end).then_some(Position(end));
            let items = items.into_iter().map(|(asked, _)| asked).collect();
            FromFront { appended, floor: shown.floor(), items }
        });
        Ok((session, peer.for_bulk().duplex(messages, OPENING_TIME).await?))
    }

    pub async fn ask(self: &Arc<Self>, request: &Request, topic: Arc<Topic>) -> Question {
        if matches!(*topic, Topic::Read { .. } | Topic::Subscribe { .. }) {
            return match self.unheard_bytes.take_if_free(request, topic.bytes()) {
                Some(room) => self.put(request, topic, None, Some(room)),
                None => Box::pin(self.ask_in_turn(request, topic)).await,
            };
        }
        let place = match topic.bytes() {
            ..=SMALL_BYTES => None,
            bytes => {
                let turn =
                    self.queued_bytes.clone().acquire_many_owned(bytes.min(QUEUED_BYTES) as u32);
                turn.await.ok()
            }
        };
        self.put(request, topic, place, None)
    }

    async fn ask_in_turn(self: &Arc<Self>, request: &Request, topic: Arc<Topic>) -> Question {
        tokio::select! {
            biased;
            () = self.given_up.notified() => {
                // No question has this number, and nothing can come to this inbox.
                let (session, (_, inbox)) = (self.clone(), unbounded());
                Question { session, id: 0, inbox, has_reached_client: false }
            }
            room = self.unheard_bytes.take_patiently(request, topic.bytes()) => {
                self.put(request, topic, None, Some(room))
            }
        }
    }

    pub fn ask_at_once(self: &Arc<Self>, request: &Request, topic: Arc<Topic>) -> Question {
        self.put(request, topic, None, None)
    }

    /// The session keeps `room`, so a client that hangs up does not free it early.
    fn put(
        self: &Arc<Self>,
        request: &Request,
        topic: Arc<Topic>,
        place: Option<OwnedSemaphorePermit>,
        room: Option<Permit>,
    ) -> Question {
        let (sender, inbox) = unbounded();
        let can_move = !matches!(*topic, Topic::Condition { .. } | Topic::HeadAfter { .. });
        let id = {
            let state = &mut *self.state.lock();
            state.last_id += 1;
            if !state.has_ended {
                state.open.insert(state.last_id, Asker { inbox: sender, can_move });
                state.unheard.extend(room.map(|room| (state.last_id, room)));
            }
            state.last_id
        };
        let (connection, batch_age) =
            (request.connection_id(), request.batch_began().map(|at| at.elapsed()));
        let (client, viewer) = (request.client, request.viewer);
        let ask = Ask::Open { client, connection, topic, batch_age, viewer };
        self.outbox.send((Asked { id, ask }, place)).ok();
        Question { session: self.clone(), id, inbox, has_reached_client: false }
    }

    pub fn deliver(&self, items: Vec<Replied>) {
        self.note_heard(items.iter().map(|item| item.id).max().unwrap_or_default());
        for Replied { id, told, is_last } in items {
            let inbox = {
                let open = &mut self.state.lock().open;
                match is_last {
                    true => open.remove(&id).map(|asker| asker.inbox),
                    false => open.get_mut(&id).map(|asker| {
                        asker.can_move = false;
                        asker.inbox.clone()
                    }),
                }
            };
            inbox.map(|inbox| inbox.unbounded_send(told));
        }
    }

    /// An answer shows that the node has also got to all earlier questions. It is asked for its
    /// condition all the time, so a slow read keeps no room while it runs.
    fn note_heard(&self, id: u64) {
        let unheard = &mut self.state.lock().unheard;
        unheard.drain(..unheard.partition_point(|(asked, _)| *asked <= id));
    }

    /// Gives up the questions that have no answer yet, so that they are put to another node.
    pub fn give_up_unanswered(&self) {
        let state = self.state.lock();
        state.open.values().filter(|asker| asker.can_move).for_each(|it| it.inbox.close_channel());
        self.given_up.notify_waiters();
    }

    pub fn note_lag(&self, lag: Lag) {
        self.lag.send_if_modified(|it| std::mem::replace(it, lag) != lag);
    }

    /// Returns once the node's lag has changed to `least` or more, since this call.
    pub fn until_lagging(&self, least: Lag) -> impl Future<Output = ()> + use<> {
        let mut lag = self.lag.subscribe();
        async move { while lag.changed().await.is_ok() && *lag.borrow() < least {} }
    }

    pub fn end(&self) {
        let mut state = self.state.lock();
        state.has_ended = true;
        state.open.clear();
        self.given_up.notify_waiters();
        state.unheard.clear();
        self.queued_bytes.close();
    }

    fn send(&self, id: u64, ask: Ask) {
        // It fails only once the session has ended.
        self.outbox.send((Asked { id, ask }, None)).ok();
    }
}

impl Question {
    /// `None` if the rpc node has gone, or has been given up.
    pub async fn next(&mut self) -> Option<Told> {
        self.inbox.next().await.filter(|told| !matches!(told, Told::Nothing))
    }

    pub fn note_taken(&self, count: usize) {
        self.session.send(self.id, Ask::Took { count });
    }

    /// Takes an [offer](Told::Offered), and says that its pieces are not needed.
    pub fn decline(&self) {
        self.session.send(self.id, Ask::Decline);
    }

    /// Whether the rpc node keeps something until this is dropped.
    pub fn is_open(&self) -> bool {
        self.session.state.lock().open.contains_key(&self.id)
    }

    pub fn end_as_delivered(mut self) {
        self.has_reached_client = true;
    }
}

impl Drop for Question {
    fn drop(&mut self) {
        let asker = self.session.state.lock().open.remove(&self.id);
        if asker.is_some() {
            self.session.send(self.id, Ask::End { has_reached_client: self.has_reached_client });
        }
    }
}
