//! The answers to one ballot, and what they allow.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    rejoin::{BootId, Count, Quorum, Sender},
    types::{LeaderId, MemberId, Vote},
};

/// Processes, by member.
pub type Roll = BTreeMap<MemberId, BootId>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    PreVote,
    Election,
    Leading,
}

/// One ballot in one phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundId {
    pub phase: Phase,
    pub ballot: LeaderId,
}

impl RoundId {
    /// The vote that this replica and its voters hold while the round lasts. A pre-vote sets none.
    pub fn vote(self) -> Option<Vote> {
        let committed = self.phase == Phase::Leading;
        (self.phase != Phase::PreVote).then_some(Vote { leader_id: self.ballot, committed })
    }
}

/// An answer's *reach* is the index that it acknowledges, or 0 for a vote.
#[derive(Clone)]
pub struct Round {
    pub id: RoundId,
    /// Each member's last answer and its reach.
    pub answers: BTreeMap<MemberId, (Sender, u64)>,
    /// The furthest reach of an answer that has been held back.
    pub held: Option<u64>,
    /// The furthest reach that has had its quorum.
    pub released: Option<u64>,
}

/// What a round is judged by, besides its answers.
pub struct Electorate<'a> {
    /// The voters: two sets while the membership changes, and each needs its quorum.
    pub configs: &'a [BTreeSet<MemberId>],
    /// The group is new, so empty disks have lost nothing.
    pub bootstrapping: bool,
    /// Processes that an operator has allowed to stand for every voter.
    pub waiver: &'a Roll,
}

/// A reach that has its quorum.
#[derive(Debug, PartialEq, Eq)]
pub struct Decision {
    pub reach: u64,
    /// If so, it stands only once the answers that a roll call confirms decide it by themselves.
    pub needs_roll_call: bool,
}

impl Round {
    pub fn new(id: RoundId) -> Self {
        Self { id, answers: BTreeMap::new(), held: None, released: None }
    }

    pub fn is_holding(&self) -> bool {
        self.held > self.released
    }

    /// The furthest new reach with a quorum. One that needs no roll call comes first.
    pub fn decide(&self, electorate: &Electorate) -> Option<Decision> {
        let reaches = self.answers.values().map(|(_, reach)| *reach);
        let decisions = reaches.filter(|reach| Some(*reach) > self.released).filter_map(|reach| {
            let halves = electorate.configs.iter().map(|ids| self.quorum(ids, reach, electorate));
            let needs = halves.map(|quorum| quorum.map(Quorum::needs_roll_call));
            Some(Decision { reach, needs_roll_call: needs.reduce(|a, b| Some(a? | b?))?? })
        });
        decisions.max_by_key(|decision| (!decision.needs_roll_call, decision.reach))
    }

    /// The quorum of `voters` that the answers which get to `reach` make, if any.
    fn quorum(
        &self,
        voters: &BTreeSet<MemberId>,
        reach: u64,
        electorate: &Electorate,
    ) -> Option<Quorum> {
        let answer = |id: &MemberId| Some(self.answers.get(id).filter(|(_, to)| *to >= reach)?.0);
        let count = Count::of(voters.iter().map(answer));
        // A leader that kept running has lost nothing, so it may refill any number of disks.
        let is_exempt = self.id.phase == Phase::Leading || electorate.bootstrapping;
        count.quorum().filter(|_| is_exempt || !count.has_lost_too_much()).or_else(|| {
            let mut waived = electorate.waiver.clone();
            waived.retain(|id, _| voters.contains(id));
            let have_answered =
                waived.iter().all(|(id, boot)| answer(id).is_some_and(|from| from.boot == *boot));
            (waived.len() > voters.len() / 2 && have_answered).then_some(Quorum::EveryVoter)
        })
    }
}

#[cfg(any(test, feature = "test-utils"))]
pub mod testing {
    use super::*;
    use crate::rejoin::RecoveryState;

