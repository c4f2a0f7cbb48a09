use nix::errno::Errno;

/// What the kernel says when it is short of something.
const PASSING: [Errno; 6] =
    [Errno::EMFILE, Errno::ENFILE, Errno::ENOMEM, Errno::ENOBUFS, Errno::EAGAIN, Errno::EINTR];

pub(crate) type Result<T, E = HistoryError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("this node does not have block {0} yet; ask another node")]
    Missing(u64),
    /// The read may succeed with a greater [`Reach`](crate::Reach).
    #[error("cannot tell: that part of the history has just moved; ask again")]
    OutOfReach,
    #[error("cannot tell: {0}")]
    Archive(#[from] kestrel_archive::Error),
    #[error("{0} is not on this node's disk, and its config names no archive")]
    Absent(String),
    #[error("{0} on this node's disk is damaged")]
    Damaged(String),
    #[error("the history has format version {0}, which this program does not read")]
    Version(u32),
    #[error("Harrowgate no longer has the block {0} that this node has as final.")]
    Undone(u64),
    #[error("the history is closed")]
    Closed,
    #[error("the history's disk failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("the history of release 0.1.0 cannot be read: {0}")]
    Tables(#[from] kestrel_disk::Error),
    #[error("a history record is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

impl HistoryError {
    /// Whether this node has no good copy, so that waiting will not help.
    pub fn is_damage(&self) -> bool {
        (self.is_local() && !self.is_passing())
            || matches!(self, Self::Archive(error) if error.is_loss())
    }

    /// Whether the process lacked something, such as file handles, so that it says nothing of the bytes.
    pub(crate) fn is_passing(&self) -> bool {
        let (Self::Io(error) | Self::Tables(kestrel_disk::Error::Io(error))) = self else {
            return false;
        };
        let errno = error.raw_os_error().map(Errno::from_raw);
        errno.is_some_and(|errno| PASSING.contains(&errno))
    }

    /// Whether this node's own disk is at fault. Otherwise it only cannot tell for now.
    pub fn is_local(&self) -> bool {
        !matches!(self, Self::Missing(_) | Self::OutOfReach | Self::Archive(_) | Self::Closed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lack_of_file_handles_or_memory_is_no_damage() {
        let is_damage = |errno: Errno| HistoryError::Io(errno.into()).is_damage();
        let all = [Errno::EMFILE, Errno::ENOMEM, Errno::ENFILE, Errno::EIO];
        assert_eq!(all.map(is_damage), [false, false, false, true]);
    }
}
