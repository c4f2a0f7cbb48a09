//! A seeded schedule of overlapping faults, from which every role is able to recover.

use std::{ops::Range, time::Duration};

use kestrel_protocol::{Role, mandates::Covers};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::workload::{Action, Fault, Pick, Unit};

const ROLES: [Role; 6] =
    [Role::Ledger, Role::Log, Role::Builder, Role::Prover, Role::Verifier, Role::Rpc];

const ACTIONS: [Action; 14] = [
    Action::Kill,
    Action::Pause,
    Action::CutOff,
    Action::RestartEmpty,
    Action::RestartOld,
    Action::DropReplies,
    Action::Compete,
    Action::SlowLink,
    Action::SlowDisk,
    Action::SlowCpu,
    Action::StuckSync,
    Action::FailSync,
    Action::ClockLeap,
    Action::Reboot,
];
/// How often a fault on a healthy group is [`bad_disks`] instead.
const BAD_DISKS_SHARE: f64 = 0.25;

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
            let role = *ROLES.choose(&mut rng).expect("there are roles");
            let spare = self.spare(role, roles.iter().filter(|&&other| other == role).count());
            let is_lost = |fault: &&Fault| fault.role == role && is_lost_at(fault, now);
            let lost = faults.iter().filter(is_lost).count();
            let is_healthy_group = matches!(role, Role::Ledger | Role::Log) && lost == 0;
            let drawn = if is_healthy_group && spare > 0 && rng.random_bool(BAD_DISKS_SHARE) {
                bad_disks(&mut rng, role, now, spare)
            } else {
                vec![draw(&mut rng, role, now, lost == 0)]
            };
            let fits = |fault: &Fault| {
                (lost < spare || !is_lost_at(fault, now)) && recovered_at(fault) <= self.duration
            };
            if drawn.iter().all(fits) {
                faults.extend(drawn);
            }
        }
        faults
    }

    /// Whole participants that go away, as many at once as these mandates always cover.
    pub(super) fn absences(&self, roles: &[Role], covers: &Covers) -> Vec<Fault> {
        let verifiers = roles.iter().filter(|role| **role == Role::Verifier).count();
        let participants = self.confirmers as usize;
        let untouched = participants.saturating_sub(self.spare(Role::Verifier, verifiers));
        let covered =
            covers.values().map(|it| (it.deputies.len() + 1).saturating_sub(it.any as usize));
        let most = covered.fold(untouched.min(participants.saturating_sub(1) / 3), usize::min);
        if most == 0 || covers.len() < participants {
            return Vec::new();
        }
        let (mut rng, mut now) = (StdRng::seed_from_u64(!self.seed), Duration::ZERO);
        let draw = || {
            let actions = [Action::Kill, Action::Pause, Action::CutOff, Action::RestartEmpty];
            let fault = Fault {
                at: now + millis(&mut rng, 0..10_000),
                unit: Unit::Participant,
                pick: Pick::Count(rng.random_range(1..=most as u32)),
                lasts: Some(millis(&mut rng, 100..30_000)),
                ..Fault::new(*actions.choose(&mut rng).expect("there are four"), Role::Verifier)
            };
            now = recovered_at(&fault);
            fault
        };
        std::iter::repeat_with(draw).take_while(|it| recovered_at(it) <= self.duration).collect()
    }

    /// How many processes of a role can be lost at once.
    fn spare(&self, role: Role, processes: usize) -> usize {
        match role {
            Role::Ledger | Role::Log => processes.saturating_sub(1) / 2,
            Role::Prover => processes / 3,
            // They may all be one participant's.
            Role::Verifier => (processes / self.confirmers.max(1) as usize).saturating_sub(1),
            Role::Builder | Role::Rpc | Role::Front | Role::Operator => processes.saturating_sub(1),
        }
    }
}

fn millis(rng: &mut StdRng, range: Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range))
}

/// A fault whose processes are picked `now`.
fn draw(rng: &mut StdRng, role: Role, now: Duration, may_take_leader: bool) -> Fault {
    let applies = |action: &Action| match action {
        Action::DropReplies => matches!(role, Role::Ledger | Role::Log | Role::Rpc),
        Action::Compete => role == Role::Builder,
        _ => true,
    };
    let actions: Vec<_> = ACTIONS.into_iter().filter(applies).collect();
    let action = *actions.choose(rng).expect("every role can be killed");
    let disk_age = millis(rng, 1_000..20_000);
    let picked_before = if action == Action::RestartOld { disk_age } else { Duration::ZERO };
    let longest_ms = *[2_000, 10_000, 30_000].choose(rng).expect("there are three");
    let pick = match action {
        Action::ClockLeap if rng.random_bool(0.6) => Pick::All,
        Action::Compete => Pick::Any,
        _ if may_take_leader && rng.random_bool(0.6) => Pick::Leader,
        _ => Pick::Any,
    };
    let leap_ms = [5_000, 3_600_000, 8 * 3_600_000].choose(rng).expect("there are three");
    Fault {
        at: now + picked_before,
        pick,
        lasts: Some(millis(rng, 100..longest_ms)),
        picked_before,
        drop_share: if rng.random() { 1.0 } else { 0.3 },
        leap_ms: if rng.random() { *leap_ms } else { -leap_ms },
        delay: Duration::from_millis(
            *[20, 60, 150, 400, 1_000].choose(rng).expect("there are five"),
        ),
        ..Fault::new(action, role)
    }
}

