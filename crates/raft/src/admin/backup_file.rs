//! One group's file of a backup.
//!
//! After the magic line come frames, each with its length and checksum: the formats, the [`Origin`],
//! the [`BackupId`], the tables' chunks, and a digest of all the frames before it. A file from before
//! identities has neither the ID nor the digest.

use std::{
    fs::File,
    io::{self, BufWriter, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use kestrel_protocol::{BlockHash, Role};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::Xxh3;

use super::AdminError;
use crate::{
    BackupId, encode,
    store::{
        disk::Chunk,
        folder::{FIRST_FORMAT_WITH_IDENTITY, Schema},
    },
};

const MAGIC: &[u8] = b"kestrel backup\n";

/// Whose data a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub role: Role,
    pub genesis: BlockHash,
}

pub struct Writer<W> {
    file: W,
    digest: Xxh3,
}

impl Writer<BufWriter<File>> {
    pub fn create(path: &Path, schema: Schema, origin: Origin, id: BackupId) -> io::Result<Self> {
        let file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        Self::new(BufWriter::new(file), schema, origin, id)
    }

    /// Ends the file after its last chunk, and syncs it.
    pub fn sync(self) -> io::Result<()> {
        self.finish()?.into_inner()?.sync_all()
    }
}

impl<W: Write> Writer<W> {
    pub fn new(file: W, schema: Schema, origin: Origin, id: BackupId) -> io::Result<Self> {
        let mut writer = Self { file, digest: Xxh3::new() };
        writer.file.write_all(MAGIC)?;
        writer.frame(&schema.formats())?;
        writer.frame(&origin)?;
        writer.frame(&id)?;
        Ok(writer)
    }

    pub fn frame(&mut self, value: &impl Serialize) -> io::Result<()> {
        let bytes = encode(value);
        self.digest.update(&bytes);
        self.file
            .write_all(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_be_bytes())?;
        self.file.write_all(&crc32fast::hash(&bytes).to_be_bytes())?;
        self.file.write_all(&bytes)
    }

    /// Ends it after its last chunk.
    pub fn finish(mut self) -> io::Result<W> {
        self.frame(&self.digest.digest128())?;
        Ok(self.file)
    }
}

pub struct Reader<R> {
    /// None in a file from before identities.
    pub id: Option<BackupId>,
    file: R,
    digest: Xxh3,
}

fn damaged() -> io::Error {
    io::Error::other("the backup is damaged or cut short")
}

impl<R: Read> Reader<R> {
    /// Fails if the file is of another origin, or in a format that this release cannot read.
    pub fn new(file: R, path: &Path, schema: Schema, origin: Origin) -> Result<Self, AdminError> {
        let failed = |error| AdminError::backup(path, error);
        let (mut reader, mut magic) =
            (Self { id: None, file, digest: Xxh3::new() }, [0; MAGIC.len()]);
        if reader.file.read_exact(&mut magic).is_err() || magic != MAGIC {
            return Err(AdminError::backup(path, "not a Kestrel backup"));
        }
        let (replication, machine) = reader.frame().map_err(failed)?;
        let found: Origin = reader.frame().map_err(failed)?;
        if found != origin {
            let [found, wanted] =
                [found, origin].map(|o| format!("the {} of chain {}", o.role, o.genesis));
            return Err(AdminError::backup(path, format!("a backup of {found}, not of {wanted}")));
        }
        schema.check_stored(path, replication, machine)?;
        if replication >= FIRST_FORMAT_WITH_IDENTITY {
            reader.id = Some(reader.frame().map_err(failed)?);
        }
        Ok(reader)
    }

    /// The next chunk. [`Chunk::End`] comes only if the whole file is as it was written.
    pub fn chunk(&mut self) -> io::Result<Chunk> {
        let chunk = self.frame()?;
        if matches!(chunk, Chunk::End(_))
            && self.id.is_some()
            && self.digest() != self.frame::<u128>()?
        {
            return Err(damaged());
        }
        Ok(chunk)
    }

    /// Covers all that has been read.
    pub fn digest(&self) -> u128 {
        self.digest.digest128()
    }

    fn frame<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let (mut length, mut checksum, mut bytes) = ([0; 4], [0; 4], Vec::new());
        let file = &mut self.file;
        file.read_exact(&mut length)
            .and_then(|()| file.read_exact(&mut checksum))
            .map_err(|_| damaged())?;
        file.take(u32::from_be_bytes(length).into()).read_to_end(&mut bytes)?;
        if crc32fast::hash(&bytes) != u32::from_be_bytes(checksum) {
            return Err(damaged());
        }
        self.digest.update(&bytes);
        postcard::from_bytes(&bytes).map_err(|_| damaged())
    }
}
