//! Binding a port and accepting its connections.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use crate::SetupError;

/// Open connections on one port. Further ones wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 16_384;
const BACKLOG: u32 = 4096;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// `key` is the config key that set the address, for the error.
pub fn bind(address: SocketAddr, key: &'static str) -> Result<TcpListener, SetupError> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().map_err(|cause| match cause.kind() {
        io::ErrorKind::AddrInUse => SetupError::PortTaken { address, key },
        _ => SetupError::Listen { address, key, cause },
    })
}

/// Serves each connection in its own task, for ever.
pub async fn accept<F>(listener: TcpListener, serve: impl Fn(TcpStream, SocketAddr) -> F) -> !
where
    F: Future<Output: Send> + Send + 'static,
{
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let slot = slots.clone().acquire_owned().await;
        match listener.accept().await {
            Ok((stream, remote)) => {
                // This fails only on a socket that is already dead, which serving it will find.
                let _ = stream.set_nodelay(true);
                let connection = serve(stream, remote);
                tokio::spawn(async move {
                    connection.await;
                    drop(slot);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

pub async fn handshake<S>(tls: &TlsAcceptor, stream: S) -> io::Result<TlsStream<S>>
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await?
}
