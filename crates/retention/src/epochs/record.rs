//! What an epoch records.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
    time::{Duration, UNIX_EPOCH},
};

use kestrel_protocol::Role;
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{Lineage, RESTORE_LOSS};

pub(super) const LOSS_MS: u64 = RESTORE_LOSS.as_millis() as u64;

/// One history of one group.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, SerializeDisplay, DeserializeFromStr,
)]
pub struct Timeline {
    pub role: Role,
    pub lineage: Lineage,
}

impl Timeline {
    /// The two that a start from genesis or a restore begins.
    pub fn both(lineage: Lineage) -> [Self; 2] {
        [Role::Ledger, Role::Log].map(|role| Self { role, lineage })
    }

    /// Stands for the timeline that forcing this one would begin, before that has a number.
    pub fn successor(self) -> Self {
        Self { lineage: Lineage { forced_s: u64::MAX, ..self.lineage }, ..self }
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.role, self.lineage)
    }
}

/// A name with no group is the ledger's, since only the ledger says what is final.
impl FromStr for Timeline {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (role, name) = match text.strip_prefix("log/") {
            Some(name) => (Role::Log, name),
            None => (Role::Ledger, text.strip_prefix("ledger/").unwrap_or(text)),
        };
        Ok(Self { role, lineage: name.parse()? })
    }
}

/// A point in a timeline: a Raft entry, and the group's time there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Reach {
    pub index: u64,
    pub time_ms: u64,
}

impl Reach {
    /// Whether `other` is no further on. The time counts as well as the index, because a group that
    /// comes back on old disks uses its indexes a second time.
    pub fn covers(self, other: Self) -> bool {
        other.index <= self.index && self.is_near(other)
    }

    /// Whether going back here from `other` loses no more than [`RESTORE_LOSS`].
    pub fn is_near(self, other: Self) -> bool {
        other.time_ms <= self.time_ms.saturating_add(LOSS_MS)
    }
}

pub type Reaches = BTreeMap<Timeline, Reach>;

/// How much of a timeline the archive holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub first_ms: u64,
    pub reach: Reach,
}

/// Why an epoch began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Cause {
    Genesis,
    Restore,
    Recovery,
    /// A leader found that its history had no epoch.
    Found,
    /// The operator declared that histories which were running already are the chain.
    Declared,
    /// A restore has stopped the hosts that were still writing, so that it can read all they wrote.
    /// It begins no timeline, and gives up no event.
    Fence,
}

/// The record `epochs/N`, which never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Epoch {
    pub number: u64,
    /// Drawn at random, so that two commands that want the same cannot both think that they won.
    pub nonce: u64,
    pub cause: Cause,
    /// The last epoch of the same groups that was used, or damaged, when this one was drafted.
    pub follows: u64,
    /// The chain's timelines from now on. A forced recovery begins only its own group's.
    pub begins: BTreeSet<Timeline>,
    /// The timelines that those go on from, and the last point of each that they kept.
    pub parents: Reaches,
    /// The archived events that the operator knowingly left behind, up to these points.
    pub gives_up: Reaches,
    /// The timelines that the operator named. Their leaders stop, and the timelines that this epoch
    /// begins need none of their events.
    pub replaces: BTreeSet<Timeline>,
}

impl Epoch {
    pub fn timeline(&self, role: Role) -> Option<Timeline> {
        self.begins.iter().copied().find(|it| it.role == role)
    }

    /// Whether it is a restore that took its numbers after it had read the archive.
    pub(super) fn is_claimed_restore(&self) -> bool {
        self.cause == Cause::Restore && self.begins.len() > 1
    }

    /// Whether both are about one group. Forcing the log leaves the ledger's epoch alone.
    pub(super) fn overlaps(&self, other: &Self) -> bool {
        self.roles().any(|own| other.roles().any(|role| role == own))
    }

    fn roles(&self) -> impl Iterator<Item = Role> {
        self.begins.iter().chain(&self.replaces).map(|it| it.role)
    }

    /// Whether the events of `timeline` up to `reach` were either kept or knowingly given up.
    pub(super) fn accounts_for(&self, timeline: Timeline, reach: Reach) -> bool {
        let was_kept = |kept: &Reach| match self.cause {
            // The best survivor of a group may be a little behind the archive.
            Cause::Recovery => kept.is_near(reach),
            _ => kept.covers(reach),
        };
        self.replaces.contains(&timeline)
            || self.parents.get(&timeline).is_some_and(was_kept)
            || self.gives_up.get(&timeline).is_some_and(|it| it.covers(reach))
    }
}

/// Whichever of the two is created first decides an epoch for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) enum Mark {
    Used,
    Void,
}

pub fn date(unix_ms: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms))
}
