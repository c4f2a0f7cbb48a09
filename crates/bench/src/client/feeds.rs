//! What the clients listen to all through a run: outcomes, Harrowgate's head, and statements.

use std::{
    sync::{Arc, mpsc::Sender},
    time::Duration,
};

use alloy_primitives::{Address, U64};
use futures::{StreamExt, stream};
use jsonrpsee::{
    core::client::{Error as WsError, SubscriptionClientT},
    rpc_params,
    types::error::INVALID_PARAMS_CODE,
    ws_client::WsClientBuilder,
};
use kestrel_protocol::TxHash;
use serde::Deserialize;
use serde_json::json;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    Api, UpdateReply,
    harrowgate::Head,
    outcomes::{Message, Outcomes, Refusal},
    readiness::{Checks, Readiness},
    sites, statements,
};
use crate::history::{BankId, BlockReport, FirstResult, HeadRead, History, Time};

/// How many rpc nodes are listened to, and compared, at once.
const LISTENERS: usize = 3;
/// The same for each of several generators.
const SHARE_LISTENERS: usize = 2;
/// A listener moves on when its node is this far behind Harrowgate.
const LAG_LIMIT: Duration = Duration::from_secs(2);
/// While no listener gets the next block, that limit doubles up to this.
const LONGEST_LAG: Duration = Duration::from_secs(8);
const POLL_GAP: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
/// The time to a `result` is taken from one wallet in so many, and from at most so many in all.
const RESULT_SAMPLE: (usize, usize) = (16, 4_096);
const MAX_MESSAGE_BYTES: u32 = 256 << 20;
const MAX_QUEUED_MESSAGES: usize = 1 << 18;

#[derive(Deserialize)]
struct Ran {
    hash: TxHash,
    result: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Expired {
    hash: TxHash,
    final_by: Option<U64>,
}

pub enum News {
    Finalized {
        seen: Time,
        outcomes: Box<Outcomes>,
    },
    Report(BlockReport),
    Refusing {
        seen: Time,
        refusal: Refusal,
    },
    Ran {
        hash: TxHash,
        result: FirstResult,
    },
    Expired {
        seen: Time,
        hash: TxHash,
        final_by_ms: Option<u64>,
    },
    Head(HeadRead),
    Updates {
        bank: BankId,
        seen: Time,
        updates: Vec<UpdateReply>,
    },
    /// Every statement has been delivered up to this time.
    StatementsReach(Time),
    Trouble(String),
}

#[derive(Clone)]
struct Listener {
    api: Api,
    news: Sender<News>,
    /// The highest block that any node has reported.
    reported: watch::Sender<u64>,
    /// Harrowgate's head.
    committed: watch::Sender<u64>,
    /// Changes whenever some node reports a block.
    ask_head: watch::Sender<()>,
    readiness: Arc<Readiness>,
    /// The wallets whose results it listens for. Only the first listener has any.
    sampled: Vec<Address>,
    has_time_limit: bool,
    /// The first and last address of its senders, if other generators have the rest.
    senders: Option<[Address; 2]>,
}

/// Listens from the opening books on, until the tasks are dropped.
pub fn listen(
    api: &Api,
    history: &History,
    news: Sender<News>,
    senders: Option<[Address; 2]>,
) -> JoinSet<()> {
    let History { opening, wallets, .. } = history;
    let step = RESULT_SAMPLE.0.max(wallets.len().div_ceil(RESULT_SAMPLE.1));
    // The busiest wallet is the first, and would outweigh the others.
    let mut sampled = Vec::from_iter(wallets.iter().copied().skip(1).step_by(step));
    let listener = Listener {
        api: api.clone(),
        news,
        reported: watch::Sender::new(opening.number),
        committed: watch::Sender::new(opening.number),
        ask_head: watch::Sender::new(()),
        readiness: api.rpc.readiness().into(),
        sampled: Vec::new(),
        has_time_limit: history.setting.time_limit.is_some(),
        senders,
    };
    let mut tasks = JoinSet::new();
    let nodes = api.rpc.count();
    let listeners = nodes.min(if senders.is_some() { SHARE_LISTENERS } else { LISTENERS });
    if nodes > listeners {
        let readiness = listener.readiness.clone();
        tasks.spawn(async move { readiness.watch(Checks::ADVISED, drop).await });
    }
    for nodes in sites::deal(&sites::of_rpc_nodes(&api.cluster), listeners) {
        let listener = Listener { sampled: std::mem::take(&mut sampled), ..listener.clone() };
        tasks.spawn(listener.outcomes(nodes));
    }
    for replica in 0..api.ledger.count() {
        tasks.spawn(listener.clone().heads(replica));
    }
    let lines = opening.banks.iter().map(|(line, _)| *line).collect();
    tasks.spawn(statements::follow(api.clone(), lines, listener.news));
    tasks
}

impl Listener {
    fn tell(&self, news: News) {
        // This fails only when the run is over.
        self.news.send(news).ok();
    }

