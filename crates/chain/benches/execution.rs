//! Drives a [`Chain`] with the reference mix, with no network and no signatures.
//!
//!     cargo bench -p kestrel-chain --bench execution -- ROLE WALLETS TX_PER_S SECONDS [SEED] [TOKEN] [PATTERN] [paced]
//!
//! A `builder` predicts every answer, and hears Harrowgate's a little later. A `follower` executes
//! as far as the hold list answers, and `reference` is a follower on the reference executor. Each
//! keeps eight blocks in flight. The log's clock runs at `TX_PER_S`. Records arrive as fast as they
//! are taken, or with `paced`, on that clock, which shows how long after its cut a block is sealed.
//! `TOKEN` is `plain`, `regulated` or `opaque`, in place of the development token.
//! `PATTERN` is `busy` or `relayed`, for a few accounts in most payments or money that is spent as it arrives.
//! Set `MIMALLOC_PURGE_DELAY=600000` to keep freed memory, as a node does.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::task::Waker;
use std::time::{Duration, Instant};

use cpu_time::{ProcessTime, ThreadTime};
use kestrel_chain::testing::{self, CREATED_MS, Pattern, Token, Traffic, hold_all};
use kestrel_chain::{Block, Chain, ChainOptions, Decoded, Event, ExecutorKind, Mode, Predictor};
use kestrel_protocol::batch::{Batch, PackedTxs};
use kestrel_protocol::holds::{HoldEntry, HoldUpdate};
use kestrel_protocol::ledger::LedgerUpdate;
use kestrel_protocol::log::{Entry, Record};
use kestrel_protocol::{Answer, BlockHash, NodeTag, Params, Position, Question};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_MS: u64 = 2;
const IN_FLIGHT: usize = 8;
/// Batches that are decoded and not yet executed.
const BACKLOG: usize = 32;
const DECODERS: usize = 2;

/// The log as its feed carries it: each batch with its first position and its time from the start.
type Feed = Vec<(Position, u64, Batch)>;

fn feed(traffic: &mut Traffic, params: &Params, tx_per_s: u64, seconds: u64) -> Feed {
    let (mut feed, mut position) = (Vec::new(), 0);
    for at_ms in (0..=seconds * 1000).step_by(BATCH_MS as usize) {
        let timestamp_ms = CREATED_MS + at_ms;
        if at_ms.is_multiple_of(params.block_interval_ms) {
            let cut = Record { timestamp_ms, entry: Entry::Cut };
            feed.push((Position(position), at_ms, Batch::Records(vec![cut])));
            position += 1;
        }
        let txs = Vec::from_iter((0..tx_per_s * BATCH_MS / 1000).map(|_| traffic.next_tx()));
        let (origin, packed) = (NodeTag::default(), PackedTxs::pack(&txs));
        let batch = Batch::Transactions { timestamp_ms, origin, txs: packed, id: 0 };
        feed.push((Position(position), at_ms, batch));
        position += txs.len() as u64;
    }
    feed
}

/// Unpacks and decodes on other threads, as a node does.
fn decode(
    feed: Feed,
    paced_from: Option<Instant>,
) -> impl FnMut() -> Option<(Position, Vec<Decoded>)> {
    let mut shares = vec![Feed::new(); DECODERS];
    feed.into_iter().enumerate().for_each(|(at, batch)| shares[at % DECODERS].push(batch));
    let start = |share: Feed| {
        let (decoded, taken) = mpsc::sync_channel(BACKLOG);
        let thread = std::thread::Builder::new().name("decode".into()).spawn(move || {
            for (first, at_ms, batch) in share {
                let due = paced_from.map(|start| start + Duration::from_millis(at_ms));
                std::thread::sleep(due.map_or(Duration::ZERO, |due| due - Instant::now()));
                let _ = decoded
                    .send((first, Decoded::batch(first, batch.into_records(), Mode::Speculate)));
            }
        });
        thread.expect("a thread starts");
        taken
    };
    let mut queues = VecDeque::from_iter(shares.into_iter().map(start));
    move || {
        let batch = queues[0].try_recv().ok()?;
        queues.rotate_left(1);
        Some(batch)
    }
}

/// Predicts if it has the chain's parameters.
struct HoldsAll(Option<Arc<Params>>);

impl Predictor for HoldsAll {
    fn leads(&self) -> bool {
        self.0.is_some()
    }

    fn predict(&mut self, _: u64, question: &Question) -> Option<Answer> {
        self.0.as_ref().map(|params| hold_all(params, question))
    }

    fn on_answer(&mut self, _: u64, _: &Question, _: &Answer) {}
}

