//! Why an operator's request failed.

use std::path::{Path, PathBuf};

use kestrel_net::{CallError, SetupError};

use crate::Fatal;

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error(transparent)]
    Store(#[from] Fatal),
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("{}: {problem}", path.display())]
    Backup { path: PathBuf, problem: String },
    #[error("{} holds a replica's data; move it aside first", .0.display())]
    NotEmpty(PathBuf),
    #[error("{} holds no replica's data", .0.display())]
    Empty(PathBuf),
}

impl AdminError {
    pub(super) fn backup(path: &Path, problem: impl ToString) -> Self {
        Self::Backup { path: path.to_owned(), problem: problem.to_string() }
    }
}
