//! The backend of a front node, which asks rpc nodes.

mod gathered;
mod generations;
mod log_contact;
mod nodes;
mod offers;
mod reading;
mod relay;
mod session;
mod shown;
mod subscription;
mod upkeep;

use std::{
    borrow::Cow,
    collections::BTreeMap,
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Params, Push},
};
use kestrel_net::Net;
use kestrel_node::{Health, Node, data_dir::DataIdentity};
use kestrel_protocol::{Position, TxHash};
use kestrel_rpc_types::{
    answers::{answer, sync_progress},
    backend::{Answers, Backend, Counted, Unfinished},
    case::{Case, Step, Verdict},
    methods::{POLL, lives_at},
    wire::{Fitness, Told, Topic},
};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::watch,
    time::{sleep, timeout, timeout_at},
};

pub use self::relay::Relay;
use self::{
    gathered::GatheredReads,
    generations::Generations,
    nodes::{Nodes, RpcNode},
    reading::SharedResults,
    session::{Question, Session},
    shown::ShownSoFar,
};

/// How many nodes a question is put to, one after another, before it fails.
const ATTEMPTS: usize = 4;
const CHECK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// A judge stops this long and a round trip before a deadline, so that what it has found is in time.
const RETURN_TIME: Duration = Duration::from_millis(50);

pub struct Remote(Arc<Shared>);

struct Shared {
    net: Net,
    health: Health,
    data: DataIdentity,
    genesis_params: Arc<kestrel_protocol::Params>,
    nodes: RwLock<Nodes>,
    shared_results: SharedResults,
    offers: offers::Offers,
    gathered_reads: GatheredReads,
    /// Each node's head and its end in the log, and the newest of those.
    heads: Mutex<BTreeMap<String, (u64, Position)>>,
    head: watch::Sender<(u64, Position)>,
    shown: Arc<ShownSoFar>,
    has_checked_head: AtomicBool,
    generations: Generations,
    is_stranded: watch::Sender<bool>,
    log_contact: Mutex<log_contact::LogContact>,
    /// The end of the latest append.
    appended: Arc<AtomicU64>,
    judged_at: Mutex<Option<Instant>>,
    /// When a send was last shed, and the distance to the log.
    shed: Mutex<Option<(Instant, Duration)>>,
}

impl Remote {
    pub fn new(node: &Node) -> Self {
        Self(Arc::new_cyclic(|shared| Shared {
            net: node.net.clone(),
            health: node.health.clone(),
            data: node.data.clone(),
            genesis_params: node.genesis.params.clone().into(),
            nodes: RwLock::default(),
            shared_results: SharedResults::default(),
            offers: Default::default(),
            gathered_reads: GatheredReads::spawn(shared),
            heads: Mutex::default(),
            head: watch::Sender::default(),
            shown: ShownSoFar::new(node.data.clone()).into(),
            has_checked_head: false.into(),
            generations: Generations::load(node),
            is_stranded: watch::Sender::new(true),
            log_contact: log_contact::LogContact::new(Instant::now()).into(),
            appended: Arc::default(),
            judged_at: Mutex::default(),
            shed: Mutex::default(),
        }))
    }

    /// Keeps in touch with the rpc nodes. Once they show that the chain was restored, it has the node
    /// start over, as a follower does.
    pub async fn run(&self) -> anyhow::Result<()> {
        let Self(shared) = self;
        tokio::select! {
            never = shared.keep_sessions() => never,
            never = shared.watch_log() => never,
            never = shared.report() => never,
            left = shared.generations.until_replaced(|it| shared.data.leave_for(it)) => left?,
        }
        std::future::pending().await
    }

    /// Returns once it has heard of every block that it can have shown before it started.
    pub async fn until_current(&self) {
        loop {
            let request = Request::default();
            let head = self.read(&request, "eth_blockNumber", vec![Params::new(None)]).await;
            if head[0].is_ok() && !request.is_stale() {
                return self.0.has_checked_head.store(true, SeqCst);
            }
            sleep(CHECK_AGAIN_AFTER).await;
        }
    }
}

impl Shared {
    /// Tries `first` if there is one, and then whichever node `key` picks by then.
    async fn with_failover<T, Attempt: Future<Output = Option<T>>>(
        &self,
        mut first: Option<Arc<Session>>,
        key: u64,
        attempt: impl Fn(Arc<Session>) -> Attempt,
    ) -> Option<T> {
        for _ in 0..ATTEMPTS {
            let session = first.take().or_else(|| self.nodes.read().pick(key).cloned())?;
            if let Some(answer) = attempt(session).await {
                return Some(answer);
            }
            metrics::counter!("kestrel_front_unanswered_total").increment(1);
        }
        None
    }

