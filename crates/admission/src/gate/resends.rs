//! Takes a client's resends in the order in which they were first shed.
//!
//! The gate takes whatever comes while it has room. If a client repeats a large backlog, that is a random
//! part of it, and nearly all of that stands behind a missing nonce. The senders are not known before
//! their signatures are checked, but wallets send in the order of their nonces. So such a client gets a
//! line: the sends that were first shed before its *bar* go on to the gate, and the bar moves while the
//! gate takes those, or has room to spare. A send may count on the earlier ones of its batch, so it takes them along.
//! A line orders one client's own sends, and gains it nothing over others.
//! `journal/resends-in-line.md` has the figures.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use alloy_primitives::B256;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Rate;
use crate::{Client, Recent};

/// A client has a line while this many of its resends are shed again each second.
const LINE_FROM_PER_S: f64 = 1_000.0;
/// Sends that were first shed up to this long after the bar go on too. The chain's queue sorts so few, and
/// a line that held them back would leave the gate idle each time that its bar stood still.
const SLACK: Duration = Duration::from_secs(5);
/// The bar stands still for this long after a send before it was shed.
const PAUSE: Duration = Duration::from_millis(250);
/// Then it moves this many times as fast as time, and that doubles each second, so it skips any lull.
const FIRST_SPEED: f64 = 2.0;
/// A send that counts as new may be an old one, which another node has shed or this one has forgotten. If most
/// are, the bar orders little and only leaves the gate idle. So each that waits while the gate has room to spare
/// moves the bar on by this much more.
const PULL: Duration = Duration::from_micros(100);
/// That also lets newer sends compete with the oldest, so those have this long at first.
const UNPULLED: Duration = Duration::from_secs(10);
/// At least so many sends are remembered, in up to 70 MiB. One that is not counts as new.
const KEPT_SENDS: usize = 1 << 19;
const KEPT_LINES: usize = 4_096;

/// Every time is in seconds since `began`.
pub struct Resends {
    began: Instant,
    keys: RandomState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    first_shed: Recent<u64, f64, KEPT_SENDS>,
    lines: Recent<Client, Line, KEPT_LINES>,
}

#[derive(Clone, Copy, Default)]
struct Line {
    shed_again: Rate,
    /// Where the bar stood, and when it moves on from there.
    bar: (f64, f64),
    /// From when the gate's spare room [pulls](PULL) the bar.
    pulled_from_s: f64,
}

/// Where the sends that a line had called found no room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Full {
    Gate,
    Ahead,
}

/// What a line makes of a request.
pub struct Called {
    /// How many of its first sends go on to the gate.
    pub count: usize,
    /// Whether one of those is a resend. The nonces before it are then on their way too.
    pub has_resend: bool,
}

impl Default for Resends {
    fn default() -> Self {
        Self { began: Instant::now(), keys: RandomState::new(), state: Mutex::default() }
    }
}

impl Resends {
    pub fn has_line(&self, client: Client) -> bool {
        self.state.lock().lines.get(&client).is_some_and(|line| line.is_in_use(Instant::now()))
    }

    /// How long ago this send was first shed, or zero if it is not remembered.
    pub fn age(&self, client: Client, hash: B256) -> Duration {
        let first_s = self.state.lock().first_shed.get(&self.keys_of(client, &[hash])[0]);
        first_s.map_or(Duration::ZERO, |it| {
            self.began.elapsed().saturating_sub(Duration::from_secs_f64(it))
        })
    }

    /// For a client that [has a line](Self::has_line).
    pub fn call(&self, client: Client, hashes: &[B256], has_spare_room: bool) -> Called {
        let (keys, now_s) = (self.keys_of(client, hashes), self.began.elapsed().as_secs_f64());
        let State { first_shed, lines } = &mut *self.state.lock();
        let mut line = lines.get(&client).unwrap_or_default();
        let bar = line.bar_at(now_s) + SLACK.as_secs_f64();
        let firsts = Vec::from_iter(keys.iter().map(|key| first_shed.get(key)));
        let count = firsts.iter().rposition(|it| it.unwrap_or(now_s) <= bar).map_or(0, |at| at + 1);
        if count < hashes.len() && has_spare_room && now_s >= line.pulled_from_s {
            let unknown = firsts[count..].iter().filter(|it| it.is_none()).count();
            line.bar.0 += PULL.as_secs_f64() * unknown as f64;
            lines.insert(client, line);
        }
        Called { count, has_resend: firsts.iter().flatten().any(|first| *first <= bar) }
    }

