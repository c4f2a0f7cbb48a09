//! The kinds of fault, and their form in JSON.

use std::{collections::BTreeSet, num::NonZeroU64, path::Path};

use serde::{Deserialize, Serialize};

/// One fault on one node. Delays and offsets of several faults add up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    /// No byte passes to or from these nodes. As under TCP, bytes wait, and arrive if it ends soon.
    Cut { peers: BTreeSet<String> },
    /// Every byte to or from a client or a node that is not in `except` takes this much longer.
    SlowLink {
        delay_ms: u64,
        #[serde(default)]
        except: BTreeSet<String>,
    },
    /// All the node's connections together carry only this much, each way.
    CappedLink { kbit_s: NonZeroU64 },
    /// This share of these calls takes effect and is never answered. Each is a JSON-RPC method, or
    /// the path of a call between nodes.
    DropReplies { calls: BTreeSet<String>, share: f64 },
    /// A builder makes its own block for each head.
    Compete,
    /// A prover works this many times more slowly, also on the proof that it has begun.
    SlowProofs { factor: f64 },
    /// Each sync takes this much longer.
    SlowSync {
        delay_ms: u64,
        #[serde(default)]
        only: Syncs,
    },
    /// No sync returns until the fault ends.
    StuckSync {
        #[serde(default)]
        only: Syncs,
    },
    /// Each sync fails with `EIO`. As on Linux, the bytes stay readable and never reach the disk,
    /// even if a later sync succeeds.
    FailSync {
        #[serde(default)]
        only: Syncs,
    },
    /// The wall clock is this far ahead, or behind.
    Clock { offset_ms: i64 },
}

/// Which syncs a fault hits. By default it hits all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Syncs {
    /// Those of a file or folder whose whole path contains this.
    pub path: String,
    /// How many of them pass first.
    pub after: u64,
}

impl Syncs {
    pub fn of(path: &str) -> Self {
        Self { path: path.into(), after: 0 }
    }

    pub(crate) fn covers(&self, path: &Path) -> bool {
        path.to_string_lossy().contains(&self.path)
    }
}

impl Fault {
    pub fn cut<P: ToString>(peers: impl IntoIterator<Item = P>) -> Self {
        Self::Cut { peers: peers.into_iter().map(|peer| peer.to_string()).collect() }
    }

    pub(crate) fn syncs(&self) -> Option<&Syncs> {
        match self {
            Self::SlowSync { only, .. } | Self::StuckSync { only } | Self::FailSync { only } => {
                Some(only)
            }
            _ => None,
        }
    }
}
