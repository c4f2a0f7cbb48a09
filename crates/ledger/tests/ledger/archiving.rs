//! A real group whose history goes to the archive, and is served from there.

use std::{fs, path::PathBuf, process::Command, time::Duration};

use alloy_primitives::B256;
use futures::future::join_all;
use kestrel_archive::{Location, Retention, Settings};
use kestrel_ledger::rules::token_hash;
use kestrel_protocol::{
    Role,
    ledger::{ReclaimToken, Verdict},
};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    group::{Group, TIMEOUT, offer, request, until},
    one_officer::attempt,
    sockets::{call, next, subscribe},
    world::leg,
};

pub type Call = (&'static str, &'static str, Value);

/// From each replica in turn.
async fn answers(group: &Group, (party, method, params): &Call) -> Vec<Result<Value, Value>> {
    let mut answers = Vec::new();
    for _ in &group.nodes {
        answers.push(group.send(Some(party), method, json!([params])).await);
    }
    answers
}

pub async fn assert_unavailable(group: &Group, call: &Call) {
    let answered = async {
        // A replica drops a segment a moment after the leader does.
        while answers(group, call).await.iter().any(|answer| {
            !answer.as_ref().is_err_and(|error| error["reason"] == "archive_unavailable")
        }) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, answered).await.unwrap_or_else(|_| panic!("{call:?} needs no archive"));
}

/// Returns once `call` fails whenever the archive in `folder` is away. [`has_dropped_all`] cannot show
/// that, since rows reach their files only at the next checkpoint.
pub async fn until_only_archived(group: &Group, folder: &std::path::Path, call: &Call) {
    let away = folder.with_extension("probed");
    let dropped = async {
        loop {
            until(|| has_dropped_all(group)).await;
            fs::rename(folder, &away).unwrap();
            let answers = answers(group, call).await;
            fs::rename(&away, folder).unwrap();
            if answers.iter().all(Result::is_err) {
                return;
            }
            sleep(Duration::from_secs(2)).await;
        }
    };
    timeout(TIMEOUT, dropped).await.unwrap_or_else(|_| panic!("{call:?} is never dropped"));
}

fn objects(folder: PathBuf) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { objects(path) } else { vec![path] }).collect()
}