/// Runs the whole feed, and returns the hold list. With `listed`, that is known from the start.
fn run(
    mut chain: Chain,
    feed: Feed,
    listed: Option<Vec<HoldEntry>>,
    is_paced: bool,
) -> Vec<HoldEntry> {
    let (params, last_ms) = (chain.params().clone(), feed[feed.len() - 1].1);
    let mut predictor = HoldsAll(listed.is_none().then(|| params.clone()));
    let mut list = listed.unwrap_or_default();
    chain.wake_when_sealed(Waker::noop().clone());
    chain.on_holds(HoldUpdate { epoch: 0, after: chain.holds().1, entries: list.clone() });
    let (mut report, mut sealed_ms) = (Report::new(), 0);
    let mut next = decode(feed, is_paced.then_some(report.started));
    while sealed_ms + params.block_interval_ms <= last_ms {
        if !chain.has_work() && chain.predictions().is_empty() {
            std::thread::sleep(Duration::from_micros(200));
        }
        while chain.log_end().0 < chain.executed_to().0 + 20_000
            && let Some((first, records)) = next()
        {
            chain.on_log(first, records);
        }
        let answered =
            chain.predictions().iter().map(|(asked, it)| HoldEntry::new(asked, it.clone()));
        let update = HoldUpdate { epoch: 0, after: chain.holds().1, entries: answered.collect() };
        list.extend_from_slice(&update.entries);
        for event in chain.advance_with(&mut predictor).expect("the chain is its own") {
            if let Event::Proposed(block) = event {
                sealed_ms = block.manifest.v2().expect("a new chain").end_ms - CREATED_MS;
                report.print(&block, is_paced.then_some(sealed_ms));
            }
        }
        chain.on_holds(update);
        if chain.branch().len() > IN_FLIGHT {
            let commits = vec![chain.branch()[0].block.proposal()];
            let holds = HoldUpdate { after: chain.holds().1, ..HoldUpdate::default() };
            chain.on_ledger(LedgerUpdate { commits, holds, heartbeat: *chain.ledger() });
        }
    }
    report.print_summary();
    list
}

/// The time since the last block.
struct Report {
    started: Instant,
    last: (Instant, ThreadTime, ProcessTime),
    /// For each block, the microseconds of each kind that a transaction took.
    times: Vec<[f64; 3]>,
    last_hash: BlockHash,
}

impl Report {
    fn new() -> Self {
        println!(
            "block      txs  tx_per_s  wall_us  thread_us  process_us  after_cut_ms  resident_mib"
        );
        Self {
            started: Instant::now(),
            last: Self::now(),
            times: Vec::new(),
            last_hash: BlockHash::ZERO,
        }
    }

    fn now() -> (Instant, ThreadTime, ProcessTime) {
        (Instant::now(), ThreadTime::now(), ProcessTime::now())
    }

    /// The means over the blocks after the first. Every role and executor must give the same hash.
    fn print_summary(&self) {
        let later = &self.times[1.min(self.times.len() - 1)..];
        let [wall, thread, process] =
            [0, 1, 2].map(|kind| later.iter().map(|it| it[kind]).sum::<f64>() / later.len() as f64);
        let hash = self.last_hash;
        println!("mean {wall:.3} wall_us {thread:.3} thread_us {process:.3} process_us {hash}");
    }

    fn print(&mut self, block: &Block, cut_ms: Option<u64>) {
        let (wall, thread, process) = std::mem::replace(&mut self.last, Self::now());
        let (number, txs) = (block.header.number, block.txs.len());
        let [wall, thread, process] = [wall.elapsed(), thread.elapsed(), process.elapsed()]
            .map(|time| time.as_secs_f64() * 1e6 / txs as f64);
        self.times.push([wall, thread, process]);
        self.last_hash = block.hash();
        let late = cut_ms.map_or(0, |ms| self.started.elapsed().as_millis() as i64 - ms as i64);
        let (rate, mib) = (1e6 / wall, resident_mib().unwrap_or(0));
        println!(
            "{number:5} {txs:8} {rate:9.0} {wall:8.2} {thread:10.2} {process:11.2} {late:13} {mib:13}"
        );
    }
}

fn resident_mib() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.split_once("VmRSS:")?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? / 1024)
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let has = |word: &str| arguments.iter().any(|argument| argument == word);
    let mut numbers = arguments.iter().filter_map(|argument| argument.parse::<u64>().ok());
    let [wallets, tx_per_s, seconds, seed] =
        [400_000, 50_000, 20, 1].map(|default| numbers.next().unwrap_or(default));
    let pool = rayon::ThreadPoolBuilder::new().thread_name(|index| format!("compute-{index}"));
    pool.build_global().expect("rayon has not started");
    let mut traffic = Traffic::among(wallets as usize).with_seed(seed);
    let patterns = [("busy", Pattern::Busy), ("relayed", Pattern::Relayed)];
    traffic.pattern = patterns.into_iter().find(|it| has(it.0)).map_or(Pattern::Uneven, |it| it.1);
    let tokens =
        [("plain", Token::Plain), ("regulated", Token::Regulated), ("opaque", Token::Opaque)];
    let token = tokens.into_iter().find(|(name, _)| has(name));
    let feed = feed(&mut traffic, &testing::params(), tx_per_s, seconds);
    // Each run has its own genesis, and lets go of it as a node does.
    let chain = |executor, keeps_receipts, wallets: &[_]| {
        let (_, genesis) = testing::genesis(testing::params(), wallets);
        let genesis = token.map_or(genesis.clone(), |(_, token)| token.replace_in(&genesis));
        Chain::with(genesis, ChainOptions { executor, keeps_receipts })
    };
    let is_builder = !has("follower") && !has("reference");
    println!("builder");
    // A follower needs only the hold list of this run, which is the same whoever else has an account.
    let funded = if is_builder { traffic.addresses.clone() } else { traffic.payers() };
    let builder = chain(ExecutorKind::Fast, false, &{ funded });
    let list = run(builder, feed.clone(), None, is_builder && has("paced"));
    if !is_builder {
        println!("follower");
        let kind = if has("reference") { ExecutorKind::Reference } else { ExecutorKind::Fast };
        run(chain(kind, true, &traffic.addresses), feed, Some(list), has("paced"));
    }
}
