//! A store's address comes to lead to an empty place, between any two of a replica's calls.

use std::{
    sync::atomic::{AtomicIsize, Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use kestrel_archive::{Created, Error};
use kestrel_net::checked;
use kestrel_raft::{Moment, Voters};

use super::*;
use crate::epochs::{
    lease::{Side, holding::look, takeover::Takeover},
    store::Store,
};

const SIDES: [Side; 2] = [Side::First, Side::Second];
const ROUNDS: usize = 3;

struct Mount {
    real: Archive,
    empty: Archive,
    calls_left: AtomicIsize,
}

impl Mount {
    fn of(real: Archive) -> Self {
        Self { real, empty: Memory::default().archive("epochs"), calls_left: isize::MAX.into() }
    }

    fn next(&self) -> &Archive {
        if self.calls_left.fetch_sub(1, SeqCst) > 0 { &self.real } else { &self.empty }
    }
}

impl Store for Mount {
    async fn names(&self) -> Result<BTreeSet<String>, Error> {
        self.next().names().await
    }

    async fn get(&self, name: String) -> Result<Option<Bytes>, Error> {
        self.next().get(name).await
    }

    async fn put_new(&self, name: String, bytes: Bytes) -> Result<Created, Error> {
        self.next().put_new(name, bytes).await
    }

    async fn put(&self, name: String, bytes: Bytes) -> Result<(), Error> {
        self.next().put(name, bytes).await
    }
}

/// Every step that a leader takes at its stores.
async fn run(own: Timeline, tenure: &mut Tenure, mounts: &[Mount; 2], length_s: u64) {
    let voters: Voters = checked::decode(br#"{"forcedS":0,"index":1,"names":[]}"#).unwrap().value;
    for _ in 0..ROUNDS {
        // It lists far more often than it reads, so this makes it read.
        for _ in 0..40 {
            _ = tenure.look(&mounts[0], &Own::new(own), async { Ok(Extents::new()) }, 0).await;
        }
        for mount in mounts {
            let found = look(mount, own.into()).await.unwrap_or_default();
            if found.granted.is_some() && found.voters.is_none() {
                voters::record(mount, own, &voters).await.unwrap();
            }
        }
        let (stores, length) = (SIDES.into_iter().zip(mounts), Duration::from_secs(length_s));
        _ = Takeover::default().advance(stores, (own.into(), false), length, Moment::now).await;
    }
}

/// A takeover claims only in the real stores, so it would never stop a lease from the other place.
#[tokio::test]
async fn an_empty_place_gives_no_lease_whenever_it_takes_that_of_a_store() {
    let [own, _] = both(0, 0);
    let grants = async |store| look(&store, own.into()).await.unwrap().granted.is_some();
    // Its first lease, the same as it had, and a longer one.
    for (side, had_s) in SIDES.iter().flat_map(|it| [None, Some(20), Some(10)].map(|s| (*it, s))) {
        for calls in 0.. {
            let mounts = [started().await, Memory::default().archive("epochs")].map(Mount::of);
            let (mut tenure, mount) = (Tenure::default(), &mounts[side as usize]);
            if let Some(length_s) = had_s {
                run(own, &mut tenure, &mounts, length_s).await;
            }
            mount.calls_left.store(calls, SeqCst);
            run(own, &mut tenure, &mounts, 20).await;
            if mount.calls_left.load(SeqCst) >= 0 {
                assert!(grants(mount.real.clone()).await);
                break;
            }
            // A new second store is empty too. A takeover refuses one that lacks this history's claim.
            let is_new = mount.real.names().await.unwrap().is_empty();
            let has_lease = grants(mount.empty.clone()).await;
            assert!(is_new || !has_lease, "{side:?} after {calls} calls, having had {had_s:?} s");
        }
    }
}
