//! Builders near their capacity, while a lost site lengthens every call to Harrowgate.

use rand::Rng;

use super::*;

/// As the gate of an rpc node does, wallets are turned away while this many ticks of load wait.
const QUEUED_TICKS: u64 = 40;
const TICKS_PER_LEG: u64 = 2;
/// Each leg's allocation is revoked within this time, so that a slower call is more often wrong.
const REVOKED_WITHIN_MS: u64 = 3_000;
const PHASE_TICKS: u64 = 500;

#[derive(Debug)]
struct Phase {
    /// The share of the load that was taken.
    taken: f64,
    /// Each builder's calls to extend the hold list.
    calls: Vec<usize>,
}

/// Offers `records` in each tick, with each of `links_ms` in turn between the builders and the rest.
fn play(seed: u64, builders: usize, records: u64, links_ms: &[u64]) -> Vec<Phase> {
    let wallets = links_ms.len() as u64 * PHASE_TICKS / TICKS_PER_LEG;
    let mut world = World::new(seed, Shape { wallets, ..shape(builders, 14) });
    ["verifier-alder-2", "verifier-birch-2"].iter().for_each(|name| kill(&mut world, name));
    let allocations = Vec::from_iter((0..wallets).map(|_| lasting_allocation(&mut world, 1)));
    world.run_idle(2_000);
    let (mut legs, mut revocations) = ((0..).map(Wallet::new).zip(allocations), Vec::new());
    let play_phase = |link_ms: &u64| {
        for builder in &mut world.nodes[..builders] {
            (builder.link_ms, builder.takes_single_steps, builder.hold_calls) = (*link_ms, true, 0);
        }
        let mut taken = 0;
        for _ in 0..PHASE_TICKS {
            let executed = world.node("observer").chain().unwrap().executed_to();
            if world.log.machine.end().0 - executed.0 < QUEUED_TICKS * records {
                world.pad_log(records);
                taken += 1;
                if taken % TICKS_PER_LEG == 0 {
                    let (wallet, id) = legs.next().unwrap();
                    world.post(0, wallet.withdraw(0, id, id, BANKS[0], 1));
                    let delay_ms = world.rng.random_range(0..REVOKED_WITHIN_MS);
                    revocations.push((world.now_ms + delay_ms, id));
                }
            }
            let now_ms = world.now_ms;
            for (_, id) in revocations.extract_if(.., |(at_ms, _)| *at_ms <= now_ms) {
                edit(&mut world, id, Edit::Revoke);
            }
            world.run_idle(TICK_MS);
        }
        let calls = world.nodes[..builders].iter().map(|it| it.hold_calls).collect();
        Phase { taken: taken as f64 / PHASE_TICKS as f64, calls }
    };
    links_ms.iter().map(play_phase).collect()
}

#[test]
fn builders_compete_only_while_the_lead_is_past_its_capacity() {
    let phases = play(1, 3, 1_600, &[70, 70, 20, 20]);
    let callers = |phase: &Phase| phase.calls.iter().filter(|calls| **calls > 0).count();
    let (slow, healed) = (&phases[1], &phases[3]);
    assert!(slow.taken < 0.95 && callers(slow) > 1, "{phases:?}");
    assert!(healed.taken == 1.0 && callers(healed) == 1, "{phases:?}");
}
