//! Why a store cannot be used.

use std::io::{self, ErrorKind};
use std::path::Path;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Io(io::Error),
    #[error("a running node is using it")]
    InUse,
    #[error(
        "a write or a sync failed, or merging files found one damaged: the log's last errors say which"
    )]
    WriteFailed,
    #[error("{0}")]
    Damaged(String),
}

impl Error {
    pub(crate) fn checksum(file: &Path) -> Self {
        Self::Damaged(format!("{} does not match its checksum", file.display()))
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            // One of the store's files is cut short, or names a file or place that is not there.
            ErrorKind::NotFound
            | ErrorKind::InvalidInput
            | ErrorKind::InvalidData
            | ErrorKind::UnexpectedEof => Self::Damaged(error.to_string()),
            _ => Self::Io(error),
        }
    }
}

impl From<fjall::Error> for Error {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
                error.into()
            }
            fjall::Error::Locked => Self::InUse,
            fjall::Error::Poisoned => Self::WriteFailed,
            other => Self::Damaged(other.to_string()),
        }
    }
}
