//! The order in which a leader reads its pieces again, and their copies in the second store.
//!
//! One lost piece costs a restore all that follows it. So a piece whose listing has changed is read
//! at once, and the others often enough to find decay within two minutes.

use std::collections::HashMap;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_archive::{Archive, Error, Stamp};
use tokio::time::sleep;

use crate::{PIECE_INTERVAL, Watch};

/// A pass over all the pieces takes at most this many rounds, unless their bytes limit it.
const ROUNDS_PER_PASS: usize = 40;
const LEAST_PER_ROUND: usize = 4;
/// Half of the archive's turns, which leaves the others to the uploads.
const READS_AT_ONCE: usize = 4;

/// A piece's name, and what a listing says of it.
pub type Listed = (String, Stamp);

pub struct Rota {
    bytes_per_round: u64,
    /// Each piece's stamp when it was last read or else first listed, and the round that read it.
    seen: HashMap<String, (Stamp, Option<u64>)>,
    round: u64,
}

impl Default for Rota {
    fn default() -> Self {
        Self::new(16 << 20)
    }
}

impl Rota {
    pub fn new(bytes_per_round: u64) -> Self {
        Self { bytes_per_round, seen: HashMap::new(), round: 0 }
    }

    /// Gives `read` those of the `listed` pieces that are due, and returns the lost ones among them.
    pub async fn round<Read: Future<Output = Result<(), Error>>>(
        &mut self,
        listed: &[Listed],
        read: impl Fn(String) -> Read,
    ) -> Result<Vec<(String, Error)>, Error> {
        let due = self.due(listed);
        let reads = Vec::from_iter(due.iter().map(|(name, _)| read(name.clone())));
        let results: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).collect().await;
        let (mut lost, mut failure) = (Vec::new(), None);
        self.round += 1;
        for ((name, stamp), result) in due.into_iter().zip(results) {
            match result {
                Err(error) if !error.is_loss() => failure = Some(error),
                result => {
                    lost.extend(result.err().map(|loss| (name.clone(), loss)));
                    self.seen.insert(name, (stamp, Some(self.round)));
                }
            }
        }
        failure.filter(|_| lost.is_empty()).map_or(Ok(lost), Err)
    }

    /// A share of the changed and new pieces, and a share of those that were read longest ago.
    fn due(&mut self, listed: &[Listed]) -> Vec<Listed> {
        let known = |(name, stamp): &Listed| {
            (name.clone(), self.seen.get(name).copied().unwrap_or((*stamp, None)))
        };
        self.seen = listed.iter().map(known).collect();
        let urgency = |(name, stamp): &&Listed| (self.seen[name].0 == *stamp, self.seen[name].1);
        let mut all = Vec::from_iter(listed);
        all.sort_by_cached_key(urgency);
        let (unread, read) = all.split_at(all.partition_point(|it| urgency(it) <= (true, None)));
        let mut due = Vec::new();
        for pieces in [unread, read] {
            let mut bytes = 0;
            for &piece in pieces.iter().take(LEAST_PER_ROUND + listed.len() / ROUNDS_PER_PASS) {
                due.extend((bytes < self.bytes_per_round).then(|| piece.clone()));
                bytes += piece.1.bytes;
            }
        }
        due
    }
}

/// Keeps a good copy of each piece in both stores, if there are two. It may hang with the second.
pub async fn copy_pieces<Listing: Future<Output = Result<Vec<Listed>, Error>>>(
    archive: &Archive,
    watch: &Watch,
    list: impl Fn() -> Listing,
) {
    let is_whole = |piece: &Bytes| {
        piece.split_first_chunk::<32>().is_some_and(|(hash, body)| blake3::hash(body) == *hash)
    };
    let scrub = |name: String| async move { archive.scrub(&name, None, is_whole).await };
    let mut rota = Rota::default();
    while archive.has_second() {
        // The first store's failures and losses are for the leader's own checks to report.
        if let Ok(listed) = list().await {
            let copied = rota.round(&listed, scrub).await;
            watch.copy_problem("pieces", copied.err().map(|error| error.to_string()));
        }
        sleep(PIECE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, collections::HashSet, future::ready};

    use super::*;

    async fn read_in(rounds: usize, rota: &mut Rota, listed: &[Listed]) -> HashSet<String> {
        let read = RefCell::new(HashSet::new());
        let note = |name| {
            read.borrow_mut().insert(name);
            ready(Ok(()))
        };
        for _ in 0..rounds {
            rota.round(listed, note).await.unwrap();
        }
        read.into_inner()
    }

    #[tokio::test]
    async fn a_changed_piece_is_read_at_once_and_every_other_within_a_pass() {
        let stamp = Stamp { written_us: 1, bytes: 64 << 10 };
        let mut listed = Vec::from_iter((0..8192).map(|index| (index.to_string(), stamp)));
        let mut rota = Rota::default();
        read_in(1, &mut rota, &listed).await;
        for _ in 0..2 {
            listed[0].1.bytes /= 2;
            listed[8191].1.written_us += 1;
            let read = read_in(1, &mut rota, &listed).await;
            assert!(read.contains("0") && read.contains("8191") && read.len() < 500);
            assert_eq!(read_in(ROUNDS_PER_PASS + 1, &mut rota, &listed).await.len(), listed.len());
        }
    }
}
