//! The log as a deterministic state machine.

use std::sync::Arc;

use kestrel_protocol::{
    Params, Position, TxHash,
    log::{Append, AppendBy, Appended, ControlRecord, Entry, Located, LogBatch, Record, SignedTx},
};
use kestrel_raft::{Machine, ReadTables, Table, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{
    cuts::Cuts,
    history::{self, CHUNKS, Writer},
    index::{self, HASHES, Recent},
    tail::{Progress, Tail},
};

/// One row, under [`STATE_KEY`].
pub const STATE: Table = Table("state");
const STATE_KEY: &[u8] = b"state";

/// Any command first writes the cut that is due.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Append(Append),
    Publish(Vec<ControlRecord>),
    /// Brings the time, when nothing else does.
    Tick,
    /// An append none of whose hashes lies before this position. It does just what
    /// [`Command::Append`] would, without reading the disk. If it is late it takes nothing, and
    /// has no answers.
    Screened(AppendBy, Position),
}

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
struct State {
    end: Mark,
    /// The highest committed head's end that any rpc node has reported.
    settled: Mark,
    /// Where the log ended after its last cut or control record.
    urgent_end: Position,
    cuts: Cuts,
}

/// Everything that grows with the log is in the tables.
pub struct Log {
    params: Params,
    state: State,
    recent: Recent,
    tail: Arc<Tail>,
}

impl Machine for Log {
    type Config = Config;
    type Command = Command;
    /// One answer for each transaction of an [`Command::Append`].
    type Reply = Vec<Appended>;

    const FORMAT: u32 = 2;
    const TABLES: &'static [Table] = &[CHUNKS, HASHES, STATE];
    const UNORDERED: &'static [Table] = &[HASHES];
    const APPEND_ONLY: &'static [Table] = &[CHUNKS];

    fn load(config: &Config, tables: &dyn ReadTables) -> Self {
        let state: State = tables.get(STATE, STATE_KEY).map(|row| decode(&row)).unwrap_or_default();
        let recent = Recent::new(state.end.position);
        let log = Self { params: config.params.clone(), state, recent, tail: config.tail.clone() };
        log.tail.reset(log.progress());
        log
    }

    fn is_routine(command: &Command) -> bool {
        matches!(command, Command::Append(_) | Command::Screened(..))
    }

    fn apply(&mut self, now_ms: u64, command: Command, tables: &mut dyn Tables) -> Vec<Appended> {
        let mut writer = Writer::new(self.state.end.position, self.state.end.tx_bytes);
        if let Some(timestamp_ms) = self.state.cuts.take_due(now_ms, &self.params) {
            writer.push(&Record { timestamp_ms, entry: Entry::Cut });
        }
        let answers = match command {
            Command::Append(append) => {
                self.append(now_ms, append, Position(0), &mut writer, tables)
            }
            Command::Screened(AppendBy { by_ms, .. }, _) if now_ms > by_ms => Vec::new(),
            Command::Screened(AppendBy { append, .. }, absent_before) => {
                self.append(now_ms, append, absent_before, &mut writer, tables)
            }
            Command::Publish(control_records) => {
                control_records
                    .into_iter()
                    .for_each(|control| self.control_record(now_ms, control, &mut writer));
                Vec::new()
            }
            Command::Tick => Vec::new(),
        };
        self.write(writer, tables);
        answers
    }

    fn checkpoint(&mut self, tables: &mut dyn Tables) {
        tables.put(STATE, STATE_KEY, encode(&self.state));
    }
}

impl Log {
    /// The position of the next record.
    pub fn end(&self) -> Position {
        self.state.end.position
    }

    /// When the leader must send a [`Command::Tick`], unless another command comes first.
    pub fn next_cut_ms(&self) -> Option<u64> {
        self.state.cuts.next_ms()
    }

    pub fn locate(&self, hashes: &[TxHash], tables: &dyn ReadTables) -> Located {
        let positions = hashes.iter().map(|hash| index::find(hash, tables)).collect();
        Located { positions, end: self.end() }
    }

    /// The batch that a follower at `from` is sent next.
    pub fn read(&self, from: Position, tables: &dyn ReadTables) -> LogBatch {
        history::read(tables, from, self.end())
    }

    fn settle(&mut self, settled: Position, tables: &dyn ReadTables) {
        if settled > self.state.settled.position {
            let chunk = history::chunks(tables, settled).next().map(|c| c.starting_at(settled));
            self.state.settled = chunk.map_or(self.state.end, |chunk| Mark {
                position: chunk.first,
                tx_bytes: chunk.tx_bytes_before,
            });
        }
    }

    fn append(
        &mut self,
        now_ms: u64,
        Append { txs, settled }: Append,
        absent_before: Position,
        writer: &mut Writer,
        tables: &mut dyn Tables,
    ) -> Vec<Appended> {
        self.settle(settled, tables);
        let add = |tx: SignedTx| match self.recent.find(&tx.hash, absent_before, tables) {
            Some(position) => Appended::Known(position),
            None if self.is_full(writer) => Appended::Busy,
            None => {
                self.recent.insert(tx.hash, writer.end, tables);
                self.state.cuts.after_transaction(now_ms, &self.params);
                Appended::New(
                    writer.push(&Record { timestamp_ms: now_ms, entry: Entry::Transaction(tx) }),
                )
            }
        };
        txs.into_iter().map(add).collect()
    }

    fn is_full(&self, writer: &Writer) -> bool {
        let (settled, limits) = (self.state.settled, &self.params.limits);
        writer.end.0 - settled.position.0 >= limits.backlog_records
            || writer.tx_bytes - settled.tx_bytes >= limits.backlog_bytes
    }

    fn control_record(&mut self, now_ms: u64, control: ControlRecord, writer: &mut Writer) {
        if let ControlRecord::Proposal { proposal, .. } = &control {
            self.state.cuts.after_proposal(now_ms, proposal, &self.params);
        }
        writer.push(&Record { timestamp_ms: now_ms, entry: Entry::Control(Box::new(control)) });
    }

    fn write(&mut self, writer: Writer, tables: &mut dyn Tables) {
        self.state.end = Mark { position: writer.end, tx_bytes: writer.tx_bytes };
        if writer.urgent {
            self.state.urgent_end = writer.end;
        }
        let chunks = writer.finish();
        chunks.iter().for_each(|chunk| chunk.store(tables));
        self.tail.extend(chunks, self.progress());
    }

    fn progress(&self) -> Progress {
        let State { end, settled, urgent_end, cuts } = self.state;
        Progress {
            end: end.position,
            urgent_end,
            next_cut_ms: cuts.next_ms(),
            backlog_records: end.position.0 - settled.position.0,
            backlog_bytes: end.tx_bytes - settled.tx_bytes,
        }
    }
}

#[cfg(test)]
mod tests;
