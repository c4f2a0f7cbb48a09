//! The short way through the rules against the long one, where every rule that it leaves out may apply.
//!
//! Records come in batches that share a timestamp. Among them are gaps, repeats, heavy calls and outages,
//! and the hold list has blocked wallets, cut-offs and kept orders.

use std::sync::Arc;

use alloy_consensus::{TxEip1559, TxEip7702};
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, U256};
use kestrel_chain::testing::{Wallet, hold_all, serial_child, unsigned};
use kestrel_chain::{Block, ExecutorKind, PendingBlock, Step, Stop, Tuning, next_cut_ms};
use kestrel_protocol::deadline::{Cutoff, Spared, accept_before_entry};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::order::{Forfeit, Kept, LateRun, RunOrder};
use kestrel_protocol::{Amendment, Answer, Position, Question, VERSION, gateway};
use rand::prelude::*;

use crate::differential::{seeds, tuned};
use crate::harness::{Harness, LIVE, WALLETS as FEW, assert_same, withdraw};
use crate::probe;

const WALLETS: u64 = 40;
/// It sends nothing else, so that each of its transactions can be named in advance.
const NAMED: u64 = WALLETS;

struct World {
    rng: StdRng,
    chain: Harness,
    /// The hold list, which grows as the reference asks.
    list: Vec<Answer>,
    /// The share of steps with something odd, and of answers.
    odd: f64,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let chain = Harness::among((0..=NAMED).map(Wallet::new).collect(), |params| {
            // A short interval has a small budget for heavy calls.
            params.block_interval_ms = *[20, 2_000].choose(&mut rng).unwrap();
            params.carry_ms = params.block_interval_ms * rng.random_range(2..5);
            if rng.random_ratio(1, 4) {
                params.limits.block_gas = params.limits.tx_gas + 2_000_000;
            }
        });
        Self { odd: *[0.03, 0.1, 0.25].choose(&mut rng).unwrap(), rng, chain, list: Vec::new() }
    }

    fn wallet(&mut self) -> Wallet {
        self.chain.wallets[self.rng.random_range(1..WALLETS as usize)]
    }

    fn named(&self, nonce: u64) -> SignedTx {
        self.chain.wallets[NAMED as usize].pay(nonce, Address::repeat_byte(7), 1)
    }

    fn next_tx(&mut self, pending: &PendingBlock) -> SignedTx {
        let (from, to, other) = (self.wallet(), self.wallet(), self.wallet());
        let (nonce, probe) = (pending.nonce(from.address), self.chain.wallets[0].address.create(0));
        let pay = |to: Wallet| probe::Call {
            to: to.address,
            value: U256::ONE,
            data: Default::default(),
            mayFail: false,
        };
        let rng = &mut self.rng;
        let kinds = if rng.random_bool(self.odd * 3.0) { 16 } else { 4 };
        match rng.random_range(0..kinds) {
            0 | 1 => from.pay(nonce, to.address, rng.random_range(0..3)),
            2 | 3 => from.pay_token(nonce, to.address, rng.random_range(0..3)),
            4 | 5 => from.pay(nonce + rng.random_range(1..3), to.address, 1),
            6 => from.pay(nonce.saturating_sub(1), to.address, 5),
            7 => from.pay(nonce, to.address, u128::MAX >> 1),
            8 => withdraw(from, nonce, LIVE),
            9 => {
                let before = accept_before_entry(self.chain.log.now_ms + rng.random_range(0..2));
                let tx = unsigned(nonce, to.address.into(), 1, Vec::new());
                from.sign(TxEip1559 { access_list: vec![before].into(), ..tx })
            }
            10 | 11 => heavy(from, nonce, *[1_500, 5_000, 8_000].choose(rng).unwrap()),
            12 => from.sign(probe::run(nonce, probe, vec![pay(to), pay(other)])),
            13 => self.named(pending.nonce(self.chain.wallets[NAMED as usize].address)),
            14 => {
                let authority = *[from, to].choose(rng).unwrap();
                let own = u64::from(authority.address == from.address);
                clear_delegation(from, nonce, (authority, pending.nonce(authority.address) + own))
            }
            _ => {
                let recent = self.chain.log.steps.iter().rev().take(60).filter_map(Step::tx);
                let Some(tx) = recent.choose(rng) else { return from.pay(nonce, to.address, 1) };
                let (hash, sender, raw) = (tx.hash, tx.sender, tx.raw.clone());
                SignedTx { hash, sender, raw, key: Default::default(), origin: Default::default() }
            }
        }
    }

    fn amendment(&mut self) -> Amendment {
        let mut params = kestrel_protocol::Params::clone(&self.chain.params);
        if self.rng.random_ratio(1, 12) {
            params.operator = gateway::ADDRESS;
        }
        let wallets = (0..4).map(|_| (self.wallet().address, self.rng.random_ratio(1, 3)));
        let wallets = Arc::new(wallets.collect());
        let nonce = self.chain.head.state.account(&self.named(0).sender).unwrap().nonce;
        let hash = self.named(nonce + 2).hash;
        let refused = [hash, kestrel_protocol::undone::as_reverted(hash)]
            .into_iter()
            .filter(|_| self.rng.random_ratio(1, 8));
        Amendment {
            wallets,
            refused: Arc::new(refused.collect()),
            ..Amendment::new(VERSION, params)
        }
    }

    /// An order that no block need have had, since a verifier may report a false one.
    fn kept(&mut self, at: Position) -> Kept {
        let (rng, interval_ms) = (&mut self.rng, self.chain.params.block_interval_ms);
        let now_ms = self.chain.log.now_ms;
        let mut time = || now_ms + rng.random_range(0..interval_ms / 2) - interval_ms / 10;
        let [last_ms, forfeit_ms] = [time(), time()];
        let mut near = |most: u64| Position((at.0 + rng.random_range(0..most)).saturating_sub(20));
        let (start, end) = (near(25), near(60));
        let mut late =
            Vec::from_iter((0..near(3).0 % 3).map(|_| LateRun { tx: near(40), after: near(60) }));
        late.sort_by_key(|run| run.after);
        let forfeit = Forfeit { start: near(30), end: near(70), last_ms: forfeit_ms };
        let order = RunOrder { start, end: end.max(start), last_ms, late, ..RunOrder::default() };
        Kept { order: order.into(), forfeit: rng.random_ratio(1, 4).then_some(forfeit) }
    }

    fn answer(&mut self, question: &Question) -> Answer {
        let interval_ms = self.chain.params.block_interval_ms;
        if question.closing().is_none() && self.rng.random_bool(self.odd) {
            return self.kept(question.position()).into();
        }
        let Question::Open { position, timestamp_ms } = *question else {
            return hold_all(&self.chain.params, question);
        };
        let before_ms = timestamp_ms + interval_ms / 4 - self.rng.random_range(0..2 * interval_ms);
        let end = Position(position.0 + self.rng.random_range(0..40));
        let spared = self.rng.random_bool(0.5).then_some(Spared { end, before_ms: u64::MAX });
        let cutoff = self.rng.random_bool(0.5).then_some(Cutoff { before_ms, spared });
        Answer::end(next_cut_ms(&self.chain.params, timestamp_ms), Some(self.amendment()), cutoff)
    }

    /// Has the reference execute the log so far, and says whether its block has ended.
    fn execute(&mut self, pending: &mut PendingBlock) -> bool {
        let steps = self.chain.log.from(pending.end()).to_vec();
        let stop = pending.run(&Vec::from_iter(&steps), usize::MAX, &mut |index, question| {
            if index as usize == self.list.len() {
                let answer = self.answer(question);
                self.list.push(answer);
            }
            Some(self.list[index as usize].clone())
        });
        stop == Stop::Ended
    }

    fn pass_time(&mut self) {
        let (interval_ms, log) = (self.chain.params.block_interval_ms, &mut self.chain.log);
        let until_ms = log.now_ms + self.rng.random_range(1..interval_ms / 2);
        if self.rng.random_bool(self.odd / 4.0) {
            log.now_ms += 3 * interval_ms;
        } else if until_ms >= next_cut_ms(&self.chain.params, log.now_ms) {
            self.chain.cut();
        } else {
            log.now_ms = until_ms;
        }
    }

    /// From block 0 on.
    fn blocks(&mut self, steps: usize) -> Vec<Arc<Block>> {
        let mut blocks = vec![self.chain.head.clone()];
        let mut pending = PendingBlock::on(ExecutorKind::Reference, self.chain.head.clone());
        self.chain.send(self.chain.wallets[0].sign(probe::deploy(0)));
        for _ in 0..steps {
            let tx = self.next_tx(&pending);
            self.chain.send(tx);
            if self.rng.random_ratio(1, 20) {
                self.pass_time();
            }
            while self.execute(&mut pending) {
                self.chain.head = Arc::new(pending.seal());
                blocks.push(self.chain.head.clone());
                pending = PendingBlock::on(ExecutorKind::Reference, self.chain.head.clone());
            }
        }
        blocks
    }
}

