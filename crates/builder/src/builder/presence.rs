//! How long a block waits for a participant whose mandate would let it commit at once.
//!
//! A participant's own confirmation is worth more than its deputies', so one that is present gets a
//! moment to answer. One that let a moment pass is not waited for again until it has confirmed a block,
//! so an absence delays one block and not each.

use std::collections::{BTreeMap, BTreeSet};

use crate::round_trip::RoundTrip;

/// It covers one repeat of a call to a verifier that had not quite derived the block.
const MOMENT_MS: u64 = 200;
/// A distant verifier gets this many of its own round trips instead.
const ROUND_TRIPS: u64 = 2;
/// The first call to a verifier also has to connect.
const FIRST_ROUND_TRIPS: u64 = 4;
/// An answer that takes longer shows a slow verifier, and not a distant one.
const LONGEST_ROUND_TRIP_MS: u64 = 500;

#[derive(Default)]
pub struct Presence {
    /// By the verifier's name.
    absent: BTreeSet<String>,
    round_trips: BTreeMap<String, RoundTrip>,
}

impl Presence {
    pub fn keep_only(&mut self, verifiers: &BTreeMap<String, String>) {
        self.absent.retain(|name| verifiers.contains_key(name));
        self.round_trips.retain(|name, _| verifiers.contains_key(name));
    }

    /// A verifier that answers without confirming is neither present nor absent: it may be a little
    /// behind, or have minutes of blocks to check.
    pub fn on_answer(&mut self, verifier: &str, took_ms: u64) {
        if took_ms <= LONGEST_ROUND_TRIP_MS {
            self.round_trips.entry(verifier.to_owned()).or_default().note(took_ms);
        }
    }

    pub fn on_silence(&mut self, verifier: &str) {
        self.absent.insert(verifier.to_owned());
    }

    /// It counts even if the block has gone ahead without it.
    pub fn on_confirmation(&mut self, verifier: &str) {
        self.absent.remove(verifier);
    }

    pub fn is_absent(&self, verifier: &str) -> bool {
        self.absent.contains(verifier)
    }

    /// Whether to go on waiting for these verifiers, whose participants have yet to confirm. One that
    /// has never answered is taken to be `between_sites_ms` away.
    pub fn waits<'a>(
        &mut self,
        lacking: impl Iterator<Item = &'a String>,
        waited_ms: u64,
        between_sites_ms: u64,
    ) -> bool {
        let present = lacking.filter(|name| !self.absent.contains(*name));
        let (awaited, late): (Vec<_>, Vec<_>) =
            present.partition(|name| waited_ms < self.moment_ms(name, between_sites_ms));
        self.absent.extend(late.into_iter().cloned());
        !awaited.is_empty()
    }

    fn moment_ms(&self, verifier: &str, between_sites_ms: u64) -> u64 {
        MOMENT_MS.max(match self.round_trips.get(verifier).and_then(RoundTrip::ms) {
            Some(round_trip_ms) => ROUND_TRIPS * round_trip_ms,
            None => FIRST_ROUND_TRIPS * between_sites_ms.min(LONGEST_ROUND_TRIP_MS),
        })
    }
}
