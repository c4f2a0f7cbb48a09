//! The operator sets and changes a limit on the time to settle, among the usual load and faults. Some
//! runs then restore Harrowgate to an earlier moment.

use std::collections::BTreeSet;

use kestrel_chain::testing::Wallet;
use kestrel_ledger::rules::{Action, Done, NewParams, Party};
use kestrel_protocol::{Amendment, Reason, VERSION};
use rand::Rng;

use crate::clients::WALLETS;
use crate::promises::Count;
use crate::world::{Shape, World};

const STEP_MS: u64 = 500;
const STEPS: u64 = 80;

/// What the seeds must bring about between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum Seen {
    Miss,
    EarlyAnswer,
    Lapse,
    Freeze,
    KeptPlace,
    FullBlock,
    LateRunAfterRestore,
    ExpiryAfterRestore,
}

impl World {
    /// Returns whether Harrowgate took it. A limit of 0 is none.
    pub fn set_limit(&mut self, within_ms: u64) -> bool {
        let new = NewParams { settle_within_ms: Some(within_ms), ..NewParams::default() };
        let done = self.write(Party::Operator, Action::Amend(new.into()));
        let Some(Done::Amended { first_block }) = done else { return false };
        let list = &mut self.promises.list;
        list.amendments.insert(first_block, Amendment::new(VERSION, self.params.clone()));
        list.deadlines.set_limit(within_ms, self.ledger.machine.heartbeat().time_ms);
        true
    }

    /// With few provers a block may wait a whole proof for one.
    pub fn least_limit_ms(&self) -> u64 {
        let Shape { provers, interval_ms, proof_ms: (_, proof_ms), .. } = self.shape;
        let has_enough = provers as u64 > proof_ms.div_ceil(interval_ms);
        proof_ms * if has_enough { 1 } else { 2 } + 5 * interval_ms / 2
    }
}

/// Plays the first `steps` of a seed's story. The limit changes only in its first half.
fn play(seed: u64, steps: u64) -> World {
    let mut world = World::new(seed, Shape { wallets: WALLETS + 2, ..Shape::drawn(seed) });
    world.is_chaotic = true;
    let (least_ms, first_step) = (world.least_limit_ms(), seed % 3 * 8);
    for step in 0..steps {
        if step == first_step || (step < STEPS / 2 && world.rng.random_ratio(1, 20)) {
            let within_ms = least_ms + (world.rng.random_range(0..16_000) >> (seed % 5));
            let is_off = step > first_step && world.rng.random_bool(0.2);
            world.set_limit(if is_off { 0 } else { within_ms });
        }
        let tx = world.sign_with_accept_before(world.now_ms + 1_000);
        for _ in 0..2 {
            let delay_ms = world.rng.random_range(0..2_000);
            world.post(delay_ms, tx.clone());
        }
        world.run_with_load(STEP_MS);
    }
    world
}

pub fn run(seed: u64) -> BTreeSet<Seen> {
    let mut world = play(seed, STEPS);
    let mut seen = BTreeSet::new();
    if seed.is_multiple_of(3) {
        let mut lost = std::mem::replace(&mut world, play(seed, STEPS / 2));
        let undone = world.promises.committed.len();
        world.restore_after(&mut lost, 0.0);
        world.run_with_load(10_000);
        finish(&mut world);
        let was_final = |hash| lost.promises.list.deadlines.included.contains(hash);
        for block in &world.promises.committed[undone..] {
            for refusal in block.refusals.iter().filter(|it| it.reason == Reason::Expired) {
                // Its predecessor may have drawn on an allocation that the restore has undone.
                let could_run = refusal.tx.nonce == refusal.next_nonce;
                assert!(
                    !(could_run && was_final(&refusal.tx.hash)),
                    "P13: a restore expired what was final"
                );
                seen.insert(Seen::ExpiryAfterRestore);
            }
            let has_rerun = block.txs.iter().any(|tx| was_final(&tx.hash));
            seen.extend(has_rerun.then_some(Seen::LateRunAfterRestore));
        }
    } else {
        finish(&mut world);
    }
    seen.extend(counted(&world));
    seen
}

