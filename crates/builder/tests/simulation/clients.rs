//! Wallets and banks.

use alloy_consensus::{Transaction, TxEip1559};
use alloy_primitives::{Address, B256, U256};
use kestrel_chain::testing::{Then, Wallet, unsigned};
use kestrel_chain::{Event, Tx};
use kestrel_ledger::rules::{Action, BankId, Done, Edit, Expiry, Party};
use kestrel_protocol::Amount;
use kestrel_protocol::deadline::accept_before_entry;
use kestrel_protocol::log::SignedTx;
use rand::Rng;

use crate::payouts::{Payout, Reference, Terms, colliding_references};
use crate::world::{BANKS, TICK_MS, World};

pub const WALLETS: u64 = 8;
const TX_PER_S: u32 = 5;
const EDITS_PER_S: u32 = 5;
/// Legs and edits pick among this many of the newest allocations, so that they often meet.
const RECENT_ALLOCATIONS: usize = 8;

/// It is charged for all the gas of a bad call, which spends a cut's budget and takes no time.
const FAILING_PRECOMPILE: Address = Address::with_last_byte(0x0a);

/// Whether it is one of [`World::sign_heavy`]'s, which alone may be deferred for their own work.
pub fn is_heavy(tx: &Tx) -> bool {
    tx.envelope().is_some_and(|tx| tx.to().is_none_or(|to| to == FAILING_PRECOMPILE))
}

#[derive(Clone)]
pub struct Clients {
    /// Each with its next nonce.
    wallets: Vec<(Wallet, u64)>,
    /// ID, owner and recipient.
    allocations: Vec<(B256, BankId, BankId)>,
    serial: u64,
}

impl Clients {
    pub fn new() -> Self {
        let wallets = (0..WALLETS).map(|index| (Wallet::new(index), 0)).collect();
        Self { wallets, allocations: Vec::new(), serial: 0 }
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn next_nonce(&self, wallet: usize) -> u64 {
        self.wallets[wallet].1
    }

    /// A wallet that hears of a refusal signs again from the nonce that it is told.
    pub fn hear(&mut self, events: &[Event]) {
        for event in events {
            let Event::Refusing(refusal) = event else { continue };
            let sender = self.wallets.iter_mut().find(|(w, _)| w.address == refusal.tx.sender);
            if let Some((_, nonce)) = sender {
                *nonce = refusal.next_nonce;
            }
        }
    }
}

impl World {
    pub fn play_clients(&mut self) {
        if self.rng.random_ratio(EDITS_PER_S * TICK_MS as u32, 1000) {
            self.edit();
        }
        if self.rng.random_ratio(TX_PER_S * TICK_MS as u32, 1000) {
            let wallet = self.rng.random_range(0..WALLETS as usize);
            let batch = if self.rng.random_bool(0.1) { self.rng.random_range(2..12) } else { 1 };
            for _ in 0..batch {
                let tx = self.sign(wallet);
                self.post_with_luck(tx, if batch > 1 { 200 } else { 0 });
            }
        }
    }

    fn post_with_luck(&mut self, tx: SignedTx, spread_ms: u64) {
        if self.is_chaotic && self.rng.random_bool(0.02) {
            return; // Lost before admission, which leaves a gap in the nonces.
        }
        while self.is_chaotic && self.rng.random_bool(0.15) {
            let delay_ms = self.rng.random_range(0..10_000) >> self.rng.random_range(0..8);
            self.post(delay_ms, tx.clone());
        }
        let delay_ms = self.rng.random_range(0..=spread_ms);
        self.post(delay_ms, tx);
    }

    pub fn sign(&mut self, index: usize) -> SignedTx {
        let (wallet, nonce) = self.clients.wallets[index];
        self.clients.wallets[index].1 += 1;
        let (serial, to) =
            (self.clients.next_serial(), Address::with_last_byte(self.rng.random_range(20..30)));
        if self.is_chaotic && self.rng.random_bool(0.04) {
            return self.sign_heavy(wallet, nonce, serial);
        }
        match (self.rng.random_range(0..12), self.recent_allocation()) {
            (kind @ 0..6, Some((allocation, _, bank))) => {
                let recipient = BANKS.into_iter().find(|name| self.bank(name) == bank).unwrap();
                let amount = self.rng.random_range(1..=3);
                if kind < 2 {
                    // Now and then a reference is used again.
                    let number = if self.rng.random_bool(0.1) { 0 } else { serial };
                    return wallet.withdraw(
                        nonce,
                        U256::from(number).into(),
                        allocation,
                        recipient,
                        amount,
                    );
                }
                let (reference, terms) = (self.draw_reference(serial), self.draw_terms());
                Payout { reference, terms, allocation, recipient, amount }
                    .sign(wallet, nonce, serial)
            }
            (6, _) => {
                // A false claim pays for the wallet's later withdrawals, until it is denied.
                let deposit = Action::CreateDeposit { wallet: wallet.address, amount: 5 };
                let bank = Party::Bank(self.any_bank());
                let id = self.rng.random_bool(0.7).then(|| self.create(bank, deposit)).flatten();
                wallet.claim(nonce, id.unwrap_or(U256::from(serial).into()), 5)
            }
            (7..9, _) => wallet.pay_token(nonce, to, serial.into()),
            _ => wallet.pay(nonce, to, serial.into()),
        }
    }

