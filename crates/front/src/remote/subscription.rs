//! A subscription that a front passes on.
//!
//! One that follows blocks has the same messages at every rpc node. So when its node goes or lags,
//! another starts at the block that it had got to, and its client notices nothing. One to transfers goes
//! on from its last cursor. One to statuses ends instead, since a node that lags would take back what reads have shown.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::U64;
use futures::FutureExt;
use jsonrpsee::types::Params;
use kestrel_admission::{
    Request,
    jsonrpc::{self, Answer, Push, Sink},
};
use kestrel_rpc_types::{
    methods::{STATUS_SUBSCRIPTION, TRANSFERS_SUBSCRIPTION},
    wire::{Told, Topic, json_of},
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    Shared,
    offers::Offered,
    reading::{is_unavailable, no_rpc_node},
    session::{Lag, Question, Session},
};

/// It says what it has taken whenever it has no more, or after this many messages.
const TAKEN_AT_ONCE: usize = 256;
/// One that fails again this soon after it was resumed, at the same block, is stuck.
const SHORTEST_RUN: Duration = Duration::from_secs(1);
/// The other nodes may be behind or full for a moment, above all when one has just failed. So one that is
/// stuck ends only after this long, and after this many tries.
const STUCK_TIME: Duration = Duration::from_secs(10);
const STUCK_TRIES: u32 = 4;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// No budget at the front counts the parameters, so longer ones are not kept for resuming.
const KEPT_PARAMS_BYTES: usize = 4 << 10;
const GONE: &str = "the rpc node behind this subscription has gone; subscribe again";
const LAGS: &str = "the rpc node behind this subscription lags; subscribe again";

struct Subscription {
    shared: Arc<Shared>,
    request: Request,
    method: String,
    params: Option<String>,
    recovery: u64,
    is_to_statuses: bool,
    is_to_transfers: bool,
    /// It has had every message of the blocks before this. `None` if it cannot be resumed.
    first_block: Option<u64>,
    last: Option<Place>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct PageEnd {
    end_cursor: String,
    through_block: U64,
}

/// A subscription that has left its node, and has not got going at another.
struct Stuck {
    block: u64,
    since: Instant,
    tries: u32,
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
    request: Request,
    method: String,
    params: Option<String>,
) -> Answer<Push> {
    let recovery = shared.data.recovery();
    let kind = Params::new(params.as_deref()).sequence().next::<String>().unwrap_or_default();
    let mut new = Subscription {
        shared,
        request,
        method,
        params,
        recovery,
        is_to_statuses: kind == STATUS_SUBSCRIPTION,
        is_to_transfers: kind == TRANSFERS_SUBSCRIPTION,
        first_block: None,
        last: None,
    };
    let (question, first_block) = new.open(None).await?;
    let is_kept = new.params.take_if(|it| it.len() > KEPT_PARAMS_BYTES).is_none();
    new.first_block = first_block.filter(|_| is_kept);
    Ok(jsonrpc::push(async |sink| Err(new.run(question, sink).await)))
}

impl Subscription {
    async fn open(&self, resume_at: Option<u64>) -> Answer<(Question, Option<u64>)> {
        let (method, params) = (self.method.clone(), self.params.clone());
        let (takes_pieces, takes_offers) = (true, true);
        let topic =
            &Arc::new(Topic::Subscribe { method, params, resume_at, takes_pieces, takes_offers });
        let open = |session: Arc<Session>| async move {
            let mut question = session.ask(&self.request, topic.clone()).await;
            let Told::Subscribed { first_block } = question.next().await? else { return None };
            Some((first_block.map(|it| (question, it)).map_err(Into::into), session))
        };
        let opened = self
            .shared
            .ask_until_told(None, self.request.connection_id(), open, is_unavailable)
            .await;
        opened.ok_or_else(no_rpc_node)?
    }

