//! Committing blocks to Harrowgate, and following its commits and its hold list.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes};
use serde::{Deserialize, Serialize};

use crate::deadline::{Deadlines, USUAL_ACCEPT_WITHIN_MS};
use crate::holds::{CLOCK_SKEW_MS, HoldUpdate};
use crate::terms::{Handover, Terms};
use crate::{
    BlockHash, HoldPoint, NodeTag, Position, Proposal, PublicKey, Reason, Recoveries, Role,
    SecretKey, Signature, Submission, attest, call, encoding,
};

/// Asks whether legs could be held now, and holds nothing. The reply is the first one's failure,
/// unless that would tell a stranger a bank's balance, or that it is frozen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLegs(pub Vec<crate::Leg>);
call!(CheckLegs => Option<crate::Denial>, "/ledger/CheckLegs", &[Role::Rpc]);

/// Harrowgate's time when the leg with this ID settled. `None` if the replica's disk has no record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSettledAt(pub alloy_primitives::B256);
call!(GetSettledAt => Option<u64>, "/ledger/GetSettledAt", &[Role::Rpc]);

/// Reads the whole segment that starts here, if only the archive has it. The reply is where the
/// next one starts, or how this one is damaged or lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckArchived(pub crate::Position);
call!(CheckArchived => Result<Option<crate::Position>, String>, "/ledger/CheckArchived", &[Role::Operator]);

call!(Submission => Verdict, "/ledger/Commit", &[Role::Builder]);

/// Harrowgate's reply to a submission. It is advice only: a block is final when the head says so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Harrowgate holds this block at its height, from this submission or an earlier one.
    Committed,
    Rejected(Rejection),
}

/// Why a submission changed nothing.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rejection {
    #[error("the next block is number {expected}")]
    WrongNumber { expected: u64 },
    #[error("the parent is not the head, {head}")]
    WrongParent { head: BlockHash },
    #[error("the manifest is not the one that the header commits to, or ends before its parent's")]
    WrongManifest,
    #[error("the proof is not for this block")]
    BadProof,
    #[error("{participant} has not confirmed this block")]
    MissingConfirmation { participant: String },
    #[error("{participant} is not a confirming participant, or is listed twice")]
    ForeignConfirmation { participant: String },
    #[error("the gateway proof does not lead from the state root to the running hash")]
    BadGatewayProof,
    #[error("the legs do not fold to the proven running hash")]
    LegMismatch,
    #[error("leg {index} cannot settle: {reason}")]
    LegFailed { index: u32, reason: Reason },
    #[error("the hold list does not start with this block")]
    NotHeld,
    #[error("over two thirds of the participants must confirm for themselves")]
    TooFewOwnConfirmations,
    #[error("{participant} has sealed another block at this height, so its mandate does not apply")]
    Dissent { participant: String },
}

/// Reads the head, linearizably.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHead;
call!(GetHead => Heartbeat, "/ledger/GetHead", &[Role::Builder, Role::Verifier, Role::Rpc, Role::Operator, Role::Log]);

/// Reads the confirming participants, linearizably.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetConfirmers;
call!(GetConfirmers => BTreeMap<String, PublicKey>, "/ledger/GetConfirmers", Role::FOLLOWERS);

/// Names one restore or forced recovery of the ledger, as its [`Heartbeat`] does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Recovery {
    pub generation: u64,
    pub forced_s: u64,
}

/// Reads, linearizably, what Harrowgate is closed for, and for how many milliseconds it has been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReview;
call!(GetReview => Option<(Recovery, u64)>, "/ledger/GetReview", Role::FOLLOWERS);

/// Ends the review that follows this recovery, and no other. It takes the operator's certificate,
/// because the operator's token is one of those that the recovery may have brought back. Its caller
/// has had [the refusals searched for](crate::undone::SearchRefusals), and accepts any gap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndReview {
    pub review: Recovery,
    /// Its operator has every party's token anyway. This counts only for a genesis from before release
    /// 0.4.0, which does not say so, and only lets it reopen under version 5.
    pub is_devnet: bool,
    /// The newest key that each running verifier has, with its participant.
    pub newest_keys: Vec<(String, PublicKey)>,
    /// From that search's [findings](crate::undone::Findings). Harrowgate stays closed rather than grant less.
    #[serde(default)]
    pub granted: Option<u64>,
    /// The [name](crate::undone::Findings::name) of those findings, if the operator's consent was to them
    /// alone. Harrowgate stays closed if a later search has found other gaps.
    #[serde(default)]
    pub accepted: Option<crate::undone::GapsName>,
}
call!(EndReview => (), "/ledger/EndReview", &[Role::Operator]);

/// Release 0.5.0's [`EndReview`], which promises nothing, and so is refused. Drop it after 0.6.0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reopen(pub Recovery);
call!(Reopen => (), "/ledger/Reopen", &[Role::Operator]);

