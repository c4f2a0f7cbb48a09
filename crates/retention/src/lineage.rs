//! What tells one of a group's histories from another in the archive.

use std::{fmt, str::FromStr};

use kestrel_raft::{Identity, Machine, Replica};
use serde::{Deserialize, Serialize};

/// One line of a group's history. A restore or a forced recovery begins another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    pub identity: Identity,
    pub forced_s: u64,
}

impl Lineage {
    pub fn of<M: Machine>(replica: &Replica<M>) -> Self {
        Self { identity: replica.identity(), forced_s: replica.forced_s() }
    }

    /// It is higher than that of the lineage which this one goes on from.
    pub fn rank(&self) -> (u64, u64) {
        (self.identity.generation, self.forced_s)
    }
}

/// As it stands in the names of objects.
impl fmt::Display for Lineage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}-{}", self.identity.generation, self.identity.id, self.forced_s)
    }
}

impl FromStr for Lineage {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let [generation, id, forced_s] = Vec::from_iter(text.split('-')).try_into().ok()?;
            let identity = Identity { id: id.parse().ok()?, generation: generation.parse().ok()? };
            Some(Self { identity, forced_s: forced_s.parse().ok()? })
        };
        parse().ok_or_else(|| "a history is named GENERATION-GROUP-RECOVERY".into())
    }
}

/// When a lineage is known to have run, by its group's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    pub lineage: Lineage,
    pub first_ms: u64,
    pub last_ms: u64,
}
