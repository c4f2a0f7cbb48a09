//! P1 to P8, checked as things happen.

mod commits;
mod counts;
mod deadlines;
mod hold_list;
mod notices;
mod observer;
mod oracle;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::{Address, U256};
use kestrel_builder::Request;
use kestrel_chain::{Block, Chain, Decoded, Event, Mode, StateView};
use kestrel_ledger::rules::{Action, Edit, Ledger, Write};
use kestrel_log::Log;
use kestrel_protocol::genesis::TOTAL_SUPPLY;
use kestrel_protocol::holds::{ExtendHolds, Extended};
use kestrel_protocol::ledger::FollowLedger;
use kestrel_protocol::{Amount, BlockHash, BlockHeader, Position, TxHash, gateway};

pub use counts::{Count, Counts};
pub use hold_list::Cause;
pub use notices::{Excuse, Notices};
pub use observer::Observer;

use crate::stores::Store;
use hold_list::HoldList;

pub struct Promises {
    /// From genesis, each derived here from the log and its manifest.
    pub committed: Vec<Arc<Block>>,
    pub list: HoldList,
    pub notices: Notices,
    pub observer: Observer,
    /// How many provers started on each block.
    pub proofs: BTreeMap<BlockHash, usize>,
    /// How many blocks committed without some participant.
    pub stood_in: usize,
    counts: Counts,
    /// A follower that checks every signature, and hears of everything at once.
    truth: (Chain, FollowLedger),
    accepted: BTreeSet<TxHash>,
    decided: BTreeSet<TxHash>,
    forged: BTreeSet<Position>,
    /// The position at which each sender's, and anyone's, last included transaction could first run.
    ready_at: BTreeMap<Address, Position>,
    last_ready_at: Position,
    /// What a sender sent before this position may have waited behind a heavy transaction of its own.
    deferred_until: BTreeMap<Address, Position>,
    /// For each loss, where the transactions of the blocks in flight stood, and the last such place
    /// that has been committed.
    lost_orders: Vec<(BTreeMap<TxHash, usize>, usize)>,
    cash: Amount,
}

fn cash(ledger: &Store<Ledger>) -> Amount {
    let accounts = ledger.machine.registry().banks().map(|bank| ledger.machine.account(bank));
    accounts.map(|account| account.free + account.allocated).sum::<Amount>()
        + ledger.machine.backing()
}

/// Advances a chain until it has no work, or `most` times.
pub fn advance(chain: &mut Chain, most: usize) -> Vec<Event> {
    let mut events = Vec::new();
    for _ in 0..most {
        if !chain.has_work() {
            break;
        }
        events.extend(chain.advance().expect("P3: a commit is derivable"));
    }
    events
}

impl Promises {
    pub fn new(genesis: Arc<Block>, ledger: &Store<Ledger>) -> Self {
        let cursor = FollowLedger::after(&genesis.proposal());
        Self {
            truth: (Chain::new(genesis.clone()), cursor),
            committed: vec![genesis],
            list: HoldList::default(),
            observer: Observer::default(),
            proofs: BTreeMap::new(),
            stood_in: 0,
            counts: Counts::default(),
            accepted: BTreeSet::new(),
            decided: BTreeSet::new(),
            forged: BTreeSet::new(),
            ready_at: BTreeMap::new(),
            last_ready_at: Position(0),
            deferred_until: BTreeMap::new(),
            lost_orders: Vec::new(),
            notices: Notices::default(),
            cash: cash(ledger),
        }
    }

    pub fn counts(&self) -> Counts {
        [&self.counts, &self.list.counts, &self.observer.counts].into_iter().cloned().sum()
    }

    pub fn count(&self, count: Count) -> usize {
        self.counts().0.get(&count).copied().unwrap_or(0)
    }

    pub fn open(&self) -> usize {
        self.accepted.len() - self.decided.len()
    }

    pub fn truth(&self) -> &Chain {
        &self.truth.0
    }

    pub fn on_accepted(&mut self, hash: TxHash) {
        self.accepted.insert(hash);
    }

    /// Cash has been paid in, or if this is negative, out.
    pub fn on_paid_in(&mut self, amount: i128) {
        self.cash = self.cash.strict_add_signed(amount);
    }

    /// All the cash that Harrowgate should have.
    pub fn cash(&self) -> Amount {
        self.cash
    }

    pub fn on_forged(&mut self, position: Position) {
        self.forged.insert(position);
        self.list.has_forgery = true;
    }

    /// The log has gone on as in `other`.
    pub fn take_log_of(&mut self, other: &Self) {
        self.accepted.clone_from(&other.accepted);
        other.forged.iter().for_each(|position| self.on_forged(*position));
    }

