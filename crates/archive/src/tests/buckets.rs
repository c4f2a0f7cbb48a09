use std::{collections::BTreeSet, mem::take, pin::pin, sync::Arc, time::Duration};

use tokio::sync::oneshot;

use super::{
    NAME, read,
    server::{Fault, Server},
};
use crate::{
    Archive, Created, Error, Location, Move, S3Access,
    marks::{Open, Place},
    route::Route,
    testing::Memory,
};

const URL: &str = "s3://bucket";

#[tokio::test]
async fn a_create_whose_reply_is_lost_is_still_ours() {
    let (server, mut is_first) = (Server::start().await, true);
    let archive = server.archive(URL, "chain");
    server
        .set_faults(move |it, _| (it == "PUT" && take(&mut is_first)).then_some(Fault::LoseReply));
    assert_eq!(archive.create(NAME, "a".into()).await, Ok(Created::Ours));
    assert_eq!(archive.create(NAME, "a".into()).await, Ok(Created::Ours));
    assert_eq!(archive.create(NAME, "b".into()).await, Ok(Created::Taken("a".into())));
}

#[tokio::test]
async fn a_create_loses_to_one_that_lands_just_before_its_put() {
    let server = Server::start().await;
    let rival = server.clone();
    server.set_faults(move |method, key| (method == "PUT").then(|| rival.insert(key)).and(None));
    let created = server.archive(URL, "chain").create(NAME, "mine".into()).await;
    assert_eq!(created, Ok(Created::Taken("history".into())));
}

#[tokio::test]
async fn a_create_overwrites_nothing_at_a_server_that_ignores_its_condition() {
    let server = Server::start().await;
    server.insert("chain/log/first");
    server.set_faults(|_, _| Some(Fault::IgnoreCondition));
    let created = server.archive(URL, "chain").create(NAME, "mine".into()).await;
    assert_eq!(created, Ok(Created::Taken("history".into())));
}

