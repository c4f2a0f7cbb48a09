//! Banks that try to make predictions wrong. They have little cash, edit the few sources that wallets
//! draw on, reuse command IDs, and rotate their tokens behind their own edits.

use std::collections::BTreeMap;

use alloy_primitives::{B256, U256};
use kestrel_chain::testing::Wallet;
use kestrel_ledger::rules::{
    Action, Allocation, BankId, Drawer, Edit, Expiry, NewToken, Party, Payee, Write, token_hash,
};
use kestrel_protocol::holds::ExtendHolds;
use kestrel_protocol::notices::{ContinueHolds, Named};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::lies::LIAR;
use crate::payouts::{Payout, Reference, Terms};
use crate::promises::Excuse;
use crate::world::{BANKS, Shape, TICK_MS, World};

/// What each bank has left to play with.
const CASH: u128 = 30;
const LOAD_MS: u64 = 12_000;
/// A denied leg takes its sender's later transactions with it, so each wallet sends one.
const WALLETS: u64 = 400;

/// What goes wrong besides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trouble {
    None,
    Failovers,
    Rivals,
    Liar,
    NoBuilder,
    /// Every fault of the other seeds, and recoveries of the log.
    Everything,
}

const TROUBLES: [Trouble; 8] = {
    use Trouble::*;
    [None, None, None, Failovers, Rivals, Liar, NoBuilder, Everything]
};

/// The others are too rare for a few seeds to be sure of them.
pub const EXCUSES: [Excuse; 2] = [Excuse::NoticesWereOff, Excuse::Rival];

struct Run {
    world: World,
    /// Those that each bank has had or asked for, the newest last.
    tokens: BTreeMap<BankId, Vec<B256>>,
    sent: Vec<Write>,
    wallets_used: u64,
}

pub fn run(seed: u64) -> World {
    play(seed, |_| {}, false)
}

/// The same under the shortest time to settle, while the provers stall now and then. Returns how many
/// misses came while a notice waited.
pub fn run_with_misses(seed: u64) -> usize {
    let (mut has_limit, mut ticks, mut misses, mut joint) = (false, 0, 0, 0);
    let mut was_waiting = false;
    let stall = |world: &mut World| {
        has_limit = has_limit || world.set_limit(world.least_limit_ms());
        let before = std::mem::replace(&mut misses, world.promises.list.deadlines.misses);
        joint += usize::from(before < misses && was_waiting);
        was_waiting = !world.promises.notices.is_idle();
        // Notices wait longer for a builder that stutters.
        if world.now_ms.is_multiple_of(400) {
            let (until_ms, nodes) = (world.now_ms + 300, world.nodes.iter_mut());
            let builders = nodes.filter(|it| it.name.starts_with("builder"));
            builders.for_each(|it| it.until.paused_ms = until_ms);
        }
        ticks += 1;
        if ticks % 300 == 50 {
            let (until_ms, nodes) = (world.now_ms + world.least_limit_ms(), world.nodes.iter_mut());
            let provers = nodes.filter(|it| it.name.starts_with("prover"));
            provers.for_each(|it| it.until.paused_ms = until_ms);
        }
    };
    play(seed, stall, true);
    joint
}

