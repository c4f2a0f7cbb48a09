//! `kestrel backup` and `kestrel restore`.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use alloy_primitives::{B128, keccak256};
use anstream::{eprintln, println};
use anyhow::{Context, bail, ensure};
use chrono::{DateTime, FixedOffset};
use kestrel_follower::state_backup;
use kestrel_ledger::rules::{GenesisConfig, Ledger};
use kestrel_log::Log;
use kestrel_net::{Net, blocking, files};
use kestrel_node::{
    Node,
    config::{Config, Keys},
};
use kestrel_protocol::{Genesis, Position, Role, log::GetLogStart};
use kestrel_raft::{
    BackupId, Machine,
    admin::{self, Origin},
    encode,
};
use kestrel_retention::epochs::{Past, Reaches, Timeline, check_not_before};
use kestrel_view::receipts_backup;
use tempfile::TempPath;

use super::cluster_arg::ClusterArg;
use crate::past::{ChainArchive, Inquiry};
use crate::restore::{
    archive::{Archives, Plan, last_record_ms},
    backup::{Backup, Checked, Files},
    damage, date,
    fence::stop_old_hosts,
    provenance::Provenance,
    state,
};

/// Copy the ledger, the log and the wallets' state from a running cluster into a new folder
///
/// The copy holds all that was acknowledged before the command began, and no key: keep the
/// deployment's folder with it. It restores a working chain without the archive, which alone has the
/// history from before the window. The state is checked in memory, so it must fit on this machine.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel backup backups/monday --cluster deployment")]
pub struct BackupArgs {
    /// The folder to write the backup's files to
    folder: PathBuf,
    /// Leave out the wallets' state. Such a backup can be restored only together with the archive
    #[arg(long)]
    without_state: bool,
    #[command(flatten)]
    cluster: ClusterArg,
}

/// Fill one log or ledger node's empty data folder from a backup or from the archive. LOSES ALL THAT CAME AFTER IT
///
/// Stop every log and ledger node, and move their data folders aside. Restore one of each from the
/// same backup, start them all, and run `kestrel bootstrap`. The other nodes copy or recompute
/// their data. Each of the two hosts needs the backup's whole folder. The archive is only a few
/// seconds behind, so prefer it to a backup. If it would lose more than 10 s, or drop archived events
/// that nobody has given up, this changes nothing and says what is at stake.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel restore --from-archive --not-before 2027-01-08T09:30:00Z --config nodes/log-1/config.toml
  kestrel restore --from-archive --not-before 2027-01-08T09:30:00Z --config nodes/ledger-1/config.toml
  kestrel bootstrap --cluster deployment --replace 1    # once every node runs; a devnet does this itself
  kestrel operator --cluster deployment reopen    # once you have reviewed tokens and freezes")]
pub struct RestoreArgs {
    /// The folder that `kestrel backup` wrote
    #[arg(required_unless_present = "from_archive")]
    folder: Option<PathBuf>,
    /// Take the newest of what the archive in the node's config holds, instead of a backup
    #[arg(long, conflicts_with = "folder")]
    from_archive: bool,
    /// Restore from the archive even if that loses more than the last 10 s, or part of old history.
    /// Restore a backup even if only followers may still have the wallets' state
    #[arg(long)]
    accept_loss: bool,
    /// Restore this one of the archive's histories, and lose all that only the others hold
    #[arg(long, value_name = "NAME", requires = "from_archive", conflicts_with = "folder")]
    history: Vec<Timeline>,
    /// Give up the log's segment that starts at this position, and ALL THAT FOLLOWS IT. Use it only
    /// if that segment is lost for good and followers cannot start without it
    #[arg(long, value_name = "POSITION", requires = "accept_loss", conflicts_with = "folder")]
    stop_at_segment: Option<u64>,
    /// Refuse unless both groups can be restored as of this time or later, such as
    /// 2027-01-08T09:30:00Z. Give the time at which the chain stopped, less 10 s. An archive cannot
    /// show its own age, so --from-archive needs this flag, --accept-loss or --drill
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    not_before: Option<u64>,
    /// Only rehearse. The restored cluster claims no epoch, writes nothing to the archive, and can
    /// never become the chain
    #[arg(long)]
    drill: bool,
    /// First stop any hosts that still run these epochs, so that all they have archived is restored
    #[arg(long, value_name = "EPOCHS", value_delimiter = ',', conflicts_with_all = ["folder", "drill"])]
    replace: Vec<u64>,
    /// The config of the node to restore
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub(super) fn parse_time_ms(text: &str) -> Result<u64, &'static str> {
    let time = text.trim().parse::<DateTime<FixedOffset>>().ok();
    let unix_ms = time.and_then(|it| it.timestamp_millis().try_into().ok());
    unix_ms.ok_or(
        "give a date, a time and a zone, as in 2027-01-08T09:30:00Z or 2027-01-08T10:30:00+01:00",
    )
}

