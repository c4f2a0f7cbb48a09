//! Binding a port and accepting its connections.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    sync::Arc,
    time::Duration,
};

use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    task::{self, AbortHandle, JoinSet},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use crate::{SetupError, tls::Admitted};

/// Connections on one port that have shown a certificate. Further ones are closed.
const MAX_CONNECTIONS: usize = 16_384;
/// Those that have yet to show one get this share of the process's descriptors, within these bounds.
const DESCRIPTORS_PER_HANDSHAKE: u64 = 8;
const FEWEST_HANDSHAKES: u64 = 16;
const MOST_HANDSHAKES: u64 = 4_096;
const BACKLOG: u32 = 4096;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// `key` is the config key that set the address, for the error.
pub fn bind(address: SocketAddr, key: &'static str) -> Result<TcpListener, SetupError> {
    Bound::new(address, key)?.listen()
}

/// A port that is known to be usable, and refuses connections until it listens.
pub struct Bound {
    socket: TcpSocket,
    address: SocketAddr,
    key: &'static str,
}

impl Bound {
    pub fn new(address: SocketAddr, key: &'static str) -> Result<Self, SetupError> {
        let bind = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.set_keepalive(true)?;
            socket.bind(address).map(|()| Self { socket, address, key })
        };
        bind().map_err(|cause| port_error(address, key, cause))
    }

    pub fn listen(self) -> Result<TcpListener, SetupError> {
        self.socket.listen(BACKLOG).map_err(|cause| port_error(self.address, self.key, cause))
    }

    /// Gives two listeners of the one socket, which refuses connections once both are dropped.
    pub fn listen_twice(self) -> Result<[TcpListener; 2], SetupError> {
        let listen = || {
            let first = self.socket.listen(BACKLOG)?;
            let second = TcpListener::from_std(first.as_fd().try_clone_to_owned()?.into())?;
            Ok([first, second])
        };
        listen().map_err(|cause| port_error(self.address, self.key, cause))
    }
}

fn port_error(address: SocketAddr, key: &'static str, cause: io::Error) -> SetupError {
    match cause.kind() {
        io::ErrorKind::AddrInUse => SetupError::PortTaken { address, key },
        _ => SetupError::Listen { address, key, cause },
    }
}

/// Serves each connection that passes the handshake in its own task, for ever.
pub(crate) async fn accept<F>(
    listener: TcpListener,
    mut credentials: Admitted,
    serve: impl Fn(TlsStream<TcpStream>, SocketAddr, Admitted) -> F,
) -> !
where
    F: Future<Output: Send> + Send + 'static,
{
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let (mut handshakes, mut strangers) = (JoinSet::new(), Strangers::default());
    loop {
        let limit = handshake_limit();
        tokio::select! {
                    biased;
                    Some(ended) = handshakes.join_next_with_id() => {
                        // One that was dropped to make room has been forgotten already.
                        let Ok((task, (shaken, remote, admitted))) = ended else { continue };
                        strangers.forget(remote, task);
                        match (shaken, slots.clone().try_acquire_owned()) {
                            (Ok(stream), Ok(slot)) => {
                                let connection = serve(stream, remote, admitted);
                                tokio::spawn(async move {
                                    connection.await;
                                    drop(slot);
                                });
                            }
                            (Ok(_), Err(_)) => tracing::warn!(%remote, "too many nodes are connected"),
                            (Err(error), _) => tracing::debug!(%remote, %error, "a handshake failed"),
                        }
                    }
                    // A handshake that is dropped has its descriptor until it is joined.
                    accepted = listener.accept(), if handshakes.len() <= limit => match accepted {
                        Ok((stream, remote)) => {
                            // This fails only on a socket that is already dead, which the handshake will find.
                            let (_, tls) = (stream.set_nodelay(true), credentials.borrow_and_update().acceptor.clone());
        let admitted = credentials.clone();
                            let shaking = async move { (handshake(&tls, stream).await, remote, admitted) };
                            strangers.add(remote, handshakes.spawn(shaking));
                            if handshakes.len() > limit {
                                strangers.drop_one();
                            }
                        }
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept a connection");
                            tokio::time::sleep(Duration::from_millis(100)).await;
                        }
                    },
                }
    }
}

/// The descriptor limit can change while the process runs.
fn handshake_limit() -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptors / DESCRIPTORS_PER_HANDSHAKE).clamp(FEWEST_HANDSHAKES, MOST_HANDSHAKES) as usize
}

/// Each address's handshakes in progress, the oldest first. No list is empty.
#[derive(Default)]
struct Strangers(HashMap<IpAddr, VecDeque<AbortHandle>>);

impl Strangers {
    fn add(&mut self, remote: SocketAddr, handshake: AbortHandle) {
        self.0.entry(remote.ip()).or_default().push_back(handshake);
    }

    fn forget(&mut self, remote: SocketAddr, task: task::Id) {
        if let Entry::Occupied(mut list) = self.0.entry(remote.ip()) {
            list.get_mut().retain(|handshake| handshake.id() != task);
            if list.get().is_empty() {
                list.remove();
            }
        }
    }

    /// Ends the oldest handshake of the address that has most.
    fn drop_one(&mut self) {
        let Some((&address, list)) = self.0.iter_mut().max_by_key(|(_, list)| list.len()) else {
            return;
        };
        list.pop_front().inspect(AbortHandle::abort);
        if list.is_empty() {
            self.0.remove(&address);
        }
    }
}

pub async fn handshake<S>(tls: &TlsAcceptor, stream: S) -> io::Result<TlsStream<S>>
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await?
}