    pub fn sign_with_accept_before(&mut self, time_ms: u64) -> SignedTx {
        let (serial, index) = (self.clients.next_serial(), self.rng.random_range(0..WALLETS));
        let (wallet, nonce) = &mut self.clients.wallets[index as usize];
        *nonce += 1;
        let tx = unsigned(*nonce - 1, wallet.address.into(), serial.into(), Vec::new());
        wallet.sign(TxEip1559 { access_list: vec![accept_before_entry(time_ms)].into(), ..tx })
    }

    fn sign_heavy(&mut self, wallet: Wallet, nonce: u64, serial: u64) -> SignedTx {
        let rounds = 30_000 + serial as u32;
        match (self.rng.random_range(0..4), self.recent_allocation()) {
            (0, Some((allocation, ..))) => wallet.heavy(nonce, rounds, Then::Withdraw(allocation)),
            (1, _) => wallet.heavy_in_odd_blocks(nonce, rounds),
            (2, _) => wallet.heavy(nonce, rounds, Then::Stop),
            _ => {
                let tx = unsigned(nonce, FAILING_PRECOMPILE.into(), 0, serial.to_be_bytes().into());
                wallet.sign(TxEip1559 { gas_limit: self.params.limits.tx_gas, ..tx })
            }
        }
    }

    fn draw_reference(&mut self, serial: u64) -> Reference {
        let repeated = colliding_references()[self.rng.random_range(0..2)];
        match self.rng.random_range(0..5) {
            0 => Reference::Given(repeated),
            1 => Reference::GivenIfEven(repeated),
            2 => Reference::BlockNumber(serial),
            _ => Reference::Counter,
        }
    }

    fn draw_terms(&mut self) -> Terms {
        match (self.rng.random_range(0..4), self.recent_allocation()) {
            (0, Some((other, ..))) => Terms::AllocationByCounter(other),
            (1, _) => Terms::AmountByCounter,
            _ => Terms::Given,
        }
    }

    fn edit(&mut self) {
        let draw = self.rng.random_range(0..10);
        let Some((id, owner, recipient)) = self.recent_allocation().filter(|_| draw >= 4) else {
            let (owner, recipient) = (self.any_bank(), self.any_bank());
            let lifetime_ms = self.rng.random_range(1_000..40_000);
            let expiry = Expiry::AtMs(self.now_ms + lifetime_ms);
            let drawer =
                self.rng.random_bool(0.1).then_some(self.clients.wallets[0].0.address).into();
            let action = Action::CreateAllocation { recipient, amount: 8, drawer, expiry };
            return self.open_allocation(owner, recipient, action);
        };
        let (bank, edit) = match draw {
            4 => (owner, Edit::Revoke),
            5 => (owner, Edit::Reduce(self.rng.random_range(1..8))),
            6 => (recipient, Edit::WithdrawAcceptance),
            7 => (recipient, Edit::Accept),
            _ => (owner, Edit::TopUp(4)),
        };
        self.write(Party::Bank(bank), Action::Edit(id, edit));
    }

    /// Makes an allocation, and has it accepted and drawn on.
    pub fn open_allocation(&mut self, owner: BankId, recipient: BankId, offer: Action) {
        if let Some(id) = self.create(Party::Bank(owner), offer) {
            self.write(Party::Bank(recipient), Action::Edit(id, Edit::Accept));
            self.clients.allocations.push((id, owner, recipient));
        }
    }

    /// Has the deposit's wallet claim it, unless that is a contract.
    pub fn claim(&mut self, id: B256, wallet: Address, amount: Amount) {
        let mut wallets = self.clients.wallets.iter_mut();
        if let Some((wallet, nonce)) = wallets.find(|(it, _)| it.address == wallet) {
            let tx = wallet.claim(*nonce, id, amount);
            *nonce += 1;
            self.post_with_luck(tx, 0);
        }
    }

    pub fn recent_allocation(&mut self) -> Option<(B256, BankId, BankId)> {
        let back = self.rng.random_range(0..RECENT_ALLOCATIONS);
        self.clients.allocations.iter().rev().nth(back).copied()
    }

    fn create(&mut self, party: Party, action: Action) -> Option<B256> {
        match self.write(party, action)? {
            Done::Allocation(id, _) => Some(id),
            done => panic!("a creation was answered with {done:?}"),
        }
    }

    pub fn bank(&self, name: &str) -> BankId {
        self.ledger.machine.registry().bank(name).unwrap()
    }

    pub fn any_bank(&mut self) -> BankId {
        let index = self.rng.random_range(0..BANKS.len());
        self.bank(BANKS[index])
    }
}
