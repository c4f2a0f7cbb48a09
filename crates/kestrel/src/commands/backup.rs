//! `kestrel backup` and `kestrel restore`.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use alloy_primitives::B128;
use anstream::{eprintln, println};
use anyhow::{Context, ensure};
use kestrel_ledger::{
    backup::Restored,
    rules::{self, GenesisConfig, Ledger},
};
use kestrel_log::Log;
use kestrel_net::files;
use kestrel_node::config::Config;
use kestrel_protocol::{Genesis, Role};
use kestrel_raft::{
    BackupId, Machine,
    admin::{self, Contents, Origin},
};
use kestrel_retention::{Archived, group_archive};
use tempfile::TempPath;

use super::cluster_arg::ClusterArg;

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
/// seconds behind, so prefer it to a backup.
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
    /// The config of the node to restore
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// The ledger is copied first, so that the log's copy holds every block that the ledger's commits.
const ROLES: [Role; 2] = [Role::Ledger, Role::Log];

fn file(folder: &Path, role: Role) -> PathBuf {
    folder.join(format!("{role}.backup"))
}

fn read_genesis(path: &Path) -> anyhow::Result<Genesis> {
    Ok(files::read_genesis(path)?)
}

/// A backup whose two files are whole, and belong together.
struct Checked {
    id: BackupId,
    head: u64,
    at_ms: u64,
}

impl Checked {
    fn read(ledger_file: &Path, log_file: &Path, genesis: &Genesis) -> anyhow::Result<Self> {
        let origin = |role| Origin { role, genesis: genesis.hash };
        let ledger = Contents::read::<Ledger>(ledger_file, origin(Role::Ledger), rules::ROOT)?;
        let log = Contents::read::<Log>(log_file, origin(Role::Log), kestrel_log::STATE)?;
        let both = format!("{} and {}", ledger_file.display(), log_file.display());
        let id = ledger.pair_with(&log);
        let id = id.with_context(|| format!("{both} are from different backups"))?;

        let config = GenesisConfig::new(genesis, &Default::default())?;
        let head = Ledger::load(&config.into(), &ledger.tables).record();
        let end = Log::load(&kestrel_log::Config::new(genesis.params.clone()), &log.tables).end();
        ensure!(
            head.end <= end,
            "{both} do not belong together: the ledger's block {} needs the log's first {} records, \
             and the log has {}",
            head.number,
            head.end.0,
            end.0
        );
        Ok(Self { id, head: head.number, at_ms: ledger.now_ms })
    }
}

impl std::fmt::Display for Checked {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self { id, head, .. }, at) = (self, date(self.at_ms));
        write!(f, "{id}, of generation {} at block {head}, as of {at}", id.of.generation)
    }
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
    for path in &paths {
        ensure!(!path.exists(), "{} exists; a backup never overwrites another", path.display());
    }

    let partial = |path: &PathBuf| TempPath::try_from_path(path.with_added_extension("partial"));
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

pub fn restore(RestoreArgs { folder, config, .. }: RestoreArgs) -> anyhow::Result<()> {
    let config = Config::read(&config)?;
    let Config { name, role, .. } = &config;
    ensure!(
        ROLES.contains(role),
        "{name} is a {role} node; it needs no backup, so start it with an empty folder"
    );
    let genesis = read_genesis(&config.genesis)?;
    let source = match folder {
        Some(folder) => from_backup(&folder, &config, &genesis)?.to_string(),
        None => tokio::runtime::Runtime::new()?.block_on(from_archive(&config, &genesis))?,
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

/// Both hosts name what they restore by the archived log's hash. So `kestrel bootstrap` refuses the
/// pair if a log that is still running has added to the archive between the two commands.
async fn from_archive(config: &Config, genesis: &Genesis) -> anyhow::Result<String> {
    let Config { name, role, data_dir, archive, .. } = config;
    let url = &archive.as_ref().with_context(|| format!("{name}'s config has no [archive]"))?.url;
    let log = Archived::find(&group_archive(url, genesis.hash, Role::Log)?).await?;
    let log = log.with_context(|| format!("{url} holds no log of chain {}", genesis.hash))?;
    let id =
        BackupId { id: B128::from_slice(&log.digest()[..B128::len_bytes()]), of: log.identity };
    if *role == Role::Log {
        let tables = kestrel_log::restored_tables(&log, genesis.params.clone());
        let now_ms =
            Log::load(&kestrel_log::Config::new(genesis.params.clone()), &tables).next_cut_ms();
        let origin = Origin { role: *role, genesis: genesis.hash };
        admin::restore_tables::<Log>((&tables, now_ms), (origin, id), name, data_dir)?;
        return Ok(format!(
            "the archive: {id}, with {} records, as of {}",
            log.end().0,
            date(now_ms)
        ));
    }
    let archive = group_archive(url, genesis.hash, Role::Ledger)?;
    let restored =
        kestrel_ledger::backup::restore(&archive, genesis, (id, log.end()), (name, data_dir));
    let Restored { head, now_ms, warnings } = restored.await?;
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(format!("the archive: {}", Checked { id, head, at_ms: now_ms }))
}

fn date(unix_ms: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms))
}
