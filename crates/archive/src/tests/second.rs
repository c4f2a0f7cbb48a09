use bytes::Bytes;

use super::{NAME, read};
use crate::{
    Archive, Error,
    testing::{Fault, Op, Places},
};

const KEY: &str = "chain/log/first";

async fn scrub(archive: &Archive) -> Result<(), Error> {
    archive.scrub(NAME, Some(7), |bytes| bytes == "history").await
}

async fn with_two_copies() -> (Places, Archive) {
    let places = Places::new(2, "chain");
    let archive = places.follow_with_second(0, 1);
    archive.store(NAME, "history".into()).await.unwrap();
    scrub(&archive).await.unwrap();
    (places, archive)
}

#[tokio::test]
async fn either_store_stands_in_for_the_other_and_mends_it() {
    let (places, archive) = with_two_copies().await;
    for store in &places.stores {
        for decayed in [Some("histOry"), Some("hist"), None] {
            store.objects().remove(KEY);
            store.objects().extend(decayed.map(|bytes| (KEY.into(), bytes.into())));
            assert_eq!(read(&archive, "history").await, Ok(()));
            assert_eq!(scrub(&archive).await, Ok(()));
            assert_eq!(store.objects()[KEY], "history");
        }
    }
}

#[tokio::test]
async fn a_bad_copy_replaces_nothing_and_a_mending_that_fails_is_still_a_loss() {
    let (places, archive) = with_two_copies().await;
    places.stores[0].objects().insert(KEY.into(), "histOry".into());
    places.stores[0].set_faults(|op, _| (op == Op::Put).then_some(Fault::Away));
    assert!(matches!(scrub(&archive).await, Err(Error::Damaged(_))));

    places.stores[0].set_faults(|_, _| None);
    places.stores[1].objects().insert(KEY.into(), "History".into());
    assert!(matches!(scrub(&archive).await, Err(Error::Damaged(_))));
    assert!(matches!(read(&archive, "history").await, Err(Error::Damaged(_))));
    assert_eq!(places.stores[0].objects()[KEY], "histOry");
}

#[tokio::test]
async fn a_second_store_that_is_away_holds_up_no_upload_and_proves_no_loss() {
    let (places, archive) = with_two_copies().await;
    assert!(archive.answers(NAME).await);
    places.stores[1].set_faults(|_, _| Some(Fault::Away));
    assert!(!archive.answers(NAME).await);
    assert_eq!(archive.store("log/next", Bytes::new()).await, Ok(()));
    assert!(matches!(scrub(&archive).await, Err(Error::Unavailable(_))));
    places.stores[0].objects().remove(KEY);
    assert!(matches!(read(&archive, "history").await, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn the_second_stores_copy_does_not_make_an_upload_count() {
    let places = Places::new(2, "chain");
    places.stores[1].archive("chain").store("a", "good".into()).await.unwrap();
    places.stores[0].set_faults(|_, key| key.ends_with("/a").then_some(Fault::Unreadable));
    let stored = places.follow_with_second(0, 1).store("a", "good".into()).await;
    assert!(matches!(stored, Err(Error::Unreadable(..))), "{stored:?}");
}