    /// Returns why it has ended.
    async fn run(mut self, mut question: Question, sink: Sink) -> String {
        let mut stuck = None::<Stuck>;
        loop {
            let resumed_at = Instant::now();
            let least = if self.is_to_statuses { Lag::BehindFront } else { Lag::BehindOthers };
            let (lagging, leaves_lag) = (
                question.session.until_lagging(least),
                self.is_to_statuses || self.is_to_transfers || self.first_block.is_some(),
            );
            let reason = tokio::select! {
                biased;
                () = lagging, if leaves_lag => LAGS.into(),
                reason = self.pass_on(question, &sink) => reason,
            };
            let Some(block) = self.last.map(|last| last.number.to()).max(self.first_block) else {
                return reason;
            };
            stuck.take_if(|it| it.block < block || resumed_at.elapsed() > SHORTEST_RUN);
            let stuck = stuck.get_or_insert(Stuck { block, since: Instant::now(), tries: 0 });
            match Box::pin(self.resume(stuck)).await {
                Some(resumed) => question = resumed,
                None => return reason,
            }
        }
    }

    async fn resume(&self, stuck: &mut Stuck) -> Option<Question> {
        loop {
            if stuck.tries > 0 {
                // A client of a front that reaches no node had better go elsewhere at once.
                let is_cut_off = self.shared.nodes.read().all().next().is_none();
                if is_cut_off || (stuck.tries >= STUCK_TRIES && stuck.since.elapsed() > STUCK_TIME)
                {
                    return None;
                }
                sleep(TRY_AGAIN_AFTER).await;
            }
            stuck.tries += 1;
            let opened = self.open(Some(stuck.block)).await;
            // A recovery may have undone blocks that it has given.
            (self.shared.data.recovery() == self.recovery).then_some(())?;
            if let Ok((question, _)) = opened {
                return Some(question);
            }
        }
    }

    async fn pass_on(&mut self, mut question: Question, sink: &Sink) -> String {
        let (mut taken, mut pieces, mut offered) = (0, Vec::new(), None);
        loop {
            let mut next = question.next().now_or_never();
            if taken > 0 && (next.is_none() || taken == TAKEN_AT_ONCE) {
                question.note_taken(std::mem::take(&mut taken));
            }
            if next.is_none() {
                next = Some(question.next().await);
            }
            match next.flatten() {
                Some(Told::Piece { text }) => pieces.extend_from_slice(&text),
                Some(Told::Offered { hash }) => {
                    offered = Some(self.shared.offers.find(hash).await);
                    if matches!(offered, Some(Offered::Here(_))) {
                        question.note_taken(std::mem::take(&mut taken));
                        question.decline();
                        continue;
                    }
                }
                Some(Told::Pushed { mut message }) => {
                    if !pieces.is_empty() {
                        message =
                            String::from_utf8(std::mem::take(&mut pieces)).unwrap_or_default();
                    }
                    match offered.take() {
                        Some(Offered::Here(shared)) => message = String::from(&*shared),
                        Some(Offered::Wanted(others)) => {
                            others.send_replace(Some(Arc::from(message.as_str())));
                        }
                        None => {}
                    }
                    if let Err(error) = self.send_if_new(message, sink).await {
                        return error.message().into();
                    }
                }
                Some(Told::Passed { number }) => {
                    self.first_block = self.first_block.and(Some(number + 1))
                }
                Some(Told::Ended { reason }) => return reason,
                _ => return GONE.into(),
            }
            taken += 1;
        }
    }

    /// If it is dropped before it returns, the message is neither sent nor counted as sent.
    async fn send_if_new(&mut self, message: String, sink: &Sink) -> Answer<()> {
        if self.is_to_transfers {
            let end = serde_json::from_str(&message).ok();
            sink.send(json_of(message)?).await;
            self.first_block = end.and_then(|end| self.move_cursor(end));
            return Ok(());
        }
        let place = self.first_block.and_then(|_| serde_json::from_str(&message).ok());
        if place.is_none() || self.last < place {
            sink.send(json_of(message)?).await;
            self.last = place.or(self.last);
        }
        Ok(())
    }

    /// Makes the parameters ask for what follows a page, and gives that page's last block.
    fn move_cursor(&mut self, PageEnd { end_cursor, through_block }: PageEnd) -> Option<u64> {
        let mut params: Value = serde_json::from_str(self.params.as_ref()?).ok()?;
        params.get_mut(1)?.as_object_mut()?.insert("cursor".into(), json!(end_cursor));
        self.params = Some(params.to_string());
        Some(through_block.to())
    }
}
