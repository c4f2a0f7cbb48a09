//! Makes a run from sorted rows, with one object of each kind in memory.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use kestrel_machine::{
    encode,
    runs::{Object, Run},
};

use crate::{
    RunFile, RunFolder,
    filter::{self, KeyHash},
    folder::check_room,
    format::{OUTLINE, ObjectRange, Outline, Part, push_row},
};

/// A row that is found costs one page and one index, which these make about equally long.
const PAGE_BYTES: usize = if cfg!(test) { 200 } else { 16 << 10 };
const PART_BYTES: usize = if cfg!(test) { 4_000 } else { 16 << 20 };
/// A read that lacks one block fetches its whole object.
const FILTERS_BYTES: usize = if cfg!(test) { 1_000 } else { 4 << 20 };
const UNWRITTEN: Object = Object { offset: 0, len: 0, hash: [0; 32] };

/// Its file is deleted unless it is finished.
pub struct Writer<'a> {
    folder: &'a RunFolder,
    id: u64,
    file: File,
    path: PathBuf,
    end: u64,
    outline: Outline,
    /// The object that filters are added to, and its number.
    filters: Option<(u32, Vec<u8>)>,
}

#[derive(Default)]
struct OpenPart {
    object: Vec<u8>,
    page: Vec<u8>,
    index: Vec<u8>,
    keys: Vec<KeyHash>,
    first: Vec<u8>,
    last: Vec<u8>,
}

impl RunFolder {
    pub fn writer(&self) -> io::Result<Writer<'_>> {
        let id = rand::random();
        let (file, path) = self.create_partial(id)?;
        Ok(Writer {
            folder: self,
            id,
            file,
            path,
            end: 0,
            outline: Outline::default(),
            filters: None,
        })
    }
}

impl Writer<'_> {
    /// The keys must rise.
    pub fn add_table<T: AsRef<[u8]>>(
        &mut self,
        table: &str,
        rows: impl Iterator<Item = io::Result<(T, T)>>,
    ) -> io::Result<()> {
        let mut part = OpenPart::default();
        for row in rows {
            let (key, value) = row?;
            let key = key.as_ref();
            assert!(*key > *part.last, "the rows of a run come in order");
            if part.keys.is_empty() {
                part.first = key.into();
            }
            key.clone_into(&mut part.last);
            part.keys.push(KeyHash::new(self.id, key));
            push_row(&mut part.page, key, value.as_ref());
            if part.page.len() >= PAGE_BYTES {
                self.end_page(&mut part);
            }
            if part.object.len() >= PART_BYTES {
                self.end_part(table, &mut part)?;
            }
        }
        self.end_part(table, &mut part)
    }

    /// An open part gets the next number, since no other object begins before it ends.
    fn end_page(&self, part: &mut OpenPart) {
        if !part.page.is_empty() {
            let object = (self.outline.objects.len() as u32, &mut part.object);
            let span = ObjectRange::push(self.id, object, &std::mem::take(&mut part.page));
            push_row(&mut part.index, &part.last, &encode(&span));
        }
    }

    fn end_part(&mut self, table: &str, part: &mut OpenPart) -> io::Result<()> {
        if part.keys.is_empty() {
            return Ok(());
        }
        self.end_page(part);
        let next = OpenPart { last: part.last.clone(), ..OpenPart::default() };
        let OpenPart { mut object, index, keys, first, last, .. } = std::mem::replace(part, next);
        let index =
            ObjectRange::push(self.id, (self.outline.objects.len() as u32, &mut object), &index);
        let written = self.write(&object)?;
        self.outline.objects.push(written);

        let (number, filters) = self.filters.get_or_insert_with(|| {
            self.outline.objects.push(UNWRITTEN);
            (self.outline.objects.len() as u32 - 1, Vec::new())
        });
        let filter = filter::push(self.id, (*number, filters), &keys);
        let is_full = filters.len() >= FILTERS_BYTES;
        let part = Part { first: Bytes::from(first), last: Bytes::from(last), index, filter };
        self.outline.tables.entry(table.into()).or_default().push(part);
        if is_full { self.end_filters() } else { Ok(()) }
    }

    fn end_filters(&mut self) -> io::Result<()> {
        if let Some((number, filters)) = self.filters.take() {
            self.outline.objects[number as usize] = self.write(&filters)?;
        }
        Ok(())
    }

    /// Each object is synced at once, so that the Raft log's syncs never queue behind gigabytes.
    fn write(&mut self, object: &[u8]) -> io::Result<Object> {
        check_room(&self.file, object.len() as u64)?;
        self.file.write_all(object)?;
        self.file.sync_data()?;
        let (offset, len) = (self.end, u32::try_from(object.len()).map_err(io::Error::other)?);
        self.end += u64::from(len);
        Ok(Object { offset, len, hash: blake3::hash(object).into() })
    }

    pub fn finish(mut self) -> io::Result<Arc<RunFile>> {
        self.end_filters()?;
        let mut object = Vec::new();
        ObjectRange::push(self.id, (OUTLINE, &mut object), &encode(&self.outline));
        let (outline, objects) = (self.write(&object)?, self.outline.objects.len() as u32 + 1);
        self.folder.adopt(&self.path, Run { id: self.id, objects, outline })
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}
