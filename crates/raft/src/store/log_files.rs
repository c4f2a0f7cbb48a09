//! What a failed sync does to the Raft log's files, and how that is undone.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
};

use raft_log::chunked_wal::{Config, WalLock};

/// Each file, with the offset in the whole log at which it starts, in order.
fn list(config: &Config) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(&config.dir)? {
        let entry = entry?;
        let start = Config::parse_chunk_file_name(&entry.file_name().to_string_lossy());
        files.extend(start.ok().map(|start| (start, entry.path())));
    }
    files.sort();
    Ok(files)
}

/// Makes all that a start will read durable: see [`kestrel_disk::rewrite`]. A file gets its first
/// record only once the one before is synced, so only the last that has any is in doubt.
pub fn rewrite_last(config: &Config, _alone: WalLock) -> io::Result<()> {
    for (_, path) in list(config)?.iter().rev() {
        if path.metadata()?.len() > 0 {
            return kestrel_disk::rewrite(path);
        }
    }
    Ok(())
}

/// Cuts off all that follows the last successful sync, none of which was acknowledged. If the kernel
/// dropped some of those pages and wrote others, the next start would take the hole for damage.
pub fn drop_unsynced(config: &Config, synced_end: u64) -> io::Result<()> {
    for (start, path) in list(config)?.iter().rev() {
        let kept = synced_end.saturating_sub(*start);
        if path.metadata()?.len() > kept {
            let file = File::options().write(true).open(path)?;
            file.set_len(kept)?;
            // The disk may well fail this too, and the files before still have to be cut.
            file.sync_all().ok();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use raft_log::ChunkId;

    use super::*;

    #[test]
    fn only_the_bytes_after_the_last_sync_are_dropped_in_whichever_files_they_are() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config::new(dir.path().display());
        let paths = [100, 200, 300].map(|start| config.chunk_path(ChunkId(start)));
        paths.iter().for_each(|path| fs::write(path, [1; 100]).unwrap());
        drop_unsynced(&config, 240).unwrap();
        assert_eq!(paths.map(|path| fs::read(path).unwrap().len()), [100, 40, 0]);
    }
}