    pub fn on_proof_started(&mut self, block: BlockHash) {
        *self.proofs.entry(block).or_default() += 1;
    }

    pub fn on_noticed(&mut self, write: Write, version: u64) {
        self.counts.add(Count::QueuedWrites, 1);
        if let Action::Edit(id, Edit::TopUp(_) | Edit::Accept) = write.action {
            self.list.helpful.push((id, write.clone()));
        }
        self.notices.on_noticed(write, version);
    }

    pub fn on_extended(
        &mut self,
        builder: &str,
        call: ExtendHolds,
        reply: &Extended,
        expected: &[bool],
        ledger: &Store<Ledger>,
    ) {
        self.counts.add(Count::HoldCalls, 1);
        self.list.on_extended(builder, call, reply, expected, ledger);
    }

    pub fn on_requests(&self, chain: &Chain, requests: &[Request]) {
        for request in requests {
            let Request::Post(call) = request else { continue };
            for header in &call.wants.blocks {
                let sealed = chain.uncommitted_block(header.hash());
                let holds = sealed.expect("a builder has what it orders").block.holds();
                assert!(
                    self.list.has_had(holds),
                    "P6: a proof was ordered before its legs were judged"
                );
            }
        }
    }

    pub fn on_observed(&mut self, now_ms: u64, chain: &Chain, events: &[Event]) {
        let heard =
            self.list.loss_at(chain.holds().1).map(|from| from.max(chain.head().holds().len));
        let shows_lost = heard.is_some_and(|from| chain.next_index() > from);
        assert!(!shows_lost, "P4: a node shows results that it knows to be lost");
        self.list.deadlines.hear(chain);
        self.observer.hear(now_ms, chain, events, &self.list.losses);
    }

    pub fn on_finalized(&self, node: &str, block: &Block) {
        self.check_is_committed(node, &block.header);
    }

    /// Runs at the end of each tick.
    pub fn check(&mut self, log: &Store<Log>, ledger: &Store<Ledger>) {
        assert_eq!(cash(ledger), self.cash, "P8: cash on Harrowgate changed");
        let reserve = self.head().account(gateway::ADDRESS).balance;
        let backed = reserve + U256::from(ledger.machine.backing());
        assert_eq!(backed, U256::from(TOTAL_SUPPLY), "P8: the backing is not what circulates");
        let head = ledger.machine.record().hash;
        assert_eq!(head, self.head().hash(), "P2: the head moved without a commit");

        self.notices.follow(ledger);
        self.check_list_is_true(log, ledger);
    }

    /// The first entry that true execution does not ask for must be the liar's, unless a forged
    /// record has misled a builder.
    fn check_list_is_true(&mut self, log: &Store<Log>, ledger: &Store<Ledger>) {
        let (chain, cursor) = &mut self.truth;
        let batch = log.read(chain.log_end());
        chain.on_log(batch.first, Decoded::batch(batch.first, batch.records, Mode::Verify));
        let txs = chain.steps_from(batch.first).filter_map(|step| step.tx());
        txs.for_each(|tx| self.list.deadlines.on_record(tx));
        let update = ledger.machine.ledger_update(cursor, &ledger.tables);
        assert!(cursor.advance(&update), "P4: Harrowgate's feed has a gap");
        if update.holds.epoch > chain.holds().0 {
            let txs = chain.branch().iter().flat_map(|sealed| &sealed.block.txs);
            let txs = txs.chain(chain.pending().txs().iter());
            self.lost_orders.push((txs.map(|tx| tx.hash).zip(0..).collect(), 0));
        }
        chain.on_ledger(update);
        advance(chain, usize::MAX);
        let is_explained = self.first_false_entry().is_none_or(|entry| {
            entry.is_liars || self.forged.range(..=entry.question.position()).next().is_some()
        });
        assert!(is_explained, "P8: an entry of the list has no transaction behind it");
    }

    fn first_false_entry(&self) -> Option<&hold_list::Entry> {
        let asked =
            self.truth().tip().holds().len as usize + self.truth().pending().entries().len();
        self.list.entries.get(asked).filter(|entry| entry.answer.lost_from().is_none())
    }

    pub fn has_false_entry(&self) -> bool {
        self.first_false_entry().is_some()
    }

    fn check_is_committed(&self, who: &str, header: &BlockHeader) {
        let committed = self.committed.get(header.number as usize).map(|block| block.hash());
        assert_eq!(committed, Some(header.hash()), "P3: {who} calls an uncommitted block final");
    }

    fn head(&self) -> &Arc<Block> {
        self.committed.last().expect("it starts with genesis")
    }
}
