//! The log as a deterministic state machine.

use std::sync::Arc;

use kestrel_protocol::{
    Params, Position,
    log::{Append, Appended, Entry, LogBatch, Record},
};
use kestrel_raft::{Machine, ReadTables, Table, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Request,
    history::{self, CHUNKS, Writer},
    tail::{Progress, Tail},
    v1::{self, HASHES},
};

/// A few small rows, which a replica can read at any time.
pub const STATE: Table = Table("state");
/// The [`Marks`], and version 1's schedule of cuts.
const MARKS_KEY: &[u8] = b"state";
/// The grid point at which the next cut is due. The row exists from version 2 on.
const NEXT_CUT_KEY: &[u8] = b"next cut";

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
    params: Params,
    marks: Marks,
    v1_cuts: v1::Cuts,
    /// `None` until the first command of version 2.
    next_cut_ms: Option<u64>,
    /// Records and bytes past the committed head, when an append last reported that head.
    backlog: (u64, u64),
    tail: Arc<Tail>,
}

impl Machine for Log {
    type Config = Config;
    type Command = Command;
    /// For an append that came in time, one answer for each transaction.
    type Reply = Option<Vec<Appended>>;

    const FORMAT: u32 = 3;
    const OLDEST_FORMAT: u32 = 2;
    const TABLES: &'static [Table] = &[CHUNKS, HASHES, STATE];
    const UNORDERED: &'static [Table] = &[HASHES];
    const APPEND_ONLY: &'static [Table] = &[CHUNKS];

    fn load(config: &Config, tables: &dyn ReadTables) -> Self {
        let (marks, v1_cuts) =
            tables.get(STATE, MARKS_KEY).map(|row| decode(&row)).unwrap_or_default();
        let log = Self {
            params: config.params.clone(),
            marks,
            v1_cuts,
            next_cut_ms: tables.get(STATE, NEXT_CUT_KEY).map(|row| decode(&row)),
            backlog: (0, 0),
            tail: config.tail.clone(),
        };
        log.tail.reset(log.progress());
        log
    }

    fn is_routine(command: &Command) -> bool {
        matches!(command, Command::V2(Request::Append(_)))
    }

    fn apply(&mut self, now_ms: u64, command: Command, tables: &mut dyn Tables) -> Self::Reply {
        let mut writer = Writer::new(self.marks.end.position, self.marks.end.tx_bytes);
        let answers = match command {
            Command::V2(request) => self.serve(now_ms, request, &mut writer, tables),
            old => {
                self.apply_v1(now_ms, old, &mut writer, tables);
                None
            }
        };
        self.write(writer, tables);
        answers
    }

    fn checkpoint(&mut self, tables: &mut dyn Tables) {
        tables.put(STATE, MARKS_KEY, encode(&(self.marks, self.v1_cuts)));
        if let Some(next_cut_ms) = self.next_cut_ms {
            tables.put(STATE, NEXT_CUT_KEY, encode(&next_cut_ms));
        }
    }

    fn retired(&self) -> &'static [Table] {
        if self.next_cut_ms.is_some() { &[HASHES] } else { &[] }
    }
}

impl Log {
    /// The position of the next record.
    pub fn end(&self) -> Position {
        self.marks.end.position
    }

    /// When the leader must send a [`Command::TICK`], unless another command comes first.
    pub fn next_cut_ms(&self) -> u64 {
        self.next_cut_ms.unwrap_or(0)
    }

    /// The batch that a follower at `from` is sent next, in generation 0.
    pub fn read(&self, from: Position, tables: &dyn ReadTables) -> LogBatch {
        history::read(tables, from, self.end())
    }

    fn serve(
        &mut self,
        now_ms: u64,
        request: Request,
        writer: &mut Writer,
        tables: &dyn ReadTables,
    ) -> Option<Vec<Appended>> {
        self.cut_if_due(now_ms, writer, tables);
        match request {
            Request::Append(call) if now_ms <= call.by_ms => {
                return Some(self.append(now_ms, call.append, writer, tables));
            }
            Request::Append(_) | Request::Tick => {}
            Request::Publish(records) => {
                for record in records {
                    let entry = Entry::Control(Box::new(record));
                    writer.push(&Record { timestamp_ms: now_ms, entry });
                }
            }
        }
        None
    }

