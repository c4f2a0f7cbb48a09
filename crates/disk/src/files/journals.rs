//! Reads the journals of an open store against their checksums, which fjall does only at a start.
//!
//! A journal is batches and then zeros. A batch is a start, its items, and an end with their XXH3.

use std::fs::File;
use std::hash::Hasher;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;

use xxhash_rust::xxh3::Xxh3Default;

use crate::reopen::{BATCH_END, journals};
use crate::{Error, Store};

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const BUFFER_BYTES: usize = 256 << 10;

impl Store {
    /// Fails with [`Error::Damaged`] if a journal in this store's `folder` no longer reads as it was
    /// written. Batches wait only while the end of each is read.
    pub fn check_journals(&self, folder: &Path) -> Result<(), Error> {
        for path in journals(folder)?.into_values() {
            let file = match File::open(&path) {
                // Its rows are in the tables' files by now.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => BufReader::with_capacity(BUFFER_BYTES, file?),
            };
            let mut journal = Journal { file, next_number: 0 };
            journal.pass_whole_batches()?;
            // The one that stopped it may have been half written.
            let _paused = self.batch_marks.pause();
            journal.pass_whole_batches()?;
            if journal.next_number > self.db.seqno() || !journal.is_at_padding()? {
                return Err(Error::checksum(&path));
            }
        }
        Ok(())
    }
}

struct Journal {
    file: BufReader<File>,
    /// No checksum covers a batch's number, but they rise, and only their order matters.
    next_number: u64,
}

impl Journal {
    fn pass_whole_batches(&mut self) -> io::Result<()> {
        loop {
            let start = self.file.stream_position()?;
            match self.pass_batch() {
                Ok(true) => {}
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
                _ => return self.file.seek(SeekFrom::Start(start)).map(drop),
            }
        }
    }

    fn pass_batch(&mut self) -> io::Result<bool> {
        let ([tag], items, number) = (self.bytes()?, self.bytes()?, self.bytes()?);
        let (number, mut hasher) = (u64::from_le_bytes(number), Xxh3Default::new());
        if tag != START || number < self.next_number {
            return Ok(false);
        }
        for _ in 0..u32::from_le_bytes(items) {
            let header: [u8; 21] = self.bytes()?;
            let [ITEM, .., k0, k1, _, _, _, _, v0, v1, v2, v3] = header else { return Ok(false) };
            hasher.write(&header);
            let key_bytes = usize::from(u16::from_le_bytes([k0, k1]));
            self.hash(key_bytes + u32::from_le_bytes([v0, v1, v2, v3]) as usize, &mut hasher)?;
        }
        let ([tag], checksum, trailer) = (self.bytes()?, self.bytes()?, self.bytes::<4>()?);
        let is_whole =
            tag == END && u64::from_le_bytes(checksum) == hasher.finish() && trailer == BATCH_END;
        if is_whole {
            self.next_number = number.saturating_add(1);
        }
        Ok(is_whole)
    }

    fn bytes<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.file.read_exact(&mut bytes).map(|()| bytes)
    }

    fn hash(&mut self, mut bytes: usize, hasher: &mut impl Hasher) -> io::Result<()> {
        while bytes > 0 {
            let piece = self.file.fill_buf()?;
            let taken = piece.len().min(bytes);
            if taken == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            hasher.write(&piece[..taken]);
            self.file.consume(taken);
            bytes -= taken;
        }
        Ok(())
    }

    fn is_at_padding(&mut self) -> io::Result<bool> {
        let zeros = vec![0; BUFFER_BYTES];
        loop {
            let piece = self.file.fill_buf()?;
            let bytes = piece.len();
            if bytes == 0 || *piece != zeros[..bytes] {
                return Ok(bytes == 0);
            }
            self.file.consume(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::Table;

    fn open(folder: &Path) -> Store {
        Store::open(folder, &[Table::plain("rows")], 1 << 20).unwrap()
    }

    fn write(store: &Store, value_bytes: usize) {
        let mut batch = store.batch();
        batch.insert(0, [1].into(), vec![7; value_bytes].into());
        batch.commit().unwrap();
    }

    #[test]
    fn a_flipped_bit_in_the_journal_of_an_open_store_can_be_found() {
        let folder = tempfile::tempdir().unwrap();
        // A start drops the padding, which would be slow to read for each bit.
        write(&open(folder.path()), 10);
        let (store, path) = (open(folder.path()), folder.path().join("0.jnl"));
        (0..2).for_each(|_| write(&store, 10));
        let (whole, file) = (std::fs::read(&path).unwrap(), File::options().write(true).open(path));
        let file = file.unwrap();
        for bit in 0..8 * whole.len() {
            store.check_journals(folder.path()).unwrap();
            let at = bit / 8;
            file.write_all_at(&[whole[at] ^ 1 << (bit % 8)], at as u64).unwrap();
            let is_found = matches!(store.check_journals(folder.path()), Err(Error::Damaged(_)));
            // A batch's number can change a little, and stay in order.
            let is_in_number = at == 5 || whole[..at.saturating_sub(5)].ends_with(BATCH_END);
            assert!(is_found || is_in_number, "bit {bit}");
            file.write_all_at(&whole[at..=at], at as u64).unwrap();
        }
    }

    #[test]
    fn journals_that_are_being_written_and_replaced_show_no_damage() {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path());
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                while !folder.path().join("1.jnl").exists() {
                    write(&store, 2 << 20);
                }
                write(&store, 10);
            });
            while !writer.is_finished() {
                store.check_journals(folder.path()).unwrap();
            }
        });
        store.check_journals(folder.path()).unwrap();
    }
}
