//! Reading and writing the small files that describe a deployment. Errors name the file and key.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kestrel_faults::timed_as_sync;
use kestrel_protocol::{Genesis, VERSION};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::watch;

use crate::SetupError;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Who may read a file.
#[derive(Clone, Copy)]
pub enum Access {
    Everyone = 0o644,
    Owner = 0o600,
}

/// Reads text, without the byte order mark that some editors add.
pub fn read_text(path: &Path) -> Result<String, SetupError> {
    let bytes = fs::read(path).map_err(SetupError::io(path))?;
    let text = String::from_utf8(bytes)
        .map_err(|_| SetupError::file(path, "is not UTF-8 text; save it as UTF-8"))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, SetupError> {
    toml::from_str(&read_text(path)?).map_err(|error| SetupError::file(path, error))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, SetupError> {
    let text = read_text(path)?;
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(&text))
        .map_err(|error| SetupError::file(path, error))
}

/// Reads JSON whose `version` must be `known`. The version is checked before anything else.
pub fn read_versioned<T: DeserializeOwned>(path: &Path, known: u32) -> Result<T, SetupError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    check_version(path, read_json::<Versioned>(path)?.version, known)?;
    read_json(path)
}

/// Reads a `genesis.json`. A chain keeps the one that it began with, so every version stays good.
pub fn read_genesis(path: &Path) -> Result<Genesis, SetupError> {
    match read_versioned(path, VERSION) {
        Err(SetupError::Version { found: 1..VERSION, .. }) => read_json(path),
        read => read,
    }
}

pub fn check_version(path: &Path, found: u32, known: u32) -> Result<(), SetupError> {
    if found == known {
        Ok(())
    } else {
        Err(SetupError::Version { path: path.into(), found, known })
    }
}

/// What `read` gives now, and again whenever one of `paths` changes. A later failure is logged, and
/// leaves the last good value.
pub fn watch<T: Send + Sync + 'static>(
    paths: Vec<PathBuf>,
    read: impl Fn() -> Result<T, SetupError> + Send + 'static,
) -> Result<watch::Receiver<Arc<T>>, SetupError> {
    // Unlike the time of modification, no copy keeps this time, and a change of owner moves it.
    let stamp =
        |path: &PathBuf| path.metadata().map(|it| (it.ctime(), it.ctime_nsec(), it.len())).ok();
    let mut seen = Vec::from_iter(paths.iter().map(stamp));
    let (sender, receiver) = watch::channel(Arc::new(read()?));
    // On a thread of its own, since the files' disk or mount may hang.
    let reload = move || {
        while !sender.is_closed() {
            std::thread::sleep(RELOAD_INTERVAL);
            let before = std::mem::replace(&mut seen, paths.iter().map(stamp).collect());
            match (before != seen).then(&read) {
                Some(Ok(value)) => {
                    tracing::info!(file = %paths[0].display(), "reloaded");
                    sender.send_replace(Arc::new(value));
                }
                Some(Err(error)) => tracing::error!(%error, "keeping what the file held before"),
                None => {}
            }
        }
    };
    std::thread::Builder::new().name("reload".into()).spawn(reload).map_err(SetupError::Thread)?;
    Ok(receiver)
}

pub fn write_json(path: &Path, value: &impl Serialize, access: Access) -> Result<(), SetupError> {
    let text = serde_json::to_string_pretty(value).map_err(|e| SetupError::file(path, e))?;
    write(path, (text + "\n").as_bytes(), access)
}

/// [`replace`], with an error that names the file.
pub fn write(path: &Path, contents: &[u8], access: Access) -> Result<(), SetupError> {
    replace(path, contents, access).map_err(SetupError::io(path))
}

/// Replaces a file in one step, making its folder if need be. A crash leaves the old or the new.
pub fn replace(path: &Path, contents: &[u8], access: Access) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().unwrap_or(&path);
    timed_as_sync(|| fs::create_dir_all(folder))?;
    let temporary = path.with_added_extension("tmp");
    let mut options = fs::File::options();
    options.write(true).create(true).truncate(true).mode(access as u32);
    let mut file = timed_as_sync(|| options.open(&temporary))?;
    timed_as_sync(|| file.write_all(contents))?;
    file.sync_all()?;
    timed_as_sync(|| fs::rename(temporary, &path))?;
    fs::File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_file_outlasts_a_power_cut() {
        let [data, record] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = data.path().join("file");
        fs::write(&path, "old").unwrap();
        let injector = kestrel_faults::Injector::default();
        let machine = injector.catch_syncs(data.path(), record.path()).unwrap();
        write(&path, b"new", Access::Everyone).unwrap();
        machine.cut_power().unwrap();
        assert_eq!(read_text(&path).unwrap(), "new");
    }
}
