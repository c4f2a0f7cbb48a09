//! The thread that writes the Raft log. Any error stops the process.

use std::{
    fs::File,
    io,
    path::Path,
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use parking_lot::Mutex;

use super::{
    files::{Files, Index, State},
    format_2,
};
use crate::{
    Fatal,
    types::{Entry, LogId, Vote},
};

type Callback = Box<dyn FnOnce() + Send>;

pub enum Write {
    Append(Vec<Entry>),
    /// Runs once the entries before it are synced.
    Then(Callback),
    Vote {
        vote: Vote,
        is_synced: bool,
    },
    Checkpoint(u64),
    Truncate(u64),
    Purge(LogId),
}

/// The queue is as long as what Raft has in flight.
pub struct Writer {
    pub index: Arc<Mutex<Index>>,
    running: Option<(mpsc::Sender<Write>, JoinHandle<()>)>,
}

impl Writer {
    /// Returns also the state that it found, and the last entry's ID.
    pub fn open(folder: &Path) -> io::Result<(Self, State, Option<LogId>)> {
        // The tables' lock has kept other processes out. This waits for a thread of this one.
        let lock = File::open(folder)?;
        lock.lock()?;
        format_2::convert(folder, super::LEAST_FILE_BYTES)?;
        let (mut files, last) = Files::open(folder, super::LEAST_FILE_BYTES)?;
        let (index, state, folder) = (files.index.clone(), files.state, folder.to_owned());
        let (queue, writes) = mpsc::channel();
        let thread = std::thread::Builder::new().name("raft-log".into()).spawn(move || {
            let _lock = lock;
            while let Ok(first) = writes.recv() {
                let all = Vec::from_iter([first].into_iter().chain(writes.try_iter()));
                write(&mut files, all).unwrap_or_else(|error| Fatal::io(&folder, &error).stop());
            }
        })?;
        Ok((Self { index, running: Some((queue, thread)) }, state, last))
    }

    pub fn queue(&self, write: Write) {
        let (queue, _) = self.running.as_ref().expect("it runs until it is dropped");
        queue.send(write).expect("the thread ends only with the process or the queue");
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((queue, thread)) = self.running.take() {
            drop(queue);
            thread.join().ok();
        }
    }
}

fn write(files: &mut Files, writes: Vec<Write>) -> io::Result<()> {
    let mut callbacks = Vec::new();
    for write in writes {
        match write {
            Write::Append(entries) => entries.into_iter().try_for_each(|it| files.append(it))?,
            Write::Then(callback) => callbacks.push(callback),
            Write::Vote { vote, is_synced } => {
                files.save(State { vote: Some(vote), ..files.state }, is_synced)?;
            }
            Write::Checkpoint(index) => {
                files.save(State { checkpoint: Some(index), ..files.state }, false)?;
            }
            Write::Truncate(end) => files.truncate(end)?,
            Write::Purge(last) => files.purge(last)?,
        }
    }
    if !callbacks.is_empty() {
        files.sync()?;
    }
    callbacks.into_iter().for_each(|callback| callback());
    Ok(())
}
