//! What an operator may set for a public port: `[public.limits]` in a node's config.

use std::{
    net::IpAddr,
    num::{NonZeroU32, NonZeroUsize},
    time::Duration,
};

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Peers whose `X-Forwarded-For` names the client.
    #[serde(deserialize_with = "networks")]
    pub trusted_proxies: Vec<IpNet>,
    /// Never more than half of the process's file descriptors, or seven eighths at a front.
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

fn networks<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<IpNet>, D::Error> {
    let parse = |text: &String| {
        text.parse().map_err(|_| match text.parse::<IpAddr>().map(IpNet::from) {
            Ok(one) => format!("{text:?} is not a network; for that one address, write \"{one}\""),
            Err(_) => format!("{text:?} is not a network, such as \"10.0.0.0/8\""),
        })
    };
    Vec::deserialize(input)?.iter().map(|text| parse(text).map_err(D::Error::custom)).collect()
}

pub(crate) fn seconds(count: NonZeroU32) -> Duration {
    Duration::from_secs(count.get().into())
}

pub(crate) fn mebibytes(count: NonZeroUsize) -> usize {
    count.get().saturating_mul(1 << 20)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_proxy_that_is_not_a_network_is_told_how_to_write_one() {
        let read = |text: &str| Settings::deserialize(json!({ "trusted_proxies": [text] }));
        for (text, advice) in
            [("192.0.2.7", "192.0.2.7/32"), ("::1", "::1/128"), ("balancer", "10.0.0.0/8")]
        {
            let error = read(text).unwrap_err().to_string();
            assert!(error.contains(text) && error.contains(advice), "{error}");
            assert_eq!(read(advice).unwrap().trusted_proxies, [advice.parse().unwrap()]);
        }
    }
}
