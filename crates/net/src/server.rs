//! The serving end: who is calling, whether they may, and which handler answers.

use std::{collections::HashMap, convert::Infallible, error::Error, sync::Arc, time::Duration};

use futures::{FutureExt, Stream, StreamExt, future::BoxFuture};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use kestrel_faults::{Injector, Remote};
use kestrel_protocol::{Call, Role};
use parking_lot::RwLock;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::Notify,
};
use tokio_rustls::server::TlsStream;
use tokio_util::{io::InspectReader, task::AbortOnDropHandle};
use tonic::{Status, body::Body, server::Grpc};

use crate::{
    CallError, MAX_MESSAGE_BYTES, Net, Replies,
    codec::{Encoded, Messages},
    listen,
    peer::{
        BULK, CONNECTION_WINDOW_BYTES, FRAME_BYTES, GROUP, LAST_RESORT, LEADER, STREAM_WINDOW_BYTES,
    },
    progress::{PingTimer, Progress},
    receipts,
    stripes::{self, Invited},
    threads, tls, versions,
};

/// Calls in progress on one connection. Further ones wait at the caller.
const MAX_CALLS: u32 = 8192;
/// A caller that is silent for twice this long is dropped, with all that was queued for it.
const KEEPALIVE: Duration = Duration::from_secs(15);

/// Who made a call, as its certificate says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    pub name: Arc<str>,
    pub role: Role,
    /// Set by a [`Feed`](crate::Feed) that no other replica would serve. A leader turns a follower
    /// away, with any error, unless this is set. A [`Group`](crate::Group) sets it on a call to
    /// another replica when the leader is out of its reach.
    pub last_resort: bool,
    group: Option<http::HeaderValue>,
    stripe: Option<http::HeaderValue>,
}

impl Caller {
    /// What the caller gave [`Net::set_group`].
    pub fn group(&self) -> Option<&str> {
        self.group.as_ref()?.to_str().ok()
    }
}

/// The one call that a node outside the topology may make. A replica that was given up learns by it
/// that its chain has gone on without it.
const OPEN_PATH: &str = "/raft/Lineage";

type Request = http::Request<Body>;
type Response = http::Response<Body>;

struct Route {
    callers: &'static [Role],
    prolonged: Arc<Notify>,
    serve: Box<dyn Fn(Caller, Request) -> BoxFuture<'static, Response> + Send + Sync>,
}

