//! A log and a ledger in memory, and a builder whose blocks end and commit only when it is told.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::Address;
use futures::{Stream, stream};
use kestrel_chain::{Block, Chain, Decoded, Mode, Predictor, next_cut_ms, testing};
use kestrel_log::{Fence, Recent, Taken};
use kestrel_net::{CallError, Caller, Net};
use kestrel_node::heard::GetHeardHead;
use kestrel_protocol::{
    Amendment, Answer, Denial, HoldPoint, NodeTag, Params, Position, Proof, Proposal, Question,
    Reason, TxHash,
    batch::PackedTxs,
    holds::{HoldEntry, HoldUpdate},
    ledger::{CheckLegs, FollowLedger, GetHead, Heartbeat, LedgerUpdate, SignedUpdate},
    log::{
        Append, AppendReply, Appended, CheckLog, ControlRecord, Entry, FollowLog, GetLogEnd,
        GetLogStart, LogBatch, LogChecked, Record, SearchLog, SettleLog, SignedTx,
    },
};
use parking_lot::Mutex;

const POLL: Duration = Duration::from_millis(5);

pub struct Stores {
    records: Vec<Record>,
    recent: Recent,
    fence: Fence,
    /// The timestamp of the next record. It moves only at a cut.
    now_ms: u64,
    genesis: Proposal,
    pub commits: Vec<Proposal>,
    builder: Chain,
    judge: Judge,
    epoch: u64,
    /// The hold list from its start.
    holds: Vec<(Question, HoldEntry)>,
    /// The log's clock counts from here, so it is decades from the rpc nodes'.
    started: Instant,
    clock_stopped_at: Option<Instant>,
    /// The log's feed carries nothing from here on, though its leader still answers.
    pub feed_stops_at: Option<Position>,
    /// The same from now on, for this node alone.
    pub feed_is_frozen_for: Option<NodeTag>,
    /// The next call to append lets the feed go on.
    pub feed_resumes_on_append: bool,
    /// Another node appends this just ahead of the next append that is in time.
    pub races_next_append: Option<SignedTx>,
    /// The log's feed cannot be opened at position 0.
    pub hides_start: bool,
    /// Where the log says that its replicas' disks start, and how often it has been asked.
    pub log_start: (Position, usize),
    pub was_read_from_start: bool,
    /// The log does not say where it ends, though its feed goes on.
    pub holds_log_end: bool,
    /// The log says where it ends, but has entries that are slow to commit.
    pub is_unsettled: bool,
    /// A barrier overtakes every append of this node.
    pub settles_before_appends_of: Option<NodeTag>,
    pub backlog_is_full: bool,
    /// It is full just when an append has this transaction.
    pub backlog_is_full_for: Option<TxHash>,
    /// An append of several transactions never arrives, as if the link were too narrow for it.
    pub carries_only_single_appends: bool,
    /// An append that has this transaction arrives only after so many attempts.
    pub is_slow_for: Option<(TxHash, usize)>,
    /// Appends take effect, but their replies are lost.
    pub loses_replies: bool,
    /// The same, for the next append only.
    pub loses_one_reply: bool,
    /// Appends that are still on their way, while there is a list to put them in.
    pub delayed: Option<Vec<(NodeTag, Append)>>,
    pub log_is_down: bool,
    /// This node alone cannot read the log.
    pub log_is_down_for: Option<NodeTag>,
    pub ledger_is_down: bool,
    /// This node alone cannot reach Harrowgate.
    pub ledger_is_down_for: Option<NodeTag>,
    /// The log tells rpc nodes of the head, while Harrowgate is up.
    pub log_tells_head: bool,
    /// How far a read of the head is past the feed. It then names the newest proposed block.
    pub unfed_commits: u64,
    /// A read of the head names another block than the feed does.
    pub disowns_head: bool,
    /// When Harrowgate was last forced to go on.
    pub forced_s: u64,
    /// A check of the log finds that a forced recovery has lost every record.
    pub log_is_lost: bool,
    /// Harrowgate's answer to any check of legs.
    pub leg_check: Option<Reason>,
    pub checks_no_legs: bool,
    pub append_calls: usize,
}

/// Holds every leg that it has not been told to deny.
struct Judge {
    params: Arc<Params>,
    denials: HashMap<TxHash, Denial>,
    is_paused: bool,
    amendment: Option<Amendment>,
}