    /// Takes turns at its own nodes.
    async fn outcomes(self, nodes: Vec<usize>) {
        let (mut next, mut patience) = (*self.reported.borrow() + 1, LAG_LIMIT);
        for &node in nodes.iter().cycle() {
            // After a long absence, comparing the last few blocks is enough.
            next = next.max(self.reported.borrow().saturating_sub(8));
            let asked_from = next;
            let ended = tokio::select! {
                biased;
                () = self.until_another_is_fitter(node, &nodes) => Ok("it failed /ready"),
                ended = self.outcomes_from(node, &mut next, patience) => ended,
            };
            let why = match ended {
                Ok(why) => why.to_owned(),
                Err(error) => error.to_string(),
            };
            // A large block that has left the nodes' memory may take every one of them longer.
            let is_stuck = next == asked_from && *self.reported.borrow() < next;
            patience = if is_stuck { LONGEST_LAG.min(2 * patience) } else { LAG_LIMIT };
            if next == asked_from {
                // A node that started on an empty disk may have no old block for a long time.
                next = next.max(*self.reported.borrow() + 1);
            }
            self.tell(News::Trouble(format!("left an rpc node's subscription: {why}")));
            sleep(POLL_GAP * 2).await;
        }
    }

    async fn outcomes_from(
        &self,
        node: usize,
        next: &mut u64,
        patience: Duration,
    ) -> Result<&'static str, WsError> {
        let client = WsClientBuilder::new()
            .connection_timeout(POLL_TIMEOUT)
            .request_timeout(POLL_TIMEOUT)
            .max_response_size(MAX_MESSAGE_BYTES)
            .max_buffer_capacity_per_subscription(MAX_QUEUED_MESSAGES)
            .with_custom_cert_store(self.api.tls.clone())
            .build(self.api.rpc.ws_url(node));
        let client = timeout(POLL_TIMEOUT, client).await.map_err(|_| WsError::RequestTimeout)??;
        let (subscribe, end) = ("kestrel_subscribe", "kestrel_unsubscribe");
        let outcomes = |options| {
            client.subscribe::<Message, _>(subscribe, rpc_params!["outcomes", options], end)
        };
        let everybodys = json!({"from": U64::from(*next), "early": true});
        let mut own = everybodys.clone();
        if let Some(range) = self.senders {
            own["senders"] = json!([range]);
        }
        let mut blocks = match outcomes(own).await {
            // Release 0.5.0 has no filter. This can go when the bench no longer drives that release.
            Err(WsError::Call(error))
                if self.senders.is_some() && error.code() == INVALID_PARAMS_CODE =>
            {
                outcomes(everybodys).await?
            }
            subscribed => subscribed?,
        };
        let params = rpc_params!["transactionStatus", json!({"statuses": ["refusing"]})];
        let mut refusals = client.subscribe::<Refusal, _>(subscribe, params, end).await?;
        let mut results = stream::pending().boxed();
        if !self.sampled.is_empty() {
            // A node that lags can go straight to `proposed`.
            let filter = json!({"senders": self.sampled, "statuses": ["accepted", "proposed"]});
            let params = rpc_params!["transactionStatus", filter];
            results = client.subscribe::<Ran, _>(subscribe, params, end).await?.boxed();
        }
        let mut expiries = stream::pending().boxed();
        if self.has_time_limit {
            let params = rpc_params!["transactionStatus", json!({"statuses": ["expired"]})];
            expiries = client.subscribe::<Expired, _>(subscribe, params, end).await?.boxed();
        }
        let (mut lagging, mut proposed) = (Box::pin(self.lags(*next, patience)), None);
        loop {
            tokio::select! {
                block = blocks.next() => {
                    let Some(message) = block.transpose()? else { return Ok("it ended") };
                    if message.proposed.is_some() {
                        proposed = message.proposed;
                        continue;
                    }
                    let Some(outcomes) = message.complete(proposed.take()).map(Box::new) else {
                        return Ok("it sent only part of a block");
                    };
                    if outcomes.number != U64::from(*next) {
                        return Ok("it sent a block out of turn");
                    }
                    self.finalized(self.api.rpc.url(node), outcomes);
                    *next += 1;
                    lagging = Box::pin(self.lags(*next, patience));
                }
                refusal = refusals.next() => {
                    let Some(refusal) = refusal.transpose()? else { return Ok("it ended") };
                    self.tell(News::Refusing { seen: self.api.clock.now(), refusal });
                }
                ran = results.next() => {
                    let Some(Ran { hash, result }) = ran.transpose()? else { return Ok("it ended") };
                    let Some(has_reverted) = result.map(|it| it != "success") else { continue };
                    let result = FirstResult { seen: self.api.clock.now(), has_reverted };
                    self.tell(News::Ran { hash, result });
                }
                expired = expiries.next() => {
                    let Some(Expired { hash, final_by }) = expired.transpose()? else { return Ok("it ended") };
                    let (seen, final_by_ms) = (self.api.clock.now(), final_by.map(|ms| ms.to()));
                    self.tell(News::Expired { seen, hash, final_by_ms });
                }
                () = &mut lagging => return Ok("it fell behind Harrowgate"),
            }
        }
    }

