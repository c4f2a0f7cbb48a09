//! Answers one question of a front from this node's own backend.

use std::{
    collections::VecDeque,
    mem::take,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use jsonrpsee::types::Params;
use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded, RelayedConnection},
};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    answers,
    backend::{Backend, Unfinished},
    case::{Case, Step},
    error::{Error, left_behind},
    limits::{FIND_TIME, SEND_TIME},
    mark::Floor,
    methods::{ESTIMATE, FILL},
    wire::{Failure, Ruling, Told, Topic, json_of, text_of},
};
use tokio::{sync::mpsc, time::timeout};

use super::{
    Server,
    exchange::{Ended, Exchange},
};

/// A longer result goes in pieces.
const SHORT_BYTES: usize = 16 << 10;
const PIECE_BYTES: usize = 256 << 10;
/// At 300,000 a second a block's outcomes are 170 pieces, which must arrive within one interval.
/// So several go at once, unless the link is so narrow that they would hold up other answers.
const PIECES_AHEAD: usize = 4;
const QUICK_PIECE: Duration = Duration::from_millis(50);
/// How long a front may keep a question open after its answer. It outlasts a batch with a held call.
const LONGEST_KEPT: Duration = Duration::from_secs(70);
const UNREAD: Error = Error::Busy("too many replies are waiting to be read");

pub struct Question {
    pub server: Arc<Server>,
    pub front: Arc<str>,
    pub connection: RelayedConnection,
    /// What this node must reach before it answers.
    pub floor: Option<Arc<Floor>>,
    pub request: Request,
    pub exchange: Exchange,
}

/// What is left to do once an answer has reached its client or has not, or nobody can tell.
type Aftermath = Box<dyn FnOnce(Option<bool>) + Send>;

impl Question {
    pub async fn answer(self, topic: Topic, mut ended: Ended) {
        let is_for_a_client = !matches!(topic, Topic::Condition { .. } | Topic::HeadAfter { .. });
        let _serving = is_for_a_client.then(|| self.server.serving.clone());
        let (told, aftermath) = tokio::select! {
            biased;
            _ = &mut ended => return,
            answer = self.work_out(topic) => answer,
        };
        let Some(aftermath) = aftermath else { return self.exchange.tell_last(told).await };
        self.exchange.tell(told).await;
        aftermath(timeout(LONGEST_KEPT, ended).await.ok().and_then(Result::ok));
        self.exchange.tell_last(Told::Nothing).await;
    }

    async fn work_out(&self, topic: Topic) -> (Told, Option<Aftermath>) {
        let backend = &self.server.backend;
        let told = match topic {
            Topic::Judge { step, cases, within } => return self.judge(step, cases, within).await,
            Topic::Read { method, calls, takes_long_group } => {
                return self.read(&method, calls, takes_long_group).await;
            }
            Topic::Subscribe { method, params, resume_at, takes_pieces, takes_offers } => {
                Box::pin(self.push(&method, params, resume_at, takes_pieces, takes_offers)).await
            }
            Topic::Unfinished { hash, number } => {
                Told::Unfinished { found: self.find(hash, number).await }
            }
            Topic::TrustedHead => {
                let number = backend.name_trusted_head(&self.request).await;
                number.map_or(Told::Nothing, |number| Told::TrustedHead { number })
            }
            Topic::HeadAfter { number } => {
                let (number, end) = backend.head_after(number).await;
                Told::Head { number, end }
            }
            Topic::Condition { is_sending, shed_at_distance } => {
                shed_at_distance.inspect(|distance| backend.note_shed(*distance));
                Told::Condition(self.server.condition(&self.front, is_sending).into())
            }
            Topic::Withheld { poll } => {
                backend.note_withheld(&params_of(&poll).into_owned());
                Told::Nothing
            }
        };
        (told, None)
    }

    async fn reach_floor(&self) -> Answer<()> {
        let marks = &self.server.backend.parts.sync.marks;
        match &self.floor {
            Some(floor) if !Box::pin(marks.reach(floor)).await => Err(left_behind().into()),
            _ => Ok(()),
        }
    }