fn play(seed: u64, mut each_tick: impl FnMut(&mut World), loses_blocks: bool) -> World {
    let trouble = TROUBLES[seed as usize % TROUBLES.len()];
    let drawn = Shape::drawn(seed);
    let builders = if trouble == Trouble::None { 1 } else { 3 };
    let (has_liar, has_forger) = (trouble == Trouble::Everything, false);
    let (proof_ms, provers) = ((500, 1_500), 6);
    let shape =
        Shape { builders, provers, proof_ms, has_liar, has_forger, wallets: WALLETS, ..drawn };
    let mut run = Run::new(World::new(seed, shape));
    let link_ms = *[0, 20, 40, 80].choose(&mut run.world.rng).unwrap();
    run.world
        .nodes
        .iter_mut()
        .filter(|it| it.name.starts_with("builder"))
        .for_each(|it| it.link_ms = link_ms);
    run.world.run_idle(2_000);
    run.world.is_chaotic = trouble == Trouble::Everything;
    for _ in 0..LOAD_MS / TICK_MS {
        (0..run.world.rng.random_range(0..3)).for_each(|_| run.bank_acts());
        if run.world.rng.random_bool(0.6) {
            run.wallet_acts();
        }
        run.make(trouble);
        each_tick(&mut run.world);
        run.world.run_idle(TICK_MS);
    }
    let mut world = run.world;
    if trouble == Trouble::None && !loses_blocks {
        let excused = &world.promises.notices.excused;
        let is_usual = |it: &Excuse| matches!(it, Excuse::Creation | Excuse::Commit);
        assert!(excused.keys().all(is_usual), "P8: banks alone caused {excused:?}");
        assert!(world.ledger.machine.are_notices_on(), "P8: banks alone turned notices off");
    }
    world.heal();
    world.drain();
    world.run_until("P8: every write has had its turn", |it| it.promises.notices.is_idle());
    world
}

impl Run {
    fn new(mut world: World) -> Self {
        let banks = BANKS.map(|name| (world.bank(name), vec![token_hash(name)]));
        for (bank, _) in &banks {
            let amount = world.ledger.machine.account(*bank).free - CASH;
            let (wallet, party) = (Wallet::new(WALLETS).address, Party::Bank(*bank));
            world.write(party, Action::CreateDeposit { wallet, amount }).unwrap();
        }
        Self { world, tokens: banks.into(), sent: Vec::new(), wallets_used: 0 }
    }

    /// The open sources that are in play, in a fixed order.
    fn sources(&self) -> Vec<(B256, Allocation)> {
        let open = self.world.ledger.machine.open_allocations().map(|(id, it)| (*id, *it));
        let mut sources = Vec::from_iter(open.filter(|it| it.1.opening_amount <= CASH));
        sources.sort_by_key(|it| it.0);
        sources
    }

    fn bank_acts(&mut self) {
        let (sources, mut bank) = (self.sources(), self.world.any_bank());
        let (other, now_ms, rng) = (self.world.any_bank(), self.world.now_ms, &mut self.world.rng);
        let usable = sources.iter().filter(|(_, it)| it.closure.is_none() && it.amount > it.held);
        let amount = rng.random_range(1..=12);
        let action =
            match sources.choose(rng).filter(|_| usable.count() > 2 || rng.random_bool(0.7)) {
                None if rng.random_bool(0.2) => {
                    let wallet = Wallet::new(self.wallets_used + rng.random_range(1..8)).address;
                    Action::CreateDeposit { wallet, amount }
                }
                None => {
                    let lifetime_ms = *[600, 1_200, 100_000].choose(rng).unwrap();
                    let drawer = Drawer { refills: rng.random_bool(0.1), ..Drawer::default() };
                    let expiry = Expiry::AtMs(now_ms + lifetime_ms);
                    Action::CreateAllocation { recipient: other, amount, drawer, expiry }
                }
                Some(_) if rng.random_bool(0.02) => {
                    let hash = token_hash(&self.sent.len().to_string());
                    self.tokens.get_mut(&bank).unwrap().push(hash);
                    Action::RotateOwnToken(NewToken { hash }.into())
                }
                // This takes most of its cash, and soon gives it back.
                Some(_) if rng.random_bool(0.1) => {
                    let (amount, drawer) =
                        (self.world.ledger.machine.account(bank).free, Drawer::default());
                    let expiry = Expiry::AtMs(now_ms + 300);
                    Action::CreateAllocation {
                        recipient: other,
                        amount: amount.min(CASH),
                        drawer,
                        expiry,
                    }
                }
                Some((id, source)) => {
                    let edit = match rng.random_range(0..46) {
                        _ if source.payee == Payee::Backing => Edit::CancelDeposit,
                        0 => Edit::Revoke,
                        1..5 => Edit::Reduce((source.amount - source.reducing).max(1)),
                        5..10 => Edit::Reduce(amount),
                        10..14 => Edit::WithdrawAcceptance,
                        14..30 => Edit::Accept,
                        _ => Edit::TopUp(amount),
                    };
                    bank = source.editor(edit).filter(|_| rng.random_bool(0.95)).unwrap_or(bank);
                    Action::Edit(*id, edit)
                }
            };
        let machine = &self.world.ledger.machine;
        let stands = |hash: &&B256| machine.authenticate(**hash).is_some();
        let token_hash = *self.tokens[&bank].iter().rfind(stands).expect("a bank has a token");
        let reused = self.sent.iter().rev().take(4).find(|it| it.party == Party::Bank(bank));
        let reused = reused.filter(|_| rng.random_bool(0.1)).map(|it| it.command_id.clone());
        let command_id = reused.unwrap_or(format!("hostile {}", self.sent.len()));
        let write = Write { party: Party::Bank(bank), token_hash, command_id, action };
        // A lost reply makes it send again.
        (0..*[1, 1, 1, 2].choose(rng).unwrap())
            .for_each(|_| _ = self.world.send_write(write.clone()));
        self.sent.push(write);
    }

