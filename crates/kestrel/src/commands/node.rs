//! `kestrel node`.

mod exec;

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    io::{self, IsTerminal},
    path::PathBuf,
    sync::{LazyLock, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use kestrel_node::{Alarm, Node, config::Config, drain::Drain, output};
use kestrel_protocol::Role;
use nix::errno::Errno;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::devnet::faults;

/// Set once the node is open. Until then it has nothing to hand over.
static DRAIN: OnceLock<Drain> = OnceLock::new();
static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);

/// A node that keeps running out of descriptors starts over no more often than this.
const SHORTEST_RUN: Duration = Duration::from_secs(1);

/// Run one node of any role
///
/// The config comes from `kestrel init` or `kestrel devnet`. The node logs JSON lines to standard
/// error, or plain lines to a terminal; KESTREL_LOG=debug shows more. It is safe to kill at any
/// moment, and to start on an empty data folder.
///
/// On SIGTERM or Ctrl-C it drains: it fails /ready, hands its work to other nodes, and exits within
/// a minute. A second signal stops it at once.
#[derive(clap::Args)]
#[command(after_help = "\
Example, to bring back a devnet node that was killed:
  kestrel node --config .kestrel/nodes/log-1/config.toml")]
pub struct Args {
    /// The node's config.toml
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Exit when standard input closes, which it does when the parent process ends
    #[arg(long, hide = true)]
    pub supervised: bool,
}

/// Even the last message goes through [`output`], so that a node that has failed always exits.
pub fn run(args: Args) -> ! {
    if let Err(error) = run_to_end(args) {
        output::print(format_args!("error: {error:#}"));
        output::fail(&format!("{error:#}"), 1);
    }
    output::exit(0)
}

fn run_to_end(args: Args) -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    crate::huge_pages::start_without();
    // A node that has started over would otherwise be listed as `exe`.
    std::fs::write("/proc/self/comm", "kestrel").ok();
    let config = Config::read(&args.config)?;
    crate::allocator::keep_freed_memory();
    kestrel_ledger::GIVE_BACK_FREED_MEMORY.get_or_init(|| crate::allocator::give_back_freed);
    start_logging()?;
    exit_on_panic();
    LazyLock::force(&STARTED);
    output::BEFORE_FAILING.get_or_init(|| start_over_if_out_of_descriptors);
    drain_on_signals(config.drain.limit())?;
    if args.supervised {
        kestrel_node::parent_pipe::when_parent_ends(|| output::exit(0));
    }
    let injector = faults::injector(&args.config, &config)?;

    let (io_threads, compute_threads) = threads(&config);
    rayon::ThreadPoolBuilder::new()
        .num_threads(compute_threads)
        .thread_name(|i| format!("compute-{i}"))
        .build_global()?;
    let mut runtime = match config.role {
        Role::Log | Role::Ledger => kestrel_net::threads::runtime_for_replica(),
        _ => kestrel_net::threads::runtime(),
    };
    let runtime = runtime.worker_threads(io_threads).enable_all().build()?;
    let ended = runtime.block_on(async {
        let mut node = Node::open(&config, injector)?;
        node.config_file = Some(args.config.clone());
        DRAIN.get_or_init(|| node.health.drain().clone());
        #[cfg(target_os = "linux")]
        crate::huge_pages::use_when_large(&node);
        let (role, chain) = (node.role, node.genesis.hash);
        tracing::info!(name = node.name, %role, %chain, version = env!("CARGO_PKG_VERSION"), "starting");
        // An unoptimised build copies a future at each level, and this one would overflow the stack.
        let role = Box::pin(run_role(node.clone()));
        tokio::select! {
            biased;
            () = node.data.left() => Err(start_over()).context("cannot follow the restored chain"),
            never = node.health.heartbeat(), if node.group_thread.is_some() => never,
            ended = until_alarm(node.clone(), role) => ended,
        }
    });
    // Waiting for the role's other threads could take for ever.
    runtime.shutdown_background();
    ended.with_context(|| config.name)
}

/// Runs `role` unless the node has an alarm, and until it raises one.
async fn until_alarm(
    node: Node,
    role: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let is_follower = Role::FOLLOWERS.contains(&node.role);
    if is_follower {
        kestrel_follower::show_signed_head(&node);
        node.net.spawn(kestrel_follower::delete_old_checkpoints(node.clone()));
    }
    if node.role == Role::Rpc {
        kestrel_view::serve_undone_refusals(&node);
    }
    if node.health.alarm().is_some() {
        kestrel_verifier::show_keys(&node);
        node.net.spawn(kestrel_verifier::keep_mandate_suspended(node.clone()));
        if is_follower {
            kestrel_follower::until_restored(&node).await;
        }
        return std::future::pending().await;
    }
    tokio::select! {
        ended = role => if node.health.alarm().is_none() { return ended },
        _ = node.health.alarmed() => {}
    }
    let alarm = node.health.alarmed().await;
    kestrel_verifier::suspend_mandate(&node).await;
    ensure!(Alarm::stored(&node.data_dir)?.is_some(), "{alarm}");
    Err(start_over()).context(alarm)
}