#[tokio::test]
async fn a_conflict_is_not_taken_for_an_object_that_exists() {
    let server = Server::start().await;
    server.set_faults(|it, _| (it == "PUT").then_some(Fault::Refuse(409, "Conflict")));
    let created = server.archive(URL, "chain").create(NAME, "mine".into()).await;
    assert!(matches!(created, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn a_listed_object_that_cannot_be_read_is_neither_missing_nor_an_outage() {
    let server = Server::start().await;
    let archive = server.archive(URL, "chain");
    server.insert("chain/log/first");
    for (status, code) in [(403, "InvalidObjectState"), (500, "InternalError")] {
        server.set_faults(move |it, _| (it != "LIST").then_some(Fault::Refuse(status, code)));
        let cause = format!("the store answers {status} {code}");
        let unreadable = Error::Unreadable("chain/log/first".into(), cause);
        assert_eq!(read(&archive, "history").await, Err(unreadable.clone()));
        assert_eq!(archive.read_start(NAME, 1).await, Err(unreadable.clone()));
        assert_eq!(archive.find(NAME).await, Err(unreadable));
    }
}

#[tokio::test]
async fn a_store_that_fails_as_a_whole_says_nothing_of_an_object() {
    let server = Server::start().await;
    let archive = server.archive(URL, "chain");
    server.insert("chain/log/first");
    for (status, code) in
        [(404, "NoSuchBucket"), (403, "ExpiredToken"), (500, "InternalError"), (503, "SlowDown")]
    {
        // Reads may be throttled while listings are not.
        let is_spared = move |method: &str| (method, status) == ("LIST", 503);
        server.set_faults(move |it, _| (!is_spared(it)).then_some(Fault::Refuse(status, code)));
        assert!(matches!(read(&archive, "history").await, Err(Error::Unavailable(_))), "{code}");
        assert!(matches!(archive.find(NAME).await, Err(Error::Unavailable(_))), "{code}");
        assert!(matches!(archive.read_start(NAME, 1).await, Err(Error::Unavailable(_))), "{code}");
        assert!(matches!(archive.list("log").await, Err(Error::Unavailable(_))) || status == 503);
    }
}

#[tokio::test]
async fn a_listing_that_outlasts_a_calls_limit_goes_on_from_the_page_that_failed() {
    let server = Server::start().await;
    let names = Vec::from_iter(('a'..='g').map(|name| (name.to_string(), Some(7))));
    server.insert("chain/log/");
    names.iter().for_each(|(name, _)| server.insert(&format!("chain/log/{name}")));
    // More refusals than the library retries, and then a page that takes the whole limit.
    let mut faults = Vec::from([Fault::Hang]);
    faults.extend((0..4).map(|_| Fault::Refuse(503, "SlowDown")));
    server.set_faults(move |_, token| (token == "chain/log/c").then(|| faults.pop())?);
    let archive = server.archive(URL, "chain").with_limits(1, Duration::from_secs(1)).insisting();
    assert_eq!(archive.list("log").await.as_ref(), Ok(&names));
    assert_eq!(archive.list_after("log", "d").await.unwrap(), names[4..]);
    server.set_faults(|_, token| (token == "chain/log/e").then_some(Fault::Hang));
    assert_eq!(archive.list_between("log", "a", "c").await.unwrap(), names[1..2]);
}

#[tokio::test]
async fn a_part_of_an_insisting_archive_outlasts_throttling() {
    let server = Server::start().await;
    let part = server.archive(URL, "chain").insisting().part("log");
    let mut faults = Vec::from_iter((0..8).map(|_| Fault::Refuse(503, "SlowDown")));
    server.set_faults(move |_, _| faults.pop());
    assert_eq!(part.list("").await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_path_with_an_accent_means_itself_unless_the_last_release_has_used_it() {
    let server = Server::start().await;
    for (key, part) in [("zürich west", "chain/moved"), ("z%25C3%25BCrich%2520west", "chain/old")]
    {
        server.insert(&format!("{key}/{part}/first"));
        assert_eq!(server.archive("s3://bucket/zürich west", part).size("first").await, Ok(7));
    }
}

#[tokio::test]
async fn a_reply_that_is_no_whole_listing_is_not_taken_for_an_empty_folder() {
    let server = Server::start().await;
    for body in [
        "<html><body>Down for maintenance</body></html>",
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    ] {
        server.set_faults(move |_, _| Some(Fault::Answer(body)));
        let listed = server.archive(URL, "chain").list("log").await;
        assert!(matches!(listed, Err(Error::Unavailable(_))), "{body} gave {listed:?}");
    }
}

#[tokio::test]
async fn of_two_creates_at_once_only_one_wins_at_a_server_that_ignores_its_condition() {
    let server = Server::start().await;
    let (arrived, release) = stall_first_put(&server, "chain/log/first");
    let archive = server.archive(URL, "chain");
    let overtake = async {
        let (_, _release) = (arrived.await, release);
        archive.create(NAME, "quick".into()).await
    };
    let both = tokio::join!(archive.create(NAME, "slow".into()), overtake);
    assert_eq!(both, (Ok(Created::Ours), Ok(Created::Taken("slow".into()))));
}

#[tokio::test]
async fn a_create_works_at_a_server_that_refuses_its_condition() {
    for status in [400, 501] {
        let server = Server::start().await;
        server.set_faults(move |_, _| Some(Fault::RefuseCondition(status)));
        let archive = server.archive(URL, "chain");
        assert_eq!(archive.create(NAME, "a".into()).await, Ok(Created::Ours));
        assert_eq!(archive.create(NAME, "b".into()).await, Ok(Created::Taken("a".into())));
    }
}

async fn store_in_parts(archive: &Archive) -> Result<u64, Error> {
    archive.store_parts(NAME, 7, futures::stream::iter([Ok("history".into())])).await
}

#[tokio::test]
async fn a_throttled_part_does_not_end_its_upload() {
    let server = Server::start().await;
    let mut faults = Vec::from_iter((0..4).map(|_| Fault::Refuse(503, "SlowDown")));
    server.set_faults(move |method, _| (method == "PUT").then(|| faults.pop())?);
    assert_eq!(store_in_parts(&server.archive(URL, "chain")).await, Ok(7));
}

#[tokio::test]
async fn a_part_that_times_out_is_sent_again_and_one_that_is_wrong_ends_its_upload() {
    let server = Server::start().await;
    let mut faults = vec![Fault::Refuse(400, "RequestTimeout")];
    server.set_faults(move |method, _| (method == "PUT").then(|| faults.pop())?);
    assert_eq!(store_in_parts(&server.archive(URL, "chain")).await, Ok(7));
    server.set_faults(|method, _| (method == "PUT").then_some(Fault::Refuse(400, "InvalidPart")));
    let error = store_in_parts(&server.archive(URL, "chain")).await.unwrap_err();
    assert!(error.to_string().contains("InvalidPart"), "{error}");
}

#[tokio::test]
async fn a_bucket_with_object_lock_gets_the_checksums_that_it_demands() {
    let server = Server::start().await;
    let words = "Content-MD5 OR x-amz-checksum- HTTP header is required";
    server.set_faults(move |method, _| {
        (method == "PUT").then_some(Fault::Demand("x-amz-checksum-sha256", "=", words))
    });
    let archive = server.archive(URL, "chain");
    assert_eq!(archive.probe().await, Ok(()));
    assert_eq!(store_in_parts(&archive).await, Ok(7));
}

#[tokio::test]
async fn an_object_is_written_over_more_often_than_the_bucket_takes_versions_of_a_name() {
    let (server, mut versions) = (Server::start().await, std::collections::HashMap::new());
    server.set_faults(move |method, key| {
        let count = versions.entry(key.to_owned()).or_insert(0);
        *count += u32::from(method == "PUT");
        (method == "PUT" && *count > 2).then_some(Fault::Refuse(400, "MaxVersionsExceeded"))
    });
    let [writer, reader] = [(); 2].map(|()| server.archive(URL, "chain"));
    for size in 1..8 {
        let bytes = bytes::Bytes::from(vec![1; size]);
        writer.store("state/00", bytes.clone()).await.unwrap();
        assert_eq!(reader.fetch("state/00", None, Some).await, Ok(bytes));
        assert_eq!(reader.list("state").await, Ok(vec![("00".into(), Some(size as u64))]));
    }
    let upload =
        || writer.store_parts("state/00", 9, futures::stream::iter([Ok("in parts".into())]));
    let sizes = [upload().await.ok(), upload().await.ok(), upload().await.ok()];
    assert_eq!(sizes, [Some(8), None, Some(8)]);
    assert_eq!(reader.size("state/00").await, Ok(8));
}

#[tokio::test]
async fn keys_that_are_renewed_in_their_file_are_used_with_no_restart() {
    let (server, file) = (Server::start().await, tempfile::NamedTempFile::new().unwrap());
    let write = |token: &str| {
        let keys = "aws_access_key_id = test\naws_secret_access_key=test\naws_session_token =";
        std::fs::write(&file, format!("[other]\n{keys} wrong\n[default]\n{keys} {token}\n"))
            .unwrap();
    };
    let access = |_: &str| {
        S3Access::read(|name| match name {
            "AWS_ENDPOINT_URL" => Some(server.endpoint.clone()),
            "AWS_SHARED_CREDENTIALS_FILE" => Some(file.path().display().to_string()),
            _ => None,
        })
    };
    assert!(matches!(access(""), Err(Error::Setup(_))));
    write("expired");
    let archive = Archive::open_with(&URL.parse().unwrap(), "chain", access).unwrap();
    for token in ["first==", "second=="] {
        server.set_faults(move |_, _| {
            Some(Fault::Demand("x-amz-security-token", token, "ExpiredToken"))
        });
        assert!(matches!(archive.probe().await, Err(Error::Unavailable(_))));
        write(token);
        assert_eq!(archive.probe().await, Ok(()));
    }
    std::fs::write(&file, "").unwrap();
    assert_eq!(archive.probe().await, Ok(()));

    // Once the old keys expire, the bucket's failure says why they were not renewed.
    server.set_faults(|_, _| Some(Fault::Demand("x-amz-security-token", "third", "ExpiredToken")));
    let names_the_file = async || {
        archive.probe().await.unwrap_err().to_string().contains(file.path().to_str().unwrap())
    };
    assert!(names_the_file().await);
    std::fs::remove_file(&file).unwrap();
    assert!(names_the_file().await);
    write("expired");
    assert!(!names_the_file().await);
    write("third");
    assert_eq!(archive.probe().await, Ok(()));
}

/// The command stalls between its vote and its put, at a server that ignores the put's condition.
#[tokio::test]
async fn a_move_to_a_lost_place_is_cancelled_even_after_its_last_vote() {
    let (server, target) = (Server::start().await, Memory::default());
    let [old, new] = [URL, "s3://new"].map(|url| url.parse::<Location>().unwrap());
    let (places, home) = ([target.archive("chain"), server.archive(URL, "chain")], old.clone());
    let open: Open = Arc::new(move |at| Ok(places[usize::from(*at == home)].clone()));
    let home_from = async |start| {
        Route::find(&Place::unread(start, open.clone())?).await.map(|it| it.home.location)
    };
    let moving = Move::begin_with(open.clone(), &old, &new).await.unwrap().unwrap();
    let (arrived, release) = stall_first_put(&server, "chain/moves/2");
    let cancel = async {
        let (_, _release) = (arrived.await, release);
        let lost = take(&mut *target.objects());
        let cancelled = Move::begin_with(open.clone(), &old, &old).await;
        assert_eq!(home_from(&old).await, Ok(old.clone()));
        assert!(cancelled.unwrap().is_none());
        *target.objects() = lost;
    };
    assert!(tokio::join!(moving.finish(), cancel).0.is_err());
    assert_eq!([home_from(&old).await, home_from(&new).await], [Ok(old.clone()), Ok(old.clone())]);
}

/// The move's last put lands before each of the cancel's puts in turn.
#[tokio::test]
async fn a_move_and_its_cancel_never_both_succeed_at_a_bucket_that_ignores_conditions() {
    let mut winners = BTreeSet::new();
    for calls in 0.. {
        let (server, target) = (Server::start().await, Memory::default());
        let [old, new] = [URL, "s3://new"].map(|url| url.parse::<Location>().unwrap());
        let opener = |target: &Memory| -> Open {
            let (places, home) =
                ([target.archive("chain"), server.archive(URL, "chain")], old.clone());
            Arc::new(move |at| Ok(places[usize::from(*at == home)].clone()))
        };
        let (open, without_target) = (opener(&target), opener(&Memory::default()));
        let moving = Move::begin_with(open.clone(), &old, &new).await.unwrap().unwrap();
        let (arrived, release) = stall_first_put(&server, "chain/moves/2");
        let moving = tokio::spawn(moving.finish());
        arrived.await.ok();

        let ((resume, held), (pause, paused)) = (oneshot::channel(), oneshot::channel::<()>());
        let (mut stall, mut puts) = (Some((held, pause)), 0);
        server.set_faults(move |method, _| {
            puts += usize::from(method == "PUT");
            let stall = stall.take_if(|_| puts > calls);
            Some(
                stall.map_or(Fault::IgnoreCondition, |(held, _)| Fault::IgnoreConditionAfter(held)),
            )
        });
        let mut cancel = pin!(Move::begin_with(without_target, &old, &old));
        let early = tokio::select! {
            cancelled = &mut cancel => Some(cancelled),
            _ = paused => None,
        };
        let (is_last, resume) = (early.is_some(), early.is_none().then_some(resume));
        drop(release);
        let has_moved = moving.await.unwrap().is_ok();
        drop(resume);
        let is_cancelled =
            if let Some(cancelled) = early { cancelled } else { cancel.await }.is_ok();

        assert_ne!(has_moved, is_cancelled, "after {calls} puts");
        for start in [&old, &new] {
            let route = Route::find(&Place::unread(start, open.clone()).unwrap()).await.unwrap();
            assert_eq!(route.home.location == new, has_moved, "after {calls} puts");
        }
        winners.insert(has_moved);
        if is_last {
            break;
        }
    }
    assert_eq!(winners.len(), 2);
}

/// Has the server ignore conditions. The first put of `stalled` ends the receiver, and then waits
/// until the sender is dropped.
fn stall_first_put(
    server: &Server,
    stalled: &'static str,
) -> (oneshot::Receiver<()>, oneshot::Sender<()>) {
    let ((release, held), (arrive, arrived)) = (oneshot::channel(), oneshot::channel());
    let mut first = Some((held, arrive));
    server.set_faults(move |method, key| {
        let first = first.take_if(|_| (method, key) == ("PUT", stalled));
        Some(first.map_or(Fault::IgnoreCondition, |(held, _)| Fault::IgnoreConditionAfter(held)))
    });
    (arrived, release)
}
