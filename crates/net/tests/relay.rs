//! Followers of a large cluster, over real connections, while relays die and return.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::stream;
use kestrel_net::{Caller, Net};
use kestrel_node::{
    Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    Position, Role,
    ledger::{GetHead, Heartbeat},
    log::{Entry, FollowLog, LogBatch, Record},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// Where the committed head ends, and so where the relays' memory starts.
const HEAD_END: u64 = 1_000;

/// Who is reading from the log replica, by a token that each stream holds.
type Readers = Arc<Mutex<Vec<(Role, Weak<()>)>>>;

/// A log that grows by a record every millisecond. A record's timestamp is its position.
fn serve_log(net: &Net) -> Readers {
    let (readers, began) = (Readers::default(), Instant::now());
    let seen = readers.clone();
    net.handle_stream(move |caller: Caller, request: FollowLog| {
        let token = Arc::new(());
        seen.lock().push((caller.role, Arc::downgrade(&token)));
        let batches = stream::unfold((request.from, token), move |(first, token)| async move {
            sleep(Duration::from_millis(20)).await;
            let end = Position(HEAD_END + began.elapsed().as_millis() as u64);
            let records =
                (first.0..end.0).map(|timestamp_ms| Record { timestamp_ms, entry: Entry::Cut });
            Some((
                Ok(LogBatch { first, records: records.collect(), end, generation: 0 }),
                (end, token),
            ))
        });
        async { Ok(batches) }
    });
    readers
}

async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(120), wait).await.unwrap_or_else(|_| panic!("never: {what}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_miss_nothing_and_return_to_the_relays() {
    let relays: Vec<_> = (0..4).map(|i| format!("rpc-{i}")).collect();
    let verifiers: Vec<_> = (0..100).map(|i| format!("verifier-{i}")).collect();
    let mut nodes = vec![("log", Role::Log), ("ledger", Role::Ledger)];
    nodes.extend(relays.iter().map(|name| (name.as_str(), Role::Rpc)));
    nodes.extend(verifiers.iter().map(|name| (name.as_str(), Role::Verifier)));
    let (dir, (genesis, secrets)) = (tempfile::tempdir().unwrap(), empty_genesis());
    let cluster = TestCluster::new(dir.path(), &genesis, &nodes);

    let (log, ledger) = (
        cluster.open("log", Secrets::default(), None).await,
        cluster.open("ledger", secrets, None).await,
    );
    let readers = serve_log(&log.net);
    let head = Heartbeat { end: Position(HEAD_END), ..Heartbeat::default() };
    ledger.net.handle(move |_: Caller, _: GetHead| async move { Ok(head) });
    let open_relay = async |name| {
        let node = cluster.open(name, Secrets::default(), None).await;
        node.net.relay_when_chosen(&genesis.params);
        node
    };
    let mut running = Vec::new();
    for name in &relays {
        running.push(open_relay(name).await);
    }

    // These start before the relays' memory, so they begin on the replica.
    let reached = Arc::new(Mutex::new(HashMap::new()));
    for name in &verifiers[..12] {
        let mut feed = cluster.client(name, Role::Verifier).feed(FollowLog { from: Position(0) });
        let (name, reached) = (name.clone(), reached.clone());
        reached.lock().insert(name.clone(), 0);
        tokio::spawn(async move {
            let mut next = 0;
            loop {
                for record in feed.next().await.records {
                    assert_eq!(record.timestamp_ms, next);
                    next += 1;
                }
                reached.lock().insert(name.clone(), next);
            }
        });
    }
    let direct = || {
        readers
            .lock()
            .iter()
            .filter(|(role, token)| *role == Role::Verifier && token.strong_count() > 0)
            .count()
    };
    let all_move_on = async |what| {
        let furthest = *reached.lock().values().max().unwrap();
        eventually(what, || reached.lock().values().all(|next| *next > furthest + 200)).await;
    };
    all_move_on("followers start").await;
    eventually("followers move to the relays", || direct() == 0).await;

    running[0].net.close();
    all_move_on("followers outlive one relay").await;
    eventually("the other relays take its followers", || direct() == 0).await;

    running.into_iter().for_each(|relay| relay.net.close());
    all_move_on("followers outlive every relay").await;
    eventually("followers use the replica", || direct() == 12).await;

    let _back = (open_relay(&relays[0]).await, open_relay(&relays[1]).await);
    eventually("followers return to the relays", || direct() == 0).await;
    all_move_on("followers carry on").await;
}
