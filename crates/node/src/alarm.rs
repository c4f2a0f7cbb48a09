//! Evidence that history has been lost, which stops a node until an operator has looked.

use std::{
    fmt, fs, io,
    path::{Path, PathBuf},
};

use kestrel_net::{
    SetupError,
    files::{self, Access},
};
use serde::{Deserialize, Serialize};

/// Why a node serves nothing. It is stored in the data folder, so it lasts as long as the data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    /// The kind, in `snake_case`. It labels `kestrel_alarm_info`; `docs/runbook.md` lists it.
    pub name: String,
    /// The evidence, as a sentence for the operator.
    pub detail: String,
}

#[derive(Serialize)]
struct Stored<'a> {
    version: u32,
    #[serde(flatten)]
    alarm: &'a Alarm,
}

pub(crate) const FILE: &str = "alarm.json";
const VERSION: u32 = 1;

fn path(data_dir: &Path) -> PathBuf {
    data_dir.join(FILE)
}

impl Alarm {
    pub fn new(name: &'static str, detail: impl ToString) -> Self {
        Self { name: name.to_owned(), detail: detail.to_string() }
    }

    /// The alarm that an earlier process raised on this data, if any.
    pub fn stored(data_dir: &Path) -> Result<Option<Self>, SetupError> {
        let path = path(data_dir);
        let exists = path.try_exists().map_err(SetupError::io(&path))?;
        exists.then(|| files::read_versioned(&path, VERSION)).transpose()
    }

    pub(crate) fn store(&self, data_dir: &Path) -> Result<(), SetupError> {
        files::write_json(
            &path(data_dir),
            &Stored { version: VERSION, alarm: self },
            Access::Everyone,
        )
    }

    /// Lifts the alarm of a stopped node, whose data an operator has declared to be the true data.
    pub fn clear(data_dir: &Path) -> io::Result<()> {
        match fs::remove_file(path(data_dir)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

impl fmt::Display for Alarm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.name, self.detail)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_of_a_later_format_is_refused_by_name() {
        let data = tempfile::tempdir().unwrap();
        fs::write(path(data.path()), r#"{ "version": 2, "name": "a", "detail": "b" }"#).unwrap();
        assert!(matches!(Alarm::stored(data.path()), Err(SetupError::Version { found: 2, .. })));
    }
}
