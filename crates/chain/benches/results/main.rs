//! Two ways for an rpc node to follow the chain, on the same blocks: execute the log, as the product
//! does, or receive each block's results and check them against its header.
//!
//!     cargo bench -p kestrel-chain --bench results -- WALLETS TRANSACTIONS_PER_SECOND BLOCKS
//!
//! This process is the log and the builder. Each follower is a process of its own on a loopback socket.

mod executing;
mod receiving;
mod wire;

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use kestrel_chain::testing::{self, Traffic};
use kestrel_chain::{Block, Denials, Draft, Step};
use kestrel_net::unix_ms;
use kestrel_protocol::log::{Entry, Record};
use wire::{Link, Report};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DESIGNS: [&str; 2] = ["executes", "receives"];
const TICK: Duration = Duration::from_millis(20);
const TICKS_PER_BLOCK: usize = 100;
/// Blocks that are left out of the figures, while the processes' memory grows.
const WARM_UP: usize = 3;

fn main() -> anyhow::Result<()> {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let [wallets, per_s, blocks] =
        [400_000, 1_500, 10].map(|usual| numbers.next().unwrap_or(usual));
    let mut traffic = Traffic::among(wallets);
    let (_, mut head) = testing::genesis(testing::params(), &traffic.addresses);
    if let Ok(role) = std::env::var("FOLLOWER") {
        let (design, address) = role.split_once('@').context("FOLLOWER is DESIGN@ADDRESS")?;
        let follow = if design == DESIGNS[0] { executing::follow } else { receiving::follow };
        return follow(Link::new(TcpStream::connect(address)?)?, head);
    }

    let [mut executing, mut receiving] = [start(DESIGNS[0], wallets)?, start(DESIGNS[1], wallets)?];
    let (mut sealed_ms, mut encoding) = (Vec::new(), Duration::ZERO);
    for number in 0..WARM_UP + blocks {
        let block = build(&head, &mut traffic, per_s, &mut executing)?;
        sealed_ms.push(unix_ms());
        executing.send(&executing::Message::Sealed(block.proposal().into()));
        let started = Instant::now();
        receiving.send(&receiving::Results::of(&block, &head)?);
        encoding += if number < WARM_UP { Duration::ZERO } else { started.elapsed() };
        head = Arc::new(block);
    }
    let txs = (blocks * head.txs.len()) as f64;
    println!("design    µs CPU/tx  bytes/tx  ms after the seal  ms until a transaction's outcome");
    println!("                                  median    worst             mean    worst");
    for (design, link) in DESIGNS.into_iter().zip([&mut executing, &mut receiving]) {
        let reports = sealed_ms.iter().map(|_| link.receive()?.context("a follower stopped"));
        print(design, &reports.collect::<anyhow::Result<Vec<_>>>()?, &sealed_ms, txs);
    }
    println!("the peer spent {:.1} µs a transaction on results", encoding.as_micros() as f64 / txs);
    Ok(())
}

/// Starts a follower, which connects once it has built block 0 and exits when the link closes.
fn start(design: &str, wallets: usize) -> anyhow::Result<Link> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut command = Command::new(std::env::current_exe()?);
    command
        .arg(wallets.to_string())
        .env("FOLLOWER", format!("{design}@{}", listener.local_addr()?));
    let mut child = command.spawn()?;
    std::thread::spawn(move || child.wait());
    Link::new(listener.accept()?.0)
}

/// Plays one block interval of the log to `follower`, and executes it meanwhile.
fn build(
    parent: &Arc<Block>,
    traffic: &mut Traffic,
    per_s: usize,
    follower: &mut Link,
) -> anyhow::Result<Block> {
    let (mut draft, started) =
        (Draft::new(testing::params().into(), parent.clone()), Instant::now());
    for tick in 1..=TICKS_PER_BLOCK {
        let txs = (0..per_s * TICK.as_millis() as usize / 1000).map(|_| traffic.next_tx());
        let entries =
            txs.map(Entry::Transaction).chain((tick == TICKS_PER_BLOCK).then_some(Entry::Cut));
        let entries = Vec::from_iter(entries);
        std::thread::sleep((TICK * tick as u32).saturating_sub(started.elapsed()));
        let stamp_ms = unix_ms();
        let records = Vec::from_iter(entries.into_iter().map(|entry| Record { stamp_ms, entry }));
        let steps = executing::steps(&draft, &records);
        follower.send(&executing::Message::Log(records));
        draft.push_all(&Vec::<&Step>::from_iter(&steps), &Denials::default())?;
    }
    Ok(draft.seal())
}

fn print(design: &str, reports: &[Report], sealed_ms: &[u64], txs: f64) {
    let (before, counted) = (&reports[WARM_UP - 1], &reports[WARM_UP..]);
    let last = &reports[reports.len() - 1];
    let delays = counted.iter().zip(&sealed_ms[WARM_UP..]);
    let mut delays =
        Vec::from_iter(delays.map(|(report, at)| report.checked_ms.saturating_sub(*at)));
    delays.sort();
    println!(
        "{design}  {:9.1}  {:8.0}  {:8}  {:7}  {:15.0}  {:7}",
        (last.cpu_us - before.cpu_us) as f64 / txs,
        (last.bytes - before.bytes) as f64 / txs,
        delays[delays.len() / 2],
        delays[delays.len() - 1],
        counted.iter().map(|report| report.waits.total_ms).sum::<u64>() as f64 / txs,
        counted.iter().map(|report| report.waits.longest_ms).max().unwrap_or(0),
    );
}