    async fn find(&self, hash: TxHash, head_number: u64) -> Option<Unfinished> {
        let backend = &self.server.backend;
        if backend.parts.blocks.head_number() < head_number {
            timeout(FIND_TIME, backend.head_after(head_number - 1)).await.ok()?;
        }
        backend.find_unfinished(&self.request, hash).await
    }

    async fn judge(
        &self,
        step: Step,
        mut cases: Vec<Case>,
        within: Duration,
    ) -> (Told, Option<Aftermath>) {
        let (backend, mut judged) = (&self.server.backend, Vec::from_iter(&mut cases));
        if matches!(step, Step::Admit { .. }) {
            backend.screen(&mut judged);
        }
        let counted = backend
            .judge(&self.request, step, judged, Instant::now() + within.min(SEND_TIME))
            .await;
        if !backend.can_judge() {
            return (Told::Nothing, None);
        }
        let rulings = cases.into_iter().map(Ruling::on).collect();
        (Told::Judged { rulings }, counted.map(|it| Box::new(|_| drop(it)) as Aftermath))
    }

    async fn read(
        &self,
        method: &str,
        calls: Vec<Option<String>>,
        takes_long_group: bool,
    ) -> (Told, Option<Aftermath>) {
        let may_begin = async {
            if [FILL, ESTIMATE].contains(&method) {
                self.server.beginnings.pass(&self.request).await.or(Err(Error::Crowded))?;
            }
            self.reach_floor().await
        };
        if let Err(error) = may_begin.await {
            let answers = calls.iter().map(|_| Err(error.clone().into())).collect();
            return (Told::Read { answers, stale_head: None }, None);
        }
        let backend = &self.server.backend;
        let head = backend.parts.blocks.head_number();
        let (request, effects) = self.request.gathering_effects();
        let answers = backend.read(&request, method, calls.iter().map(params_of).collect()).await;
        let effects = effects.take();
        let stale_head = request.is_stale().then_some(head);
        let has_changes = answers.iter().flatten().any(|result| result.get() != "[]");
        let mut answers = Vec::from_iter(answers.into_iter().map(|it| it.map_err(Failure::from)));
        if (answers.len() == 1 || takes_long_group)
            && is_long(&answers)
            && let Err(error) = Box::pin(self.tell_in_pieces(take(&mut answers), stale_head)).await
        {
            let answers = calls.iter().map(|_| Err(error.clone().into())).collect();
            return (Told::Read { answers, stale_head }, None);
        }
        let answers = answers.into_iter().map(|it| it.map(text_of)).collect();
        let aftermath = (!effects.is_empty()).then(|| {
            let backend = backend.clone();
            Box::new(move |has_reached_client| match has_reached_client {
                Some(true) => effects.into_iter().for_each(|effect| effect()),
                Some(false) => {}
                None if !has_changes => {}
                // The filter's next poll might repeat these changes, or else skip them.
                None => calls
                    .iter()
                    .for_each(|poll| backend.note_withheld(&params_of(poll).into_owned())),
            }) as Aftermath
        });
        (Told::Read { answers, stale_head }, aftermath)
    }

    async fn tell_in_pieces(
        &self,
        answers: Vec<Result<Encoded, Failure>>,
        stale_head: Option<u64>,
    ) -> Answer<()> {
        let (opening, result) = match <[_; 1]>::try_from(answers) {
            Ok([answer]) => {
                let is_failure = answer.is_err();
                let result = answer.or_else(|failure| answers::answer(Ok(failure)))?;
                (Told::Long { is_failure, shared_id: result.shared_id(), stale_head }, result)
            }
            Err(answers) => {
                let as_json = |it: Result<_, Failure>| match it? {
                    Encoded::Own(json) => Ok(json),
                    shared => Ok(json_of(text_of(shared))?),
                };
                let all: Vec<Result<_, Failure>> = answers.into_iter().map(as_json).collect();
                (Told::LongGroup { stale_head }, answers::answer(Ok(all))?)
            }
        };
        let (text, shared_id) = (result.get().as_bytes(), result.shared_id());
        // A shared result is in memory anyway, and each front takes it only once.
        let _counted = shared_id
            .is_none()
            .then(|| self.connection.count_reply(&self.request, text.len()))
            .transpose()?;
        let telling = async {
            self.exchange.tell_and_wait(opening).await;
            self.tell_pieces(text).await;
        };
        tokio::select! {
            () = telling => Ok(()),
            () = self.connection.closed() => Err(UNREAD.into()),
        }
    }

