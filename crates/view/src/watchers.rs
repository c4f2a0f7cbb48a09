//! Hands status changes to subscribers. Publishing never waits: a subscriber that falls too far
//! behind is cut off.

use std::{
    collections::VecDeque,
    hash::Hash,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use alloy_primitives::{Address, map::HashMap};
use kestrel_admission::{Caller, Client};
use kestrel_chain::Tx;
use kestrel_protocol::{Position, TxHash};
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{
        BACKLOG_BYTES, LAGGING_SHARE, SUBSCRIBER_BACKLOG, WATCHERS_OF_A_CHANGE,
        WATCHERS_PER_CLIENT, WATCHERS_PER_CONNECTION, WATCHERS_SET_ASIDE,
    },
    status::{Stage, Status},
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    pub hash: TxHash,
    pub sender: Address,
    pub status: Status,
    pub occasion: Occasion,
    pub position: Position,
    /// It is left out once a block that does not keep it is final.
    pub accepted_ms: Option<u64>,
}

/// Why a change is published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// The log has just brought the transaction.
    Arrival,
    Execution,
    /// The pending block no longer has it.
    Rewind,
    /// A refusal is final, and only a search of old blocks can tell whether it is of a later copy.
    DoubtedRefusal,
    /// Harrowgate has fallen silent, or is back.
    Reminder,
}

impl Change {
    pub fn new(tx: &Tx, status: Status) -> Self {
        let Tx { hash, sender, position, timestamp_ms, .. } = *tx;
        let (occasion, accepted_ms) = (Occasion::Execution, Some(timestamp_ms));
        Self { hash, sender, status, occasion, position, accepted_ms }
    }

    pub fn on(self, occasion: Occasion) -> Self {
        Self { occasion, ..self }
    }

    /// Whether it belongs in a list of new transactions, which has no use for what one waits for.
    pub fn is_arrival(&self) -> bool {
        self.occasion == Occasion::Arrival
            || (self.occasion == Occasion::Execution && self.status == Status::Accepted)
    }
}

/// What a subscriber wants: changes to one of `stages`, for any of the hashes or senders.
/// With neither hashes nor senders it wants every transaction.
#[derive(Clone, Debug)]
pub struct Interest {
    pub hashes: Vec<TxHash>,
    pub senders: Vec<Address>,
    pub stages: Vec<Stage>,
}

impl Interest {
    /// Every transaction that is accepted, or that a lost block gives back.
    pub fn arrivals() -> Self {
        let stages = vec![Stage::Accepted, Stage::Unknown];
        Self { hashes: Vec::new(), senders: Vec::new(), stages }
    }

    pub fn terms(&self) -> usize {
        self.hashes.len() + self.senders.len()
    }
}

/// A client, and one of its connections.
type Owner = (Client, u64);

struct Watcher {
    owner: Owner,
    interest: Interest,
    /// `None` once the subscriber has been cut off.
    queue: Mutex<Option<VecDeque<Arc<[Change]>>>>,
    offered: Notify,
    /// Changes in the queue. This is the queue's bound.
    backlog: AtomicUsize,
    /// Changes in the queues of all filtered watchers, if this is one.
    all_backlogs: Option<Arc<AtomicUsize>>,
}

impl Watcher {
    fn wants(&self, stage: Stage) -> bool {
        self.interest.stages.contains(&stage)
    }

    fn offer(&self, changes: Arc<[Change]>) {
        const ALL_BACKLOGS: usize = BACKLOG_BYTES / size_of::<Change>();
        let (mut queue, count) = (self.queue.lock(), changes.len());
        let backlog = self.backlog.load(Ordering::Relaxed);
        let is_crowded =
            |all: &Arc<AtomicUsize>| all.load(Ordering::Relaxed) + count > ALL_BACKLOGS;
        let is_lagging = backlog + count > ALL_BACKLOGS / LAGGING_SHARE;
        if backlog > SUBSCRIBER_BACKLOG || (is_lagging && self.all_backlogs.iter().any(is_crowded))
        {
            *queue = None;
            self.taken(backlog);
        }
        if let Some(queue) = &mut *queue {
            self.counts().for_each(|backlog| _ = backlog.fetch_add(count, Ordering::Relaxed));
            queue.push_back(changes);
        }
        self.offered.notify_one();
    }

