//! How long a block waits for a participant whose mandate would let it commit at once.
//!
//! A participant's own confirmation is worth more than its deputies', so one that is present gets a
//! moment to answer. One that let a moment pass is not waited for again until it has confirmed a block,
//! so an absence delays one block and not each.

use std::collections::{BTreeMap, BTreeSet};

/// It covers one repeat of a call to a verifier that had not quite derived the block.
const MOMENT_MS: u64 = 200;
/// Between distant sites it is this many round trips instead.
const ROUND_TRIPS: u64 = 2;

#[derive(Default)]
pub struct Presence {
    /// By the verifier's name.
    absent: BTreeSet<String>,
}

impl Presence {
    pub fn keep_only(&mut self, verifiers: &BTreeMap<String, String>) {
        self.absent.retain(|name| verifiers.contains_key(name));
    }

    /// A verifier that answers without confirming is neither: it may be a little behind, or have
    /// minutes of blocks to check.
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

    /// Whether to go on waiting for these verifiers, whose participants have yet to confirm.
    pub fn waits<'a>(
        &mut self,
        mut lacking: impl Iterator<Item = &'a String>,
        waited_ms: u64,
        round_trip_ms: u64,
    ) -> bool {
        if waited_ms < MOMENT_MS.max(ROUND_TRIPS * round_trip_ms) {
            return lacking.any(|name| !self.absent.contains(name));
        }
        self.absent.extend(lacking.cloned());
        false
    }
}