/// Under the usual limits a block nearly always misses before its holds can lapse. Here the limit is
/// longer, and the provers are away for longer still.
pub fn run_past_the_hold_time(seed: u64) -> BTreeSet<Seen> {
    let mut world = World::new(seed, Shape { wallets: WALLETS + 2, ..Shape::drawn(seed) });
    let within_ms = world.least_limit_ms() + 2 * world.shape.hold_ms;
    assert!(world.set_limit(within_ms));
    world.run_with_load(10_000);
    let (away_ms, now_ms) = (within_ms + 5_000, world.now_ms);
    let provers = world.nodes.iter_mut().filter(|node| node.name.starts_with("prover"));
    provers.for_each(|prover| prover.until.paused_ms = now_ms + away_ms);
    world.is_chaotic = true;
    world.run_with_load(away_ms);
    finish(&mut world);
    counted(&world).collect()
}

fn counted(world: &World) -> impl Iterator<Item = Seen> + use<> {
    let (promises, deadlines) = (&world.promises, &world.promises.list.deadlines);
    let counts = [
        (Seen::Miss, deadlines.misses),
        (Seen::EarlyAnswer, deadlines.called_expired.len()),
        (Seen::Lapse, promises.count(Count::Lapses)),
        (Seen::Freeze, promises.count(Count::FreezesThatCut)),
        (Seen::KeptPlace, promises.count(Count::KeptPlaces)),
        (Seen::FullBlock, promises.count(Count::FullBlocks)),
    ];
    counts.into_iter().filter_map(|(it, count)| (count > 0).then_some(it))
}

/// A restore whose review lacks some of the records of the lost blocks, and some proofs of their commits.
/// It returns whether a refusal was left off the list, and whether a final payment ran again.
pub fn run_with_lost_evidence(seed: u64) -> (bool, bool) {
    restore_with_lost_evidence(play(seed, STEPS / 2), play(seed, STEPS)).1
}

/// The same on a chain that has never had a limit, and so has none once its blocks have passed the fence.
pub fn run_with_lost_evidence_and_no_limit(seed: u64) -> (bool, bool) {
    let [world, lost] = [STEPS / 2, STEPS].map(|steps| {
        let mut world = World::new(seed, Shape { wallets: WALLETS + 2, ..Shape::drawn(seed) });
        world.is_chaotic = true;
        world.run_with_load(steps * STEP_MS);
        world
    });
    let (world, seen) = restore_with_lost_evidence(world, lost);
    assert_eq!(world.ledger.machine.deadlines(), None);
    seen
}

fn restore_with_lost_evidence(mut world: World, mut lost: World) -> (World, (bool, bool)) {
    let undone = world.promises.committed.len();
    let unlisted = world.restore_after(&mut lost, 0.15);
    world.run_with_load(10_000);
    finish(&mut world);
    let mut included = world.promises.committed[undone..].iter().flat_map(|block| &block.txs);
    let has_rerun = included.any(|tx| lost.promises.list.deadlines.included.contains(&tx.hash));
    (world, (unlisted > 0, has_rerun))
}

/// Once faults have stopped and the clocks agree, the chain pays again.
fn finish(world: &mut World) {
    world.heal();
    world.run_until("the clocks agree", |it| {
        (it.log.clock.now_ms, it.ledger.clock.now_ms) == (it.now_ms, it.now_ms)
    });
    world.drain();
    let wallet = Wallet::new(WALLETS + 1);
    let is_paid = (0..3).any(|attempt| {
        let payment = wallet.pay(0, wallet.address, attempt);
        world.post(0, payment.clone());
        world.drain();
        world.promises.list.deadlines.included.contains(&payment.hash)
    });
    assert!(is_paid, "P13: the chain does not pay again");
}
