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
/// A poll begins no further old block after this. viem gives up on a call after 10 s.
const POLL_TIME: Duration = Duration::from_secs(2);

pub fn register(methods: &mut Methods) {
    methods.add("eth_newFilter", new_log_filter);
    methods.add("eth_newBlockFilter", |api, _| async move {
        api.install(Source::Blocks, api.shared.head_number() + 1).await
    });
    methods.add("eth_newPendingTransactionFilter", |api, _| async move {
        api.filters.expire();
        api.install(Source::Transactions(api.shared.watchers.watch(Interest::arrivals())?), 0).await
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
        api.work(move |shared: &Shared| match &polled.state.lock().source {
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
    folder: PathBuf,
    syncer: Syncer,
    installed: Mutex<HashMap<U128, Installed>>,
    expired_at: Mutex<Option<Instant>>,
}

struct Installed {
    filter: Arc<Polled>,
    polled_at: Instant,
    _room: Permit,
}

struct Polled {
    /// Only a worker locks this, since it may be held while the disk or the archive is read.
    state: Mutex<State>,
    /// Held for a whole poll. It has the first block that the client has not been given.
    next: tokio::sync::Mutex<u64>,
}

struct State {
    source: Source,
    /// Pending transactions are no history, so a filter of them ends with the process.
    saved: Option<Saved>,
}

enum Source {
    Logs(Box<Filter>),
    Blocks,
    Transactions(Watch),
}

impl Api {
    async fn install(&self, source: Source, next: u64) -> Result<U128> {
        self.filters.expire();
        let room = self.room_to_watch(source.terms())?;
        let (id, folder, shared) =
            (self.filters.new_id(), self.filters.folder.clone(), self.shared.clone());
        // It is listed first, so that its file expires even if the client hangs up.
        let polled = self.filters.insert(id, State { source, saved: None }, next, room);
        let save = move || {
            let State { source, saved } = &mut *polled.state.lock();
            let logs = match source {
                Source::Logs(filter) => Some(&**filter),
                Source::Blocks => None,
                Source::Transactions(_) => return Ok(None),
            };
            let mark = Mark { next, recovery: shared.data.recovery() };
            *saved = Some(Saved::create(&folder, id, mark, logs).map_err(cannot_save)?);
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
            let source = logs.map_or(Source::Blocks, |filter| Source::Logs(filter.into()));
            match self.room_to_watch(source.terms()) {
                Ok(room) if recovery == self.shared.data.recovery() => {
                    self.filters.insert(id, State { source, saved: Some(saved) }, next, room);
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

    fn insert(&self, id: U128, state: State, next: u64, _room: Permit) -> Arc<Polled> {
        let filter = Arc::new(Polled { state: state.into(), next: next.into() });
        let installed = Installed { filter: filter.clone(), polled_at: Instant::now(), _room };
        self.installed.lock().insert(id, installed);
        filter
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

/// Each keeps its room until its file is gone.
fn discard(filters: Vec<Installed>) {
    let delete = |it: Installed| it.filter.state.lock().saved.take().map(Saved::delete);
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
    api.install(Source::Logs(Box::new(filter)), next).await
}

/// Stock clients give up on a slow call, and ask again unseen. So a poll is kept short, and the
/// cursor moves only at its very end, which a poll whose client has hung up never reaches.
async fn poll(api: Arc<Api>, params: Params) -> Result<Json> {
    let filter = api.filters.get(&params)?;
    let mut cursor = filter.next.lock().await;
    api.head_check.wait().await;
    let (polled, from) = (filter.clone(), *cursor);
    let polling = api.shared.work(move |shared: &Shared| {
        let State { source, saved } = &mut *polled.state.lock();
        let (changes, next) = source.changes(shared, from)?;
        if let Some(file) = saved
            && let Err(error) = file.move_to(Mark { next, ..file.mark })
        {
            tracing::warn!(%error, "a filter will not outlast a restart");
            saved.take().into_iter().for_each(Saved::delete);
        }
        Ok((changes, next, saved.is_some()))
    });
    let (changes, next, is_saved) = polling.await?;
    // Blocks that gave nothing would give nothing again.
    if is_saved
        && changes.get() != "[]"
        && let Err(error) = api.filters.syncer.sync(None).await
    {
        tracing::warn!(%error, "a filter may repeat its changes after a power cut");
    }
    *cursor = next;
    Ok(changes)
}

impl Source {
    fn terms(&self) -> usize {
        if let Self::Logs(filter) = self { logs::terms(filter).sum() } else { 0 }
    }

    /// What is new from block `next` on, and the first block left out. Whatever does not fit one
    /// reply, or takes too long, waits for the next.
    fn changes(&mut self, shared: &Shared, next: u64) -> Result<(Json, u64)> {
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
                let changes = watch.drain().ok_or(Error::NoFilter)?;
                let arrivals = changes.iter().filter(|it| it.is_arrival());
                Ok((json(&Vec::from_iter(arrivals.map(|change| change.hash)))?, next))
            }
        }
    }
}
