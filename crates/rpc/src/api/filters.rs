//! Filters that a client polls. They live at this node, and end when left idle.

mod arrivals;
mod saved;
mod spare;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{U128, keccak256, map::HashMap};
use alloy_rpc_types_eth::Filter;
use kestrel_access::Query;
use kestrel_admission::{Client, Permit};
use kestrel_net::Net;
use kestrel_node::{Node, data_dir::DataIdentity};
use kestrel_rpc_types::{
    error::{Error, Result},
    filter_id as id,
    limits::{FILTER_IDLE_TIME, LOG_RANGE_BLOCKS},
    methods::{POLL, filter_id},
};
use kestrel_view::{
    read::{blocks::Blocks, reach::Source},
    watchers::{Interest, Watch},
};
use parking_lot::Mutex;

use self::{
    arrivals::Arrivals,
    saved::{Cursor, Folder, Place, Terms},
    spare::{Entry, Spare},
};
use super::{Api, Args, Json, Methods, Need, Params, Shared, json, logs, watch_bytes};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// A poll begins no further old block after this. viem gives up on a call after 10 s.
const POLL_TIME: Duration = Duration::from_secs(2);
/// How many IDs [`Filters::replaceable`] holds.
const REPLACEABLE: usize = 65_536;

pub fn register(methods: &mut Methods) {
    methods.add("eth_newFilter", |_| Need::Any, new_log_filter);
    methods.add(
        "eth_newBlockFilter",
        |_| Need::Any,
        |api, _| async move { api.install(None, None) },
    );
    methods.add(
        "eth_newPendingTransactionFilter",
        |_| Need::Any,
        |api, _| async move {
            api.filters.expire();
            let watch = api.watchers.watch(&api.request, Interest::arrivals())?;
            api.install(None, Some(watch))
        },
    );
    methods.add_unchecked("eth_uninstallFilter", |api, params| async move {
        let id = filter_id(&params)?;
        let recovery = api.sync.data.recovery();
        Ok(api.filters.end(id).then(|| api.filters.note_replaceable(id, recovery)).is_some())
    });
    methods.add_unchecked(POLL, poll);
    methods.add(
        "eth_getFilterLogs",
        |_| Need::Newest,
        |api, params| async move {
            let filter = api.filters.get(&params)?.terms.logs.clone();
            let filter =
                filter.ok_or_else(|| Error::param("filterId", "it is not a log filter"))?;
            logs::search_all(&api, filter.into()).await
        },
    );
}

pub struct Filters {
    net: Net,
    data: DataIdentity,
    /// `None` on a system that has no place for one.
    folder: Option<Folder>,
    spare: Spare,
    installed: Mutex<HashMap<U128, Installed>>,
    /// Filters that have ended, and whose clients can install others that miss nothing, though
    /// their IDs do not say so. That holds until a recovery after the one given here.
    replaceable: Mutex<BTreeMap<U128, u64>>,
    expired_at: Mutex<Option<Instant>>,
}

struct Installed {
    filter: Arc<Polled>,
    polled_at: Instant,
    _room: Permit,
}

/// A filter of logs, of pending transactions, or else of blocks.
struct Polled {
    terms: Terms,
    arrivals: Option<Mutex<Arrivals>>,
    cursor: Mutex<Cursor>,
    /// A poll has this until its request is answered or given up.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Api {
    fn install(&self, logs: Option<Box<Filter>>, arrivals: Option<Watch>) -> Result<U128> {
        let head = self.blocks.head_number();
        let start = |head| match &logs {
            Some(filter) => logs::followed(filter, head).map(|blocks| *blocks.start()),
            None if arrivals.is_some() => Ok(0),
            None => Ok(head + 1),
        };
        let recovery = self.sync.data.recovery();
        let place = Place { next: start(head)?, has_given: false, recovery };
        let starts_at_head = logs.is_some() && start(head + 1)? != place.next;
        let terms = Terms {
            id: id::new(self.filters.net.name(), recovery, starts_at_head),
            client: self.request.client,
            logs,
            unsure_before: 0,
        };
        self.filters.expire();
        let (room, id) = (self.room_to_watch(terms.count())?, terms.id);
        let cursor = match arrivals {
            // Pending transactions are no history, so a filter of them ends with the process.
            Some(_) => Cursor::unsaved(place),
            None => self.filters.save(&terms, place),
        };
        self.filters.insert(terms, arrivals, cursor, room);
        Ok(id)
    }
}

