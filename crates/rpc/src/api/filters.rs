//! Filters that a client polls. They live at this node, and end when left idle.

mod saved;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{U128, keccak256, map::HashMap};
use alloy_rpc_types_eth::Filter;
use kestrel_admission::Permit;
use kestrel_net::Net;
use kestrel_protocol::Role;
use parking_lot::Mutex;

use self::saved::{Mark, Saved, Syncer};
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
        api.install(Cursor::Blocks { next: api.shared.head_number() + 1 }).await
    });
    methods.add("eth_newPendingTransactionFilter", |api, _| async move {
        api.filters.expire();
        api.install(Cursor::Transactions(api.shared.watchers.watch(Interest::arrivals())?)).await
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
        let state = api.filters.get(&params)?;
        api.work(move |shared: &Shared| match &state.lock().cursor {
            Cursor::Logs { filter, .. } => logs::search_all(shared, filter),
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
    folder: PathBuf,
    syncer: Syncer,
    installed: Mutex<HashMap<U128, Installed>>,
    expired_at: Mutex<Option<Instant>>,
}

struct Installed {
    state: Arc<Mutex<State>>,
    polled_at: Instant,
    _room: Permit,
}

struct State {
    cursor: Cursor,
    /// Pending transactions are no history, so a filter of them ends with the process.
    saved: Option<Saved>,
}

enum Cursor {
    Logs { filter: Box<Filter>, next: u64 },
    Blocks { next: u64 },
    Transactions(Watch),
}

impl Api {
    async fn install(&self, cursor: Cursor) -> Result<U128> {
        self.filters.expire();
        let room = self.room_to_watch(cursor.terms())?;
        let (id, folder, shared) =
            (self.filters.new_id(), self.filters.folder.clone(), self.shared.clone());
        let state = Arc::new(Mutex::new(State { cursor, saved: None }));
        // It is listed first, so that its file expires even if the client hangs up.
        self.filters.insert(id, state.clone(), room);
        let save = move || {
            let State { cursor, saved } = &mut *state.lock();
            let logs =
                if let Cursor::Logs { filter, .. } = &*cursor { Some(&**filter) } else { None };
            let created = cursor.mark(&shared).map(|mark| Saved::create(&folder, id, mark, logs));
            *saved = created.transpose().map_err(cannot_save)?;
            Ok(saved.as_ref().map(Saved::file))
        };
        if let Some(file) = self.shared.workers.run(save).await? {
            self.filters.syncer.sync(Some(file)).await.map_err(cannot_save)?;
        }
        Ok(id)
    }

    /// Installs the filters that an earlier run saved, as far as they fit one client's share.
    pub(super) fn load_filters(&self) {
        for (saved, logs) in Saved::load(&self.filters.folder) {
            let (id, Mark { next, recovery }) = (saved.id, saved.mark);
            let cursor = match logs {
                Some(filter) => Cursor::Logs { filter: filter.into(), next },
                None => Cursor::Blocks { next },
            };
            match self.room_to_watch(cursor.terms()) {
                Ok(room) if recovery == self.shared.data.recovery() => {
                    let state = State { cursor, saved: Some(saved) };
                    self.filters.insert(id, Arc::new(state.into()), room);
                }
                _ => saved.delete(),
            }
        }
    }
}

impl Filters {
    /// They are saved in `folder`, which must go with the history whose blocks they count.
    pub fn new(folder: PathBuf, net: Net) -> Self {
        Self {
            net,
            syncer: Syncer::spawn(folder.clone()),
            folder,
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

    fn insert(&self, id: U128, state: Arc<Mutex<State>>, _room: Permit) {
        self.installed.lock().insert(id, Installed { state, polled_at: Instant::now(), _room });
    }

    /// Looks at them all, so it does that only once in a while.
    fn expire(&self) {
        let now = Instant::now();
        let mut expired_at = self.expired_at.lock();
        if expired_at.is_none_or(|at| now - at > EXPIRY_INTERVAL) {
            *expired_at = Some(now);
            let mut installed = self.installed.lock();
            let idle = installed.extract_if(|_, it| now - it.polled_at >= FILTER_IDLE_TIME);
            discard(idle.map(|(_, filter)| filter).collect());
        }
    }

    /// Returns whether it was installed.
    fn remove(&self, params: &Params) -> Result<bool> {
        let id: U128 = Args::new(params).required("filterId")?;
        let removed = self.installed.lock().remove(&id);
        Ok(removed.map(|filter| discard(vec![filter])).is_some())
    }

    fn get(&self, params: &Params) -> Result<Arc<Mutex<State>>> {
        let id: U128 = Args::new(params).required("filterId")?;
        let mut filters = self.installed.lock();
        let Some(filter) = filters.get_mut(&id) else {
            drop(filters);
            return Err(self.missing(id));
        };
        filter.polled_at = Instant::now();
        Ok(filter.state.clone())
    }
}

/// Each keeps its room until its file is gone.
fn discard(filters: Vec<Installed>) {
    let delete = |filter: Installed| filter.state.lock().saved.take().map(Saved::delete);
    if !filters.is_empty() {
        tokio::task::spawn_blocking(move || filters.into_iter().for_each(|it| _ = delete(it)));
    }
}

fn cannot_save(error: std::io::Error) -> Error {
    Error::Unavailable(format!("this node cannot save the filter: {error}"))
}

async fn new_log_filter(api: Arc<Api>, params: Params) -> Result<U128> {
    let filter = logs::bounded(Args::new(&params).required("filter")?)?;
    let next = *logs::followed(&filter, api.shared.head_number())?.start();
    api.install(Cursor::Logs { filter: Box::new(filter), next }).await
}

async fn poll(api: Arc<Api>, params: Params) -> Result<Json> {
    let state = api.filters.get(&params)?;
    api.head_check.wait().await;
    let polling = api.shared.work(move |shared: &Shared| {
        let State { cursor, saved } = &mut *state.lock();
        let changes = cursor.advance(shared)?;
        if let Some((file, mark)) = saved.as_mut().zip(cursor.mark(shared))
            && let Err(error) = file.move_to(mark)
        {
            tracing::warn!(%error, "a filter will not outlast a restart");
            saved.take().into_iter().for_each(Saved::delete);
        }
        Ok((changes, saved.is_some()))
    });
    let (changes, is_saved) = polling.await?;
    // Blocks that gave nothing would give nothing again.
    if is_saved
        && changes.get() != "[]"
        && let Err(error) = api.filters.syncer.sync(None).await
    {
        tracing::warn!(%error, "a filter may repeat its changes after a power cut");
    }
    Ok(changes)
}

impl Cursor {
    fn terms(&self) -> usize {
        if let Self::Logs { filter, .. } = self { logs::terms(filter).sum() } else { 0 }
    }

    fn mark(&self, shared: &Shared) -> Option<Mark> {
        let (Self::Logs { next, .. } | Self::Blocks { next }) = *self else { return None };
        Some(Mark { next, recovery: shared.data.recovery() })
    }

    /// What is new since the last poll. Whatever does not fit one reply waits for the next.
    fn advance(&mut self, shared: &Shared) -> Result<Json> {
        let view = shared.view();
        let head = view.head_number();
        match self {
            Self::Logs { filter, next } => {
                let to = *logs::followed(filter, head)?.end();
                let (found, after) = logs::search(shared, &view, filter, *next..=to.min(head))?;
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
                let changes = watch.drain().ok_or(Error::NoFilter)?;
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
