//! The lock and the identity file that tie a data folder to one process, node, chain and generation.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use kestrel_net::{
    SetupError, checked,
    files::{self, Access},
};
use kestrel_protocol::{BlockHash, Role};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{Health, set_aside::SetAside};

pub const FILE: &str = "stamp.json";
const VERSION: u32 = 2;
/// It had no generation, and is read as generation 0.
const VERSION_WITHOUT_GENERATION: u32 = 1;
/// What a restore deletes from a follower's folder, since it can never be the last copy of anything.
const DISPOSABLE: [&str; 2] = ["settled-ids", crate::alarm::FILE];
const DAMAGED: &str =
    "is damaged; move the data folder aside, and the node will copy what it needs";
const MISSING: &str = "is missing, so nothing says which chain and node this replica's data is of; \
     move the data folder aside, or restore the backup again with this release";

#[derive(Clone, Serialize, Deserialize)]
struct IdentityFile {
    version: u32,
    name: String,
    role: Role,
    genesis: BlockHash,
    #[serde(default)]
    generation: u64,
    /// A follower has found the chain restored to this generation, and has yet to set its data aside.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    restored_to: Option<u64>,
}

impl IdentityFile {
    /// Writes it in this release's format, unless the file is just that already.
    fn store(&self, path: &Path) -> Result<(), SetupError> {
        let text = checked::encode(&Self { version: VERSION, ..self.clone() });
        match fs::read(path) {
            Ok(found) if found == text.as_bytes() => Ok(()),
            _ => files::write(path, text.as_bytes(), Access::Everyone),
        }
    }
}

/// What a data folder's identity file says.
#[derive(Clone)]
pub struct DataIdentity {
    path: PathBuf,
    stored: Arc<Mutex<IdentityFile>>,
    health: Health,
    has_left: watch::Sender<bool>,
    /// When the ledger and the log were last forced to go on, as far as this process has heard.
    forced_s: Arc<Mutex<[u64; 2]>>,
    /// When either last rose.
    recovered_at: Arc<Mutex<Option<Instant>>>,
}

impl DataIdentity {
    /// The generation of the chain that the folder's data is from. Only a restore raises it, and a
    /// new folder has 0.
    pub fn generation(&self) -> u64 {
        self.stored.lock().generation
    }

    /// A number that rises with each restore or forced recovery of either group that a follower
    /// has heard of. It is not stored, since a follower asks both groups before it is ready.
    pub fn recovery(&self) -> u64 {
        self.forced_s.lock().iter().sum()
    }

    pub fn note_forced(&self, group: Role, unix_s: u64) {
        let known_s = &mut self.forced_s.lock()[usize::from(group == Role::Log)];
        if unix_s > *known_s {
            (*known_s, *self.recovered_at.lock()) = (unix_s, Some(Instant::now()));
        }
    }

    pub fn ledger_forced_s(&self) -> u64 {
        self.forced_s.lock()[0]
    }

    /// Whether [`Self::recovery`] has risen since then.
    pub fn has_recovered_since(&self, then: Instant) -> bool {
        *self.recovered_at.lock() >= Some(then)
    }

    /// For a front, which hears only the whole number.
    pub fn note_recovery(&self, recovery: u64) {
        self.note_forced(Role::Ledger, recovery);
    }

    /// Writes the identity file if it is missing, or converts one of an earlier release.
    pub(crate) fn store(&self) -> Result<(), SetupError> {
        self.stored.lock().store(&self.path)
    }

    pub(crate) fn is_stored(&self) -> bool {
        self.path.exists()
    }

    /// Records, durably, that the folder holds nothing from any other generation.
    pub fn set_generation(&self, generation: u64) -> Result<(), SetupError> {
        let raised = IdentityFile { generation, ..self.stored.lock().clone() };
        raised.store(&self.path)?;
        *self.stored.lock() = raised;
        self.health.set("generation", generation);
        Ok(())
    }

    /// Records, durably, that a follower's next start must set its data aside and take `generation`.
    /// Its files are open until then, so `kestrel node` starts over at once.
    pub fn leave_for(&self, generation: u64) -> Result<(), SetupError> {
        let left = IdentityFile { restored_to: Some(generation), ..self.stored.lock().clone() };
        left.store(&self.path)?;
        self.has_left.send_replace(true);
        Ok(())
    }

