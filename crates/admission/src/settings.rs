//! What an operator may set for a public port: `[public.limits]` in a node's config.

use std::{
    net::IpAddr,
    num::{NonZeroU32, NonZeroUsize},
    time::Duration,
};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Peers whose `X-Forwarded-For` names the client.
    pub trusted_proxies: Vec<IpNet>,
    /// Never more than half of the process's file descriptors.
    pub connections: NonZeroUsize,
    /// For a new connection's first request.
    pub header_seconds: NonZeroU32,
    /// For a body, or an unread reply, to move at all.
    pub stall_seconds: NonZeroU32,
    /// For a connection with no request, and a WebSocket that answers no ping.
    pub idle_seconds: NonZeroU32,
    /// Requests that are being read or answered. One client may have half of each of these three.
    pub requests_mib: NonZeroUsize,
    /// Replies and notifications that clients have not read.
    pub replies_mib: NonZeroUsize,
    /// The terms of subscriptions and filters.
    pub subscriptions_mib: NonZeroUsize,
    /// An rpc node's open transactions. Without it, they may take a share of the node's memory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backlog_mib: Option<NonZeroUsize>,
    /// Harrowgate's open allocations and deposits. A bank may take as much as it leaves free.
    pub live_state_mib: NonZeroUsize,
}

impl Default for Settings {
    fn default() -> Self {
        let seconds = |count| NonZeroU32::new(count).expect("it is not zero");
        let size = |count| NonZeroUsize::new(count).expect("it is not zero");
        Self {
            trusted_proxies: Vec::new(),
            connections: size(16_384),
            header_seconds: seconds(30),
            stall_seconds: seconds(10),
            // A balancer must be the one to close, and common ones wait for up to 600 s.
            idle_seconds: seconds(620),
            requests_mib: size(128),
            replies_mib: size(512),
            subscriptions_mib: size(512),
            backlog_mib: None,
            live_state_mib: size(768),
        }
    }
}

impl Settings {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn backlog_bytes(&self) -> Option<u64> {
        self.backlog_mib.map(|count| mebibytes(count) as u64)
    }

    pub fn live_state_bytes(&self) -> usize {
        mebibytes(self.live_state_mib)
    }

    pub(crate) fn trusts(&self, address: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains(&address.to_canonical()))
    }
}

pub(crate) fn seconds(count: NonZeroU32) -> Duration {
    Duration::from_secs(count.get().into())
}

pub(crate) fn mebibytes(count: NonZeroUsize) -> usize {
    count.get().saturating_mul(1 << 20)
}
