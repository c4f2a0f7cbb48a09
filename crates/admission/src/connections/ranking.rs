//! Which connections a full port closes.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    sync::Arc,
    time::Duration,
};

use tokio::time::Instant;

use super::{Connection, MOST_PLACES, State};
use crate::Client;

/// A connection this young has had no time to show a token.
const NEW: Duration = Duration::from_millis(250);
/// A connection is still in use for this long after a call. Stock wallets poll every 4 s.
const IN_USE: Duration = Duration::from_secs(10);
/// A ranking is used for this long for each connection in it, so that a full port spends only a few
/// percent of a core on making them, however many connections arrive.
const RANKING_LASTS: Duration = Duration::from_micros(10);
/// A full port closes up to this fraction at once, so that it seldom has to rank them all.
const SHED_SHARE: usize = 32;
/// No newcomer takes a connection in use from a client that has only this many, as a browser may.
const FEW: usize = MOST_PLACES;
/// Nor from one that has shown a token and has only this fraction, so that strangers cannot harm a bank.
const TOKENS_SHARE: usize = 64;

/// The order in which a full port closes connections. A client is greedy if it has over a quarter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    GreedyUnused,
    Unused,
    /// It has shown a token, or is a trusted proxy's.
    KnownUnused,
    /// This and the next two take a place from a client that has far more than their own. Otherwise a
    /// few clients could lock all others out.
    NewAmongMany,
    New,
    /// It is new too. It may pass the limit a little, since its place has just gone to a stranger.
    Returning,
    /// Only a lower limit closes these, since the newest connection is closed first.
    InUse,
}

type Open = HashMap<u64, Arc<Connection>>;

/// Among equal standings, the connection that has been quiet for longest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    standing: Standing,
    active_at: Instant,
    is_new: bool,
    id: u64,
}

#[derive(Default)]
pub struct Ranking {
    lasts_until: Option<Instant>,
    /// Each client's connections, and the most that one may have without being greedy.
    counts: HashMap<Client, usize>,
    fair_count: usize,
    /// What a client with a token keeps even while it is idle.
    tokens_count: usize,
    ranks: BinaryHeap<Reverse<Rank>>,
    /// Those that a newcomer may take, last first: how many its client has until it goes, and its ID.
    surplus: Vec<(usize, u64)>,
    /// Connections that have been closed, and still count.
    leaving: Vec<u64>,
}

pub fn with_overdraft(limit: usize) -> usize {
    limit + limit / SHED_SHARE
}

impl Ranking {
    pub fn shed(&mut self, open: &Open, limit: usize, newest: &Connection) {
        let now = Instant::now();
        if self.lasts_until.is_none_or(|until| until <= now) {
            *self = Self::of(open, limit, newest.id);
        } else {
            *self.counts.entry(newest.state.lock().client).or_default() += 1;
        }
        self.ranks.push(Reverse(self.rank(newest, true, now)));
        self.leaving.retain(|id| open.contains_key(id));
        let mut count = open.len() - self.leaving.len();
        if count <= limit {
            return;
        }
        while let Some(Reverse(noted)) = self.ranks.pop() {
            let Some(connection) = open.get(&noted.id).filter(|it| !it.closing.is_cancelled())
            else {
                continue;
            };
            let rank = self.rank(connection, noted.id == newest.id, now);
            let allowed = match rank.standing {
                Standing::Returning | Standing::InUse => with_overdraft(limit),
                spare if spare <= Standing::KnownUnused && !rank.is_new => {
                    limit - limit / SHED_SHARE
                }
                _ => limit,
            };
            if rank > noted {
                self.ranks.push(Reverse(rank));
            } else if count <= allowed {
                return self.ranks.push(Reverse(rank));
            } else if (Standing::NewAmongMany..Standing::InUse).contains(&rank.standing)
                && let Some(other) = self.giving_way(open, connection)
            {
                count -= 1;
                self.close(other);
                self.ranks.push(Reverse(rank));
            } else {
                count -= 1;
                self.close(connection);
            }
        }
    }

