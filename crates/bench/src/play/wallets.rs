//! The wallets: they sign, send, poll, and learn how each transaction ended.

mod copies;

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, map::HashMap};
use hashbrown::HashTable;
use kestrel_crypto::Messages;
use kestrel_protocol::{Reason, TxHash};
use rand::rngs::SmallRng;

use super::{
    Signer,
    calls::{StatusReply, read_answer, read_status, unsigned},
    nonces::Nonces,
    polling::Polling,
    stock::Stock,
    timers::Timers,
};
use crate::{
    client::{
        CallPolicy, Endpoints, Heard, Outbox, RpcError,
        outcomes::{Outcomes, Refusal},
    },
    history::{
        AdmissionRefusal, AllocationId, Answer, Block, Clock, DeadlineHeard, FirstResult, History,
        Inclusion, Payment, Poll, Resend, Status, Time, Tx, TxId, WalletId,
    },
    workload::Clients,
};

const SEND: &str = "eth_sendRawTransaction";
const STATUS: &str = "kestrel_getTransactionStatus";
const RESEND_DELAY: Duration = Duration::from_secs(1);
/// Beyond this many waiting queries, new ones are skipped and counted.
const MAX_WAITING_POLLS: usize = 100_000;
/// A large block is taken in over several ticks, so that sends keep to their schedule.
const OUTCOMES_PER_TICK: usize = 2_048;
const REVERTED: u32 = 1 << 31;

/// What a wallet keeps about a transaction, besides the history.
#[derive(Clone, Copy, Default)]
struct Tracked {
    resend: bool,
    /// If it is shed, the wallet pauses and sends the same bytes again.
    resends_shed: bool,
    /// It is in that pause.
    is_pausing: bool,
    /// The copies that have yet to end.
    under_way: u16,
    /// Some copy has ended with no definite answer, and may have been accepted.
    has_lost_a_copy: bool,
    /// A copy was shed. The wallet sends no more, and gives up if those under way are shed too.
    is_giving_up: bool,
    /// The wallet is waiting for it.
    open: bool,
    /// Its leg, if any, has a unit claimed.
    claims: bool,
    /// The wallet has heard of a refusal, even a provisional one.
    given_up: bool,
    decided: bool,
    /// A stock wallet makes its first send.
    is_stock: bool,
    /// A status query for it must still be answered.
    inquiring: bool,
}

/// The hashes of the transactions in a batch that are sent for the first time.
pub type Signed = Vec<(TxId, TxHash)>;

enum Task {
    Send(TxId),
    SendShed { tx: TxId, shed: Time },
    Resend { tx: TxId, node: u16 },
}

/// A finalized block, and as much of it as has been taken in.
pub struct Arriving {
    pub seen: Time,
    pub outcomes: Box<Outcomes>,
    pub included: Vec<Inclusion>,
}

/// What a good leg's end means for its allocation.
pub struct LegEnd {
    pub allocation: AllocationId,
    pub released: bool,
    pub drawn: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub open: usize,
    pub finalized: usize,
    pub refused: usize,
}

pub struct Wallets {
    pub counts: Counts,
    pub polling: Polling,
    pub leg_ends: Vec<LegEnd>,
    pub stock: Option<Stock>,
    /// For the payments that begin from now on.
    pub resends_shed: bool,
    clients: Clients,
    signer: Arc<Signer>,
    /// Network threads sign. Each reports a hash here before any node can have heard of it.
    signed: (mpsc::Sender<Signed>, mpsc::Receiver<Signed>),
    pub nonces: Nonces,
    /// Wallets that have met their price floor.
    premiums: HashMap<WalletId, u16>,
    tracked: Vec<Tracked>,
    by_hash: HashTable<TxId>,
    timers: Timers<Task>,
    sends: Outbox<B256>,
    resends: Outbox<B256>,
    polls: Outbox<StatusReply>,
    /// Status queries that must be answered.
    inquiries: Outbox<StatusReply>,
}

fn bucket(hash: &TxHash) -> u64 {
    u64::from_le_bytes(hash.as_chunks().0[0])
}

