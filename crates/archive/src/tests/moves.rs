mod search;

use bytes::Bytes;
use futures::stream;

use super::{NAME, read};
use crate::{
    Archive, Error, Location, Move, PART_BYTES, Retention, Settings,
    testing::{Fault, Op, Places},
};

async fn with_one_object() -> (Places, Archive) {
    let places = Places::new(3, "chain");
    let node = places.follow(0);
    node.store(NAME, "history".into()).await.unwrap();
    (places, node)
}

fn assert_refused<T>(result: Result<T, Error>, words: &str) {
    let error = result.err().expect("a refusal").to_string();
    assert!(error.contains(words), "{error}");
}

#[tokio::test]
async fn both_places_lead_to_the_old_one_until_the_move_ends_and_then_to_the_new_one() {
    let (places, node) = with_one_object().await;
    let homes = async || (places.whereabouts(0).await, places.whereabouts(1).await);
    let moving = places.begin_move(0, 1).await.unwrap().unwrap();
    assert_eq!(moving.copy(&[], drop).await, Ok(Vec::new()));
    assert_eq!(homes().await, (Ok(0), Ok(0)));
    moving.finish().await.unwrap();
    assert_eq!(homes().await, (Ok(1), Ok(1)));

    node.store("log/next", Bytes::new()).await.unwrap();
    places.stores[0].set_faults(|_, _| Some(Fault::Away));
    assert_eq!(node.list("log").await.unwrap().len(), 2);
    assert_eq!(read(&places.follow(1), "history").await, Ok(()));
}

#[tokio::test]
async fn no_one_lost_or_damaged_mark_makes_the_old_place_the_archive_again() {
    for (place, number, is_lost) in (0..8).map(|it| (it & 1, 1 + (it >> 1 & 1), it >= 4)) {
        let (places, _) = with_one_object().await;
        places.move_to(0, 1).await.unwrap();
        let key = format!("chain/moves/{number}");
        places.stores[place].objects().remove(&key).unwrap();
        places.stores[place].objects().extend((!is_lost).then(|| (key, "{}".into())));
        assert_eq!((places.whereabouts(0).await, places.whereabouts(1).await), (Ok(1), Ok(1)));
    }
}

#[tokio::test]
async fn no_one_lost_or_damaged_mark_hides_the_archive_once_the_old_place_is_gone() {
    for (number, is_lost) in (1..=3).flat_map(|number| [(number, false), (number, true)]) {
        let (places, _) = with_one_object().await;
        places.move_to(0, 1).await.unwrap();
        places.stores[0].objects().clear();
        let key = format!("chain/moves/{number}");
        places.stores[1].objects().remove(&key);
        places.stores[1].objects().extend((!is_lost).then(|| (key, "{}".into())));
        assert_eq!(read(&places.follow(1), "history").await, Ok(()));
    }
}

#[tokio::test]
async fn a_place_that_was_left_or_is_half_filled_is_refused_when_the_other_is_gone() {
    for (is_finished, gone, words) in [(false, 0, "has not ended"), (true, 1, "has moved")] {
        let (places, _) = with_one_object().await;
        places.begin_move(0, 1).await.unwrap();
        if is_finished {
            places.move_to(0, 1).await.unwrap();
        }
        places.stores[gone].objects().clear();
        assert_refused(places.whereabouts(1 - gone).await, words);
        assert_refused(places.follow(1 - gone).probe().await, words);
        assert!(places.stores[gone].objects().is_empty());
    }
}

#[tokio::test]
async fn a_move_to_a_place_that_has_failed_can_be_cancelled() {
    let (places, node) = with_one_object().await;
    let stuck = places.begin_move(0, 1).await.unwrap().unwrap();
    places.stores[1].set_faults(|_, _| Some(Fault::Away));
    assert_refused(node.probe().await, "`kestrel archive move s3://place-0/` would cancel");
    assert_eq!(read(&node, "history").await, Ok(()));
    assert_refused(places.move_to(0, 2).await, "is under way");
    places.move_to(0, 0).await.unwrap();
    assert_eq!(node.probe().await, Ok(()));

    places.stores[1].set_faults(|_, _| None);
    assert_refused(stuck.finish().await, "another command");
    assert_eq!(places.whereabouts(1).await, Ok(0));
}

#[tokio::test]
async fn an_earlier_copy_is_refused_while_it_has_an_epoch_of_its_own_or_another_segment() {
    let (places, _) = with_one_object().await;
    let copy = ["chain/log/first", "chain/epochs/2"].map(|key| (key.into(), "histOry".into()));
    places.stores[1].objects().extend(copy);
    assert_refused(places.move_to(0, 1).await, "its own chain/epochs/2");
    places.stores[1].objects().remove("chain/epochs/2");
    assert_refused(places.move_to(0, 1).await, "differ in chain/log/first");
    assert_eq!(places.stores[1].objects().remove("chain/log/first").unwrap(), "histOry");

    for (store, state) in places.stores.iter().zip(["newer", "older"]) {
        store.objects().insert("chain/state/00".into(), state.into());
    }
    places.move_to(0, 1).await.unwrap();
    assert_eq!(places.stores[1].objects()["chain/state/00"], "newer");
    assert_eq!(read(&places.follow(1), "history").await, Ok(()));
}