/// Whether every replica has deleted its segment files.
pub fn has_dropped_all(group: &Group) -> bool {
    let files = group.nodes.iter().flat_map(|node| objects(node.data_dir.clone()));
    !files.into_iter().any(|file| file.parent().unwrap().ends_with("segments"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_history_is_served_from_the_archive_or_not_at_all_and_live_state_never_needs_it() {
    let home = tempfile::tempdir().unwrap();
    let [folder, away] = ["archive", "away"].map(|name| home.path().join(name));
    let retain = Retention(Duration::from_secs(1));
    let settings = Settings::new(Location::Folder(folder.clone()), retain);
    let group = Group::configured(|node| node.archive = Some(settings.clone())).await;

    let creates = (0..300).map(|_| request("createAllocation", json!([group.command(offer())])));
    group.post(Some("alder"), Value::from_iter(creates).to_string()).await.bytes().await.unwrap();
    let [live, revoked]: [B256; 2] = [group.live().await, group.live().await];
    let revoke = json!({ "commandId": "once", "id": revoked });
    group.read("alder", "revokeAllocation", revoke.clone()).await;
    let settled = leg(1, live, 7);
    let submission = group.list(std::slice::from_ref(&settled)).await.first_block();
    let ledger = group.builder().group(Role::Ledger);
    assert_eq!(ledger.call(&submission, TIMEOUT).await, Ok(Verdict::Committed));

    let old: [Call; 6] = [
        ("birch", "getUpdates", json!({ "after": "0x3" })),
        ("alder", "listAllocations", json!({ "limit": "0x3e8" })),
        ("birch", "getWithdrawal", json!({ "id": settled.id })),
        ("operator", "getCommit", json!({ "number": "0x1" })),
        ("operator", "getConfirmers", json!({ "blockNumber": "0x1" })),
        ("alder", "revokeAllocation", revoke),
    ];
    let local: [Call; 3] = [
        ("alder", "listAllocations", json!({ "state": "offered" })),
        ("alder", "getAllocation", json!({ "id": revoked })),
        ("operator", "getWithdrawal", json!({ "id": live })),
    ];
    // A bank cannot tell other banks' withdrawal from one that does not exist.
    let absent: [Call; 2] =
        [settled.id, live].map(|id| ("cedar", "getWithdrawal", json!({ "id": id })));
    let ask = async |calls: &[Call]| {
        join_all(calls.iter().map(|call| answers(&group, call))).await.concat()
    };
    // The folder is not there yet, so nothing can have been dropped.
    until(|| {
        group.nodes.iter().any(|it| it.health.status().details.contains_key("archiveProblem"))
    })
    .await;
    let (old_answers, local_answers) = (ask(&old).await, ask(&local).await);
    assert!(old_answers.iter().all(|answer| answer.as_ref().is_ok_and(|it| !it.is_null())));

    fs::create_dir(&folder).unwrap();
    for call in &old {
        until_only_archived(&group, &folder, call).await;
    }
    assert_eq!(ask(&old).await, old_answers);
    assert_eq!(ask(&absent).await, vec![Ok(Value::Null); 6]);
    assert_eq!(ledger.call(&submission, TIMEOUT).await, Ok(Verdict::Committed));

    fs::rename(&folder, &away).unwrap();
    for call in &old {
        assert_unavailable(&group, call).await;
    }
    assert_eq!(ask(&local).await, local_answers);
    assert_eq!(ask(&absent).await, vec![Ok(Value::Null); 6]);

    let whole =
        Vec::from_iter(objects(away.clone()).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    for (bytes, path) in &whole {
        fs::write(path, Vec::from_iter(bytes.iter().map(|byte| byte ^ 1))).unwrap();
    }
    fs::rename(&away, &folder).unwrap();
    for call in &old {
        assert_unavailable(&group, call).await;
    }
    for (bytes, path) in whole {
        fs::write(folder.join(path.strip_prefix(&away).unwrap()), bytes).unwrap();
    }
    assert_eq!(ask(&old).await, old_answers);
    let topped = group.write("alder", "topUpAllocation", json!({ "id": live, "amount": "0x1" }));
    assert_eq!(topped.await["amount"], "0x5e");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_damaged_segment_shows_a_stranger_nothing() {
    let home = tempfile::tempdir().unwrap();
    let retain = Retention(Duration::from_secs(1));
    let settings = Settings::new(Location::Folder(home.path().into()), retain);
    let group = Group::configured(|node| node.archive = Some(settings.clone())).await;
    let settled = leg(1, group.live().await, 7);
    let submission = group.list(std::slice::from_ref(&settled)).await.first_block();
    let ledger = group.builder().group(Role::Ledger);
    assert_eq!(ledger.call(&submission, TIMEOUT).await, Ok(Verdict::Committed));
    assert!(group.read("birch", "getWithdrawal", json!({ "id": settled.id })).await.is_object());

    let has_leg =
        |path: &PathBuf| fs::read(path).is_ok_and(|it| it.windows(32).any(|it| it == settled.id));
    let of_leg = || Vec::from_iter(segments(home.path().into()).into_iter().filter(has_leg));
    until(|| !of_leg().is_empty() && has_dropped_all(&group)).await;
    let damaged = of_leg();
    group.write("alder", "createAllocation", offer()).await;
    let ask = async |bank, id| answers(&group, &(bank, "getWithdrawal", json!({ "id": id }))).await;
    let nulls = vec![Ok(Value::Null); group.nodes.len()];
    // Each replica drops the segment at its own moment.
    let only_that_is_lost = async {
        while ask("birch", settled.id).await.iter().any(Result::is_ok)
            || ask("cedar", B256::ZERO).await != nulls
        {
            damaged.iter().for_each(|path| fs::write(path, "damaged").unwrap());
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, only_that_is_lost).await.unwrap();
    assert_eq!(ask("cedar", settled.id).await, nulls, "a stranger can tell it from none");
    assert_unavailable(&group, &("birch", "getWithdrawal", json!({ "id": settled.id }))).await;
}

fn segments(archive: PathBuf) -> Vec<PathBuf> {
    objects(archive).into_iter().filter(|path| path.parent().unwrap().ends_with("ledger")).collect()
}

/// Stands pipes in for the archive's segments, so that reads of them hang until this is dropped.
struct Hung(Vec<PathBuf>);

impl Hung {
    fn new(folder: PathBuf) -> Self {
        let paths = segments(folder);
        paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        assert!(Command::new("mkfifo").args(&paths).status().unwrap().success());
        Self(paths)
    }
}

impl Drop for Hung {
    fn drop(&mut self) {
        for path in &self.0 {
            let _writer = fs::File::options().read(true).write(true).open(path);
            fs::remove_file(path).ok();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_waits_for_the_archive_holds_up_no_subscription_and_ends_with_its_token() {
    let home = tempfile::tempdir().unwrap();
    let retain = Retention(Duration::from_secs(1));
    let settings = Settings::new(Location::Folder(home.path().into()), retain);
    let group = Group::configured(|node| node.archive = Some(settings.clone())).await;
    let create = async || group.write("alder", "createAllocation", offer()).await;
    join_all((0..100).map(|_| create())).await;
    until(|| !segments(home.path().into()).is_empty() && has_dropped_all(&group)).await;
    let hung = Hung::new(home.path().into());

    let socket = group.socket(Some("alder")).await;
    let mut live = subscribe(&socket, json!({ "after": "0x64" })).await;
    let mut waiting = std::pin::pin!(call(&socket, "getUpdates", json!({})));
    let meanwhile = async {
        let _old = subscribe(&socket, json!({})).await;
        let made = create().await;
        assert_eq!(next(&mut live).await.unwrap()[0]["id"], made["id"]);
        let rotation = json!({ "party": "alder", "tokenHash": token_hash("new") });
        group.write("operator", "rotateToken", rotation).await;
        while next(&mut live).await.is_some() {}
    };
    tokio::select! {
        biased;
        ended = &mut waiting => panic!("the rest took until the read had ended: {ended:?}"),
        () = meanwhile => drop(hung),
    }
    assert_eq!(waiting.await, Err(-32001));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn returns_that_wait_for_the_archive_turn_no_transfer_away() {
    const RETURNS: usize = 1_280;
    /// A batch's turn is for at most this many writes, and a replica has room for two such turns.
    const TURN: usize = 1_024;
    let home = tempfile::tempdir().unwrap();
    let (folder, retain) = (home.path().join("archive"), Retention(Duration::from_secs(1)));
    fs::create_dir(&folder).unwrap();
    let settings = Settings::new(Location::Folder(folder.clone()), retain);
    let group = Group::configured(|node| node.archive = Some(settings.clone())).await;
    let (banks, mut legs) = (["birch", "cedar"], Vec::new());
    for (number, bank) in (1..).zip(banks) {
        let terms = json!({ "recipient": bank, "amount": "0x1", "drawer": "any" });
        let id = group.write("alder", "createAllocation", terms).await["id"].take();
        group.write(bank, "acceptAllocation", json!({ "id": id })).await;
        legs.push(crate::blocks::withdrawal(number, serde_json::from_value(id).unwrap(), bank, 1));
    }
    group.read("builder", "commit", json!(group.list(&legs).await.first_block())).await;
    let read = ("cedar", "getWithdrawal", json!({ "id": legs[1].id }));
    until_only_archived(&group, &folder, &read).await;
    let _hung = Hung::new(folder);

    let calls = |method, terms: Value, count| {
        Vec::from_iter((0..count).map(|_| request(method, json!([group.command(terms.clone())]))))
    };
    let batch = async |bank, calls: Vec<Value>| {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let post = http.post(group.cluster.topology.nodes[0].url.as_ref().unwrap());
        let reply = post.bearer_auth(bank).json(&calls).send().await;
        reply.unwrap().json::<Vec<Value>>().await.unwrap()
    };
    let returning =
        |id, count| calls("returnWithdrawal", json!({ "id": id, "reason": "AC04" }), count);
    let transfer = async |count| {
        let terms = json!({ "recipient": "birch", "amount": "0x1" });
        for reply in batch("alder", calls("transfer", terms, count)).await {
            assert_ne!(reply["error"]["data"]["reason"], "busy");
        }
    };
    let payees = || banks.into_iter().zip(&legs);
    let returns = join_all(payees().map(|(bank, leg)| batch(bank, returning(leg.id, RETURNS))));
    let transfers = async {
        loop {
            transfer(100).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        _ = returns => {}
        _ = transfers => {}
    }

    // One return is enough to keep its batch's whole turn. An offer shows that the batch has begun.
    let returns = join_all(payees().map(|(bank, leg)| {
        let (offer, invalid) =
            (calls("createAllocation", offer(), 1), calls("transfer", json!({}), TURN - 2));
        batch(bank, [returning(leg.id, 1), invalid, offer].concat())
    }));
    let transfers = async {
        for bank in banks {
            while group.read(bank, "getBalance", json!({})).await["allocated"] == "0x0" {
                sleep(Duration::from_millis(10)).await;
            }
        }
        transfer(TURN).await;
    };
    tokio::select! {
        _ = returns => {}
        () = transfers => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_archive_has_a_tokens_replacement_by_the_time_that_it_is_acknowledged() {
    replacements_are_archived(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_archive_has_a_reclaimed_token_by_the_time_that_it_is_acknowledged() {
    replacements_are_archived(true).await;
}

async fn replacements_are_archived(are_by_certificate: bool) {
    let (home, retain) = (tempfile::tempdir().unwrap(), Retention(Duration::from_secs(3_600)));
    let settings = Settings::new(Location::Folder(home.path().into()), retain);
    let group = Group::configured(|node| node.archive = Some(settings.clone())).await;
    let stored = |kind| {
        objects(home.path().into())
            .into_iter()
            .filter(move |it| it.to_str().unwrap().contains(kind))
    };
    until(|| stored("/entries/").count() > 0 && stored("/snapshots/").count() > 0).await;
    let ledger = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    if are_by_certificate {
        crate::reviewing::close(&group).await;
    }
    let (mut token, mut checked) = ("alder".to_owned(), 0);
    while checked < 10 {
        let new = format!("{token}'");
        assert!(new.len() < 30, "most answers are errors");
        let hash = token_hash(&new);
        let is_answered = match are_by_certificate {
            true => ledger.call(&ReclaimToken(hash), TIMEOUT).await.is_ok(),
            false => {
                attempt(&group, &token, "rotateOwnToken", &json!({ "tokenHash": hash })).await
                    == "done"
            }
        };
        token = new;
        if is_answered {
            checked += 1;
            // A new history's first snapshot may have it, and then no piece does.
            let mut pieces = stored("/entries/").chain(stored("/snapshots/")).flat_map(fs::read);
            assert!(
                pieces.any(|it| it.windows(32).any(|it| *it == hash[..])),
                "the archive lacks it"
            );
        }
    }
}

/// The numbers in the names of the ledger's objects of one kind, from the given place in each name on.
fn numbers_of(
    ledger: &std::path::Path,
    kind: &str,
    separator: char,
    skipped: usize,
) -> Vec<Vec<u64>> {
    let numbers = |path: PathBuf| {
        let parts = path.file_name().unwrap().to_str().unwrap().split(separator).skip(skipped);
        Vec::from_iter(parts.map_while(|it| it.parse().ok()))
    };
    let mut found = Vec::from_iter(objects(ledger.join(kind)).into_iter().map(numbers));
    found.retain(|numbers| numbers.len() >= 2);
    found.sort();
    found
}

/// Lets `change` alter the ledger's folder of the archive between two leaders. The entries must then
/// lead from the first snapshot to a later command with no gap.
async fn no_gap_follows(change: impl FnOnce(&std::path::Path)) {
    let home = tempfile::tempdir().unwrap();
    let folder = home.path().join("archive");
    fs::create_dir(&folder).unwrap();
    let retain = Retention(Duration::from_secs(3_600));
    let settings = Settings::new(Location::Folder(folder.clone()), retain);
    let group = Group::configured(|node| node.archive = Some(settings.clone())).await;
    let chain = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    let ledger = chain.join("ledger");
    let snapshots = || numbers_of(&ledger, "snapshots", '_', 1);
    let pieces = || numbers_of(&ledger, "entries", '-', 0);
    until(|| !snapshots().is_empty()).await;
    let first = snapshots()[0][0];
    while pieces().iter().filter(|it| it[0] > first).count() < 2 {
        let count = pieces().len();
        group.live().await;
        until(|| pieces().len() > count).await;
    }

    let partition = group.partition();
    until(|| group.nodes.iter().all(|it| !it.health.is_in_service())).await;
    sleep(Duration::from_secs(10)).await;
    let end = pieces().iter().map(|it| it[1]).max().unwrap();
    change(&ledger);
    drop(partition);
    until(|| !snapshots().is_empty() && pieces().iter().any(|it| it[1] > end)).await;

    let pieces = pieces();
    let lead_on =
        |reached: u64, it: &Vec<u64>| if it[0] <= reached { it[1].max(reached) } else { reached };
    let reached = pieces.iter().fold(first, lead_on);
    assert!(reached > first && pieces.iter().all(|it| it[1] <= reached), "{first}: {pieces:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_gap_follows_a_first_snapshot_that_lands_after_an_election() {
    // The next leader finds nothing that this one has sent, but for the note of its start.
    no_gap_follows(|ledger| {
        for kind in ["snapshots", "entries", "manifest"] {
            fs::remove_dir_all(ledger.join(kind)).ok();
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_gap_follows_a_snapshot_that_is_past_the_last_piece_at_an_election() {
    // The leader had stored a snapshot in place of its last piece. The next goes by the name alone.
    no_gap_follows(|ledger| {
        let last = objects(ledger.join("entries")).into_iter().max().unwrap();
        let end = last.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap();
        let snapshot = objects(ledger.join("snapshots")).into_iter().min().unwrap();
        let mut name = Vec::from_iter(snapshot.file_name().unwrap().to_str().unwrap().split('_'));
        name[1] = end;
        fs::copy(&snapshot, snapshot.with_file_name(name.join("_"))).unwrap();
        fs::remove_file(&last).unwrap();
    })
    .await;
}