    /// The quietest connection of the client that has most, if that is over twice what `new`'s has.
    fn giving_way<'a>(&mut self, open: &'a Open, new: &Connection) -> Option<&'a Connection> {
        let own = self.counts.get(&new.state.lock().client).copied().unwrap_or_default();
        std::iter::from_fn(|| self.surplus.pop_if(|(held, _)| *held > 2 * own.max(1)))
            .find_map(|(_, id)| open.get(&id).filter(|it| !it.closing.is_cancelled()))
            .map(Arc::as_ref)
    }

    fn of(open: &Open, limit: usize, newest: u64) -> Self {
        let (leaving, mut staying): (Vec<_>, Vec<_>) =
            open.values().partition(|it| it.closing.is_cancelled());
        let now = Instant::now();
        let mut ranking = Self {
            lasts_until: Some(now + RANKING_LASTS * open.len() as u32),
            fair_count: limit / 4,
            tokens_count: limit.div_ceil(TOKENS_SHARE),
            leaving: leaving.iter().map(|connection| connection.id).collect(),
            ..Self::default()
        };
        staying.sort_by_cached_key(|connection| Reverse(connection.state.lock().active_at));
        for connection in &staying {
            let state = *connection.state.lock();
            let held = ranking.counts.entry(state.client).or_default();
            *held += 1;
            if !state.is_proxy() && *held > state.assured(limit).min(ranking.fair_count) {
                ranking.surplus.push((*held, connection.id));
            }
        }
        ranking.surplus.sort_unstable();
        let others = staying.iter().filter(|connection| connection.id != newest);
        ranking.ranks =
            others.map(|connection| Reverse(ranking.rank(connection, false, now))).collect();
        ranking
    }

    fn rank(&self, connection: &Connection, is_newest: bool, now: Instant) -> Rank {
        let state = *connection.state.lock();
        let held = self.counts.get(&state.client).filter(|_| !state.is_proxy());
        let has_over = |most| held.is_some_and(|it| *it > most);
        let is_new = is_newest || now - connection.opened_at < NEW;
        let standing = match state.standing(has_over(self.fair_count), is_new, now) {
            Standing::New if has_over(FEW) => Standing::NewAmongMany,
            // Its token could not help it back in, since a new connection is closed unread.
            Standing::KnownUnused if !state.is_proxy() && !has_over(self.tokens_count) => {
                Standing::InUse
            }
            standing => standing,
        };
        Rank { standing, active_at: state.active_at, is_new, id: connection.id }
    }

    fn close(&mut self, connection: &Connection) {
        let of_client = self.counts.entry(connection.state.lock().client).or_default();
        *of_client = of_client.saturating_sub(1);
        self.leaving.push(connection.id);
        connection.close("too_many");
    }
}

impl State {
    fn is_proxy(&self) -> bool {
        self.is_known && matches!(self.client, Client::Address(_))
    }

    /// How many connections in use its client may keep, whoever arrives.
    fn assured(&self, limit: usize) -> usize {
        if self.is_known { FEW.max(limit / TOKENS_SHARE) } else { FEW }
    }

