//! The same runs, while banks are admitted and retired and cash moves outside blocks.

use kestrel_ledger::rules::{Action, Done, Request, Retirement, Route, Stage, Written};
use rand::{Rng, seq::IndexedRandom};

use super::{Run, SEEDS, STEPS};
use crate::{
    movements::{terms, with_approver},
    registry::admission,
};

const NEWCOMERS: [&str; 3] = ["acacia", "elm", "yew"];

impl Run {
    fn members_command(&mut self) -> (&'static str, Action) {
        let (name, other) = (self.bank(), self.bank());
        let (world, rng) = (&self.world, &mut self.rng);
        let free = world.account(name).free;
        let amount = *[1, 7, 30, 500, free, free + 1].choose(rng).unwrap();
        let id = world.ledger.requests().choose(rng).map(|it| it.id()).unwrap_or_default();
        match rng.random_range(0..20) {
            0..6 => (name, Action::Transfer(terms(world, other, amount))),
            6..9 => ("operator", Action::PayIn(terms(world, name, amount))),
            9..12 => ("operator", Action::PayOut(terms(world, name, amount))),
            12..17 => ("approver", Action::Approve(Request { id }.into())),
            17 => ("operator", Action::CancelRequest(Request { id }.into())),
            18 => ("operator", Action::RetireBank(Retirement { bank: world.bank(name) }.into())),
            _ => NEWCOMERS.choose(rng).map(|new| ("operator", admission(new, new))).unwrap(),
        }
    }

    /// Sends each command twice, and expects cash to come or go only by the first result.
    fn members_step(&mut self) {
        let (party, action) = self.members_command();
        let write = self.world.command(party, action);
        let written = self.world.try_write(write.clone());
        self.world.try_write(write.clone());
        match written {
            Written::Queued { wait } => self.queued.push((wait, write, self.world.now_ms)),
            Written::Applied(Ok(Done::BankAdded(bank))) => {
                let name = self.name(bank);
                self.banks.extend(NEWCOMERS.into_iter().find(|new| *new == name));
                self.count("admissions", 1);
            }
            Written::Applied(Ok(Done::BankRetired(_))) => self.count("retirements", 1),
            Written::Applied(Ok(Done::Movement(movement, Stage::Settled))) => {
                match movement.route {
                    Route::PayIn => self.total += movement.terms.amount,
                    Route::PayOut => self.total -= movement.terms.amount,
                    Route::Transfer { .. } => {}
                }
                self.count(movement.route.into(), 1);
            }
            _ => {}
        }
        self.check_cash();
    }
}

#[test]
fn cash_is_conserved_while_banks_and_cash_come_and_go() {
    let runs = (0..SEEDS / 2).map(|seed| {
        println!("seed {seed}");
        let mut run = Run { world: with_approver(), lapse_ahead_ms: 250, ..Run::new(seed) };
        for step in 0..STEPS {
            run.step();
            run.members_step();
            if step % 50 == 0 {
                run.world.reload();
            }
        }
        run.check_statements();
        run.count("legs", run.settled.len());
        run.seen
    });
    let seen = Vec::from_iter(runs);
    for what in ["admissions", "retirements", "transfer", "pay_in", "pay_out", "legs"] {
        let times: usize = seen.iter().filter_map(|seen| seen.get(what)).sum();
        assert!(times >= 50, "{what}: {times}");
    }
}
