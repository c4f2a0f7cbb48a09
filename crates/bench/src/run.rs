//! One run, from starting the cluster to the report.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use alloy_primitives::Bytes;
use anyhow::{Context, ensure};
use kestrel_net::threads::pool;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{apps, payout};
use serde_json::json;
use tokio::{
    runtime::Runtime,
    signal::unix::{SignalKind, signal},
    sync::oneshot,
    task::JoinHandle,
};

use crate::{
    census,
    check::check,
    client::{Api, feeds},
    closing,
    devnet::Devnet,
    faults::{self, RandomFaults, Runner},
    flood::{Counts, Flood},
    history::{Clock, History, Setting, Time},
    peer,
    play::{Banks, Player, Stock, dev_addresses},
    report::{Conditions, Event, Report, Usage},
    share::{Apart, Share},
    survivors,
    usage::Meter,
    workload::{Fault, Workload},
};

/// The generator's threads for signing and the network. One more plays the load, and one serves the banks.
const NETWORK_THREADS: usize = 4;
const FLOOD_THREADS: usize = 2;
/// How long a delayed copy of a send gets to arrive, after the last fault is undone.
const SETTLING_TIME: Duration = Duration::from_secs(2);

pub enum Target {
    /// Start `kestrel devnet` in this folder, with these flags.
    Devnet { dir: PathBuf, flags: Vec<OsString> },
    /// A running cluster's `cluster.json`.
    Cluster(PathBuf),
    /// Any Ethereum node's URL, for native transfers only.
    Ethereum(String),
}

pub struct Options {
    pub workload: Workload,
    pub target: Target,
    pub kestrel_exe: PathBuf,
    /// The binary for the workload's upgrades.
    pub upgrade_to: Option<PathBuf>,
    /// The seed of random faults, played besides the workload's own.
    pub random_faults: Option<u64>,
    pub flood: Flood,
    /// Play only this part of the workload, from this Unix second, while other generators play the rest.
    pub share: Option<(Share, u64)>,
}

/// Plays the workload and checks it. An error means that the run could not be made; a broken
/// promise is in the report.
pub fn run(options: &Options) -> anyhow::Result<(Report, History)> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(NETWORK_THREADS)
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    let interrupted = watch_for_signals()?;
    match &options.target {
        Target::Devnet { dir, flags } => {
            let devnet = start_devnet(options, dir, flags.clone(), &interrupted)?;
            run_on(&runtime, options, &devnet.cluster_file(), interrupted)
        }
        Target::Cluster(dir) if dir.is_dir() => {
            run_on(&runtime, options, &dir.join("cluster.json"), interrupted)
        }
        Target::Cluster(file) => run_on(&runtime, options, file, interrupted),
        Target::Ethereum(url) => peer::run(&runtime, url, &options.workload, interrupted),
    }
}

