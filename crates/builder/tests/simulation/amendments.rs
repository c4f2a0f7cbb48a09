//! The operator amends parameters, blocks wallets and rotates keys, among the usual load and faults.
//! Each command is sent again later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_consensus::Transaction;
use alloy_primitives::{Address, B256};
use kestrel_chain::testing::{self, Wallet};
use kestrel_chain::{Block, StateView, Tx, blocked::is_blocked};
use kestrel_ledger::rules::{
    Action, Blocking, Done, NewHoldTime, NewParams, Party, Rotation, WalletRow, Write, Written,
};
use kestrel_protocol::parameter::{NewValues, OutOfRange, Parameter};
use kestrel_protocol::{Amendment, Params, Reason, VERSION, terms::Handover};
use rand::{Rng, seq::IndexedRandom};
use strum::VariantArray;

use crate::world::{Shape, World};

/// The refusals that the seeds must bring about between them.
pub const REASONS: [Reason; 3] = [Reason::WalletBlocked, Reason::Underpriced, Reason::GasCap];
const STEP_MS: u64 = 400;

struct Operator {
    world: World,
    sent: Vec<Write>,
    /// As they should be after every change so far.
    params: Params,
    blocked: BTreeSet<Address>,
}

/// Returns the reasons for which transactions were refused.
pub fn run(seed: u64) -> BTreeSet<Reason> {
    let mut run = Operator::new(seed);
    for _ in 0..30_000 / STEP_MS {
        run.world.run_with_load(STEP_MS);
        match run.world.rng.random_range(0..7) {
            0..2 => run.amend(),
            2..5 => run.block_or_unblock(),
            5 => run.set_hold_time(),
            _ => run.rotate_a_key(),
        }
        let again = run.sent.choose(&mut run.world.rng).unwrap().clone();
        assert_eq!(run.world.send_write(again), Written::Repeated, "P2: a command applied twice");
    }
    run.world.heal();
    run.world.drain();
    check(&run.world)
}

/// Puts parameters at the ends of their ranges: first the one that the seed picks, and then several at
/// once. The log has a backlog of several times its least limit, and nodes read only as they ask.
pub fn run_at_extremes(seed: u64) {
    let mut run = Operator::new(seed);
    run.world.log_batch = Some(1_000);
    let all = Parameter::VARIANTS;
    for step in 0..30_000 / STEP_MS {
        run.world.run_with_load(STEP_MS);
        run.world.pad_log(1_500);
        let count = run.world.rng.random_range(1..all.len());
        match step {
            5 | 15 | 25 => {
                run.amend_to_extremes(&[all[seed as usize % all.len()]], Some(step == 15))
            }
            30.. if step % 5 == 0 => {
                let some = Vec::from_iter(all.choose_multiple(&mut run.world.rng, count).copied());
                run.amend_to_extremes(&some, None);
            }
            _ => {}
        }
    }
    run.world.heal();
    run.world.drain();
    check(&run.world);
}

