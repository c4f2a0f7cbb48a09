//! The log as a deterministic state machine.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{
    Fork, NodeTag, Params, Position,
    activation::KnownVersion,
    batch::{Batch, PackedTxs},
    encoding::Extensible,
    log::{Append, Appended, Entry, LogBatch, Record},
    terms::LogTerms,
};
use kestrel_raft::{Machine, MemoryTables, ReadTables, Table, Tables, decode, encode};
use kestrel_retention::{Archived, SEGMENT_LIST, SEGMENTS, expand};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Fence, Request,
    ancestry::Ancestry,
    history::{self, Frame, StoredBatch},
    recent::{Recent, Taken},
    segments::Segments,
    tail::{Progress, Tail},
    v1::{
        self, HASHES,
        chunks::{self, CHUNKS, Writer},
    },
};

/// A few small rows, which a replica can read at any time.
pub const STATE: Table = Table("state");
/// The [`Marks`], and version 1's schedule of cuts.
const MARKS_KEY: &[u8] = b"state";
/// The grid point at which the next cut is due. The row exists from version 2 on.
const NEXT_CUT_KEY: &[u8] = b"next cut";
/// The [`Segments`]. The row exists from version 2 on.
const SEGMENTS_KEY: &[u8] = b"segments";
/// Where the appends start that [`Recent`] is made from, if there are any.
const RECENT_KEY: &[u8] = b"recent";
/// The [`Fence`]. The row exists from the first mark on.
const FENCE_KEY: &[u8] = b"fence";
/// The active protocol version, from the first activation on.
const VERSION_KEY: &[u8] = b"version";
/// The [`LogTerms`], once they have been amended.
const TERMS_KEY: &[u8] = b"terms";

/// Payments, token transfers and withdrawals together average less than this.
const ORDINARY_TX_BYTES: u64 = 256;
/// How much more than that the backlog may hold in all.
const MOST_EXCESS_BYTES: u64 = 1 << 30;

pub struct Config {
    params: Params,
    pub(crate) tail: Arc<Tail>,
}

impl Config {
    pub fn new(params: Params) -> Self {
        Self { params, tail: Arc::default() }
    }
}

/// A place in the log, with the bytes of all transactions before it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Mark {
    position: Position,
    tx_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Marks {
    end: Mark,
    /// The highest committed head's end that any rpc node has reported.
    settled: Mark,
    /// Where the log ended after its last cut or control record.
    urgent_end: Position,
}

/// Everything that grows with the log is in the tables.
pub struct Log {
    /// Those of genesis, for what never changes.
    params: Params,
    terms: LogTerms,
    marks: Marks,
    v1_cuts: v1::Cuts,
    /// This and the next are `None` until the first command of version 2.
    next_cut_ms: Option<u64>,
    pub(crate) segments: Option<Segments>,
    /// Records and bytes past the committed head, when an append last reported that head.
    backlog: (u64, u64),
    recent: Recent,
    fence: Fence,
    activated: Option<KnownVersion>,
    tail: Arc<Tail>,
}

impl Machine for Log {
    type Config = Config;
    type Command = Command;
    /// Only an append that is not void has an answer.
    type Reply = Option<Appended>;

    const FORMAT: u32 = 4;
    const OLDEST_FORMAT: u32 = 2;
    const TABLES: &'static [Table] = &[CHUNKS, HASHES, STATE, SEGMENTS, SEGMENT_LIST];
    const ADDED_TABLES: usize = 2;
    const UNORDERED: &'static [Table] = &[HASHES];
    const APPEND_ONLY: &'static [Table] = &[CHUNKS];
    const SEGMENTED: &'static [Table] = &[SEGMENTS];

    fn load(config: &Config, tables: &dyn ReadTables) -> Self {
        let (marks, v1_cuts) =
            tables.get(STATE, MARKS_KEY).map(|row| decode(&row)).unwrap_or_default();
        let amended = tables.get(STATE, TERMS_KEY).map(|row| *decode::<Extensible<LogTerms>>(&row));
        let log = Self {
            terms: amended.unwrap_or(config.params.log_terms()),
            params: config.params.clone(),
            marks,
            v1_cuts,
            next_cut_ms: tables.get(STATE, NEXT_CUT_KEY).map(|row| decode(&row)),
            segments: tables.get(STATE, SEGMENTS_KEY).map(|row| decode(&row)),
            backlog: (0, 0),
            recent: load_recent(tables),
            fence: tables.get(STATE, FENCE_KEY).map(|row| decode(&row)).unwrap_or_default(),
            activated: tables.get(STATE, VERSION_KEY).map(|row| decode(&row)),
            tail: config.tail.clone(),
        };
        log.tail.reset(log.progress());
        log
    }

