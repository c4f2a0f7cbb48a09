//! Stores each entry in the journal and in each of the archive's stores, side by side.
//!
//! A block is sealed a whole proof before it is final, and any one place is enough. So nobody waits
//! for an entry unless the disk and every store are all slower than a proof.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::PathBuf,
    sync::{Arc, mpsc},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use kestrel_archive::Archive;
use parking_lot::{Condvar, Mutex};
use tokio::{
    sync::{oneshot, watch},
    time::sleep,
};

use crate::{
    Entry, archived,
    journal::{self, Frame, Journal},
};

const UPLOADS_AT_ONCE: usize = 8;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Names an entry that a [`Recorder`] was given.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(u64);

/// The journal has failed, or its node is stopping.
#[derive(Debug)]
pub struct Stopped;

pub struct Recorder {
    shared: Arc<Shared>,
    /// It needs no bound of its own, since a node whose disk is stuck soon seals no more blocks.
    to_write: mpsc::Sender<Frame>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_stored: Condvar,
    has_more_to_upload: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    next: u64,
    journaled_below: u64,
    /// One for each of the archive's stores.
    backlogs: Vec<Backlog>,
    has_stopped: bool,
}

/// The entries that one store may lack.
#[derive(Default)]
struct Backlog {
    entries: BTreeMap<u64, Arc<Entry>>,
    bytes: usize,
    /// An entry with a lower number may have been given up.
    whole_from: u64,
}

impl Backlog {
    fn remove(&mut self, number: u64) {
        self.bytes -= self.entries.remove(&number).map_or(0, |it| it.bytes());
    }

    fn oldest(&self) -> Option<u64> {
        self.entries.keys().next().copied()
    }
}

impl State {
    /// In a long outage it gives up the oldest entries, as the journal does.
    fn add_to_backlogs(&mut self, number: u64, entry: &Arc<Entry>) {
        for backlog in &mut self.backlogs {
            backlog.bytes += entry.bytes();
            backlog.entries.insert(number, entry.clone());
            while backlog.bytes as u64 > journal::MOST_BYTES
                && let Some(oldest) = backlog.oldest().filter(|it| *it < self.journaled_below)
            {
                backlog.remove(oldest);
                backlog.whole_from = backlog.whole_from.max(oldest + 1);
            }
        }
    }

    fn is_stored(&self, number: u64) -> bool {
        number < self.journaled_below
            || self.backlogs.iter().any(|backlog| !backlog.entries.contains_key(&number))
    }

    fn longest_backlog(&self) -> usize {
        self.backlogs.iter().map(|it| it.entries.len()).max().unwrap_or(0)
    }
}

impl Shared {
    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.has_stored.notify_all();
    }
}

/// Frees those who wait when the recorder's work ends, however it does.
struct Running(Arc<Shared>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.update(|state| state.has_stopped = true);
    }
}

impl Recorder {
    /// Opens the journal in `folder`, which blocks. The future does the uploads, and ends only if the
    /// journal fails or the recorder is dropped.
    pub fn open(
        folder: PathBuf,
        archive: Option<Archive>,
    ) -> io::Result<(Self, impl Future<Output = io::Result<()>>)> {
        let journal = Journal::open(folder)?;
        let unarchived = journal.unarchived()?;
        let next = unarchived.first().map_or(0, |last| last.number + 1);
        let stores = Vec::from_iter(archive.iter().flat_map(Archive::stores));
        let backlogs = stores.iter().map(|_| Backlog::default()).collect();
        let mut state = State { next, journaled_below: next, backlogs, ..State::default() };
        unarchived.iter().for_each(|it| state.add_to_backlogs(it.number, &it.entry));

        let shared = Arc::new(Shared { state: state.into(), ..Shared::default() });
        let ((to_write, frames), (end, ended)) = (mpsc::channel(), oneshot::channel());
        let (writing, running) = (shared.clone(), Running(shared.clone()));
        let thread = std::thread::Builder::new().name("refusals".into());
        thread.spawn(move || end.send(write(journal, &frames, &writing)))?;
        let work = async move {
            let uploads = stores.iter().enumerate().map(|(at, it)| upload(it, at, &running.0));
            tokio::select! {
                ended = ended => ended.map_err(io::Error::other)?,
                _ = join_all(Vec::from_iter(uploads)), if !stores.is_empty() => {
                    unreachable!("uploads never end")
                }
            }
        };
        Ok((Self { shared, to_write }, work))
    }