    /// The oldest changes, if any wait. `None` once the subscriber has been cut off.
    fn take(&self) -> Option<Option<Arc<[Change]>>> {
        let mut queue = self.queue.lock();
        Some(queue.as_mut()?.pop_front().inspect(|changes| self.taken(changes.len())))
    }

    fn taken(&self, count: usize) {
        self.counts().for_each(|backlog| _ = backlog.fetch_sub(count, Ordering::Relaxed));
    }

    fn counts(&self) -> impl Iterator<Item = &AtomicUsize> {
        self.all_backlogs.as_deref().into_iter().chain([&self.backlog])
    }
}

#[derive(Default)]
pub struct Watchers(RwLock<Index>);

#[derive(Default)]
struct Index {
    by_hash: HashMap<TxHash, Vec<Arc<Watcher>>>,
    by_sender: HashMap<Address, Vec<Arc<Watcher>>>,
    /// Those past the limit of `by_sender`. Each lists nothing else, so they share their changes.
    by_sole_sender: HashMap<Address, Vec<Arc<Watcher>>>,
    unfiltered: Vec<Arc<Watcher>>,
    terms: usize,
    backlogs: Arc<AtomicUsize>,
}

impl Watchers {
    pub fn watch(self: &Arc<Self>, caller: &Caller, interest: Interest) -> Result<Watch> {
        self.watch_for((caller.client, caller.connection_id()), interest)
    }

    fn watch_for(self: &Arc<Self>, owner: Owner, interest: Interest) -> Result<Watch> {
        let (queue, (offered, backlog)) = (Mutex::new(Some(VecDeque::new())), Default::default());
        let mut index = self.0.write();
        let all_backlogs = (interest.terms() > 0).then(|| index.backlogs.clone());
        let watcher = Arc::new(Watcher { owner, interest, queue, offered, backlog, all_backlogs });
        let interest = &watcher.interest;
        let by_hash = interest.hashes.iter().filter_map(|it| index.by_hash.get(it));
        let by_sender = interest.senders.iter().filter_map(|it| index.by_sender.get(it));
        // A hash changes only a few times, so what its watchers cost is bounded by their terms. No
        // crowd, then, keeps a client from its first subscription to one.
        let by_hash = by_hash.filter(|list| list.iter().any(|it| it.owner.0 == owner.0));
        let is_crowded = by_hash.chain(by_sender).any(|list| is_full(list, owner));
        if is_crowded && !index.is_first_to_sole_sender(owner.0, interest) {
            return Err(Error::Busy("one of these hashes or senders has too many subscribers"));
        }
        if interest.terms() == 0 {
            if is_full(&index.unfiltered, owner) {
                return Err(Error::Busy("there are too many subscribers to every transaction"));
            }
            index.unfiltered.push(watcher.clone());
        }
        index.terms += interest.terms();
        link(&mut index.by_hash, &interest.hashes, &watcher);
        let by_sender = if is_crowded { &mut index.by_sole_sender } else { &mut index.by_sender };
        link(by_sender, &interest.senders, &watcher);
        drop(index);
        Ok(Watch { watchers: self.clone(), watcher })
    }

    /// Those of `txs` whose change to `stage` anybody would hear of. It does not read them if nobody listens.
    pub fn wanted<T: AsRef<Tx>>(&self, stage: Stage, txs: impl Iterator<Item = T>) -> Vec<T> {
        let index = self.0.read();
        let has_listener = |list: &Vec<Arc<Watcher>>| list.iter().any(|it| it.wants(stage));
        let is_listed = |tx: &T| {
            let Tx { hash, sender, .. } = tx.as_ref();
            [index.by_hash.get(hash), index.by_sender.get(sender), index.by_sole_sender.get(sender)]
                .into_iter()
                .flatten()
                .any(has_listener)
        };
        match (has_listener(&index.unfiltered), index.terms) {
            (true, _) => txs.collect(),
            (false, 0) => Vec::new(),
            (false, _) => txs.filter(is_listed).collect(),
        }
    }