    fn is_routine(command: &Command) -> bool {
        // A barrier must not overtake the appends that wait for an entry.
        matches!(
            command,
            Command::V2(Request::Append(..) | Request::Mark { .. } | Request::Barrier(_))
        )
    }

    fn apply(&mut self, now_ms: u64, command: Command, tables: &mut dyn Tables) -> Self::Reply {
        let (written, answer) = match command {
            Command::V2(request) => self.serve(now_ms, request, tables),
            old => (self.apply_v1(now_ms, old, tables), None),
        };
        self.tail.extend(written, self.progress());
        answer
    }

    fn go_on_by_force(&mut self, generation: Option<u64>, unix_s: u64, tables: &mut dyn Tables) {
        // Only release 0.1.0 forced a group by an entry, and that must replay as it did then.
        if generation.is_some() {
            let last_cut_ms = self.next_cut_ms().saturating_sub(self.params.block_interval_ms);
            Ancestry::note_forced(unix_s, last_cut_ms, self.end(), tables);
        }
    }

    fn checkpoint(&mut self, tables: &mut dyn Tables) {
        tables.put(STATE, MARKS_KEY, encode(&(self.marks, self.v1_cuts)));
        if let Some(next_cut_ms) = self.next_cut_ms {
            tables.put(STATE, NEXT_CUT_KEY, encode(&next_cut_ms));
        }
        if let Some(segments) = &self.segments {
            tables.put(STATE, SEGMENTS_KEY, encode(segments));
            tables.put(STATE, RECENT_KEY, encode(&self.recent.start()));
        }
        if self.fence != Fence::default() {
            tables.put(STATE, FENCE_KEY, encode(&self.fence));
        }
    }

    fn retired(&self) -> &'static [Table] {
        match self.segments.map(|segments| segments.has_chunks()) {
            None => &[],
            Some(true) => &[HASHES],
            Some(false) => &[HASHES, CHUNKS],
        }
    }
}

impl Log {
    /// The position of the next record.
    pub fn end(&self) -> Position {
        self.marks.end.position
    }

    /// The position of the first record in a segment's row that ends at `end`, and its records.
    pub fn records_in((end, row): (Position, Bytes)) -> (Position, Vec<Record>) {
        let stored = StoredBatch::from_row((end, row));
        (stored.first, stored.decode().into_records())
    }

    /// When the leader must send a [`Command::TICK`], unless another command comes first.
    pub fn next_cut_ms(&self) -> u64 {
        self.next_cut_ms.unwrap_or(0)
    }

    /// What a follower at `from` is sent next from the tables, in generation 0.
    pub fn read(&self, from: Position, tables: &dyn ReadTables) -> LogBatch {
        let batches = history::find(tables, from).one_frame().unwrap_or_default();
        let frame = Frame::join(from, &batches, self.end(), 0);
        kestrel_protocol::encoding::decode(&frame.bytes).expect("it was just encoded")
    }

    fn serve(
        &mut self,
        now_ms: u64,
        request: Request,
        tables: &mut dyn Tables,
    ) -> (Vec<StoredBatch>, Option<Appended>) {
        let mut segments = self.segments.unwrap_or_else(|| Segments::begin(self.end(), tables));
        let mut written = Vec::new();
        let mut write =
            |log: &mut Self, segments: &mut Segments, batch, tables: &mut dyn Tables| {
                let stored = log.place(&batch);
                segments.append(&stored, now_ms, tables);
                written.push(stored);
            };
        if let Some(cut) = self.cut_if_due(now_ms, tables) {
            write(self, &mut segments, Batch::Records(vec![cut]), tables);
        }
        self.recent.forget_old(now_ms);
        let (mut batch, mut answer) = (None, None);
        match request {
            Request::Append(origin, append) if self.fence.admits(append.heard) => {
                (batch, answer) = self.take(now_ms, origin, append, tables);
            }
            Request::TimedAppend(origin, call) if now_ms <= call.by_ms => {
                (batch, answer) = self.take(now_ms, origin, call.into(), tables);
            }
            Request::Mark { recovery } => self.fence.add_mark(recovery),
            Request::Barrier(mark) => self.fence.raise_barrier(mark),
            Request::Publish(records) if !records.is_empty() => {
                let record =
                    |it| Record { timestamp_ms: now_ms, entry: Entry::Control(Box::new(it)) };
                batch = Some(Batch::Records(records.into_iter().map(record).collect()));
            }
            Request::Append(..)
            | Request::TimedAppend(..)
            | Request::Publish(_)
            | Request::Tick => {}
            Request::Retain(step) => drop(segments.progress.apply(step, tables)),
            Request::Activate(call) => self.activate(call.version, tables),
            Request::Declare(call) => Ancestry::declare(call.nonce, tables),
            Request::SetTerms(terms) => {
                self.terms = *terms;
                tables.put(STATE, TERMS_KEY, encode(&terms));
            }
            Request::Migrate => segments.migrate(tables),
            Request::Expand(entries) => expand(&entries, tables),
        }
        if let Some(batch) = batch {
            write(self, &mut segments, batch, tables);
        }
        if answer.is_some() {
            self.backlog = backlog(self.marks.settled, self.marks.end);
        }
        self.segments = Some(segments);
        (written, answer)
    }

