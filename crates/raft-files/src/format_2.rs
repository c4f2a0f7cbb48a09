//! Converts the Raft log of release 0.1.0, which the `raft-log` crate wrote.

use std::{
    fs,
    io::{self, Read, Write},
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use raft_log::{RaftLog, codeq};
use serde::de::DeserializeOwned;

use crate::{self as files, Files, STATE, State, records::damaged};
use kestrel_raft_rules::types::{Entry, LogId, Vote};

/// A field of a record: its length, then its postcard encoding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Field<T>(T);

impl<T: serde::Serialize> codeq::Encode for Field<T> {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        let bytes = postcard::to_stdvec(&self.0).map_err(io::Error::other)?;
        writer.write_all(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_be_bytes())?;
        writer.write_all(&bytes)?;
        Ok(size_of::<u32>() + bytes.len())
    }
}

impl<T: DeserializeOwned> codeq::Decode for Field<T> {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        let length = u64::from(<u32 as codeq::Decode>::decode(&mut reader)?);
        let mut bytes = Vec::new();
        if (reader.take(length).read_to_end(&mut bytes)? as u64) < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        postcard::from_bytes(&bytes).map(Self).map_err(damaged)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Records;

impl raft_log::Types for Records {
    type LogId = Field<LogId>;
    type LogPayload = Field<Bytes>;
    type Vote = Field<Vote>;
    type Callback = std::sync::mpsc::SyncSender<io::Result<()>>;
    type UserData = u64;

    fn log_index(log_id: &Field<LogId>) -> u64 {
        log_id.0.index
    }

    fn payload_size(payload: &Field<Bytes>) -> u64 {
        payload.0.len() as u64
    }
}

/// Does nothing to a folder with none of those files. Writing the state commits the conversion, so
/// it can be interrupted anywhere.
pub fn convert(folder: &Path, least_bytes: u64) -> io::Result<()> {
    let mut old = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        old.extend(entry.file_name().to_string_lossy().starts_with("r-").then(|| entry.path()));
    }
    old.sort();
    if let Some(last) = old.last()
        && !folder.join(STATE).exists()
    {
        // This drops the zeros of a torn end.
        kestrel_disk::rewrite(last)?;
        files::list(folder)?.iter().try_for_each(|it| fs::remove_file(files::path(folder, *it)))?;
        copy(folder, least_bytes)?;
    }
    old.iter().try_for_each(fs::remove_file)
}

fn copy(folder: &Path, least_bytes: u64) -> io::Result<()> {
    let old = RaftLog::<Records>::open(Arc::new(raft_log::Config::new(folder.display())))?;
    let mut new = Files::empty(folder, least_bytes);
    for record in old.read(0, u64::MAX) {
        let (Field(log_id), Field(payload)) = record?;
        // An entry of commands lacks its last field, which a zero makes empty.
        let payload = postcard::from_bytes(&[&payload[..], &[0]].concat()).map_err(damaged)?;
        new.append(Entry { log_id, payload })?;
    }
    new.sync()?;
    let state = old.log_state();
    let (vote, purged) = (state.vote().map(|vote| vote.0), state.purged().map(|id| id.0));
    new.save(State { vote, purged, checkpoint: state.user_data }, true)
}