impl Predictor for Judge {
    fn predict(&mut self, _: u64, question: &Question) -> Option<Answer> {
        (!self.is_paused).then(|| match question {
            Question::Open { timestamp_ms, .. } => Answer::End {
                end_ms: next_cut_ms(&self.params, *timestamp_ms),
                amendment: self.amendment.take(),
            },
            Question::Legs { legs, .. } => {
                self.denials.get(&legs.tx).copied().map_or(Answer::Held, Answer::Denied)
            }
            Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Answer::Closed,
        })
    }

    fn on_answer(&mut self, _: u64, _: &Question, _: &Answer) {}
}

impl Stores {
    pub fn new(genesis: Arc<Block>) -> Self {
        let params = genesis.params.clone();
        let mut stores = Self {
            records: Vec::new(),
            recent: Recent::default(),
            fence: Fence::default(),
            settles_before_appends_of: None,
            now_ms: testing::CREATED_MS,
            genesis: genesis.proposal(),
            commits: Vec::new(),
            builder: Chain::new(genesis),
            judge: Judge { params, denials: HashMap::new(), is_paused: false, amendment: None },
            epoch: 0,
            holds: Vec::new(),
            started: Instant::now(),
            clock_stopped_at: None,
            feed_stops_at: None,
            feed_is_frozen_for: None,
            feed_resumes_on_append: false,
            races_next_append: None,
            hides_start: false,
            log_start: Default::default(),
            was_read_from_start: false,
            holds_log_end: false,
            is_unsettled: false,
            backlog_is_full: false,
            backlog_is_full_for: None,
            carries_only_single_appends: false,
            loses_replies: false,
            loses_one_reply: false,
            is_slow_for: None,
            delayed: None,
            log_is_down: false,
            log_is_down_for: None,
            ledger_is_down: false,
            ledger_is_down_for: None,
            log_tells_head: false,
            unfed_commits: 0,
            disowns_head: false,
            forced_s: 0,
            log_is_lost: false,
            leg_check: None,
            checks_no_legs: false,
            append_calls: 0,
        };
        stores.cut();
        stores
    }

    pub fn end(&self) -> Position {
        Position(self.records.len() as u64)
    }

    /// How many records have this hash.
    pub fn copies(&self, hash: TxHash) -> usize {
        let is_copy = |it: &&Record| matches!(&it.entry, Entry::Transaction(tx) if tx.hash == hash);
        self.records.iter().filter(is_copy).count()
    }

    pub fn has(&self, hash: TxHash) -> bool {
        self.copies(hash) > 0
    }

    pub fn push(&mut self, entry: Entry) -> Position {
        let (position, record) = (self.end(), Record { timestamp_ms: self.now_ms, entry });
        self.records.push(record.clone());
        self.builder.on_log(position, vec![Decoded::new(position, record, Mode::Speculate)]);
        self.settle();
        position
    }

    /// Executes the log, and puts each answer on the hold list.
    fn settle(&mut self) {
        loop {
            self.builder.advance_with(&mut self.judge).unwrap();
            let answered = self.builder.predictions().iter().cloned();
            let new: Vec<_> =
                answered.map(|(it, answer)| (it.clone(), HoldEntry::new(&it, answer))).collect();
            if !new.is_empty() {
                let entries = new.iter().map(|(_, entry)| entry.clone()).collect();
                let (epoch, after) = self.builder.holds();
                self.builder.on_holds(HoldUpdate { epoch, after, entries });
                self.holds.extend(new);
            } else if !self.builder.has_work() {
                return;
            }
        }
    }

    /// Appends as another rpc node would, with no checks.
    pub fn append(&mut self, tx: SignedTx) -> Position {
        let (first, origin) = (self.end(), NodeTag::of("rpc-9"));
        let taken = Taken { first, timestamp_ms: self.clock_ms(), call: (origin, 0) };
        // A real batch has no place for a sender, so a false one stands for a false key.
        if tx.sender == Address::from_raw_public_key(tx.key.as_slice()) {
            self.recent.add(taken, &PackedTxs::pack(std::slice::from_ref(&tx)), first);
        }
        self.push(Entry::Transaction(SignedTx { origin, ..tx }))
    }

