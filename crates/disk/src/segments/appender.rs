//! Writes one segment's file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::{Extent, HAS_POINTER, push_segment_row};
use crate::{Error, FileId, FileReader, Slice, sync_folder};

/// An extent is closed by the row that takes it to this size, or by the end of its batch.
const EXTENT_BYTES: usize = 256 << 10;

/// A file that this process made, and has synced after every write.
pub(super) struct Appender {
    pub segment: u64,
    file: File,
    pub bytes: u64,
    hasher: Box<Xxh3Default>,
}

impl Appender {
    /// Replaces the file with a checked copy of what is committed of it. That sheds a torn end and
    /// the pages of a failed sync, and parts it from any link that a copy of the store has made.
    pub fn open(path: &Path, segment: u64, committed: Option<FileId>) -> Result<Self, Error> {
        let temporary = path.with_extension("tmp");
        let file = File::create(&temporary)?;
        let mut appender = Self { segment, file, bytes: 0, hasher: Box::default() };
        if let Some(id) = committed {
            let mut old = FileReader::open(path, id)?;
            while let Some(piece) = old.next_piece()? {
                appender.write(&piece)?;
            }
            appender.file.sync_data()?;
        }
        fs::rename(temporary, path)?;
        sync_folder(path.parent().unwrap_or(path))?;
        Ok(appender)
    }

    pub fn append(
        &mut self,
        rows: &[(u64, Slice)],
        mut wrote: impl FnMut(u64, Extent),
    ) -> io::Result<()> {
        let mut extent = Vec::new();
        for (index, (row, value)) in rows.iter().enumerate() {
            push_segment_row(&mut extent, *row, value);
            if extent.len() >= EXTENT_BYTES || index + 1 == rows.len() {
                wrote(
                    *row & !HAS_POINTER,
                    Extent { offset: self.bytes, bytes: extent.len(), checksum: xxh3_64(&extent) },
                );
                self.write(&extent)?;
                extent.clear();
            }
        }
        self.file.sync_data()
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.bytes += bytes.len() as u64;
        self.file.write_all(bytes)
    }

    pub fn id(&self) -> FileId {
        FileId { checksum: self.hasher.digest128(), bytes: self.bytes }
    }
}