/// The worst that a group of `2 * minority + 1` must survive, with all its replicas picked `now`.
///
/// A minority is paused and falls behind. Another minority then returns on old or empty disks. The
/// last replica, which alone has every entry, is away when the paused ones wake. Until it is back the
/// group must not go on, unless it has refilled a disk by then.
fn bad_disks(rng: &mut StdRng, role: Role, now: Duration, minority: usize) -> Vec<Fault> {
    let fault = |action, from: Duration, until: Duration| Fault {
        at: now + from,
        lasts: Some(until - from),
        picked_before: from,
        ..Fault::new(action, role)
    };
    let lost = millis(rng, 3_000..7_000);
    let restarted = lost + millis(rng, 100..500);
    // It leaves just before the disks are lost, or while they are being refilled.
    let away =
        if rng.random() { lost - millis(rng, 0..200) } else { restarted + millis(rng, 0..1_500) };
    let woken = away.max(restarted) + millis(rng, 0..500);
    let absence = if rng.random() { Action::CutOff } else { Action::Pause };
    let mut faults = vec![fault(absence, away, woken + millis(rng, 2_000..5_000))];
    for _ in 0..minority {
        let disk = if rng.random() { Action::RestartEmpty } else { Action::RestartOld };
        faults.push(fault(disk, lost, restarted));
    }
    let leader = rng.random_range(0..2);
    faults[leader].pick = Pick::Leader;
    let lagging = millis(rng, 500..1_500);
    faults.extend((0..minority).map(|_| fault(Action::Pause, lagging, woken)));
    faults
}

/// Whether this fault, which has picked its processes by `now`, still counts against their role.
fn is_lost_at(fault: &Fault, now: Duration) -> bool {
    fault.action != Action::ClockLeap && recovered_at(fault) > now
}

fn recovered_at(fault: &Fault) -> Duration {
    fault.at + fault.lasts.unwrap_or_default() + RECOVERY
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::faults::pick::pick_time;

    #[test]
    fn only_as_many_participants_go_away_as_their_mandates_always_cover() {
        let most_away = |signers: u32, any| {
            let deputies = (0..9).map(|n: u32| n.to_string()).collect();
            let cover = kestrel_protocol::mandates::Cover { any, deputies };
            let covers = (0..signers).map(|n| (n.to_string(), cover.clone())).collect();
            let random =
                RandomFaults { seed: 1, duration: Duration::from_secs(1800), confirmers: 10 };
            let faults = random.absences(&[Role::Verifier; 20], &covers);
            assert!(faults.windows(2).all(|pair| recovered_at(&pair[0]) <= pair[1].at));
            (1..=10).rfind(|count| faults.iter().any(|fault| fault.pick == Pick::Count(*count)))
        };
        assert_eq!([5, 8, 9].map(|any| most_away(10, any)), [Some(3), Some(2), Some(1)]);
        assert_eq!(most_away(9, 5), None);
    }

    #[test]
    fn a_schedule_repeats_uses_every_action_and_leaves_each_role_able_to_recover() {
        let counts = [5, 3, 3, 12, 8, 2];
        let roles = ROLES.into_iter().zip(counts).flat_map(|(role, count)| vec![role; count]);
        let roles: Vec<_> = roles.collect();
        for seed in 0..20 {
            let random = RandomFaults { seed, duration: Duration::from_secs(1800), confirmers: 4 };
            let faults = random.schedule(&roles);
            assert_eq!(faults, random.schedule(&roles));
            assert!(ACTIONS.iter().all(|&a| faults.iter().any(|fault| fault.action == a)));
            for ((role, count), spare) in ROLES.into_iter().zip(counts).zip([2, 1, 2, 4, 1, 1]) {
                let of_role = || faults.iter().filter(|fault| fault.role == role);
                let mut wholly_hit = 0;
                for now in of_role().map(pick_time) {
                    let lost = of_role().filter(|f| pick_time(f) <= now && is_lost_at(f, now));
                    let count_lost = lost.clone().count();
                    let is_bad =
                        |f: &&Fault| matches!(f.action, Action::RestartEmpty | Action::RestartOld);
                    assert!(lost.clone().filter(is_bad).count() <= spare);
                    // Only the aimed faults take more, and they pick all their replicas at once.
                    let is_aimed = lost.map(pick_time).collect::<BTreeSet<_>>().len() == 1;
                    assert!(count_lost <= spare || is_aimed && count_lost <= count);
                    wholly_hit += usize::from(count_lost == count);
                }
                assert_eq!(wholly_hit > 0, matches!(role, Role::Ledger | Role::Log));
            }
        }
    }
}
