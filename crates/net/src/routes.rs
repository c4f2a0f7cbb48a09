//! Which handler answers a call, and how its replies are sent.

use std::{collections::HashMap, pin::pin, sync::Arc};

use futures::{FutureExt, Stream, StreamExt, future::BoxFuture};
use kestrel_protocol::{Call, Role};
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::{
    CallError, Caller, Encoded, Replies,
    connection::{Exchange, Kind},
    net::Link,
    receipts::{Arrival, WHOLE},
    stripes::Invited,
};

type Served = Result<(), CallError>;

/// A call that is being served.
pub(crate) struct Incoming {
    exchange: Exchange,
    link: Arc<Link>,
    arrival: Option<Arrival>,
}

impl Incoming {
    pub fn new(exchange: Exchange, link: Arc<Link>) -> Self {
        Self { exchange, link, arrival: None }
    }

    /// Runs the route's handler, or says why there is none.
    pub async fn answer(
        self,
        route: Result<Arc<Route>, CallError>,
        caller: Caller,
        is_large: bool,
    ) {
        let served = async {
            let (route, mut call) = (route?, Self::new(self.exchange.clone(), self.link.clone()));
            if !is_large {
                return (route.serve)(caller, call).await;
            }
            let (arrival, receipts) =
                Arrival::watch(self.link.clone(), &self.exchange, &route.prolonged);
            call.arrival = Some(arrival);
            tokio::select! {
                served = (route.serve)(caller, call) => served,
                () = Box::pin(receipts) => Ok(()),
            }
        };
        if let Err(error) = served.await {
            self.name_leader();
            self.exchange.fail(&error).await;
        }
    }

    fn name_leader(&self) {
        let leader = self.link.leader.lock().clone();
        self.exchange.connection.name_leader(&leader);
    }

    fn requests<C: Call>(&mut self) -> impl Stream<Item = Result<C, CallError>> + Unpin + use<C> {
        let mut arrival = self.arrival.take();
        self.exchange
            .clone()
            .messages(move |bytes| arrival.iter_mut().for_each(|it| it.note(bytes)))
    }

    async fn request<C: Call>(&mut self) -> Result<C, CallError> {
        self.requests().next().await.ok_or_else(|| CallError::Invalid("no request".into()))?
    }

    async fn reply<T>(&self, reply: Encoded<T>) -> Served {
        self.name_leader();
        self.exchange.send(Kind::LastMessage, &reply.0).await
    }

    async fn stream<T>(
        &self,
        replies: impl Stream<Item = Result<Encoded<T>, CallError>>,
    ) -> Served {
        self.name_leader();
        self.exchange.send(Kind::Accepted, &[]).await?;
        let mut replies = pin!(replies);
        while let Some(reply) = replies.next().await {
            self.exchange.send(Kind::Message, &reply?.0).await?;
        }
        self.exchange.send(Kind::End, &[]).await
    }
}

pub(crate) struct Route {
    callers: &'static [Role],
    prolonged: Notify,
    serve: Box<dyn Fn(Caller, Incoming) -> BoxFuture<'static, Served> + Send + Sync>,
}

#[derive(Clone, Default)]
pub(crate) struct Routes(Arc<RwLock<HashMap<&'static str, Arc<Route>>>>);

/// Ends the refusal of a call that has no handler, in every release.
pub const NOT_SERVED: &str = "is not served here, or not yet";

impl Routes {
    pub fn unary<C, F>(&self, handler: impl Fn(Caller, C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = Result<C::Reply, CallError>> + Send + 'static,
    {
        self.add::<C, _, _>(handler, |handler, caller, mut call| async move {
            let (is_large, request) = (call.arrival.is_some(), call.request().await?);
            if is_large {
                call.exchange.send(Kind::Receipt, WHOLE).await?;
            }
            let reply = handler(caller, request).await?;
            if call.link.injector.as_ref().is_some_and(|injector| injector.drops_reply(C::PATH)) {
                return Ok(());
            }
            call.reply(Encoded::new(&reply)?).await
        });
    }

    pub fn streaming<C, F, S>(&self, handler: impl Fn(Caller, C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = Result<S, CallError>> + Send + 'static,
        S: Stream<Item = Result<Encoded<C::Reply>, CallError>> + Send + 'static,
    {
        let shared = (handler, Invited::default());
        self.add::<C, _, _>(shared, |shared, mut caller, mut call| async move {
            let ((handler, invited), request) = (&*shared, call.request().await?);
            let replies = match (caller.stripe.take(), caller.name.clone()) {
                (None, _) => handler(caller, request).await?.boxed(),
                (Some(stripe), name) => {
                    invited.clone().serve(name, stripe, || handler(caller, request)).await?
                }
            };
            drop(shared);
            call.stream(replies).await
        });
    }

    pub fn duplex<C, F, S>(&self, handler: impl Fn(Caller, Replies<C>) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = Result<S, CallError>> + Send + 'static,
        S: Stream<Item = Result<Encoded<C::Reply>, CallError>> + Send + 'static,
    {
        self.add::<C, _, _>(handler, |handler, caller, mut call| async move {
            let replies = handler(caller, call.requests().boxed()).await?;
            call.stream(replies).await
        });
    }

    fn add<C: Call, H: Send + Sync + 'static, F: Future<Output = Served> + Send + 'static>(
        &self,
        handler: H,
        serve: fn(Arc<H>, Caller, Incoming) -> F,
    ) {
        let handler = Arc::new(handler);
        let serve = Box::new(move |caller, call| serve(handler.clone(), caller, call).boxed());
        let route = Route { callers: C::CALLERS, prolonged: Notify::new(), serve };
        self.0.write().insert(C::PATH, Arc::new(route));
    }

    pub fn prolong_except(&self, except: &str) {
        for (_, route) in self.0.read().iter().filter(|(path, _)| **path != except) {
            route.prolonged.notify_waiters();
        }
    }

    pub fn clear(&self) {
        // What the handlers own may take locks as it is dropped.
        let routes = std::mem::take(&mut *self.0.write());
        drop(routes);
    }

    pub fn find(&self, path: &str, role: Role) -> Result<Arc<Route>, CallError> {
        match self.0.read().get(path) {
            None => Err(CallError::Unavailable(format!("{path} {NOT_SERVED}"))),
            Some(route) if route.callers.contains(&role) => Ok(route.clone()),
            Some(_) => Err(CallError::Denied(format!("the role {role} may not call {path}"))),
        }
    }
}
