//! Looks up DNS names without holding up other work.
//!
//! The system's resolver blocks for tens of seconds when its servers are silent, and cannot be
//! cancelled. Tokio would run one lookup for every dial on the pool that also applies Raft entries,
//! until that pool was full. Here each address has at most one, on a thread of its own.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
};

use futures::{
    FutureExt,
    channel::oneshot::{self, Receiver},
    future::Shared,
};
use parking_lot::Mutex;

type Lookup = Shared<Receiver<Result<Vec<SocketAddr>, String>>>;
type Resolver = fn(&str) -> io::Result<Vec<SocketAddr>>;

static UNDER_WAY: Mutex<BTreeMap<String, Lookup>> = Mutex::new(BTreeMap::new());

/// `address` is `host:port`.
pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let lookup = join_or_start(address, |address| Ok(address.to_socket_addrs()?.collect()))?;
    lookup.await.map_err(io::Error::other)?.map_err(io::Error::other)
}

fn join_or_start(address: &str, resolver: Resolver) -> io::Result<Lookup> {
    let mut under_way = UNDER_WAY.lock();
    if let Some(lookup) = under_way.get(address) {
        return Ok(lookup.clone());
    }
    let ((answer, lookup), asked) = (oneshot::channel(), address.to_owned());
    std::thread::Builder::new().name("dns".into()).spawn(move || {
        let found = resolver(&asked).map_err(|error| error.to_string());
        UNDER_WAY.lock().remove(&asked);
        answer.send(found).ok();
    })?;
    Ok(under_way.entry(address.to_owned()).or_insert(lookup.shared()).clone())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn dials_that_give_up_share_one_lookup_and_a_later_dial_asks_again() {
        static SILENCE: Mutex<()> = Mutex::new(());
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let look_up = || {
            let numbered = |_: &str| {
                drop(SILENCE.lock());
                Ok(vec![([127, 0, 0, 1], LOOKUPS.fetch_add(1, Relaxed)).into()])
            };
            join_or_start("silent.invalid:1", numbered).unwrap()
        };
        let last = {
            let _silence = SILENCE.lock();
            (0..1000).for_each(|_| assert!(look_up().now_or_never().is_none()));
            look_up()
        };
        assert_eq!(last.await.unwrap().unwrap()[0].port(), 0);
        assert_eq!(look_up().await.unwrap().unwrap()[0].port(), 1);
    }
}
