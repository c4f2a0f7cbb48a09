//! The serving end: who is calling, and whether they may.

use std::{error::Error, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use kestrel_faults::Remote;
use kestrel_protocol::Role;
use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
};
use tokio_rustls::server::TlsStream;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    CallError, Net,
    connection::{Connection, End, Exchange, Intake, Keepalive},
    listen,
    peer::BULK,
    routes::Incoming,
    stripes::StripeId,
    threads, tls,
};

/// What opens a call, as postcard. A later release may put more after it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Head<'a> {
    pub path: &'a str,
    /// The caller wants [receipts](crate::receipts).
    pub is_large: bool,
    pub last_resort: bool,
    pub group: Option<&'a str>,
    pub stripe: Option<StripeId>,
}

/// Who made a call, as its certificate says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    pub name: Arc<str>,
    pub role: Role,
    /// Set by a [`Feed`](crate::Feed) that no other replica would serve. A leader turns a follower
    /// away, with any error, unless this is set. A [`Group`](crate::Group) sets it on a call to
    /// another replica when the leader is out of its reach.
    pub last_resort: bool,
    group: Option<Arc<str>>,
    pub(crate) stripe: Option<StripeId>,
}

impl Caller {
    /// What the caller gave [`Net::set_group`].
    pub fn group(&self) -> Option<&str> {
        self.group.as_deref()
    }
}

/// The one call that a node outside the topology may make. A replica that was given up learns by it
/// that its chain has gone on without it.
const OPEN_PATH: &str = "/raft/Lineage";

/// By the name in each caller's certificate.
type Intakes = Arc<parking_lot::Mutex<std::collections::BTreeMap<String, Intake>>>;

/// Callers with the role in `group` are served on its thread.
pub(crate) async fn serve(net: Net, listener: TcpListener, group: Option<(Role, Handle)>) {
    let intakes = Intakes::default();
    listen::accept(listener, net.link.credentials.subscribe(), |stream, remote, admitted| {
        let distrusted = tls::until_distrusted(admitted, stream.get_ref().1);
        let connection = serve_connection(net.clone(), stream, group.clone(), intakes.clone());
        net.link.closed.clone().run_until_cancelled_owned(async move {
            tokio::select! {
                ended = connection => if let Err(error) = ended {
                    tracing::debug!(%remote, %error, "connection ended");
                },
                () = distrusted => {}
            }
        })
    })
    .await
}

async fn serve_connection(
    net: Net,
    mut stream: TlsStream<TcpStream>,
    group: Option<(Role, Handle)>,
    intakes: Intakes,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let (name, role) = certificate.and_then(tls::subject).ok_or("the certificate has no role")?;
    let intake = intakes.lock().entry(name.clone()).or_default().clone();
    let is_bulk = stream.get_ref().1.alpn_protocol() == Some(BULK);
    let Some((_, thread)) = group.filter(|(own, _)| *own == role && !is_bulk) else {
        return serve_calls(net, stream, name, role, intake).await;
    };
    threads::adopt(&thread, stream.get_mut().0)?;
    AbortOnDropHandle::new(thread.spawn(serve_calls(net, stream, name, role, intake))).await?
}

async fn serve_calls(
    net: Net,
    stream: TlsStream<TcpStream>,
    name: String,
    role: Role,
    intake: Intake,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let stream = kestrel_faults::wrap(net.injector(), Remote::Node(name.as_str().into()), stream);
    // Taking a node out of the topology shuts it out, though its certificate is still good.
    let mut topology = net.watch_topology();
    let is_member = |topology: &Arc<crate::Topology>| topology.admits(&name, role);
    let admitted = is_member(&topology.borrow());
    if !admitted && role == Role::Operator {
        tracing::warn!(name, "refusing an operator's certificate that the topology does not name");
    }
    let callee = Callee { net, name: name.as_str().into(), role, admitted };
    tokio::select! {
        error = Connection::with_intake(Some(intake)).drive(stream, callee) => Err(error.into()),
        true = async { topology.wait_for(|now| is_member(now) != admitted).await.is_ok() } => Ok(()),
    }
}

/// This node's end of a connection from the node with this name and role.
struct Callee {
    net: Net,
    name: Arc<str>,
    role: Role,
    admitted: bool,
}

impl End for Callee {
    /// A caller that has gone is dropped, with all that was queued for it.
    const KEEPALIVE: Keepalive =
        Keepalive { before_ping_s: 15, after_ping_s: 15, while_idle: true };

    fn greet(&self, hello: Option<&[u8]>) -> Result<(), CallError> {
        self.net.link.refusals.check(self.net.name(), &self.name, hello)
    }

    fn serve(&self, head: &[u8], exchange: Exchange) -> Option<BoxFuture<'static, ()>> {
        let Head { path, is_large, last_resort, group, stripe } =
            postcard::from_bytes(head).ok()?;
        let (net, name, role) = (&self.net, self.name.clone(), self.role);
        let route = match self.admitted || path == OPEN_PATH {
            true => net.routes.find(path, role),
            false => {
                Err(CallError::Unavailable(format!("{name} is not in {}'s topology", net.name())))
            }
        };
        let caller = Caller { name, role, last_resort, group: group.map(Into::into), stripe };
        Some(Incoming::new(exchange, net.link.clone()).answer(route, caller, is_large).boxed())
    }
}