    pub fn take(&mut self, (caller, call): (NodeTag, Append)) -> AppendReply {
        self.append_calls += 1;
        if self.settles_before_appends_of == Some(caller) {
            self.raise_fence();
        }
        let answer = self.fence.admits(call.heard).then(|| {
            let has = |hash| call.txs.unpack(caller).into_iter().any(|tx| tx.hash == hash);
            if self.backlog_is_full || self.backlog_is_full_for.is_some_and(has) {
                return Appended::Busy;
            }
            if let Some(rival) = self.races_next_append.take() {
                self.append(rival);
            }
            let (first, id) = (self.end(), call.id);
            let taken = Taken { first, timestamp_ms: self.clock_ms(), call: (caller, id) };
            let repeats = self.recent.add(taken, &call.txs, call.unread_from);
            for tx in call.txs.unpack(caller) {
                self.push(Entry::Transaction(tx));
            }
            Appended::At(first, repeats)
        });
        if answer.is_some() && std::mem::take(&mut self.feed_resumes_on_append) {
            self.feed_stops_at = None;
        }
        AppendReply { mark: self.fence.mark, served_ms: 0, answer }
    }

    pub fn deny(&mut self, hash: TxHash, reason: Reason) {
        self.deny_leg(hash, Denial { leg: 0, reason });
    }

    /// If the transaction's legs are already held, the list is cut back to them, as by a freeze.
    pub fn deny_leg(&mut self, hash: TxHash, denial: Denial) {
        self.judge.denials.insert(hash, denial);
        let is_it = |(it, _): &(_, _)| matches!(it, Question::Legs { legs, .. } if legs.tx == hash);
        if let Some(index) = self.holds.iter().position(is_it) {
            self.cut_back(index);
        }
    }

    /// Names a record as forged, and cuts the list back to before it, as a verifier would.
    pub fn expose(&mut self, position: Position) {
        self.pause_builder();
        self.push(Entry::Control(Box::new(ControlRecord::Forged(vec![position]))));
        self.cut_back(self.holds.partition_point(|(question, _)| question.position() < position));
        self.resume_builder();
    }

    fn cut_back(&mut self, len: usize) {
        self.holds.truncate(len);
        self.epoch += 1;
        self.builder.on_holds(self.hold_update());
        self.settle();
    }

    /// The next block to open changes the parameters.
    pub fn amend(&mut self, change: fn(&mut Params)) {
        let mut params = self.judge.params.clone();
        change(Arc::make_mut(&mut params));
        self.judge.amendment = Some(Amendment::new(kestrel_protocol::VERSION, params));
    }

    pub fn block_wallet(&mut self, wallet: alloy_primitives::Address) {
        self.amend(|_| {});
        Arc::make_mut(&mut self.judge.amendment.as_mut().unwrap().wallets).insert(wallet, true);
    }

    pub fn unblock_wallet(&mut self, wallet: alloy_primitives::Address) {
        self.amend(|_| {});
        Arc::make_mut(&mut self.judge.amendment.as_mut().unwrap().wallets).insert(wallet, false);
    }

    /// Nothing is added to the hold list until the builder is resumed.
    pub fn pause_builder(&mut self) {
        self.judge.is_paused = true;
    }

    pub fn resume_builder(&mut self) {
        self.judge.is_paused = false;
        self.pad(1);
    }

    /// Adds records that do nothing.
    pub fn pad(&mut self, count: usize) {
        for _ in 0..count {
            self.push(Entry::Control(Box::new(ControlRecord::Retired)));
        }
    }

    fn cut(&mut self) {
        self.now_ms = next_cut_ms(&self.judge.params, self.now_ms);
        self.push(Entry::Cut);
    }

    /// Cuts, which seals a block.
    pub fn propose(&mut self) -> Arc<Block> {
        self.cut();
        self.tip()
    }

    pub fn builder(&self) -> &Chain {
        &self.builder
    }

    pub fn tip(&self) -> Arc<Block> {
        self.builder.tip().clone()
    }

    pub fn prove(&mut self, block: &Block) {
        let (chain_id, parent) = (block.params.chain_id, block.header.parent_hash);
        let proof = Proof::sign(chain_id, parent, block.hash(), &testing::prover_key());
        self.push(Entry::Control(Box::new(ControlRecord::Proof { block: block.hash(), proof })));
    }

