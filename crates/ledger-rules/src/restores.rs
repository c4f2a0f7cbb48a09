//! What the ledger does once it has been restored from a backup, or recovered by force.
//!
//! Clients may have seen anything that came after the state that it goes on from, and nobody knows how
//! much that was. So every number that they are given jumps: after a restore to the new generation's
//! range, and after a recovery to where the present second begins in that range. And since tokens and
//! freezes may be back to what they were, nothing that needs a bank's consent can happen until the
//! operator has reviewed them and reopened the ledger.

use kestrel_machine::{ReadTables, Tables};
use kestrel_protocol::{
    Fork,
    ledger::{Heartbeat, Recovery},
};
use serde::{Deserialize, Serialize};

use super::{About, Deed, Grant, Kind, Ledger, Party, read_acts, read_proposal, sources::Changes};

/// Generation `g` numbers a party's updates from `g` times this, plus one. It lasts 49 years at
/// [`NUMBERS_PER_SECOND`], and the first nine generations fit a spreadsheet's 15 digits.
pub const NUMBERS_PER_GENERATION: u64 = 100_000_000_000_000;
/// Each generation has a range of the 64-bit numbers, and those run out just above this one.
pub const LAST_GENERATION: u64 = 23_000;
const DRILL_GENERATION: u64 = kestrel_protocol::Recoveries::DRILL_GENERATION;
/// More updates of one party, and more allocations, than a chain keeps up for each second of its life.
const NUMBERS_PER_SECOND: u64 = 64_000;
/// Leaves a generation room for 200 jumps that the clock cannot be trusted for.
const LAST_SECOND: u64 = 1_500_000_000;
const BLIND_JUMP: u64 = 20_000_000_000;
/// How far the clock of a recovery may be ahead of the ledger's, and still be trusted afterwards.
const CLOCK_SLACK_S: u64 = 60;
/// The hold list's epoch and the sources' version jump this many times as far as the numbers.
const FEED_STEPS_PER_NUMBER: u64 = 8;

/// The restores and forced recoveries that this history has been through.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Restores {
    /// Rises only when the ledger is deliberately restored.
    pub generation: u64,
    /// Each one, and how many updates it kept of each party, by [`Party::index`].
    pub kept: Vec<(Jump, Vec<u64>)>,
    pub is_closed: bool,
    /// The Unix time of the last one.
    pub forced_s: u64,
    /// The time of the first command after the last one.
    pub review_began_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Jump {
    /// The updates that follow are numbered from this, plus one.
    base: u64,
    /// Numbers between this and `base` may come from another jump, which was itself undone.
    foreign_after: u64,
}

/// Maps a party's updates, which are stored at places 1, 2, 3, …, to the numbers that clients see.
#[derive(Clone, Debug)]
pub struct Numbering {
    /// The chain's start and then each jump, with how many updates came before it.
    starts: Vec<(Jump, u64)>,
    /// The base and the time of each jump, once it has been [dated](Self::dated).
    times_ms: Vec<(u64, u64)>,
}

/// A client has seen an update that a restore or a recovery undid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undone {
    /// The last number up to which the client's updates are known to stand.
    pub resume_after: u64,
    pub generation: u64,
}

impl Numbering {
    pub fn number(&self, place: u64) -> u64 {
        let start = self.starts.iter().rfind(|(_, before)| *before < place);
        start.map_or(0, |(jump, before)| jump.base + (place - before))
    }

    /// Takes each jump's time from the record of acts. The updates that a jump itself causes are
    /// stored with the time of the state that it went on from.
    pub fn dated(mut self, tables: &dyn ReadTables) -> Self {
        for (jump, _) in &self.starts[1..] {
            let first = read_acts(jump.base, tables).next().filter(|act| {
                act.number == jump.base + 1 && matches!(act.deed, Deed::Restored { .. })
            });
            self.times_ms.extend(first.map(|act| (jump.base, act.time_ms)));
        }
        self
    }

    /// The time of the last jump before the update with this number, or 0.
    pub fn restored_ms(&self, number: u64) -> u64 {
        self.times_ms.iter().rfind(|(base, _)| *base < number).map_or(0, |(_, ms)| *ms)
    }

    /// The numbers after this one have no gaps.
    pub fn base(&self) -> u64 {
        self.starts.last().map_or(0, |(jump, _)| jump.base)
    }

    /// The place of the update with this number, which may be yet to come.
    pub fn place(&self, number: u64) -> Result<u64, Undone> {
        let index = self.starts.iter().rposition(|(jump, _)| jump.base <= number).unwrap_or(0);
        let (jump, before) = self.starts[index];
        let place = before.saturating_add(number - jump.base);
        let generation = self.base() / NUMBERS_PER_GENERATION;
        // It is from a drill, or from a restore after which the operator went back to the data before it.
        if (generation + 1..=DRILL_GENERATION).contains(&(number / NUMBERS_PER_GENERATION)) {
            return Err(Undone { resume_after: 0, generation });
        }
        match self.starts.get(index + 1) {
            Some(&(next, kept)) if place > kept => Err(Undone {
                // A history that this one does not descend from may have left it at any point.
                resume_after: if number > next.foreign_after { 0 } else { self.number(kept) },
                generation,
            }),
            _ => Ok(place),
        }
    }
}