/// Reads what the operator should know of the parties that have yet to rejoin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAbsentees;
call!(GetAbsentees => Option<String>, "/ledger/GetAbsentees", &[Role::Operator]);

/// Lets this review end although the archive has not been searched for what was lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipLostHistory(pub Recovery);
call!(SkipLostHistory => (), "/ledger/SkipLostHistory", &[Role::Operator]);

/// Answers once the leader has stored in the archive every entry that it has applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitUpload {
    /// Whether that upload should begin now, and not at its usual time.
    pub is_urgent: bool,
}
call!(AwaitUpload => (), "/ledger/AwaitUpload", &[Role::Ledger]);

/// During a review, makes this the hash of the operator's token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReclaimToken(pub B256);
call!(ReclaimToken => (), "/ledger/ReclaimToken", &[Role::Operator]);

/// Says which history the log has. If that is news, no block in flight can commit any more, since it
/// may cover records that the log has lost. With `None`, no block is built until the log reports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NoteLogRecovery(pub Option<LogRecovery>);
call!(NoteLogRecovery => (), "/ledger/NoteLogRecovery", &[Role::Log, Role::Operator]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogRecovery {
    /// When the log was last restored or forced to go on, in Unix seconds, or 0.
    pub forced_s: u64,
    /// The log's present time, which is past every record that it has lost.
    pub now_ms: u64,
}

/// Shows Harrowgate an update that it signed. If its history lacks that head, and no restore or forced
/// recovery explains it, it closes for review as after one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowSignedHead {
    pub signed: SignedUpdate,
    /// They end with the one to the key that signed, unless that is the key of genesis.
    pub handovers: Vec<Handover>,
}
call!(ShowSignedHead => (), "/ledger/ShowSignedHead", Role::FOLLOWERS);

/// Streams commits and the hold list, with heartbeats. Served by any replica in touch with its
/// leader, and by relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowLedger {
    /// The next block that the follower needs.
    pub commit: u64,
    /// It has the hold list up to `holds_len`, as the list was in this epoch. In any other epoch it
    /// is sent the list again from the committed head.
    pub holds_epoch: u64,
    pub holds_len: u64,
}
call!(FollowLedger => SignedUpdate, "/ledger/Follow", Role::FOLLOWERS);

impl FollowLedger {
    /// Starts after a committed block.
    pub fn after(block: &Proposal) -> Self {
        Self {
            commit: block.header.number + 1,
            holds_epoch: 0,
            holds_len: block.manifest.holds().len,
        }
    }

    /// Moves past `update`, which may repeat what the follower has. Returns false, and changes
    /// nothing, if that would leave a gap.
    pub fn advance(&mut self, update: &LedgerUpdate) -> bool {
        let LedgerUpdate { commits, holds, heartbeat } = update;
        let first_commit = commits.first().map_or(heartbeat.number + 1, |c| c.header.number);
        let is_older = holds.epoch < self.holds_epoch;
        let is_same_epoch = holds.epoch == self.holds_epoch;
        let has_prefix =
            holds.after == heartbeat.holds || (is_same_epoch && holds.after.len <= self.holds_len);
        if first_commit > self.commit || !(is_older || has_prefix) {
            return false;
        }
        self.commit = self.commit.max(first_commit + commits.len() as u64);
        if !is_older {
            let known = if is_same_epoch { self.holds_len } else { 0 };
            self.holds_len = known.max(holds.after.len + holds.entries.len() as u64);
            self.holds_epoch = holds.epoch;
        }
        true
    }
}

/// Consecutive commits and entries of the hold list, perhaps none of either, and Harrowgate's state
/// when they were sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerUpdate {
    pub commits: Vec<Proposal>,
    pub holds: HoldUpdate,
    pub heartbeat: Heartbeat,
}

/// A [`LedgerUpdate`] that a relay can pass on, but not change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedUpdate {
    pub encoded: Bytes,
    pub signature: Signature,
}

impl SignedUpdate {
    pub fn sign(chain_id: u64, update: &LedgerUpdate, ledger: &SecretKey) -> Self {
        let encoded = encoding::encode(update).expect("an update can be encoded");
        Self { signature: ledger.sign(Self::digest(chain_id, &encoded)), encoded: encoded.into() }
    }

    /// The update, and the key that it says signed it. Nothing has been checked.
    pub fn claims(&self) -> Option<(LedgerUpdate, Option<B256>)> {
        let update: LedgerUpdate = encoding::decode(&self.encoded).ok()?;
        let key = update.heartbeat.terms.map(|terms| terms.ledger_key);
        Some((update, key))
    }

    pub fn is_signed_by(&self, chain_id: u64, key: B256) -> bool {
        let digest = Self::digest(chain_id, &self.encoded);
        PublicKey::try_from(key).is_ok_and(|key| key.signed(digest, &self.signature))
    }