impl Shared {
    /// Installs the filters that an earlier run saved, which fitted the node then.
    pub(super) fn load_filters(&self) {
        let filters = &self.filters;
        let has_rebooted = !filters.folder.as_ref().is_some_and(Folder::exists);
        for (terms, cursor) in filters.folder.iter().flat_map(Folder::load) {
            self.reinstall(terms, cursor);
        }
        // No earlier run can have given a later block.
        let unsure_before = self.blocks.head_number() + 1;
        for Entry { terms, place, is_saved } in filters.spare.load() {
            // Within one boot, a filter whose file is gone has been removed.
            if (has_rebooted || !is_saved) && !filters.installed.lock().contains_key(&terms.id) {
                let terms = Terms { unsure_before, ..terms };
                let cursor = filters.save(&terms, place);
                self.reinstall(terms, cursor);
            }
        }
    }

    fn reinstall(&self, terms: Terms, mut cursor: Cursor) {
        let take = |client| self.subscriptions.try_take_as(client, watch_bytes(terms.count()));
        // What was in its connections' reserves may not fit a client's share, and is kept all the same.
        let nobody = || Client::Token(keccak256(terms.id.as_le_slice()).0);
        match take(terms.client).or_else(|_| take(nobody())) {
            Ok(room) if cursor.place().recovery == self.sync.data.recovery() => {
                self.filters.insert(terms, None, cursor, room);
            }
            _ => {
                self.filters.note_end(terms.id, &cursor);
                cursor.delete_file();
            }
        }
    }
}

impl Terms {
    fn count(&self) -> usize {
        self.logs.as_ref().map_or(0, |filter| logs::terms(filter).sum())
    }
}

impl Filters {
    pub fn new(node: &Node) -> Self {
        let folder = Folder::open(node)
            .inspect_err(|error| tracing::warn!(%error, "filters may not outlast a restart"));
        Self {
            net: node.net.clone(),
            data: node.data.clone(),
            folder: folder.ok(),
            spare: Spare::of(node),
            installed: Mutex::default(),
            replaceable: Mutex::default(),
            expired_at: Mutex::default(),
        }
    }

    /// Keeps the copy on the disk up to date.
    pub async fn keep_spare(&self) -> ! {
        let entry = |filter: Arc<Polled>| {
            let (terms, cursor) = (filter.terms.clone(), filter.cursor.lock());
            Entry { terms, place: cursor.place(), is_saved: cursor.is_saved() }
        };
        let entries = || {
            let installed = self.installed.lock();
            let of_logs = installed.values().filter(|it| it.filter.terms.logs.is_some());
            Vec::from_iter(of_logs.map(|it| it.filter.clone())).into_iter().map(entry)
        };
        self.spare.keep(entries).await
    }

    fn save(&self, terms: &Terms, place: Place) -> Cursor {
        let saved = self.folder.as_ref().and_then(|folder| {
            let saved = folder.save(terms, place);
            saved.inspect_err(|error| tracing::debug!(%error, "cannot save a filter")).ok()
        });
        saved.unwrap_or(Cursor::unsaved(place))
    }

    /// On [`Error::NoFilter`], viem installs another filter: after its last log, or else from its
    /// `fromBlock`, or else at the head. So it gets that only if it would then miss nothing. On any other
    /// error it polls on.
    fn missing(&self, id: U128) -> Error {
        let recovery = self.data.recovery();
        if self.replaceable.lock().get(&id) == Some(&recovery) {
            Error::NoFilter
        } else if id::is_of_another_recovery(recovery, id) {
            // The block of its last log may have been undone, and viem would wait for that number.
            Error::UndoneFilter
        } else if id::may_start_at_head(id) {
            Error::LostFilter
        } else {
            Error::NoFilter
        }
    }

    fn note_end(&self, id: U128, cursor: &Cursor) {
        let Place { has_given, recovery, .. } = cursor.place();
        if has_given || !id::may_start_at_head(id) {
            self.note_replaceable(id, recovery);
        }
    }

    fn note_replaceable(&self, id: U128, recovery: u64) {
        if !id::may_start_at_head(id) && !id::is_of_another_recovery(recovery, id) {
            return;
        }
        let mut replaceable = self.replaceable.lock();
        if replaceable.len() >= REPLACEABLE {
            // The first above it is as good as a random one.
            let other = replaceable.range(id..).chain(&*replaceable).next().map(|it| *it.0);
            other.map(|other| replaceable.remove(&other));
        }
        replaceable.insert(id, recovery);
    }

