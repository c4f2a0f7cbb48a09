//! `kestrel backup` and `kestrel restore`.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use alloy_primitives::B128;
use anstream::{eprintln, println};
use anyhow::{Context, ensure};
use kestrel_ledger::rules::Ledger;
use kestrel_log::Log;
use kestrel_net::{blocking, files};
use kestrel_node::config::Config;
use kestrel_protocol::{Genesis, Position, Role};
use kestrel_raft::{
    Machine,
    admin::{self, Origin},
};
use kestrel_retention::Lineage;
use tempfile::TempPath;

use super::cluster_arg::ClusterArg;
use crate::restore::{
    archive::{Archives, Plan, last_record_ms},
    backup::Checked,
    damage, date,
};

/// Copy the ledger and the log from a running cluster into a new folder
///
/// The copy holds all that was acknowledged before the command began, and no key: keep the
/// deployment's folder with it.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel backup backups/monday --cluster deployment")]
pub struct BackupArgs {
    /// The folder to write ledger.backup and log.backup to
    folder: PathBuf,
    #[command(flatten)]
    cluster: ClusterArg,
}

/// Fill one log or ledger node's empty data folder from a backup or from the archive. LOSES ALL THAT CAME AFTER IT
///
/// Stop every log and ledger node, and move their data folders aside. Restore one of each from the
/// same backup, start them all, and run `kestrel bootstrap`. The other nodes copy or recompute
/// their data. Each of the two hosts needs the backup's whole folder. The archive is only a few
/// seconds behind, so prefer it to a backup. If it would lose more than 10 s, or holds more than one
/// history that may be the chain's, this changes nothing and says what is at stake.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel restore --from-archive --config nodes/log-1/config.toml     # or: restore backups/monday
  kestrel restore --from-archive --config nodes/ledger-1/config.toml
  kestrel bootstrap --cluster deployment      # once every node runs; a devnet does this itself
  kestrel operator --cluster deployment reopen    # once you have reviewed tokens and freezes")]
