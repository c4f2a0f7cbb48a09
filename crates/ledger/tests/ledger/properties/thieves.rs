//! Random restores, each to any earlier state and with no archive, while thieves use every token that
//! a bank has ever replaced. The approver is honest, and the operator reopens and unfreezes at will.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use kestrel_ledger::rules::{Action, Done, Edit, Ledger, NewToken, Party, Request, Stage, Waiting};
use kestrel_raft::{Machine, MemoryTables};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{SEEDS, STEPS};
use crate::{
    blocks::BANKS,
    feeds::SourceCopy,
    movements::terms,
    rejoining::{as_token, deployment, reopen},
    world::{World, leg, made},
};

/// What a bank knows, which no restore undoes.
struct Bank {
    token: B256,
    leaked: Vec<B256>,
    revoked: BTreeSet<B256>,
}

struct Run {
    world: World,
    rng: StdRng,
    banks: BTreeMap<&'static str, Bank>,
    backups: Vec<(Ledger, MemoryTables)>,
    generation: u64,
    seen: BTreeMap<&'static str, usize>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut world = deployment();
        let bank = |name| {
            let token = kestrel_ledger::rules::token_hash(name);
            (name, Bank { token, leaked: Vec::new(), revoked: BTreeSet::new() })
        };
        let (backups, banks) = (vec![world.saved()], BANKS.map(bank).into());
        Self {
            world,
            rng: StdRng::seed_from_u64(seed),
            banks,
            backups,
            generation: 0,
            seen: [].into(),
        }
    }

    fn count(&mut self, what: &'static str, has_happened: bool) {
        *self.seen.entry(what).or_default() += usize::from(has_happened);
    }

    fn fresh(&mut self) -> B256 {
        B256::from(self.rng.random::<[u8; 32]>())
    }

    fn by_bank(&mut self, name: &str, action: Action) -> Option<Done> {
        as_token(&mut self.world, name, self.banks[name].token, action).ok()
    }

    fn step(&mut self) {
        let name = *BANKS.choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..100) {
            0..2 => self.restore(),
            2..10 => self.backups.push(self.world.saved()),
            10..16 => reopen(&mut self.world),
            16..20 => self.world.freeze(name, self.rng.random_bool(0.2)),
            20..32 => self.allocate(name),
            32..40 => self.revoke(name),
            40..46 => self.replace_token(name),
            46..60 => self.rejoin(name),
            60..75 => self.answer_a_request(),
            75..78 => self.world.reload(),
            _ => self.steal(name),
        }
        self.check();
    }

    fn restore(&mut self) {
        (self.world.ledger, self.world.tables) =
            self.backups.choose(&mut self.rng).unwrap().clone();
        self.generation += 1;
        self.world.ledger.go_on_by_force(Some(self.generation), 0, &mut self.world.tables);
        self.world.pass(3_600_000);
    }

    fn allocate(&mut self, name: &str) {
        if let Some(done) = self.by_bank(name, self.world.offer(5, None)) {
            self.by_bank("birch", Action::Edit(made(done).0, Edit::Accept));
        }
    }

    fn revoke(&mut self, name: &str) {
        let (ledger, owner) = (&self.world.ledger, self.world.bank(name));
        let own = ledger.open_allocations().filter(|(_, it)| it.owner == owner);
        let Some(id) = own.map(|(id, _)| *id).min() else { return };
        if self.by_bank(name, Action::Edit(id, Edit::Revoke)).is_some() {
            self.banks.get_mut(name).unwrap().revoked.insert(id);
        }
    }

    fn redo_revocations(&mut self, name: &str) {
        for id in self.banks[name].revoked.clone() {
            self.by_bank(name, Action::Edit(id, Edit::Revoke));
        }
    }

    fn replace_token(&mut self, name: &str) {
        self.redo_revocations(name);
        let hash = self.fresh();
        if self.by_bank(name, Action::RotateOwnToken(NewToken { hash }.into())).is_some() {
            let bank = self.banks.get_mut(name).unwrap();
            bank.leaked.push(std::mem::replace(&mut bank.token, hash));
        }
    }

    /// The manual's steps: with its token if that works, and otherwise through the officers.
    fn rejoin(&mut self, name: &str) {
        let (party, token) = (Party::Bank(self.world.bank(name)), self.banks[name].token);
        if self.world.ledger.authenticate(token) == Some(party) {
            self.redo_revocations(name);
            self.by_bank(name, Action::Rejoin);
        } else if self.world.write("operator", Action::RotateToken(party, token)).is_err() {
            // A thief has ended it.
            self.banks.get_mut(name).unwrap().token = self.fresh();
        }
    }

    fn answer_a_request(&mut self) {
        let Some(&Waiting::Takeover(it)) = self.world.ledger.requests().choose(&mut self.rng)
        else {
            return;
        };
        let name = self.world.ledger.registry().name(Party::Bank(it.bank));
        let (is_banks, request) = (self.banks[name].token == it.token_hash, Request { id: it.id });
        let answer = if is_banks { Action::Approve } else { Action::CancelRequest };
        let was_frozen = self.world.ledger.is_frozen(it.bank);
        self.world.write("approver", answer(request.into())).ok();
        self.count("late returns", was_frozen && !self.world.ledger.is_frozen(it.bank));
    }

    fn steal(&mut self, name: &str) {
        let mut leaked = self.banks[name].leaked.iter().copied();
        let Some(token) = leaked.find(|it| self.world.ledger.authenticate(*it).is_some()) else {
            return;
        };
        let other = BANKS.into_iter().find(|it| *it != name).unwrap();
        let attempts = [
            Action::Transfer(terms(&self.world, other, 1)),
            self.world.offer(1, None),
            Action::Rejoin,
            Action::RotateOwnToken(NewToken { hash: self.fresh() }.into()),
        ];
        let attempt = attempts.choose(&mut self.rng).unwrap().clone();
        let outcome = as_token(&mut self.world, name, token, attempt);
        assert!(matches!(outcome, Err(_) | Ok(Done::Takeover(_, Stage::Pending))), "{outcome:?}");
        self.count("thefts tried after reopening", !self.world.ledger.is_closed());
        self.count("thieves' requests", outcome.is_ok());
    }

    fn check(&mut self) {
        let World { ledger, tables, now_ms, .. } = &self.world;
        let mut revived = 0;
        for (name, bank) in &self.banks {
            if bank.leaked.iter().any(|it| ledger.authenticate(*it).is_some()) {
                assert!(ledger.check_may_read(self.world.bank(name)).is_err(), "a thief can read");
            }
            for id in bank.revoked.iter().filter(|_| !ledger.is_closed()) {
                let drawn = ledger.judge(&[leg(1, *id, 1)], *now_ms, tables);
                assert!(drawn.is_err(), "a revoked allocation can be drawn");
                revived += usize::from(ledger.allocation(*id, tables).is_some_and(|it| !it.ended));
            }
        }
        self.count("revived allocations after reopening", revived > 0);
    }

    /// With no more restores, thefts or freezes, every bank gets back to work.
    fn finish(&mut self) {
        reopen(&mut self.world);
        let (mut copy, mut feed) = (SourceCopy::default(), SourceCopy::default().resume());
        for name in BANKS {
            self.world.freeze(name, false);
            for _ in 0..3 {
                self.rejoin(name);
                while !self.world.ledger.requests().is_empty() {
                    self.answer_a_request();
                }
                copy.take(feed.next(&self.world.ledger));
                copy.assert_copies(&self.world);
            }
        }
        for (payer, payee) in BANKS.into_iter().zip(BANKS.into_iter().cycle().skip(1)) {
            let transfer = Action::Transfer(terms(&self.world, payee, 1));
            as_token(&mut self.world, payer, self.banks[payer].token, transfer).unwrap();
        }
        self.check();
    }
}

#[test]
fn no_bank_goes_on_with_an_old_right_and_every_bank_returns() {
    let mut seen = BTreeMap::<&str, usize>::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        (0..STEPS).for_each(|_| run.step());
        run.finish();
        run.seen.into_iter().for_each(|(what, times)| *seen.entry(what).or_default() += times);
    }
    println!("{seen:?}");
    assert!(seen.len() == 4 && seen.values().all(|times| *times >= 50), "{seen:?}");
}