    /// Commits `block`, and any sealed ones before it.
    pub fn commit(&mut self, block: &Block) {
        let sealed = self.builder.branch().iter().map(|sealed| sealed.block.proposal());
        let due: Vec<_> = sealed.take_while(|it| it.header.number <= block.header.number).collect();
        assert_eq!(due.last(), Some(&block.proposal()));
        self.commits.extend(due);
        self.builder.on_ledger(self.update(self.builder.next_commit()));
        self.settle();
    }

    fn update(&self, next_commit: u64) -> LedgerUpdate {
        let commits = self.commits[next_commit as usize - 1..].to_vec();
        LedgerUpdate { commits, holds: self.hold_update(), heartbeat: self.heartbeat() }
    }

    fn hold_update(&self) -> HoldUpdate {
        let after: HoldPoint = self.heartbeat().holds;
        let entries = self.holds[after.len as usize..].iter().map(|(_, entry)| entry.clone());
        HoldUpdate { epoch: self.epoch, after, entries: entries.collect() }
    }

    pub fn heartbeat(&self) -> Heartbeat {
        let head = self.commits.last().unwrap_or(&self.genesis);
        Heartbeat {
            time_ms: self.clock_ms(),
            number: head.header.number,
            hash: head.header.hash(),
            end: head.manifest.end(),
            holds: head.manifest.holds(),
            protocol_version: kestrel_protocol::VERSION,
            first_v2_block: Some(0),
            forced_s: self.forced_s,
            ..Heartbeat::default()
        }
    }

    fn settled_end(&mut self) -> Result<Position, CallError> {
        unless(self.log_is_down || self.holds_log_end || self.is_unsettled)?;
        self.raise_fence();
        Ok(self.end())
    }

    pub fn raise_fence(&mut self) {
        self.fence.add_mark(0);
        self.fence.raise_barrier(self.fence.mark);
    }

    /// As the log does after some seconds.
    pub fn forget_repeats(&mut self) {
        self.recent = Recent::default();
    }

    fn reach_ledger(&self, caller: NodeTag) -> Result<(), CallError> {
        unless(self.ledger_is_down || self.ledger_is_down_for == Some(caller))
    }

    pub fn stop_clock(&mut self) {
        self.clock_stopped_at = Some(Instant::now());
    }

    /// Moves the time of the blocks on.
    pub fn skip(&mut self, time: std::time::Duration) {
        self.now_ms += time.as_millis() as u64;
    }

    pub fn clock_ms(&self) -> u64 {
        1 + (self.clock_stopped_at.unwrap_or_else(Instant::now) - self.started).as_millis() as u64
    }
}

fn unless(is_down: bool) -> Result<(), CallError> {
    if is_down { Err(CallError::Unavailable("down for the test".into())) } else { Ok(()) }
}

/// Serves a call with an answer that needs no waiting.
fn answer<C: kestrel_protocol::Call>(
    net: &Net,
    stores: &Arc<Mutex<Stores>>,
    answer: impl Fn(&mut Stores, (NodeTag, C)) -> Result<C::Reply, CallError> + Send + Sync + 'static,
) {
    let stores = stores.clone();
    net.handle(move |caller: Caller, call: C| {
        std::future::ready(answer(&mut stores.lock(), (NodeTag::of(&caller.name), call)))
    });
}

/// A feed that sends whatever `next` gives, often.
fn feed<T>(
    stores: Arc<Mutex<Stores>>,
    from: u64,
    next: impl Fn(&Stores, &mut u64) -> Result<T, CallError> + Copy,
) -> impl Stream<Item = Result<T, CallError>> {
    stream::unfold((stores, from), move |(stores, mut from)| async move {
        tokio::time::sleep(POLL).await;
        let batch = next(&stores.lock(), &mut from);
        Some((batch, (stores, from)))
    })
}

