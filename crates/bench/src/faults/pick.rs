//! Which processes a fault hits.

use std::{collections::BTreeMap, time::Duration};

use kestrel_node::Status;
use kestrel_protocol::Role;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::FaultError;
use crate::workload::{Action, Fault, Pick, Unit};

/// When a fault's processes are chosen.
pub fn pick_time(fault: &Fault) -> Duration {
    fault.at - fault.picked_before
}

pub fn needs_leader(fault: &Fault) -> bool {
    fault.pick == Pick::Leader || fault.action == Action::Compete
}

/// The leader among processes of one role, given with their statuses. In a role that elects none it
/// is the one with the oldest unfinished work; builders all have the same, and the first in rank acts.
pub fn leader(role: Role, statuses: &[(usize, Status)]) -> Option<usize> {
    let mut statuses = statuses.iter().map(|(process, status)| (*process, &status.details));
    let found = match role {
        Role::Ledger | Role::Log => {
            statuses.find(|(_, details)| details.get("leader").is_some_and(|leads| leads == true))
        }
        _ => {
            let key = if role == Role::Builder { "rank" } else { "oldestOpenMs" };
            statuses.min_by_key(|(_, details)| {
                details.get(key).and_then(|value| value.as_u64()).unwrap_or(u64::MAX)
            })
        }
    };
    found.map(|(process, _)| process)
}

/// Every process, by index, and how long faults have a claim on it.
pub struct Roster {
    members: Vec<Member>,
    rng: StdRng,
}

/// What a fault can tell a process by.
#[derive(Clone)]
pub struct Place {
    pub role: Role,
    pub participant: Option<String>,
    pub site: String,
}

struct Member {
    place: Place,
    claimed_until: Duration,
}

impl Roster {
    pub fn new(places: &[Place], seed: u64) -> Self {
        let member = |place: &Place| Member { place: place.clone(), claimed_until: Duration::ZERO };
        Self { members: places.iter().map(member).collect(), rng: StdRng::seed_from_u64(seed) }
    }

    /// The processes of the fault's role that no other fault has.
    pub fn free(&self, fault: &Fault) -> Vec<usize> {
        let of_role =
            (0..self.members.len()).filter(|&it| self.members[it].place.role == fault.role);
        of_role.filter(|&index| self.is_free(index, fault)).collect()
    }

    fn is_free(&self, index: usize, fault: &Fault) -> bool {
        fault.action.is_background() || self.members[index].claimed_until <= pick_time(fault)
    }

    /// Chooses and claims the fault's processes. `leader` is given if the fault [`needs_leader`].
    pub fn pick(&mut self, fault: &Fault, leader: Option<usize>) -> Result<Vec<usize>, FaultError> {
        let (at_s, role) = (fault.at.as_secs_f64(), fault.role);
        let mut picked = self.units(fault);
        match fault.pick {
            Pick::Leader | Pick::Leaders => {
                let leader = leader.ok_or(FaultError::NoLeader { at_s, role })?;
                picked.retain(|unit| unit.contains(&leader));
            }
            Pick::All => {}
            Pick::Any | Pick::Count(_) => {
                picked.retain(|unit| unit.iter().all(|&index| self.is_free(index, fault)));
            }
        }
        if fault.action == Action::Compete {
            picked.retain(|unit| leader.is_none_or(|leader| !unit.contains(&leader)));
        }
        let wanted = match fault.pick {
            Pick::Leader | Pick::Leaders | Pick::Any => 1,
            Pick::Count(count) => count as usize,
            Pick::All => picked.len().max(1),
        };
        if picked.len() < wanted {
            let kind = match fault.unit {
                Unit::Process => role.to_string(),
                unit => unit.to_string(),
            };
            return Err(FaultError::TooFew { at_s, kind, wanted, found: picked.len() });
        }
        picked.shuffle(&mut self.rng);
        let mut picked = picked[..wanted].concat();
        picked.sort_unstable();
        let until = fault.lasts.map_or(Duration::MAX, |lasts| fault.at + lasts);
        for &index in picked.iter().filter(|_| !fault.action.is_background()) {
            self.members[index].claimed_until = self.members[index].claimed_until.max(until);
        }
        Ok(picked)
    }