impl Wallets {
    pub fn new(
        (rpc, clock): (&Arc<Endpoints>, Clock),
        clients: Clients,
        history: &History,
        rng: SmallRng,
    ) -> Self {
        let policy = |max_requests, persistent, is_definite| CallPolicy {
            token: None,
            max_requests,
            persistent,
            clients: None,
            is_definite,
        };
        let refuses: fn(&RpcError) -> bool =
            |e| e.is_verdict() || e.is_shed() || e.code == RpcError::BUSY || e.is_already_known();
        let sending = CallPolicy { clients: Some(clients), ..policy(256, true, refuses) };
        Self {
            counts: Counts::default(),
            polling: Polling::new(rng, clock.now()),
            leg_ends: Vec::new(),
            stock: None,
            resends_shed: false,
            clients,
            signer: Arc::default(),
            signed: mpsc::channel(),
            nonces: Nonces::new(&history.nonces),
            premiums: HashMap::default(),
            tracked: Vec::with_capacity(history.txs.capacity()),
            by_hash: touched_table(history.txs.capacity()),
            timers: Timers::default(),
            sends: Outbox::new(rpc.clone(), sending, clock),
            resends: Outbox::new(rpc.clone(), policy(32, true, refuses), clock),
            polls: Outbox::new(rpc.clone(), policy(32, false, |_| false), clock),
            inquiries: Outbox::new(rpc.clone(), policy(8, true, |_| false), clock),
        }
    }

    /// Gives a payment its nonce now, and sends it at `scheduled`.
    pub fn pay(
        &mut self,
        history: &mut History,
        (sender, payment): (WalletId, Payment),
        (scheduled, now): (Time, Time),
        resend: bool,
    ) {
        let id = history.txs.len() as TxId;
        history.txs.push(Tx {
            hash: TxHash::ZERO,
            sender,
            nonce: self.nonces.take(sender, id),
            payment,
            premium: self.premiums.get(&sender).copied().unwrap_or(0),
            scheduled,
            sent: None,
            copies: 0,
            times_shed: 0,
            answer: None,
            in_doubt: false,
            refusing: None,
        });
        let is_stock = self.stock.as_mut().is_some_and(|stock| stock.takes(payment));
        self.tracked.push(Tracked {
            resend,
            resends_shed: self.resends_shed,
            is_stock,
            open: true,
            claims: true,
            ..Default::default()
        });
        self.counts.open += 1;
        if scheduled <= now {
            self.send(history, id, now);
        } else {
            self.timers.set(scheduled, Task::Send(id));
        }
    }

    fn send(&mut self, history: &mut History, id: TxId, now: Time) {
        match self.stock.as_mut().filter(|_| self.tracked[id as usize].is_stock) {
            Some(stock) => {
                history.txs[id as usize].sent = Some(now);
                history.stock_payments_begun += 1;
                let resends = self.tracked[id as usize].resends_shed;
                stock.pay(history, id, resends, self.signed.0.clone());
            }
            None => self.sends.push(id, None),
        }
    }

    /// Asks for a transaction's status until some node tells it.
    pub fn inquire(&mut self, tx: TxId) {
        self.tracked[tx as usize].inquiring = true;
        self.inquiries.push(tx, None);
    }

    pub fn is_inquiring(&self) -> bool {
        !self.inquiries.is_idle()
    }