    /// The nodes to try, one after another, for a question that `asked` could not answer.
    fn others(
        &self,
        asked: &Session,
        began: Instant,
    ) -> impl Iterator<Item = Arc<Session>> + use<'_> {
        let mut tried = vec![asked.name.clone()];
        std::iter::from_fn(move || {
            self.nodes.read().another(&tried, began).inspect(|it| tried.push(it.name.clone()))
        })
    }

    async fn ask(&self, request: &Request, key: u64, topic: Topic) -> Option<(Told, Question)> {
        let topic = &Arc::new(topic);
        self.with_failover(None, key, |session| ask_at(session, request, topic.clone())).await
    }

    /// The node of the filter that a call names.
    fn owner(&self, method: &str, call: &jsonrpsee::types::Params) -> Option<Arc<Session>> {
        let (lives_at, nodes) = (lives_at(method, call)?, self.nodes.read());
        nodes.all().map(|node| &node.session).find(|it| lives_at(&it.name)).cloned()
    }

    /// Returns the questions that count any of the cases. With no answer, they stay as they were.
    ///
    /// Every front gives a sender to the same node, so a resend would meet the same doubt. What that
    /// node cannot tell is therefore put to the others.
    async fn judge(
        &self,
        request: &Request,
        step: Step,
        mut cases: Vec<&mut Case>,
        within: Duration,
    ) -> Vec<Question> {
        let (began, mut counting, mut others) = (Instant::now(), Vec::new(), None);
        let mut copies = Vec::from_iter(cases.iter().map(|case| Case::clone(case)));
        // The first step leaves its doubts to the next.
        let first = if matches!(step, Step::Admit { .. }) {
            std::mem::take(&mut copies)
        } else {
            copies.clone()
        };
        let mut answer =
            self.ask(request, key_of(cases[0]), Topic::Judge { step, cases: first, within }).await;
        while let Some((Told::Judged { rulings }, question)) = answer {
            cases.iter_mut().zip(rulings).for_each(|(case, ruling)| ruling.apply(case));
            let others = others.get_or_insert_with(|| self.others(&question.session, began));
            counting.extend(question.is_open().then_some(question));
            let judged = cases.into_iter().zip(copies);
            (cases, copies) = judged.filter(|(case, _)| case.verdict == Verdict::InDoubt).unzip();
            if cases.is_empty() {
                break;
            }
            let Some(another) = others.next() else { break };
            // The cases that have passed need the rest of the time for their append.
            let within = within.saturating_sub(began.elapsed()) / 2;
            let topic = Topic::Judge { step, cases: copies.clone(), within };
            answer = timeout(within, ask_at(another, request, topic.into())).await.ok().flatten();
        }
        counting
    }
}

async fn ask_at(
    session: Arc<Session>,
    request: &Request,
    topic: Arc<Topic>,
) -> Option<(Told, Question)> {
    let mut question = session.ask(request, topic).await;
    Some((question.next().await?, question))
}

/// Sends are dealt out by their senders, so that one node counts what each sender has on its way.
fn key_of(case: &Case) -> u64 {
    u64::from_le_bytes(*case.tx.record.sender.first_chunk().expect("an address has 20 bytes"))
}

fn text_of(params: &jsonrpsee::types::Params) -> Option<String> {
    params.as_str().map(Into::into)
}

impl Backend for Remote {
    fn read(
        &self,
        request: &Request,
        method: &str,
        calls: Vec<jsonrpsee::types::Params>,
    ) -> Answers {
        let shared = self.0.clone();
        // Balancers ask this of the front itself.
        if method == "eth_syncing" && !shared.health.is_in_service() {
            let head = shared.head.borrow().0;
            return ready(vec![answer(Ok(sync_progress([head; 3]))); calls.len()]).boxed();
        }
        if let Some(place) = GatheredReads::place_of(request, method, &calls) {
            let (request, call) = (request.clone(), text_of(&calls[0]));
            return Box::pin(async move {
                vec![shared.gathered_reads.read(&request, place, call).await]
            });
        }
        let (owner, count) =
            (calls.first().and_then(|call| shared.owner(method, call)), calls.len());
        let calls = calls.iter().map(text_of).collect();
        let topic = Topic::Read { method: method.into(), calls, takes_long_group: true };
        let request = request.clone();
        Box::pin(async move { shared.read(&request, topic, count, owner).await })
    }