fn run_on(
    runtime: &Runtime,
    options: &Options,
    cluster_file: &Path,
    interrupted: Arc<AtomicBool>,
) -> anyhow::Result<(Report, History)> {
    let mut cluster = Cluster::read(cluster_file)?;
    let mut workload = fit(options, &cluster)?;
    // Among many wallets this takes minutes, in which the cluster may still be starting.
    let apart =
        options.share.map(|(share, _)| share.take(&mut workload, &mut cluster)).transpose()?;
    if let Some((least, most)) =
        runtime.block_on(Api::new(cluster.clone(), Clock::start())?.proof_ms())
    {
        cluster.proof_ms = (least, most);
        workload.system.proof = Duration::from_millis(least)..=Duration::from_millis(most);
    }
    let is_refitted = workload.system != options.workload.system;
    let (workload, apart) = (&workload, apart.unwrap_or_default());
    // The flood has connections of its own, and banks that are in none of the books.
    let flooding = Api::new(cluster.clone(), Clock::start())?;
    cluster.banks.truncate(cluster.banks.len() - options.flood.banks() as usize);
    let api = Api::new(cluster, Clock::start())?;
    let runner =
        Arc::new(runtime.block_on(prepare_faults(&api, options, workload, cluster_file))?);

    anstream::eprintln!("Reading {} wallets' balances", workload.wallets());
    let history = runtime.block_on(open_books(&api, workload, apart))?;
    let (news, heard) = mpsc::channel();
    let listeners =
        feeds::listen(&api, &history, news, options.share.map(|(share, _)| share.senders()));
    let banks = banks(&api, workload)?;
    let mut player =
        Player::new((&api.rpc, api.clock), banks, workload, history, heard, interrupted);
    if workload.phases.iter().any(|phase| phase.load.has_stock_clients()) {
        player.add_stock_clients(Stock::start(&api, workload)?);
    }
    let played = play(runtime, (&api, flooding), &mut player, workload, &runner, options);
    drop(listeners);
    let mut history = player.history;
    if played.is_ok() {
        anstream::eprintln!("Reading the commits");
        runtime.block_on(closing::read_commits(&api, &mut history));
    }
    let finished = runtime.block_on(runner.finish());
    let mut conditions = played?;
    conditions.invalid.extend(finished.err().map(describe));
    if is_refitted {
        conditions
            .caveats
            .push("The cluster's settings differ from the workload's [system].".into());
    }
    anstream::eprintln!("Checking {} transactions", history.txs.len());
    let report = || Report::new(workload, &history, conditions);
    let (verdict, report) = rayon::join(|| check(&history), report);
    Ok((report.with(verdict), history))
}

/// Banks make thousands of small requests a second. On a pool, most steps of each would wake another
/// thread, so they have one thread, and connections that only it serves.
fn banks(api: &Api, workload: &Workload) -> anyhow::Result<Banks> {
    let (own, thread) = (Api::new((*api.cluster).clone(), api.clock)?, pool("banks", 1)?);
    let _context = thread.enter();
    Ok(Banks::new(&own.ledger, &api.cluster.banks, api.clock, workload))
}

fn watch_for_signals() -> std::io::Result<Arc<AtomicBool>> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signals, interrupted) = (signal(kind)?, interrupted.clone());
        tokio::spawn(async move {
            // The first stops the run in good order. A second means now.
            while signals.recv().await.is_some() && !interrupted.swap(true, Relaxed) {}
            std::process::exit(130)
        });
    }
    Ok(interrupted)
}

fn start_devnet(
    options: &Options,
    dir: &Path,
    mut flags: Vec<OsString>,
    interrupted: &AtomicBool,
) -> anyhow::Result<Devnet> {
    if options.random_faults.is_some()
        || faults::needs_injector(&options.workload.faults)
        || options.workload.sites.are_apart()
    {
        flags.push("--faults".into());
    }
    anstream::eprintln!("Starting a cluster in {}", dir.display());
    let Options { kestrel_exe, workload, flood, .. } = options;
    Devnet::start(kestrel_exe, dir, &flags, workload, flood, interrupted)
}

/// The workload with the `[system]` that the cluster really has, if it has the population.
fn fit(options: &Options, cluster: &Cluster) -> anyhow::Result<Workload> {
    let workload = &options.workload;
    options.flood.check(cluster)?;
    ensure!(options.share.is_none() || options.flood.abuses.is_empty(), "--share plays no floods");
    let plain = cluster.rpc.iter().find(|url| workload.stock.tls && !url.starts_with("https:"));
    if let Some(url) = plain {
        anyhow::bail!(
            "`stock.tls` is set, but the cluster serves wallets at {url}; see `kestrel devnet --tls`"
        );
    }
    for (key, wanted, funded) in [
        ("wallets", workload.wallets() + options.flood.wallets(), cluster.wallets),
        ("banks", workload.population.banks + options.flood.banks(), cluster.banks.len() as u64),
    ] {
        let fits = u64::from(wanted) <= funded;
        ensure!(fits, "the run needs {wanted} {key}, but the cluster funds only {funded}");
    }
    let (mut fitted, ms) = (workload.clone(), Duration::from_millis);
    fitted.system.block_interval = ms(cluster.block_interval_ms);
    fitted.system.proof = ms(cluster.proof_ms.0)..=ms(cluster.proof_ms.1);
    fitted.system.confirmers = cluster.confirmers.len() as u32;
    fitted.stock.tls = cluster.rpc.iter().all(|url| url.starts_with("https:"));
    Ok(fitted)
}