    fn standing(&self, is_greedy: bool, is_new: bool, now: Instant) -> Standing {
        let is_recent = |at: Instant| now - at.max(self.progressed_at) < IN_USE;
        match (self.working > 0 || self.worked_at.is_some_and(is_recent), is_greedy) {
            (true, _) => Standing::InUse,
            (false, true) => Standing::GreedyUnused,
            _ if is_new && self.is_returning => Standing::Returning,
            _ if is_new => Standing::New,
            _ if self.is_known => Standing::KnownUnused,
            _ => Standing::Unused,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::*, *};

    fn open(all: &Arc<Connections>, last: u8) -> Place {
        let client = Client::at([192, 0, 2, last].into());
        all.add(Arc::new(Connection::new(&Clients::default(), client, false)))
    }

    fn is_closed(place: &Place) -> bool {
        place.1.closing.is_cancelled()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_port_closes_a_hoarders_connections_first_and_a_banks_last() {
        let all = Arc::default();
        let (working, idle, bank) = (open(&all, 1), open(&all, 2), open(&all, 9));
        bank.1.authenticate(Client::Token([1; 32]));
        let _work = working.1.work();
        tokio::time::advance(NEW).await;
        let hoarded = [(); 5].map(|()| open(&all, 3));

        all.shed(4, &hoarded[4].1);
        assert_eq!(hoarded.iter().filter(|place| is_closed(place)).count(), 4);
        drop(hoarded);
        let new = [open(&all, 4), open(&all, 5)];
        all.shed(4, &new[1].1);
        assert_eq!([&idle, &bank, &working].map(is_closed), [true, false, false]);
        drop(idle);
        let newer = open(&all, 6);
        all.shed(4, &newer.1);
        assert_eq!([&bank, &working].map(is_closed), [false, false]);
        assert_eq!(new.iter().chain([&newer]).filter(|place| is_closed(place)).count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_port_that_is_full_of_connections_in_use_refuses_new_ones_until_one_is_idle() {
        for addresses in [[1, 2, 3, 4], [1; 4]] {
            let all = Arc::default();
            let used = addresses.map(|last| open(&all, last));
            let _held = Vec::from_iter(used[1..].iter().map(|place| place.1.work()));
            drop(used[0].1.work());
            let is_refused = || {
                let new = open(&all, 1);
                all.shed(4, &new.1);
                is_closed(&new)
            };
            tokio::time::advance(IN_USE / 2).await;
            assert!(is_refused() && is_refused() && !used.iter().any(is_closed));
            tokio::time::advance(IN_USE / 2).await;
            assert!(!is_refused());
            assert_eq!(used.each_ref().map(is_closed), [true, false, false, false]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_port_has_a_little_more_room_for_wallets_that_return() {
        let all: Arc<Connections> = Arc::default();
        let used = Vec::from_iter((0..32).map(|last| open(&all, last)));
        let _held = Vec::from_iter(used.iter().map(|place| place.1.work()));
        let arrive = |is_returning| {
            let new = all.add(Connection::default().returning(is_returning).into());
            all.shed(32, &new.1);
            (!is_closed(&new)).then(|| (new.1.work(), new))
        };
        assert_eq!(
            [false, true, false, true].map(arrive).map(|it| it.is_some()),
            [false, true, false, false]
        );
        assert!(!used.iter().any(is_closed));
    }

    #[tokio::test(start_paused = true)]
    async fn one_client_that_uses_every_connection_cannot_lock_another_out() {
        let all = Arc::default();
        let used = [(); 64].map(|()| open(&all, 1));
        let _held = used.each_ref().map(|place| place.1.work());
        for (last, is_refused) in [(1, true), (2, false)] {
            let new = open(&all, last);
            all.shed(64, &new.1);
            assert_eq!(is_closed(&new), is_refused);
        }
        assert_eq!(used.iter().filter(|place| is_closed(place)).count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_takes_a_place_from_the_client_that_has_most_however_many_share_the_port() {
        for addresses in [4, 5, 20] {
            let all = Arc::default();
            // The first address has a few more than the others.
            let lasts = (0..240).map(|index| index % addresses).chain([0; 3]);
            let used = Vec::from_iter(lasts.map(|last| (last, open(&all, last))));
            let _held = Vec::from_iter(used.iter().map(|(_, place)| place.1.work()));
            let arrive = |last| {
                let new = open(&all, last);
                all.shed(used.len(), &new.1);
                new
            };
            // Those that have just got in do not lose their places to one that holds many.
            let new = [100, 101, 1].map(arrive);
            assert_eq!(new.each_ref().map(is_closed), [false, false, true], "{addresses}");
            let losers = used.iter().filter(|(_, place)| is_closed(place)).map(|(last, _)| *last);
            assert_eq!(Vec::from_iter(losers), [0, 0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_take_nothing_from_a_wallet_with_a_few_connections_or_from_a_banks_part() {
        let all = Arc::default();
        let used = Vec::from_iter((0..1_024).map(|index| open(&all, (index / 8) as u8)));
        used[..20].iter().for_each(|place| place.1.authenticate(Client::Token([1; 32])));
        let _held = Vec::from_iter(used.iter().map(|place| place.1.work()));
        let arrive = |last| {
            let new = open(&all, last);
            all.shed(used.len(), &new.1);
            new
        };
        let _new = Vec::from_iter((200..220).map(arrive));
        let closed = |places: &[Place]| places.iter().filter(|place| is_closed(place)).count();
        assert_eq!((closed(&used[..20]), closed(&used[20..])), (4, 0));
    }
}
