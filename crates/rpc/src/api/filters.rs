//! Filters that a client polls. They live at this node, and end when left idle.

mod saved;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{U128, keccak256, map::HashMap};
use alloy_rpc_types_eth::Filter;
use kestrel_admission::{Permit, jsonrpc::when_answered};
use kestrel_net::Net;
use kestrel_node::Node;
use kestrel_protocol::Role;
use parking_lot::Mutex;

use self::saved::{Cursor, Folder, Saved};
use super::{Api, Args, Json, Methods, Params, json, logs, watch_bytes};
use crate::{
    error::{Error, Result},
    limits::{FILTER_IDLE_TIME, LOG_RANGE_BLOCKS},
    read::head_check::left_behind,
    shared::Shared,
    watchers::{Interest, Watch},
};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// A poll begins no further old block after this. viem gives up on a call after 10 s.
const POLL_TIME: Duration = Duration::from_secs(2);

pub fn register(methods: &mut Methods) {
    methods.add("eth_newFilter", new_log_filter);
    methods.add("eth_newBlockFilter", |api, _| async move {
        api.install(Source::Blocks, api.shared.head_number() + 1)
    });
    methods.add("eth_newPendingTransactionFilter", |api, _| async move {
        api.filters.expire();
        let watch = api.shared.watchers.watch(Interest::arrivals())?;
        api.install(Source::Transactions(watch.into()), 0)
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
        let polled = api.filters.get(&params)?;
        api.work(move |shared: &Shared| match &polled.source {
            Source::Logs(filter) => logs::search_all(shared, filter),
            _ => Err(Error::param("filterId", "it is not a log filter")),
        })
        .await
    });
}

/// A filter's ID ends with this many random bits, so that no other client can guess it.
const RANDOM_BITS: usize = 96;

/// What the IDs of a node's filters start with.
fn id_prefix(node: &str) -> U128 {
    (U128::from_be_slice(&keccak256(node)[..16]) | U128::ONE << 127) >> RANDOM_BITS
}

pub struct Filters {
    net: Net,
    /// `None` on a system that has no place for one.
    folder: Option<Folder>,
    installed: Mutex<HashMap<U128, Installed>>,
    expired_at: Mutex<Option<Instant>>,
}

struct Installed {
    filter: Arc<Polled>,
    polled_at: Instant,
    _room: Permit,
}

struct Polled {
    source: Source,
    cursor: Mutex<Cursor>,
    /// A poll has this until its request is answered or given up.
    turn: Arc<tokio::sync::Mutex<()>>,
}

enum Source {
    Logs(Box<Filter>),
    Blocks,
    Transactions(Mutex<Watch>),
}

impl Api {
    fn install(&self, source: Source, next: u64) -> Result<U128> {
        self.filters.expire();
        let (room, id) = (self.room_to_watch(source.terms())?, self.filters.new_id());
        let save = |logs| {
            let saved =
                self.filters.folder.as_ref()?.save(id, self.shared.data.recovery(), logs, next);
            saved.inspect_err(|error| tracing::debug!(%error, "cannot save a filter")).ok()
        };
        let cursor = match &source {
            Source::Logs(filter) => save(Some(filter)),
            Source::Blocks => save(None),
            // Pending transactions are no history, so a filter of them ends with the process.
            Source::Transactions(_) => None,
        };
        self.filters.insert(id, source, cursor.unwrap_or(Cursor::unsaved(next)), room);
        Ok(id)
    }

    /// Installs the filters that an earlier run saved, which fitted the node then.
    pub(super) fn load_filters(&self) {
        for Saved { id, recovery, logs, mut cursor } in
            self.filters.folder.iter().flat_map(Folder::load)
        {
            let source = logs.map_or(Source::Blocks, |filter| Source::Logs(filter.into()));
            let (name, bytes) = (keccak256(id.as_le_slice()).0, watch_bytes(source.terms()));
            match self.subscriptions.try_take_unowned(name, bytes) {
                Ok(room) if recovery == self.shared.data.recovery() => {
                    self.filters.insert(id, source, cursor, room);
                }
                _ => cursor.delete_file(),
            }
        }
    }
}

impl Filters {
    pub fn new(node: &Node) -> Self {
        let folder = Folder::open(node)
            .inspect_err(|error| tracing::warn!(%error, "no filter will outlast a restart"));
        Self {
            net: node.net.clone(),
            folder: folder.ok(),
            installed: Mutex::default(),
            expired_at: Mutex::default(),
        }
    }

    fn new_id(&self) -> U128 {
        id_prefix(self.net.name()) << RANDOM_BITS
            | U128::from(rand::random::<u128>() >> (128 - RANDOM_BITS))
    }