pub struct RestoreArgs {
    /// The folder that `kestrel backup` wrote
    #[arg(required_unless_present = "from_archive")]
    folder: Option<PathBuf>,
    /// Take the newest of what the archive in the node's config holds, instead of a backup
    #[arg(long, conflicts_with = "folder")]
    from_archive: bool,
    /// Restore from the archive even if that loses more than the last 10 s, or part of old history
    #[arg(long, requires = "from_archive", conflicts_with = "folder")]
    accept_loss: bool,
    /// Restore this one of the archive's histories, and lose all that only the others hold
    #[arg(long, value_name = "NAME", requires = "from_archive", conflicts_with = "folder")]
    history: Option<Lineage>,
    /// Give up the log's segment that starts at this position, and ALL THAT FOLLOWS IT. Use it only
    /// if that segment is lost for good and followers cannot start without it
    #[arg(long, value_name = "POSITION", requires = "accept_loss", conflicts_with = "folder")]
    stop_at_segment: Option<u64>,
    /// The config of the node to restore
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl RestoreArgs {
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

/// The ledger is copied first, so that the log's copy holds every block that the ledger's commits.
const ROLES: [Role; 2] = [Role::Ledger, Role::Log];

fn file(folder: &Path, role: Role) -> PathBuf {
    folder.join(format!("{role}.backup"))
}

fn read_genesis(path: &Path) -> anyhow::Result<Genesis> {
    Ok(files::read_genesis(path)?)
}

/// The files get their names only once both have been synced and read back. A failure removes them.
pub async fn backup(BackupArgs { folder, cluster }: BackupArgs) -> anyhow::Result<()> {
    let cluster = cluster.read()?;
    let (net, genesis) = (cluster.operator_net()?, read_genesis(&cluster.genesis)?);
    let in_folder = || folder.display().to_string();
    fs::create_dir_all(&folder).with_context(in_folder)?;
    let directory = File::open(&folder).with_context(in_folder)?;
    ensure!(directory.try_lock().is_ok(), "another backup is being written to {}", in_folder());
    let paths = ROLES.map(|role| file(&folder, role));
    let partial = |path: &PathBuf| path.with_added_extension("partial");
    // A command that was killed between its two renames has left half a backup.
    if paths[0].exists() && !paths[1].exists() && partial(&paths[1]).exists() {
        fs::rename(&paths[0], partial(&paths[0])).with_context(in_folder)?;
    }
    for path in &paths {
        ensure!(!path.exists(), "{} exists; a backup never overwrites another", path.display());
    }

    let partial = |path: &PathBuf| TempPath::try_from_path(partial(path));
    let (ledger, log) = (partial(&paths[0])?, partial(&paths[1])?);
    let (id, origin) =
        (B128::from(rand::random::<u128>()), |role| Origin { role, genesis: genesis.hash });
    let copied = admin::backup::<Ledger>(&net, origin(Role::Ledger), id, &ledger).await;
    copied.context("backing up the ledger")?;
    let copied = admin::backup::<Log>(&net, origin(Role::Log), id, &log).await;
    copied.context("backing up the log")?;
    let checked = Checked::read(&ledger, &log, &genesis)?;

    [ledger, log].into_iter().zip(&paths).try_for_each(|(file, path)| file.persist(path))?;
    directory.sync_all().and_then(|()| File::open(folder.join(".."))?.sync_all())?;
    println!("Wrote {}: {checked}", folder.display());
    Ok(())
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let config = Config::read(&args.config)?;
    let Config { name, role, .. } = &config;
    ensure!(
        ROLES.contains(role),
        "{name} is a {role} node; it needs no backup, so start it with an empty folder"
    );
    let genesis = read_genesis(&config.genesis)?;
    let source = match &args.folder {
        Some(folder) => from_backup(folder, &config, &genesis)?.to_string(),
        None => tokio::runtime::Runtime::new()?.block_on(from_archive(&args, &config, &genesis))?,
    };
    println!(
        "Restored {name} from {source}.\nOnce one log node and one ledger node hold it, start \
         every node and run `kestrel bootstrap`."
    );
    Ok(())
}

fn from_backup(folder: &Path, config: &Config, genesis: &Genesis) -> anyhow::Result<Checked> {
    let Config { name, role, data_dir, .. } = config;
    let [ledger, log] = ROLES.map(|role| file(folder, role));
    for path in [&ledger, &log] {
        ensure!(path.exists(), "{} is missing, so this is not a whole backup", path.display());
    }
    let checked = Checked::read(&ledger, &log, genesis)?;
    let source = (Origin { role: *role, genesis: genesis.hash }, checked.id);
    match role {
        Role::Ledger => admin::restore::<Ledger>(&ledger, source, name, data_dir)?,
        _ => admin::restore::<Log>(&log, source, name, data_dir)?,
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
    let url = &settings.url;
    // Reading the archive can take long, so this is not left to the end.
    admin::check_unused::<Log>(data_dir)?;
    let stop_at = args.stop_at_segment.map(Position);
    let archives = Archives { stop_at, ..Archives::open(settings, genesis).await? };
    let plan = archives.plan(genesis, args.history).await.with_context(|| url.to_string())?;
    let Plan { id, ledger, stop, log, losses, notes } = plan;
    notes.iter().for_each(|note| eprintln!("note: {note}"));
    args.accept(losses)?;

    if *role == Role::Log {
        args.accept(damage::of_log(&archives.log, &log).await?)?;
        let tables = kestrel_log::restored_tables(&log, genesis.params.clone());
        let now_ms =
            Log::load(&kestrel_log::Config::new(genesis.params.clone()), &tables).next_cut_ms();
        let origin = Origin { role: *role, genesis: genesis.hash };
        admin::restore_tables::<Log>((&tables, now_ms), (origin, id), name, data_dir)?;
        let at = date(last_record_ms(&log));
        return Ok(format!("the archive: {id}, with {} records, as of {at}", log.end()));
    }
    // The entries drop segments too, so only their replay shows which the archive must have.
    let existed = data_dir.try_exists()?;
    let replayed = ledger.replay((&archives.ledger, genesis), stop, (name, data_dir));
    let (replay, dropped) = replayed.await?;
    if let Err(refused) = args.accept(damage::of_ledger(&archives.ledger, dropped).await?) {
        drop(replay);
        if !existed {
            fs::remove_dir_all(data_dir)?;
        }
        return Err(refused);
    }
    let head = replay.machine.record().number;
    blocking(move || replay.finish(id)).await?;
    Ok(format!("the archive: {}", Checked { id, head, at_ms: stop.now_ms }))
}
