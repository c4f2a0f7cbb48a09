//! A seeded schedule of overlapping faults that leaves every role able to work.

use std::time::Duration;

use kestrel_protocol::Role;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use strum::VariantArray;

use super::pick::pick_time;
use crate::workload::{Action, Fault, Pick};

const ROLES: [Role; 6] =
    [Role::Ledger, Role::Log, Role::Builder, Role::Prover, Role::Verifier, Role::Rpc];

/// A process counts as lost for this long after its fault is undone, while it catches up.
const RECOVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct RandomFaults {
    pub seed: u64,
    /// Every fault is undone by then.
    pub duration: Duration,
    pub confirmers: u32,
}

impl RandomFaults {
    /// About one fault every 5 s, lasting up to 30 s, for a cluster with processes of these roles.
    pub(super) fn schedule(&self, roles: &[Role]) -> Vec<Fault> {
        let mut rng = StdRng::seed_from_u64(self.seed);
        let (mut faults, mut now) = (Vec::<Fault>::new(), Duration::ZERO);
        while now < self.duration {
            // One fault in ten strikes together with the one before.
            if rng.random_bool(0.9) {
                now += Duration::from_millis(rng.random_range(0..6_000));
            }
            let mut fault = draw(&mut rng, now);
            let processes = roles.iter().filter(|&&role| role == fault.role).count();
            let rival = |other: &&Fault| other.role == fault.role && recovered_at(other) > now;
            let lost = faults.iter().filter(rival).count();
            if lost == 0 && fault.action != Action::Compete && rng.random_bool(0.6) {
                fault.pick = Pick::Leader;
            }
            if lost < self.spare(fault.role, processes) && recovered_at(&fault) <= self.duration {
                faults.push(fault);
            }
        }
        faults
    }

    /// How many processes of a role can be lost at once.
    fn spare(&self, role: Role, processes: usize) -> usize {
        match role {
            Role::Ledger | Role::Log => processes.saturating_sub(1) / 2,
            Role::Prover => processes / 3,
            // They may all be one participant's.
            Role::Verifier => (processes / self.confirmers.max(1) as usize).saturating_sub(1),
            Role::Builder | Role::Rpc | Role::Operator => processes.saturating_sub(1),
        }
    }
}

/// A fault whose [`pick_time`] is `now`.
fn draw(rng: &mut StdRng, now: Duration) -> Fault {
    let role = *ROLES.choose(rng).expect("there are roles");
    let applies = |action: &&Action| match action {
        Action::DropReplies => matches!(role, Role::Ledger | Role::Log | Role::Rpc),
        Action::Compete => role == Role::Builder,
        _ => true,
    };
    let actions: Vec<_> = Action::VARIANTS.iter().filter(applies).collect();
    let action = **actions.choose(rng).expect("every role can be killed");
    let disk_age = Duration::from_millis(rng.random_range(1_000..20_000));
    let longest_ms = *[2_000, 10_000, 30_000].choose(rng).expect("there are three");
    let fault = Fault {
        at: if action == Action::RestartOld { now + disk_age } else { now },
        action,
        role,
        pick: Pick::Any,
        lasts: Some(Duration::from_millis(rng.random_range(100..=longest_ms))),
        disk_age,
        drop_share: if rng.random() { 1.0 } else { 0.3 },
    };
    debug_assert_eq!(pick_time(&fault), now);
    fault
}

fn recovered_at(fault: &Fault) -> Duration {
    fault.at + fault.lasts.unwrap_or_default() + RECOVERY
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_schedule_repeats_uses_every_action_and_spares_a_quorum() {
        let counts = [5, 3, 3, 12, 8, 2];
        let roles = ROLES.into_iter().zip(counts).flat_map(|(role, count)| vec![role; count]);
        let roles: Vec<_> = roles.collect();
        for seed in 0..20 {
            let random = RandomFaults { seed, duration: Duration::from_secs(1800), confirmers: 4 };
            let faults = random.schedule(&roles);
            assert_eq!(faults, random.schedule(&roles));
            assert!(Action::VARIANTS.iter().all(|&a| faults.iter().any(|fault| fault.action == a)));
            let most_at_once = ROLES.map(|role| {
                let of_role = || faults.iter().filter(move |fault| fault.role == role);
                let under = |at| of_role().filter(move |f| f.at <= at && at < recovered_at(f));
                of_role().map(|fault| under(fault.at).count()).max().unwrap()
            });
            assert!(
                most_at_once.iter().zip([2, 1, 2, 4, 1, 1]).all(|(&most, limit)| most <= limit)
            );
            assert_eq!(most_at_once[0], 2);
        }
    }
}