impl RestoreArgs {
    /// Fails if what has been `reached` is too old. `past` is what a restore from the archive has read.
    fn provenance(&self, reached: Reaches, past: Option<&Past>) -> anyhow::Result<Provenance> {
        check_not_before(&reached, self.not_before.unwrap_or(0))?;
        let (is_drill, must_be_current) =
            (self.drill, self.not_before.is_some() && !self.accept_loss);
        Ok(Provenance {
            is_drill,
            must_be_current,
            accepts_loss: self.accept_loss,
            parents: reached,
            seen: past.map(Past::reaches),
        })
    }

    async fn plan(
        &self,
        archives: &Archives,
        genesis: &Genesis,
        past: &Past,
    ) -> anyhow::Result<(Plan, Provenance)> {
        let plan = archives.plan(genesis, past, &self.history).await?;
        plan.notes.iter().for_each(|note| eprintln!("note: {note}"));
        let provenance = self.provenance(plan.reached.clone(), Some(past))?;
        self.accept(plan.losses.clone())?;
        // No witness can rule this out: groups that were cut off from all of them leave no trace.
        ensure!(
            self.not_before.is_some() || self.accept_loss || self.drill,
            "the ledger can be restored as of {} and the log as of {}, but the archive cannot show \
             that they stopped then. It may be an old copy, or they may have run on without it.\n\
             Nothing was changed. Give both groups' commands --not-before, with the time at which \
             your own records show that the chain stopped, less 10 s. If you cannot tell, give them \
             --accept-loss",
            date(plan.stop.now_ms),
            date(last_record_ms(&plan.log))
        );
        Ok((plan, provenance))
    }

    /// Fails unless there are no `losses`, or the operator accepts them.
    fn accept(&self, losses: Vec<String>) -> anyhow::Result<()> {
        ensure!(
            losses.is_empty() || self.accept_loss,
            "{}.\nNothing was changed. Put back what the archive has lost, or give both groups' \
             commands --accept-loss",
            losses.join(";\n")
        );
        losses.iter().for_each(|loss| eprintln!("warning: {loss}"));
        Ok(())
    }
}

const ROLES: [Role; 2] = [Role::Ledger, Role::Log];

/// The log's window may move past the state while a backup is taken.
const COPY_ATTEMPTS: usize = 3;
const LOG_WAIT: Duration = Duration::from_secs(10);

fn files_in(folder: &Path) -> Files {
    let [ledger, log, state, receipts] =
        ["ledger", "log", "state", "receipts"].map(|name| folder.join(format!("{name}.backup")));
    Files { ledger, log, state, receipts }
}

fn read_genesis(path: &Path) -> anyhow::Result<Genesis> {
    Ok(files::read_genesis(path)?)
}