impl Ledger {
    pub fn numbering(&self, party: Party) -> Numbering {
        let jumps = self.restores.kept.iter();
        let jumps =
            jumps.map(|(jump, kept)| (*jump, kept.get(party.index()).copied().unwrap_or(0)));
        let starts = [Default::default()].into_iter().chain(jumps).collect();
        Numbering { starts, times_ms: Vec::new() }
    }

    /// It is false between a restore or a recovery and the first command, which gives that its time.
    pub fn has_dated_its_restores(&self) -> bool {
        !self.is_closed() || self.restores.review_began_ms.is_some()
    }

    /// Whether banks and blocks wait for the operator's review of a restore or a recovery.
    pub fn is_closed(&self) -> bool {
        self.restores.is_closed
    }

    /// For each restore and recovery, the oldest first: the generation that it began or went on in and
    /// the Unix time of the recovery, or 0 for a restore; and the time of the state that it went on from.
    pub fn jumps(&self) -> impl Iterator<Item = ((u64, u64), u64)> {
        let created_ms = self.params().created_ms;
        let age_s = |number: u64| number % NUMBERS_PER_GENERATION / NUMBERS_PER_SECOND;
        self.restores.kept.iter().map(move |(jump, _)| {
            let forced_s = age_s(jump.base).checked_sub(1).map_or(0, |it| created_ms / 1000 + it);
            let rank = (jump.base / NUMBERS_PER_GENERATION, forced_s);
            (rank, created_ms + age_s(jump.foreign_after) * 1000)
        })
    }

    /// For a restore from the archive, whose snapshots leave out the segments that it has anyway.
    pub fn drop_absent(&mut self, tables: &mut dyn Tables) {
        self.history.drop_absent(tables);
    }

    pub fn recovery(&self) -> Recovery {
        Recovery { generation: self.restores.generation, forced_s: self.restores.forced_s }
    }

    /// What the ledger is closed for, and for how many milliseconds it has been running since.
    pub fn review(&self) -> Option<(Recovery, u64)> {
        let began_ms = self.restores.review_began_ms;
        let age_ms = began_ms.map_or(0, |began_ms| self.now_ms - began_ms);
        self.is_closed().then(|| (self.recovery(), age_ms))
    }

    /// Whether this history lacks the block or the time of a head that Harrowgate once signed, and
    /// clients have not been told of a loss since. Only a ledger that is up to date can tell.
    pub fn has_silently_lost(&self, signed: &Heartbeat, tables: &dyn ReadTables) -> bool {
        let has_it = signed.number == 0
            || read_proposal(signed.number, tables)
                .is_some_and(|it| it.header.hash() == signed.hash);
        let has_its_time =
            signed.time_ms <= self.now_ms && !self.skipped().contains(signed.time_ms);
        !(has_it && has_its_time) && self.is_unexplained(signed.recovery())
    }

    fn is_unexplained(&self, signed_after: Recovery) -> bool {
        signed_after.generation == self.restores.generation && signed_after >= self.recovery()
    }

    /// A majority has come back on old disks, which is a forced recovery that nobody ordered.
    pub(super) fn admit_lost_head(&mut self, signed_after: Recovery, tables: &mut dyn Tables) {
        if self.is_unexplained(signed_after) {
            let unix_s = (self.now_ms / 1000).max(signed_after.forced_s + 1);
            self.go_on_in(None, unix_s, tables);
        }
    }

    /// Does nothing unless the operator has reviewed this very recovery.
    pub(super) fn reopen(
        &mut self,
        after: Recovery,
        grant: Option<&Grant>,
        tables: &mut dyn Tables,
    ) {
        let is_unfinished = self.has(Fork::Rejoining) && self.unfinished(tables).is_some();
        if self.is_closed() && after == self.recovery() && !is_unfinished {
            grant.inspect(|grant| self.fence(grant, tables));
            self.restores.is_closed = false;
            let about = About::Party(Party::Operator);
            self.tell(Party::Operator, Kind::Reopened, 0, about, tables);
            self.record_act(Deed::Reopened, tables);
            self.freeze_absent_banks(tables);
        }
    }