    /// Takes the sends of a request that were shed. `full` if one had passed the line, and found no room.
    pub fn note_shed(&self, client: Client, hashes: &[B256], full: Option<Full>) {
        let (keys, now) = (self.keys_of(client, hashes), Instant::now());
        let (State { first_shed, lines }, now_s) =
            (&mut *self.state.lock(), (now - self.began).as_secs_f64());
        let (mut resent, mut oldest) = (0, now_s);
        for key in keys {
            let mut is_resent = true;
            let first = first_shed.get_or_insert_with(key, || (is_resent = false, now_s).1);
            (resent, oldest) = (resent + usize::from(is_resent), oldest.min(first));
        }
        if resent == 0 && full.is_none() {
            return;
        }
        let mut line = lines.get(&client).unwrap_or_default();
        let bar = line.bar_at(now_s);
        if !line.is_in_use(now) {
            (line.bar, line.pulled_from_s) = ((oldest, now_s), now_s + UNPULLED.as_secs_f64());
        } else if let Some(full) = full {
            line.bar = (bar, now_s + PAUSE.as_secs_f64());
            if full == Full::Ahead {
                // The gate's spare room is of no use then.
                line.pulled_from_s = line.pulled_from_s.max(line.bar.1);
            }
        }
        line.shed_again.add(resent, now);
        lines.insert(client, line);
    }

    fn keys_of(&self, client: Client, hashes: &[B256]) -> Vec<u64> {
        let own = self.keys.hash_one(client);
        hashes.iter().map(|hash| own ^ u64::from_le_bytes(hash.as_chunks().0[0])).collect()
    }
}

impl Line {
    fn is_in_use(&self, now: Instant) -> bool {
        self.shed_again.per_s(now) >= LINE_FROM_PER_S
    }

    fn bar_at(&self, now_s: f64) -> f64 {
        let (bar, from_s) = self.bar;
        let moved = FIRST_SPEED * ((now_s - from_s).max(0.0).exp2() - 1.0) / std::f64::consts::LN_2;
        (bar + moved).min(now_s)
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;
    use tokio::time::sleep;

    use super::*;

    const STEP: Duration = Duration::from_millis(50);
    const STEPS_PER_S: usize = 20;
    const NEW_PER_STEP: usize = 5;
    const SENDS_IN_REQUEST: usize = 25;

    fn hash(number: usize) -> B256 {
        keccak256(number.to_be_bytes())
    }

    /// A client sends 2,500 a second, and repeats each request a second after it was shed, in no order. The
    /// gate takes none for `outage_s`, and then twice that rate. Returns the step in which each was taken.
    async fn play(outage_s: usize, run_s: usize) -> Vec<Option<usize>> {
        let (resends, client) = (Resends::default(), Client::Unknown);
        let (mut due, mut taken) = (vec![Vec::new(); STEPS_PER_S], Vec::new());
        let request = |number| {
            (Vec::from_iter((number * SENDS_IN_REQUEST..).take(SENDS_IN_REQUEST).map(hash)), number)
        };
        for step in 0..run_s * STEPS_PER_S {
            let requests: &mut Vec<(Vec<B256>, usize)> = &mut due[step % STEPS_PER_S];
            requests.extend((taken.len()..).take(NEW_PER_STEP).map(request));
            taken.extend([None; NEW_PER_STEP]);
            requests.sort_unstable();
            let mut room = if step < outage_s * STEPS_PER_S { 0 } else { 2 * NEW_PER_STEP };
            requests.retain(|(hashes, number)| {
                let has_line = resends.has_line(client);
                let is_called = !has_line || resends.call(client, hashes, room > 0).count > 0;
                if is_called && room > 0 {
                    (room, taken[*number]) = (room - 1, Some(step));
                } else {
                    resends.note_shed(
                        client,
                        hashes,
                        (has_line && is_called).then_some(Full::Gate),
                    );
                }
                taken[*number].is_none()
            });
            sleep(STEP).await;
        }
        taken
    }

    /// A send that is taken behind a missing nonce is refused after 30 s.
    #[tokio::test(start_paused = true)]
    async fn a_backlog_drains_at_nearly_the_gates_rate_and_no_send_waits_long_for_an_older_one() {
        for outage_s in [5, 40] {
            let drained_s = outage_s * 5 / 2 + 5;
            let taken = play(outage_s, drained_s).await;
            let (mut latest, mut longest_wait) = (0, 0);
            for step in taken.iter().map(|step| step.expect("the backlog has not drained")) {
                latest = step.max(latest);
                longest_wait = longest_wait.max(latest - step);
            }
            assert!(longest_wait <= 10 * STEPS_PER_S, "{longest_wait} steps");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_many_resends_make_a_line_and_only_for_their_own_client() {
        let (resends, own, other) = (Resends::default(), Client::Unknown, Client::Token([1; 32]));
        let hashes = Vec::from_iter((0..10_000).map(hash));
        [own, other].into_iter().for_each(|client| resends.note_shed(client, &hashes, None));
        resends.note_shed(own, &hashes[..100], None);
        assert!(!resends.has_line(own) && !resends.has_line(other));
        sleep(Duration::from_secs(5) + STEP).await;
        resends.note_shed(own, &hashes, None);
        assert!(resends.has_line(own) && !resends.has_line(other));
        assert_eq!(resends.call(own, &[10_000, 0, 10_001].map(hash), false).count, 2);
        sleep(Duration::from_secs(5)).await;
        assert!(!resends.has_line(own));
    }
}
