//! A copy of a group's tables in one file: a header, then the chunks, each with a checksum.

use std::{
    fs::{self, File},
    io::{self, BufReader, BufWriter, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
    sync::Arc,
    time::Duration,
};

use futures::{Stream, TryStreamExt};
use kestrel_net::{CallError, Net, Replies};
use kestrel_protocol::{BlockHash, Role};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{sync::mpsc, task::spawn_blocking};
use tokio_stream::wrappers::ReceiverStream;

use super::AdminError;
use crate::{
    Machine, encode,
    store::{
        disk::{Chunk, Disk},
        folder::{Folder, Schema, sync_dir},
    },
    wire::{calls::FetchTables, client::unless_silent},
};

const MAGIC: &[u8] = b"kestrel backup\n";
const CHUNKS_AHEAD: usize = 4;
/// A backup that is silent for this long has broken off.
const SILENCE: Duration = Duration::from_secs(15);

/// Whose data a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub role: Role,
    pub genesis: BlockHash,
}

fn write_frame(file: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let bytes = encode(value);
    file.write_all(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_be_bytes())?;
    file.write_all(&crc32fast::hash(&bytes).to_be_bytes())?;
    file.write_all(&bytes)
}

fn read_frame<T: DeserializeOwned>(file: &mut impl Read) -> io::Result<T> {
    let damaged = || io::Error::other("the backup is damaged or cut short");
    let (mut length, mut checksum, mut bytes) = ([0; 4], [0; 4], Vec::new());
    file.read_exact(&mut length)
        .and_then(|()| file.read_exact(&mut checksum))
        .map_err(|_| damaged())?;
    file.take(u32::from_be_bytes(length).into()).read_to_end(&mut bytes)?;
    if crc32fast::hash(&bytes) != u32::from_be_bytes(checksum) {
        return Err(damaged());
    }
    postcard::from_bytes(&bytes).map_err(|_| damaged())
}

/// A replica's side of a backup.
pub(crate) fn rows(disk: Arc<Disk>) -> impl Stream<Item = Chunk> {
    let (sender, chunks) = mpsc::channel(CHUNKS_AHEAD);
    spawn_blocking(move || disk.export(|chunk| sender.blocking_send(chunk)));
    ReceiverStream::new(chunks)
}

async fn fetch_from_any(
    net: &Net,
    role: Role,
    schema: Schema,
) -> Result<Replies<Chunk>, CallError> {
    let mut last_error = CallError::Unavailable(format!("the topology lists no {role}"));
    let fetch = FetchTables { formats: schema.formats() };
    for node in net.topology().of_role(role) {
        match net.peer(&node.name).stream(&fetch, SILENCE).await {
            Ok(chunks) => return Ok(unless_silent(chunks, SILENCE)),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Writes all that the running group had acknowledged to `path`, which appears only once it is
/// whole. Returns the group's time at the copy, in Unix milliseconds.
pub async fn backup<M: Machine>(net: &Net, origin: Origin, path: &Path) -> Result<u64, AdminError> {
    let failed = |error| AdminError::backup(path, error);
    let mut chunks = fetch_from_any(net, origin.role, Schema::of::<M>()).await?;
    let partial = path.with_added_extension("partial");
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&partial);
    let mut file = BufWriter::new(file.map_err(failed)?);
    file.write_all(MAGIC).map_err(failed)?;
    write_frame(&mut file, &Schema::of::<M>().formats()).map_err(failed)?;
    write_frame(&mut file, &origin).map_err(failed)?;
    while let Some(chunk) = chunks.try_next().await? {
        write_frame(&mut file, &chunk).map_err(failed)?;
        if let Chunk::End(at) = chunk {
            file.flush().and_then(|()| file.get_ref().sync_all()).map_err(failed)?;
            fs::rename(partial, path)
                .and_then(|()| sync_dir(&path.with_file_name(".")))
                .map_err(failed)?;
            return Ok(at.now_ms);
        }
    }
    Err(AdminError::backup(path, "the copy broke off"))
}

/// Fills an empty `data_dir` from a backup. Its replica bootstraps the group anew at its next
/// start. Returns the group's time at the copy, in Unix milliseconds.
pub fn restore<M: Machine>(
    path: &Path,
    origin: Origin,
    data_dir: &Path,
) -> Result<u64, AdminError> {
    let failed = |error| AdminError::backup(path, error);
    let folder = Folder::of::<M>(data_dir);
    if folder.is_used() {
        return Err(AdminError::NotEmpty(data_dir.to_owned()));
    }
    let mut file = BufReader::new(File::open(path).map_err(failed)?);
    let mut magic = [0; MAGIC.len()];
    if file.read_exact(&mut magic).is_err() || magic != MAGIC {
        return Err(AdminError::backup(path, "not a Kestrel backup"));
    }
    let (replication, machine) = read_frame(&mut file).map_err(failed)?;
    let found: Origin = read_frame(&mut file).map_err(failed)?;
    if found != origin {
        let [found, wanted] =
            [found, origin].map(|o| format!("the {} of chain {}", o.role, o.genesis));
        return Err(AdminError::backup(path, format!("a backup of {found}, not of {wanted}")));
    }
    folder.schema.check_stored(path, replication, machine)?;

    let (disk, mut read_error) = (folder.stage()?, None);
    let chunks =
        std::iter::from_fn(|| read_frame(&mut file).map_err(|e| read_error = Some(e)).ok());
    let Some(at) = disk.import(chunks.fuse())? else {
        return Err(failed(
            read_error.unwrap_or_else(|| io::Error::other("chunks are out of order")),
        ));
    };
    folder.select(&disk, true)?;
    Ok(at.now_ms)
}
