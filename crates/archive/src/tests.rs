mod buckets;
mod folders;
mod moves;
mod second;
mod server;

use std::{fs, time::Duration};

use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

use super::*;
use crate::{
    calls::{CALLS_AT_ONCE, INSIST_FOR, TIMEOUT},
    testing::{Fault, Memory},
};

const NAME: &str = "log/first";

fn in_folder(path: &std::path::Path) -> Archive {
    Archive::open(&Location::Folder(path.into()), "chain").unwrap()
}

async fn read(archive: &Archive, expected: &'static str) -> Result<(), Error> {
    archive.fetch(NAME, expected.len() as u64, move |found| (found == expected).then_some(())).await
}

fn access(endpoint: String) -> Result<S3Access, Error> {
    S3Access::read(|name| match name {
        "AWS_ENDPOINT_URL" => Some(endpoint.clone()),
        "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("test".into()),
        _ => None,
    })
}

#[tokio::test]
async fn a_missing_or_changed_object_is_an_error_until_it_is_stored_again() {
    let dir = tempfile::tempdir().unwrap();
    let archive = in_folder(dir.path());
    assert!(matches!(read(&archive, "history").await, Err(Error::Missing(_))));
    for damaged in ["histOry", "hist", "history and more", ""] {
        archive.store(NAME, "history".into()).await.unwrap();
        assert_eq!((read(&archive, "history").await, archive.size(NAME).await), (Ok(()), Ok(7)));
        fs::write(dir.path().join("chain").join(NAME), damaged).unwrap();
        assert!(matches!(read(&archive, "history").await, Err(Error::Damaged(_))));
    }
}

#[tokio::test]
async fn a_folder_that_is_away_is_not_made_anew() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("volume");
    let archive = in_folder(&path);
    assert!(matches!(archive.store(NAME, "history".into()).await, Err(Error::Unavailable(_))));
    fs::create_dir(&path).unwrap();
    archive.store(NAME, "history".into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_server_that_never_answers_fails_every_call_in_time() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", silent.local_addr().unwrap());
    let location = "s3://bucket".parse().unwrap();
    let archive = Archive::open_with(&location, "chain", |_| access(endpoint)).unwrap();
    let mut calls = tokio::task::JoinSet::new();
    let started = tokio::time::Instant::now();
    for archive in vec![archive; 5 * CALLS_AT_ONCE] {
        calls.spawn(async move { archive.store(NAME, "history".into()).await });
    }
    assert!(calls.join_all().await.iter().all(|call| matches!(call, Err(Error::Unavailable(_)))));
    assert!(started.elapsed() <= TIMEOUT + Duration::from_secs(1));
}

#[test]
fn a_bucket_needs_its_endpoint_and_both_keys() {
    for missing in ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
        let is_set = |name: &str| name != missing && name != "AWS_ENDPOINT";
        let access = S3Access::read(|name| is_set(name).then(|| "http://127.0.0.1:1".into()));
        assert!(matches!(access, Err(Error::Setup(problem)) if problem.contains(missing)));
    }
    assert!(access("localhost:9000".into()).is_err());
}

#[test]
fn the_documented_variable_names_the_endpoint_even_if_the_older_one_is_set() {
    let with = |url: &'static str, older: &'static str| {
        S3Access::read(|name| Some(if name == "AWS_ENDPOINT" { older } else { url }.into()))
    };
    assert!(with("http://127.0.0.1:1", "no endpoint").is_ok());
    assert!(with("no endpoint", "http://127.0.0.1:1").is_err());
}

#[test]
fn a_bucket_with_its_own_endpoint_is_never_sent_the_usual_keys() {
    let variable = |name: &str| {
        let is_set = !name.contains("_FOR_") || name == "AWS_ENDPOINT_URL_FOR_FAR_AWAY";
        is_set.then(|| "http://127.0.0.1:1".into())
    };
    assert!(S3Access::of_bucket("near", variable).is_ok());
    let Err(Error::Setup(problem)) = S3Access::of_bucket("far-away", variable) else { panic!() };
    assert!(problem.ends_with("AWS_ACCESS_KEY_ID_FOR_FAR_AWAY"), "{problem}");
}