impl Operator {
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed, Shape::drawn(seed));
        world.is_chaotic = true;
        let params = Params::clone(&world.params);
        Self { world, params, sent: Vec::new(), blocked: BTreeSet::new() }
    }

    /// Each goes to its highest or lowest value, as far as the other of its pair allows. Proofs stay
    /// within what a run has time for.
    fn amend_to_extremes(&mut self, parameters: &[Parameter], is_high: Option<bool>) {
        let mut values = NewValues::new();
        for &parameter in parameters {
            let (least, most) = match parameter {
                Parameter::ShortestProofMs | Parameter::LongestProofMs => (0, 5_000),
                _ => parameter.range().into_inner(),
            };
            let is_high = is_high.unwrap_or_else(|| self.world.rng.random());
            values.insert(parameter, if is_high { most } else { least });
        }
        while let Err(OutOfRange { parameter, least, most, .. }) = self.params.amended(&values) {
            values.insert(parameter, values[&parameter].clamp(least, most));
        }
        let amended = self.params.amended(&values).unwrap();
        let new = NewParams { values, ..NewParams::default() };
        self.send(Action::Amend(new.into()), |params, _| *params = amended);
    }

    /// If it succeeds, `change` says what the block that the reply names must open with.
    fn send(
        &mut self,
        action: Action,
        change: impl FnOnce(&mut Params, &mut BTreeMap<Address, bool>),
    ) {
        let write = self.world.new_write(Party::Operator, action);
        self.sent.push(write.clone());
        let Written::Applied(Ok(
            Done::Amended { first_block }
            | Done::KeyRotated { first_block, .. }
            | Done::Wallet(WalletRow { first_block, .. }),
        )) = self.world.send_write(write)
        else {
            return;
        };
        let ordered = &mut self.world.promises.list.amendments;
        assert!(
            ordered.keys().all(|it| *it <= first_block),
            "P2: a change overtook an earlier one"
        );
        let mut wallets = ordered.remove(&first_block).map(|it| it.wallets).unwrap_or_default();
        change(&mut self.params, Arc::make_mut(&mut wallets));
        let amendment = Amendment { wallets, ..Amendment::new(VERSION, self.params.clone()) };
        ordered.insert(first_block, amendment);
        let terms = self.world.ledger.machine.schedule().prover_terms(|salt| salt);
        self.world.stand_in.set_terms(terms);
    }

    /// Wallets pay 10^9 wei and name 500,000 gas, so one value in four refuses them all.
    fn amend(&mut self) {
        type Field = fn(&mut Params) -> &mut u64;
        let choices: [(_, [u64; 4], Field); 4] = [
            (Parameter::MinGasPrice, [7, 8, 1_000_000_000, 1_000_000_001], |it| {
                &mut it.min_gas_price
            }),
            (Parameter::TxGas, [499_999, 1 << 22, 1 << 23, 1 << 24], |it| &mut it.limits.tx_gas),
            (Parameter::LongestProofMs, [1_000, 3_000, 4_000, 5_000], |it| &mut it.proof_ms.1),
            (Parameter::ShortestProofMs, [0, 500, 3_000, 9_000], |it| &mut it.proof_ms.0),
        ];
        let (parameter, values, field) = *choices.choose(&mut self.world.rng).unwrap();
        let value = *values.choose(&mut self.world.rng).unwrap();
        let new = NewParams { values: [(parameter, value)].into(), ..NewParams::default() };
        self.send(Action::Amend(new.into()), |params, _| *field(params) = value);
    }

    fn set_hold_time(&mut self) {
        let usual_ms = Some(self.world.rng.random_range(7_000..=15_000));
        let new = NewHoldTime { usual_ms, cap_ms: None };
        let write = self.world.new_write(Party::Operator, Action::SetHoldTime(new.into()));
        self.sent.push(write.clone());
        if let Written::Applied(Ok(_)) = self.world.send_write(write) {
            self.world.promises.list.hold_ms = usual_ms;
        }
    }

    /// A sender, a payee, or the contract that withdrawals pass through.
    fn block_or_unblock(&mut self) {
        let rng = &mut self.world.rng;
        let wallet = match rng.random_range(0..6) {
            0..2 => Wallet::new(rng.random_range(0..2)).address,
            2..5 => Address::with_last_byte(rng.random_range(20..24)),
            _ => crate::payouts::CONTRACT,
        };
        let is_blocked = self.blocked.insert(wallet) || !self.blocked.remove(&wallet);
        let action = Action::SetBlocked(Blocking { wallet, is_blocked }.into());
        self.send(action, |_, wallets| _ = wallets.insert(wallet, is_blocked));
    }

    fn rotate_a_key(&mut self) {
        let salt = B256::from(self.world.rng.random::<[u8; 32]>());
        let (key, address) =
            (testing::prover_key().derive(Some(salt)).public(), Address::from_word(salt));
        let rotate = |rotation: Rotation| Action::RotateKey(Box::new(rotation.into()));
        match self.world.rng.random_range(0..4) {
            0 => self.send(rotate(Rotation::Fees { address }), |it, _| it.operator = address),
            1 => {
                let handover = Handover::sign(self.params.chain_id, key, &testing::ledger_key());
                self.send(rotate(Rotation::Ledger { salt, handover }), |it, _| it.ledger_key = key);
            }
            _ => self.send(rotate(Rotation::Prover { key, salt }), |it, _| it.prover_key = key),
        }
    }
}

/// Holds each committed block to the rules that the operator was told it would have.
fn check(world: &World) -> BTreeSet<Reason> {
    let (mut params, mut wallets) = (world.params.clone(), BTreeMap::new());
    for pair in world.promises.committed.windows(2) {
        let [parent, block] = pair else { unreachable!() };
        if let Some(amendment) = world.promises.list.amendments.get(&block.header.number) {
            params = amendment.params.clone();
            wallets.extend(&*amendment.wallets);
        }
        assert_eq!(block.params, params, "P2: a block ran under other parameters");
        for (&wallet, &should_be) in &wallets {
            assert_eq!(
                is_blocked(&**block, wallet),
                should_be,
                "P2: the state lists other wallets"
            );
            let has_leg = block.legs.iter().flat_map(|it| &it.legs).any(|it| it.sender == wallet);
            let has_moved = has_leg || block.account(wallet) != parent.account(wallet);
            assert!(!(should_be && has_moved), "P8: a blocked wallet's coin moved");
        }
        check_outcomes(block, &wallets);
    }
    world.promises.committed.iter().flat_map(|it| &it.refusals).map(|it| it.reason).collect()
}

fn check_outcomes(block: &Block, wallets: &BTreeMap<Address, bool>) {
    let broken = |tx: &Tx| {
        let (signed, is_blocked) = (tx.envelope().unwrap(), |it| wallets.get(&it) == Some(&true));
        let are_broken = [
            is_blocked(tx.sender) || signed.to().is_some_and(is_blocked),
            signed.priority_fee_or_price() < block.params.min_gas_price.into(),
            signed.gas_limit() > block.params.limits.tx_gas,
        ];
        Vec::from_iter(REASONS.into_iter().zip(are_broken).filter_map(|(it, is)| is.then_some(it)))
    };
    for (tx, _) in block.txs.iter().zip(&block.receipts).filter(|(_, receipt)| receipt.success) {
        assert_eq!(broken(tx), [], "P4: a transaction ran against its block's rules");
    }
    for refusal in block.refusals.iter().filter(|it| REASONS.contains(&it.reason)) {
        assert!(broken(&refusal.tx).contains(&refusal.reason), "P6: a refusal has no cause");
    }
}
