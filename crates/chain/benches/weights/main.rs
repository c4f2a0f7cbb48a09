//! Searches for the slowest use of every opcode and precompile, and fails if any takes longer than
//! the work that the meter counts for it. Run it after every upgrade of revm or the compiler.
//!
//!     cargo bench -p kestrel-chain --bench weights -- [PART_OF_A_NAME]
//!
//! Each case is a loop in one transaction, which is executed and sealed on one thread over a state of
//! 400,000 accounts and slots. Its time is the thread's least CPU time over several runs.

mod opcodes;
mod precompiles;
mod program;

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U256, keccak256};
use cpu_time::ThreadTime;
use kestrel_chain::testing::{self, Log, Traffic, Wallet, hold_all, unsigned};
use kestrel_chain::{Block, ExecutorKind, PendingBlock, Tuning, genesis_block};
use kestrel_protocol::genesis::GenesisAccount;
use kestrel_protocol::log::SignedTx;

use program::{Case, HOST, LARGE_CONTRACTS};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STATE_SIZE: usize = 400_000;
/// The budgets for work have room for a machine that is this much slower than the weights.
const TOLERANCE: f64 = 1.25;
/// A node seals on all its cores, and has at least this many.
const SEALING_THREADS: u32 = 2;
/// How many of an operation's slowest cases are timed again, for longer.
const FINALISTS: usize = 3;
/// A neighbour on the same core or cache can slow a machine by half for seconds at a time. So what
/// seems too slow is timed again, up to this many times and this far apart.
const RETRIES: usize = 5;
const RETRY_PAUSE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
struct Timing {
    ns: f64,
    work: f64,
    gas: f64,
}

impl Timing {
    fn ratio(&self) -> f64 {
        self.ns / self.work
    }
}

struct Bench {
    head: Arc<Block>,
    wallet: Wallet,
    /// Makes each run read other parts of the state, so that they are not in the processor's cache.
    salt: u64,
}

/// Otherwise other threads would speculate, and their time would not be counted.
fn on_this_thread() -> ExecutorKind {
    ExecutorKind::Tuned(Tuning { always_speculates: true, ..Tuning::default() })
}

fn address_of(case: usize) -> Address {
    Address::from_word(keccak256(format!("case {case}")))
}

impl Bench {
    fn new(cases: &[Case], mut wallets: Vec<Address>) -> Self {
        let wallet = Wallet::new(0);
        let (mut genesis, _) = testing::genesis(testing::params(), &[wallet.address]);
        wallets.push(wallet.address);
        genesis.wallets.as_mut().expect("it has wallets").count = wallets.len() as u64;
        let account = |code: Vec<u8>| GenesisAccount { code: code.into(), ..Default::default() };
        let slots = (0..STATE_SIZE).map(|slot| (U256::from(slot).into(), B256::repeat_byte(1)));
        let (balance, storage) = (U256::from(testing::BALANCE), slots.collect());
        genesis
            .accounts
            .insert(HOST, GenesisAccount { balance, storage, ..account(program::host()) });
        let large = (0..LARGE_CONTRACTS).map(program::large_contract);
        let cases =
            cases.iter().enumerate().map(|(index, it)| (address_of(index), it.code.clone()));
        genesis.accounts.extend(cases.chain(large).map(|(address, code)| (address, account(code))));
        let head = genesis_block(&genesis, &wallets).expect("a valid genesis").into();
        Self { head, wallet, salt: 0 }
    }

    /// Executes and seals one block, in which whatever is deferred runs too.
    fn time_block(&self, txs: Vec<SignedTx>) -> Timing {
        let (mut log, count) = (Log::default(), txs.len());
        for tx in txs {
            log.append(tx);
            log.now_ms += u64::from(count > 1 && log.steps.len() % 40 == 0);
        }
        log.cut(0);
        let (steps, params) = (Vec::from_iter(&log.steps), self.head.params.clone());
        let started = ThreadTime::now();
        let mut pending = PendingBlock::on(on_this_thread(), self.head.clone());
        pending.run(&steps, steps.len(), &mut |_, question| Some(hold_all(&params, question)));
        let (executing, work, block) = (started.elapsed(), pending.work() as f64, pending.seal());
        let ns = (executing + (started.elapsed() - executing) / SEALING_THREADS).as_nanos() as f64;
        assert_eq!(block.txs.len(), count, "{:?}", block.refusals.first().map(|it| it.reason));
        let is_success = block.receipts.iter().all(|receipt| receipt.success);
        Timing { ns, work, gas: if is_success { block.header.gas_used as f64 } else { f64::NAN } }
    }

