//! Roles, and the shape of a call from one node to another.

use alloy_primitives::keccak256;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// What a node does. Its certificate names its role, and the role limits what it may send.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Role {
    Ledger,
    Log,
    Builder,
    Prover,
    Verifier,
    Rpc,
    /// A person's command-line tool. No node has this role.
    Operator,
    /// Serves wallets as an rpc node does, but follows nothing, and asks rpc nodes instead.
    Front,
}

impl Role {
    /// The roles that read the log and the commit feed.
    pub const FOLLOWERS: &[Role] = &[Role::Builder, Role::Verifier, Role::Rpc, Role::Operator];

    /// The roles that serve wallets, and append their transactions.
    pub const SERVING_WALLETS: &[Role] = &[Role::Rpc, Role::Front];

    pub fn serves_wallets(self) -> bool {
        Self::SERVING_WALLETS.contains(&self)
    }

    /// Whether it has a port for JSON-RPC.
    pub fn is_public(self) -> bool {
        self == Self::Ledger || self.serves_wallets()
    }

    /// Whether its config may have the section `[archive]`.
    pub fn uses_archive(self) -> bool {
        matches!(self, Self::Log | Self::Ledger | Self::Rpc)
    }
}

/// Four bytes that stand for a node's name where the name would be repeated too often. The
/// topology leads back to the name. The default stands for no node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeTag([u8; 4]);

impl NodeTag {
    pub fn of(name: &str) -> Self {
        Self(*keccak256(name).first_chunk().expect("a hash has four bytes"))
    }
}

/// A request between nodes. Every call is idempotent, so a caller in doubt sends it again.
pub trait Call: Serialize + DeserializeOwned + Clone + Send + Sync + 'static {
    /// The name of the call between nodes, as `/service/Method`.
    const PATH: &'static str;
    /// The roles that may make this call.
    const CALLERS: &'static [Role];
    /// The reply, or each item of a streamed reply.
    type Reply: Serialize + DeserializeOwned + Send + Sync + 'static;
}

/// Declares a [`Call`]: `call!(Request => Reply, "/service/Method", callers)`.
#[macro_export]
macro_rules! call {
    ($request:ty => $reply:ty, $path:literal, $callers:expr) => {
        impl $crate::Call for $request {
            const PATH: &'static str = $path;
            const CALLERS: &'static [$crate::Role] = $callers;
            type Reply = $reply;
        }
    };
}