    /// Publishes changes that are all to `stage`, and does not even read them if nobody listens.
    /// They must already show in status queries, so that a new subscriber misses none.
    pub fn publish(&self, stage: Stage, changes: impl Iterator<Item = Change>) {
        let index = self.0.read();
        let mut unfiltered = index.unfiltered.iter().filter(|w| w.wants(stage)).peekable();
        if unfiltered.peek().is_none() {
            return index.route(stage, changes);
        }
        let changes: Arc<[Change]> = changes.collect();
        if !changes.is_empty() {
            unfiltered.for_each(|watcher| watcher.offer(changes.clone()));
            index.route(stage, changes.iter().copied());
        }
    }
}

impl Index {
    /// Whether `interest` lists just one sender, which `client` does not watch yet.
    fn is_first_to_sole_sender(&self, client: Client, interest: &Interest) -> bool {
        let ([], [sender]) = (&interest.hashes[..], &interest.senders[..]) else { return false };
        let lists = [self.by_sender.get(sender), self.by_sole_sender.get(sender)];
        lists.into_iter().flatten().flatten().all(|it| it.owner.0 != client)
    }

    /// Gives each filtered watcher its share of `changes`.
    fn route(&self, stage: Stage, changes: impl Iterator<Item = Change>) {
        if self.terms == 0 {
            return;
        }
        let mut shares: HashMap<*const Watcher, (&Watcher, Vec<Change>)> = HashMap::default();
        let mut of_senders: HashMap<Address, Vec<Change>> = HashMap::default();
        for change in changes {
            if self.by_sole_sender.contains_key(&change.sender) {
                of_senders.entry(change.sender).or_default().push(change);
            }
            let lists = [self.by_hash.get(&change.hash), self.by_sender.get(&change.sender)];
            for watcher in lists.into_iter().flatten().flatten().filter(|w| w.wants(stage)) {
                let (_, share) =
                    shares.entry(Arc::as_ptr(watcher)).or_insert((watcher, Vec::new()));
                // One watcher can match by both hash and sender.
                if share.last() != Some(&change) {
                    share.push(change);
                }
            }
        }
        shares.into_values().for_each(|(watcher, share)| watcher.offer(share.into()));
        for (sender, share) in of_senders {
            let (share, watchers) = (Arc::<[Change]>::from(share), &self.by_sole_sender[&sender]);
            watchers.iter().filter(|it| it.wants(stage)).for_each(|it| it.offer(share.clone()));
        }
    }
}

type Lists<Key> = HashMap<Key, Vec<Arc<Watcher>>>;

/// Whether a list has no room for another of `owner`'s, who can never take all of it.
fn is_full(list: &[Arc<Watcher>], owner: Owner) -> bool {
    let clients = || list.iter().filter(|it| it.owner.0 == owner.0);
    list.len() >= WATCHERS_OF_A_CHANGE
        || (list.len() >= WATCHERS_OF_A_CHANGE - WATCHERS_SET_ASIDE && clients().next().is_some())
        || clients().count() >= WATCHERS_PER_CLIENT
        || clients().filter(|it| it.owner == owner).count() >= WATCHERS_PER_CONNECTION
}

fn link<Key: Copy + Eq + Hash>(lists: &mut Lists<Key>, keys: &[Key], watcher: &Arc<Watcher>) {
    for key in keys {
        let list = lists.entry(*key).or_default();
        if list.last().is_none_or(|last| !Arc::ptr_eq(last, watcher)) {
            list.push(watcher.clone());
        }
    }
}

fn unlink<Key: Eq + Hash>(lists: &mut Lists<Key>, keys: &[Key], watcher: &Arc<Watcher>) {
    for key in keys {
        let Some(list) = lists.get_mut(key) else { continue };
        list.retain(|other| !Arc::ptr_eq(other, watcher));
        if list.is_empty() {
            lists.remove(key);
        }
    }
}

/// A subscriber's end. Dropping it unsubscribes.
pub struct Watch {
    watchers: Arc<Watchers>,
    watcher: Arc<Watcher>,
}

impl Watch {
    pub fn interest(&self) -> &Interest {
        &self.watcher.interest
    }

