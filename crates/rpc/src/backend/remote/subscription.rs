//! A subscription that a front passes on.
//!
//! One that follows blocks has the same messages at every rpc node. So when its node goes, another
//! starts at the block of its last message, and its client notices nothing.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::U64;
use futures::FutureExt;
use kestrel_admission::jsonrpc::{self, Answer, Push, Sink};
use serde::Deserialize;

use super::{
    Shared,
    reading::{is_unavailable, no_rpc_node},
    session::{Question, Session},
};
use crate::backend::wire::{Told, Topic, json_of};

/// It says what it has taken whenever it has no more, or after this many messages.
const TAKEN_AT_ONCE: usize = 256;
/// One that fails again this soon after it was resumed would fail anywhere, and ends.
const SHORTEST_RUN: Duration = Duration::from_secs(1);
/// No budget at the front counts the parameters, so longer ones are not kept for resuming.
const KEPT_PARAMS_BYTES: usize = 4 << 10;

struct Subscription {
    shared: Arc<Shared>,
    method: String,
    params: Option<String>,
    recovery: u64,
    /// `None` if it cannot be resumed.
    first_block: Option<u64>,
    last: Option<Place>,
}

/// Where a header, a block's outcomes or a log lies in the chain.
#[derive(Clone, Copy, PartialEq, PartialOrd, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Place {
    #[serde(alias = "blockNumber")]
    number: U64,
    log_index: Option<U64>,
}

pub(super) async fn start(
    shared: Arc<Shared>,
    method: String,
    params: Option<String>,
) -> Answer<Push> {
    let recovery = shared.data.recovery();
    let mut new = Subscription { shared, method, params, recovery, first_block: None, last: None };
    let (question, first_block) = new.open(None).await?;
    let is_kept = new.params.take_if(|it| it.len() > KEPT_PARAMS_BYTES).is_none();
    new.first_block = first_block.filter(|_| is_kept);
    Ok(jsonrpc::push(async |sink| Err(new.run(question, sink).await)))
}

impl Subscription {
    async fn open(&self, resume_at: Option<u64>) -> Answer<(Question, Option<u64>)> {
        let (method, params) = (self.method.clone(), self.params.clone());
        let topic = &Arc::new(Topic::Subscribe { method, params, resume_at });
        let open = |session: Arc<Session>| async move {
            let mut question = session.ask(topic.clone()).await;
            let Told::Subscribed { first_block } = question.next().await? else { return None };
            Some((first_block.map(|it| (question, it)).map_err(Into::into), session))
        };
        let opened = self.shared.ask_until_told(None, open, is_unavailable).await;
        opened.ok_or_else(no_rpc_node)?
    }

    /// Returns why it has ended.
    async fn run(mut self, mut question: Question, sink: Sink) -> String {
        let mut resumed_at = None::<Instant>;
        loop {
            let reason = self.pass_on(question, &sink).await;
            let has_run =
                resumed_at.replace(Instant::now()).is_none_or(|at| at.elapsed() > SHORTEST_RUN);
            if let Some(block) = self.last.map(|last| last.number.to()).or(self.first_block)
                && has_run
                && let Ok((resumed, _)) = Box::pin(self.open(Some(block))).await
                // A recovery may have undone blocks that it has given.
                && self.shared.data.recovery() == self.recovery
            {
                question = resumed;
            } else {
                return reason;
            }
        }
    }

    async fn pass_on(&mut self, mut question: Question, sink: &Sink) -> String {
        let mut taken = 0;
        loop {
            let mut next = question.next().now_or_never();
            if taken > 0 && (next.is_none() || taken == TAKEN_AT_ONCE) {
                question.note_taken(std::mem::take(&mut taken));
            }
            if next.is_none() {
                next = Some(question.next().await);
            }
            match next.flatten() {
                Some(Told::Pushed { message }) if !self.is_new(&message) => {}
                Some(Told::Pushed { message }) => match json_of(message) {
                    Ok(message) => sink.send(message).await,
                    Err(error) => return error.message().into(),
                },
                Some(Told::Ended { reason }) => return reason,
                _ => {
                    return "the rpc node behind this subscription has gone; subscribe again"
                        .into();
                }
            }
            taken += 1;
        }
    }

    /// Whether a message is past the last, which it then becomes.
    fn is_new(&mut self, message: &str) -> bool {
        let Some(place) = self.first_block.and_then(|_| serde_json::from_str(message).ok()) else {
            return true;
        };
        let is_new = self.last < Some(place);
        self.last = if is_new { Some(place) } else { self.last };
        is_new
    }
}