    fn digest(chain_id: u64, encoded: &[u8]) -> B256 {
        attest::digest("kestrel/ledger-update/4", chain_id, &[encoded])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Ledger time, in Unix milliseconds. It never goes back.
    pub time_ms: u64,
    pub number: u64,
    pub hash: BlockHash,
    /// The head's end in the log.
    pub end: Position,
    /// The head's end in the hold list.
    pub holds: HoldPoint,
    /// The builder that last extended the hold list, unless it has been barred.
    pub lead: Option<NodeTag>,
    /// Rises whenever the confirming participants, their keys or their mandates change.
    pub confirmers_epoch: u64,
    /// Rises only when the ledger is deliberately restored.
    pub generation: u64,
    /// When the ledger was last restored or forced to go on, in Unix seconds, or 0.
    pub forced_s: u64,
    /// The history of the log that the hold list is for: see [`LogRecovery::forced_s`]. It is `None`,
    /// and the list is empty, while Harrowgate waits for the log to report.
    pub log_forced_s: Option<u64>,
    /// The version under which the head's child is built.
    pub protocol_version: u32,
    /// The first block past version 1, which is 0 on a chain that began later. It is `None` until
    /// Harrowgate has left version 1.
    pub first_v2_block: Option<u64>,
    /// The version that has been activated. Blocks follow it from the next that opens.
    pub active_version: u32,
    /// Whether any participant has ever signed a mandate or a key. Until then nobody asks about them.
    #[serde(default)]
    pub may_have_mandates: bool,
    /// `None` only in the default, which stands for no heartbeat.
    #[serde(default)]
    pub terms: Option<Terms>,
    #[serde(default)]
    pub deadlines: Option<Deadlines>,
    /// Whether Harrowgate is closed for a review, whose end will expire all that is accepted meanwhile.
    #[serde(default)]
    pub is_in_review: bool,
}

/// Differs whenever the confirming participants may. The epoch alone can repeat after a recovery.
pub type ConfirmersVersion = (Recovery, u64);

impl Heartbeat {
    pub fn recovery(&self) -> Recovery {
        Recovery { generation: self.generation, forced_s: self.forced_s }
    }

    /// What the next amendment names. No block opens while the log has yet to report.
    pub fn recoveries(&self) -> Recoveries {
        Recoveries {
            generation: self.generation,
            ledger_forced_s: self.forced_s,
            log_forced_s: self.log_forced_s.unwrap_or_default(),
        }
    }

    /// Bytes whose `acceptBefore` is earlier than this may have been refused or have expired before a
    /// recovery, with no record left of that. It is `None` once no such bytes can be accepted anyway.
    ///
    /// That takes a log which has lost records. Without a limit, it also takes undone blocks.
    pub fn old_bytes_until_ms(&self) -> Option<u64> {
        let has_limit = self.deadlines.is_some_and(|it| it.limit.within_ms.is_some());
        let log_lost_s = self.log_forced_s.unwrap_or(self.time_ms / 1000);
        let lost_s = log_lost_s.min(if has_limit { u64::MAX } else { self.forced_s });
        let lost_ms = lost_s.saturating_mul(1000);
        let until_ms = lost_ms.saturating_add(USUAL_ACCEPT_WITHIN_MS + CLOCK_SKEW_MS);
        // A recovery's number can be far ahead of the time.
        let times = lost_ms.saturating_sub(CLOCK_SKEW_MS)..until_ms.saturating_add(CLOCK_SKEW_MS);
        (lost_s > 0 && times.contains(&self.time_ms)).then_some(until_ms)
    }

    pub fn confirmers_version(&self) -> ConfirmersVersion {
        (self.recovery(), self.confirmers_epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::deadline::Limit;

    #[test]
    fn old_bytes_wait_only_where_a_log_may_have_lost_final_outcomes_and_only_for_a_minute() {
        let until_ms = |(forced_s, log_forced_s), within_ms, time_s: u64| {
            let limit = Limit { within_ms, ..Limit::default() };
            let deadlines = within_ms.map(|_| Deadlines { limit, ..Deadlines::default() });
            let time_ms = time_s * 1000;
            Heartbeat { forced_s, log_forced_s, deadlines, time_ms, ..Heartbeat::default() }
                .old_bytes_until_ms()
        };
        let [restored, forced_log, forced_ledger] = [(100, 100), (0, 100), (100, 0)];
        let waits = |within_ms, time_s| {
            [restored, forced_log, forced_ledger]
                .map(|(ledger_s, log_s)| until_ms((ledger_s, Some(log_s)), within_ms, time_s))
        };
        assert_eq!(waits(None, 110), [Some(165_000), None, None]);
        assert_eq!(waits(Some(40_000), 110), [Some(165_000), Some(165_000), None]);
        assert_eq!([90, 170].map(|time_s| waits(Some(40_000), time_s)), [[None; 3]; 2]);
        assert_eq!(
            until_ms((0, None), Some(40_000), 500),
            Some(565_000),
            "the log has yet to report"
        );
    }
}
