//! An rpc node's end of its sessions with front nodes.

mod answering;
mod brief;
mod exchange;

use std::{
    collections::HashMap,
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, Stream, StreamExt};
use kestrel_admission::{
    Budget, Clients, Recent, Request, Turnstile,
    jsonrpc::{RelayedConnection, reply_budget},
};
use kestrel_front::outlast_stalls;
use kestrel_net::{CallError, Caller, Replies};
use kestrel_node::{Health, Node};
use kestrel_rpc_types::{
    backend::Backend,
    limits::BEGINNING_TIME,
    wire::{Ask, Asked, Condition, Fitness, FromFront, ToFront, Topic, gather},
};
use kestrel_view::{load::Peers, parts::Parts, sync::Freshness};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use self::{
    brief::{BriefReads, is_brief},
    exchange::{Exchanges, Queued},
};
use crate::local::Local;

/// A session remembers what at least this many of its latest connections have used.
const CONNECTIONS: usize = 4_096;
/// A front has a share of the chain's room for this long after its last send.
const SENDING_LASTS: Duration = Duration::from_millis(500);
/// How often a drain looks whether fronts still have their clients' work here, and for how long.
const DRAIN_POLL: Duration = Duration::from_millis(100);
const LONGEST_DRAIN: Duration = Duration::from_secs(10);

struct Server {
    backend: Arc<Local>,
    health: Health,
    clients: Clients,
    keeps_past_state: bool,
    keeps_wallet_index: bool,
    /// What fronts have yet to take. They count a result only once it is whole, so this bounds them too.
    replies: Budget,
    /// A front cannot tell that this node is short of CPU, until it turns some of its payments away.
    beginnings: Turnstile,
    /// When each front last said that it had sends.
    sending: Mutex<HashMap<Arc<str>, Instant>>,
    /// Each read, send or subscription that is being served has a clone.
    serving: Arc<()>,
}

/// Answers front nodes from now on.
pub fn serve(node: &Node, backend: Arc<Local>) {
    let server = Arc::new(Server {
        backend,
        health: node.health.clone(),
        clients: node.clients.clone(),
        keeps_past_state: node.keeps_past_state,
        keeps_wallet_index: node.keeps_wallet_index,
        replies: reply_budget("fronts_replies", &node.limits),
        beginnings: Turnstile::new("new_payments", BEGINNING_TIME),
        sending: Mutex::default(),
        serving: Arc::default(),
    });
    node.net.spawn(outlast_stalls(server.backend.clone(), server.beginnings.clone()));
    let serving = Arc::downgrade(&server.serving);
    node.net.spawn(node.health.drain().hand_over("its fronts to leave", async move {
        let left = async {
            while serving.strong_count() > 1 {
                sleep(DRAIN_POLL).await;
            }
        };
        timeout(LONGEST_DRAIN, left).await.ok();
    }));
    node.net.handle_duplex(move |front: Caller, messages| {
        ready(Ok(server.clone().session(front.name, messages)))
    });
}

impl Server {
    fn session(
        self: Arc<Self>,
        front: Arc<str>,
        messages: Replies<FromFront>,
    ) -> impl Stream<Item = Result<ToFront, CallError>> {
        let (outbox, replies) = mpsc::unbounded_channel();
        let Parts { sync, blocks, .. } = self.backend.parts.clone();
        let exchanges = Exchanges::new(outbox);
        let replies = gather(replies, |(it, _): &Queued| it.told.bytes(), exchanges.counter());
        let listening =
            AbortOnDropHandle::new(tokio::spawn(self.listen(front, messages, exchanges)));
        replies.map(move |items| {
            let _listening = &listening;
            let items = items.into_iter().map(|(replied, _turn)| replied).collect();
            let recovery = sync.data.recovery();
            // A front must not keep an undone head under the new number.
            let is_uncompared = sync.has_uncompared_recovery() && sync.data.recovery() == recovery;
            let (head, shown) = match is_uncompared {
                true => Default::default(),
                false => (blocks.head_number(), sync.marks.at_most()),
            };
            Ok(ToFront { generation: sync.generation, recovery, head, shown, items })
        })
    }

