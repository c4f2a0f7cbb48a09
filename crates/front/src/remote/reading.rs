//! Reads that a front passes on.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use futures::FutureExt;
use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded, Json},
};
use kestrel_rpc_types::{
    error::{Error, LOCAL_FAULT, UNAVAILABLE, is_crowded, left_behind},
    wire::{Failure, Told, Topic, json_of},
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{
    Shared,
    session::{Question, Session},
};

/// The shared results that are kept: the newest blocks, as each of a few rpc nodes gives them.
const SHARED_RESULTS: usize = 64;
const SHARED_BYTES: usize = 128 << 20;
/// They give one node's own counts, which the page shows together. So all connections ask the same node.
const PAGE_METHODS: [&str; 2] = ["kestrel_getPipeline", "kestrel_getOverview"];

type Read = Vec<Answer<Encoded>>;

/// Results that many clients ask for, so that each is fetched once, and compressed once. An rpc node
/// still says for each call which of them answers it.
#[derive(Default)]
pub struct SharedResults(Mutex<VecDeque<(u128, Arc<OnceCell<Encoded>>)>>);

impl SharedResults {
    fn place_of(&self, id: u128) -> Arc<OnceCell<Encoded>> {
        let mut kept = self.0.lock();
        if let Some((_, place)) = kept.iter().find(|(other, _)| *other == id) {
            return place.clone();
        }
        let mut bytes = 0;
        kept.truncate(SHARED_RESULTS - 1);
        kept.retain(|(_, place)| {
            bytes += place.get().map_or(0, |result| result.get().len());
            bytes <= SHARED_BYTES
        });
        kept.push_front((id, Arc::default()));
        kept[0].1.clone()
    }
}

impl Shared {
    /// `owner` is the node at which the calls' filter lives.
    pub(super) async fn read(
        &self,
        request: &Request,
        topic: Topic,
        calls: usize,
        owner: Option<Arc<Session>>,
    ) -> Read {
        let is_for_the_page =
            matches!(&topic, Topic::Read { method, .. } if PAGE_METHODS.contains(&&**method));
        let key = if is_for_the_page { 0 } else { request.connection_id() };
        let topic = &Arc::new(topic);
        let read_at = |session| self.read_at(request, session, topic.clone());
        let cannot_tell = |answers: &Read| answers.iter().any(is_unavailable);
        let answers = self.ask_until_told(owner, key, read_at, cannot_tell).await;
        answers.unwrap_or_else(|| vec![Err(no_rpc_node().into()); calls])
    }

    /// Asks the node that `key` picks, or else `owner` alone. `None` if no node answers.
    pub(super) async fn ask_until_told<T, Attempt: Future<Output = Option<(T, Arc<Session>)>>>(
        &self,
        owner: Option<Arc<Session>>,
        key: u64,
        attempt: impl Fn(Arc<Session>) -> Attempt,
        cannot_tell: fn(&T) -> bool,
    ) -> Option<T> {
        let (is_pinned, began) = (owner.is_some(), Instant::now());
        let (mut answers, asked) = self.with_failover(owner, key, &attempt).await?;
        // That node may have just fallen behind, or may lack what was asked for.
        let mut others = self.others(&asked, began);
        while !is_pinned
            && cannot_tell(&answers)
            && let Some(another) = others.next()
        {
            answers = Box::pin(attempt(another)).await.map_or(answers, |(again, _)| again);
        }
        Some(answers)
    }

    async fn read_at(
        &self,
        request: &Request,
        session: Arc<Session>,
        topic: Arc<Topic>,
    ) -> Option<(Read, Arc<Session>)> {
        let shown = self.shown.head();
        let mut question = session.ask(request, topic).await;
        let (answers, stale_head) = take_answers(&mut question, &self.shared_results).await?;
        if let Some(head) = stale_head {
            request.mark_stale();
            if head < shown {
                return Some((vec![Err(left_behind().into()); answers.len()], session));
            }
        }
        if question.is_open() {
            request.when_answered(|| question.end_as_delivered());
        }
        Some((answers, session))
    }
}

/// With them comes the node's head, if they are stale.
pub(super) async fn take_answers(
    question: &mut Question,
    shared_results: &SharedResults,
) -> Option<(Read, Option<u64>)> {
    Some(match question.next().await? {
        Told::Read { answers, stale_head } => {
            (answers.into_iter().map(|it| Ok(json_of(it?)?.into())).collect(), stale_head)
        }
        Told::LongGroup { stale_head } => {
            let text = assemble_text(question).await?;
            let answers: Vec<Result<Json, Failure>> = serde_json::from_str(&text).ok()?;
            (answers.into_iter().map(|it| Ok(it?.into())).collect(), stale_head)
        }
        Told::Long { is_failure: true, stale_head, .. } => {
            let text = assemble(question).await?;
            (vec![Err(serde_json::from_str::<Failure>(text.get()).ok()?.into())], stale_head)
        }
        Told::Long { shared_id: None, stale_head, .. } => {
            (vec![Ok(assemble(question).await?.into())], stale_head)
        }
        Told::Long { shared_id: Some(id), stale_head, .. } => {
            let fetch = assemble(question).map(|json| json.map(Encoded::shared).ok_or(()));
            let place = shared_results.place_of(id);
            (vec![Ok(place.get_or_try_init(|| fetch).await.ok()?.clone())], stale_head)
        }
        _ => return None,
    })
}

async fn assemble(question: &mut Question) -> Option<Json> {
    json_of(assemble_text(question).await?).ok()
}

async fn assemble_text(question: &mut Question) -> Option<String> {
    let mut whole = Vec::new();
    loop {
        question.note_taken(1);
        match question.next().await? {
            Told::Piece { text } => whole.extend_from_slice(&text),
            Told::Read { answers, .. } if answers.is_empty() => {
                return String::from_utf8(whole).ok();
            }
            _ => return None,
        }
    }
}

pub(super) fn is_unavailable<T>(answer: &Answer<T>) -> bool {
    answer
        .as_ref()
        .is_err_and(|error| matches!(error.code(), UNAVAILABLE | LOCAL_FAULT) && !is_crowded(error))
}

pub(super) fn no_rpc_node() -> Error {
    Error::Behind("this node is cut off from every rpc node; ask another")
}
