//! Random edits, holds, freezes, time and commits, with the promises checked after every step.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use kestrel_ledger::rules::{About, Action, Allocation, Edit, Kind, Ledger, Party, State};
use kestrel_protocol::{
    Amount, Leg, LegKind,
    ledger::{HoldAnswer, Verdict},
};
use kestrel_raft::{Machine, ReadTables};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    blocks::{self, BANKS, CIRCULATION, OPENING_CASH, WALLET},
    world::{HOLD_MS, World, made, tx},
};

const SEEDS: u64 = 100;
const STEPS: usize = 400;

/// A transaction that Harrowgate has said is held.
struct Promise {
    legs: Vec<Leg>,
    until_ms: u64,
}

struct Run {
    world: World,
    rng: StdRng,
    ids: Vec<B256>,
    /// By position.
    promises: BTreeMap<u64, Promise>,
    position: u64,
    settled: BTreeSet<B256>,
    ended: BTreeMap<B256, Allocation>,
    closing_since_ms: BTreeMap<B256, u64>,
    settled_while_closing: usize,
}

impl Run {
    fn new(seed: u64) -> Self {
        Self {
            world: World::new(),
            rng: StdRng::seed_from_u64(seed),
            ids: Vec::new(),
            promises: BTreeMap::new(),
            position: 0,
            settled: BTreeSet::new(),
            ended: BTreeMap::new(),
            closing_since_ms: BTreeMap::new(),
            settled_while_closing: 0,
        }
    }

    fn step(&mut self) {
        match self.rng.random_range(0..100) {
            _ if self.ids.is_empty() => self.create(),
            0..12 => self.create(),
            12..40 => self.edit(),
            40..72 => self.hold(),
            72..80 => self.ask_again(),
            80..88 => self.commit(),
            88..90 => self.freeze(),
            _ => self.world.pass(self.rng.random_range(0..20_000)),
        }
    }