    /// The processes of each thing that the fault could pick.
    fn units(&self, fault: &Fault) -> Vec<Vec<usize>> {
        let mut units = BTreeMap::<_, Vec<_>>::new();
        for (index, Member { place, .. }) in self.members.iter().enumerate() {
            let key = match fault.unit {
                Unit::Site => (0, Some(&place.site)),
                _ if place.role != fault.role => continue,
                Unit::Participant => (0, place.participant.as_ref()),
                Unit::Process => (index, None),
            };
            units.entry(key).or_default().push(index);
        }
        units.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fault(at_s: u64, action: Action, pick: Pick) -> Fault {
        let picked_before = Duration::from_secs(if action == Action::RestartOld { 5 } else { 0 });
        Fault {
            at: Duration::from_secs(at_s),
            pick,
            picked_before,
            ..Fault::new(action, Role::Builder)
        }
    }

    /// A log at site `a`, and builders at `a`, `b` and `b`.
    fn roster() -> Roster {
        let roles = [Role::Log, Role::Builder, Role::Builder, Role::Builder].into_iter();
        let place = |(role, site): (_, char)| Place { role, participant: None, site: site.into() };
        Roster::new(&Vec::from_iter(roles.zip("aabb".chars()).map(place)), 1)
    }

    #[test]
    fn a_site_is_picked_with_its_nodes_of_every_role() {
        let site = |pick| Fault { unit: Unit::Site, pick, ..Fault::new(Action::Kill, Role::Log) };
        let mut roster = roster();
        assert_eq!(roster.pick(&site(Pick::Leader), Some(0)).unwrap(), [0, 1]);
        assert_eq!(roster.pick(&site(Pick::Any), None).unwrap(), [2, 3]);
        assert!(matches!(roster.pick(&site(Pick::Any), None), Err(FaultError::TooFew { .. })));
    }

    #[test]
    fn a_process_is_not_picked_again_until_its_fault_is_undone() {
        let mut roster = roster();
        let first = roster.pick(&fault(0, Action::Kill, Pick::Count(2)), None).unwrap();
        let second = roster.pick(&fault(1, Action::Pause, Pick::Any), None).unwrap();
        assert!(!first.contains(&second[0]));
        let copied_too_early = roster.pick(&fault(14, Action::RestartOld, Pick::Any), None);
        assert!(matches!(copied_too_early, Err(FaultError::TooFew { wanted: 1, found: 0, .. })));
        assert_eq!(roster.free(&fault(10, Action::Kill, Pick::Any)), first);
        assert_eq!(roster.pick(&fault(2, Action::Kill, Pick::All), None).unwrap(), [1, 2, 3]);
    }

    #[test]
    fn a_clock_leap_neither_needs_nor_takes_a_free_process() {
        let mut roster = roster();
        roster.pick(&fault(0, Action::ClockLeap, Pick::All), None).unwrap();
        roster.pick(&fault(1, Action::Kill, Pick::Count(3)), None).unwrap();
        roster.pick(&fault(2, Action::ClockLeap, Pick::Count(3)), None).unwrap();
    }

    #[test]
    fn a_participant_is_picked_with_all_its_verifiers_or_not_at_all() {
        let verifiers = Vec::from_iter("abcabc".chars().map(|name| Place {
            role: Role::Verifier,
            participant: Some(name.into()),
            site: "a".into(),
        }));
        let (mut roster, one) =
            (Roster::new(&verifiers, 1), Fault::new(Action::Kill, Role::Verifier));
        let whole =
            |count| Fault { unit: Unit::Participant, pick: Pick::Count(count), ..one.clone() };
        let taken = roster.pick(&one, None).unwrap()[0];
        assert!(matches!(roster.pick(&whole(3), None), Err(FaultError::TooFew { found: 2, .. })));
        let others = Vec::from_iter((0..6).filter(|index| index % 3 != taken % 3));
        assert_eq!(roster.pick(&whole(2), None).unwrap(), others);
    }

    #[test]
    fn the_leader_never_competes() {
        assert_eq!(roster().pick(&fault(0, Action::Compete, Pick::All), Some(2)).unwrap(), [1, 3]);
    }

    #[test]
    fn without_elections_the_oldest_work_leads() {
        let status = |index, key: &str, value: serde_json::Value| {
            let health = kestrel_node::Health::new("node", Role::Prover);
            health.set(key, value);
            (index, health.status())
        };
        let statuses = [
            status(4, "leader", false.into()),
            status(5, "oldestOpenMs", 900.into()),
            status(6, "oldestOpenMs", 700.into()),
            status(7, "leader", true.into()),
        ];
        assert_eq!(leader(Role::Prover, &statuses), Some(6));
        assert_eq!(leader(Role::Log, &statuses), Some(7));
        assert_eq!(leader(Role::Log, &statuses[..3]), None);
    }
}
