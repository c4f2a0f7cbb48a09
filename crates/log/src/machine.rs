//! The log as a deterministic state machine.

use std::sync::Arc;

use kestrel_protocol::{
    Params, Position, TxHash,
    log::{Append, Appended, Entry, Located, LogBatch, Note, Record, SignedTx},
};
use kestrel_raft::{Machine, ReadTables, Table, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{
    cuts::Cuts,
    history::{self, CHUNKS, Writer},
    tail::{Progress, Tail},
};

/// Each accepted hash's position.
const HASHES: Table = Table("hashes");
/// One row, under [`STATE_KEY`].
const STATE: Table = Table("state");
const STATE_KEY: &[u8] = b"state";

/// Any command first writes the cut that is due.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Append(Append),
    Publish(Vec<Note>),
    /// Brings the time, when nothing else does.
    Tick,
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
    /// The highest committed head's end that any door has reported.
    settled: Mark,
    /// Where the log ended after its last cut or note.
    urgent_end: Position,
    cuts: Cuts,
}

/// Everything that grows with the log is in the tables.
pub struct Log {
    params: Params,
    state: State,
    tail: Arc<Tail>,
}

impl Machine for Log {
    type Config = Config;
    type Command = Command;
    /// One answer for each transaction of an [`Command::Append`].
    type Reply = Vec<Appended>;

    const FORMAT: u32 = 1;
    const TABLES: &'static [Table] = &[CHUNKS, HASHES, STATE];

    fn load(config: &Config, tables: &dyn ReadTables) -> Self {
        let state = tables.get(STATE, STATE_KEY).map(|row| decode(&row)).unwrap_or_default();
        let log = Self { params: config.params.clone(), state, tail: config.tail.clone() };
        log.tail.reset(log.progress());
        log
    }

    fn apply(&mut self, now_ms: u64, command: Command, tables: &mut dyn Tables) -> Vec<Appended> {
        let mut writer = Writer::new(self.state.end.position, self.state.end.tx_bytes);
        if let Some(stamp_ms) = self.state.cuts.take_due(now_ms, &self.params) {
            writer.push(&Record { stamp_ms, entry: Entry::Cut });
        }
        let mut answers = Vec::new();
        match command {
            Command::Append(Append { txs, settled }) => {
                self.settle(settled, tables);
                answers.extend(txs.into_iter().map(|tx| self.add(now_ms, tx, &mut writer, tables)));
            }
            Command::Publish(notes) => {
                notes.into_iter().for_each(|note| self.note(now_ms, note, &mut writer));
            }
            Command::Tick => {}
        }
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
        let positions = hashes.iter().map(|hash| position_of(hash, tables)).collect();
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

    fn add(
        &mut self,
        now_ms: u64,
        tx: SignedTx,
        writer: &mut Writer,
        tables: &mut dyn Tables,
    ) -> Appended {
        if let Some(position) = position_of(&tx.hash, tables) {
            return Appended::Known(position);
        }
        let (settled, limits) = (self.state.settled, &self.params.limits);
        if writer.end.0 - settled.position.0 >= limits.backlog_records
            || writer.tx_bytes - settled.tx_bytes >= limits.backlog_bytes
        {
            return Appended::Busy;
        }
        tables.put(HASHES, tx.hash.as_slice(), encode(&writer.end.0));
        self.state.cuts.after_transaction(now_ms, &self.params);
        Appended::New(writer.push(&Record { stamp_ms: now_ms, entry: Entry::Transaction(tx) }))
    }

    fn note(&mut self, now_ms: u64, note: Note, writer: &mut Writer) {
        if let Note::Proposal { proposal, .. } = &note {
            self.state.cuts.after_proposal(now_ms, proposal, &self.params);
        }
        writer.push(&Record { stamp_ms: now_ms, entry: Entry::Note(Box::new(note)) });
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

pub(crate) fn position_of(hash: &TxHash, tables: &dyn ReadTables) -> Option<Position> {
    tables.get(HASHES, hash.as_slice()).map(|row| Position(decode(&row)))
}

#[cfg(test)]
mod tests;
