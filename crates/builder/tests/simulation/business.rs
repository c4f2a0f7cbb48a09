//! A clearing house's commands, among the usual load and faults. Each is sent again later.

mod statements;

use std::collections::{BTreeMap, BTreeSet};

use kestrel_chain::testing::Wallet;
use kestrel_ledger::rules::{
    Action, Appointment, BankId, Date, DayToClose, Done, Drawer, Edit, Expiry, NewBank,
    NewCurrency, NewReader, NewToken, Party, Payment, ReaderName, ReferencedDeposit, Request,
    Retirement, Return, Returned, Route, Stage, Write, Written, read_settlement, token_hash,
};
use kestrel_protocol::{Amount, LegKind, encoding::Extensible};
use rand::{Rng, seq::IndexedRandom};

use crate::world::{Shape, World};

/// The kinds of update that the seeds must bring about between them.
pub const KINDS: [&str; 18] = [
    "bank_added",
    "bank_retired",
    "transfer_sent",
    "paid_in",
    "paid_out",
    "request_cancelled",
    "takeover_requested",
    "token_rotated",
    "read_token_added",
    "read_token_removed",
    "day_closed",
    "denied",
    "refilled",
    "returned",
    "return_claimed",
    "return_cancelled",
    "settled",
    "committed",
];
const STEP_MS: u64 = 100;
const DAY_MS: u64 = 86_400_000;

struct Business {
    world: World,
    /// Banks that were admitted. Only their tokens change, since every other party's is its name.
    newcomers: Vec<BankId>,
    sent: Vec<Write>,
    /// All the cash that there should have been at each close.
    days: BTreeMap<Date, Amount>,
}

/// Returns the kinds of update that some party was told.
pub fn run(seed: u64) -> BTreeSet<&'static str> {
    let world = World::new(seed, Shape::drawn(seed));
    let mut run =
        Business { world, newcomers: Vec::new(), sent: Vec::new(), days: BTreeMap::new() };
    let approver = Appointment { officer: Party::Approver, token_hash: token_hash("approver") };
    run.send(Party::Operator, Action::AppointOfficer(approver.into())).unwrap();
    run.world.is_chaotic = true;
    for _ in 0..30_000 / STEP_MS {
        run.world.run_with_load(STEP_MS);
        run.step();
        run.repeat();
    }
    run.world.heal();
    run.world.drain();
    run.close_day();
    statements::check(&run.world, &run.days)
}

impl Business {
    fn send(&mut self, party: Party, action: Action) -> Option<Done> {
        let write = self.world.new_write(party, action);
        let Written::Applied(outcome) = self.world.send_write(write.clone()) else { return None };
        if write.is_repeat(&self.world.ledger.tables) {
            self.sent.push(write);
        }
        if let Ok(Done::Movement(movement, Stage::Settled)) = &outcome {
            let sign = match movement.route {
                Route::PayIn => 1,
                Route::PayOut => -1,
                Route::Transfer { .. } => 0,
            };
            self.world.promises.on_paid_in(sign * movement.terms.amount as i128);
        }
        outcome.ok()
    }

    fn repeat(&mut self) {
        let write = self.sent.choose(&mut self.world.rng).unwrap().clone();
        assert_eq!(self.world.send_write(write), Written::Repeated, "a command applied twice");
    }

    fn step(&mut self) {
        let (bank, serial) = (self.world.any_bank(), self.world.clients.next_serial());
        let (name, hash) = (format!("new {}", serial % 3), token_hash(&serial.to_string()));
        let waiting = self.world.ledger.machine.requests().choose(&mut self.world.rng);
        let request =
            Extensible::from(Request { id: waiting.map(|it| it.id()).unwrap_or_default() });
        let (party, action) = match self.world.rng.random_range(0..24) {
            0..2 => (Party::Bank(bank), Action::Transfer(self.payment())),
            2..4 => (Party::Operator, Action::PayIn(self.payment())),
            4..6 => (Party::Operator, Action::PayOut(self.payment())),
            6..10 => (Party::Approver, Action::Approve(request)),
            10 => (Party::Approver, Action::CancelRequest(request)),
            11 => {
                (Party::Bank(bank), Action::AddReader(NewReader { name, token_hash: hash }.into()))
            }
            12 => (Party::Bank(bank), Action::RemoveReader(ReaderName { name }.into())),
            13 => {
                let currency = ["EUR", "CHF"][serial as usize % 2].parse().unwrap();
                (Party::Operator, Action::SetCurrency(NewCurrency { currency }.into()))
            }
            14 => return self.close_day(),
            15 => return self.open_refilling(bank),
            16 => return self.deposit(bank),
            17..21 => return self.return_a_withdrawal(),
            _ => return self.change_members(serial),
        };
        self.send(party, action);
    }

