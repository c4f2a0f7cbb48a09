//! Floods that take a public port's connections and memory, with no token and no wallet.

use std::{io, net::SocketAddr, sync::LazyLock, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use nix::sys::resource::{Resource, getrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Semaphore,
    time::sleep,
};

use super::Flooder;

/// The largest request that an rpc node and a ledger take.
const BODY_BYTES: [usize; 2] = [16 << 20, 32 << 20];
const SMALL_BODY_BYTES: usize = 1 << 10;
/// New connections come at this pace, and one that was closed comes back after it.
const CONNECTIONS_PER_S: u32 = 2_000;
const PAUSE: Duration = Duration::from_secs(1);

/// The connections that the floods may hold, which leaves the load its own descriptors.
static DESCRIPTORS: LazyLock<Semaphore> = LazyLock::new(|| {
    let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(1 << 10, |(soft, _)| soft.min(1 << 20));
    Semaphore::new((limit - limit / 8) as usize)
});

pub fn loopback(url: &str) -> Option<SocketAddr> {
    let address: SocketAddr = url.strip_prefix("http://")?.trim_end_matches('/').parse().ok()?;
    address.ip().is_loopback().then_some(address)
}

impl Flooder<'_> {
    /// The first rpc node and the first ledger.
    pub(super) fn targets(&self) -> [SocketAddr; 2] {
        let cluster = &self.api.cluster;
        [&cluster.rpc[0], &cluster.ledger[0]].map(|url| loopback(url).expect("it was checked"))
    }

    pub(super) async fn stall_bodies(&self) {
        let floods = self.targets().into_iter().zip(BODY_BYTES).flat_map(|(target, bytes)| {
            let large = self.hold(target, self.per_s.div_ceil(10), Some(bytes));
            [large, self.hold(target, self.per_s * 83 / 10, Some(SMALL_BODY_BYTES))]
        });
        join_all(floods).await;
    }

    pub(super) async fn hold_connections(&self) {
        // The ledger goes first, so that it gets too many even if this process is short of descriptors.
        let ([rpc, ledger], count) = (self.targets(), 17 * self.per_s);
        let later = sleep(PAUSE * count / CONNECTIONS_PER_S * 2 / 3);
        tokio::join!(self.hold(ledger, count, None), async {
            later.await;
            self.hold(rpc, count, None).await
        });
    }

    /// Keeps `count` connections open, each with all but the last byte of a body, if it has one.
    async fn hold(&self, target: SocketAddr, count: u32, body_bytes: Option<usize>) {
        let keep = async |index: u32| {
            sleep(PAUSE * index / CONNECTIONS_PER_S).await;
            loop {
                let _ = self.hold_one(target, body_bytes).await;
                self.count("ended");
                sleep(PAUSE * (1 + count / CONNECTIONS_PER_S)).await;
            }
        };
        stream::iter(0..count).for_each_concurrent(None, keep).await;
    }

    async fn hold_one(&self, target: SocketAddr, body_bytes: Option<usize>) -> io::Result<usize> {
        let _descriptor = DESCRIPTORS.acquire().await;
        let mut stream = TcpStream::connect(target).await?;
        if let Some(bytes) = body_bytes {
            let head = "POST / HTTP/1.1\r\nhost: flood\r\ncontent-type: application/json";
            stream
                .write_all(format!("{head}\r\ncontent-length: {bytes}\r\n\r\n[").as_bytes())
                .await?;
            tokio::io::copy(&mut tokio::io::repeat(b' ').take(bytes as u64 - 2), &mut stream)
                .await?;
        }
        self.count(if body_bytes > Some(SMALL_BODY_BYTES) { "held a large body" } else { "held" });
        stream.read(&mut [0]).await
    }
}
