//! Why a store cannot be used.

use std::io::{self, ErrorKind};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Io(io::Error),
    #[error("a running node is using it")]
    InUse,
    #[error("a write failed; is the disk full?")]
    WriteFailed,
    #[error("{0}")]
    Damaged(String),
}

impl From<fjall::Error> for Error {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
                match error.kind() {
                    // One of the store's files is cut short, or names a file or place that is not there.
                    ErrorKind::NotFound
                    | ErrorKind::InvalidInput
                    | ErrorKind::InvalidData
                    | ErrorKind::UnexpectedEof => Self::Damaged(error.to_string()),
                    _ => Self::Io(error),
                }
            }
            fjall::Error::Locked => Self::InUse,
            fjall::Error::Poisoned => Self::WriteFailed,
            other => Self::Damaged(other.to_string()),
        }
    }
}
