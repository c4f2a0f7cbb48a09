//! All that a method knows of its call, besides the parameters.
//!
//! It is passed as an argument, so that work which moves to another task or thread is still charged to
//! its caller, and still marks its reply.

use std::{
    ops::Deref,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use kestrel_protocol::Position;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{Caller, jsonrpc::Library, turns::Turn};

pub type Effect = Box<dyn FnOnce() + Send>;

/// The default is for a node's own work, which has no client and no reply.
#[derive(Clone, Default)]
pub struct Request {
    pub point: ReadPoint,
    shared: Arc<Shared>,
    /// These two belong to whoever runs the call, so a clone that outlives it keeps neither.
    effects: Weak<Mutex<Vec<Effect>>>,
    turn: Weak<Turn>,
}

/// Where a call reads from. What the node has found out since the call arrived is not asked for again.
#[derive(Clone, Copy, Default)]
pub struct ReadPoint {
    /// The number of a check of Harrowgate's head.
    pub head_check: Option<u64>,
    pub log_end: Option<Position>,
    /// Whether a read that needs the archive fails as out of reach, instead of waiting for it.
    pub spares_archive: bool,
}

/// When the calls of a request may be kept waiting.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Waiting {
    /// Its WebSocket must keep room for other requests.
    Never,
    /// Only in a method whose purpose is to wait.
    #[default]
    IfCalledFor,
    Always,
}

/// What the calls of one request have in common.
pub(crate) struct Shared {
    pub caller: Caller,
    pub batch_began: Option<Instant>,
    pub waiting: Waiting,
    /// On a WebSocket, this tells a held call that the socket is about to close.
    pub socket: Option<CancellationToken>,
    pub library: Library,
    pub has_write: bool,
    pub is_stale: AtomicBool,
    pub progressed_at: Mutex<Option<Instant>>,
}

/// What calls want done [once they are answered](Request::when_answered).
pub struct Effects(Arc<Mutex<Vec<Effect>>>);

impl Shared {
    /// A default caller is a whole connection, so a client's request must not start from the default.
    pub fn of(caller: Caller) -> Self {
        Self {
            caller,
            batch_began: None,
            waiting: Waiting::default(),
            socket: None,
            library: Library::default(),
            has_write: false,
            is_stale: false.into(),
            progressed_at: Mutex::default(),
        }
    }
}

impl Default for Shared {
    fn default() -> Self {
        Self::of(Caller::default())
    }
}

impl From<Shared> for Request {
    fn from(shared: Shared) -> Self {
        let (point, effects, turn) = Default::default();
        Self { point, shared: Arc::new(shared), effects, turn }
    }
}

impl From<Caller> for Request {
    fn from(caller: Caller) -> Self {
        Self::new(caller, None)
    }
}

impl Deref for Request {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.shared.caller
    }
}

impl Request {
    pub fn new(caller: Caller, batch_began: Option<Instant>) -> Self {
        Shared { batch_began, ..Shared::of(caller) }.into()
    }

    pub fn caller(&self) -> &Caller {
        &self.shared.caller
    }

    /// For the subscription that this call opens, which outlasts its reply and its batch.
    pub fn for_subscription(&self) -> Self {
        let Shared { caller, socket, .. } = &*self.shared;
        Shared { socket: socket.clone(), ..Shared::of(caller.clone()) }.into()
    }

    pub fn reading_from(&self, point: ReadPoint) -> Self {
        Self { point, ..self.clone() }
    }

    pub fn batch_began(&self) -> Option<Instant> {
        self.shared.batch_began
    }

    /// When a wait must end, if a batch may be kept for `longest`. A lone call keeps nobody else waiting.
    pub fn deadline(&self, longest: Duration) -> Option<Instant> {
        Some(self.batch_began()? + longest)
    }

    /// Marks the reply as one that may be out of date. A WebSocket's replies have no header, so there
    /// the mark stays on the connection, for a later call to [take](Caller::take_mark).
    pub fn mark_stale(&self) {
        metrics::counter!("kestrel_rpc_stale_reads_total").increment(1);
        self.shared.is_stale.store(true, SeqCst);
        if self.is_on_socket() {
            self.connection.is_marked.store(true, SeqCst);
        }
    }

    pub fn is_stale(&self) -> bool {
        self.shared.is_stale.load(SeqCst)
    }

    /// Whether one of its calls is a write, so that its client cannot simply repeat it.
    pub fn has_write(&self) -> bool {
        self.shared.has_write
    }

    pub fn library(&self) -> Library {
        self.shared.library
    }

    pub fn is_on_socket(&self) -> bool {
        self.shared.socket.is_some()
    }

    /// Returns when a held call must be answered, since its WebSocket is about to close.
    pub async fn answer_due(&self) {
        match &self.shared.socket {
            Some(closing) => Box::pin(closing.cancelled()).await,
            None => std::future::pending().await,
        }
    }

    /// Whether the request may be kept waiting.
    pub fn is_patient(&self) -> bool {
        self.shared.waiting == Waiting::Always
    }

    /// Whether a method whose purpose is to wait may do so.
    pub fn has_room_to_wait(&self) -> bool {
        self.shared.waiting != Waiting::Never
    }

    /// The call no longer counts against its method's budget. It is for a call that is about to wait
    /// for long, and has taken a unit of another budget for that.
    pub fn leave_turn(&self) {
        self.turn.upgrade().inspect(|turn| turn.leave());
    }

    /// Has `effect` run once every call of the request has its answer. If the client hangs up before
    /// that, it is dropped.
    pub fn when_answered(&self, effect: impl FnOnce() + Send + 'static) {
        if let Some(effects) = self.effects.upgrade() {
            effects.lock().push(Box::new(effect));
        }
    }

    /// The same request, whose effects from now on go to the list that comes with it.
    pub fn gathering_effects(&self) -> (Self, Effects) {
        let effects = Arc::default();
        (Self { effects: Arc::downgrade(&effects), ..self.clone() }, Effects(effects))
    }

    pub(crate) fn in_turn(&self, turn: &Arc<Turn>) -> Self {
        Self { turn: Arc::downgrade(turn), ..self.clone() }
    }

    pub(crate) fn note_progress(&self) {
        *self.shared.progressed_at.lock() = Some(Instant::now());
    }

    /// When one of its calls last got a turn or a result.
    pub(crate) fn last_progress(&self) -> Option<Instant> {
        *self.shared.progressed_at.lock()
    }
}

impl Effects {
    pub fn take(self) -> Vec<Effect> {
        std::mem::take(&mut self.0.lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_on_another_thread_marks_the_reply_and_adds_its_effect() {
        let (request, effects) = Request::default().gathering_effects();
        let moved = request.reading_from(ReadPoint::default());
        let work = move || {
            moved.mark_stale();
            moved.when_answered(|| ());
        };
        tokio::task::spawn_blocking(work).await.unwrap();
        assert_eq!(
            (request.is_stale(), request.take_mark(), effects.take().len()),
            (true, false, 1)
        );
    }

    #[test]
    fn an_effect_that_holds_its_request_is_dropped_when_the_client_hangs_up() {
        let ((request, effects), witness) = (Request::default().gathering_effects(), Arc::new(()));
        let held = (request.clone(), witness.clone());
        request.when_answered(move || drop(held));
        drop(effects);
        assert_eq!(Arc::strong_count(&witness), 1);
    }
}
