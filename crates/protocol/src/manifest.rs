//! What a node needs, besides the log and the parent, to derive a committed block.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{B256, keccak256};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::deadline::Cutoff;
use crate::order::{Forfeit, Kept, RunOrder};
use crate::{Amendment, Answer, Denial, Fork, HoldPoint, Position, v1};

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
    /// A [running digest](crate::hashes) of the hashes of all outcomes since protocol version 4. While
    /// it is zero, the manifest is encoded and hashed as earlier versions did.
    #[serde(skip)]
    pub hashes: B256,
    /// The orders of lost blocks that the hold list gave it, by their index there. While there are
    /// none, the manifest is encoded and hashed as earlier versions did.
    #[serde(skip)]
    pub kept_orders: KeptOrders,
    /// What came with those of them that were kept only in part. It too is left out while empty.
    #[serde(skip)]
    pub forfeits: Forfeits,
    /// The cut-off that the hold list named for it. It is left out on a chain with no deadlines.
    #[serde(skip)]
    pub cutoff: Option<Cutoff>,
    /// A [digest](crate::result::acceptance_digest) of its outcomes' times of acceptance, from protocol
    /// version 6 on. It is left out while zero.
    #[serde(skip)]
    pub accepted: B256,
}

pub type KeptOrders = Vec<(u64, Arc<RunOrder>)>;
pub type Forfeits = Vec<(u64, Forfeit)>;

impl ManifestV2 {
    fn has_times(&self) -> bool {
        self.cutoff.is_some() || !self.accepted.is_zero()
    }

    /// The answer with which the block opened.
    pub fn opening(&self) -> Answer {
        Answer::end(self.end_ms, self.amendment.clone(), self.cutoff)
    }

    /// Notes what the hold list's entry at `index` kept.
    pub fn keep(&mut self, index: u64, Kept { order, forfeit }: Kept) {
        self.kept_orders.push((index, order));
        self.forfeits.extend(forfeit.map(|forfeit| (index, forfeit)));
    }

    /// All that [`ManifestV2::keep`] has noted.
    pub fn kept(&self) -> BTreeMap<u64, Kept> {
        let forfeits = BTreeMap::from_iter(self.forfeits.iter().copied());
        let kept = |(index, order)| (index, Kept { order, forfeit: forfeits.get(&index).copied() });
        self.kept_orders.iter().cloned().map(kept).collect()
    }
}

impl Manifest {
    pub fn hash(&self) -> B256 {
        match self {
            Self::V1(manifest) => manifest.hash(),
            Self::V2(manifest) => {
                let labelled = ("kestrel/manifest/2", manifest);
                let mut bytes = postcard::to_stdvec(&labelled).expect("a manifest can be encoded");
                if !manifest.hashes.is_zero() {
                    bytes.extend(manifest.hashes);
                }
                if !manifest.kept_orders.is_empty() {
                    bytes = postcard::to_extend(&manifest.kept_orders, bytes).expect("so can they");
                }
                if !manifest.forfeits.is_empty() {
                    bytes = postcard::to_extend(&manifest.forfeits, bytes).expect("so can they");
                }
                if manifest.has_times() {
                    let times = ("times", manifest.accepted, manifest.cutoff);
                    bytes = postcard::to_extend(&times, bytes).expect("so can they");
                }
                keccak256(bytes)
            }
        }
    }

