//! Filters that a client polls. They live in this node's memory and end when left idle.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{U128, map::HashMap};
use alloy_rpc_types_eth::Filter;
use kestrel_admission::Permit;
use parking_lot::Mutex;

use super::{Api, Args, Json, Methods, Params, json, logs};
use crate::{
    error::{Error, Result},
    limits::{FILTER_IDLE_TIME, LOG_RANGE_BLOCKS},
    shared::Shared,
    watchers::{Interest, Watch},
};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

pub fn register(methods: &mut Methods) {
    methods.add("eth_newFilter", new_log_filter);
    methods.add("eth_newBlockFilter", |api, _| async move {
        api.install(Cursor::Blocks { next: api.shared.head_number() + 1 })
    });
    methods.add("eth_newPendingTransactionFilter", |api, _| async move {
        api.filters.expire();
        api.install(Cursor::Transactions(api.shared.watchers.watch(Interest::arrivals())?))
    });
    methods.add_unchecked("eth_uninstallFilter", |api, params| async move {
        api.filters.remove(&params)
    });
    methods.add_unchecked("eth_getFilterChanges", poll);
    let api = methods.api.clone();
    methods.table.if_withheld("eth_getFilterChanges", move |params| {
        // The client never sees these changes, so no later poll may seem to follow on from them.
        api.filters.remove(params).ok();
    });
    methods.add("eth_getFilterLogs", |api, params| async move {
        let cursor = api.filters.get(&params)?;
        api.work(move |shared: &Shared| match &*cursor.lock() {
            Cursor::Logs { filter, .. } => logs::search_all(shared, filter),
            _ => Err(Error::param("filterId", "it is not a log filter")),
        })
        .await
    });
}

/// An ID that another client cannot guess.
fn random_id() -> U128 {
    U128::from(rand::random::<u128>() | 1 << 127)
}

#[derive(Default)]
pub struct Filters {
    installed: Mutex<HashMap<U128, Installed>>,
    expired_at: Mutex<Option<Instant>>,
}

struct Installed {
    cursor: Arc<Mutex<Cursor>>,
    polled_at: Instant,
    _room: Permit,
}

enum Cursor {
    Logs { filter: Box<Filter>, next: u64 },
    Blocks { next: u64 },
    Transactions(Watch),
}

impl Api {
    fn install(&self, cursor: Cursor) -> Result<U128> {
        self.filters.expire();
        let _room = self.room_to_watch(match &cursor {
            Cursor::Logs { filter, .. } => logs::terms(filter).sum(),
            _ => 0,
        })?;
        let (id, cursor) = (random_id(), Arc::new(Mutex::new(cursor)));
        self.filters
            .installed
            .lock()
            .insert(id, Installed { cursor, polled_at: Instant::now(), _room });
        Ok(id)
    }
}

impl Filters {
    /// Looks at them all, so it does that only once in a while.
    fn expire(&self) {
        let now = Instant::now();
        let mut expired_at = self.expired_at.lock();
        if expired_at.is_none_or(|at| now - at > EXPIRY_INTERVAL) {
            *expired_at = Some(now);
            self.installed.lock().retain(|_, filter| now - filter.polled_at < FILTER_IDLE_TIME);
        }
    }

    /// Returns whether it was installed.
    fn remove(&self, params: &Params) -> Result<bool> {
        let id: U128 = Args::new(params).required("filterId")?;
        Ok(self.installed.lock().remove(&id).is_some())
    }

    fn get(&self, params: &Params) -> Result<Arc<Mutex<Cursor>>> {
        let id: U128 = Args::new(params).required("filterId")?;
        let mut filters = self.installed.lock();
        let filter = filters.get_mut(&id).ok_or_else(not_found)?;
        filter.polled_at = Instant::now();
        Ok(filter.cursor.clone())
    }
}

/// Clients know this wording, and install the filter again.
fn not_found() -> Error {
    Error::NotFound("filter".into())
}

async fn new_log_filter(api: Arc<Api>, params: Params) -> Result<U128> {
    let filter = logs::bounded(Args::new(&params).required("filter")?)?;
    if filter.get_block_hash().is_some() {
        return Err(Error::param("blockHash", "a filter follows new blocks; use eth_getLogs"));
    }
    let next = filter.get_from_block().unwrap_or(0).max(api.shared.head_number() + 1);
    api.install(Cursor::Logs { filter: Box::new(filter), next })
}

async fn poll(api: Arc<Api>, params: Params) -> Result<Json> {
    let cursor = api.filters.get(&params)?;
    api.head_check.wait().await;
    api.work(move |shared: &Shared| cursor.lock().advance(shared)).await
}

impl Cursor {
    /// What is new since the last poll. Whatever does not fit one reply waits for the next.
    fn advance(&mut self, shared: &Shared) -> Result<Json> {
        let view = shared.view();
        let head = view.head_number();
        match self {
            Self::Logs { filter, next } => {
                let to = filter.block_option.get_to_block().and_then(BlockNumberOrTag::as_number);
                let (found, after) =
                    logs::search(shared, &view, filter, *next..=to.unwrap_or(head).min(head))?;
                *next = after;
                json(&found)
            }
            Self::Blocks { next } => {
                let numbers = (*next..=head).take(LOG_RANGE_BLOCKS as usize);
                let hash = |number| Ok(shared.finalized(&view, number)?.id().hash);
                let hashes = numbers.map(hash).collect::<Result<Vec<_>>>()?;
                *next += hashes.len() as u64;
                json(&hashes)
            }
            Self::Transactions(watch) => {
                let changes = watch.drain().ok_or_else(not_found)?;
                json(
                    &changes
                        .iter()
                        .filter(|it| it.is_arrival())
                        .map(|change| change.hash)
                        .collect::<Vec<_>>(),
                )
            }
        }
    }
}
