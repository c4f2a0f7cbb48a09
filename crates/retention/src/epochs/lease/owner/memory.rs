//! Keeps a replica's tokens through a restart of its process, where no copy of its disk has them.
//!
//! The data folder's lock shows that the process which wrote them has ended. To lose them is always safe.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use kestrel_net::{
    files::{self, Access},
    kernels_boot_id, memory,
};
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;
/// Tests and devnets leave their files behind, so one whose data folder is gone is deleted at this age.
const LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
struct File {
    data_dir: PathBuf,
    boot: String,
    tokens: Vec<u64>,
}

impl File {
    fn read(path: &Path) -> Option<Self> {
        crate::unseal(&fs::read(path).ok()?)
    }
}

/// One data folder's file. Its methods block.
#[derive(Clone)]
pub struct Memory {
    data_dir: PathBuf,
}

fn folder() -> PathBuf {
    memory::folder("leases", FORMAT)
}

impl Memory {
    pub fn of(data_dir: &Path) -> Self {
        Self { data_dir: std::path::absolute(data_dir).unwrap_or_else(|_| data_dir.into()) }
    }

    fn path(&self) -> PathBuf {
        folder().join(blake3::hash(self.data_dir.as_os_str().as_encoded_bytes()).to_hex())
    }

    pub fn recall(&self) -> Vec<u64> {
        let file = memory::make(&folder()).ok().and_then(|()| File::read(&self.path()));
        file.filter(|it| Some(&*it.boot) == kernels_boot_id()).map_or(Vec::new(), |it| it.tokens)
    }

    pub fn keep(&self, tokens: Vec<u64>) -> io::Result<()> {
        memory::make(&folder())?;
        for path in fs::read_dir(folder())?.flatten().map(|it| it.path()) {
            let age =
                path.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
            if age > Some(LIFETIME) && File::read(&path).is_none_or(|it| !it.data_dir.exists()) {
                fs::remove_file(path).ok();
            }
        }
        let (data_dir, boot) =
            (self.data_dir.clone(), kernels_boot_id().unwrap_or_default().into());
        files::replace(&self.path(), &crate::seal(&File { data_dir, boot, tokens }), Access::Owner)
    }
}
