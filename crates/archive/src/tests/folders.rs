use std::{fs, os::unix::fs::symlink};

use bytes::Bytes;
use futures::{future::join_all, stream};

use super::{NAME, in_folder, read};
use crate::{Created, Error};

#[tokio::test]
async fn of_many_creates_at_once_exactly_one_wins_and_all_learn_which() {
    let dir = tempfile::tempdir().unwrap();
    for name in (0..20).map(|round| format!("epochs/{round}")) {
        let create = async |id| in_folder(dir.path()).create(&name, vec![id].into()).await.unwrap();
        let results = join_all((0..8).map(create)).await;
        let winner = results.iter().position(|it| *it == Created::Ours).unwrap() as u8;
        let taken = Created::Taken(Bytes::from(vec![winner]));
        assert_eq!(results.iter().filter(|it| **it == taken).count(), 7);
        assert_eq!(create(winner).await, Created::Ours);
    }
    assert_eq!(fs::read_dir(dir.path().join("chain/epochs")).unwrap().count(), 20);
}

#[tokio::test]
async fn a_file_that_cannot_be_examined_is_listed_and_unreadable() {
    // A link to nothing, and a link to itself.
    for target in ["cold/first", "first"] {
        let dir = tempfile::tempdir().unwrap();
        let archive = in_folder(dir.path());
        archive.store("log/second", "history".into()).await.unwrap();
        symlink(target, dir.path().join("chain").join(NAME)).unwrap();
        let listed = [("first".into(), Some(0)), ("second".into(), Some(7))];
        assert_eq!(archive.list("log").await.unwrap(), listed);
        assert!(matches!(read(&archive, "history").await, Err(Error::Unreadable(..))));
        assert!(matches!(archive.read(NAME).await, Err(Error::Unreadable(..))));
        archive.store(NAME, "history".into()).await.unwrap();
    }
}

#[tokio::test]
async fn a_volume_that_has_gone_away_is_not_made_anew_or_taken_for_empty() {
    for is_linked in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let volume = dir.path().join("volume");
        fs::create_dir_all(volume.join("chain")).unwrap();
        symlink(volume.join("chain"), dir.path().join("chain")).unwrap();
        let archive = in_folder(if is_linked { dir.path() } else { &volume });
        archive.store(NAME, "history".into()).await.unwrap();
        fs::rename(&volume, dir.path().join("unmounted")).unwrap();

        for call in [
            archive.store(NAME, "history".into()).await,
            archive.create(NAME, "history".into()).await.map(drop),
            archive.store_parts(NAME, 0, stream::empty()).await.map(drop),
            archive.read(NAME).await.map(drop),
            archive.list("log").await.map(drop),
        ] {
            assert!(matches!(call, Err(Error::Unavailable(_))), "{call:?}");
        }
        assert!(!volume.exists());
    }
}
