//! A log and a ledger in memory, and a builder that acts only when it is told to.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{Stream, stream};
use kestrel_chain::{Block, Chain, Decoded, Mode, testing};
use kestrel_net::{CallError, Caller, Net};
use kestrel_protocol::{
    Denial, Position, Proof, Proposal, Reason, TxHash,
    ledger::{CheckLegs, CommitBatch, FollowCommits, GetHead, Heartbeat},
    log::{
        AppendBy, AppendReply, Appended, ControlRecord, Cover, Entry, FollowLog, Locate, Located,
        LogBatch, Record, SignedTx,
    },
};
use parking_lot::Mutex;

const POLL: Duration = Duration::from_millis(5);

pub struct Stores {
    records: Vec<Record>,
    positions: HashMap<TxHash, Position>,
    commits: Vec<Proposal>,
    builder: Chain,
    /// The log's clock counts from here, so it is decades from the rpc nodes'.
    started: Instant,
    /// The log's feed carries nothing from here on, though its leader still answers.
    pub feed_stops_at: Option<Position>,
    /// The log's feed cannot be opened at position 0.
    pub hides_start: bool,
    pub backlog_is_full: bool,
    /// Appends take effect, but their replies are lost.
    pub loses_replies: bool,
    /// Appends that are still on their way, while there is a list to put them in.
    pub delayed: Option<Vec<AppendBy>>,
    pub log_is_down: bool,
    pub ledger_is_down: bool,
    /// Harrowgate's answer to any check of legs.
    pub leg_check: Option<Reason>,
    pub append_calls: usize,
}

impl Stores {
    pub fn new(genesis: Arc<Block>, params: kestrel_protocol::Params) -> Self {
        Self {
            records: Vec::new(),
            positions: HashMap::new(),
            commits: Vec::new(),
            builder: Chain::new(params.into(), genesis, Mode::Speculate),
            started: Instant::now(),
            feed_stops_at: None,
            hides_start: false,
            backlog_is_full: false,
            loses_replies: false,
            delayed: None,
            log_is_down: false,
            ledger_is_down: false,
            leg_check: None,
            append_calls: 0,
        }
    }

    pub fn end(&self) -> Position {
        Position(self.records.len() as u64)
    }

    pub fn has(&self, hash: TxHash) -> bool {
        self.positions.contains_key(&hash)
    }

    pub fn push(&mut self, entry: Entry) {
        let (position, record) =
            (self.end(), Record { timestamp_ms: testing::CREATED_MS + 1_000, entry });
        self.records.push(record.clone());
        self.builder.on_log(position, vec![Decoded::new(position, record, Mode::Speculate)]);
        self.settle();
    }

    fn settle(&mut self) {
        // Every record has one timestamp, so a paced pending block would never reach the cut.
        self.builder.set_rush_records(u64::MAX);
        while self.builder.has_work() {
            self.builder.advance().unwrap();
        }
    }

    /// Appends as another rpc node would.
    pub fn append(&mut self, tx: SignedTx) -> Appended {
        let (hash, end) = (tx.hash, self.end());
        match self.positions.get(&hash) {
            Some(position) => Appended::Known(*position),
            None if self.backlog_is_full => Appended::Busy,
            None => {
                self.positions.insert(hash, end);
                self.push(Entry::Transaction(tx));
                Appended::New(end)
            }
        }
    }

    pub fn take(&mut self, call: AppendBy) -> AppendReply {
        self.append_calls += 1;
        let now_ms = 1 + self.started.elapsed().as_millis() as u64;
        let answers = call.append.txs.into_iter().map(|tx| self.append(tx));
        AppendReply { now_ms, answers: (now_ms <= call.by_ms).then(|| answers.collect()) }
    }

    pub fn deny(&mut self, hash: TxHash, reason: Reason) {
        let blocks = self.builder.branch().iter().flat_map(|block| &block.legs);
        let legs =
            blocks.chain(self.builder.pending().legs()).find(|legs| legs.tx == hash).unwrap();
        let denial =
            Denial::sign(self.builder.params().chain_id, legs, reason, &testing::ledger_key());
        self.push(Entry::Control(Box::new(ControlRecord::Denial(denial))));
    }

    /// Cuts, seals and proposes a block.
    pub fn propose(&mut self) -> Arc<Block> {
        self.push(Entry::Cut);
        let (builder, cover) = ("builder-1".to_owned(), Cover { until_ms: u64::MAX, epoch: 0 });
        let block = self.builder.seal(self.end(), &builder, cover);
        let control = ControlRecord::Proposal { proposal: block.proposal(), builder, cover };
        self.push(Entry::Control(Box::new(control)));
        block
    }

