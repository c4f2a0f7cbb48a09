//! Spreads a fast feed over several connections, since one cannot carry the full rate between machines.
//!
//! A feed starts as one stream. When its source has much to send, it invites the follower to open
//! *stripes*: further streams, each on a connection of its own. Large items then take turns on those,
//! and the first stream says which stripe has the next item. So the order is kept, and a feed that is
//! not fast costs what it always did.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream, stream::BoxStream};
use kestrel_protocol::{Call, Role};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::mpsc, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use crate::{CallError, Encoded, Peer, Progress, Replies, codec, progress::Wait};

const STRIPES: u8 = 4;
/// A feed is fast once it has sent this much within a second, which is half of what the slowest
/// connection between machines was seen to carry.
const FAST_BYTES: usize = 16 << 20;
const LEAST_STRIPED_BYTES: usize = 32 << 10;
const OPEN_LIMIT: Duration = Duration::from_secs(5);

/// Which of a feed's streams a call is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StripeId {
    /// The follower draws it at random.
    feed: u64,
    /// `None` for the first stream.
    number: Option<u8>,
}

/// What a feed's first stream carries. `T` is a struct with named fields.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Framing")]
enum Item<T> {
    Here(T),
    OnStripe(u8),
    Invitation,
}

/// The call `C` with those items as its replies. Only its type is used.
#[derive(Clone, Serialize, Deserialize)]
struct Striped<C>(C);

impl<C: Call> Call for Striped<C> {
    type Reply = Item<C::Reply>;
    const PATH: &'static str = C::PATH;
    const CALLERS: &'static [Role] = C::CALLERS;
}

fn broken() -> CallError {
    CallError::Unavailable("a stripe of the feed has broken off".into())
}

enum Stripe<T> {
    Opening(AbortOnDropHandle<Result<Replies<T>, CallError>>),
    Open(Replies<T>),
}

impl<T> Stripe<T> {
    async fn next(&mut self) -> Result<T, CallError> {
        loop {
            match self {
                Self::Opening(opening) => *self = Self::Open(opening.await.map_err(|_| broken())??),
                Self::Open(items) => return items.next().await.ok_or_else(broken)?,
            }
        }
    }
}

/// As [`Peer::download`], for a feed. Whatever arrives on any stripe is noted in `progress`.
pub(crate) async fn open<C: Call>(
    peer: Peer,
    request: Bytes,
    limit: Duration,
    progress: Progress,
) -> Result<Replies<C::Reply>, CallError> {
    let feed = rand::random();
    let first = peer.for_feeds().with_stripe(StripeId { feed, number: None });
    let wait = Wait::new(limit, &progress);
    let items = first.open::<Striped<C>>(request.clone(), wait, Some(limit)).await?;
    let open_stripe = move |number| {
        let stripe = StripeId { feed, number: Some(number) };
        let (peer, request) = (peer.for_bulk().with_stripe(stripe), request.clone());
        let wait = Wait::new(OPEN_LIMIT, &progress);
        let open = async move { peer.open::<C>(request, wait, Some(limit)).await };
        Stripe::Opening(AbortOnDropHandle::new(tokio::spawn(open)))
    };
    let state = (items, Vec::<Stripe<C::Reply>>::new(), open_stripe);
    let replies = stream::try_unfold(state, |(mut items, mut stripes, open_stripe)| async move {
        let reply = loop {
            match items.try_next().await? {
                None => return Ok(None),
                Some(Item::Here(reply)) => break reply,
                Some(Item::OnStripe(number)) => {
                    break stripes.get_mut(usize::from(number)).ok_or_else(broken)?.next().await?;
                }
                // A relay may lie, so this must be no way to hold the follower's thread.
                Some(Item::Invitation) if !stripes.is_empty() => return Err(broken()),
                Some(Item::Invitation) => stripes = (0..STRIPES).map(&open_stripe).collect(),
            }
        };
        Ok(Some((reply, (items, stripes, open_stripe))))
    });
    Ok(replies.boxed())
}

