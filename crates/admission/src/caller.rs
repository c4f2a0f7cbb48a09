//! Who a request is from.

use std::{
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::{Arc, atomic::Ordering::SeqCst},
};

use alloy_primitives::Address;
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Resource, Settings, connections::Connection, usage::Usage};

/// Rates of writes are told apart up to two to the power of this.
pub(crate) const DOUBLINGS: f64 = 20.0;
/// How much more a client's rate counts than its connection's, so that opening more gains little.
const CLIENT_WEIGHT: f64 = 3.0;

/// Budgets are shared first between these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Client {
    /// The hash of a token that the port has checked.
    Token([u8; 32]),
    /// For IPv6, the /64 that the address is in, since one host can use all of it.
    Address(IpAddr),
    /// Everybody without a valid token, on a port that needs one.
    #[default]
    Unknown,
}

/// A client, and one of its connections. Many users may be behind one address, so a client's share
/// is divided between its connections in the same way.
#[derive(Clone, Default)]
pub struct Caller {
    pub client: Client,
    /// That of its client.
    pub(crate) usage: Arc<Usage>,
    pub(crate) connection: Arc<Connection>,
    /// The path by which it came, if that asks for [patience](crate::jsonrpc::Patience).
    pub patient_path: Option<&'static str>,
    /// Whether its headers rule out the [libraries](crate::jsonrpc::Library) that get answers of their own.
    pub(crate) is_native: bool,
    /// On a private chain, the [signer of its token](crate::jsonrpc::Viewers). Without one it sees nothing.
    pub viewer: Option<Address>,
}

impl Caller {
    pub(crate) fn new(client: Client, connection: Arc<Connection>) -> Self {
        Self::with(client, connection.clients.usage_of(client), connection)
    }

    pub(crate) fn with(client: Client, usage: Arc<Usage>, connection: Arc<Connection>) -> Self {
        Self { client, usage, connection, patient_path: None, viewer: None, is_native: false }
    }

    /// Its request has turned out to be this client's.
    pub(crate) fn identify(&mut self, client: Client) {
        (self.client, self.usage) = (client, self.connection.clients.usage_of(client));
    }

    /// That of its client, and that of its connection.
    pub(crate) fn usages(&self) -> [&Usage; 2] {
        [&self.usage, &self.connection.usage]
    }

    /// Notes that some of a request with so many writes was turned away.
    pub fn note_shed(&self, units: usize) {
        self.usages().iter().for_each(|usage| usage.note_turned_away(Resource::Writes, units));
    }

    /// Whether writes on its connection have lately been turned away.
    pub fn is_connection_crowded(&self) -> bool {
        self.connection.usage.was_turned_away(Resource::Writes)
    }

    /// The size of its client's last request that was turned away, if that was lately.
    pub fn clients_shed_units(&self) -> Option<usize> {
        self.usage.shed_units()
    }

    /// How many writes it has lately asked for, from 0 to 1 on a logarithmic scale.
    pub(crate) fn rank_in_writes(&self, now: Instant) -> f64 {
        let scaled = |it: &Usage| ((1.0 + it.writes_per_s(now)).log2() / DOUBLINGS).min(1.0);
        let [client, connection] = self.usages().map(scaled);
        (CLIENT_WEIGHT * client + connection) / (CLIENT_WEIGHT + 1.0)
    }

    /// The same in whole doublings. The turnstile serves the lowest first.
    pub fn rank(&self) -> u8 {
        (self.rank_in_writes(Instant::now()) * DOUBLINGS) as u8
    }

    /// A new connection of a client. All that a thread makes share one table of clients.
    #[cfg(test)]
    pub(crate) fn of_token(token: u8) -> Self {
        thread_local!(static CLIENTS: crate::Clients = crate::Clients::default());
        let connection = CLIENTS.with(|it| Connection::new(it, Client::Unknown, false));
        Self::new(Client::Token([token; 32]), connection.into())
    }

    /// No two connections of a process have the same.
    pub fn connection_id(&self) -> u64 {
        self.connection.id
    }

    /// Whether a reply on its WebSocket has been [stale](crate::Request::mark_stale) since the last call.
    pub fn take_mark(&self) -> bool {
        self.connection.is_marked.swap(false, SeqCst)
    }
}

impl Client {
    pub(crate) fn at(address: IpAddr) -> Self {
        Self::Address(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    /// Each proxy appends the address that it heard from. What stands before the last untrusted one
    /// was written by the client.
    pub(crate) fn behind(peer: IpAddr, headers: &HeaderMap, settings: &Settings) -> Self {
        let lines = headers.get_all("x-forwarded-for").iter().rev();
        let mut hops = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
        let mut address = peer;
        while settings.trusts(address)
            && let Some(previous) = hops.next().and_then(parse_hop)
        {
            address = previous;
        }
        Self::at(address)
    }
}

fn parse_hop(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    let bare = hop.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(hop);
    bare.parse().or_else(|_| hop.parse().map(|with_port: SocketAddr| with_port.ip())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_trusted_proxy_can_name_the_client() {
        let trusted_proxies = vec!["10.0.0.0/8".parse().unwrap()];
        let settings = Settings { trusted_proxies, ..Settings::default() };
        for (peer, forwarded, client) in [
            ("192.0.2.1", "192.0.2.2", "192.0.2.1"),
            ("10.0.0.1", "192.0.2.9, 192.0.2.2:4711, 10.0.0.2", "192.0.2.2"),
            ("::ffff:10.0.0.1", "2001:db8::7", "2001:db8::"),
            ("10.0.0.1", "[2001:db8::7]", "2001:db8::"),
            ("10.0.0.1", "192.0.2.9, unknown", "10.0.0.1"),
        ] {
            let mut headers = HeaderMap::new();
            headers.insert("x-forwarded-for", forwarded.parse().unwrap());
            let named = Client::behind(peer.parse().unwrap(), &headers, &settings);
            assert_eq!(named, Client::Address(client.parse().unwrap()));
        }
    }
}