    async fn tell_pieces(&self, text: &[u8]) {
        let (mut pieces, mut ahead, mut most_ahead) =
            (text.chunks(PIECE_BYTES), VecDeque::new(), 1_usize);
        loop {
            for piece in pieces.by_ref().take(most_ahead.saturating_sub(ahead.len())) {
                let (told, began) =
                    (Told::Piece { text: Bytes::copy_from_slice(piece) }, Instant::now());
                ahead.push_back((self.exchange.tell_ahead(told).await, piece.len(), began));
            }
            let Some((taken, bytes, began)) = ahead.pop_front() else { return };
            taken.await.ok();
            self.connection.note_taken(bytes);
            most_ahead = if began.elapsed() < QUICK_PIECE { PIECES_AHEAD } else { 1 };
        }
    }

    async fn push_long(&self, message: String, takes_offers: bool) {
        let hash = move || (takes_offers.then(|| blake3::hash(message.as_bytes())), message);
        let (hash, message) = kestrel_net::blocking(hash).await;
        match hash {
            Some(hash) if !self.exchange.offer(hash.as_bytes().into()).await => {
                self.connection.note_taken(message.len());
            }
            _ => self.tell_pieces(message.as_bytes()).await,
        }
    }

    async fn push(
        &self,
        method: &str,
        params: Option<String>,
        resume_at: Option<u64>,
        takes_pieces: bool,
        takes_offers: bool,
    ) -> Told {
        if let Err(error) = self.reach_floor().await {
            return Told::Subscribed { first_block: Err(error.into()) };
        }
        // The sink bounds the messages that wait here, and the chain's pace bounds the rest.
        let (made, mut waiting) = mpsc::unbounded_channel();
        let passing = takes_pieces.then(|| made.clone());
        let note_passed = move |number| {
            _ = passing.as_ref().map(|it| it.send((Told::Passed { number }, None)).is_ok())
        };
        let opened = self.server.backend.reads.subscribe(
            &self.request,
            method,
            params_of(&params).into_owned(),
            resume_at,
            Box::new(note_passed),
        );
        // They can be megabytes, which no budget counts from here on.
        drop(params);
        let (push, first_block) = match opened.await {
            Ok(opened) => opened,
            Err(error) => return Told::Subscribed { first_block: Err(error.into()) },
        };
        self.exchange.tell(Told::Subscribed { first_block: Ok(first_block) }).await;
        let sink = self.connection.sink(self.request.caller().clone(), move |message, unsent| {
            _ = made.send((Told::Pushed { message: text_of(message.into()) }, Some(unsent)));
        });
        let telling = async {
            while let Some((mut told, unsent)) = waiting.recv().await {
                if let Told::Pushed { message } = &mut told
                    && takes_pieces
                    && message.len() > PIECE_BYTES
                {
                    self.push_long(take(message), takes_offers).await;
                }
                self.exchange.tell_holding(told, unsent).await;
            }
        };
        let ended = tokio::select! {
            (ended, ()) = futures::future::join(push(sink), telling) => ended,
            () = self.connection.closed() => Err(UNREAD.to_string()),
        };
        ended.err().map_or(Told::Nothing, |reason| Told::Ended { reason })
    }
}

fn is_long(answers: &[Result<Encoded, Failure>]) -> bool {
    let bytes =
        answers.iter().map(|it| it.as_ref().map_or_else(Failure::bytes, |it| it.get().len()));
    answers.iter().flatten().any(|it| it.shared_id().is_some())
        || bytes.sum::<usize>() > SHORT_BYTES
}

fn params_of(text: &Option<String>) -> Params<'_> {
    Params::new(text.as_deref())
}