    fn payment(&mut self) -> Extensible<Payment> {
        let newcomer = self.newcomers.choose(&mut self.world.rng).copied();
        let bank = newcomer.filter(|_| self.world.rng.random_bool(0.3));
        let bank = bank.unwrap_or_else(|| self.world.any_bank());
        Payment {
            bank,
            amount: self.world.rng.random_range(1..4),
            reference: Some("Müller".into()),
        }
        .into()
    }

    fn close_day(&mut self) {
        let date = Date::at(self.days.len() as u64 * DAY_MS);
        self.send(Party::Operator, Action::CloseDay(DayToClose { date }.into())).unwrap();
        self.days.insert(date, self.world.promises.cash());
    }

    fn open_refilling(&mut self, owner: BankId) {
        let (recipient, drawer) =
            (self.world.any_bank(), Drawer { refills: true, ..Drawer::default() });
        let offer =
            Action::CreateAllocation { recipient, amount: 4, drawer, expiry: Expiry::Never };
        self.world.open_allocation(owner, recipient, offer);
    }

    fn deposit(&mut self, bank: BankId) {
        let terms = ReferencedDeposit {
            wallet: Wallet::new(0).address,
            amount: 5,
            reference: "Lohn".into(),
        };
        self.follow_up(bank, Action::CreateReferencedDeposit(terms.into()));
    }

    /// Often it has been returned already.
    fn return_a_withdrawal(&mut self) {
        let blocks = self.world.promises.committed.iter();
        let legs = blocks.flat_map(|block| {
            block.legs.iter().flat_map(|tx| &tx.legs).map(move |leg| (block, leg))
        });
        let legs = Vec::from_iter(legs.filter(|(_, leg)| leg.kind == LegKind::Withdrawal));
        let Some(&(block, leg)) = legs.choose(&mut self.world.rng) else { return };
        let Some(settled) = read_settlement(leg.id, &self.world.ledger.tables) else { return };
        let returned = Returned { withdrawal: leg.id, reason: "AC04".into(), payer: settled.owner };
        let block = (block.header.number, block.hash());
        let terms = Return { returned, sender: leg.sender, amount: leg.amount, block };
        self.follow_up(self.world.bank(&leg.recipient), Action::Return(terms.into()));
    }

    /// Makes a deposit, which is then claimed, or cancelled, or both at once.
    fn follow_up(&mut self, bank: BankId, action: Action) {
        let Some(Done::Deposit(id, deposit, _)) = self.send(Party::Bank(bank), action) else {
            return;
        };
        if self.world.rng.random_bool(0.8) {
            self.world.claim(id, deposit.drawer.address.unwrap(), deposit.amount);
        }
        if self.world.rng.random_bool(0.3) {
            self.world.run_with_load(STEP_MS);
            self.send(Party::Bank(bank), Action::Edit(id, Edit::CancelDeposit));
        }
    }

    fn change_members(&mut self, serial: u64) {
        let name = format!("newcomer {serial}");
        let hash = token_hash(&name);
        let newcomer = self.newcomers.choose(&mut self.world.rng).copied();
        let (party, action) = match (newcomer, self.world.rng.random_range(0..4)) {
            (Some(bank), 0) => (Party::Operator, Action::RetireBank(Retirement { bank }.into())),
            (Some(bank), 1) => (Party::Operator, Action::RotateToken(Party::Bank(bank), hash)),
            (Some(bank), 2) => {
                (Party::Bank(bank), Action::RotateOwnToken(NewToken { hash }.into()))
            }
            _ => (Party::Operator, Action::AddBank(NewBank { name, token_hash: hash }.into())),
        };
        if let Some(Done::BankAdded(bank)) = self.send(party, action) {
            self.newcomers.push(bank);
        }
    }
}