/// It runs so many rounds of BLAKE2.
fn heavy(from: Wallet, nonce: u64, rounds: u32) -> SignedTx {
    let input = [&rounds.to_be_bytes()[..], &[0; 209]].concat();
    from.sign(unsigned(nonce, Address::with_last_byte(9).into(), 0, input))
}

/// It spends a nonce of `authority`, and changes no code.
fn clear_delegation(from: Wallet, nonce: u64, (authority, own_nonce): (Wallet, u64)) -> SignedTx {
    let TxEip1559 { chain_id, gas_limit, max_fee_per_gas, max_priority_fee_per_gas, .. } =
        unsigned(nonce, Address::ZERO.into(), 0, Vec::new());
    let clear = Authorization { chain_id: U256::ZERO, address: Address::ZERO, nonce: own_nonce };
    let signature = authority.sign_hash(clear.signature_hash());
    from.sign(TxEip7702 {
        chain_id,
        nonce,
        gas_limit,
        max_fee_per_gas,
        max_priority_fee_per_gas,
        to: authority.address,
        authorization_list: vec![clear.into_signed(signature)],
        ..TxEip7702::default()
    })
}

#[test]
fn runs_of_plain_transactions_give_the_references_blocks_and_rewind_to_any_step() {
    for seed in seeds().flat_map(|seed| 4 * seed..4 * seed + 4) {
        println!("seed {seed}");
        let mut world = World::new(seed);
        let (blocks, World { rng, chain, list, .. }) = (world.blocks(900), &mut world);
        let answer = |index: u64, _: &Question| list.get(index as usize).cloned();
        for [parent, expected] in blocks.array_windows() {
            let (mut pending, mut rewinds) = (PendingBlock::on(tuned(rng), parent.clone()), 2);
            while !pending.has_ended() {
                let work = *[60_000, u64::MAX].choose(rng).unwrap();
                let steps = Vec::from_iter(chain.log.from(pending.end()));
                pending.run_for(work, &steps, *[3, 30, 300].choose(rng).unwrap(), &mut { answer });
                if rewinds > 0 && rng.random_ratio(1, 3) {
                    let to = Position(rng.random_range(parent.end().0..=pending.end().0));
                    pending.rewind(to);
                    assert_eq!(pending.end(), to);
                    rewinds -= 1;
                }
            }
            assert_same(&pending.seal(), expected);
        }
    }
}