#[tokio::test]
async fn an_earlier_copy_may_have_probes_that_a_leader_has_since_replaced() {
    let (places, _) = with_one_object().await;
    for (store, probe) in places.stores.iter().zip(["newer", "old"]) {
        store.objects().insert("chain/log/probe/log-1-drops".into(), probe.into());
    }
    places.move_to(0, 1).await.unwrap();
    assert_eq!(places.whereabouts(0).await, Ok(1));
    assert_eq!(read(&places.follow(1), "history").await, Ok(()));
}

#[tokio::test]
async fn an_object_that_cannot_be_read_is_named_and_the_rest_are_copied() {
    let (places, node) = with_one_object().await;
    node.store("log/next", Bytes::new()).await.unwrap();
    let is_cold = |op, key: &str| op == Op::Get && key.ends_with(NAME);
    places.stores[0].set_faults(move |op, key| is_cold(op, key).then_some(Fault::Unreadable));
    assert_refused(places.move_to(0, 1).await, "chain/log/first in the archive cannot be read");
    assert!(places.stores[1].objects().contains_key("chain/log/next"));

    places.stores[0].objects().insert("chain/epochs/log/first".into(), Bytes::new());
    let moving = places.begin_move(0, 1).await.unwrap().unwrap();
    assert_refused(moving.copy(&[], drop).await, "chain/epochs/");
}

#[tokio::test]
async fn large_objects_move_between_folders_and_a_folder_does_not_move_to_itself() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new, alias] = ["old", "new", "alias"].map(|name| dir.path().join(name));
    [&old, &new].into_iter().for_each(|folder| std::fs::create_dir(folder).unwrap());
    std::os::unix::fs::symlink(&old, &alias).unwrap();
    let [old, new, alias] = [old, new, alias].map(Location::Folder);
    let node = Archive::follow(&Settings::new(old.clone(), Retention::default()), "chain").unwrap();
    let parts = |count| stream::iter((0..count).map(|it| Ok(Bytes::from(vec![it; PART_BYTES]))));
    node.store_parts("before", 0, parts(4)).await.unwrap();

    assert_refused(Move::begin(&old, "chain", &alias).await, "under another name");
    let moving = Move::begin(&old, "chain", &new).await.unwrap().unwrap();
    moving.copy(&[], drop).await.unwrap();
    node.store_parts("during", 0, parts(2)).await.unwrap();
    moving.finish().await.unwrap();
    for name in ["before", "during"] {
        let digest = async |at| Archive::open(at, "chain").unwrap().digest(name).await.unwrap();
        assert_eq!(digest(&new).await, digest(&old).await);
    }
}

#[tokio::test(start_paused = true)]
async fn cancelling_a_move_does_not_wait_out_a_call_to_the_dead_place() {
    let places = Places::new(2, "chain");
    places.begin_move(0, 1).await.unwrap().unwrap();
    places.stores[1].set_faults(|_, _| Some(Fault::Slow(100 * crate::calls::TIMEOUT)));
    let began = tokio::time::Instant::now();
    assert!(places.begin_move(0, 0).await.unwrap().is_none());
    assert_eq!(places.follow(0).probe().await, Ok(()));
    assert!(began.elapsed() < crate::calls::TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_hangs_at_the_new_place_ends_when_the_move_is_cancelled() {
    let (places, node) = with_one_object().await;
    places.begin_move(0, 1).await.unwrap().unwrap();
    node.probe().await.unwrap();
    places.stores[1].set_faults(|_, _| Some(Fault::Slow(100 * crate::calls::TIMEOUT)));
    let (stored, cancelled) = tokio::join!(node.probe(), places.begin_move(0, 0));
    assert!(cancelled.unwrap().is_none());
    assert_eq!(stored, Ok(()));
}

#[tokio::test]
async fn a_move_begins_a_large_object_again_if_its_upload_cannot_be_completed() {
    let (places, mut is_first) = (Places::new(2, "chain"), true);
    places.stores[0].objects().insert("chain/large".into(), vec![7; 4 * PART_BYTES].into());
    places.stores[1].set_faults(move |op, key| {
        ((op, key) == (Op::Put, "chain/large") && std::mem::take(&mut is_first))
            .then_some(Fault::Away)
    });
    assert_eq!(places.move_to(0, 1).await, Ok(()));
    assert_eq!(places.follow(1).size("large").await, Ok(4 * PART_BYTES as u64));
}