    fn bank(&mut self) -> &'static str {
        BANKS.choose(&mut self.rng).unwrap()
    }

    fn name(&self, bank: kestrel_ledger::rules::BankId) -> String {
        self.world.genesis_config.name(Party::Bank(bank)).to_owned()
    }

    fn recent(&mut self) -> (B256, Allocation) {
        let id = *self.ids[self.ids.len().saturating_sub(4)..].choose(&mut self.rng).unwrap();
        (id, self.world.allocation(id))
    }

    fn create(&mut self) {
        let (owner, recipient, amount) = (self.bank(), self.bank(), self.rng.random_range(1..20));
        let expires_at_ms = self.world.now_ms + self.rng.random_range(1..40_000);
        let action = match self.rng.random_range(0..5) {
            0 => Action::CreateDeposit { wallet: WALLET, amount },
            kind => Action::CreateAllocation {
                recipient: self.world.bank(recipient),
                amount,
                drawer: None,
                expires_at_ms: (kind == 1).then_some(expires_at_ms),
            },
        };
        if let Ok((id, _)) = self.world.write(owner, action).map(made) {
            self.ids.push(id);
            let _ = self.world.edit(recipient, id, Edit::Accept);
        }
    }

    fn edit(&mut self) {
        let (id, allocation) = self.recent();
        let amount = self.rng.random_range(1..=allocation.amount.max(1));
        let recipient = allocation.recipient().unwrap_or(allocation.owner);
        let edits = [
            (recipient, Edit::Accept),
            (recipient, Edit::Accept),
            (recipient, Edit::WithdrawAcceptance),
            (allocation.owner, Edit::TopUp(amount)),
            (allocation.owner, Edit::Reduce(amount)),
            (allocation.owner, Edit::Reduce(amount)),
            (allocation.owner, Edit::Revoke),
            (allocation.owner, Edit::CancelDeposit),
        ];
        let (bank, edit) = *edits.choose(&mut self.rng).unwrap();
        if self.world.edit(&self.name(bank), id, edit).is_ok() {
            self.closing_since_ms.entry(id).or_insert(self.world.now_ms);
        }
    }

    fn leg(&mut self) -> Leg {
        let (id, allocation) = self.recent();
        let (reference, amount) = (self.rng.random(), self.rng.random_range(0..6));
        match allocation.recipient() {
            Some(recipient) => blocks::withdrawal(reference, id, &self.name(recipient), amount),
            None => blocks::claim(id, allocation.opening_amount),
        }
    }

    fn hold(&mut self) {
        let legs: Vec<Leg> = (0..self.rng.random_range(1..3)).map(|_| self.leg()).collect();
        self.position += 1;
        self.ask(self.position, legs);
    }

    fn ask_again(&mut self) {
        let positions: Vec<u64> = self.promises.keys().copied().collect();
        if let Some(position) = positions.choose(&mut self.rng) {
            let promise = self.promises.remove(position).unwrap();
            self.ask(*position, promise.legs);
        }
    }

    fn ask(&mut self, position: u64, legs: Vec<Leg>) {
        let needed_ms = self.rng.random_range(0..HOLD_MS);
        let epoch = self.world.ledger.heartbeat().holds_epoch;
        match self.world.ask(tx(position, &legs), needed_ms) {
            HoldAnswer::Held { until_ms } => {
                assert!(until_ms >= self.world.now_ms + needed_ms);
                self.promises.insert(position, Promise { legs, until_ms });
            }
            // Holds were ended, and a transaction that shared one has been told by the epoch.
            _ if self.world.ledger.heartbeat().holds_epoch > epoch => {
                self.promises
                    .retain(|_, promise| !promise.legs.iter().any(|leg| legs.contains(leg)));
            }
            _ => {}
        }
    }

    fn freeze(&mut self) {
        let (name, frozen) = (self.bank(), self.rng.random_bool(0.3));
        let (bank, epoch) = (self.world.bank(name), self.world.ledger.heartbeat().holds_epoch);
        self.world.freeze(name, frozen);
        let world = &self.world;
        let hit = |leg: &Leg| frozen && world.allocation(source(leg)).involves(bank);
        let broken =
            self.promises.extract_if(.., |_, promise| promise.legs.iter().any(hit)).count();
        assert!(broken == 0 || world.ledger.heartbeat().holds_epoch > epoch);
    }

    /// Commits most of the promised legs up to some position, perhaps with one that was never held.
    fn commit(&mut self) {
        let end = self.rng.random_range(self.world.ledger.record().end.0..=self.position + 1);
        self.position = self.position.max(end);
        let later = self.promises.split_off(&end);
        let mut legs = Vec::<Leg>::new();
        for promise in std::mem::replace(&mut self.promises, later).into_values() {
            if self.rng.random_bool(0.8) && !promise.legs.iter().any(|leg| legs.contains(leg)) {
                legs.extend(promise.legs);
            }
        }
        let closing = |leg: &&Leg| self.world.allocation(source(leg)).state() == State::Closing;
        self.settled_while_closing += legs.iter().filter(closing).count();

        let with_unheld = [vec![self.leg()], legs.clone()].concat();
        match self.world.submit(self.world.next_block(end, &with_unheld)) {
            Verdict::Committed => legs = with_unheld,
            Verdict::Rejected(_) => self.world.commit(end, &legs),
        }
        for leg in &legs {
            assert!(self.settled.insert(leg.id), "an ID settled twice");
            assert!(!self.ended.contains_key(&source(leg)), "it settled on an ended allocation");
        }
        // The gateway would revert a later transaction that used one of these IDs.
        self.promises.retain(|_, promise| !promise.legs.iter().any(|leg| legs.contains(leg)));
    }

    fn check(&mut self) {
        let World { ledger, tables, now_ms, .. } = &self.world;
        self.promises.retain(|_, promise| promise.until_ms > *now_ms);
        let promised = self.promises.values().flat_map(|promise| &promise.legs);
        let promised: BTreeMap<B256, Leg> = promised.map(|leg| (leg.id, leg.clone())).collect();
        let promised: Vec<Leg> = promised.into_values().collect();
        assert_eq!(ledger.test_legs(&promised, tables), Ok(()), "a hold did not protect its leg");

        let accounts = BANKS.map(|name| self.world.account(name));
        let cash: Amount = accounts.iter().map(|account| account.free + account.allocated).sum();
        assert_eq!(cash + ledger.backing(), 3 * OPENING_CASH + CIRCULATION);
        for (bank, account) in self.world.genesis_config.banks().zip(accounts) {
            let owned = ledger.open_allocations().filter(|(_, open)| open.owner == bank);
            assert_eq!(owned.map(|(_, open)| open.amount).sum::<Amount>(), account.allocated);
        }
        for &id in &self.ids {
            let allocation = self.world.allocation(id);
            let legs = promised.iter().filter(|leg| source(leg) == id);
            assert!(legs.map(|leg| leg.amount).sum::<Amount>() <= allocation.held);
            assert!(allocation.held <= allocation.amount);
            if allocation.ended || self.ended.contains_key(&id) {
                assert_eq!(*self.ended.entry(id).or_insert(allocation), allocation);
            }
            if allocation.state() == State::Closing {
                let since_ms = *self.closing_since_ms.entry(id).or_insert(*now_ms);
                assert!(*now_ms < allocation.held_until_ms, "it outlived closesBy");
                assert!(allocation.held_until_ms <= since_ms + HOLD_MS, "a bank waits too long");
            } else {
                self.closing_since_ms.remove(&id);
            }
        }
    }

    fn reload(&mut self) {
        let World { ledger, tables, genesis_config, .. } = &mut self.world;
        ledger.checkpoint(tables);
        let loaded = Ledger::load(genesis_config, tables);
        assert!(loaded == *ledger, "the tables do not give the same state");
        *ledger = loaded;
    }

    /// Each bank's balances follow from its updates alone, at every update.
    fn check_statements(&self) {
        for bank in self.world.genesis_config.banks() {
            let (mut free, mut allocated) = (OPENING_CASH, 0);
            let updates = self.world.updates(Party::Bank(bank), 0);
            for update in &updates {
                if let About::Allocation { owner, payee, .. } = update.about {
                    use kestrel_ledger::rules::Payee;
                    let own = if owner == bank { update.amount } else { 0 };
                    let paid = if payee == Payee::Bank(bank) { update.amount } else { 0 };
                    (free, allocated) = match update.kind {
                        Kind::Created | Kind::ToppedUp => (free - own, allocated + own),
                        Kind::Settled if payee == Payee::Backing => (free, allocated - own),
                        Kind::Settled => (free + own + paid, allocated - own),
                        _ => (free + own, allocated - own),
                    };
                }
                assert_eq!((update.free, update.allocated), (free, allocated));
            }
            let account = self.world.ledger.account(bank);
            assert_eq!((account.free, account.allocated), (free, allocated));
            for after in 0..=updates.len() {
                assert_eq!(self.world.updates(Party::Bank(bank), after as u64), updates[after..]);
            }
        }
    }
}