/// The files get their names only once all have been synced and read back. A failure removes them.
pub async fn backup(args: BackupArgs) -> anyhow::Result<()> {
    let BackupArgs { folder, without_state, cluster } = args;
    let cluster = cluster.read()?;
    let (net, genesis) = (cluster.operator_net()?, read_genesis(&cluster.genesis)?);
    let in_folder = || folder.display().to_string();
    fs::create_dir_all(&folder).with_context(in_folder)?;
    let directory = File::open(&folder).with_context(in_folder)?;
    ensure!(directory.try_lock().is_ok(), "another backup is being written to {}", in_folder());
    let Files { ledger, log, state, receipts } = files_in(&folder);
    // The log's file gets its name last, so a backup that has that one is whole.
    let paths = [state, receipts, ledger, log];
    let partial = |path: &PathBuf| path.with_added_extension("partial");
    // A command that was killed between its renames has left part of a backup.
    if !paths[3].exists() && partial(&paths[3]).exists() {
        let mut named = paths.iter().filter(|path| path.exists());
        named.try_for_each(|path| fs::rename(path, partial(path))).with_context(in_folder)?;
    }
    for path in &paths {
        ensure!(!path.exists(), "{} exists; a backup never overwrites another", path.display());
    }

    let [state, receipts, ledger, log] = paths.each_ref().map(partial);
    let drafts = [&state, &receipts, &ledger, &log].map(TempPath::try_from_path);
    let drafts = drafts.into_iter().collect::<Result<Vec<_>, _>>()?;
    let checked =
        copy(&net, &genesis, &Files { ledger, log, state, receipts }, without_state).await?;

    let mut written = drafts.into_iter().zip(&paths).filter(|(draft, _)| draft.exists());
    written.try_for_each(|(draft, path)| draft.persist(path))?;
    directory.sync_all().and_then(|()| File::open(folder.join(".."))?.sync_all())?;
    println!("Wrote {}: {checked}", folder.display());
    Ok(())
}

/// The state comes first, so that the ledger's copy has its block. The ledger comes next, so that the
/// log's copy holds every block that it commits.
async fn copy(
    net: &Net,
    genesis: &Genesis,
    files: &Files,
    without_state: bool,
) -> anyhow::Result<Checked> {
    const ADVICE: &str = "give --without-state for a backup that needs the archive";
    let origin = |role| Origin { role, genesis: genesis.hash };
    for _ in 0..COPY_ATTEMPTS {
        for stale in [&files.state, &files.receipts].into_iter().filter(|path| path.exists()) {
            fs::remove_file(stale)?;
        }
        let log_start = net.group(Role::Log).call(&GetLogStart, LOG_WAIT).await;
        let log_start = log_start.context("backing up the log")?;
        if log_start > Position(0) && !without_state {
            let copied = state_backup::back_up(net, &genesis.params, log_start, &files.state).await;
            copied.with_context(|| format!("backing up the wallets' state ({ADVICE})"))?;
        }
        let id = B128::from(rand::random::<u128>());
        let copied = admin::backup::<Ledger>(net, origin(Role::Ledger), id, &files.ledger).await;
        copied.context("backing up the ledger")?;
        let copied = admin::backup::<Log>(net, origin(Role::Log), id, &files.log).await;
        copied.context("backing up the log")?;
        let backup = files.check(genesis)?;
        if backup.needs_no_archive() || without_state {
            if !without_state {
                copy_receipts(net, genesis, &backup, &files.receipts).await?;
            }
            return Ok(backup.checked);
        }
    }
    bail!(
        "the records after the wallets' state left the log's window before they were copied; raise \
         `retain` under [archive], or {ADVICE}"
    )
}