async fn prepare_faults(
    api: &Api,
    options: &Options,
    workload: &Workload,
    cluster_file: &Path,
) -> anyhow::Result<Runner> {
    let (duration, confirmers) = (workload.duration(), workload.system.confirmers);
    let setup = faults::Setup {
        cluster_file: cluster_file.to_owned(),
        faults: workload.faults.clone(),
        sites: workload.sites.clone(),
        random: options.random_faults.map(|seed| RandomFaults { seed, duration, confirmers }),
        mandates: match options.random_faults {
            Some(_) => api.mandates().await?,
            None => Default::default(),
        },
        maintenance: workload.maintenance.clone(),
        upgrade_to: options.upgrade_to.clone(),
        seed: workload.seed,
        kestrel_exe: options.kestrel_exe.clone(),
        owned: matches!(options.target, Target::Devnet { .. }),
    };
    Runner::new(setup).await.context("the workload's faults cannot be applied")
}

async fn open_books(api: &Api, workload: &Workload, apart: Apart) -> anyhow::Result<History> {
    let Apart { wallets, other_banks } = apart;
    let (numbers, wallets) =
        wallets.unwrap_or_else(|| (Vec::new(), dev_addresses(0..workload.wallets())));
    let payout = workload.needs_payout_contract().then_some((payout::ADDRESS, "payout contract"));
    let apps = workload.needs_apps().then_some((apps::NFT, "applications"));
    for (address, name) in payout.into_iter().chain(apps) {
        let code: Bytes = api.rpc.read(None, "eth_getCode", json!([address, "latest"])).await?;
        ensure!(!code.is_empty(), "the cluster has no development {name}");
    }
    let ((mut opening, current, reports), nonces) = census::opening(api, &wallets).await?;
    api.pin_to_statements(&mut opening.banks).await?;
    let setting = Setting { other_banks, ..current.setting().await? };
    let (wallets, wallet_numbers) = (wallets.into(), numbers.into());
    Ok(History { setting, wallets, wallet_numbers, nonces, opening, reports, ..History::default() })
}

/// A task that runs beside the load until it is told to stop.
struct Beside<T> {
    stop: oneshot::Sender<()>,
    task: JoinHandle<T>,
}

impl<T: Send + 'static> Beside<T> {
    fn spawn<F: Future<Output = T> + Send + 'static>(
        task: impl FnOnce(oneshot::Receiver<()>) -> F,
    ) -> Self {
        let (stop, stopped) = oneshot::channel();
        Self { stop, task: tokio::spawn(task(stopped)) }
    }

    fn end(self, runtime: &Runtime) -> anyhow::Result<T> {
        drop(self.stop);
        Ok(runtime.block_on(self.task)?)
    }
}