    async fn listen(
        self: Arc<Self>,
        front: Arc<str>,
        mut messages: Replies<FromFront>,
        exchanges: Exchanges,
    ) {
        let mut connections = Recent::<u64, RelayedConnection, CONNECTIONS>::default();
        let mut brief_reads = BriefReads::new(self.backend.head_check.clone());
        let sync = &self.backend.parts.sync;
        while let Some(Ok(FromFront { appended, floor, items })) = messages.next().await {
            appended.inspect(|end| sync.progress.heard_of_log(*end, Instant::now()));
            let is_reached = floor.is_reached_by(&sync.marks.at_least());
            let floor = (!is_reached).then(|| Arc::new(floor));
            for Asked { id, ask } in items {
                match ask {
                    Ask::Open { client, connection: number, topic, batch_age, viewer } => {
                        let open = || RelayedConnection::new(&self.clients, &self.replies);
                        let mut connection = connections.get_or_insert_with(number, open);
                        if connection.is_closed() {
                            connection = open();
                            connections.insert(number, connection.clone());
                        }
                        let mut caller = connection.caller(client);
                        caller.viewer = viewer;
                        let Some((exchange, ended)) = exchanges.open(id, caller.clone()) else {
                            continue;
                        };
                        let began = batch_age.and_then(|age| Instant::now().checked_sub(age));
                        let topic = Arc::into_inner(topic).expect("it has only been decoded");
                        let is_read = matches!(topic, Topic::Read { .. } | Topic::Subscribe { .. });
                        let question = answering::Question {
                            server: self.clone(),
                            front: front.clone(),
                            connection,
                            floor: floor.clone().filter(|_| topic.may_be_provisional()),
                            request: Request::new(caller, began.map(Into::into)),
                            exchange,
                        };
                        match is_brief(&topic) {
                            true => brief_reads.add(question, topic, ended),
                            false => start(question.answer(topic, ended), is_read),
                        }
                    }
                    Ask::Took { count } => exchanges.note_taken(id, count),
                    Ask::Decline => exchanges.note_declined(id),
                    Ask::End { has_reached_client } => exchanges.end(id, has_reached_client),
                }
            }
            brief_reads.start();
        }
    }

    fn condition(&self, front: &Arc<str>, is_sending: bool) -> Condition {
        let others = {
            let mut sending = self.sending.lock();
            sending.extend(is_sending.then(|| (front.clone(), Instant::now())));
            sending.retain(|_, at| at.elapsed() < SENDING_LASTS);
            sending.keys().filter(|name| *name != front).count()
        };
        Condition {
            fitness: self.fitness(),
            room: self.backend.room().map(|room| room.div_ceil(others + 1)).map_err(Into::into),
            head: self.backend.parts.blocks.head_number(),
            shown: self.backend.parts.sync.marks.at_least(),
            committed_end: self.backend.committed_end(),
            hears_log: self.backend.parts.sync.progress.log_reachable(Instant::now()),
            misses_log: self.backend.parts.sync.progress.misses_log(Instant::now()),
            keeps_past_state: self.keeps_past_state,
            keeps_wallet_index: self.keeps_wallet_index,
            params: self.backend.params(),
            harrowgate_ms: Some(self.backend.harrowgate_ms()),
        }
    }

    fn fitness(&self) -> Fitness {
        let parts = &self.backend.parts;
        match parts.sync.freshness() {
            Freshness::MissedRecovery => Fitness::MissedRecovery,
            _ if parts.sync.is_stranded() => Fitness::Stranded,
            Freshness::Behind => Fitness::Behind,
            _ if !self.health.is_in_service() => Fitness::Leaving,
            Freshness::Unsure => Fitness::Unsure,
            Freshness::Current if parts.load.peers() == Peers::KeepUp => Fitness::Strained,
            Freshness::Current => Fitness::Fit,
        }
    }
}

/// A read may compute for long, and then gets a task. Anything else begins here, which keeps a batch's
/// sends in order, and mostly ends here too.
fn start(answering: impl Future<Output = ()> + Send + 'static, may_take_long: bool) {
    let mut answering = Box::pin(answering);
    if may_take_long || (&mut answering).now_or_never().is_none() {
        tokio::spawn(answering);
    }
}