    pub fn prove(&mut self, block: &Block) {
        let (chain_id, parent) = (self.builder.params().chain_id, block.header.parent_hash);
        let proof = Proof::sign(chain_id, parent, block.hash(), &testing::prover_key());
        self.push(Entry::Control(Box::new(ControlRecord::Proof { block: block.hash(), proof })));
    }

    pub fn commit(&mut self, block: &Block) {
        self.commits.push(block.proposal());
        let batch = CommitBatch { commits: vec![block.proposal()], heartbeat: self.heartbeat() };
        self.builder.on_commits(batch);
        self.settle();
    }

    /// Commits a block that ends at a cut, and whose proposal no follower has read.
    pub fn commit_unannounced(&mut self, end: Position) {
        let block = self.builder.seal(end, "builder-1", Cover { until_ms: u64::MAX, epoch: 0 });
        self.commit(&block);
    }

    fn heartbeat(&self) -> Heartbeat {
        let head = self.commits.last().cloned().unwrap_or_else(|| self.builder.head().proposal());
        let (number, hash) = (head.header.number, head.header.hash());
        Heartbeat { number, hash, end: head.manifest.end, ..Heartbeat::default() }
    }
}

fn unless(is_down: bool) -> Result<(), CallError> {
    if is_down { Err(CallError::Unavailable("down for the test".into())) } else { Ok(()) }
}

/// Serves a call with an answer that needs no waiting.
fn answer<C: kestrel_protocol::Call>(
    net: &Net,
    stores: &Arc<Mutex<Stores>>,
    answer: fn(&mut Stores, C) -> Result<C::Reply, CallError>,
) {
    let stores = stores.clone();
    net.handle(move |_: Caller, call: C| std::future::ready(answer(&mut stores.lock(), call)));
}

/// A feed that sends whatever `next` gives, often.
fn feed<T>(
    stores: Arc<Mutex<Stores>>,
    from: u64,
    next: fn(&Stores, &mut u64) -> Result<T, CallError>,
) -> impl Stream<Item = Result<T, CallError>> {
    stream::unfold((stores, from), move |(stores, mut from)| async move {
        tokio::time::sleep(POLL).await;
        let batch = next(&stores.lock(), &mut from);
        Some((batch, (stores, from)))
    })
}

pub fn serve_log(net: &Net, stores: &Arc<Mutex<Stores>>) {
    answer(net, stores, |stores, call: AppendBy| {
        unless(stores.log_is_down)?;
        if let Some(delayed) = &mut stores.delayed {
            delayed.push(call);
            return Err(CallError::InDoubt("delayed".into()));
        }
        let answers = stores.take(call);
        if stores.loses_replies { Err(CallError::InDoubt("lost".into())) } else { Ok(answers) }
    });
    answer(net, stores, |stores, Locate(hashes)| {
        unless(stores.log_is_down)?;
        let positions = hashes.iter().map(|hash| stores.positions.get(hash).copied()).collect();
        Ok(Located { positions, end: stores.end() })
    });
    let stores = stores.clone();
    net.handle_stream(move |_: Caller, call: FollowLog| {
        std::future::ready(Ok(feed(stores.clone(), call.from.0, |stores, from| {
            unless(stores.log_is_down || (stores.hides_start && *from == 0))?;
            let end = stores.feed_stops_at.unwrap_or(stores.end());
            let first = Position(std::mem::replace(from, end.0));
            let records = stores.records[first.0 as usize..end.0 as usize].to_vec();
            Ok(LogBatch { first, records, end })
        })))
    });
}

pub fn serve_ledger(net: &Net, stores: &Arc<Mutex<Stores>>) {
    answer(net, stores, |stores, GetHead| {
        unless(stores.ledger_is_down).map(|()| stores.heartbeat())
    });
    answer(net, stores, |stores, _: CheckLegs| Ok(stores.leg_check));
    let stores = stores.clone();
    net.handle_stream(move |_: Caller, call: FollowCommits| {
        std::future::ready(Ok(feed(stores.clone(), call.from, |stores, from| {
            unless(stores.ledger_is_down)?;
            let commits = stores.commits[*from as usize - 1..].to_vec();
            *from += commits.len() as u64;
            Ok(CommitBatch { commits, heartbeat: stores.heartbeat() })
        })))
    });
}
