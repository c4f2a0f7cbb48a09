//! What a follower is sent next: commits, the hold list and a heartbeat.

use kestrel_machine::ReadTables;
use kestrel_protocol::{
    Fork, HoldPoint, NodeTag,
    holds::HoldUpdate,
    ledger::{FollowLedger, Heartbeat, LedgerUpdate},
};

use super::{ChainRecord, Ledger, read_proposal};

/// About 2 MiB. A follower that is sent this many entries has more to come.
pub const MAX_ENTRIES_PER_UPDATE: usize = 65_536;
const MAX_COMMITS_PER_UPDATE: usize = 64;
/// No further commit is added to an update whose manifests list this many denials.
const MAX_DENIALS_PER_UPDATE: usize = 65_536;

impl Ledger {
    pub fn heartbeat(&self) -> Heartbeat {
        let ChainRecord { number, hash, end, .. } = self.head;
        Heartbeat {
            time_ms: self.now_ms,
            number,
            hash,
            end,
            holds: self.holds.list().root.head,
            lead: self.holds.list().root.lead.as_deref().map(NodeTag::of),
            confirmers_epoch: self.confirmers.epoch,
            generation: self.restores.generation,
            forced_s: self.restores.forced_s,
            log_forced_s: self.log_forced_s(),
            protocol_version: self.child_version(),
            active_version: self.versions.active,
            may_have_mandates: !self.standings.by_name.is_empty(),
            terms: Some(self.schedule.terms(self.next_block())),
            deadlines: self.deadlines(),
            is_in_review: self.is_closed(),
            first_v2_block: self.has(Fork::HoldList).then_some(self.versions.first_v2_block),
        }
    }

    /// The hold list's epoch, and its end.
    pub fn holds_tip(&self) -> (u64, HoldPoint) {
        (self.holds.list().root.epoch, self.holds.list().tip())
    }

    /// The next update for a follower that has come this far.
    pub fn ledger_update(&self, follower: &FollowLedger, tables: &dyn ReadTables) -> LedgerUpdate {
        add_commits(self.holds_update(follower), follower, tables)
    }

    /// The part of [`Ledger::ledger_update`] that needs the machine. [`add_commits`] does the rest.
    pub fn holds_update(&self, follower: &FollowLedger) -> LedgerUpdate {
        let (epoch, tip) = self.holds_tip();
        let known = if follower.holds_epoch == epoch { follower.holds_len } else { 0 };
        let after =
            self.holds.list().point(known.min(tip.len)).unwrap_or(self.holds.list().root.head);
        // A follower that has seen a later epoch has no use for this replica's list.
        let most = if follower.holds_epoch > epoch { 0 } else { MAX_ENTRIES_PER_UPDATE };
        let listed = self.holds.list().range(after.len..tip.len).take(most);
        let entries = listed.map(|listed| listed.entry.clone()).collect();
        let holds = HoldUpdate { epoch, after, entries };
        LedgerUpdate { commits: Vec::new(), holds, heartbeat: self.heartbeat() }
    }
}

/// Adds the next commits that a follower lacks. `tables` must be no older than `update`.
pub fn add_commits(
    mut update: LedgerUpdate,
    follower: &FollowLedger,
    tables: &dyn ReadTables,
) -> LedgerUpdate {
    let mut denials = 0;
    // Block 0 has no commit.
    for number in (follower.commit.max(1)..=update.heartbeat.number).take(MAX_COMMITS_PER_UPDATE) {
        // Each commit is kept, but an old one may have yet to be fetched.
        let Some(commit) = read_proposal(number, tables) else { break };
        denials += match &commit.manifest {
            kestrel_protocol::Manifest::V1(manifest) => manifest.denials.len(),
            kestrel_protocol::Manifest::V2(manifest) => manifest.denials.len(),
        };
        update.commits.push(commit);
        if denials >= MAX_DENIALS_PER_UPDATE {
            break;
        }
    }
    update
}
