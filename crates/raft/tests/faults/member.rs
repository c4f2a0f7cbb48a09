//! One replica as a process of its own, running a machine that numbers the IDs it is given.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use kestrel_faults::Control;
use kestrel_node::{Node, config::Config};
use kestrel_protocol::{Role, call};
use kestrel_raft::{
    Bytes, Machine, ReadTables, Replica, Table, Tables, decode, encode, segment_key,
};
use serde::{Deserialize, Serialize};

/// Names the config of the replica that this process is to run.
pub const CONFIG_VARIABLE: &str = "KESTREL_TEST_REPLICA";
const WORKERS: usize = 2;
const KEPT_LOG_BYTES: u64 = 1 << 20;

/// Padding this large is stored as rows of the ledger's usual size, which nothing reads.
pub const BALLAST_BYTES: usize = 1_000_000;

const PLACES: Table = Table("places");
const HISTORY: Table = Table("history");
const BALLAST: Table = Table("ballast");
/// The commands again, so that every test is one of segments, and of the files that they borrow.
const SEGMENTS: Table = Table("segments");
pub const COUNTERS: Table = Table("counters");

/// Gives `id` the next place, unless it has one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Put {
    pub id: u64,
    pub padding: Bytes,
}
call!(Put => u64, "/test/Put", &[Role::Operator]);

/// Every ID by place, linearizably.
#[derive(Clone, Serialize, Deserialize)]
pub struct List;
call!(List => Vec<u64>, "/test/List", &[Role::Operator]);

/// Blocks every thread of the member's main runtime for good. Its group's thread goes on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Freeze;
call!(Freeze => (), "/test/Freeze", &[Role::Operator]);

/// Has a thread borrow the replica's status for good, like one that is never scheduled again.
#[derive(Clone, Serialize, Deserialize)]
pub struct BorrowStatus;
call!(BorrowStatus => (), "/test/BorrowStatus", &[Role::Operator]);

#[derive(Clone, Serialize, Deserialize)]
pub struct EndPermit;
call!(EndPermit => (), "/test/EndPermit", &[Role::Operator]);

#[derive(Clone, Serialize, Deserialize)]
pub struct Look;
call!(Look => Seen, "/test/Look", &[Role::Operator]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seen {
    pub leading: bool,
    pub recovering: bool,
    pub in_touch: bool,
    pub term: u64,
}

/// The next place lives in memory between checkpoints.
pub struct Numbering {
    next: u64,
    last_ms: u64,
    slow_marker: PathBuf,
}

/// While this exists, the member takes a fifth of a second over each command.
pub fn slow_marker(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.slow"))
}

impl Machine for Numbering {
    type Config = PathBuf;
    type Command = Put;
    type Reply = u64;
    const FORMAT: u32 = 1;
    const TABLES: &[Table] = &[PLACES, HISTORY, COUNTERS, BALLAST, SEGMENTS];
    const ADDED_TABLES: usize = 1;
    const SEGMENTED: &[Table] = &[SEGMENTS];
    const APPEND_ONLY: &[Table] = &[HISTORY];

    fn load(slow_marker: &PathBuf, tables: &dyn ReadTables) -> Self {
        let (next, last_ms) = tables.get(COUNTERS, b"all").map_or((0, 0), |all| decode(&all));
        Self { next, last_ms, slow_marker: slow_marker.clone() }
    }

    fn apply(&mut self, now_ms: u64, mut put: Put, tables: &mut dyn Tables) -> u64 {
        assert!(now_ms >= std::mem::replace(&mut self.last_ms, now_ms), "time went back");
        if self.slow_marker.exists() {
            std::thread::sleep(Duration::from_millis(200));
        }
        if let Some(place) = tables.get(PLACES, &put.id.to_le_bytes()) {
            return decode(&place);
        }
        tables.put(PLACES, &put.id.to_le_bytes(), encode(&self.next));
        if put.padding.len() >= BALLAST_BYTES {
            let padding = std::mem::take(&mut put.padding);
            for (row, number) in padding.chunks(200).zip(0_u32..) {
                let key = [&self.next.to_be_bytes()[..], &number.to_be_bytes()].concat();
                tables.put(BALLAST, &key, padding.slice_ref(row));
            }
        }
        tables.put(HISTORY, &self.next.to_be_bytes(), encode(&put));
        tables.put(SEGMENTS, &segment_key(self.next / 128, self.next), encode(&put));
        self.next += 1;
        self.next - 1
    }

    fn checkpoint(&mut self, tables: &mut dyn Tables) {
        tables.put(COUNTERS, b"all", encode(&(self.next, self.last_ms)));
    }
}

/// The member's folder of faults.
pub fn control(dir: &Path, name: &str) -> Control {
    Control(dir.join(format!("{name}.faults")))
}

/// The whole files that a member has of a copy.
pub fn arrived(data: &Path) -> Vec<PathBuf> {
    let entries = data.join("raft/incoming").read_dir().into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|path| path.extension().is_none()).collect()
}