/// Ends every task, thread and connection of the role at once, by running this program again in
/// place. The process keeps its ID, so it goes on whether or not anything would restart it.
fn start_over() -> io::Error {
    // The new program would know nothing of the signal.
    if DRAIN.get().is_some_and(Drain::has_begun) {
        output::exit(0);
    }
    // The program's file may have been replaced, and on Linux this link still leads to what runs.
    let program = if cfg!(target_os = "linux") {
        Ok("/proc/self/exe".into())
    } else {
        std::env::current_exe()
    };
    output::flush();
    match program {
        Ok(program) => exec::in_place(program, std::env::args_os()),
        Err(error) => error,
    }
}

/// A store that could not open a file cannot go on, but nothing is wrong with its disk. Starting over
/// closes every descriptor, and raises the limit as far as the system allows.
fn start_over_if_out_of_descriptors(cause: &str) {
    // A library may report only that an earlier write failed, so this also tries for itself.
    let now = std::fs::File::open("/dev/null").err().map(|it| it.to_string()).unwrap_or_default();
    if [cause, &now].iter().any(|text| text.contains(Errno::EMFILE.desc())) {
        output::print("out of file descriptors, so starting over; raise this process's limit");
        std::thread::sleep(SHORTEST_RUN.saturating_sub(STARTED.elapsed()));
        output::print(format_args!("cannot start over: {}", start_over()));
    }
}

async fn run_role(node: Node) -> anyhow::Result<()> {
    if matches!(node.role, Role::Ledger | Role::Log) {
        crate::past::serve(&node);
    }
    if node.role.uses_archive() {
        kestrel_retention::serve_probes(&node);
    }
    match node.role {
        Role::Ledger => kestrel_ledger::run(node).await,
        Role::Log => tokio::select! {
            ended = kestrel_log::run(node.clone()) => ended,
            ended = kestrel_follower::archive_states(node) => ended,
        },
        Role::Builder => match node.net.injector().cloned().map(faults::competing) {
            Some(competes) => kestrel_builder::rival::run_builder(node, competes).await,
            None => kestrel_builder::run_builder(node).await,
        },
        Role::Prover => kestrel_builder::run_prover(node).await,
        Role::Verifier => {
            kestrel_verifier::run(node).await?;
            Err(start_over()).context("cannot start over")
        }
        Role::Rpc => kestrel_rpc::run(node).await,
        Role::Front => kestrel_front::run(node).await,
        Role::Operator => anyhow::bail!("no node has the role `operator`"),
    }
}

/// The sizes of the pool for sockets and of the pool for signatures and hashing.
fn threads(config: &Config) -> (usize, usize) {
    let cores = config.cores();
    let (io, compute) = match config.role {
        Role::Prover | Role::Operator => (1, 1),
        Role::Log => (4, 4),
        Role::Ledger => (2, 4),
        // Idle threads of this pool spin, so more of them would take cores from the other roles.
        Role::Builder => (4, 16),
        // It has a whole proof's time, so it leaves a shared machine's other cores to the seals.
        Role::Verifier => (2, 8),
        // More request threads mostly wake one another. Fronts are the way to serve more wallets.
        Role::Rpc => (8, 8),
        Role::Front => (16, 1),
    };
    (io.min(cores), compute.min(cores))
}

fn start_logging() -> anyhow::Result<()> {
    let directives =
        std::env::var("KESTREL_LOG").unwrap_or_else(|_| "warn,kestrel=info,openraft=error".into());
    let filter = EnvFilter::try_new(directives).context("KESTREL_LOG")?;
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| output::Output);
    if io::stderr().is_terminal() {
        logger.init();
    } else {
        logger.json().flatten_event(true).with_span_list(false).with_current_span(false).init();
    }
    Ok(())
}

/// A node that has broken an invariant must not carry on with one task missing.
fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let thread = std::thread::current();
        output::print(format_args!("thread '{}' {panic}", thread.name().unwrap_or("unnamed")));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            output::print(backtrace);
        }
        output::fail(&panic.to_string(), 101)
    }));
}

/// Waits for SIGTERM and SIGINT on a thread of its own, since the node's other threads may be stuck.
fn drain_on_signals(limit: Duration) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut terminate, mut interrupt) = {
        let _inside = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        let mut signalled = async || {
            tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
        };
        runtime.block_on(async {
            signalled().await;
            let (drain, began) = (DRAIN.get().cloned().unwrap_or_default(), Instant::now());
            tracing::info!("draining; a second signal stops this node at once");
            tokio::select! {
                () = drain.run() => {}
                () = signalled() => {}
                () = tokio::time::sleep(limit) => {}
            }
            let seconds = began.elapsed().as_secs_f32();
            match drain.waiting_for().filter(|left| !left.is_empty()) {
                Some(left) => tracing::warn!(
                    seconds,
                    "stopping, and no longer waiting for {}",
                    left.join(" or ")
                ),
                None => tracing::info!(seconds, "stopping"),
            }
        });
        output::exit(0)
    })?;
    Ok(())
}