    /// It waits for nothing.
    pub fn record(&self, entry: Entry) -> Ticket {
        let (mut state, entry) = (self.shared.state.lock(), Arc::new(entry));
        let number = state.next;
        state.next += 1;
        state.add_to_backlogs(number, &entry);
        let archived_below =
            state.backlogs.iter().filter_map(Backlog::oldest).fold(number, u64::min);
        self.to_write.send(Frame { number, archived_below, entry }).ok();
        self.shared.has_more_to_upload.send_replace(());
        Ticket(number)
    }

    /// Whether a store has that entry. With no archive, the journal has to do.
    pub fn is_archived(&self, Ticket(number): Ticket) -> bool {
        let state = self.shared.state.lock();
        let has_it = |it: &Backlog| number >= it.whole_from && !it.entries.contains_key(&number);
        state.backlogs.iter().any(has_it) || (state.backlogs.is_empty() && state.is_stored(number))
    }

    /// Blocks until that entry would outlast this process and its machine's power.
    pub fn wait_until_stored(&self, Ticket(number): Ticket) -> Result<(), Stopped> {
        let mut state = self.shared.state.lock();
        metrics::counter!("kestrel_rpc_refusal_waits_total")
            .increment((!state.is_stored(number)).into());
        self.shared
            .has_stored
            .wait_while(&mut state, |it| !it.is_stored(number) && !it.has_stopped);
        state.is_stored(number).then_some(()).ok_or(Stopped)
    }
}

fn write(mut journal: Journal, frames: &mpsc::Receiver<Frame>, shared: &Shared) -> io::Result<()> {
    while let Ok(first) = frames.recv() {
        let batch = Vec::from_iter([first].into_iter().chain(frames.try_iter()));
        journal.append(&batch)?;
        shared.update(|state| state.journaled_below += batch.len() as u64);
    }
    Ok(())
}

