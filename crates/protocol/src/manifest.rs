//! What a node needs, besides the log and the parent, to derive a committed block.

use alloy_primitives::{B256, keccak256};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Amendment, Denial, HoldPoint, Position, v1};

/// A header's `extraData` is its manifest's [hash](Manifest::hash).
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly every manifest is of the larger kind")]
pub enum Manifest {
    V1(v1::Manifest),
    V2(ManifestV2),
}

/// The manifest of protocol version 2 and later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ManifestV2 {
    /// The protocol version under which the block ran.
    #[serde(with = "alloy_serde::quantity")]
    pub version: u32,
    /// The first log position that the block does not cover; its child starts here.
    pub end: Position,
    /// The end that the hold list named for it.
    #[serde(with = "alloy_serde::quantity")]
    pub end_ms: u64,
    pub amendment: Option<Amendment>,
    /// The denied entries of the hold list, by their index in it. Its other legs were held.
    pub denials: Vec<(u64, Denial)>,
    /// The records whose hash or sender is false, in order.
    pub voids: Vec<Position>,
    /// The hold list after the block's last entry.
    pub holds: HoldPoint,
    /// A hash of the log's records up to `end`, chained from the parent's.
    pub log: B256,
    /// The root over the block's refusals.
    pub refusals: B256,
    /// Digest of the cross-block state: queued transactions, tombstones and senders' limits.
    pub carried: B256,
    /// Burnt base fees that are still owed to the operator, which are less than one gwei.
    #[serde(with = "alloy_serde::quantity")]
    pub unpaid_fees: u64,
}

impl Manifest {
    pub fn hash(&self) -> B256 {
        match self {
            Self::V1(manifest) => manifest.hash(),
            Self::V2(manifest) => {
                let labelled = ("kestrel/manifest/2", manifest);
                keccak256(postcard::to_stdvec(&labelled).expect("a manifest can be encoded"))
            }
        }
    }

    /// The protocol version under which the block ran.
    pub fn version(&self) -> u32 {
        self.v2().map_or(1, |manifest| manifest.version)
    }

    /// The first log position that the block does not cover.
    pub fn end(&self) -> Position {
        match self {
            Self::V1(manifest) => manifest.end,
            Self::V2(manifest) => manifest.end,
        }
    }

    /// The hold list after the block. The list is empty where version 1 ends.
    pub fn holds(&self) -> HoldPoint {
        self.v2().map_or_else(HoldPoint::default, |manifest| manifest.holds)
    }

    pub fn v2(&self) -> Option<&ManifestV2> {
        match self {
            Self::V1(_) => None,
            Self::V2(manifest) => Some(manifest),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Manifest")]
#[allow(clippy::large_enum_variant, reason = "it mirrors `Manifest`")]
enum Tagged {
    V1(v1::Manifest),
    V2(ManifestV2),
}

/// In JSON a manifest is a plain object, whose fields tell its version.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Manifest", untagged, expecting = "expected a manifest of version 1 or 2")]
#[allow(clippy::large_enum_variant, reason = "it mirrors `Manifest`")]
enum Untagged {
    V1(v1::Manifest),
    V2(ManifestV2),
}

impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            Untagged::serialize(self, to)
        } else {
            Tagged::serialize(self, to)
        }
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            Untagged::deserialize(from)
        } else {
            Tagged::deserialize(from)
        }
    }
}
