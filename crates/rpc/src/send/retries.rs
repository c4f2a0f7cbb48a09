//! Tells a program that retries until it gets the hash from a wallet that repeats a payment.
//!
//! Both send bytes that the log already has, and both get `already known`. The wallet reports that
//! error and stops. A program may instead take any -32010 for a doubt, and would then resend for ever.
//! So a client that goes on resending a finalized transaction gets its hash in the end.

use std::time::{Duration, Instant};

use kestrel_admission::{Client, Recent};
use kestrel_protocol::TxHash;
use parking_lot::Mutex;

/// How often a client is told `already known` before it gets the hash.
const TIMES_TOLD: u8 = 5;
/// Sends that are closer together count as one, since a wallet may have made them all before it heard.
const SPACING: Duration = Duration::from_secs(1);

/// How often each client has been told of each transaction, and when that was last counted.
#[derive(Default)]
pub struct Retries(Mutex<Recent<(Client, TxHash), (u8, Instant)>>);

impl Retries {
    /// Counts a resend of a finalized transaction, and says whether it gets the hash.
    pub fn count(&self, client: Client, hash: TxHash, now: Instant) -> bool {
        let mut told = self.0.lock();
        let times = match told.get(&(client, hash)) {
            Some((_, at)) if now < at + SPACING => return false,
            Some((times, _)) => times,
            None => 0,
        };
        told.insert((client, hash), ((times + 1) % (TIMES_TOLD + 1), now));
        times == TIMES_TOLD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_hash_takes_five_spaced_errors_to_the_same_client() {
        for (step_ms, expected) in [(200, vec![25, 55]), (3_600_000, vec![5, 11])] {
            let (retries, start) = (Retries::default(), Instant::now());
            let gets_hash = |send: &u64| {
                let now = start + Duration::from_millis(step_ms * send);
                let stranger = Client::Token([*send as u8; 32]);
                assert!(!retries.count(stranger, TxHash::ZERO, now));
                retries.count(Client::Unknown, TxHash::ZERO, now)
            };
            assert_eq!(Vec::from_iter((0..100).filter(gets_hash).take(2)), expected);
        }
    }
}
