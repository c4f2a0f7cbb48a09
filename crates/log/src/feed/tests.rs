//! These run on a paused clock, so every duration is exact.

use std::pin::Pin;

use futures::StreamExt;
use kestrel_protocol::{encoding::decode, log::LogBatch};
use parking_lot::Mutex;

use super::*;
use crate::{
    fixtures::{InMemory, order, params, tx},
    reader::ViewTables,
};

type Batches = Pin<Box<dyn Stream<Item = LogBatch>>>;

struct Served {
    log: Arc<Mutex<InMemory>>,
    feed: Arc<Feed>,
    status: watch::Sender<Status>,
}

impl Served {
    fn new() -> Self {
        let log = Arc::new(Mutex::new(InMemory::before_the_first_cut(params())));
        let (status, watched) = watch::channel(Status { in_touch: true, ..Status::default() });
        let disk = log.clone();
        let tables: ViewTables = Arc::new(move || Box::new(disk.lock().tables.clone()));
        let reader = Arc::new(Reader::new(tables, None));
        let feed = Arc::new(Feed::new(log.lock().config.tail.clone(), reader, watched, 0));
        let paced = feed.clone();
        tokio::spawn(async move { paced.pace().await });
        Self { log, feed, status }
    }

    fn follow(&self, role: Role, from: u64) -> Batches {
        self.feed.clone().follow(role, Position(from)).map(|bytes| decode(&bytes).unwrap()).boxed()
    }

    fn append(&self, ids: std::ops::Range<u64>, bytes: usize) {
        self.log.lock().append(1, ids.map(|id| tx(id, bytes)).collect(), 0);
    }
}

/// The next batch's first position and length, and the milliseconds that it took.
async fn next(batches: &mut Batches) -> Option<(u64, usize, u128)> {
    let start = Instant::now();
    let batch = tokio::time::timeout(Duration::from_secs(5), batches.next()).await.ok()??;
    Some((batch.first.0, batch.records.len(), start.elapsed().as_millis()))
}

#[tokio::test(start_paused = true)]
async fn heartbeats_come_only_from_a_replica_that_knows_where_the_log_ends() {
    let served = Served::new();
    let mut batches = served.follow(Role::Rpc, 0);
    assert_eq!(next(&mut batches).await, Some((0, 0, 0)));
    assert_eq!(next(&mut batches).await, Some((0, 0, 100)));
    assert_eq!(next(&mut served.follow(Role::Rpc, 1)).await, None);
    served.status.send_modify(|status| status.in_touch = false);
    assert_eq!(next(&mut batches).await, None);
    served.append(0..1, 9);
    assert!(matches!(next(&mut batches).await, Some((0, 1, _))));
}

#[tokio::test(start_paused = true)]
async fn transactions_share_messages_and_control_records_do_not_wait() {
    let served = Served::new();
    let mut rpcs: Vec<_> = (0..40).map(|_| served.follow(Role::Rpc, 0)).collect();
    let mut verifier = served.follow(Role::Verifier, 0);
    served.append(0..1, 9);
    tokio::task::yield_now().await;
    assert_eq!(next(&mut rpcs[0]).await, Some((0, 1, 0)));
    assert_eq!(next(&mut verifier).await, Some((0, 1, 0)));
    served.append(1..2, 9);
    served.append(2..3, 9);
    assert_eq!(next(&mut rpcs[0]).await, Some((1, 2, 10)));
    served.log.lock().publish(1, order());
    assert_eq!(next(&mut rpcs[0]).await, Some((3, 1, 0)));
    assert_eq!(next(&mut verifier).await, Some((1, 3, 190)));
    served.append(3..3 + RELAXED_RECORDS, 9);
    assert_eq!(next(&mut verifier).await, Some((4, RELAXED_RECORDS as usize, 50)));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_follower_delays_nobody_and_then_catches_up_from_disk() {
    let served = Served::new();
    let (mut prompt, mut stalled) = (served.follow(Role::Rpc, 0), served.follow(Role::Rpc, 3));
    for round in 0..64 {
        served.append(round * 8..round * 8 + 8, 120_000);
        assert!(matches!(next(&mut prompt).await, Some((first, 8, ..=2)) if first == round * 8));
        sleep(Duration::from_millis(60)).await;
    }
    assert!(served.feed.tail.frame(Position(3), 0).is_none());
    let mut records = Vec::new();
    while records.len() < 512 {
        let batch = stalled.next().await.unwrap();
        assert_eq!((batch.first.0, batch.end.0), (records.len() as u64, 512));
        records.extend(batch.records);
    }
    assert!(records == served.log.lock().records(0));
}