/// The newest entries go first, since they also show that the others are missing.
async fn upload(store: &Archive, index: usize, shared: &Shared) {
    let (mut uploads, mut begun, mut is_failing) =
        (FuturesUnordered::new(), BTreeSet::new(), false);
    let mut has_more = shared.has_more_to_upload.subscribe();
    loop {
        {
            let state = shared.state.lock();
            metrics::gauge!("kestrel_rpc_unarchived_refusal_records")
                .set(state.longest_backlog() as f64);
            let backlog = state.backlogs[index].entries.iter().rev();
            let waiting = backlog.filter(|(number, _)| begun.insert(**number));
            for (&number, entry) in waiting.take(UPLOADS_AT_ONCE - uploads.len()) {
                let entry = entry.clone();
                uploads.push(async move {
                    let stored = archived::store(store, &entry).await;
                    if stored.is_err() {
                        sleep(RETRY_AFTER).await;
                    }
                    (number, stored)
                });
            }
        }
        tokio::select! {
            Some((number, stored)) = uploads.next() => {
                begun.remove(&number);
                match (std::mem::replace(&mut is_failing, stored.is_err()), stored) {
                    (_, Ok(())) => shared.update(|state| state.backlogs[index].remove(number)),
                    (false, Err(error)) => {
                        tracing::warn!(%error, store = index + 1, "cannot archive what blocks refuse");
                    }
                    (true, Err(_)) => {}
                }
            }
            _ = has_more.changed() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_archive::testing::{Fault, Memory, Places};
    use tokio::task::spawn_blocking;

    use super::*;
    use crate::{journal::tests::read_all, testing::entry};

    async fn until_archived(memory: &Memory, count: usize) {
        while memory.objects().len() < count {
            sleep(Duration::from_millis(10)).await;
        }
    }

    #[tokio::test]
    async fn the_disk_is_enough_while_the_archive_is_away_and_a_restart_uploads_what_it_missed() {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::default());
        let open = || Recorder::open(dir.path().into(), Some(memory.archive("a"))).unwrap();
        memory.set_faults(|_, _| Some(Fault::Away));
        for numbers in [1..=20, 21..=22] {
            let (recorder, work) = open();
            let work = tokio::spawn(work);
            let last = Vec::from_iter(numbers.map(|it| recorder.record(entry(0, it, &[1])))).pop();
            spawn_blocking(move || recorder.wait_until_stored(last.unwrap()))
                .await
                .unwrap()
                .unwrap();
            work.await.unwrap().unwrap();
        }
        assert_eq!(read_all(dir.path()), Vec::from_iter((1..=22).map(|it| entry(0, it, &[1]))));

        memory.set_faults(|_, _| None);
        let (recorder, work) = open();
        let work = tokio::spawn(work);
        until_archived(&memory, 22).await;
        while recorder.shared.state.lock().longest_backlog() > 0 {
            sleep(Duration::from_millis(10)).await;
        }
        recorder.record(entry(0, 23, &[]));
        drop(recorder);
        work.await.unwrap().unwrap();
        let again = Journal::open(dir.path().into()).unwrap().unarchived().unwrap();
        assert_eq!(Vec::from_iter(again.iter().map(|it| it.entry.sealed.block.number)), [23]);
    }

    #[tokio::test]
    async fn each_store_gets_every_entry_while_the_other_is_away_and_after_a_restart() {
        for (away, up) in [(0, 1), (1, 0)] {
            let (dir, places) = (tempfile::tempdir().unwrap(), Places::new(2, "a"));
            let open = || Recorder::open(dir.path().into(), Some(places.follow_with_second(0, 1)));
            places.stores[away].set_faults(|_, _| Some(Fault::Away));
            let (recorder, work) = open().unwrap();
            let work = tokio::spawn(work);
            for number in 1..=20 {
                recorder.record(entry(0, number, &[1]));
                until_archived(&places.stores[up], number as usize).await;
            }
            drop(recorder);
            work.await.unwrap().unwrap();

            places.stores[away].set_faults(|_, _| None);
            let (_recorder, work) = open().unwrap();
            tokio::spawn(work);
            until_archived(&places.stores[away], 20).await;
        }
    }

    #[tokio::test]
    async fn an_entry_that_a_long_outage_has_pushed_out_is_not_called_archived() {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::default());
        memory.set_faults(|_, _| Some(Fault::Away));
        let (recorder, _work) =
            Recorder::open(dir.path().into(), Some(memory.archive("a"))).unwrap();
        let first = recorder.record(entry(0, 1, &[1]));
        recorder.wait_until_stored(first).unwrap();
        assert!(!recorder.is_archived(first));
        recorder.record(entry(0, 2, &vec![2; journal::MOST_BYTES as usize / 32]));
        assert!(
            recorder.shared.state.lock().longest_backlog() == 1 && !recorder.is_archived(first)
        );
    }

    #[tokio::test]
    async fn an_entry_that_neither_place_has_is_not_called_stored() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("journal");
        let (recorder, work) = Recorder::open(folder.clone(), None).unwrap();
        std::fs::write(folder, "in the way").unwrap();
        let ticket = recorder.record(entry(0, 1, &[1]));
        let waited = spawn_blocking(move || recorder.wait_until_stored(ticket));
        assert!(work.await.is_err());
        assert!(waited.await.unwrap().is_err());
    }
}