    fn note_withheld(&self, poll: &Params) {
        // If its session has ended, the node has ended the filter by itself.
        if let Some(owner) = self.0.owner(POLL, poll) {
            owner.ask_at_once(&Request::default(), Topic::Withheld { poll: text_of(poll) }.into());
        }
    }

    fn subscribe(
        &self,
        request: &Request,
        method: &str,
        params: Params,
    ) -> BoxFuture<'static, Answer<Push>> {
        subscription::start(
            self.0.clone(),
            request.for_subscription(),
            method.into(),
            text_of(&params),
        )
        .boxed()
    }

    fn name_trusted_head<'a>(&'a self, request: &'a Request) -> BoxFuture<'a, Option<u64>> {
        Box::pin(async {
            request.mark_stale();
            let recovery = self.0.data.recovery();
            let number =
                match self.0.ask(request, request.connection_id(), Topic::TrustedHead).await {
                    Some((Told::TrustedHead { number }, _)) => number,
                    _ => Some(self.0.shown.head()).filter(|shown| *shown > 0)?,
                };
            self.0.shown.raise(recovery, number, None)
        })
    }

    fn head_after(&self, number: u64) -> BoxFuture<'_, (u64, Position)> {
        Box::pin(async move {
            *self
                .0
                .head
                .subscribe()
                .wait_for(|head| head.0 != number)
                .await
                .expect("`self` holds the sender")
        })
    }

    fn find_unfinished<'a>(
        &'a self,
        request: &'a Request,
        hash: TxHash,
    ) -> BoxFuture<'a, Option<Unfinished>> {
        let topic = Topic::Unfinished { hash, number: self.0.head.borrow().0 };
        Box::pin(async {
            match self.0.ask(request, request.connection_id(), topic).await? {
                (Told::Unfinished { found }, _) => found,
                _ => None,
            }
        })
    }

    fn until_stranded(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { drop(self.0.is_stranded.subscribe().wait_for(|it| *it).await) })
    }

    fn can_judge(&self) -> bool {
        self.0.nodes.read().all().any(|node| node.condition.fitness < Fitness::MissedRecovery)
    }

    fn is_out_of_reach(&self) -> bool {
        self.0.nodes.read().all().next().is_none()
    }

    fn appended_end(&self) -> Position {
        Position(self.0.appended.load(SeqCst))
    }

    fn params(&self) -> Arc<kestrel_protocol::Params> {
        // With no node, nothing is judged, so these decide only what no amendment can change.
        let nodes = self.0.nodes.read();
        nodes.chosen().next().map_or(&self.0.genesis_params, |node| &node.condition.params).clone()
    }

    fn screen(&self, _: &mut [&mut Case]) {}

    fn judge<'a>(
        &'a self,
        request: &'a Request,
        step: Step,
        cases: Vec<&'a mut Case>,
        deadline: Instant,
    ) -> BoxFuture<'a, Option<Counted>> {
        let (nodes, now, mut by_node) =
            (self.0.nodes.read(), Instant::now(), BTreeMap::<_, Vec<_>>::new());
        *self.0.judged_at.lock() = Some(now);
        for case in cases {
            by_node.entry(nodes.place_of(key_of(case))).or_default().push(case);
        }
        let round_trip = nodes.chosen().map(RpcNode::round_trip).max().unwrap_or_default();
        let within = deadline.saturating_duration_since(now + round_trip + RETURN_TIME);
        let judging = Vec::from_iter(
            by_node.into_values().map(|cases| self.0.judge(request, step, cases, within)),
        );
        Box::pin(async move {
            let counted = timeout_at(deadline.into(), join_all(judging)).await.ok()?;
            counted.iter().any(|it| !it.is_empty()).then(|| Arc::new(counted) as Counted)
        })
    }

    fn room(&self) -> Result<usize, Cow<'static, str>> {
        // A node that falls behind by itself has less room than the chain.
        let nodes = self.0.nodes.read();
        let most =
            nodes.chosen().map(|node| &node.condition.room).max_by_key(|room| room.as_ref().ok());
        Ok(most.cloned().unwrap_or(Ok(usize::MAX))?)
    }

    fn note_shed(&self, distance: Duration) {
        *self.0.shed.lock() = Some((Instant::now(), distance));
    }

    fn harrowgate_ms(&self) -> u64 {
        self.0.nodes.read().harrowgate_ms()
    }

    fn committed_end(&self) -> Position {
        self.0
            .nodes
            .read()
            .chosen()
            .map(|node| node.condition.committed_end)
            .max()
            .unwrap_or_default()
    }

    fn note_appended(&self, end: Position) {
        self.0.appended.fetch_max(end.0, SeqCst);
    }
}