/// Commits one block, which must be the reference's. `kept` answers the questions with these numbers in
/// the block. The fast executor has to ask each twice.
fn commit_with(chain: &mut Harness, kept: &[(u64, RunOrder)]) -> Arc<Block> {
    chain.cut();
    let answer = |index: u64, question: &Question| {
        let order = kept.iter().find(|(at, _)| chain.head.holds().len + at == index);
        Some(order.map_or(chain.answer(question), |(_, it)| Answer::Keep(it.clone().into())))
    };
    let tuning = Tuning { always_speculates: true, ..Tuning::default() };
    let mut pending = PendingBlock::on(ExecutorKind::Tuned(tuning), chain.head.clone());
    let mut is_answered = true;
    while !pending.has_ended() {
        chain.run(&mut pending, usize::MAX, |index, question| {
            is_answered = !is_answered;
            answer(index, question).filter(|_| is_answered)
        });
    }
    let expected = serial_child(&chain.head, chain.log.from(chain.head.end()), &mut { answer });
    assert_same(&pending.seal(), &expected);
    chain.commit(expected)
}

fn pay(chain: &mut Harness, wallet: usize, nonce: u64) {
    chain.send(FEW[wallet].pay(nonce, FEW[7].address, 1));
}

#[test]
fn no_plain_transaction_overtakes_a_leftover_that_waits_for_its_answer() {
    let mut chain = Harness::with(|params| params.limits.block_gas = params.limits.tx_gas + 1);
    chain.send(withdraw(FEW[0], 1, LIVE));
    [0, 1].into_iter().for_each(|wallet| pay(&mut chain, wallet, 0));
    assert_eq!(commit_with(&mut chain, &[]).queued().count(), 1);
    assert_eq!(commit_with(&mut chain, &[]).legs.len(), 1);
}

#[test]
fn the_step_after_one_that_empties_the_queue_forgets_an_outage() {
    let mut chain = Harness::new();
    pay(&mut chain, 0, 1);
    chain.log.now_ms += 3 * chain.params.block_interval_ms;
    [0, 1].into_iter().for_each(|wallet| pay(&mut chain, wallet, 0));
    assert_eq!(commit_with(&mut chain, &[]).txs.len(), 3);
}

#[test]
fn the_step_after_one_that_keeps_an_older_order_is_reported_as_newer() {
    let mut chain = Harness::new();
    chain.send(withdraw(FEW[0], 0, LIVE));
    pay(&mut chain, 1, 0);
    let later = RunOrder { last_ms: u64::MAX, ..RunOrder::default() };
    assert_eq!(commit_with(&mut chain, &[(0, later), (2, RunOrder::default())]).txs.len(), 2);
}

#[test]
fn a_plain_transaction_whose_kept_place_has_passed_is_deferred() {
    let mut chain = Harness::new();
    (0..4).for_each(|wallet| pay(&mut chain, wallet, 0));
    let late = vec![LateRun { tx: Position(3), after: Position(0) }];
    let order = RunOrder { end: Position(9), last_ms: u64::MAX, late, ..RunOrder::default() };
    assert_eq!(commit_with(&mut chain, &[(0, order)]).queued().count(), 1);
}

#[test]
fn a_speculation_that_stands_is_still_deferred_once_the_debt_is_at_its_limit() {
    let wallets = Vec::from_iter((0..WALLETS).map(Wallet::new));
    let mut chain = Harness::among(wallets.clone(), |params| params.block_interval_ms = 2);
    for pair in wallets.chunks(2) {
        chain.send(pair[0].pay(0, Address::repeat_byte(7), 1));
        chain.send(heavy(pair[1], 0, 3_000));
    }
    let block = commit_with(&mut chain, &[]);
    assert!((1..wallets.len() / 2 - 1).contains(&block.queued().count()));
}
