//! Cases that the seeded search cannot reach, since they need two sets of an operator's files.

mod remounting;

use std::collections::BTreeSet;

use kestrel_archive::{Archive, testing::Memory};
use kestrel_raft::Identity;

use super::{
    tenure::{Standing, Tenure},
    *,
};
use crate::Lineage;

/// The ledger's timeline, and then the log's.
fn both(generation: u64, forced_s: u64) -> [Timeline; 2] {
    Timeline::both(Lineage { identity: Identity { id: Default::default(), generation }, forced_s })
}

async fn draft(
    store: &Archive,
    source: Source,
    begins: &[Timeline],
    last_known: u64,
) -> Result<Epoch, Refusal> {
    let past = Past { epochs: read(store).await.unwrap(), extents: Extents::new() };
    let (begins, nonce) = (begins.iter().copied().collect(), rand::random());
    let (parents, replace) = (Reaches::new(), BTreeSet::new());
    past.draft(Intent { source, begins, parents, replace, last_known, nonce })
}

async fn claim(store: &Archive, source: Source, begins: &[Timeline]) {
    let epoch = draft(store, source, begins, 0).await.unwrap();
    reserve(store, &epoch).await.unwrap();
    confirm(store, &epoch).await.unwrap();
}

async fn started() -> Archive {
    let store = Memory::default().archive("epochs");
    give_id(&store).await.unwrap();
    claim(&store, Source::Genesis, &both(0, 0)).await;
    store
}

#[tokio::test]
async fn of_two_restores_that_pick_one_generation_and_two_numbers_only_one_is_used() {
    // Each command reserves at its first turn, and confirms at its second.
    for turns in
        [[0, 0, 1, 1], [0, 1, 0, 1], [0, 1, 1, 0], [1, 0, 0, 1], [1, 0, 1, 0], [1, 1, 0, 0]]
    {
        let store = started().await;
        let epochs = [
            draft(&store, Source::Backup, &both(1, 50), 0).await.unwrap(),
            draft(&store, Source::Backup, &both(1, 60), 5).await.unwrap(),
        ];
        let mut used = 0;
        for (at, turn) in turns.into_iter().enumerate() {
            match turns[..at].contains(&turn) {
                true => used += u8::from(confirm(&store, &epochs[turn]).await.is_ok()),
                false => reserve(&store, &epochs[turn]).await.unwrap(),
            }
        }
        assert_eq!(used, 1, "{turns:?}");
    }
}

#[tokio::test]
async fn two_recoveries_cannot_reserve_one_recovery_number() {
    let (store, ledger) = (started().await, &both(0, 50)[..1]);
    let first = draft(&store, Source::Survivor, ledger, 0).await.unwrap();
    let second = draft(&store, Source::Survivor, ledger, 5).await.unwrap();
    reserve(&store, &first).await.unwrap();
    assert_eq!(reserve(&store, &second).await, Err(ClaimError::Lost));
}

#[tokio::test]
async fn an_archive_that_lacks_an_epoch_of_the_deployment_is_an_old_copy() {
    let store = started().await;
    for (may_be_old, number) in [(false, Err(Refusal::OldCopy(2))), (true, Ok(3))] {
        let source = Source::Archive { seen: None, may_be_old };
        assert_eq!(draft(&store, source, &both(2, 50), 2).await.map(|it| it.number), number);
    }
}

#[tokio::test]
async fn a_restore_without_the_archive_finds_that_its_generation_has_been_given_again() {
    let (store, [timeline, _]) = (started().await, both(1, 50));
    claim(&store, Source::Backup, &both(1, 60)).await;
    let jumps = vec![Jump { rank: (1, 0), from_ms: 0 }];
    let own = Own { jumps, ..Own::new(timeline) };
    let standing = Tenure::default().look(&store, &own, async { Ok(Extents::new()) }, 0).await;
    assert_eq!(standing, Ok(Standing::Conflicting(2)));
}

#[tokio::test]
async fn what_fenced_hosts_upload_after_the_restore_has_been_given_up() {
    let store = started().await;
    let held = async |index| {
        let extent = Extent { first_ms: 0, reach: Reach { index, time_ms: index * 1000 } };
        Past {
            epochs: read(&store).await.unwrap(),
            extents: both(0, 0).map(|it| (it, extent)).into(),
        }
    };
    let restore = Source::Archive { seen: None, may_be_old: true };
    for (source, begins) in [(Source::Nothing, [].into()), (restore, both(1, 50).into())] {
        let (parents, replace) = (Reaches::new(), [1].into());
        let intent = Intent { source, begins, parents, replace, last_known: 0, nonce: 0 };
        let epoch = held(1).await.draft(intent).unwrap();
        reserve(&store, &epoch).await.unwrap();
        confirm(&store, &epoch).await.unwrap();
    }
    assert_eq!(held(100).await.check_nothing_dropped(&both(1, 50), &[]), Ok(()));
}

#[tokio::test]
async fn an_epoch_whose_mark_is_damaged_counts_if_its_history_has_run() {
    let store = started().await;
    let extent = Extent { first_ms: 0, reach: Reach { index: 1, time_ms: 1000 } };
    let old = Extents::from(both(0, 0).map(|it| (it, extent)));
    let (begins, parents, replace) = (both(1, 50).into(), Reaches::new(), [1].into());
    let intent =
        Intent { source: Source::Backup, begins, parents, replace, last_known: 0, nonce: 0 };
    let epoch = Past::new(read(&store).await.unwrap(), old.clone()).draft(intent).unwrap();
    reserve(&store, &epoch).await.unwrap();
    confirm(&store, &epoch).await.unwrap();
    store.store("2.mark", "{".into()).await.unwrap();

    let mut new =
        Extents::from_iter(old.clone().into_iter().chain(both(1, 50).map(|it| (it, extent))));
    for (extents, chain) in [(old, both(0, 0)), (new.clone(), both(1, 50))] {
        let past = Past::new(read(&store).await.unwrap(), extents);
        assert_eq!(past.chain(&[]).unwrap().ledgers[0], chain[0].lineage);
        assert_eq!(past.check_nothing_dropped(&chain, &[]), Ok(()));
    }

    // The old hosts cannot tell that they were replaced. They say so, and what they take is kept.
    let (own, unread) = (Own::new(both(0, 0)[0]), async { Ok(Extents::new()) });
    assert_eq!(Tenure::default().look(&store, &own, unread, 0).await, Ok(Standing::Contested(1)));
    new.insert(own.timeline, Extent { reach: Reach { index: 9, time_ms: 9000 }, ..extent });
    let past = Past::new(read(&store).await.unwrap(), new);
    assert!(past.check_nothing_dropped(&both(1, 50), &[]).is_err());
}