    /// Member n gives the nth answer, from process n. `V` has rejoined, `m` vouches by its mark, `u`
    /// does not vouch, `l` knows that it has lost data, and `-` is silent. A digit is the reach.
    pub fn round(phase: Phase, answers: &str) -> Round {
        let mut round = Round::new(RoundId { phase, ballot: LeaderId { term: 1, node_id: 0 } });
        for (id, answer) in (0..).zip(answers.split(' ')).filter(|(_, answer)| *answer != "-") {
            let (kind, reach) = answer.split_at(1);
            let recovery = match kind {
                "V" => RecoveryState::Rejoined,
                "m" => RecoveryState::Marked,
                _ => RecoveryState::Unproven,
            };
            let (boot, lost_data) = (BootId(id.into()), kind == "l");
            let sender = Sender { boot, recovery, incarnation: None, lost_data };
            round.answers.insert(id, (sender, reach.parse().unwrap_or(0)));
        }
        round
    }
}

#[cfg(test)]
mod tests {
    use super::{testing::round, *};

    fn roll(ids: impl IntoIterator<Item = MemberId>) -> Roll {
        ids.into_iter().map(|id| (id, BootId(id.into()))).collect()
    }

    fn decide(round: &Round, configs: &[&[MemberId]], waiver: Roll) -> Option<(u64, bool)> {
        let configs: Vec<_> = configs.iter().map(|ids| ids.iter().copied().collect()).collect();
        let electorate = Electorate { configs: &configs, bootstrapping: false, waiver: &waiver };
        round.decide(&electorate).map(|decision| (decision.reach, decision.needs_roll_call))
    }

    const FIVE: &[&[MemberId]] = &[&[0, 1, 2, 3, 4]];

    #[test]
    fn a_commit_reaches_as_far_as_its_quorum() {
        let commit = |answers| decide(&round(Phase::Leading, answers), FIVE, Roll::new());
        assert_eq!(commit("V9 V7 V5 u9 u9"), Some((5, false)));
        assert_eq!(commit("V9 V7 u8 u9 u6"), Some((6, true)));
        assert_eq!(commit("V9 V7 u8 u9 -"), None);
        assert_eq!(commit("V9 l7 l8 l9 l6"), Some((6, true)));
    }

    #[test]
    fn a_majority_that_needs_a_mark_takes_a_roll_call() {
        let commit = |answers| decide(&round(Phase::Leading, answers), FIVE, Roll::new());
        assert_eq!(commit("V9 V7 m8 - -"), Some((7, true)));
        assert_eq!(commit("V9 V7 m8 V6 -"), Some((6, false)));
        assert_eq!(
            decide(&round(Phase::Election, "m m m - -"), FIVE, Roll::new()),
            Some((0, true))
        );
    }

    #[test]
    fn each_half_of_a_joint_membership_needs_its_own_quorum() {
        let joint: &[&[MemberId]] = &[&[0, 1, 2], &[1, 2, 3]];
        let commit = |answers| decide(&round(Phase::Leading, answers), joint, Roll::new());
        assert_eq!(commit("V1 V1 u1 -"), None);
        assert_eq!(commit("V1 V1 u1 u1"), Some((1, true)));
        assert_eq!(commit("V1 V1 - V1"), Some((1, false)));
    }

    #[test]
    fn a_waiver_takes_every_process_that_it_names_and_a_majority() {
        let elect = |answers, waiver| decide(&round(Phase::Election, answers), FIVE, waiver);
        assert_eq!(elect("u u l l l", Roll::new()), None);
        assert_eq!(elect("u u l l l", roll(0..5)), Some((0, true)));
        assert_eq!(elect("u u l l -", roll(0..4)), Some((0, true)));
        assert_eq!(elect("- u l l u", roll(0..4)), None);
        assert_eq!(elect("u u l - -", roll(0..2)), None);
        let restarted = roll(0..2).into_iter().chain([(2, BootId(9))]).collect();
        assert_eq!(elect("u u l - -", restarted), None);
    }
}