    /// viem gives up a filter that is gone, which it must not do when a balancer has only sent one
    /// poll to another node.
    fn missing(&self, id: U128) -> Error {
        let topology = self.net.topology();
        let mut others = topology.of_role(Role::Rpc).filter(|node| node.name != self.net.name());
        match others.any(|node| id_prefix(&node.name) == id >> RANDOM_BITS) {
            true => Error::NotFound("this filter lives at another rpc node, so it was".into()),
            false => Error::NoFilter,
        }
    }

    fn insert(&self, id: U128, source: Source, cursor: Cursor, _room: Permit) {
        let filter = Arc::new(Polled { source, cursor: cursor.into(), turn: Arc::default() });
        self.installed.lock().insert(id, Installed { filter, polled_at: Instant::now(), _room });
    }

    /// Looks at them all, so it does that only once in a while.
    fn expire(&self) {
        let now = Instant::now();
        let mut expired_at = self.expired_at.lock();
        if expired_at.is_none_or(|at| now - at > EXPIRY_INTERVAL) {
            *expired_at = Some(now);
            let mut installed = self.installed.lock();
            let idle = installed.extract_if(|_, it| now - it.polled_at >= FILTER_IDLE_TIME);
            let idle = Vec::from_iter(idle.map(|(_, filter)| filter));
            if !idle.is_empty() {
                tokio::task::spawn_blocking(|| idle.into_iter().for_each(Installed::discard));
            }
        }
    }

    /// Returns whether it was installed.
    fn remove(&self, params: &Params) -> Result<bool> {
        let id: U128 = Args::new(params).required("filterId")?;
        let removed = self.installed.lock().remove(&id);
        Ok(removed.map(Installed::discard).is_some())
    }

    fn get(&self, params: &Params) -> Result<Arc<Polled>> {
        let id: U128 = Args::new(params).required("filterId")?;
        let mut filters = self.installed.lock();
        let Some(installed) = filters.get_mut(&id) else {
            drop(filters);
            return Err(self.missing(id));
        };
        installed.polled_at = Instant::now();
        Ok(installed.filter.clone())
    }
}

impl Installed {
    fn discard(self) {
        self.filter.cursor.lock().delete_file();
    }
}

async fn new_log_filter(api: Arc<Api>, params: Params) -> Result<U128> {
    let filter = logs::bounded(Args::new(&params).required("filter")?)?;
    let next = *logs::followed(&filter, api.shared.head_number())?.start();
    api.install(Source::Logs(Box::new(filter)), next)
}

/// Stock clients give up on a slow request, and ask again unseen. So a poll is kept short, and the
/// cursor moves only as the reply leaves, with nothing left to wait for.
async fn poll(api: Arc<Api>, params: Params) -> Result<Json> {
    let filter = api.filters.get(&params)?;
    // The other poll has the changes. It may be of this batch, so this one cannot wait for it.
    let Ok(turn) = filter.turn.clone().try_lock_owned() else { return json(&[(); 0]) };
    api.head_check.wait().await;
    if api.shared.has_missed_recovery() {
        return Err(left_behind());
    }
    let (polled, from) = (filter.clone(), filter.cursor.lock().next());
    let (changes, next) =
        api.shared.work(move |shared: &Shared| polled.source.changes(shared, from)).await?;
    when_answered(move || {
        filter.cursor.lock().move_to(next);
        drop(turn);
    });
    Ok(changes)
}

impl Source {
    fn terms(&self) -> usize {
        if let Self::Logs(filter) = self { logs::terms(filter).sum() } else { 0 }
    }

    /// What is new from block `next` on, and the first block left out. Whatever does not fit one
    /// reply, or takes too long, waits for the next.
    fn changes(&self, shared: &Shared, next: u64) -> Result<(Json, u64)> {
        let view = shared.view();
        let (head, deadline) = (view.head_number(), Instant::now() + POLL_TIME);
        // A client that keeps up always gets as far as the head.
        let has_time_for =
            |number| number == next || number >= view.oldest_number() || Instant::now() < deadline;
        match self {
            Self::Logs(filter) => {
                let to = head.min(*logs::followed(filter, head)?.end());
                let (found, after) = logs::search(shared, &view, filter, next..=to, has_time_for)?;
                Ok((json(&found)?, after))
            }
            Self::Blocks => {
                let numbers = (next..=head).take(LOG_RANGE_BLOCKS as usize);
                let numbers = numbers.take_while(|number| has_time_for(*number));
                let hash = |number| Ok(shared.finalized(&view, number)?.id().hash);
                let hashes = numbers.map(hash).collect::<Result<Vec<_>>>()?;
                Ok((json(&hashes)?, next + hashes.len() as u64))
            }
            Self::Transactions(watch) => {
                let changes = watch.lock().drain().ok_or(Error::NoFilter)?;
                let arrivals = changes.iter().filter(|it| it.is_arrival());
                Ok((json(&Vec::from_iter(arrivals.map(|change| change.hash)))?, next))
            }
        }
    }
}