    fn wallet_acts(&mut self) {
        let (sources, world) = (self.sources(), &mut self.world);
        let wallet = Wallet::new(self.wallets_used);
        let [first, second] = [(); 2].map(|()| sources.choose(&mut world.rng));
        let Some(((id, source), (other, _))) =
            first.zip(second).filter(|_| self.wallets_used < WALLETS)
        else {
            return;
        };
        self.wallets_used += 1;
        let own = sources.iter().find(|(_, it)| it.drawer.address == Some(wallet.address));
        let tx = match (own, source.recipient()) {
            (Some((id, deposit)), _) => wallet.claim(0, *id, deposit.opening_amount),
            (None, None) => wallet.claim(0, U256::from(self.wallets_used).into(), 1),
            (None, Some(bank)) => {
                let recipient = BANKS.into_iter().find(|it| world.bank(it) == bank).unwrap();
                // Its ID, and now and then its allocation, depend on every answer before it.
                let is_given = world.rng.random_bool(0.7);
                let terms =
                    if is_given { Terms::Given } else { Terms::AllocationByCounter(*other) };
                let (reference, amount) = (Reference::Counter, world.rng.random_range(1..=3));
                Payout { reference, terms, allocation: *id, recipient, amount }.sign(wallet, 0, 0)
            }
        };
        world.post(0, tx);
    }

    fn make(&mut self, trouble: Trouble) {
        let world = &mut self.world;
        let (now_ms, builder) = (world.now_ms, format!("builder-{}", world.rng.random_range(0..3)));
        match trouble {
            Trouble::Failovers if world.rng.random_bool(0.02) => {
                let node = world.node(&builder);
                (node.process, node.until.dead_ms) = (None, now_ms + 1_500);
            }
            Trouble::Rivals => world.node(&builder).until.competing_ms = now_ms + 1_000,
            Trouble::NoBuilder if now_ms % 4_000 < 2_000 => {
                world.node(&builder).until.paused_ms = now_ms.next_multiple_of(2_000) + TICK_MS;
            }
            Trouble::Liar | Trouble::Everything if world.rng.random_bool(0.1) => {
                let (machine, rng) = (&world.ledger.machine, &mut world.rng);
                let ((epoch, after), newest) = (machine.holds_tip(), machine.sources_version());
                let version =
                    *[0, newest.saturating_sub(10), newest, u64::MAX].choose(rng).unwrap();
                let call = ExtendHolds { epoch, after, predictions: vec![], is_caught_up: true };
                let versions = vec![Named { index: 0, version }];
                world.continue_as_liar(LIAR, ContinueHolds { versions, ..call.into() });
            }
            Trouble::Everything if world.rng.random_bool(0.002) => {
                // The record of the list expects each recovery to lose some block.
                let machine = &world.ledger.machine;
                if machine.holds_tip().1 != machine.heartbeat().holds
                    && !machine.awaits_lost_order()
                {
                    world.report_log_recovery();
                }
            }
            _ => {}
        }
    }
}