fn source(leg: &Leg) -> B256 {
    if leg.kind == LegKind::Deposit { leg.id } else { leg.allocation }
}

#[test]
fn cash_is_conserved_and_holds_protect_their_legs_whatever_happens() {
    let mut settled_while_closing = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        for _ in 0..STEPS {
            run.step();
            run.check();
        }
        run.check_statements();
        settled_while_closing += run.settled_while_closing;
    }
    assert!(settled_while_closing > 200, "only {settled_while_closing} legs raced an edit");
}

#[test]
fn a_replica_that_keeps_reloading_ends_with_the_same_state_and_tables() {
    for seed in 0..SEEDS / 4 {
        let (mut steady, mut restarting) = (Run::new(seed), Run::new(seed));
        for step in 0..STEPS {
            for run in [&mut steady, &mut restarting] {
                run.step();
                run.check();
            }
            if step % 7 == 0 {
                restarting.reload();
            }
        }
        steady.reload();
        restarting.reload();
        assert!(steady.world.ledger == restarting.world.ledger, "seed {seed}");
        for &table in Ledger::TABLES {
            let rows = |run: &Run| run.world.tables.range(table, &[0], None).collect::<Vec<_>>();
            assert!(rows(&steady) == rows(&restarting), "seed {seed}, {table:?}");
        }
    }
}