/// A backup without them is better than none, so rpc nodes that are down do not fail it.
async fn copy_receipts(
    net: &Net,
    genesis: &Genesis,
    backup: &Backup,
    path: &Path,
) -> anyhow::Result<()> {
    let Some(dropped) = backup.dropped.last() else { return Ok(()) };
    let Checked { id, head, .. } = backup.checked;
    let copied = receipts_backup::back_up((net, &genesis.params), id.id, (dropped.end, head), path);
    if let Some(number) = copied.await.context("backing up the receipts")? {
        eprintln!(
            "warning: no rpc node gave block {number}, so this backup needs the archive for the \
             receipts of that block and earlier ones"
        );
    }
    receipts_backup::check(path).map(drop).with_context(|| path.display().to_string())
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let config = Config::read(&args.config)?;
    let Config { name, role, .. } = &config;
    ensure!(
        ROLES.contains(role),
        "{name} is a {role} node; it needs no backup, so start it with an empty folder"
    );
    let genesis = read_genesis(&config.genesis)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let source = match &args.folder {
        Some(folder) => {
            runtime.block_on(from_backup(&args, folder, &config, &genesis))?.to_string()
        }
        None => runtime.block_on(from_archive(&args, &config, &genesis))?,
    };
    println!(
        "Restored {name} from {source}.\nOnce one log node and one ledger node hold it, start \
         every node and run `kestrel bootstrap`.\nIf the chain has deadlines, the lost period's \
         payments will expire, except those that the archive or a follower shows to have been final."
    );
    let archive = config.archive.as_ref().filter(|_| !args.drill);
    let inquiry = runtime.block_on(Inquiry::briefly(archive, genesis.hash));
    if let Some(past) = inquiry.past().filter(|past| !past.rivals(&[].into()).is_empty()) {
        println!("That command should name what it replaces. {}", past.advice(&[].into()));
    }
    runtime.shutdown_background();
    Ok(())
}

async fn from_backup(
    args: &RestoreArgs,
    folder: &Path,
    config: &Config,
    genesis: &Genesis,
) -> anyhow::Result<Checked> {
    let Config { name, role, data_dir, .. } = config;
    let files = files_in(folder);
    for path in [&files.ledger, &files.log] {
        ensure!(path.exists(), "{} is missing, so this is not a whole backup", path.display());
    }
    let backup = files.check(genesis)?;
    ensure!(
        args.drill || backup.checked.id.of.generation != Node::DRILL_GENERATION,
        "this is the backup of a drill, so it can be restored only with --drill"
    );
    let provenance = args.provenance(backup.reached.clone(), None)?;
    admin::check_unused::<Log>(data_dir)?;
    if !backup.needs_no_archive() && !args.accept_loss {
        let missing = state::missing(&backup, &files, config.archive.as_ref(), genesis).await;
        if let Some(cause) = missing.unwrap_or_else(|error| Some(format!("{error:#}"))) {
            bail!(
                "this backup needs the archive for the wallets' state, but {cause}.\nNothing was \
                 changed. Put back what the archive has lost. Or, if a builder, a verifier or an \
                 rpc node still has a checkpoint of that time, give both groups' commands --accept-loss"
            );
        }
    }
    provenance.write(data_dir)?;
    if *role == Role::Log && backup.state_end.is_some() {
        state_backup::install(&files.state, data_dir).context("copying the wallets' state")?;
    }
    if *role == Role::Log && files.receipts.try_exists()? {
        receipts_backup::install(&files.receipts, data_dir).context("copying the receipts")?;
    }
    let checked = backup.checked;
    let source = (Origin { role: *role, genesis: genesis.hash }, checked.id);
    match role {
        Role::Ledger => admin::restore::<Ledger>(&files.ledger, source, name, data_dir)?,
        _ => admin::restore::<Log>(&files.log, source, name, data_dir)?,
    }
    Ok(checked)
}