    async fn until_another_is_fitter(&self, node: usize, others: &[usize]) {
        let may_use = |node| self.readiness.may_use(node);
        while may_use(node) || !others.iter().copied().any(may_use) {
            sleep(POLL_GAP / 2).await;
        }
    }

    async fn lags(&self, next: u64, patience: Duration) {
        self.committed.subscribe().wait_for(|&head| head >= next).await.ok();
        sleep(patience).await;
    }

    fn finalized(&self, node: &str, outcomes: Box<Outcomes>) {
        let (seen, number, hash) = (self.api.clock.now(), outcomes.number.to(), outcomes.hash);
        // If Harrowgate does not have this block yet, the next read will show it.
        self.ask_head.send_replace(());
        let (digest, is_filtered) = (Some(outcomes.digest()), outcomes.transaction_count.is_some());
        self.reported.send_if_modified(|highest| {
            let first = number > *highest;
            if first {
                *highest = number;
                self.tell(News::Finalized { seen, outcomes });
            }
            first
        });
        let node = node.to_owned();
        self.tell(News::Report(BlockReport {
            node,
            seen,
            number,
            hash,
            outcomes: digest,
            is_filtered,
        }));
    }

    /// Each replica has a reader of its own, so that a silent one delays no other's answer.
    async fn heads(self, replica: usize) {
        let (token, params) = (Some(self.api.cluster.operator_token.as_str()), [json!([{}])]);
        let mut wanted = self.ask_head.subscribe();
        loop {
            let asked = self.api.clock.now();
            let call = ("harrowgate_getHead", &params[..]);
            let head = self.api.ledger.ask(replica, token, call, HEAD_TIMEOUT).await;
            if let Ok([Some(Head { number, hash })]) = head.as_deref() {
                let (answered, number, hash) = (self.api.clock.now(), *number, *hash);
                self.tell(News::Head(HeadRead { asked, answered, number, hash }));
                self.committed.send_modify(|highest| *highest = number.max(*highest));
            } else {
                self.tell(News::Trouble("a ledger replica did not give its head".into()));
            }
            timeout(POLL_GAP, wanted.changed()).await.ok();
        }
    }
}
