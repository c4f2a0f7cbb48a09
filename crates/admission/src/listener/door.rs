//! The line in which new connections wait for the request threads.
//!
//! Even a call that is turned away costs a connection's setup, a read and a write. A large enough crowd
//! would leave the threads no time for anything else, and every step of every accepted call would
//! wait behind it. So the threads get a few new connections at a time. If the line stays full, what
//! overflows it is closed unread, which is the cheapest refusal that there is.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::{SHEDDING_LASTS, usage::Usage};

/// A pause or a burst fills the line too, and then the kernel's queue holds the rest. So nobody is
/// refused until the line has been full for this long, and while this many have passed through it.
const PATIENCE: (Duration, usize) = (Duration::from_millis(700), 1_024);
/// A wallet connects again each time that it gives up on a held call, which viem does three times.
const RETURNS: u8 = 4;

/// From the first to get in to the first to be refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its client has lately got in, and so may wait for a payment. A trusted proxy's counts as one.
    Returning,
    Stranger,
    Frequent,
    /// Its client has lately been closed for unread replies, and so gets no patience.
    Hoarder,
}

impl Kind {
    /// That of a client's new connection. One with no `usage` has not been seen lately.
    pub fn of(usage: Option<&Usage>) -> Self {
        match usage.map_or(0, Usage::visits) {
            _ if usage.is_some_and(Usage::has_hoarded) => Self::Hoarder,
            0 => Self::Stranger,
            1..=RETURNS => Self::Returning,
            _ => Self::Frequent,
        }
    }
}

pub struct Door<T> {
    lines: [VecDeque<(Kind, T)>; 4],
    /// Since when the line has been nearly full, and how many have got in meanwhile.
    crowded: Option<(Instant, usize)>,
    refused_at: Option<Instant>,
}

impl<T> Door<T> {
    pub fn new() -> Self {
        let (lines, crowded, refused_at) = Default::default();
        Self { lines, crowded, refused_at }
    }

    pub fn waiting(&self) -> usize {
        self.lines.iter().map(VecDeque::len).sum()
    }

    /// Whether to take another connection from the kernel, if `most` may wait.
    pub fn is_open(&self, most: usize) -> bool {
        let has_stood =
            |(since, passed): (Instant, _)| since.elapsed() >= PATIENCE.0 && passed >= PATIENCE.1;
        self.waiting() < most
            || self.has_hoarder()
            || self.crowded.is_some_and(has_stood)
            || self.refused_at.is_some_and(|at| at.elapsed() < SHEDDING_LASTS)
    }

    fn has_hoarder(&self) -> bool {
        !self.lines[Kind::Hoarder as usize].is_empty()
    }

    /// Returns the connection that is refused, if this one overflows the line.
    pub fn join(&mut self, kind: Kind, connection: T, most: usize) -> Option<T> {
        self.lines[kind as usize].push_back((kind, connection));
        if self.waiting() >= most {
            self.crowded.get_or_insert_with(|| (Instant::now(), 0));
        } else if self.waiting() <= most / 2 {
            self.crowded = None;
        }
        (self.waiting() > most).then_some(())?;
        if !self.has_hoarder() {
            self.refused_at = Some(Instant::now());
        }
        self.lines.iter_mut().rev().find_map(VecDeque::pop_front).map(|(.., refused)| refused)
    }

    pub fn let_in(&mut self) -> Option<(Kind, T)> {
        let (kind, connection) = self.lines.iter_mut().find_map(VecDeque::pop_front)?;
        self.crowded.iter_mut().for_each(|(_, passed)| *passed += 1);
        Some((kind, connection))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MOST: usize = 4;

    fn join(door: &mut Door<u32>, client: u32) -> Option<u32> {
        door.join(Kind::Stranger, client, MOST)
    }

    fn all_let_in(door: &mut Door<u32>) -> Vec<u32> {
        std::iter::from_fn(|| Some(door.let_in()?.1)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_or_a_burst_refuses_nobody_and_a_lasting_crowd_does_until_it_has_gone() {
        for (time, passing, is_refusing) in [(60, 100, false), (0, 50_000, false), (1, 5_000, true)]
        {
            let mut door = Door::new();
            (0..4).for_each(|client| _ = join(&mut door, client));
            advance(Duration::from_secs(time)).await;
            for client in 4..passing {
                door.let_in();
                assert_eq!(join(&mut door, client), None);
            }
            assert_eq!(door.is_open(MOST), is_refusing);

            all_let_in(&mut door);
            (0..4).for_each(|client| _ = join(&mut door, client));
            assert!(!door.is_open(MOST));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wallet_that_returns_goes_first_and_a_client_that_keeps_connecting_is_refused_first()
    {
        let mut door = Door::new();
        let usages: [Usage; 10] = Default::default();
        [1, 9, 9, 9, 9, 9].into_iter().for_each(|client| usages[client].note_visit());
        let join = |client: u32| door.join(Kind::of(Some(&usages[client as usize])), client, MOST);
        let refused = [2, 9, 3, 4, 5, 1, 9].map(join);
        assert_eq!(refused[4..], [Some(9), Some(2), Some(9)]);
        assert_eq!(all_let_in(&mut door), [1, 3, 4, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hoarder_that_connects_again_keeps_nobody_in_the_kernels_queue() {
        let mut door = Door::new();
        (0..MOST).for_each(|_| _ = door.join(Kind::Hoarder, 9, MOST));
        for wallet in 0..4 {
            assert!(door.is_open(MOST));
            assert_eq!(join(&mut door, wallet), Some(9));
        }
        assert!(!door.is_open(MOST), "a wallet would be refused at once");
    }
}