    /// The batch to write next, if there is room for it, and the append's answer.
    fn take(
        &mut self,
        timestamp_ms: u64,
        origin: NodeTag,
        Append { txs, settled, id, unread_from, .. }: Append,
        tables: &dyn ReadTables,
    ) -> (Option<Batch>, Option<Appended>) {
        if !self.has_room(settled, tables) || self.has_enough_like(&txs) {
            return (None, Some(Appended::Busy));
        }
        let taken = Taken { first: self.end(), timestamp_ms, call: (origin, id) };
        let answer = Appended::At(taken.first, self.recent.add(taken, &txs, unread_from));
        (Some(Batch::Transactions { timestamp_ms, origin, txs, id }), Some(answer))
    }

    fn activate(&mut self, version: KnownVersion, tables: &mut dyn Tables) {
        if self.activated < Some(version) {
            self.activated = Some(version);
            tables.put(STATE, VERSION_KEY, encode(&version));
        }
    }

    /// Whether the version that brings `fork` has begun. Only versions from 4 on are activated.
    pub fn has(&self, fork: Fork) -> bool {
        self.activated().is_some_and(|version| fork.is_active_in(version))
    }

    pub fn terms(&self) -> LogTerms {
        self.terms
    }

    /// The last protocol version that was activated, if any has been since genesis.
    pub fn activated(&self) -> Option<u32> {
        self.activated.map(u32::from)
    }

    /// Gives a batch the next positions.
    fn place(&mut self, batch: &Batch) -> StoredBatch {
        let stored = StoredBatch::new(self.end(), self.marks.end.tx_bytes, batch);
        self.marks.end.position = stored.end;
        match batch {
            Batch::Transactions { txs, .. } => self.marks.end.tx_bytes += u64::from(txs.raw_bytes),
            Batch::Records(_) => self.marks.urgent_end = stored.end,
        }
        stored
    }

    /// Grid points that were missed in a stall get no cut.
    fn cut_if_due(&mut self, now_ms: u64, tables: &dyn ReadTables) -> Option<Record> {
        let due_ms = self.next_cut_ms.unwrap_or_else(|| self.first_cut_ms(tables));
        let (timestamp_ms, next_ms) = grid_around(now_ms, &self.params);
        self.next_cut_ms = Some(next_ms);
        (due_ms <= now_ms).then_some(Record { timestamp_ms, entry: Entry::Cut })
    }

    /// Version 2 starts to cut at the first grid point after version 1's last record.
    fn first_cut_ms(&self, tables: &dyn ReadTables) -> u64 {
        let last = chunks::read(tables, Position(self.end().0.saturating_sub(1))).next();
        last.map_or(0, |last| grid_around(last.timestamp_ms(), &self.params).1)
    }

    /// Whether the backlog is under its limit, now that the committed head has reached `settled`.
    fn has_room(&mut self, settled: Position, tables: &dyn ReadTables) -> bool {
        if settled >= self.end() {
            self.marks.settled = self.marks.end;
        } else if settled > self.marks.settled.position
            && let Some(batch) = history::find(tables, settled).first()
        {
            // The bytes of a batch count until the head has passed all of it.
            self.marks.settled = Mark { position: settled, tx_bytes: batch.tx_bytes_before };
        }
        !is_full(self.terms, self.marks.settled, self.marks.end)
    }

    /// Whether `txs` are large, and the backlog has all the room that such transactions get. So limits
    /// that suit a high rate of ordinary ones give a flood of large ones no more.
    fn has_enough_like(&self, txs: &PackedTxs) -> bool {
        let excess = |(count, bytes): (u64, u64)| bytes.saturating_sub(count * ORDINARY_TX_BYTES);
        let most_bytes = match self.has(Fork::LargeTxsGetHalf) {
            true => MOST_EXCESS_BYTES.min(self.terms.backlog_bytes / 2),
            false => MOST_EXCESS_BYTES,
        };
        excess((txs.count.into(), txs.raw_bytes.into())) > 0
            && excess(backlog(self.marks.settled, self.marks.end)) >= most_bytes
    }