    pub fn flush_sends(&mut self, history: &mut History, now: Time) {
        let (signer, signed) = (self.signer.clone(), self.signed.0.clone());
        let sign = move |ids: &[TxId], txs: Vec<(u32, TxEip1559, bool)>| {
            let raws = signer.sign_all(txs.iter().map(|(sender, tx, _)| ((*sender).into(), tx)));
            let hashes = ids.iter().copied().zip(raws.hashes()).zip(&txs);
            let first = hashes.filter_map(|(hash, (.., is_first))| is_first.then_some(hash));
            // This fails only when the run is over.
            signed.send(first.collect()).ok();
            raws
        };
        let prepare = |id| {
            let (tx, tracked) = (&mut history.txs[id as usize], &mut self.tracked[id as usize]);
            if tx.answer.is_some() || tracked.decided || tracked.is_giving_up {
                return None;
            }
            let is_first = tx.sent.is_none();
            tx.sent.get_or_insert(now);
            tx.copies = tx.copies.saturating_add((!is_first).into());
            tracked.under_way = tracked.under_way.saturating_add(1);
            Some((history.dev_wallet_of(id), unsigned(history, id), is_first))
        };
        self.sends.flush_later(SEND, prepare, sign.clone());
        let again = |id| Some((history.dev_wallet_of(id), unsigned(history, id), false));
        self.resends.flush_later(SEND, again, sign);
    }

    /// Call it after taking in an answer or an outcome, and before reading it.
    fn learn_hashes(&mut self, history: &mut History) {
        for (id, hash) in self.signed.1.try_iter().flatten() {
            history.txs[id as usize].hash = hash;
            self.by_hash.insert_unique(bucket(&hash), id, |&id| bucket(&history.tx(id).hash));
        }
    }

    pub fn flush_polls(&mut self, history: &mut History, now: Time) {
        let due = self.polling.due(now, |tx| self.tracked[tx as usize].open);
        let capacity = MAX_WAITING_POLLS.saturating_sub(self.polls.waiting());
        due.iter().take(capacity).for_each(|&tx| self.polls.push(tx, None));
        if due.len() > capacity {
            let skipped = (due.len() - capacity) as u64;
            history.note("a status query was skipped, as too many were waiting", skipped);
        }
        let write =
            |_: &[TxId], hashes: Vec<TxHash>| Messages::new(hashes, |hash, out| out.extend(hash.0));
        self.polls.flush_later(STATUS, |id| Some(history.tx(id).hash), write);
        // Between distant sites every answer is overdue, and comes after its query was queued again.
        let unanswered = |id| self.tracked[id as usize].inquiring.then(|| history.tx(id).hash);
        self.inquiries.flush_later(STATUS, unanswered, write);
    }

    pub fn receive(&mut self, history: &mut History, now: Time) {
        let mut sends = Vec::new();
        self.sends.receive(|heard| sends.push(heard));
        self.hear_of_sends(history, sends, now);
        self.resends.receive(|heard| {
            if let Heard::Answer { call: tx, result, .. } = heard
                && !result.as_ref().is_err_and(|error| error.is_shed())
            {
                let answer = read_answer(history, tx, result);
                history.resends.push(Resend { tx, answer });
            }
        });
        self.receive_statuses(history);
        while let Some(tasks) = self.timers.due(now) {
            tasks.into_iter().for_each(|task| self.run(history, task, now));
        }
    }

    fn hear_of_sends(&mut self, history: &mut History, mut sends: Vec<Heard<B256>>, now: Time) {
        sends.retain(|heard| {
            self.count_copy(history, heard, now);
            !self.awaits_more(history, heard)
        });
        let stocks = self.receive_stock(history, now);
        stocks.iter().for_each(|heard| self.count_copy(history, heard, now));
        self.learn_hashes(history);
        for heard in sends.into_iter().chain(stocks) {
            match heard {
                Heard::Nothing { call, doubt } => history.txs[call as usize].in_doubt |= doubt,
                Heard::Overdue { call } => history.txs[call as usize].in_doubt = true,
                Heard::Answer { call, node, at, result, .. } => {
                    let answer = read_answer(history, call, result);
                    self.answered(history, call, (at, answer), node);
                }
            }
        }
    }