#[test]
fn settings_are_read_as_they_are_written_and_mistakes_are_refused() {
    for text in ["file:///mnt/my%20archive", "s3://bucket/a/b", "s3://bucket/", "../../archive"] {
        assert_eq!(text.parse::<Location>().unwrap().to_string(), text);
    }
    assert_eq!("file:///a b".parse(), Ok(Location::Folder("/a b".into())));
    for text in ["", "file://archive/x", "s3://", "s3:/bucket", "gs://bucket", "s3://id:key@bucket"]
    {
        assert!(text.parse::<Location>().is_err(), "{text}");
    }
    assert_eq!("1D".parse(), Ok(Retention::default()));
    assert!(["29s", "30", "soon"].iter().all(|text| text.parse::<Retention>().is_err()));
}

#[tokio::test]
async fn a_folder_is_listed_in_order_and_part_of_an_object_is_read() {
    let dir = tempfile::tempdir().unwrap();
    let archive = in_folder(dir.path());
    assert_eq!(archive.list("log").await, Ok(Vec::new()));
    for name in [NAME, "log/b/inner", "log/a", "other"] {
        archive.store(name, "history".into()).await.unwrap();
    }
    let listed = [("a", Some(7)), ("b", None), ("first", Some(7))];
    assert_eq!(
        archive.list("log").await,
        Ok(listed.map(|(name, size)| (name.into(), size)).into())
    );
    assert_eq!(archive.fetch_range(NAME, 2..5, Some).await, Ok("sto".into()));
}

/// A bucket that has only `chain/log/secret`, lets it be listed, and forbids all else.
async fn serve_only_listings(listener: TcpListener) {
    loop {
        let mut socket = BufReader::new(listener.accept().await.unwrap().0);
        let mut request = String::new();
        while !request.ends_with("\r\n\r\n") && socket.read_line(&mut request).await.unwrap() > 0 {}
        let listing = "<ListBucketResult><Contents><Key>chain/log/secret</Key><Size>7</Size>\
            <LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";
        let (status, body) = match request.contains("prefix=chain%2Flog%2F") {
            true => ("200 OK", listing),
            false => ("403 Forbidden", ""),
        };
        let head = format!("connection: close\r\ncontent-length: {}", body.len());
        let reply = format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}");
        socket.write_all(reply.as_bytes()).await.unwrap();
    }
}

#[tokio::test]
async fn a_forbidden_object_is_missing_only_if_a_listing_lacks_it() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(serve_only_listings(listener));
    let location = "s3://bucket".parse().unwrap();
    let archive = Archive::open_with(&location, "chain", |_| access(endpoint)).unwrap();
    for missing in [NAME, "log/sec", "log/third"] {
        assert_eq!(archive.find(missing).await, Ok(None));
        assert_eq!(archive.read_start(missing, 1).await, Ok(None));
        assert!(matches!(archive.size(missing).await, Err(Error::Missing(_))));
    }
    assert!(matches!(read(&archive, "history").await, Err(Error::Missing(_))));
    assert!(matches!(archive.fetch_range(NAME, 0..1, Some).await, Err(Error::Missing(_))));
    assert!(matches!(archive.find("log/secret").await, Err(Error::Unreadable(..))));
    assert!(matches!(archive.find("ledger/first").await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_command_waits_out_an_outage_but_not_for_ever() {
    let (store, started) = (Memory::default(), tokio::time::Instant::now());
    store.set_faults(move |_, _| (started.elapsed() < INSIST_FOR * 3 / 2).then_some(Fault::Away));
    let archive = store.archive("chain").insisting();
    assert!(matches!(archive.read(NAME).await, Err(Error::Unavailable(_))));
    assert!(started.elapsed() >= INSIST_FOR);
    assert_eq!(archive.read(NAME).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn calls_that_were_never_answered_hold_no_turn_past_a_fixed_limit() {
    let (memory, limit) = (Memory::default(), Duration::from_secs(5));
    let archive = memory.archive("epochs").with_fixed_limit(limit);
    memory.set_faults(|_, _| Some(Fault::Slow(Duration::from_secs(86_400))));
    for _ in 0..10 {
        let began = tokio::time::Instant::now();
        let calls = futures::future::join_all((0..CALLS_AT_ONCE).map(|_| archive.list(""))).await;
        assert!(calls.iter().all(Result::is_err) && began.elapsed() <= limit);
    }
    memory.set_faults(|_, _| None);
    assert_eq!(archive.list("").await, Ok(Vec::new()));
}