    fn apply_v1(&mut self, now_ms: u64, old: Command, tables: &mut dyn Tables) -> Vec<StoredBatch> {
        // No replica of this release follows a leader of that one, so none can come so late.
        if self.next_cut_ms.is_some() {
            return Vec::new();
        }
        if let Command::V1Append(call, _) = &old
            && now_ms <= call.by_ms
            && call.settled > self.marks.settled.position
        {
            let chunk =
                chunks::read(tables, call.settled).next().map(|it| it.starting_at(call.settled));
            self.marks.settled = chunk.map_or(self.marks.end, |chunk| Mark {
                position: chunk.first,
                tx_bytes: chunk.tx_bytes_before,
            });
        }
        let mut writer = Writer::new(self.end(), self.marks.end.tx_bytes);
        let end_of = |writer: &Writer| Mark { position: writer.end, tx_bytes: writer.tx_bytes };
        let (params, settled) = (&self.params, self.marks.settled);
        let applying = v1::Applying::begin(now_ms, params, &mut self.v1_cuts, &mut writer);
        match old {
            Command::V1Append(call, _) if now_ms <= call.by_ms => {
                applying.append(
                    &call.txs,
                    |writer| is_full(self.terms, settled, end_of(writer)),
                    tables,
                );
            }
            Command::V1Publish(records) => applying.publish(&records),
            _ => {}
        }
        self.marks.end = end_of(&writer);
        if writer.urgent {
            self.marks.urgent_end = writer.end;
        }
        let chunks = writer.finish().into_iter().inspect(|chunk| chunk.store(tables));
        chunks.map(StoredBatch::from).collect()
    }

    fn progress(&self) -> Progress {
        Progress {
            end: self.end(),
            urgent_end: self.marks.urgent_end,
            tx_bytes: self.marks.end.tx_bytes,
            next_cut_ms: self.next_cut_ms(),
            backlog_records: self.backlog.0,
            backlog_bytes: self.backlog.1,
            fence: self.fence,
            verifier_feed_ms: self.terms.timing.verifier_feed_ms(),
        }
    }
}

fn load_recent(tables: &dyn ReadTables) -> Recent {
    let mut recent = Recent::default();
    if let Some(start) = tables.get(STATE, RECENT_KEY).and_then(|row| decode(&row)) {
        history::for_each(tables, start, |stored| {
            if let Batch::Transactions { timestamp_ms, origin, txs, id } = stored.decode() {
                let taken = Taken { first: stored.first, timestamp_ms, call: (origin, id) };
                recent.add(taken, &txs, stored.first);
            }
        });
    }
    recent
}

/// The tables of a log that is all that the archive holds of it.
pub fn restored_tables(archived: &Archived, params: Params) -> MemoryTables {
    let mut tables = MemoryTables::default();
    let mut log = Log::load(&Config::new(params), &tables);
    log.segments = Some(Segments::restored(archived.fill(&mut tables)));
    let last = StoredBatch::from_row((archived.end(), archived.last_row.clone()));
    log.marks.end = Mark { position: last.first, tx_bytes: last.tx_bytes_before };
    log.place(&last.decode());
    log.marks.settled = log.marks.end;
    let last_ms = last.record(Position(last.end.0 - 1)).map_or(0, |last| last.timestamp_ms);
    log.next_cut_ms = Some(grid_around(last_ms, &log.params).1);
    log.checkpoint(&mut tables);
    tables
}

/// The last multiple of the block interval up to `time_ms`, and the first after it.
pub(crate) fn grid_around(time_ms: u64, params: &Params) -> (u64, u64) {
    let interval_ms = params.block_interval_ms.max(1);
    let last_ms = time_ms - time_ms % interval_ms;
    (last_ms, last_ms.saturating_add(interval_ms))
}

/// The records and the bytes of transactions past `settled`.
fn backlog(settled: Mark, end: Mark) -> (u64, u64) {
    (end.position.0 - settled.position.0, end.tx_bytes - settled.tx_bytes)
}

fn is_full(terms: LogTerms, settled: Mark, end: Mark) -> bool {
    let (records, bytes) = backlog(settled, end);
    records >= terms.backlog_records || bytes >= terms.backlog_bytes
}

#[cfg(test)]
mod tests;