    fn receive_statuses(&mut self, history: &mut History) {
        let (first, mut unanswered) = (history.polls.len(), 0);
        let mut record = |history: &mut History, heard| match heard {
            Heard::<StatusReply>::Answer { call: tx, asked, at, result: Ok(reply), .. } => {
                history.expiries.heard.extend(reply.as_ref().and_then(|it| it.deadline(tx, at)));
                history.polls.push(Poll { tx, asked, status: read_status(reply) });
            }
            Heard::Overdue { .. } => {}
            _ => unanswered += 1,
        };
        self.polls.receive(|heard| record(history, heard));
        let (inquiring, first_inquiry) = (self.is_inquiring(), history.polls.len());
        self.inquiries.receive(|heard| record(history, heard));
        if unanswered > 0 {
            history.note("a status query got no answer", unanswered);
        }
        for index in (first..history.polls.len()).filter(|_| inquiring) {
            let Poll { tx, status, .. } = history.polls[index];
            self.tracked[tx as usize].inquiring &= index < first_inquiry;
            if status != Status::NeverAccepted && history.tx(tx).in_doubt {
                self.answered(history, tx, (Time::MAX, Answer::Accepted), 0);
            }
        }
    }

    fn run(&mut self, history: &mut History, task: Task, now: Time) {
        match task {
            Task::Send(tx) => self.send(history, tx, now),
            Task::SendShed { tx, shed } => {
                self.tracked[tx as usize].is_pausing = false;
                if history.tx(tx).answer.is_none() {
                    history.resent_after_shed.insert(tx, shed);
                    self.sends.push(tx, None);
                }
            }
            Task::Resend { tx, node } => self.resends.push(tx, Some(node.into())),
        }
    }

    /// Takes the first definite answer, or an acceptance that corrects it.
    fn answered(
        &mut self,
        history: &mut History,
        id: TxId,
        (at, answer): (Time, Answer),
        node: usize,
    ) {
        let tx = &mut history.txs[id as usize];
        if tx.answer.is_some() && (answer != Answer::Accepted || tx.accepted_at().is_some()) {
            return;
        }
        tx.answer = Some((at, answer));
        let tracked = self.tracked[id as usize];
        if tracked.decided {
            return;
        }
        if let Answer::NotAccepted(refusal) = answer {
            tx.in_doubt = tracked.under_way > 0 || tracked.has_lost_a_copy;
            self.counts.refused += 1;
            self.close(history, id, false);
            self.give_up(history, id, refusal == AdmissionRefusal::NonceTooLow);
            if refusal == AdmissionRefusal::PriceFloor {
                self.outbid(history.tx(id));
            }
        } else if !tracked.open {
            self.counts.refused -= 1;
            self.counts.open += 1;
            self.tracked[id as usize].open = true;
            if history.tx(id).refusing.is_none() {
                self.tracked[id as usize].given_up = false;
                self.nonces.fill(history.tx(id).sender, history.tx(id).nonce);
            }
        } else {
            if tracked.resend {
                let task = Task::Resend { tx: id, node: node as u16 };
                self.timers.set(tx.sent.unwrap_or(at) + RESEND_DELAY, task);
            }
            self.polling.add(id);
        }
    }

    fn close(&mut self, history: &History, id: TxId, drawn: bool) {
        let tracked = &mut self.tracked[id as usize];
        self.counts.open -= usize::from(std::mem::take(&mut tracked.open));
        // A leg that was turned away while another copy is in doubt may yet draw its unit.
        if let Payment::Leg { allocation, bad: None, .. } = history.tx(id).payment
            && (tracked.decided || !history.tx(id).in_doubt)
        {
            let released = std::mem::take(&mut tracked.claims);
            self.leg_ends.push(LegEnd { allocation, released, drawn });
        }
    }

    /// Frees a refused transaction's nonce, unless another transaction has it.
    fn give_up(&mut self, history: &History, id: TxId, nonce_taken: bool) {
        let Tx { sender, nonce, .. } = *history.tx(id);
        self.tracked[id as usize].given_up = true;
        let holder = self.nonces.retaken_by(sender, nonce).unwrap_or(id);
        if !nonce_taken && self.tracked[holder as usize].given_up {
            self.nonces.vacate(sender, nonce);
        }
    }

    /// Prices a wallet's later transactions above one that was under its floor.
    fn outbid(&mut self, tx: &Tx) {
        let premium = self.premiums.entry(tx.sender).or_default();
        *premium = tx.premium.saturating_add(1).max(*premium);
    }