    /// Whether the block ran with `fork`.
    pub fn has(&self, fork: Fork) -> bool {
        fork.is_active_in(self.version())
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

    pub fn amendment(&self) -> Option<&Amendment> {
        self.v2()?.amendment.as_ref()
    }

    pub fn v2(&self) -> Option<&ManifestV2> {
        match self {
            Self::V1(_) => None,
            Self::V2(manifest) => Some(manifest),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Tagged<'a> {
    V1(Cow<'a, v1::Manifest>),
    V2(Cow<'a, ManifestV2>),
    WithHashes(Cow<'a, ManifestV2>, B256),
    WithKeptOrders(Cow<'a, ManifestV2>, B256, KeptOrders),
    WithForfeits(Cow<'a, ManifestV2>, B256, KeptOrders, Forfeits),
    WithTimes(Cow<'a, ManifestV2>, B256, KeptOrders, Forfeits, B256, Option<Cutoff>),
}

/// In JSON a manifest is a plain object, whose fields tell its version.
#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "expected a manifest of version 1 or 2")]
#[allow(clippy::large_enum_variant, reason = "it mirrors `Manifest`")]
enum Untagged<'a> {
    V1(Cow<'a, v1::Manifest>),
    V2 {
        #[serde(flatten)]
        rest: Cow<'a, ManifestV2>,
        #[serde(default, skip_serializing_if = "B256::is_zero")]
        hashes: B256,
        #[serde(default, rename = "keptOrders", skip_serializing_if = "Vec::is_empty")]
        kept_orders: KeptOrders,
    },
    WithForfeits {
        #[serde(flatten)]
        rest: Cow<'a, ManifestV2>,
        hashes: B256,
        #[serde(rename = "keptOrders")]
        kept_orders: KeptOrders,
        forfeits: Forfeits,
    },
    WithTimes {
        #[serde(flatten)]
        rest: Cow<'a, ManifestV2>,
        #[serde(default, skip_serializing_if = "B256::is_zero")]
        hashes: B256,
        #[serde(default, rename = "keptOrders", skip_serializing_if = "Vec::is_empty")]
        kept_orders: KeptOrders,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        forfeits: Forfeits,
        #[serde(default, skip_serializing_if = "B256::is_zero")]
        accepted: B256,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        cutoff: Option<Cutoff>,
    },
}

impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        use Cow::Borrowed;
        match (self, to.is_human_readable()) {
            (Self::V1(it), true) => Untagged::V1(Borrowed(it)).serialize(to),
            (Self::V2(it), is_json) if it.has_times() => {
                let (rest, hashes, accepted, cutoff) =
                    (Borrowed(it), it.hashes, it.accepted, it.cutoff);
                let (kept_orders, forfeits) = (it.kept_orders.clone(), it.forfeits.clone());
                match is_json {
                    true => Untagged::WithTimes {
                        rest,
                        hashes,
                        kept_orders,
                        forfeits,
                        accepted,
                        cutoff,
                    }
                    .serialize(to),
                    false => {
                        Tagged::WithTimes(rest, hashes, kept_orders, forfeits, accepted, cutoff)
                            .serialize(to)
                    }
                }
            }
            (Self::V2(it), is_json) if !it.forfeits.is_empty() => {
                let (rest, hashes) = (Borrowed(it), it.hashes);
                let (kept_orders, forfeits) = (it.kept_orders.clone(), it.forfeits.clone());
                match is_json {
                    true => {
                        Untagged::WithForfeits { rest, hashes, kept_orders, forfeits }.serialize(to)
                    }
                    false => {
                        Tagged::WithForfeits(rest, hashes, kept_orders, forfeits).serialize(to)
                    }
                }
            }
            (Self::V2(it), true) => {
                let kept_orders = it.kept_orders.clone();
                Untagged::V2 { rest: Borrowed(it), hashes: it.hashes, kept_orders }.serialize(to)
            }
            (Self::V1(it), false) => Tagged::V1(Borrowed(it)).serialize(to),
            (Self::V2(it), false) if !it.kept_orders.is_empty() => {
                Tagged::WithKeptOrders(Borrowed(it), it.hashes, it.kept_orders.clone())
                    .serialize(to)
            }
            (Self::V2(it), false) if it.hashes.is_zero() => Tagged::V2(Borrowed(it)).serialize(to),
            (Self::V2(it), false) => Tagged::WithHashes(Borrowed(it), it.hashes).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let tagged = match from.is_human_readable() {
            true => match Untagged::deserialize(from)? {
                Untagged::V1(it) => Tagged::V1(it),
                Untagged::V2 { rest, hashes, kept_orders } => {
                    Tagged::WithKeptOrders(rest, hashes, kept_orders)
                }
                Untagged::WithForfeits { rest, hashes, kept_orders, forfeits } => {
                    Tagged::WithForfeits(rest, hashes, kept_orders, forfeits)
                }
                Untagged::WithTimes { rest, hashes, kept_orders, forfeits, accepted, cutoff } => {
                    Tagged::WithTimes(rest, hashes, kept_orders, forfeits, accepted, cutoff)
                }
            },
            false => Tagged::deserialize(from)?,
        };
        Ok(match tagged {
            Tagged::V1(it) => Self::V1(it.into_owned()),
            Tagged::V2(it) => Self::V2(it.into_owned()),
            Tagged::WithHashes(rest, hashes) => {
                Self::V2(ManifestV2 { hashes, ..rest.into_owned() })
            }
            Tagged::WithKeptOrders(rest, hashes, kept_orders) => {
                Self::V2(ManifestV2 { hashes, kept_orders, ..rest.into_owned() })
            }
            Tagged::WithForfeits(rest, hashes, kept_orders, forfeits) => {
                Self::V2(ManifestV2 { hashes, kept_orders, forfeits, ..rest.into_owned() })
            }
            Tagged::WithTimes(rest, hashes, kept_orders, forfeits, accepted, cutoff) => {
                let rest = rest.into_owned();
                Self::V2(ManifestV2 { hashes, kept_orders, forfeits, accepted, cutoff, ..rest })
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_survive_each_encoding_and_are_left_out_while_zero() {
        let [old, new] = [0, 1].map(|byte| {
            Manifest::V2(ManifestV2 { hashes: B256::repeat_byte(byte), ..Default::default() })
        });
        assert_ne!(old.hash(), new.hash());
        let kept_orders =
            vec![(3, RunOrder { unrun: vec![Position(7)], ..Default::default() }.into())];
        let rebuilt = Manifest::V2(ManifestV2 { kept_orders, ..new.v2().unwrap().clone() });
        assert_ne!(new.hash(), rebuilt.hash());
        let forfeits = vec![(3, Forfeit { start: Position(8), end: Position(9), last_ms: 1 })];
        let in_part = Manifest::V2(ManifestV2 { forfeits, ..rebuilt.v2().unwrap().clone() });
        assert_ne!(rebuilt.hash(), in_part.hash());
        let cutoff = Some(Cutoff { before_ms: 5, spared: None });
        let [timed, timed_in_part] = [&new, &in_part]
            .map(|it| Manifest::V2(ManifestV2 { cutoff, ..it.v2().unwrap().clone() }));
        assert!(timed.hash() != new.hash() && timed_in_part.hash() != in_part.hash());
        let accepted = B256::repeat_byte(2);
        let dated = Manifest::V2(ManifestV2 { accepted, ..new.v2().unwrap().clone() });
        assert_ne!(dated.hash(), new.hash());
        for manifest in [&old, &new, &rebuilt, &in_part, &timed, &timed_in_part, &dated] {
            let bytes = postcard::to_stdvec(manifest).unwrap();
            assert_eq!(&postcard::from_bytes::<Manifest>(&bytes).unwrap(), manifest);
            let mut json = serde_json::to_value(manifest).unwrap();
            assert_eq!(&Manifest::deserialize(&json).unwrap(), manifest);
            assert_eq!(json["hashes"].is_null(), *manifest == old);
            json["hash"] = 1.into();
            assert!(Manifest::deserialize(&json).is_err());
        }
    }
}
