//! Random edits, questions, freezes, objections, time and commits, with the promises checked after
//! every step. The builder guesses its predictions, so many are wrong.

mod members;
mod thieves;

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    About, Action, Allocation, BankId, Edit, Expiry, Kind, LONGEST_EDIT_WAIT_MS, Ledger, Party,
    Payee, SourceFeed, State, Write, Written,
};
use kestrel_protocol::{
    Amount, Answer, Fork, Leg, Question,
    holds::{ExtendHolds, Stopped},
    ledger::{Rejection, Verdict},
};
use kestrel_raft::{Machine, ReadTables};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    blocks::{self, BANKS, CIRCULATION, OPENING_CASH, WALLET},
    builder::{DENIED, held},
    feeds::SourceCopy,
    world::{HOLD_MS, World, made},
};

const SEEDS: u64 = 200;
const STEPS: usize = 400;

struct Run {
    world: World,
    rng: StdRng,
    banks: Vec<&'static str>,
    /// All the cash that there should be.
    total: Amount,
    /// How long before an edit's deadline this protocol version ends holds.
    lapse_ahead_ms: u64,
    ids: Vec<B256>,
    /// Writes that wait for the builder, each with its wait's number and its own time.
    queued: Vec<(u64, Write, u64)>,
    settled: BTreeSet<B256>,
    ended: BTreeMap<B256, Allocation>,
    closing_by_ms: BTreeMap<B256, u64>,
    copy: SourceCopy,
    feed: SourceFeed,
    /// How often each interesting thing happened.
    seen: BTreeMap<&'static str, usize>,
}

impl Run {
    fn new(seed: u64) -> Self {
        Self {
            world: World::new(),
            rng: StdRng::seed_from_u64(seed),
            banks: BANKS.into(),
            total: 3 * OPENING_CASH + CIRCULATION,
            lapse_ahead_ms: 0,
            ids: Vec::new(),
            queued: Vec::new(),
            settled: BTreeSet::new(),
            ended: BTreeMap::new(),
            closing_by_ms: BTreeMap::new(),
            copy: SourceCopy::default(),
            feed: SourceCopy::default().resume(),
            seen: BTreeMap::new(),
        }
    }

    fn step(&mut self) {
        let (epoch, proved) = (self.world.builder.epoch, self.world.builder.clone());
        let cause = match self.rng.random_range(0..100) {
            _ if self.ids.is_empty() => self.create(),
            0..14 => self.create(),
            14..36 => self.edit(),
            36..76 => self.extend(),
            76..86 => self.commit(),
            86..88 => self.freeze(),
            88..89 => self.object(),
            _ => self.pass(),
        };
        if self.world.builder.epoch > epoch {
            self.count(cause.expect("nothing else may cut the list back"), 1);
            if proved.first_manifest().0.holds.len > self.world.builder.tip().len {
                let verdict = self.world.submit(proved.first_block());
                assert_eq!(verdict, Verdict::Rejected(Rejection::NotHeld));
            }
        }
        self.check_cash();
        self.check_allocations();
        self.check_queued();
        self.copy.take(self.feed.next(&self.world.ledger));
        self.copy.assert_copies(&self.world);
    }

    fn count(&mut self, what: &'static str, times: usize) {
        *self.seen.entry(what).or_default() += times;
    }

