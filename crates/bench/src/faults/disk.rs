//! Copies of a running node's data folder.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
    time::SystemTime,
};

/// Makes `to` match `from`, skipping files that it has and that were last written before `since`.
///
/// A first pass while the node runs, and a second while it is frozen, give the folder as a crash
/// would have left it, and freeze the node only for the files that it is still writing.
pub fn mirror(from: &Path, to: &Path, since: SystemTime) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for copy in fs::read_dir(to)? {
        let copy = copy?;
        if !from.join(copy.file_name()).exists() {
            remove(&copy.path())?;
        }
    }
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        unless_gone(mirror_entry(&entry, &to.join(entry.file_name()), since))?;
    }
    Ok(())
}

fn mirror_entry(entry: &fs::DirEntry, copy: &Path, since: SystemTime) -> io::Result<()> {
    let original = entry.metadata()?;
    if original.is_dir() {
        return mirror(&entry.path(), copy, since);
    }
    let same_length = copy.metadata().is_ok_and(|copy| copy.len() == original.len());
    if !same_length || original.modified()? >= since {
        fs::copy(entry.path(), copy)?;
    }
    Ok(())
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    unless_gone(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })
}

/// Whether a node holds the lock on this data folder.
pub fn in_use(folder: &Path) -> bool {
    fs::File::open(folder).is_ok_and(|folder| folder.try_lock().is_err())
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_pass_picks_up_what_was_written_added_and_removed() {
        let dir = tempfile::tempdir().unwrap();
        let (from, to) = (dir.path().join("data"), dir.path().join("copy"));
        fs::create_dir_all(from.join("gone")).unwrap();
        for name in ["kept", "rewritten", "gone/file"] {
            fs::write(from.join(name), "old").unwrap();
        }
        let since = SystemTime::now() - std::time::Duration::from_secs(1);
        mirror(&from, &to, since).unwrap();
        assert!(to.join("gone/file").exists());

        fs::remove_dir_all(from.join("gone")).unwrap();
        fs::write(from.join("rewritten"), "new").unwrap();
        fs::write(from.join("added"), "new").unwrap();
        mirror(&from, &to, since).unwrap();
        let read = |name| fs::read_to_string(to.join(name)).unwrap();
        assert_eq!(["kept", "rewritten", "added"].map(read), ["old", "new", "new"]);
        assert!(!to.join("gone").exists());
    }
}