    /// Grid points that were missed in a stall get no cut.
    fn cut_if_due(&mut self, now_ms: u64, writer: &mut Writer, tables: &dyn ReadTables) {
        let due_ms = self.next_cut_ms.unwrap_or_else(|| self.first_cut_ms(tables));
        let (timestamp_ms, next_ms) = grid_around(now_ms, &self.params);
        if due_ms <= now_ms {
            writer.push(&Record { timestamp_ms, entry: Entry::Cut });
        }
        self.next_cut_ms = Some(next_ms);
    }

    /// Version 2 starts to cut at the first grid point after version 1's last record.
    fn first_cut_ms(&self, tables: &dyn ReadTables) -> u64 {
        let last = history::record_before(tables, self.end());
        last.map_or(0, |last| grid_around(last.timestamp_ms, &self.params).1)
    }

    fn append(
        &mut self,
        now_ms: u64,
        Append { txs, settled }: Append,
        writer: &mut Writer,
        tables: &dyn ReadTables,
    ) -> Vec<Appended> {
        self.settle(settled, tables);
        let add = |tx| match is_full(&self.params, self.marks.settled, writer) {
            true => Appended::Busy,
            false => Appended::At(
                writer.push(&Record { timestamp_ms: now_ms, entry: Entry::Transaction(tx) }),
            ),
        };
        let answers = txs.into_iter().map(add).collect();
        self.backlog = backlog(self.marks.settled, writer);
        answers
    }

    fn apply_v1(
        &mut self,
        now_ms: u64,
        old: Command,
        writer: &mut Writer,
        tables: &mut dyn Tables,
    ) {
        // No replica of this release follows a leader of that one, so none can come so late.
        if self.next_cut_ms.is_some() {
            return;
        }
        if let Command::V1Append(call, _) = &old
            && now_ms <= call.by_ms
        {
            self.settle(call.settled, tables);
        }
        let (params, settled) = (&self.params, self.marks.settled);
        let applying = v1::Applying::begin(now_ms, params, &mut self.v1_cuts, writer);
        match old {
            Command::V1Append(call, _) if now_ms <= call.by_ms => {
                applying.append(&call.txs, |writer| is_full(params, settled, writer), tables);
            }
            Command::V1Publish(records) => applying.publish(&records),
            _ => {}
        }
    }

    fn settle(&mut self, settled: Position, tables: &dyn ReadTables) {
        if settled > self.marks.settled.position {
            let chunk = history::chunks(tables, settled).next().map(|c| c.starting_at(settled));
            self.marks.settled = chunk.map_or(self.marks.end, |chunk| Mark {
                position: chunk.first,
                tx_bytes: chunk.tx_bytes_before,
            });
        }
    }

    fn write(&mut self, writer: Writer, tables: &mut dyn Tables) {
        self.marks.end = Mark { position: writer.end, tx_bytes: writer.tx_bytes };
        if writer.urgent {
            self.marks.urgent_end = writer.end;
        }
        let chunks = writer.finish();
        chunks.iter().for_each(|chunk| chunk.store(tables));
        self.tail.extend(chunks, self.progress());
    }

    fn progress(&self) -> Progress {
        Progress {
            end: self.end(),
            urgent_end: self.marks.urgent_end,
            next_cut_ms: self.next_cut_ms(),
            backlog_records: self.backlog.0,
            backlog_bytes: self.backlog.1,
        }
    }
}

/// The last multiple of the block interval up to `time_ms`, and the first after it.
pub(crate) fn grid_around(time_ms: u64, params: &Params) -> (u64, u64) {
    let interval_ms = params.block_interval_ms.max(1);
    let last_ms = time_ms - time_ms % interval_ms;
    (last_ms, last_ms.saturating_add(interval_ms))
}

/// The records and the bytes of transactions past `settled`.
fn backlog(settled: Mark, writer: &Writer) -> (u64, u64) {
    (writer.end.0 - settled.position.0, writer.tx_bytes - settled.tx_bytes)
}

fn is_full(params: &Params, settled: Mark, writer: &Writer) -> bool {
    let (records, bytes) = backlog(settled, writer);
    records >= params.limits.backlog_records || bytes >= params.limits.backlog_bytes
}

#[cfg(test)]
mod tests;
