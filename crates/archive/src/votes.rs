//! Decides a claim with plain puts and listings, since a bucket may ignore the condition on a put,
//! check it without a lock, or refuse it.
//!
//! Claimants run rounds of adopt-commit in the folder `KEY.votes`. In each round a claimant:
//!
//! 1. stores its bytes as `ROUND-HASH`, and lists the folder;
//! 2. if it saw no other bytes, stores `ROUND-HASH-alone`;
//! 3. lists the folder again, and has the decision if it still sees no other bytes.
//!
//! Each writes before it looks, so at most one value in a round is ever alone. Whoever brings other
//! bytes after a decision sees that one, and takes it into the next round. Nobody waits for anybody,
//! so a claimant may die at any step.

use std::collections::BTreeSet;

use bytes::Bytes;
use object_store::path::Path;

use crate::{
    Error,
    error::unavailable,
    store::{Extent, IfPresent, Store},
};

pub(crate) const SUFFIX: &str = ".votes";
const ALONE: &str = "-alone";
const MOST_ROUNDS: usize = 64;

/// The bytes that `key` is to have. Every caller gets the same, and they are some caller's.
pub(crate) async fn agree(store: &dyn Store, key: &Path, mut bytes: Bytes) -> Result<Bytes, Error> {
    let path = |name: &str| Path::parse(format!("{key}{SUFFIX}/{name}")).map_err(unavailable);
    for round in 0..MOST_ROUNDS {
        let name_of = |bytes: &Bytes| format!("{round}-{}", blake3::hash(bytes));
        let own = name_of(&bytes);
        let is_alone = |votes: &BTreeSet<String>| votes.iter().all(|it| it.starts_with(&own));
        store.put(&path(&own)?, bytes.clone(), IfPresent::Replace).await?;
        let mut votes = list_round(store, &path("")?, round).await?;
        if !votes.contains(&own) {
            return Err(unavailable("its listing lacks an object that was just stored"));
        }
        if is_alone(&votes) {
            store.put(&path(&format!("{own}{ALONE}"))?, Bytes::new(), IfPresent::Replace).await?;
        }
        votes.extend(list_round(store, &path("")?, round).await?);
        if is_alone(&votes) {
            return Ok(bytes);
        }
        // With none alone any value is safe, and taking the least ends a tie.
        let alone = votes.iter().find_map(|it| it.strip_suffix(ALONE));
        let next = alone.or(votes.first().map(String::as_str)).unwrap_or(&own);
        let vote = path(next)?;
        let found = store.get(&vote, Extent::Whole(crate::MOST_UNSIZED_BYTES)).await?;
        bytes = found.filter(|it| name_of(it) == next).ok_or(Error::Damaged(vote.into()))?;
    }
    Err(unavailable(format!("the claims of {key} keep overtaking each other")))
}

async fn list_round(
    store: &dyn Store,
    folder: &Path,
    round: usize,
) -> Result<BTreeSet<String>, Error> {
    let (mut names, mut token, prefix) = (BTreeSet::new(), None, format!("{round}-"));
    loop {
        let page = store.list(folder, "", token).await?;
        let listed = page.entries.into_iter().map(|(name, _)| name);
        names.extend(listed.filter(|it| it.starts_with(&prefix)));
        token = page.next;
        if token.is_none() {
            return Ok(names);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use rand::prelude::*;

    use super::*;
    use crate::testing::{Fault, Memory};

    #[tokio::test(start_paused = true)]
    async fn claimants_agree_however_their_calls_interleave_fail_or_land_late() {
        for seed in 0..3000 {
            let (store, mut random) = (Memory::default(), StdRng::seed_from_u64(seed));
            store.set_faults(move |_, _| {
                let slow = Fault::Slow(Duration::from_millis(1 << random.random_range(0..8)));
                let faults = [Fault::Away, Fault::ReplyLost, Fault::Late];
                Some(faults.get(random.random_range(0..60)).copied().unwrap_or(slow))
            });
            let claim = async |own: &'static str| loop {
                match agree(&store, &"claim".into(), own.into()).await {
                    Err(Error::Unavailable(_)) => {
                        tokio::time::sleep(Duration::from_millis(9)).await
                    }
                    decided => break decided.unwrap(),
                }
                store.deliver_late();
            };
            let decided = BTreeSet::from_iter(join_all(["b", "c", "d"].map(&claim)).await);
            assert_eq!(decided, [claim("a").await].into(), "seed {seed}");
        }
    }
}