type Items<T> = BoxStream<'static, Result<Encoded<T>, CallError>>;
/// The follower's name, and its ID for the feed.
type Key = (Arc<str>, u64);
type Outlets = Vec<(u8, mpsc::Sender<Bytes>)>;

/// The source's side: the stripes that each invited follower has opened so far.
#[derive(Clone, Default)]
pub(crate) struct Invited(Arc<Mutex<HashMap<Key, Outlets>>>);

impl Invited {
    /// Serves one of a feed's streams. Only the first calls for its `replies`.
    pub async fn serve<T: Serialize + 'static, S, F>(
        self,
        follower: Arc<str>,
        StripeId { feed, number }: StripeId,
        replies: impl FnOnce() -> F,
    ) -> Result<Items<T>, CallError>
    where
        F: Future<Output = Result<S, CallError>>,
        S: Stream<Item = Result<Encoded<T>, CallError>> + Send + 'static,
    {
        let key = (follower, feed);
        let Some(number) = number else {
            let (since, bytes, turn) = (Instant::now(), Some(0), 0);
            return Ok(Spreader { invited: self, key, since, bytes, turn }
                .spread(replies().await?.boxed()));
        };
        let (outlet, mut items) = mpsc::channel(1);
        let mut invited = self.0.lock();
        let outlets = invited.get_mut(&key).filter(|outlets| outlets.len() < STRIPES.into());
        outlets.ok_or_else(broken)?.push((number, outlet));
        let items = stream::poll_fn(move |cx| items.poll_recv(cx));
        Ok(items.map(|item| Ok(Encoded::from_bytes(item))).boxed())
    }
}

struct Spreader {
    invited: Invited,
    key: Key,
    /// What has been sent since then, until the follower is invited.
    since: Instant,
    bytes: Option<usize>,
    turn: usize,
}

impl Drop for Spreader {
    fn drop(&mut self) {
        self.invited.0.lock().remove(&self.key);
    }
}

impl Spreader {
    fn spread<T: Serialize + 'static>(self, replies: Items<T>) -> Items<T> {
        let items = stream::try_unfold((self, replies), |(mut this, mut replies)| async move {
            let item = match this.invites() {
                true => codec::encode(&Item::<()>::Invitation)?,
                false => match replies.try_next().await? {
                    Some(reply) => this.send(reply.0).await?,
                    None => return Ok(None),
                },
            };
            Ok(Some((Encoded::from_bytes(item), (this, replies))))
        });
        items.boxed()
    }

    fn invites(&mut self) -> bool {
        let is_due = self.bytes.take_if(|bytes| *bytes >= FAST_BYTES).is_some();
        if is_due {
            self.invited.0.lock().insert(self.key.clone(), Outlets::new());
        }
        is_due
    }

    /// Returns what the first stream carries for `reply`.
    async fn send(&mut self, reply: Bytes) -> Result<Bytes, CallError> {
        if let Some(bytes) = &mut self.bytes {
            if self.since.elapsed() > Duration::from_secs(1) {
                (self.since, *bytes) = (Instant::now(), 0);
            }
            *bytes += reply.len();
        } else if reply.len() >= LEAST_STRIPED_BYTES
            && let Some((number, outlet)) = self.next_outlet()
        {
            outlet.send(reply).await.map_err(|_| broken())?;
            metrics::counter!("kestrel_net_striped_items_total").increment(1);
            return codec::encode(&Item::<()>::OnStripe(number));
        }
        Ok([codec::encode(&Item::Here(()))?, reply].concat().into())
    }

    fn next_outlet(&mut self) -> Option<(u8, mpsc::Sender<Bytes>)> {
        self.turn += 1;
        let invited = self.invited.0.lock();
        let outlets = invited.get(&self.key)?;
        Some(outlets[self.turn.checked_rem(outlets.len())?].clone())
    }
}
