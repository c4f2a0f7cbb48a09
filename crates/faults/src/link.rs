//! A connection whose bytes can be held back and delayed, in both directions.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream},
    sync::{Semaphore, mpsc},
    time::{Instant, sleep_until, timeout},
};
use tokio_util::either::Either;

use crate::Injector;

const PIECE_BYTES: usize = 64 << 10;
/// The most that is on its way in one direction, about as under TCP's largest window.
const WINDOW_BYTES: usize = 8 << 20;
/// A connection whose bytes have been held back for this long is closed.
const CUT_LIMIT: Duration = Duration::from_secs(60);

/// The other end of a connection.
#[derive(Clone, Debug)]
pub enum Remote {
    Node(Arc<str>),
    /// A wallet or a bank, on a public port.
    Client,
}

impl Remote {
    pub(crate) fn is_among(&self, nodes: &BTreeSet<String>) -> bool {
        matches!(self, Self::Node(name) if nodes.contains(&**name))
    }
}

/// Puts a new connection under the injector's faults. With no injector it stays as it is.
pub fn wrap<S>(injector: Option<&Injector>, remote: Remote, socket: S) -> Either<S, DuplexStream>
where
    S: AsyncRead + AsyncWrite + Send + 'static,
{
    let Some(injector) = injector.cloned() else { return Either::Left(socket) };
    let (ours, theirs) = tokio::io::duplex(4 * PIECE_BYTES);
    tokio::spawn(async move {
        // Connecting would have taken a round trip.
        pause_until(Instant::now() + 2 * injector.delay(&remote)).await;
        let (from_socket, to_socket) = tokio::io::split(socket);
        let (from_node, to_node) = tokio::io::split(ours);
        let link = Link { injector, remote };
        let incoming = async {
            link.carry(Direction::In, from_socket, to_node).await.ok();
            std::future::pending().await
        };
        // The socket closes once all that the node wrote before it let go has been sent.
        tokio::select! { () = incoming => {}, _ = link.carry(Direction::Out, from_node, to_socket) => {} }
    });
    Either::Right(theirs)
}

/// A timer fires up to a millisecond late, so none is set for a time that has come.
async fn pause_until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    In,
    Out,
}

struct Link {
    injector: Injector,
    remote: Remote,
}

impl Link {
    /// Carries one direction, and then its end, which takes as long as any byte.
    async fn carry(
        &self,
        direction: Direction,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let window = Semaphore::new(WINDOW_BYTES);
        let (sender, mut pieces) = mpsc::unbounded_channel();
        let read = async {
            let mut buffer = vec![0; PIECE_BYTES];
            loop {
                let count = from.read(&mut buffer).await.unwrap_or(0);
                let share = window.acquire_many(count as u32).await;
                let due = Instant::now() + self.injector.delay(&self.remote);
                sender.send((due, buffer[..count].to_vec(), share)).ok();
                if count == 0 {
                    return std::future::pending().await;
                }
            }
        };
        let write = async {
            let mut next = pieces.recv().await;
            while let Some((due, mut piece, share)) = next.take() {
                pause_until(due).await;
                // As in TCP, small writes that have had to wait travel together. If each took a
                // turn, a full link would carry only a few messages a second of a quiet connection.
                let mut shares = vec![share];
                while let Ok((due, more, share)) = pieces.try_recv() {
                    let fits = !more.is_empty() && piece.len() + more.len() <= PIECE_BYTES;
                    if !fits || due > Instant::now() {
                        next = Some((due, more, share));
                        break;
                    }
                    piece.extend(more);
                    shares.push(share);
                }
                if let Some(passed) = self.injector.pass_caps(direction, piece.len()) {
                    pause_until(passed).await;
                }
                timeout(CUT_LIMIT, self.injector.until_reachable(&self.remote)).await?;
                if piece.is_empty() {
                    break;
                }
                to.write_all(&piece).await?;
                to.flush().await?;
                drop(shares);
                if next.is_none() {
                    next = pieces.recv().await;
                }
            }
            Ok(())
        };
        let carried = tokio::select! { carried = write => carried, never = read => never };
        carried.and(to.shutdown().await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Fault;

    /// A connection to a remote that sends back what it gets.
    fn echo(injector: &Injector, remote: Remote) -> impl AsyncRead + AsyncWrite + Unpin + use<> {
        let (near, far) = tokio::io::duplex(1024);
        let (mut from, mut to) = tokio::io::split(far);
        tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
        wrap(Some(injector), remote, near)
    }

    async fn round_trips_ms(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), count: u8) -> u128 {
        let started = Instant::now();
        for number in 0..count {
            stream.write_u8(number).await.unwrap();
            tokio::task::yield_now().await;
        }
        for number in 0..count {
            assert_eq!(stream.read_u8().await.unwrap(), number);
        }
        started.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_delays_both_ways_without_lowering_the_rate() {
        let injector = Injector::default();
        let mut client = echo(&injector, Remote::Client);
        let mut spared = echo(&injector, Remote::Node("log-2".into()));
        assert_eq!(round_trips_ms(&mut client, 1).await, 0);
        let slow =
            injector.inject(Fault::SlowLink { delay_ms: 70, except: ["log-2".into()].into() });
        assert_eq!(round_trips_ms(&mut client, 100).await, 140);
        assert_eq!(round_trips_ms(&mut spared, 1).await, 0);
        drop(slow);
        assert_eq!(round_trips_ms(&mut client, 1).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_a_capped_link() {
        let injector = Injector::default();
        let [mut first, mut second] = [(); 2].map(|()| echo(&injector, Remote::Client));
        let capped = injector.inject(Fault::CappedLink { kbit_s: 8.try_into().unwrap() });
        assert_eq!(round_trips_ms(&mut first, 1).await, 2);
        let both = tokio::join!(round_trips_ms(&mut first, 100), round_trips_ms(&mut second, 100));
        assert!((200..=400).contains(&both.0.max(both.1)), "{both:?}");
        drop(capped);
        assert_eq!(round_trips_ms(&mut first, 100).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn small_writes_get_their_share_of_a_capped_link_that_another_connection_fills() {
        let injector = Injector::default();
        let [bulk, mut small] = [(); 2].map(|()| echo(&injector, Remote::Client));
        let _capped = injector.inject(Fault::CappedLink { kbit_s: 8_000.try_into().unwrap() });
        let (mut from, mut to) = tokio::io::split(bulk);
        tokio::spawn(async move { to.write_all(&vec![0; WINDOW_BYTES]).await });
        tokio::spawn(async move { tokio::io::copy(&mut from, &mut tokio::io::sink()).await });
        for number in 0..100 {
            tokio::time::sleep(Duration::from_millis(5)).await;
            small.write_u8(number).await.unwrap();
        }
        // A turn of the other connection takes 66 ms.
        timeout(Duration::from_millis(500), small.read_exact(&mut [0; 100]))
            .await
            .unwrap()
            .unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_wait_out_a_short_cut_and_a_long_one_closes_the_connection() {
        let injector = Injector::default();
        let mut peer = echo(&injector, Remote::Node("log-2".into()));
        let cut = injector.inject(Fault::cut(["log-2"]));
        assert_eq!(round_trips_ms(&mut echo(&injector, Remote::Client), 1).await, 0);
        let heal = async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            drop(cut);
        };
        assert_eq!(tokio::join!(round_trips_ms(&mut peer, 3), heal).0, 2_000);

        let _cut = injector.inject(Fault::cut(["log-2"]));
        peer.write_u8(1).await.unwrap();
        assert!(peer.read_u8().await.is_err());
    }
}