async fn run(path: &Path) -> Result<(), Box<dyn std::error::Error>> {
    let config = Config::read(path)?;
    let injector = control(path.parent().unwrap(), &config.name).obey(&config.data_dir)?;
    let node = Node::open(&config, Some(injector))?;
    let slow = slow_marker(path.parent().unwrap(), &config.name);
    let replica = Replica::<Numbering>::start_keeping(&node, slow, KEPT_LOG_BYTES).await?;
    let this = replica.clone();
    node.net.handle(move |_, put: Put| {
        let this = this.clone();
        async move { Ok(this.submit(put).await?) }
    });
    let this = replica.clone();
    node.net.handle(move |_, List| {
        let this = this.clone();
        async move {
            this.barrier().await?;
            let view = this.view();
            let ids = view.range(HISTORY, &[], None).map(|(_, put)| decode::<Put>(&put).id);
            let ids: Vec<_> = ids.collect();
            let again = view.range(SEGMENTS, &[], None).map(|(_, put)| decode::<Put>(&put).id);
            assert_eq!(ids, Vec::from_iter(again));
            Ok(ids)
        }
    });
    let this = replica.clone();
    node.net.handle(move |_, EndPermit| {
        this.serve_under(kestrel_raft::Permit::Ended);
        std::future::ready(Ok(()))
    });
    node.net.handle(|_, Freeze| async {
        let runtime = tokio::runtime::Handle::current();
        let block = async || std::thread::sleep(Duration::MAX);
        // From outside, so that each task goes to the queue that all workers share.
        std::thread::spawn(move || (0..WORKERS).for_each(|_| drop(runtime.spawn(block()))));
        Ok(())
    });
    let status = replica.status();
    node.net.handle(move |_, BorrowStatus| {
        let (status, (tell, borrowed)) = (status.clone(), tokio::sync::oneshot::channel());
        std::thread::spawn(move || {
            let _guard = status.borrow();
            tell.send(Ok(())).ok();
            std::thread::sleep(Duration::MAX);
        });
        async { borrowed.await.unwrap() }
    });
    let status = replica.status();
    node.net.handle(move |_, Look| {
        let kestrel_raft::Status { leading, recovering, in_touch, term, .. } = *status.borrow();
        std::future::ready(Ok(Seen { leading, recovering, in_touch, term }))
    });
    Err(replica.failed().await.into())
}

/// Not a test: the other tests start this binary again with only this selected.
#[test]
#[ignore = "run by the other tests, as their replicas"]
fn process() {
    let Some(config) = std::env::var_os(CONFIG_VARIABLE) else { return };
    tracing_subscriber::fmt().with_env_filter("warn,kestrel_raft=info").with_ansi(false).init();
    // The test holds the other end of stdin, so no replica outlives it.
    std::thread::spawn(|| {
        std::io::stdin().lines().for_each(drop);
        std::process::exit(2);
    });
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(WORKERS).enable_all().build();
    let error = runtime.unwrap().block_on(run(config.as_ref())).unwrap_err();
    eprintln!("{error}");
    std::process::exit(1);
}