    /// Goes on from tables that may lack the end of what followers and clients have seen. That is
    /// after a restore if the generation is new, and otherwise after a forced recovery. Only a forced
    /// start names a generation, and other replicas copy its result and do not work it out again.
    pub(super) fn go_on_in(&mut self, named: Option<u64>, unix_s: u64, tables: &mut dyn Tables) {
        let generation = named.unwrap_or(self.restores.generation);
        let base = match generation > self.restores.generation {
            true => generation.saturating_mul(NUMBERS_PER_GENERATION),
            // Release 0.2.0 may have applied a recovery of running replicas, by its own rule.
            false => {
                self.base_after_recovery(unix_s, named.is_some() || self.has(Fork::LogRecoveries))
            }
        };
        let jump = Jump { base, foreign_after: self.base_at(self.now_ms / 1000) };
        self.restores.generation = self.restores.generation.max(generation);
        self.restores.forced_s = unix_s;
        self.close_for_review(jump, tables);
        // Followers ignore a list of a lower epoch, and builders resume their copy by its version.
        let least = base.saturating_mul(FEED_STEPS_PER_NUMBER);
        self.holds.raise_epoch(least);
        self.book.changes = Changes::starting_at(least.max(self.book.changes.version() + 1));
    }

    /// A number that no history of this generation had reached by the end of that second.
    fn base_at(&self, unix_s: u64) -> u64 {
        let age_s = unix_s.saturating_sub(self.params().created_ms / 1000) + 1;
        let start = self.restores.generation.saturating_mul(NUMBERS_PER_GENERATION);
        start.saturating_add(age_s.min(LAST_SECOND) * NUMBERS_PER_SECOND)
    }

    /// Only the time is beyond what was lost, since that may include other recoveries.
    fn base_after_recovery(&self, unix_s: u64, notices_repeats: bool) -> u64 {
        let last = |party: Party| self.numbering(party).number(self.feeds[party.index()].last());
        let used = self.registry.parties().map(last).fold(self.allocations_made, u64::max);
        let own_s = self.now_ms / 1000;
        let base = self.base_at(unix_s.max(own_s));
        // A recovery that is repeated finds the time from before the outage, which shows no clock wrong.
        let last_jump = self.restores.kept.last().filter(|_| notices_repeats);
        let is_repeated = last_jump.is_some_and(|(it, _)| it.foreign_after == self.base_at(own_s));
        // Otherwise an earlier recovery's clock was ahead, and the time has yet to catch up.
        let is_beyond = used < base && (is_repeated || used < self.base_at(own_s + CLOCK_SLACK_S));
        if is_beyond { base } else { base.max(used.saturating_add(BLIND_JUMP)) }
    }

    fn close_for_review(&mut self, jump: Jump, tables: &mut dyn Tables) {
        // This comes first, so that whatever else the jump causes has the new numbers.
        let parties: Vec<_> = self.registry.parties().collect();
        let kept: Vec<_> = self.feeds.iter().map(|feed| feed.last()).collect();
        let (generation, block) = (self.restores.generation, self.head.number);
        for party in parties {
            let previous = self.numbering(party).number(kept[party.index()]);
            let about = About::Restore { generation, previous, block };
            self.tell(party, Kind::Restored, 0, about, tables);
        }
        self.restores.kept.push((jump, kept));
        self.restores.is_closed = true;
        self.allocations_made = self.allocations_made.max(jump.base);
        self.cancel_every_request(tables);
        self.doubt_every_party(tables);
        self.record_act(Deed::Restored { generation }, tables);

        self.leave_v1(tables);
        // A hold may be for a bank that was frozen later. The blocks in flight are made afresh.
        self.abandon_blocks(0, tables);
        self.end_every_mandate(tables);
        if self.has(Fork::LogRecoveries) {
            // What was lost may include a recovery of the log, or the log may be about to have one.
            (self.fencing.log_forced_s, self.restores.review_began_ms) = (None, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{NUMBERS_PER_GENERATION as STEP, *};

    /// Generation 2 kept five updates, and generation 3 kept three more.
    fn twice_restored() -> Numbering {
        let jump = |base, foreign_after| Jump { base, foreign_after };
        let restores = [(jump(2 * STEP, 900), 5), (jump(3 * STEP, 2 * STEP + 900), 8)];
        let starts = [Default::default()].into_iter().chain(restores).collect();
        Numbering { starts, times_ms: Vec::new() }
    }

    #[test]
    fn every_place_has_one_number_and_each_generation_its_own_range() {
        let numbering = twice_restored();
        let numbers = [0, 5, 6, 8, 9].map(|place| numbering.number(place));
        assert_eq!(numbers, [0, 5, 2 * STEP + 1, 2 * STEP + 3, 3 * STEP + 1]);
        (0..20).for_each(|place| assert_eq!(numbering.place(numbering.number(place)), Ok(place)));
        assert!(numbering.place(u64::MAX).unwrap() > STEP);
    }

    #[test]
    fn a_number_that_was_undone_says_how_far_back_the_client_must_go() {
        let undone = [(6, 5), (900, 5), (901, 0), (STEP + 1, 0), (2 * STEP + 4, 2 * STEP + 3)];
        for (number, resume_after) in
            undone.into_iter().chain([4, DRILL_GENERATION].map(|it| (it * STEP + 1, 0)))
        {
            assert_eq!(twice_restored().place(number), Err(Undone { resume_after, generation: 3 }));
        }
    }
}