    /// Waits for [`DataIdentity::leave_for`].
    pub async fn left(&self) {
        let _ = self.has_left.subscribe().wait_for(|has_left| *has_left).await;
    }
}

/// Makes and locks the folder of the node that `health` names, and writes or checks its identity
/// file. The lock lasts as long as the returned file.
pub fn claim(
    path: &Path,
    genesis: BlockHash,
    health: &Health,
) -> Result<(File, DataIdentity), SetupError> {
    let (lock, data) = open(path, genesis, health)?;
    data.store()?;
    Ok((lock, data))
}

/// Keeps nodes and other commands out of a data folder for as long as the returned file lasts.
pub fn lock(path: &Path) -> Result<File, SetupError> {
    let lock = File::open(path).map_err(SetupError::io(path))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => SetupError::DataDirInUse(path.into()),
        TryLockError::Error(cause) => SetupError::Io { path: path.into(), cause },
    })?;
    Ok(lock)
}

/// The generation that a data folder's identity file gives, or 0 if it has none.
pub fn generation(path: &Path) -> Result<u64, SetupError> {
    Ok(read(&path.join(FILE))?.map_or(0, |stored| stored.generation))
}

/// [`claim`] for a start that may yet fail: it neither writes nor converts the identity file.
pub(crate) fn open(
    path: &Path,
    genesis: BlockHash,
    health: &Health,
) -> Result<(File, DataIdentity), SetupError> {
    fs::create_dir_all(path).map_err(SetupError::io(path))?;
    let lock = lock(path)?;

    let (crate::Status { name, role, .. }, file) = (health.status(), path.join(FILE));
    let is_replica = matches!(role, Role::Ledger | Role::Log);
    let mut stored = match read(&file)? {
        Some(stored) => stored,
        None if is_replica && path.join("raft").exists() => {
            return Err(SetupError::file(&file, MISSING));
        }
        None => IdentityFile {
            version: VERSION,
            name: name.clone(),
            role,
            genesis,
            generation: 0,
            restored_to: None,
        },
    };
    if stored.genesis != genesis {
        let (found, expected) = (stored.genesis.to_string(), genesis.to_string());
        return Err(SetupError::OtherChain { path: path.into(), found, expected });
    }
    // A replica's folder holds its votes, so it is its own. A follower's may seed another.
    if stored.role != role || (is_replica && stored.name != name) {
        return Err(SetupError::OtherNode {
            path: path.into(),
            found: stored.name,
            expected: name,
        });
    }
    if let Some(generation) = stored.restored_to.take() {
        if Role::FOLLOWERS.contains(&role) {
            SetAside::checkpoints(path).take_current().map_err(SetupError::io(path))?;
        }
        if role == Role::Rpc {
            SetAside::history(path).take_current().map_err(SetupError::io(path))?;
        }
        DISPOSABLE.iter().try_for_each(|name| remove(&path.join(name)))?;
        lock.sync_all().map_err(SetupError::io(path))?;
        stored.generation = generation;
        stored.store(&file)?;
    }
    health.set("generation", stored.generation);
    let (stored, has_left) = (Arc::new(stored.into()), watch::Sender::default());
    let (health, (forced_s, recovered_at)) = (health.clone(), Default::default());
    Ok((lock, DataIdentity { path: file, stored, health, has_left, forced_s, recovered_at }))
}

fn remove(path: &Path) -> Result<(), SetupError> {
    let removed = match path.metadata() {
        Ok(found) if found.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    };
    removed.map_err(SetupError::io(path))
}

fn read(file: &Path) -> Result<Option<IdentityFile>, SetupError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let text = match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.map_err(SetupError::io(file))?,
    };
    let damaged = |_| SetupError::file(file, DAMAGED);
    let Versioned { version } = checked::decode(&text).map_err(damaged)?.value;
    if version != VERSION_WITHOUT_GENERATION {
        files::check_version(file, version, VERSION)?;
    }
    Ok(Some(checked::decode(&text).map_err(damaged)?.value))
}