    fn insert(&self, terms: Terms, arrivals: Option<Watch>, cursor: Cursor, _room: Permit) {
        let (id, arrivals, turn) =
            (terms.id, arrivals.map(|it| Arrivals::new(it).into()), Arc::default());
        let filter = Arc::new(Polled { terms, arrivals, cursor: cursor.into(), turn });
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
            let idle = idle.inspect(|(id, it)| self.note_end(*id, &it.filter.cursor.lock()));
            let idle = Vec::from_iter(idle.map(|(_, filter)| filter));
            if !idle.is_empty() {
                tokio::task::spawn_blocking(|| idle.into_iter().for_each(Installed::discard));
            }
        }
    }

    /// Returns whether it was installed.
    pub(super) fn end(&self, id: U128) -> bool {
        let removed = self.installed.lock().remove(&id);
        let removed = removed.inspect(|it| self.note_end(id, &it.filter.cursor.lock()));
        removed.map(Installed::discard).is_some()
    }

    /// What the filter that a call names gives, without counting as a poll of it.
    pub(super) fn query(&self, params: &Params) -> Result<Query> {
        let id = filter_id(params)?;
        let filter = self.installed.lock().get(&id).map(|it| it.filter.clone());
        let filter = filter.ok_or_else(|| self.missing(id))?;
        Ok(match (&filter.terms.logs, &filter.arrivals) {
            (Some(logs), _) => Query::of_logs(logs),
            (None, Some(_)) => Query::Everything,
            (None, None) => Query::Nothing,
        })
    }

    fn get(&self, params: &Params) -> Result<Arc<Polled>> {
        let id = filter_id(params)?;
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
    api.install(Some(Box::new(filter)), None)
}

/// Stock clients give up on a slow request, and ask again unseen. So a poll is kept short, and the
/// cursor moves only as the reply leaves, with nothing left to wait for.
async fn poll(api: Arc<Api>, params: Params) -> Result<Json> {
    let filter = api.filters.get(&params)?;
    // The other poll has the changes. It may be of this batch, so this one cannot wait for it.
    let Ok(turn) = filter.turn.clone().try_lock_owned() else { return json(&[(); 0]) };
    // A check that begins after a recovery, and passes, shows that it undid none of this node's blocks.
    let heard_of = api.sync.data.recovery();
    let outlasted = api.head_check.before_read(&api.request).await?.then_some(heard_of);
    let (polled, from) = (filter.clone(), filter.cursor.lock().place());
    let found = api
        .blocks
        .work(&api.request, move |blocks: &Blocks| polled.changes(blocks, from.next))
        .await?;
    let Some((changes, next)) = found else {
        api.filters.end(filter.terms.id);
        return Err(api.filters.missing(filter.terms.id));
    };
    let has_changes = changes.get() != "[]";
    has_changes.then(|| filter.cursor.lock().put_in_doubt());
    let (has_given, recovery) = (from.has_given || has_changes, outlasted.unwrap_or(from.recovery));
    let poll = Poll { filter, place: from, _turn: turn };
    api.request.when_answered(move || poll.end_at(Place { next, has_given, recovery }));
    Ok(changes)
}

/// A poll whose answer is on its way. Dropping it leaves its filter at `place`.
struct Poll {
    filter: Arc<Polled>,
    place: Place,
    _turn: tokio::sync::OwnedMutexGuard<()>,
}

impl Poll {
    fn end_at(mut self, place: Place) {
        self.place = place;
    }
}

impl Drop for Poll {
    fn drop(&mut self) {
        self.filter.cursor.lock().move_to(self.place);
    }
}

impl Polled {
    /// What is new from block `next` on, and the first block left out. Whatever does not fit one
    /// reply, or takes too long, waits for the next. `None` if it might repeat or skip a change.
    fn changes(&self, blocks: &Blocks, mut next: u64) -> Result<Option<(Json, u64)>> {
        let (view, first) = (blocks.view(), next);
        let (head, deadline) = (view.head_number(), Instant::now() + POLL_TIME);
        // A client that keeps up always gets as far as the head.
        let has_time_for =
            |number| number == first || number >= view.oldest_number() || Instant::now() < deadline;
        if let Some(filter) = &self.terms.logs {
            let to = head.min(*logs::followed(filter, head)?.end());
            let search = |numbers| {
                logs::search(blocks, &view, filter, logs::Progress::new(numbers), has_time_for)
                    .map(|(found, progress)| (found, progress.next))
            };
            if next < self.terms.unsure_before {
                let (found, after) = search(next..=to.min(self.terms.unsure_before - 1))?;
                if !found.is_empty() {
                    return Ok(None);
                } else if after < self.terms.unsure_before {
                    return Ok(Some((json(&found)?, after)));
                }
                next = after;
            }
            let (found, after) = search(next..=to)?;
            Ok(Some((json(&found)?, after)))
        } else if let Some(arrivals) = &self.arrivals {
            // Its cursor counts hashes, and not blocks.
            let found = arrivals.lock().after(next);
            found.map(|(hashes, next)| Ok((json(&hashes)?, next))).transpose()
        } else {
            let numbers = (next..=head).take(LOG_RANGE_BLOCKS as usize);
            let numbers = numbers.take_while(|number| has_time_for(*number));
            let hash = |number| Ok(blocks.finalized(&view, number)?.id().hash);
            let hashes = numbers.map(hash).collect::<Result<Vec<_>>>()?;
            Ok(Some((json(&hashes)?, next + hashes.len() as u64)))
        }
    }
}