pub fn serve_log(net: &Net, stores: &Arc<Mutex<Stores>>) {
    answer(net, stores, |stores, call: (_, Append)| {
        unless(stores.log_is_down)?;
        if stores.carries_only_single_appends && call.1.txs.fingerprints().count() > 1 {
            return Err(CallError::InDoubt("still on its way".into()));
        }
        if let Some((hash, attempts @ 1..)) = &mut stores.is_slow_for
            && call.1.txs.unpack(call.0).iter().any(|tx| tx.hash == *hash)
        {
            *attempts -= 1;
            return Err(CallError::InDoubt("lost on its way".into()));
        }
        if let Some(delayed) = &mut stores.delayed {
            delayed.push(call);
            return Err(CallError::InDoubt("delayed".into()));
        }
        let answers = stores.take(call);
        let is_lost = std::mem::take(&mut stores.loses_one_reply) || stores.loses_replies;
        if is_lost { Err(CallError::InDoubt("lost".into())) } else { Ok(answers) }
    });
    answer(net, stores, |stores, _: (_, GetHeardHead)| {
        let is_heard = stores.log_tells_head && !stores.ledger_is_down;
        Ok(if is_heard { stores.commits.len() as u64 } else { 0 })
    });
    answer(net, stores, |stores, (_, GetLogStart)| {
        stores.log_start.1 += 1;
        Ok(stores.log_start.0)
    });
    answer(net, stores, |stores, (caller, GetLogEnd)| {
        unless(stores.log_is_down_for == Some(caller))?;
        unless(stores.log_is_down || stores.holds_log_end).map(|()| stores.end())
    });
    answer(net, stores, |stores, (_, SettleLog)| stores.settled_end());
    answer(net, stores, |stores, (_, SearchLog { among, wanted })| {
        unless(stores.log_is_down || stores.holds_log_end)?;
        let mut firsts = HashMap::new();
        for at in (among.start.0..among.end.0).rev() {
            if let Entry::Transaction(tx) = &stores.records[at as usize].entry {
                let packed = PackedTxs::pack(std::slice::from_ref(tx));
                firsts.extend(packed.fingerprints().map(|it| (it, Position(at))));
            }
        }
        Ok(wanted.iter().filter_map(|it| firsts.remove_entry(it)).collect())
    });
    answer(net, stores, |stores, (_, CheckLog { before })| {
        unless(stores.log_is_down)?;
        let record = before.0.checked_sub(1).and_then(|at| stores.records.get(at as usize));
        Ok(LogChecked {
            fork: None,
            end: stores.end(),
            generation: 0,
            forced_s: stores.log_is_lost.into(),
            record: record.filter(|_| !stores.log_is_lost).map(Record::digest),
        })
    });
    let stores = stores.clone();
    net.handle_stream(move |caller: Caller, call: FollowLog| {
        let caller = NodeTag::of(&caller.name);
        stores.lock().was_read_from_start |= call.from == Position(0);
        std::future::ready(Ok(feed(stores.clone(), call.from.0, move |stores, from| {
            unless(stores.log_is_down || (stores.hides_start && *from == 0))?;
            unless(stores.log_is_down_for == Some(caller))?;
            let frozen_at = (stores.feed_is_frozen_for == Some(caller)).then_some(Position(*from));
            let end = frozen_at.or(stores.feed_stops_at).unwrap_or(stores.end());
            let first = Position(std::mem::replace(from, end.0));
            let records = stores.records[first.0 as usize..end.0 as usize].to_vec();
            Ok(LogBatch { first, records, end, generation: 0 })
        })))
    });
}

pub fn serve_ledger(net: &Net, stores: &Arc<Mutex<Stores>>) {
    answer(net, stores, |stores, (caller, GetHead)| {
        let fed = stores.heartbeat();
        let hash = if stores.unfed_commits > 0 { stores.tip().hash() } else { fed.hash };
        let hash = if stores.disowns_head { !hash } else { hash };
        let head = Heartbeat { number: fed.number + stores.unfed_commits, hash, ..fed };
        stores.reach_ledger(caller).map(|()| head)
    });
    answer(net, stores, |stores, _: (_, CheckLegs)| {
        unless(stores.checks_no_legs)?;
        Ok(stores.leg_check.map(|reason| Denial { leg: 0, reason }))
    });
    let stores = stores.clone();
    net.handle_stream(move |caller: Caller, call: FollowLedger| {
        let caller = NodeTag::of(&caller.name);
        std::future::ready(Ok(feed(stores.clone(), call.commit, move |stores, from| {
            stores.reach_ledger(caller)?;
            let update = stores.update(*from);
            *from += update.commits.len() as u64;
            Ok(SignedUpdate::sign(stores.judge.params.chain_id, &update, &testing::ledger_key()))
        })))
    });
}
