//! Takes the resends of a client that has a [line](super::Resends) in the order of each sender's nonces.
//!
//! A send that is accepted behind a missing nonce is refused unless that nonce comes within seconds. Its wallet must
//! then sign again, and all its later resends stand behind a new gap. But resends come in any order, so taking
//! only each sender's next nonce would take about two of its sends in a round.
//!
//! So once a sender's next nonce is in, the node *calls* the unbroken run of nonces that it has seen waiting
//! behind that. Those are taken in any order, since all come with the client's next resends. Any other send that is
//! behind a missing nonce is shed, and is not checked again until its sender's nonces have reached it.
//! `journal/a-backlog-at-the-wallets.md` has the figures.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use alloy_primitives::{Address, B256, map::HashMap};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Rate;
use crate::{Client, Recent, usage::faded};

/// One early send of each sender is checked this often, since other nodes may have taken the nonces before it.
const PROBE_GAP: Duration = Duration::from_secs(1);
/// A nonce that has not come for this long was taken elsewhere, or given up. A call lasts as long, and so does
/// what a check has shown of a sender.
const WAITING_LASTS: Duration = Duration::from_secs(10);
/// A call passes over this many nonces in a row that have not been seen, since they may go to other nodes.
const MOST_UNSEEN: u64 = 4;
/// A send makes a call if it is at most this far past the nonces that have run. One that is further may
/// itself be behind a gap.
const MOST_UNRUN: u64 = 8;
/// A client's calls may come this many times as fast as its sends were lately accepted, or else a little slower
/// than that while the gate is full. What is called and then shed leaves a gap.
const GROWTH: f64 = 2.0;
const DECLINE: f64 = 0.75;
const LEAST_PER_S: f64 = 1_000.0;
/// For how long unused calls are saved up.
const SAVED: Duration = Duration::from_secs(3);
/// A lone sender's sends come in bursts, so the best rate fades this slowly.
const PEAK_MEMORY: Duration = Duration::from_secs(10);
/// About how long a called send takes to come.
const ROUND: Duration = Duration::from_secs(2);
/// At least so many sends are remembered, in up to 60 MiB. One that is not is checked again.
const KEPT_SENDS: usize = 450_000;
const KEPT_CLIENTS: usize = 4_096;

/// A sender and a nonce.
pub type Place = (Address, u64);

pub struct Gaps {
    began: Instant,
    keys: RandomState,
    state: Mutex<State>,
}

/// Every key is a hash that includes the client.
#[derive(Default)]
struct State {
    places: Recent<u64, Place, KEPT_SENDS>,
    /// When the send at each place last came and was shed.
    waited_at_s: Recent<u64, f64, KEPT_SENDS>,
    senders: Recent<u64, Sender>,
    paces: Recent<Client, Pace, KEPT_CLIENTS>,
}

#[derive(Clone, Copy)]
struct Sender {
    /// Its nonces past this one are early.
    next: u64,
    /// Until when those before it may come in any order.
    called_until: Instant,
    checked_at: Instant,
    probed_at: Instant,
}

#[derive(Clone, Copy, Default)]
struct Pace {
    accepted: Rate,
    peak_per_s: f64,
    called: Rate,
    /// The calls that had been saved up at that time.
    saved: Option<(f64, Instant)>,
}

/// What is known of a resend before its signature is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Unknown,
    Called,
    Early(Place),
}

/// A send whose signature was checked.
pub struct Checked {
    pub hash: B256,
    pub place: Place,
    /// Its sender's nonces have run up to this one.
    pub unrun_from: u64,
    pub end: End,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Accepted,
    Early,
    /// Its turn has come, but it found no room.
    Shed,
    /// It will not come again.
    Answered,
}

#[derive(Clone, Copy)]
pub struct Room {
    /// How many more sends the chain can commit in time.
    pub in_time: usize,
    pub is_gate_full: bool,
}

impl Default for Gaps {
    fn default() -> Self {
        Self { began: Instant::now(), keys: RandomState::new(), state: Mutex::default() }
    }
}

impl Gaps {
    pub fn turns(&self, client: Client, hashes: &[B256]) -> Vec<Turn> {
        let (own, now) = (self.keys.hash_one(client), Instant::now());
        let State { places, waited_at_s, senders, .. } = &mut *self.state.lock();
        // A send that follows the nonce before it in its batch shares that one's turn.
        let mut due = HashMap::<u64, Turn>::default();
        let turn = |hash| {
            let Some(place @ (address, nonce)) = places.get(&key_of_send(own, hash)) else {
                return Turn::Unknown;
            };
            let key = self.keys.hash_one((own, address));
            let own_key = key.wrapping_add(nonce);
            waited_at_s.insert(own_key, self.seconds(now));
            let Some(mut sender) = senders.get(&key).filter(|it| it.is_known(now)) else {
                return Turn::Unknown;
            };
            let before = due.get(&own_key.wrapping_sub(1)).copied();
            let turn = if sender.has_called(nonce, now) {
                Turn::Called
            } else if before == Some(Turn::Called) {
                senders.insert(key, Sender { next: nonce.saturating_add(1), ..sender });
                Turn::Called
            } else if nonce <= sender.next || before.is_some() {
                Turn::Unknown
            } else if now - sender.probed_at >= PROBE_GAP {
                sender.probed_at = now;
                senders.insert(key, sender);
                return Turn::Unknown;
            } else {
                return Turn::Early(place);
            };
            due.insert(own_key, turn);
            turn
        };
        hashes.iter().map(turn).collect()
    }

