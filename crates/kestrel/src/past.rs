//! What a chain has been through, so that no genesis, generation or recovery's number is used twice.
//!
//! Data folders can all be old or empty at once, and any clock can be wrong. So the operator's commands
//! also go by the archive, which the replicas read for them, and by the deployment's `recovery.json`.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anstream::eprintln;
use futures::future::join_all;
use kestrel_archive::{Archive, Error, Settings};
use kestrel_ledger::backup::{Histories, History};
use kestrel_net::{CallError, Net, blocking, unix_ms};
use kestrel_node::{Node, archive::chain_folder};
use kestrel_protocol::{BlockHash, Role, call};
use kestrel_raft::admin::{last_recovery, number_recovery};
use kestrel_retention::{Lineage, group_archive, last_stored};
use serde::{Deserialize, Serialize};

const ARCHIVE_LIMIT: Duration = Duration::from_secs(10);
const CALL_LIMIT: Duration = Duration::from_secs(15);

/// The highest numbers in a chain's part of the archive.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Archived {
    pub generation: u64,
    /// A recovery's number is a time, and its history uses up the seconds for which it runs.
    recovery_s: u64,
}

/// A committed Raft entry that the archive has, and about when it was stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    pub index: u64,
    pub time_ms: u64,
}

/// How far each group's last history of each generation got.
type Reaches = BTreeMap<(Role, u64), Reach>;

/// What one replica knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Known {
    clock_s: u64,
    /// `None` if it has no archive, or that has nothing of this chain.
    archived: Result<Option<Archived>, String>,
    reaches: Reaches,
}

#[derive(Clone, Serialize, Deserialize)]
struct AskPast;
call!(AskPast => Known, "/kestrel/AskPast", &[Role::Operator]);

/// Gives a restored replica the number that it will start with.
#[derive(Clone, Serialize, Deserialize)]
pub struct NumberRecovery(pub u64);
call!(NumberRecovery => (), "/kestrel/NumberRecovery", &[Role::Operator]);

/// A replica answers from the start of its process, whatever its folder holds.
pub fn serve(node: &Node) {
    let archive = node.open_archive();
    node.net.handle(move |_, AskPast| {
        let archive = archive.clone();
        async move { Ok(Known::read(archive).await) }
    });
    let data_dir = node.data_dir.clone();
    node.net.handle(move |_, NumberRecovery(unix_s)| {
        let data_dir = data_dir.clone();
        let failed = |error: kestrel_raft::Fatal| CallError::Unavailable(error.to_string());
        async move { blocking(move || number_recovery(&data_dir, unix_s)).await.map_err(failed) }
    });
}

impl Known {
    async fn read(archive: Result<Option<Archive>, Error>) -> Self {
        let mut reaches = Reaches::new();
        let archived = read_archive(archive, &mut reaches);
        let archived = tokio::time::timeout(ARCHIVE_LIMIT, archived).await;
        let archived = archived.unwrap_or(Err(Error::Unavailable("it does not answer".into())));
        let archived = archived.map_err(|error| error.to_string());
        Self { clock_s: unix_ms() / 1000, archived, reaches }
    }
}

async fn read_archive(
    archive: Result<Option<Archive>, Error>,
    reaches: &mut Reaches,
) -> Result<Option<Archived>, Error> {
    let Some(chain) = archive? else { return Ok(None) };
    let [log, ledger] = [Role::Log, Role::Ledger].map(|role| group_archive(&chain, role));
    let (stored, mut ledgers) = tokio::try_join!(last_stored(&log), Histories::read(&ledger))?;
    // With no history there is little to list, unless all but the segments has been removed.
    if stored.is_empty() && ledgers.all.is_empty() {
        let (of_log, of_ledger) = tokio::try_join!(log.list(""), ledger.list(""))?;
        if of_log.is_empty() && of_ledger.is_empty() {
            return Ok(None);
        }
    }
    let mut logs = Vec::from_iter(stored.keys().copied());
    logs.sort_by_key(Lineage::rank);
    for lineage in &logs {
        let (index, time_ms) = stored[lineage];
        reaches.insert((Role::Log, lineage.identity.generation), Reach { index, time_ms });
    }
    ledgers.all.sort_by_key(|it| it.life.lineage.rank());
    for History { life, last_index, .. } in &ledgers.all {
        let reach = Reach { index: *last_index, time_ms: life.last_ms };
        reaches.insert((Role::Ledger, life.lineage.identity.generation), reach);
    }
    let lives = ledgers.all.iter().map(|it| (it.life.lineage, it.life.last_ms - it.life.first_ms));
    let all = lives.chain(logs.into_iter().map(|lineage| (lineage, 0)));
    Ok(Some(all.fold(Archived::default(), |most, (lineage, life_ms)| Archived {
        generation: most.generation.max(lineage.identity.generation),
        recovery_s: most.recovery_s.max(lineage.forced_s + life_ms / 1000),
    })))
}

/// What some replicas know.
pub struct Past(Vec<Known>);

impl Past {
    pub async fn ask(net: &Net, replicas: impl Iterator<Item = &str>) -> anyhow::Result<Self> {
        let ask = async |name| net.peer(name).call(&AskPast, CALL_LIMIT).await;
        let answers = join_all(replicas.map(ask)).await;
        Ok(Self(answers.into_iter().collect::<Result<_, _>>()?))
    }

    /// As the replica on this machine would answer.
    pub async fn read(archive: Option<&Settings>, genesis: BlockHash) -> Self {
        let archive = archive.map(|it| Archive::follow(it, &chain_folder(genesis)));
        Self(vec![Known::read(archive.transpose()).await])
    }

    pub fn archived(&self) -> Option<Archived> {
        let found = self.0.iter().filter_map(|known| *known.archived.as_ref().ok()?);
        found.reduce(|one, other| Archived {
            generation: one.generation.max(other.generation),
            recovery_s: one.recovery_s.max(other.recovery_s),
        })
    }

    pub fn reach(&self, role: Role, generation: u64) -> Option<Reach> {
        self.0.iter().filter_map(|known| known.reaches.get(&(role, generation)).copied()).max()
    }

    /// Why a replica could not read its archive, unless another has found the chain there.
    pub fn unread(&self) -> Option<&str> {
        let why = self.0.iter().find_map(|known| known.archived.as_ref().err());
        why.filter(|_| self.archived().is_none()).map(String::as_str)
    }

    /// The replicas' time, or a number beyond every earlier one if that is higher. It is recorded in
    /// `folder`, which is the deployment's, or with no deployment at hand the replica's own.
    pub fn next_recovery(&self, folder: &Path) -> anyhow::Result<u64> {
        if let Some(why) = self.unread() {
            eprintln!("warning: earlier recoveries cannot be looked up in the archive: {why}");
        }
        let mut clocks = Vec::from_iter(self.0.iter().map(|known| known.clock_s));
        clocks.sort_unstable();
        let last = last_recovery(folder)?.max(self.archived().map(|it| it.recovery_s));
        let now_s = clocks.get(clocks.len() / 2).copied().unwrap_or(0);
        let next = now_s.max(last.unwrap_or(0) + 1);
        number_recovery(folder, next)?;
        Ok(next)
    }
}