#[derive(Clone, Default)]
pub(crate) struct Routes(Arc<RwLock<HashMap<&'static str, Arc<Route>>>>);

impl Routes {
    /// To gRPC, a single reply is a stream of one.
    pub fn unary<C, F>(
        &self,
        injector: Option<Injector>,
        handler: impl Fn(Caller, C) -> F + Send + Sync + 'static,
    ) where
        C: Call,
        F: Future<Output = Result<C::Reply, CallError>> + Send + 'static,
    {
        self.streaming(move |caller, request| {
            let (reply, injector) = (handler(caller, request), injector.clone());
            async move {
                let reply = reply.await?;
                if injector.is_some_and(|injector| injector.drops_reply(C::PATH)) {
                    std::future::pending::<()>().await;
                }
                Ok(futures::stream::iter([Encoded::new(&reply)]))
            }
        });
    }

    /// A single request is a stream of one, too.
    pub fn streaming<C, F, S>(&self, handler: impl Fn(Caller, C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = Result<S, CallError>> + Send + 'static,
        S: Stream<Item = Result<Encoded<C::Reply>, CallError>> + Send + 'static,
    {
        let (handler, invited) = (Arc::new(handler), Invited::default());
        self.duplex(move |mut caller: Caller, mut requests: Replies<C>| {
            let (handler, invited) = (handler.clone(), invited.clone());
            async move {
                let request = requests.next().await;
                let request = request.ok_or_else(|| CallError::Invalid("no request".into()))??;
                // Reading on to the end closes the stream; dropping it sooner would reset it.
                requests.next().await;
                let Some(stripe) = caller.stripe.take() else {
                    return Ok(handler(caller, request).await?.left_stream());
                };
                let (name, stripe) = (caller.name.clone(), stripe.to_str().unwrap_or_default());
                Ok(invited
                    .serve(name, stripe, move || handler(caller, request))
                    .await?
                    .right_stream())
            }
        });
    }

    pub fn duplex<C, F, S>(&self, handler: impl Fn(Caller, Replies<C>) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = Result<S, CallError>> + Send + 'static,
        S: Stream<Item = Result<Encoded<C::Reply>, CallError>> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let serve = move |caller: Caller, request| {
            let handler = handler.clone();
            let service = tower::service_fn(move |request: tonic::Request<tonic::Streaming<C>>| {
                let (handler, caller) = (handler.clone(), caller.clone());
                async move {
                    let requests = request.into_inner().map(|request| Ok(request?)).boxed();
                    let replies = handler(caller, requests).await?;
                    Ok::<_, Status>(tonic::Response::new(replies.map(|reply| Ok(reply?.0))))
                }
            });
            let mut grpc =
                Grpc::new(Messages::<C>::default()).max_decoding_message_size(MAX_MESSAGE_BYTES);
            async move { grpc.streaming(service, request).await }.boxed()
        };
        let route =
            Route { callers: C::CALLERS, prolonged: Arc::default(), serve: Box::new(serve) };
        self.0.write().insert(C::PATH, Arc::new(route));
    }

    pub fn prolong_except(&self, except: &str) {
        for (_, route) in self.0.read().iter().filter(|(path, _)| **path != except) {
            route.prolonged.notify_waiters();
        }
    }

    pub fn clear(&self) {
        self.0.write().clear();
    }

    fn find(&self, path: &str, role: Role) -> Result<Arc<Route>, CallError> {
        match self.0.read().get(path) {
            None => Err(CallError::Unavailable(format!("{path} is not served here, or not yet"))),
            Some(route) if route.callers.contains(&role) => Ok(route.clone()),
            Some(_) => Err(CallError::Denied(format!("the role {role} may not call {path}"))),
        }
    }
}

/// Callers with the role in `group` are served on its thread.
pub(crate) async fn serve(net: Net, listener: TcpListener, group: Option<(Role, Handle)>) {
    listen::accept(listener, net.link.credentials.subscribe(), |stream, remote, admitted| {
        let distrusted = tls::until_distrusted(admitted, stream.get_ref().1);
        let connection = serve_connection(net.clone(), stream, group.clone());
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
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let (name, role) = certificate.and_then(tls::subject).ok_or("the certificate has no role")?;
    let is_bulk = stream.get_ref().1.alpn_protocol() == Some(BULK);
    let Some((_, thread)) = group.filter(|(own, _)| *own == role && !is_bulk) else {
        return serve_calls(net, stream, name, role).await;
    };
    threads::adopt(&thread, stream.get_mut().0)?;
    AbortOnDropHandle::new(thread.spawn(serve_calls(net, stream, name, role))).await?
}

async fn serve_calls(
    net: Net,
    stream: TlsStream<TcpStream>,
    name: String,
    role: Role,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let stream = kestrel_faults::wrap(net.injector(), Remote::Node(name.as_str().into()), stream);
    // Taking a node out of the topology shuts it out, though its certificate is still good.
    let mut topology = net.watch_topology();
    let is_member = |topology: &Arc<crate::Topology>| topology.admits(&name, role);
    let admitted = is_member(&topology.borrow());
    if !admitted && role == Role::Operator {
        tracing::warn!(name, "refusing an operator's certificate that the topology does not name");
    }
    let caller =
        Caller { name: name.as_str().into(), role, last_resort: false, group: None, stripe: None };
    let service = hyper::service::service_fn(move |request: http::Request<Incoming>| {
        let request = request.map(Body::new);
        let path = request.uri().path().strip_prefix(versions::PATH_PREFIX).unwrap_or_default();
        let route = match admitted || path == OPEN_PATH {
            true => (net.link.refusals.check(net.name(), &caller.name, request.headers()))
                .and_then(|()| net.routes.find(path, role)),
            false => Err(CallError::Unavailable(format!(
                "{} is not in {}'s topology",
                caller.name,
                net.name()
            ))),
        };
        let caller = Caller {
            last_resort: request.headers().contains_key(LAST_RESORT),
            group: request.headers().get(GROUP).cloned(),
            stripe: request.headers().get(stripes::HEADER).cloned(),
            ..caller.clone()
        };
        let link = net.link.clone();
        async move {
            let mut response = match route {
                Ok(route) => {
                    let serve = |request| (route.serve)(caller, request);
                    receipts::answer(request, &link, &route.prolonged, serve).await
                }
                Err(error) => Status::from(error).into_http(),
            };
            versions::state_ours(response.headers_mut());
            if let Some(leader) = link.leader.lock().clone() {
                response.headers_mut().insert(LEADER, leader);
            }
            Ok::<_, Infallible>(response)
        }
    });
    let heard = Progress::default();
    let timer = PingTimer(heard.clone());
    let stream = InspectReader::new(stream, move |bytes: &[u8]| heard.note(bytes.len()));
    let connection = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
        .timer(timer)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_CALLS)
        .max_pending_accept_reset_streams(MAX_CALLS as usize)
        .keep_alive_interval(KEEPALIVE)
        .keep_alive_timeout(KEEPALIVE)
        .serve_connection(TokioIo::new(stream), service);
    tokio::select! {
        ended = connection => Ok(ended?),
        true = async { topology.wait_for(|now| is_member(now) != admitted).await.is_ok() } => Ok(()),
    }
}