    fn bank(&mut self) -> &'static str {
        self.banks.choose(&mut self.rng).unwrap()
    }

    fn name(&self, bank: BankId) -> String {
        self.world.ledger.registry().name(Party::Bank(bank)).to_owned()
    }

    fn recent(&mut self) -> (B256, Allocation) {
        let id = *self.ids[self.ids.len().saturating_sub(4)..].choose(&mut self.rng).unwrap();
        (id, self.world.allocation(id))
    }

    fn write(&mut self, bank: &str, action: Action) -> Option<B256> {
        let write = self.world.command(bank, action);
        match self.world.try_write(write.clone()) {
            Written::Applied(outcome) => return Some(made(outcome.ok()?).0),
            Written::Repeated => unreachable!("each command has a new ID"),
            Written::Queued { wait } => self.queued.push((wait, write, self.world.now_ms)),
            Written::Noticed { .. } | Written::Busy => unreachable!("no call turns notices on"),
        }
        self.count("queued writes", 1);
        None
    }

    /// Each step returns why it may cut the list back, if it may.
    fn create(&mut self) -> Option<&'static str> {
        let (owner, recipient, amount) = (self.bank(), self.bank(), self.rng.random_range(1..20));
        let expiry = Expiry::AfterMs(self.rng.random_range(1..40_000));
        let action = match self.rng.random_range(0..5) {
            0 => Action::CreateDeposit { wallet: WALLET, amount },
            kind => Action::CreateAllocation {
                recipient: self.world.bank(recipient),
                amount,
                drawer: None.into(),
                expiry: if kind == 1 { expiry } else { Expiry::Never },
            },
        };
        let id = self.write(owner, action)?;
        self.ids.push(id);
        self.write(recipient, Action::Edit(id, Edit::Accept));
        None
    }

    fn edit(&mut self) -> Option<&'static str> {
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
        self.write(&self.name(bank), Action::Edit(id, edit));
        None
    }

    /// References come from a small range, so that some repeat an ID that is held or has settled.
    fn leg(&mut self) -> Leg {
        let (id, allocation) = self.recent();
        let reference = self.settled.len() as u64 * 4 + self.rng.random_range(0..40);
        let Some(recipient) = allocation.recipient() else {
            return blocks::claim(id, allocation.opening_amount);
        };
        blocks::withdrawal(reference, id, &self.name(recipient), self.rng.random_range(0..6))
    }

    fn extend(&mut self) -> Option<&'static str> {
        if self.world.builder.entries.is_empty() || self.rng.random_bool(0.25) {
            self.world.open();
        }
        let predictions: Vec<_> = (0..self.rng.random_range(1..4)).map(|_| self.guess()).collect();
        let before: BTreeMap<_, _> =
            self.ids.iter().map(|id| (*id, self.world.allocation(*id))).collect();
        let call = self.world.builder.call(predictions.clone());
        let call = ExtendHolds { is_caught_up: self.rng.random_bool(0.8), ..call };
        let reply = self.world.send("builder-1", call);
        let is_wrong =
            |(index, answer): (usize, &Answer)| !answer.agrees_with(&predictions[index].1);
        let wrong = reply.answers.iter().enumerate().position(is_wrong);
        assert_eq!(reply.answers.len(), wrong.map_or(predictions.len(), |index| index + 1));
        assert_eq!(reply.stopped, wrong.map(|_| Stopped::WrongPrediction));
        for ((question, _), answer) in predictions.iter().zip(&reply.answers) {
            let Question::Legs { timestamp_ms, .. } = question else { unreachable!() };
            for source in held(question, answer).iter().map(|leg| before[&leg.source()]) {
                assert_eq!(source.state(), State::Live, "a hold followed a reported edit");
                assert!(source.expires_at_ms.is_none_or(|at_ms| *timestamp_ms < at_ms));
            }
        }
        None
    }

    /// The log's clock may be behind the ledger's, or ahead of it.
    fn guess(&mut self) -> (Question, Answer) {
        let legs: Vec<Leg> = (0..self.rng.random_range(1..3)).map(|_| self.leg()).collect();
        let timestamp_ms =
            (self.world.now_ms + self.rng.random_range(0..10_000)).saturating_sub(5_000);
        let passes = self.world.ledger.judge(&legs, timestamp_ms, &self.world.tables).is_ok();
        let guess = if passes == self.rng.random_bool(0.95) { Answer::Held } else { DENIED };
        (self.world.builder.legs(timestamp_ms, &legs), guess)
    }

    /// Whatever has happened since its legs were held, the block that the list starts with commits.
    fn commit(&mut self) -> Option<&'static str> {
        self.world.builder.entries.front()?;
        for leg in self.world.builder.first_manifest().1 {
            let source = self.world.allocation(leg.source());
            assert!(self.settled.insert(leg.id), "an ID settled twice");
            assert!(!self.ended.contains_key(&leg.source()), "it settled on an ended allocation");
            assert!(source.accepted, "it settled on an allocation that was reported as offered");
            let mut banks = source.recipient().into_iter().chain([source.owner]);
            assert!(!banks.any(|bank| self.world.ledger.is_frozen(bank)));
            self.count("legs that raced an edit", usize::from(source.state() == State::Closing));
        }
        self.world.commit();
        None
    }

    fn freeze(&mut self) -> Option<&'static str> {
        let (name, frozen) = (self.bank(), self.rng.random_bool(0.3));
        let (World { builder, .. }, bank) = (&self.world, self.world.bank(name));
        let is_hit = |leg: &Leg| frozen && self.world.allocation(leg.source()).involves(bank);
        let entries = builder.entries.iter();
        let kept = entries.take_while(|(asked, answer, _)| !held(asked, answer).iter().any(is_hit));
        let kept = kept.count();
        self.world.freeze(name, frozen);
        assert_eq!(self.world.builder.entries.len(), kept);
        Some("freezes")
    }

    fn object(&mut self) -> Option<&'static str> {
        let kept = self.rng.random_range(0..=self.world.builder.entries.len());
        self.world.object("north", self.world.builder.entries.get(kept)?.2, false);
        assert_eq!(self.world.builder.entries.len(), kept);
        Some("objections")
    }

    fn pass(&mut self) -> Option<&'static str> {
        let most_ms = *[500, 30_000].choose(&mut self.rng).unwrap();
        self.world.pass(self.rng.random_range(0..most_ms));
        let has_lapsed = |by_ms: &u64| self.world.now_ms + self.lapse_ahead_ms >= *by_ms;
        self.closing_by_ms.values().any(has_lapsed).then_some("lapses")
    }

    fn check_cash(&self) {
        let ledger = &self.world.ledger;
        let accounts = Vec::from_iter(self.banks.iter().map(|name| self.world.account(name)));
        let cash: Amount = accounts.iter().map(|account| account.free + account.allocated).sum();
        assert_eq!(cash + ledger.backing(), self.total);
        for (bank, account) in self.world.ledger.registry().banks().zip(accounts) {
            assert!(!ledger.is_retired(bank) || account.free + account.allocated == 0);
            let owned = ledger.open_allocations().filter(|(_, open)| open.owner == bank);
            assert_eq!(owned.map(|(_, open)| open.amount).sum::<Amount>(), account.allocated);
        }
    }

    fn check_allocations(&mut self) {
        let World { builder, now_ms, .. } = &self.world;
        for &id in &self.ids {
            let allocation = self.world.allocation(id);
            let listed = builder.held_legs().filter(|leg| leg.source() == id);
            let listed = listed.fold((0, 0), |(count, sum), leg| (count + 1, sum + leg.amount));
            assert_eq!((allocation.holds, allocation.held), listed, "a hold outlived its entry");
            assert!(allocation.held <= allocation.amount);
            if allocation.ended || self.ended.contains_key(&id) {
                assert_eq!(*self.ended.entry(id).or_insert(allocation), allocation);
            }
            if allocation.state() == State::Closing {
                assert!(*now_ms < allocation.closes_by_ms, "it outlived closesBy");
                let ledger = &self.world.ledger;
                let hold_ms = if ledger.has(Fork::HoldTimeDoubles) {
                    ledger.hold_time().present_ms
                } else {
                    HOLD_MS
                };
                let given_ms = *self.closing_by_ms.entry(id).or_insert(now_ms + hold_ms);
                assert_eq!(allocation.closes_by_ms, given_ms, "closesBy moved");
            } else {
                self.closing_by_ms.remove(&id);
            }
        }
    }

    fn check_queued(&mut self) {
        let (world, now_ms) = (&self.world, &self.world.now_ms);
        let is_waiting = |wait: &u64| world.ledger.edit_waits_ended() < *wait;
        let has_applied = |write: &Write| write.is_repeat(&world.tables);
        assert!(self.queued.iter().all(|(wait, write, _)| is_waiting(wait) != has_applied(write)));
        self.queued.retain(|(wait, ..)| is_waiting(wait));
        assert!(self.queued.iter().all(|(.., sent_ms)| *now_ms < sent_ms + LONGEST_EDIT_WAIT_MS));
    }

    /// Each bank's balances follow from its updates alone, at every update.
    fn check_statements(&self) {
        for bank in self.world.ledger.registry().banks() {
            let is_founder = BANKS.contains(&self.name(bank).as_str());
            let (mut free, mut allocated) = (if is_founder { OPENING_CASH } else { 0 }, 0);
            let updates = self.world.updates(Party::Bank(bank), 0);
            for update in &updates {
                if let About::Allocation { owner, payee, .. } = update.about {
                    let own = if owner == bank { update.amount } else { 0 };
                    let paid = if payee == Payee::Bank(bank) { update.amount } else { 0 };
                    (free, allocated) = match update.kind {
                        Kind::Created | Kind::ToppedUp => (free - own, allocated + own),
                        Kind::Settled if payee == Payee::Backing => (free, allocated - own),
                        Kind::Settled => (free + own + paid, allocated - own),
                        _ => (free + own, allocated - own),
                    };
                }
                match update.kind {
                    Kind::PaidIn | Kind::TransferReceived => free += update.amount,
                    Kind::PaidOut | Kind::TransferSent => free -= update.amount,
                    _ => {}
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

#[test]
fn cash_is_conserved_and_holds_protect_their_legs_whatever_happens() {
    let mut seen = BTreeMap::<&str, usize>::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        (0..STEPS).for_each(|_| run.step());
        run.check_statements();
        run.seen.into_iter().for_each(|(what, times)| *seen.entry(what).or_default() += times);
    }
    println!("{seen:?}");
    assert!(seen.len() == 5 && seen.values().all(|times| *times >= 50), "{seen:?}");
}

#[test]
fn a_replica_that_keeps_reloading_ends_with_the_same_state_and_tables() {
    for seed in 0..SEEDS / 8 {
        let (mut steady, mut restarting) = (Run::new(seed), Run::new(seed));
        for step in 0..STEPS {
            steady.step();
            restarting.step();
            if step % 7 == 0 {
                restarting.world.reload();
            }
        }
        steady.world.reload();
        restarting.world.reload();
        assert!(steady.world.ledger == restarting.world.ledger, "seed {seed}");
        for &table in Ledger::TABLES {
            let rows = |run: &Run| run.world.tables.range(table, &[0], None).collect::<Vec<_>>();
            assert!(rows(&steady) == rows(&restarting), "seed {seed}, {table:?}");
        }
    }
}

#[test]
fn a_ledger_whose_history_keeps_being_dropped_decides_everything_alike() {
    for seed in 0..SEEDS / 8 {
        let (mut keeping, mut dropping) = (Run::new(seed), Run::new(seed));
        for step in 0..STEPS {
            keeping.step();
            dropping.step();
            if step % 7 == 0 {
                keeping.world.pass(0);
                dropping.world.pass(0);
                dropping.world.drop_history();
            }
        }
        let state = |Run { world, ids, .. }: &Run| {
            let allocations = Vec::from_iter(ids.iter().map(|id| world.allocation(*id)));
            let accounts = BANKS.map(|name| world.account(name));
            (world.ledger.heartbeat(), world.ledger.holds_tip(), accounts, allocations)
        };
        assert_eq!(state(&keeping), state(&dropping), "seed {seed}");
    }
}
