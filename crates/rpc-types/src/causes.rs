//! What a caller is told when the node's own storage fails.
//!
//! The cause may name a folder, a bucket or a host, and the port is public. So a caller gets fixed
//! words, and only the node's log has the cause.

use std::{
    borrow::Cow,
    fmt::Display,
    time::{Duration, Instant},
};

use kestrel_history::HistoryError;
use parking_lot::Mutex;

/// Anybody can repeat a failing read, and must not fill the log by that.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

/// Logs why a caller's read has failed, unless another was logged a moment ago.
pub fn log(cause: &dyn Display) {
    static LOGGED_AT: Mutex<Option<Instant>> = Mutex::new(None);
    let mut logged_at = LOGGED_AT.lock();
    if logged_at.is_none_or(|at| at.elapsed() >= LOG_INTERVAL) {
        *logged_at = Some(Instant::now());
        tracing::warn!(%cause, "a caller's read has failed");
    }
}

/// The words to use in place of an error's own, if those are not for callers.
pub(crate) fn hidden(error: &HistoryError) -> Option<&'static str> {
    use HistoryError::*;
    Some(match error {
        Missing(_) | OutOfReach | Version(_) | Undone(_) | Closed => return None,
        Archive(cause) if cause.is_loss() => {
            "cannot tell: the archive has lost or damaged that part of the history"
        }
        Archive(_) => "cannot tell: the archive cannot be used now; ask again later",
        Absent(_) => "that part of the history is not on this node's disk, and it has no archive",
        Damaged(_) | Malformed(_) => "that part of the history on this node's disk is damaged",
        Io(_) | Tables(_) => "this node cannot read its disk; ask another node",
    })
}

pub(crate) fn words_for(error: &HistoryError) -> Cow<'static, str> {
    hidden(error).map_or_else(|| error.to_string().into(), Cow::Borrowed)
}

#[cfg(test)]
mod tests {
    use jsonrpsee::types::ErrorObjectOwned;
    use kestrel_past::PastError;

    use super::*;
    use crate::error::Error;

    #[test]
    fn no_failure_of_storage_shows_a_caller_where_that_is() {
        use kestrel_archive::Error::{Damaged, Missing, Setup, Source, Unavailable, Unreadable};
        let (path, io) = (|| "/srv/secret".to_owned(), || std::io::Error::other("/srv/secret"));
        let unreadable = Unreadable(path(), path());
        let of_archive = [Setup, Missing, Damaged, Unavailable, Source].map(|kind| kind(path()));
        let of_archive = of_archive.into_iter().chain([unreadable]).map(HistoryError::Archive);
        let of_disk = [
            HistoryError::Absent(path()),
            HistoryError::Damaged(path()),
            HistoryError::Io(io()),
            HistoryError::Tables(io().into()),
        ];
        let errors = of_archive.chain(of_disk).map(Error::from);
        for error in errors.chain([PastError::from(io()).into()]) {
            let shown = serde_json::to_string(&ErrorObjectOwned::from(error)).unwrap();
            assert!(!shown.contains("secret"), "{shown}");
        }
    }
}
