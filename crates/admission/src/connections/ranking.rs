//! Which connections a full port closes.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    sync::Arc,
    time::Duration,
};

use tokio::time::Instant;

use super::{Connection, State};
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

/// The order in which a full port closes connections. A client is greedy if it has over a quarter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    GreedyUnused,
    Unused,
    /// It has shown a token, or is a trusted proxy's.
    KnownUnused,
    /// Otherwise one client could lock all others out.
    GreedyInUse,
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
    weights: HashMap<Client, usize>,
    fair_weight: usize,
    ranks: BinaryHeap<Reverse<Rank>>,
    /// Connections that have been closed, and still count.
    leaving: Vec<u64>,
}

pub fn with_overdraft(limit: usize) -> usize {
    limit + limit / SHED_SHARE
}

impl Ranking {
    pub fn shed(&mut self, open: &Open, (mut weight, limit): (usize, usize), newest: &Connection) {
        let now = Instant::now();
        if self.lasts_until.is_none_or(|until| until <= now) {
            *self = Self::of(open, limit, newest.id);
        } else {
            *self.weights.entry(newest.state.lock().client).or_default() += 1;
        }
        self.ranks.push(Reverse(self.rank(newest, true, now)));
        self.leaving.retain(|id| open.contains_key(id));
        weight -= self.leaving.iter().map(|id| open[id].weight()).sum::<usize>();
        if weight <= limit {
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
            } else if weight <= allowed {
                return self.ranks.push(Reverse(rank));
            } else {
                weight -= connection.weight();
                self.close(connection);
            }
        }
    }

    fn of(open: &Open, limit: usize, newest: u64) -> Self {
        let (leaving, staying): (Vec<_>, Vec<_>) =
            open.values().partition(|it| it.closing.is_cancelled());
        let now = Instant::now();
        let mut ranking = Self {
            lasts_until: Some(now + RANKING_LASTS * open.len() as u32),
            fair_weight: limit / 4,
            leaving: leaving.iter().map(|connection| connection.id).collect(),
            ..Self::default()
        };
        for connection in &staying {
            *ranking.weights.entry(connection.state.lock().client).or_default() +=
                connection.weight();
        }
        let others = staying.iter().filter(|connection| connection.id != newest);
        ranking.ranks =
            others.map(|connection| Reverse(ranking.rank(connection, false, now))).collect();
        ranking
    }

    fn rank(&self, connection: &Connection, is_newest: bool, now: Instant) -> Rank {
        let state = *connection.state.lock();
        let is_proxy = state.is_known && matches!(state.client, Client::Address(_));
        let is_greedy =
            !is_proxy && self.weights.get(&state.client).is_some_and(|it| *it > self.fair_weight);
        let is_new = is_newest || now - connection.opened_at < NEW;
        let standing = state.standing(is_greedy, is_new, now);
        Rank { standing, active_at: state.active_at, is_new, id: connection.id }
    }

    fn close(&mut self, connection: &Connection) {
        let of_client = self.weights.entry(connection.state.lock().client).or_default();
        *of_client = of_client.saturating_sub(connection.weight());
        self.leaving.push(connection.id);
        connection.close("too_many");
    }
}

impl State {
    fn standing(&self, is_greedy: bool, is_new: bool, now: Instant) -> Standing {
        let is_recent = |at: Instant| now - at.max(self.progressed_at) < IN_USE;
        match (self.working > 0 || self.worked_at.is_some_and(is_recent), is_greedy) {
            (true, true) => Standing::GreedyInUse,
            (true, false) => Standing::InUse,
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
        all.add(Arc::new(Connection::new(Client::at([192, 0, 2, last].into()), false)))
    }

    fn is_closed(place: &Place) -> bool {
        place.1.closing.is_cancelled()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_port_closes_a_hoarders_connections_first_and_a_banks_after_other_idle_ones() {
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
        assert_eq!([&bank, &working, &newer].map(is_closed), [true, false, false]);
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
}
