//! A store's address comes to lead to an empty place, between any two of a replica's calls.

use std::{
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use kestrel_archive::{Created, Error};
use kestrel_net::checked;
use kestrel_raft::{Moment, Voters};
use parking_lot::Mutex;

use super::*;
use crate::epochs::{
    lease::{
        Claimant, Side, Words,
        holding::look,
        takeover::{self, Hindrance, Takeover},
    },
    store::Store,
    store_id::adopt,
};

const SIDES: [Side; 2] = [Side::First, Side::Second];
const ROUNDS: usize = 3;
const LENGTH: Duration = Duration::from_secs(20);

fn empty() -> Archive {
    Memory::default().archive("epochs")
}

struct Mount {
    real: Archive,
    empty: Archive,
    calls: AtomicUsize,
    /// The calls that go to the empty place.
    unmounted: Mutex<Range<usize>>,
}

impl Mount {
    fn of(real: Archive) -> Self {
        Self { real, empty: empty(), calls: 0.into(), unmounted: (0..0).into() }
    }

    /// The calls count from now.
    fn unmount(&self, calls: Range<usize>) {
        self.calls.store(0, SeqCst);
        *self.unmounted.lock() = calls;
    }

    fn has_swapped(&self) -> bool {
        self.calls.load(SeqCst) > self.unmounted.lock().start
    }

    fn next(&self) -> &Archive {
        let is_unmounted = self.unmounted.lock().contains(&self.calls.fetch_add(1, SeqCst));
        if is_unmounted { &self.empty } else { &self.real }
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

fn serving(own: Timeline) -> Claimant {
    Claimant { is_new: false, ..Claimant::unstarted(own) }
}

async fn grants(store: &impl Store, own: Timeline) -> bool {
    look(store, own.into()).await.unwrap().granted.is_some()
}

/// Every step that a leader takes at its stores.
async fn run(own: Timeline, tenure: &mut Tenure, mounts: &[Mount; 2], length: Duration) {
    let voters: Voters = checked::decode(br#"{"forcedS":0,"index":1,"names":[]}"#).unwrap().value;
    for _ in 0..ROUNDS {
        // It lists far more often than it reads, so this makes it read.
        for _ in 0..32 {
            _ = tenure.look(&mounts[0], &Own::new(own), async { Ok(Extents::new()) }, 0).await;
        }
        for mount in mounts {
            let found = look(mount, own.into()).await.unwrap_or_default();
            if found.granted.is_some() && found.voters.is_none() {
                voters::record(mount, own, &voters).await.unwrap();
            }
        }
        let stores = SIDES.into_iter().zip(mounts);
        for (side, mount) in stores.clone() {
            _ = adopt(side, mount).await;
        }
        _ = Takeover::default().advance(stores, serving(own), length, Moment::now).await;
    }
}

/// A copy, as the releases before stores' IDs would have written it.
async fn as_before_ids(store: &Archive) -> Archive {
    let copy = empty();
    for name in store.names().await.unwrap() {
        let mut bytes = store.read(&name).await.unwrap().unwrap();
        if let Ok(object) = checked::decode::<serde_json::Map<_, _>>(&bytes) {
            let mut fields = object.value;
            fields.retain(|key, _| key != "needsId" && key != "checksum");
            bytes = checked::encode(&fields).into();
        }
        if !name.starts_with("store-") && !name.starts_with("second-") {
            copy.store(&name, bytes).await.unwrap();
        }
    }
    copy
}

/// What a leader has to write when the swap comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Due {
    FirstLease,
    Renewal,
    LongerLease,
    LateEpoch,
    Objection,
    /// Its stores have only epochs.
    UpgradeFrom0_5,
    /// Its stores have leases too.
    UpgradeWithLeases,
}

async fn before(due: Due, own: Timeline, tenure: &mut Tenure) -> [Mount; 2] {
    let first = if due == Due::LateEpoch { empty() } else { started().await };
    give_id(&first).await.unwrap();
    let mounts = [first.clone(), empty()].map(Mount::of);
    match due {
        Due::FirstLease | Due::LateEpoch | Due::UpgradeFrom0_5 => {}
        Due::LongerLease => run(own, tenure, &mounts, LENGTH / 2).await,
        _ => run(own, tenure, &mounts, LENGTH).await,
    }
    if due == Due::Objection {
        let rival = draft(&first, Source::Backup, &both(1, 50), 0).await.unwrap();
        reserve(&first, &rival).await.unwrap();
    } else if let Due::UpgradeFrom0_5 | Due::UpgradeWithLeases = due {
        *tenure = Tenure::default();
        let old = async |it: &Mount| Mount::of(as_before_ids(&it.real).await);
        return [old(&mounts[0]).await, old(&mounts[1]).await];
    }
    mounts
}

/// A takeover claims only in the real stores, so it would never stop a lease from the other place.
#[tokio::test]
async fn an_empty_place_gives_no_lease_whenever_it_takes_that_of_a_store() {
    use Due::*;
    let [own, _] = both(0, 0);
    let all =
        [FirstLease, Renewal, LongerLease, LateEpoch, Objection, UpgradeFrom0_5, UpgradeWithLeases];
    for (side, due) in SIDES.into_iter().flat_map(|side| all.map(|due| (side, due))) {
        for calls in 0.. {
            let mut tenure = Tenure::default();
            let mounts = before(due, own, &mut tenure).await;
            let mount = &mounts[side as usize];
            mount.unmount(calls..usize::MAX);
            run(own, &mut tenure, &mounts, LENGTH).await;
            if !mount.has_swapped() {
                assert!(grants(&mount.real, own).await, "{side:?} with {due:?}");
                break;
            }
            // A new second store is empty too, so either place may become it, but never both.
            let has_no_second = matches!(due, FirstLease | LateEpoch | UpgradeFrom0_5);
            let may_be_new =
                side == Side::Second && has_no_second && !grants(&mount.real, own).await;
            mount.unmount(0..0);
            run(own, &mut tenure, &mounts, LENGTH).await;
            let is_only = may_be_new && !grants(&mount.real, own).await;
            let has_lease = grants(&mount.empty, own).await;
            assert!(!has_lease || is_only, "{side:?} after {calls} calls, with {due:?}");
        }
    }
}

/// Otherwise it would wait while the old hosts went on renewing.
#[tokio::test]
async fn a_takeover_begins_its_wait_only_once_both_stores_show_its_claim() {
    let ([old, _], [new, _]) = (both(0, 0), both(1, 50));
    for (side, call) in SIDES.into_iter().flat_map(|side| (0..20).map(move |call| (side, call))) {
        let mounts = before(Due::Renewal, old, &mut Tenure::default()).await;
        let (stores, own) = (|| SIDES.into_iter().zip(&mounts), Claimant::unstarted(new));
        takeover::confirm(stores(), own, Words::default(), &[]).await.unwrap();
        mounts[side as usize].unmount(call..call + 1);
        let advanced = Takeover::default().advance(stores(), own, LENGTH, Moment::now).await;
        if let Ok(()) | Err(Hindrance::Waiting(_)) = advanced {
            for Mount { real, .. } in &mounts {
                assert!(!grants(real, old).await, "call {call} to {side:?} went astray");
            }
        }
    }
}

#[tokio::test]
async fn a_new_history_gets_no_lease_where_it_can_wait_out_none_unless_the_old_hosts_are_off() {
    let ([_, log], [ledger, _]) = (both(0, 0), both(0, 50));
    let (own, off) = (Claimant::unstarted(ledger), Words { old_hosts_off: true, gone: None });
    for is_shared_with_the_log in [false, true] {
        let mounts = [empty(), empty()].map(Mount::of);
        let first = || [(Side::First, &mounts[0])];
        if is_shared_with_the_log {
            takeover::confirm(first(), serving(log), Words::default(), &[]).await.unwrap();
        }
        let confirmed = takeover::confirm(first(), own, Words::default(), &[]).await;
        assert_eq!(confirmed, Err(Hindrance::NothingToWaitOut));
        // Its leader claims an epoch by itself.
        for _ in 0..ROUNDS {
            let (mut tenure, extents) = (Tenure::default(), async { Ok(Extents::new()) });
            _ = tenure.look(&mounts[0], &Own::new(ledger), extents, 0).await;
            Takeover::default().advance(first(), own, LENGTH, Moment::now).await.unwrap_err();
        }
        takeover::confirm(first(), own, off, &[]).await.unwrap();
        Takeover::default().advance(first(), own, LENGTH, Moment::now).await.unwrap();
        assert!(grants(&mounts[0], ledger).await);
    }
}

#[tokio::test]
async fn a_confirmation_leaves_an_empty_place_alone_if_the_store_is_known_to_be_elsewhere() {
    let (place, own) = (empty(), serving(both(0, 0)[0]));
    let confirmed = takeover::confirm([(Side::First, &place)], own, Words::default(), &SIDES).await;
    assert_eq!(confirmed, Err(Hindrance::Empty(Side::First)));
    assert!(place.names().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_second_store_from_before_ids_gives_a_lease_and_can_be_taken_over_without_the_first() {
    let ([old, _], [new, _]) = (both(0, 0), both(1, 50));
    let upgraded = async || before(Due::UpgradeWithLeases, old, &mut Tenure::default()).await;
    let [_, second] = upgraded().await;
    let alone = [(Side::Second, &second)];
    adopt(Side::Second, &second).await.unwrap();
    _ = Takeover::default().advance(alone, serving(old), LENGTH, Moment::now).await;
    assert!(grants(&second, old).await);

    let [_, second] = upgraded().await;
    let (alone, own) = ([(Side::Second, &second)], Claimant::unstarted(new));
    let words = Words { old_hosts_off: false, gone: Some(Side::First) };
    takeover::confirm(alone, own, words, &[]).await.unwrap();
    let advanced = Takeover::default().advance(alone, own, LENGTH, Moment::now).await;
    assert!(matches!(advanced, Err(Hindrance::Waiting(_))), "{advanced:?}");
}