fn play(
    runtime: &Runtime,
    (api, flooding): (&Api, Api),
    player: &mut Player,
    workload: &Workload,
    runner: &Arc<Runner>,
    options: &Options,
) -> anyhow::Result<Conditions> {
    anstream::eprintln!("Creating {} allocations", workload.population.allocations);
    let mut ready = player.set_up(workload)?;
    if let Some((_, start_s)) = options.share {
        let start = Time::from_ms(start_s.saturating_mul(1_000));
        ensure!(ready <= start, "set-up ended {:.0?} after --start-at", ready - start);
        player.wait(Time::from_ms(start.ms() - 1_000), |_| false)?;
        ready = start;
    }
    let mut meter = Meter::new(api.clone());
    runtime.block_on(meter.read());
    let zero = ready.max(api.clock.now() + Duration::from_millis(5));
    let meter = Beside::spawn(|stopped| watch_usage(meter, stopped));
    let start = api.clock.instant(zero).into();
    let faults = Beside::spawn(|stopped| play_faults(runner.clone(), start, stopped));

    anstream::eprintln!("Playing for {:?}", workload.duration());
    let (counts, setting) = (Counts::default(), player.history.setting.clone());
    let flood = options.flood.clone().play(flooding, setting, workload.wallets(), counts.clone());
    // On the load's own threads, a flood would delay the payments before any node could.
    let flood = pool("flood", FLOOD_THREADS)?.spawn(flood);
    player.play(workload, zero)?;
    let deadline = zero + workload.duration() + workload.drain;
    player.wait(deadline, |_| options.flood.may_stop(&counts))?;
    flood.abort();
    let outlasts_load = runner.is_maintaining();
    player.history.notes.append(&mut counts.lock());
    player.drain(deadline)?;
    if options.random_faults.is_some() || !workload.faults.is_empty() {
        let undone = |fault: &Fault| zero + fault.at + fault.lasts.unwrap_or_default();
        let calm = workload.faults.iter().map(undone).fold(api.clock.now(), Time::max);
        player.wait(deadline.min(calm + SETTLING_TIME), |_| false)?;
    }
    let sample = player.resolve_doubts(deadline)?;
    player.wait(Time::MAX, |_| !runner.is_maintaining())?;
    let (usage, drained) = (meter.end(runtime)?, api.clock.now());

    anstream::eprintln!("Reconciling");
    closing::read_books(runtime, api, player, sample, options.share.is_some())?;
    let (faults, mut invalid) = faults.end(runtime)?;
    let nodes = tokio::spawn({
        let (api, faults) = (api.clone(), faults.clone());
        async move { survivors::problems(&api, &faults).await }
    });
    player.idle(|| nodes.is_finished())?;
    invalid.extend(runtime.block_on(nodes)?);
    let mut conditions = Conditions { drained, usage, faults, invalid, ..Conditions::at(zero) };
    if workload.faults.iter().any(|fault| zero + fault.at > deadline) {
        conditions.invalid.push("a fault is due after the end of the drain".into());
    }
    if let Some(read) = &player.history.read_wallets {
        let left = player.history.wallets.len() - read.len();
        conditions.caveats.push(format!("The balances of {left} idle wallets were not read."));
    }
    if outlasts_load {
        conditions.caveats.push("The last of the maintenance came after the load.".into());
    }
    Ok(conditions)
}

async fn watch_usage(mut meter: Meter, stopped: oneshot::Receiver<()>) -> Usage {
    tokio::select! { () = meter.watch() => {} _ = stopped => {} }
    meter.read().await;
    meter.usage()
}

/// Returns what the faults did, and why the run is invalid, if it is.
async fn play_faults(
    runner: Arc<Runner>,
    start: tokio::time::Instant,
    stopped: oneshot::Receiver<()>,
) -> (Vec<Event>, Vec<String>) {
    let mut events = Vec::new();
    let report = |event| {
        anstream::eprintln!("{event}");
        events.push(event);
    };
    let played =
        tokio::select! { played = runner.run(start, report) => played, _ = stopped => Ok(()) };
    let invalid = played.err().map(describe);
    (
        events,
        invalid
            .into_iter()
            .inspect(|why| anstream::eprintln!("The run is invalid: {why}"))
            .collect(),
    )
}

/// An error with its causes, on one line.
pub(crate) fn describe(error: impl Into<anyhow::Error>) -> String {
    format!("{:#}", error.into())
}