    /// The next changes, or `None` once the subscriber has been cut off.
    pub async fn next(&mut self) -> Option<Arc<[Change]>> {
        tokio::task::consume_budget().await;
        loop {
            match self.watcher.take()? {
                Some(changes) => return Some(changes),
                None => self.watcher.offered.notified().await,
            }
        }
    }

    /// The changes that are waiting, or `None` once the subscriber has been cut off.
    pub fn drain(&mut self) -> Option<Vec<Change>> {
        let mut drained = Vec::new();
        while let Some(changes) = self.watcher.take()? {
            drained.extend_from_slice(&changes);
        }
        Some(drained)
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let (watcher, mut index) = (&self.watcher, self.watchers.0.write());
        watcher.taken(watcher.backlog.load(Ordering::Relaxed));
        index.terms -= watcher.interest.terms();
        index.unfiltered.retain(|other| !Arc::ptr_eq(other, watcher));
        unlink(&mut index.by_hash, &watcher.interest.hashes, watcher);
        unlink(&mut index.by_sender, &watcher.interest.senders, watcher);
        unlink(&mut index.by_sole_sender, &watcher.interest.senders, watcher);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn accepted(hash: u8, sender: u8) -> Change {
        let (hash, sender) = (TxHash::with_last_byte(hash), Address::with_last_byte(sender));
        let (status, occasion) = (Status::Accepted, Occasion::Arrival);
        Change { hash, sender, status, occasion, position: Position(0), accepted_ms: None }
    }

    fn interest(hashes: &[u8], senders: &[u8], stage: Stage) -> Interest {
        Interest {
            hashes: hashes.iter().copied().map(TxHash::with_last_byte).collect(),
            senders: senders.iter().copied().map(Address::with_last_byte).collect(),
            stages: vec![stage],
        }
    }

    #[test]
    fn each_subscriber_gets_what_it_asked_for_once() {
        let watchers = Arc::new(Watchers::default());
        let mut all =
            watchers.watch(&Caller::default(), interest(&[], &[], Stage::Accepted)).unwrap();
        let mut some = watchers
            .watch(&Caller::default(), interest(&[1, 1, 3], &[10], Stage::Accepted))
            .unwrap();
        let mut other_stage =
            watchers.watch(&Caller::default(), interest(&[1], &[], Stage::Refusing)).unwrap();
        let changes = [accepted(1, 10), accepted(2, 20), accepted(3, 30), accepted(4, 10)];
        watchers.publish(Stage::Accepted, changes.into_iter());

        assert_eq!(all.drain().unwrap(), changes);
        assert_eq!(some.drain().unwrap(), [changes[0], changes[2], changes[3]]);
        assert_eq!(other_stage.drain().unwrap(), []);

        drop((all, some, other_stage));
        let index = watchers.0.read();
        assert!(index.by_hash.is_empty() && index.by_sender.is_empty());
        assert_eq!((index.terms, index.unfiltered.len()), (0, 0));
    }

    fn owner(client: u8, connection: u64) -> Owner {
        (Client::Address([192, 0, 2, client].into()), connection)
    }

    #[test]
    fn no_connection_and_no_client_can_take_all_the_subscriptions_to_anything() {
        for (hashes, senders) in [(&[][..], &[][..]), (&[1], &[]), (&[], &[1])] {
            let (watchers, mut kept) = (Arc::new(Watchers::default()), Vec::new());
            let mut take_all = |owner| {
                let watch =
                    || watchers.watch_for(owner, interest(hashes, senders, Stage::Accepted));
                let taken = Vec::from_iter(std::iter::from_fn(|| watch().ok()));
                kept.push(taken);
                kept.last().unwrap().len()
            };
            assert_eq!([0, 1, 2, 3, 4].map(|it| take_all(owner(1, it))), [32, 32, 32, 32, 0]);
            assert_eq!(take_all(owner(2, 5)), 32);
            assert_eq!([6, 7, 8].map(|it| take_all(owner(2, it))), [32, 0, 0]);
            assert!((3..=66).all(|client| take_all(owner(client, 9)) == 1));
        }
    }

    #[test]
    fn a_wallet_can_watch_its_hash_whoever_else_does() {
        let watchers = Arc::new(Watchers::default());
        let watch = |owner| watchers.watch_for(owner, interest(&[1], &[], Stage::Accepted)).ok();
        let owners = (1..=66).flat_map(|client| (0..4).map(move |it| owner(client, it)));
        let _kept = Vec::from_iter(owners.flat_map(|it| std::iter::from_fn(move || watch(it))));
        assert!(watch(owner(67, 0)).is_some(), "66 addresses took every subscription to a hash");
    }

    #[test]
    fn a_wallet_can_watch_its_address_whoever_else_does() {
        let watchers = Arc::new(Watchers::default());
        let watch = |owner| watchers.watch_for(owner, interest(&[], &[1], Stage::Accepted)).ok();
        let owners = (1..=66).flat_map(|client| (0..4).map(move |it| owner(client, it)));
        let kept = Vec::from_iter(owners.flat_map(|it| std::iter::from_fn(move || watch(it))));
        let mut wallet = watch(owner(67, 0)).expect("a crowd took every subscription to a sender");
        assert!(watch(owner(67, 1)).is_none());
        let mut other = watch(owner(68, 0)).unwrap();

        drop(kept);
        let changes = [accepted(1, 1), accepted(2, 2), accepted(3, 1)];
        watchers.publish(Stage::Accepted, changes.into_iter());
        let shares = [&mut wallet, &mut other].map(|it| it.watcher.take().flatten().unwrap());
        assert_eq!(*shares[0], [changes[0], changes[2]]);
        assert!(Arc::ptr_eq(&shares[0], &shares[1]), "each watcher costs a copy");
        drop((wallet, other));
        assert!(watchers.0.read().by_sole_sender.is_empty());
    }

    #[test]
    fn the_changes_that_wait_for_filtered_subscribers_are_bounded_together() {
        let watchers = Arc::new(Watchers::default());
        let watch = |client, sender| {
            watchers.watch_for(owner(client, 0), interest(&[], &[sender], Stage::Accepted))
        };
        let stuck: Vec<_> = (0..=255).chain(0..=255).map_while(|it| watch(it, 1).ok()).collect();
        assert_eq!(stuck.len(), WATCHERS_OF_A_CHANGE);
        let mut quiet = watch(0, 2).unwrap();
        let waiting = || watchers.0.read().backlogs.load(Ordering::Relaxed) * size_of::<Change>();
        for _ in 0..8 {
            let changes = (0..1_000).map(|serial| accepted(serial as u8, 1));
            watchers.publish(Stage::Accepted, changes.chain([accepted(0, 2)]));
            assert!(waiting() < BACKLOG_BYTES + BACKLOG_BYTES / LAGGING_SHARE);
            assert_eq!(quiet.drain().unwrap().len(), 1);
        }
        assert!(waiting() > BACKLOG_BYTES / 2);
        drop(stuck);
        assert_eq!(waiting(), 0);
    }

    #[test]
    fn a_subscriber_that_stops_reading_is_cut_off_and_others_are_not() {
        let watchers = Arc::new(Watchers::default());
        let mut stuck =
            watchers.watch(&Caller::default(), interest(&[], &[], Stage::Accepted)).unwrap();
        let mut reading =
            watchers.watch(&Caller::default(), interest(&[], &[], Stage::Accepted)).unwrap();
        for _ in 0..12 {
            let changes = std::iter::repeat_n(accepted(1, 1), SUBSCRIBER_BACKLOG / 10);
            watchers.publish(Stage::Accepted, changes);
            assert_eq!(reading.drain().unwrap().len(), SUBSCRIBER_BACKLOG / 10);
        }
        assert_eq!(stuck.drain(), None);
    }

    #[test]
    fn a_subscriber_that_is_cut_off_keeps_no_changes() {
        let watchers = Arc::new(Watchers::default());
        let watch = watchers.watch(&Caller::default(), Interest::arrivals()).unwrap();
        let changes: Arc<[Change]> = vec![accepted(1, 1); 1_000].into();
        (0..SUBSCRIBER_BACKLOG / 1_000 + 2).for_each(|_| watch.watcher.offer(changes.clone()));
        assert_eq!(Arc::strong_count(&changes), 1);
    }
}
