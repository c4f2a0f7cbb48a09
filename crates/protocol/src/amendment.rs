//! What changes at a block, and holds for its descendants.
//!
//! The hold list and manifests hash an amendment, so its encoding is frozen for each protocol version.
//! It starts with that version, which says what follows.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use alloy_primitives::Address;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Fork, Params, TxHash};

/// The rules from one block on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amendment {
    pub version: u32,
    pub params: Arc<Params>,
    /// It is the default before [`Fork::AmendmentsNameRecoveries`].
    pub recoveries: Recoveries,
    /// The wallets that it blocks (true) and unblocks. It has none before that version either.
    pub wallets: Arc<BTreeMap<Address, bool>>,
    /// The transactions that undone blocks had refused, and that therefore must never run. It has
    /// none before version 5.
    pub refused: Arc<BTreeSet<TxHash>>,
}

impl Amendment {
    /// The most of [`Self::refused`], since one manifest has to hold them.
    pub const MAX_REFUSED: usize = 1 << 18;

    /// An amendment on a chain that has never been restored or recovered by force.
    pub fn new(version: u32, params: impl Into<Arc<Params>>) -> Self {
        let (recoveries, wallets, refused) = Default::default();
        Self { version, params: params.into(), recoveries, wallets, refused }
    }

    /// Names these recoveries, if its version can.
    pub fn after(self, recoveries: Recoveries) -> Self {
        match Fork::AmendmentsNameRecoveries.is_active_in(self.version) {
            true => Self { recoveries, ..self },
            false => self,
        }
    }
}

/// The last restore or forced recovery of each group, as a [`Heartbeat`](crate::ledger::Heartbeat)
/// names it. The first block after one says so, and so differs from every block that was abandoned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Recoveries {
    pub generation: u64,
    pub ledger_forced_s: u64,
    pub log_forced_s: u64,
}

impl Recoveries {
    /// Every restore drill runs as this generation, which no real chain reaches. Each role learns
    /// and stores the generation anyway, so none can forget that it belongs to a drill.
    pub const DRILL_GENERATION: u64 = 23_001;

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Amendment", deny_unknown_fields)]
struct Json {
    version: u32,
    params: Arc<Params>,
    #[serde(default, skip_serializing_if = "Recoveries::is_default")]
    recoveries: Recoveries,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    wallets: Arc<BTreeMap<Address, bool>>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    refused: Arc<BTreeSet<TxHash>>,
}

impl Serialize for Amendment {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { version, params, recoveries, wallets, refused } = self;
        if to.is_human_readable() {
            Json::serialize(self, to)
        } else if Fork::RefusalsAreKept.is_active_in(*version) {
            (version, params, recoveries, wallets, refused).serialize(to)
        } else if Fork::AmendmentsNameRecoveries.is_active_in(*version) {
            (version, params, recoveries, wallets).serialize(to)
        } else {
            (version, params).serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for Amendment {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            Json::deserialize(from)
        } else {
            from.deserialize_tuple(5, ByVersion)
        }
    }
}

struct ByVersion;

impl<'de> de::Visitor<'de> for ByVersion {
    type Value = Amendment;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a protocol version, and an amendment's fields in that version")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<Amendment, A::Error> {
        let missing = <A::Error as de::Error>::missing_field;
        let version = fields.next_element()?.ok_or_else(|| missing("version"))?;
        let params = fields.next_element()?.ok_or_else(|| missing("params"))?;
        let (recoveries, wallets) = match Fork::AmendmentsNameRecoveries.is_active_in(version) {
            false => Default::default(),
            true => (
                fields.next_element()?.ok_or_else(|| missing("recoveries"))?,
                fields.next_element()?.ok_or_else(|| missing("wallets"))?,
            ),
        };
        let refused = match Fork::RefusalsAreKept.is_active_in(version) {
            false => Default::default(),
            true => fields.next_element()?.ok_or_else(|| missing("refused"))?,
        };
        Ok(Amendment { version, params, recoveries, wallets, refused })
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;

    use super::*;
    use crate::{SecretKey, encoding};

    fn amendment(version: u32) -> Amendment {
        let key = SecretKey::from(B256::repeat_byte(1)).public();
        let recoveries = Recoveries { generation: 1, ledger_forced_s: 2, log_forced_s: 3 };
        Amendment::new(version, Params::new(Address::ZERO, key, key)).after(recoveries)
    }

    /// The fixtures of earlier releases pin the bytes of the parameters.
    #[test]
    fn only_version_4_adds_recoveries_and_wallets_to_the_bytes_that_are_hashed() {
        let params = postcard::to_stdvec(&amendment(3).params).unwrap();
        let hashed = |version| postcard::to_stdvec(&amendment(version)).unwrap();
        assert_eq!(hashed(3), [&[3], &params[..]].concat());
        assert_eq!(hashed(4), [&[4], &params[..], &[1, 2, 3, 0]].concat());
    }

    #[test]
    fn amendments_of_each_form_come_back_from_every_encoding() {
        let newest = Amendment { refused: Arc::new([B256::ZERO].into()), ..amendment(5) };
        let all = vec![amendment(3), amendment(4), newest, amendment(3)];
        let read: [Vec<Amendment>; 3] = [
            postcard::from_bytes(&postcard::to_stdvec(&all).unwrap()).unwrap(),
            encoding::decode(&encoding::encode(&all).unwrap()).unwrap(),
            serde_json::from_value(serde_json::json!(all)).unwrap(),
        ];
        read.iter().for_each(|read| assert_eq!(*read, all));
    }
}