    /// Transactions that have no funds or an early nonce, and are refused among 100,000 tombstones.
    fn time_refusals(&self) -> Timing {
        let (mut traffic, mut log) = (Traffic::among(STATE_SIZE), Log::default());
        let (_, mut head) = testing::genesis(testing::params(), &[]);
        let mut refuse = |count| {
            (0..count).for_each(|_| drop(log.append(traffic.next_tx())));
            log.outwait_queue(&head.params);
            log.cut(0);
            let (steps, params) = (Vec::from_iter(log.from(head.end())), head.params.clone());
            let (started, mut work) = (ThreadTime::now(), 0.0);
            while head.end().0 < log.steps.len() as u64 {
                let steps = &steps[steps.len() - log.from(head.end()).len()..];
                let mut pending = PendingBlock::on(on_this_thread(), head.clone());
                pending.run(steps, steps.len(), &mut |_, it| Some(hold_all(&params, it)));
                work += pending.work() as f64;
                head = pending.seal().into();
            }
            Timing { ns: started.elapsed().as_nanos() as f64, work, gas: 0.0 }
        };
        refuse(100_000);
        (0..5)
            .map(|_| refuse(20_000))
            .min_by(|a, b| a.ratio().total_cmp(&b.ratio()))
            .expect("it ran")
    }

    fn time_case(&mut self, index: usize, case: &Case, gas: u64, runs: usize) -> Timing {
        let run = |_| {
            self.salt += 1;
            let words = [address_of(index).into_word(), keccak256(self.salt.to_be_bytes())];
            let tx = unsigned(0, HOST.into(), 0, words.concat());
            let gas_limit = (gas + 3 * case.gas).min(self.head.params.limits.tx_gas);
            self.time_block(vec![self.wallet.sign(TxEip1559 { gas_limit, ..tx })])
        };
        let fastest = (0..runs).map(run).min_by(|a, b| a.ratio().total_cmp(&b.ratio()));
        let fastest = fastest.expect("it ran");
        assert!(!fastest.gas.is_nan(), "{} failed with {}", case.operation, case.input);
        fastest
    }

    /// The slowest of one operation's cases for its work.
    fn search<'a>(&mut self, cases: &[(usize, &'a Case)]) -> (&'a Case, Timing) {
        let mut ranked = Vec::new();
        for &(index, case) in cases {
            ranked.push((index, case, self.time_case(index, case, 600_000, 3).ratio()));
        }
        ranked.sort_by(|a, b| b.2.total_cmp(&a.2));
        let finalists = ranked.into_iter().take(FINALISTS);
        let timed =
            finalists.map(|(index, case, _)| (case, self.time_case(index, case, 3_000_000, 9)));
        timed.max_by(|a, b| a.1.ratio().total_cmp(&b.1.ratio())).expect("it has a case")
    }
}

/// Prints a row, and says whether its weight is high enough.
fn report(operation: &str, mut time: impl FnMut() -> (String, Timing)) -> bool {
    let (mut input, mut timing) = time();
    for _ in 0..RETRIES {
        if timing.ratio() > TOLERANCE {
            std::thread::sleep(RETRY_PAUSE);
            (input, timing) = time();
        }
    }
    let (ratio, mgas_per_s) = (timing.ratio(), timing.gas / timing.ns * 1e3);
    let verdict = if ratio <= TOLERANCE { "" } else { "TOO LOW  " };
    println!("{operation:22} {ratio:9.2} {mgas_per_s:8.0}  {verdict}{input}");
    ratio <= TOLERANCE
}

fn check(filter: &str) -> bool {
    let mut cases = [opcodes::cases(), precompiles::cases()].concat();
    cases.retain(|case| case.operation.contains(filter));
    let mut bench = Bench::new(&cases, Traffic::among(STATE_SIZE).addresses);
    println!("{:22} time/work   Mgas/s  slowest input", "operation");
    let mut traffic = Traffic::among(STATE_SIZE);
    let mix = Vec::from_iter((0..20_000).map(|_| traffic.next_tx()));
    let mut is_sound = report("the reference mix", || {
        let timings = (0..5).map(|_| bench.time_block(mix.clone()));
        let fastest = timings.min_by(|a, b| a.ns.total_cmp(&b.ns)).expect("it ran");
        (format!("{:.0} ns of work each", fastest.work / mix.len() as f64), fastest)
    });
    is_sound &= report("refusals", || (String::new(), bench.time_refusals()));
    let cases = Vec::from_iter(cases.iter().enumerate());
    for cases in cases.chunk_by(|a, b| a.1.operation == b.1.operation) {
        is_sound &= report(&cases[0].1.operation, || {
            let (case, timing) = bench.search(cases);
            (case.input.clone(), timing)
        });
    }
    is_sound
}

fn main() -> ExitCode {
    let filter = std::env::args().skip(1).find(|it| !it.starts_with('-')).unwrap_or_default();
    // With one thread, its CPU time includes all of sealing.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread starts");
    if pool.install(|| check(&filter)) {
        return ExitCode::SUCCESS;
    }
    eprintln!("A weight is too low for this machine. Changing one needs a new protocol version.");
    ExitCode::FAILURE
}
