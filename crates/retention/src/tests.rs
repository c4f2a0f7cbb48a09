//! A log that archives itself into a store in memory, and what a restore then finds.

mod drawing;
mod manifests;
mod pieces;

use kestrel_archive::{Archive, Error, testing::Memory};
use kestrel_protocol::Position;
use kestrel_raft::{Identity, MemoryTables};

use crate::{
    Archived, Lineage, Progress, Segment, Step, Survey, Tail, Witness, expand,
    manifest::{self, Writer},
    sealed,
};

/// Each row has one position, which is its time too, and is known by its first byte.
#[derive(Clone)]
struct Log {
    lineage: Lineage,
    tables: MemoryTables,
    progress: Progress,
    store: Memory,
    archive: Archive,
}

impl Log {
    fn new() -> Self {
        let (store, mut tables) = (Memory::default(), MemoryTables::default());
        let progress = Progress::begin(Segment::default(), &mut tables);
        let identity = Identity { id: Default::default(), generation: 0 };
        let lineage = Lineage { identity, forced_s: 0 };
        Self { lineage, tables, progress, archive: store.archive("log"), store }
    }

    fn tail(&self) -> Tail {
        Tail::new(self.archive.clone())
    }

    async fn writer(&self) -> anyhow::Result<Writer> {
        Writer::resume(&self.archive, self.lineage, async { Ok(self.tables.clone()) }).await
    }

    fn append(&mut self, byte: u8) {
        let end = Position(self.progress.open.end.0 + 1);
        self.progress.open.add(end, vec![byte; 50].into(), end.0, &mut self.tables);
    }

    async fn store_piece(&self, tail: &mut Tail) -> Result<bool, Error> {
        let of = (self.lineage, Witness::NotHeard, self.progress.open.end.0);
        tail.store(of, self.progress, self.tables.clone()).await
    }

    /// Adds a row and has `tail` store it.
    async fn add(&mut self, byte: u8, tail: &mut Tail) {
        self.append(byte);
        self.store_piece(tail).await.unwrap();
    }

    async fn archive_next(&mut self) -> Result<(), Error> {
        let next = sealed(&self.tables, self.progress.archived_end).next();
        let Some(segment) = next else { return Ok(()) };
        self.archive.store(&segment.name(), segment.object(&self.tables).into()).await?;
        self.progress.apply(Step::Archived(segment.first), &mut self.tables);
        Ok(())
    }

    async fn seal_and_archive(&mut self) {
        self.progress.seal(&mut self.tables);
        self.archive_next().await.unwrap();
    }

    async fn extend(&self, writer: &mut Writer) -> Result<(), Error> {
        let heard = (Witness::NotHeard, self.progress.open.end.0);
        writer.extend(heard, self.progress.archived_end, self.tables.clone()).await
    }

    /// The log that a restore makes of `archived`, before its leader has done anything.
    fn restored(&self, archived: &Archived) -> Self {
        let (mut log, mut tables) = (self.clone(), MemoryTables::default());
        (log.progress, log.tables) = (archived.fill(&mut tables), tables);
        log.lineage.identity.generation += 1;
        log
    }

    /// Expands every span that it can, as a leader does.
    async fn load(&mut self) {
        let mut spans = Vec::from_iter(sealed(&self.tables, Position(0)).filter(Segment::is_span));
        while let Some(span) = spans.pop() {
            let entries = manifest::open(&self.archive, span).await.unwrap_or_default();
            expand(&entries, &mut self.tables);
            spans.extend(entries.into_iter().filter(Segment::is_span));
        }
    }

    /// Each row as this log would serve it, or 0 if it cannot.
    async fn served(&self) -> Vec<u8> {
        let (open, mut served) = (self.progress.open, vec![0; self.progress.open.end.0 as usize]);
        let mut rows = open.check(&open.object(&self.tables).into()).unwrap();
        for segment in Vec::from_iter(sealed(&self.tables, Position(0))) {
            rows.extend(crate::fetch_segment(segment, &self.archive).await.unwrap_or_default());
        }
        rows.iter().for_each(|(end, row)| served[end.0 as usize - 1] = row[0]);
        served
    }

    async fn survey(&self) -> Survey {
        Survey::take(&self.archive).await.unwrap()
    }

    /// Each history, as a log that is restored from it would serve it.
    async fn histories(&self) -> Vec<Vec<u8>> {
        let mut all = Vec::new();
        for archived in self.survey().await.histories {
            let mut restored = self.restored(&archived);
            restored.load().await;
            let served = restored.served().await;
            let rows = archived.rows(&self.archive, Position(0)..archived.end()).await.unwrap();
            let after_every_gap = served.rsplit(|byte| *byte == 0).next().unwrap();
            assert_eq!(Vec::from_iter(rows.iter().map(|(_, row)| row[0])), after_every_gap);
            assert_eq!(rows.last(), Some(&(archived.end(), archived.last_row)));
            all.push(served);
        }
        all.sort();
        all.dedup();
        all
    }

    async fn longest(&self) -> Vec<u8> {
        self.histories().await.into_iter().max_by_key(Vec::len).unwrap_or_default()
    }

    /// The latest time of a row that is out of reach.
    async fn stranded(&self) -> Option<u64> {
        self.survey().await.stranded.iter().map(|(_, ms)| *ms).max()
    }

    /// The keys that start with this, in order.
    fn keys(&self, start: &str) -> Vec<String> {
        let start = format!("log/{start}");
        self.store.objects().keys().filter(|key| key.starts_with(&start)).cloned().collect()
    }

    fn remove_all(&self, start: &str) {
        self.keys(start).iter().for_each(|key| _ = self.store.objects().remove(key));
    }

    fn damage(&self, key: &str) {
        let mut bytes = self.store.objects()[key].to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        self.store.objects().insert(key.into(), bytes.into());
    }
}