    /// Whether that send may be accepted behind a missing nonce.
    pub fn is_called(&self, client: Client, (address, nonce): Place) -> bool {
        let key = self.keys.hash_one((self.keys.hash_one(client), address));
        self.state.lock().senders.get(&key).is_some_and(|it| it.has_called(nonce, Instant::now()))
    }

    pub fn note(&self, client: Client, sends: impl Iterator<Item = Checked>, room: Room) {
        let (own, now) = (self.keys.hash_one(client), Instant::now());
        let State { places, waited_at_s, senders, paces } = &mut *self.state.lock();
        let mut pace = paces.get(&client).unwrap_or_default();
        let since_s = self.seconds(now) - WAITING_LASTS.as_secs_f64();
        for Checked { hash, place: place @ (address, nonce), unrun_from, end } in sends {
            let key = self.keys.hash_one((own, address));
            let own_key = key.wrapping_add(nonce);
            if matches!(end, End::Early | End::Shed) {
                places.insert(key_of_send(own, &hash), place);
                waited_at_s.insert(own_key, self.seconds(now));
            } else {
                waited_at_s.remove(&own_key);
            }
            if end == End::Accepted {
                pace.note_accepted(now);
            }
            let known = senders.get(&key).filter(|it| it.is_known(now));
            let new = || Sender { next: 0, called_until: now, checked_at: now, probed_at: now };
            // Most senders have nothing waiting, and need no entry.
            let Some(mut sender) = known.or_else(|| (end == End::Early).then(new)) else {
                continue;
            };
            let is_in_call = sender.has_called(nonce.saturating_add(1), now);
            let mut next = match end {
                End::Accepted | End::Answered => nonce.saturating_add(1),
                End::Shed => nonce,
                End::Early => 0,
            };
            if end == End::Accepted && !is_in_call && nonce <= unrun_from.saturating_add(MOST_UNRUN)
            {
                let is_waiting =
                    |later: &u64| waited_at_s.get(&own_key.wrapping_add(*later)) >= Some(since_s);
                let count = run(is_waiting, pace.allowed(room, now));
                pace.spend(count, now);
                // Its nonces go back when a refusal takes later ones with it.
                (sender.next, next) = (0, next.saturating_add(count));
                sender.called_until = if count > 0 { now + WAITING_LASTS } else { now };
            }
            (sender.next, sender.checked_at) = (sender.next.max(next).max(unrun_from), now);
            senders.insert(key, sender);
        }
        paces.insert(client, pace);
    }

    fn seconds(&self, now: Instant) -> f64 {
        (now - self.began).as_secs_f64()
    }
}

fn key_of_send(own: u64, hash: &B256) -> u64 {
    own ^ u64::from_le_bytes(hash.as_chunks().0[0])
}

/// How many of the next nonces are waiting, up to `most`.
fn run(is_waiting: impl Fn(&u64) -> bool, most: u64) -> u64 {
    let next = |count: &u64| (count + 1..=most.min(count + 1 + MOST_UNSEEN)).find(&is_waiting);
    std::iter::successors(Some(0), next).last().unwrap_or(0)
}

impl Sender {
    fn is_known(&self, now: Instant) -> bool {
        now - self.checked_at < WAITING_LASTS
    }

    fn has_called(&self, nonce: u64, now: Instant) -> bool {
        nonce < self.next && now < self.called_until
    }
}

impl Pace {
    fn note_accepted(&mut self, now: Instant) {
        self.peak_per_s = self.peak_per_s.max(self.accepted.add(1, now));
    }

    /// How many sends may be called now.
    fn allowed(&mut self, room: Room, now: Instant) -> u64 {
        let (saved, passed) = self.saved.map_or((0.0, SAVED), |(saved, at)| (saved, now - at));
        self.peak_per_s = faded(self.peak_per_s, passed, PEAK_MEMORY);
        let per_s = match room.is_gate_full {
            true => DECLINE * self.accepted.per_s(now),
            false => GROWTH * self.peak_per_s,
        };
        let per_s = per_s.max(LEAST_PER_S);
        let saved = (saved + per_s * passed.as_secs_f64()).min(per_s * SAVED.as_secs_f64());
        self.saved = Some((saved, now));
        saved.min(room.in_time as f64 - self.called.per_s(now) * ROUND.as_secs_f64()) as u64
    }

    fn spend(&mut self, count: u64, now: Instant) {
        self.called.add(count as usize, now);
        self.saved.iter_mut().for_each(|(saved, _)| *saved -= count as f64);
    }
}

#[cfg(test)]
mod tests;
