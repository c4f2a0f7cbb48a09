//! What changes at a block, and holds for its descendants.
//!
//! The hold list and manifests hash an amendment, so its encoding is frozen for each protocol version.
//! It starts with that version, which says what follows.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Params;

/// The rules from one block on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amendment {
    pub version: u32,
    pub params: Arc<Params>,
    /// It is the default before [`Recoveries::FIRST_VERSION`].
    pub recoveries: Recoveries,
}

impl Amendment {
    /// An amendment on a chain that has never been restored or recovered by force.
    pub fn new(version: u32, params: impl Into<Arc<Params>>) -> Self {
        Self { version, params: params.into(), recoveries: Recoveries::default() }
    }

    /// Names these recoveries, if its version can.
    pub fn after(self, recoveries: Recoveries) -> Self {
        if self.version < Recoveries::FIRST_VERSION { self } else { Self { recoveries, ..self } }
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
    /// The first protocol version whose amendments name recoveries.
    pub const FIRST_VERSION: u32 = 4;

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
}

impl Serialize for Amendment {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { version, params, recoveries } = self;
        match *version {
            _ if to.is_human_readable() => Json::serialize(self, to),
            ..Recoveries::FIRST_VERSION => (version, params).serialize(to),
            _ => (version, params, recoveries).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Amendment {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            Json::deserialize(from)
        } else {
            from.deserialize_tuple(3, ByVersion)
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
        let recoveries = match version {
            ..Recoveries::FIRST_VERSION => Recoveries::default(),
            _ => fields.next_element()?.ok_or_else(|| missing("recoveries"))?,
        };
        Ok(Amendment { version, params, recoveries })
    }
}