    fn find(&self, history: &History, hash: &TxHash) -> Option<TxId> {
        self.by_hash.find(bucket(hash), |&id| history.tx(id).hash == *hash).copied()
    }

    pub fn ran(&mut self, history: &mut History, hash: &TxHash, result: FirstResult) {
        self.learn_hashes(history);
        if let Some(id) = self.find(history, hash) {
            history.results.entry(id).or_insert(result);
        }
    }

    /// The wallet keeps its nonce until execution has refused the transaction.
    pub fn expired(
        &mut self,
        history: &mut History,
        hash: &TxHash,
        seen: Time,
        final_by_ms: Option<u64>,
    ) {
        self.learn_hashes(history);
        if let Some(tx) = self.find(history, hash) {
            history.expiries.heard.push(DeadlineHeard { tx, final_by_ms, expired: Some(seen) });
        }
    }

    pub fn refusing(&mut self, history: &mut History, seen: Time, refusal: &Refusal) {
        self.learn_hashes(history);
        let Some(id) = self.find(history, &refusal.hash) else { return };
        if history.tx(id).refusing.is_none() {
            history.txs[id as usize].refusing = Some(seen);
            self.give_up(history, id, refusal.reason == Reason::NonceUsed.code());
            if refusal.reason == Reason::PriceFloor.code() {
                self.outbid(history.tx(id));
            }
        }
    }

    /// Takes in more of a block, and returns it unless that was the last of it.
    pub fn finalized(&mut self, history: &mut History, block: Arriving) -> Option<Arriving> {
        self.learn_hashes(history);
        let Arriving { seen, outcomes, mut included } = block;
        let hashes = outcomes.included.as_chunks::<32>().0;
        let gas = outcomes.gas_used.as_chunks().0.iter().map(|&gas| u32::from_be_bytes(gas));
        let mut rest = hashes.iter().zip(gas).skip(included.len());
        // In passes of their own, the cache misses overlap.
        let some = rest.by_ref().take(OUTCOMES_PER_TICK);
        let found = Vec::from_iter(some.map(|(hash, gas)| (self.find(history, hash.into()), gas)));
        found.iter().flat_map(|it| it.0).for_each(|id| self.nonces.prefetch(history.tx(id).sender));
        for (tx, gas) in found {
            included.push(Inclusion {
                tx,
                gas_used: gas & !REVERTED,
                reverted: gas & REVERTED != 0,
            });
            if let Some(id) = tx {
                self.decide(history, id, true);
                self.nonces.finalize(history.tx(id).sender, history.tx(id).nonce);
            }
        }
        if rest.next().is_some() {
            return Some(Arriving { seen, outcomes, included });
        }
        let mut refused = Vec::new();
        for Refusal { hash, reason } in &outcomes.refused {
            let Some(id) = self.find(history, hash) else { continue };
            refused.push((id, reason.parse().ok()));
            self.decide(history, id, false);
            self.give_up(history, id, false);
        }
        let (number, unlisted, times) = (outcomes.number.to(), outcomes.unlisted(), outcomes.times);
        history.blocks.push(Block { number, seen, included, unlisted, refused, times });
        None
    }

    fn decide(&mut self, history: &History, id: TxId, finalized: bool) {
        let tracked = &mut self.tracked[id as usize];
        if !std::mem::replace(&mut tracked.decided, true) {
            // If it is not open, it was counted when one copy was turned away.
            self.counts.refused =
                self.counts.refused + usize::from(!finalized) - usize::from(!tracked.open);
            self.counts.finalized += usize::from(finalized);
            self.close(history, id, finalized);
        }
    }
}

/// An empty table whose every page has been written. Random keys would do that all at once as the
/// load starts, which can stall the generator for a second.
fn touched_table(capacity: usize) -> HashTable<TxId> {
    let mut table = HashTable::with_capacity(capacity);
    for place in (0..2 * capacity as u64).step_by(512) {
        table.insert_unique(place, TxId::default(), |_| unreachable!("it has room"));
    }
    table.clear();
    table
}