async fn from_archive(
    args: &RestoreArgs,
    config: &Config,
    genesis: &Genesis,
) -> anyhow::Result<String> {
    let Config { name, role, data_dir, archive, .. } = config;
    let settings = archive.as_ref().with_context(|| format!("{name}'s config has no [archive]"))?;
    // Reading the archive can take long, so this is not left to the end.
    admin::check_unused::<Log>(data_dir)?;
    let stop_at = args.stop_at_segment.map(Position);
    let archives = Archives { stop_at, ..Archives::open(settings, genesis).await? };
    let archive = &ChainArchive::open(settings, genesis.hash)?.listing_both();
    let plan = async {
        let planned = args.plan(&archives, genesis, &archive.read().await?).await?;
        if args.replace.is_empty() {
            return Ok(planned);
        }
        // A restore that either group's command would refuse stops nobody.
        args.accept(damage_to_both(&archives, planned.0, config, genesis).await?)?;
        let past = stop_old_hosts(archive, args.replace.iter().copied().collect()).await?;
        args.plan(&archives, genesis, &past).await.context("the old hosts have been stopped")
    };
    let (Plan { id, ledger, stop, log, .. }, provenance) =
        plan.await.with_context(|| settings.url.to_string())?;
    // The chain goes on between a drill's two commands, so `kestrel bootstrap` compares their points.
    let histories = keccak256(encode(&Vec::from_iter(provenance.parents.keys())));
    let id = match args.drill {
        true => BackupId { id: B128::from_slice(&histories[..B128::len_bytes()]), ..id },
        false => id,
    };

    if *role == Role::Log {
        args.accept(damage::of_log(&archives.log, &log).await?)?;
        let tables = kestrel_log::restored_tables(&log, genesis.params.clone());
        let now_ms =
            Log::load(&kestrel_log::Config::new(genesis.params.clone()), &tables).next_cut_ms();
        let origin = Origin { role: *role, genesis: genesis.hash };
        provenance.write(data_dir)?;
        admin::restore_tables::<Log>((&tables, now_ms), (origin, id), name, data_dir)?;
        let at = date(last_record_ms(&log));
        return Ok(format!("the archive: {id}, with {} records, as of {at}", log.end()));
    }
    // The entries drop segments too, so only their replay shows which the archive must have.
    let existed = data_dir.try_exists()?;
    let (least_head, rules) = (ledger.least_head(stop), replay_config(config, genesis)?);
    let (replay, dropped) =
        ledger.replay((&archives.ledger, rules), stop, (name, data_dir)).await?;
    let head = replay.machine.record().number;
    let check = async {
        ensure!(
            head >= least_head,
            "the archive shows that block {least_head} was committed, but its entries lead only to \
             block {head} here.\nNothing was changed. Restore with the release and the keys.json \
             that the ledger ran with"
        );
        args.accept(damage::of_ledger(&archives.ledger, dropped).await?)
    };
    if let Err(refused) = check.await {
        drop(replay);
        if !existed {
            fs::remove_dir_all(data_dir)?;
        }
        return Err(refused);
    }
    provenance.write(data_dir)?;
    blocking(move || replay.finish(id)).await?;
    Ok(format!("the archive: {}", Checked { id, head, at_ms: stop.now_ms }))
}

/// What a replica of the ledger runs with. A log's host lacks the first tokens, so a replay there may
/// take another course, and is never kept.
fn replay_config(config: &Config, genesis: &Genesis) -> anyhow::Result<Arc<GenesisConfig>> {
    let tokens = match config.role {
        Role::Ledger => Keys::read(&config.keys)?.secrets.token_hashes,
        _ => Some(Default::default()),
    };
    let tokens = tokens
        .with_context(|| format!("{}: secrets.tokenHashes: missing", config.keys.display()))?;
    Ok(GenesisConfig::new(genesis, &tokens)?.into())
}

/// What the two groups' commands would find lost. The ledger is replayed beside the data folder.
async fn damage_to_both(
    archives: &Archives,
    Plan { ledger, stop, log, .. }: Plan,
    config @ Config { name, role, data_dir, .. }: &Config,
    genesis: &Genesis,
) -> anyhow::Result<Vec<String>> {
    let volume = data_dir.ancestors().find(|it| it.is_dir()).unwrap_or(".".as_ref());
    let scratch = tempfile::tempdir_in(volume)?;
    let (least_head, rules) = (ledger.least_head(stop), replay_config(config, genesis)?);
    let (replay, mut dropped) =
        ledger.replay((&archives.ledger, rules), stop, (name, scratch.path())).await?;
    if replay.machine.record().number < least_head {
        ensure!(
            *role == Role::Log,
            "the ledger's entries do not lead to block {least_head} here, so nothing was changed"
        );
        dropped.clear();
    }
    let mut lost = damage::of_log(&archives.log, &log).await?;
    lost.extend(damage::of_ledger(&archives.ledger, dropped).await?);
    Ok(lost)
}
