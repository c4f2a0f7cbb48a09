#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Setup(String),
    /// The store answers, and says that it has no such object.
    #[error("the archive has no {0}")]
    Missing(String),
    /// The object was read, and failed its check.
    #[error("{0} in the archive is damaged")]
    Damaged(String),
    /// The store answers and lists the object, but does not give it out, for the cause in the second
    /// field. It may be in cold storage, or on a bad sector.
    #[error("{0} in the archive cannot be read: {1}")]
    Unreadable(String, String),
    /// The store is away, overloaded or too slow. This says nothing about any object, and a write
    /// that ends so may still take effect.
    #[error("the archive cannot be used: {0}")]
    Unavailable(String),
    /// What was being stored stopped short, through no fault of the archive.
    #[error("{0}")]
    Source(String),
}

impl Error {
    /// Whether the fault is in one object of a store that works, so that waiting will not mend it.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_) | Self::Unreadable(..))
    }

    pub(crate) fn counted(self) -> Self {
        metrics::counter!("kestrel_archive_failures_total").increment(1);
        self
    }
}

pub(crate) fn unavailable(cause: impl ToString) -> Error {
    Error::Unavailable(cause.to_string())
}

/// The result of a read whose object need not exist.
pub(crate) fn if_present<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Missing(_)) => Ok(None),
        read => read.map(Some),
    }
}
