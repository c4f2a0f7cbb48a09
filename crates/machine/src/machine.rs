//! What a role hands to the replication layer.

use std::time::Duration;

use serde::{Serialize, de::DeserializeOwned};

use crate::{ReadTables, Table, Tables};

/// A deterministic state machine: the same commands and times give the same replies and tables on
/// every replica. It reads no clock, socket or random number, and never panics on a command.
///
/// Table writes reach the disk at checkpoints, atomically with the applied index. After a crash
/// the machine is loaded from the last checkpoint, and later commands are applied again.
pub trait Machine: Sized + Send + Sync + 'static {
    /// What every replica is started with, such as the genesis.
    type Config: Send + Sync + 'static;
    type Command: Serialize + DeserializeOwned + Send + 'static;
    type Reply: Serialize + DeserializeOwned + Send + Sync + 'static;

    /// The version of the commands' and tables' encoding.
    const FORMAT: u32;
    /// The earliest version whose commands and tables the machine reads as they are. Such a folder
    /// is marked as [`Machine::FORMAT`] when it is opened, so that its own release then refuses it.
    const OLDEST_FORMAT: u32 = Self::FORMAT;
    /// Every table that the machine uses.
    const TABLES: &'static [Table];
    /// How many at the end of that list were added after the machine's first release.
    const ADDED_TABLES: usize = 0;
    /// Those of them that are read only by key, except at [`Machine::load`]. A write to one costs
    /// far less. But a range of it is slow, and a replica's view may show its later rows.
    const UNORDERED: &'static [Table] = &[];
    /// Those unordered tables that are never read by key either. A write to one only appends.
    const READ_AT_LOAD: &'static [Table] = &[];
    /// Those whose rows are never replaced or deleted. Their large values are written less often.
    const APPEND_ONLY: &'static [Table] = &[];
    /// Those that are kept as segment files, and read only by range. Their [keys](crate::segment_key)
    /// rise within each segment. Deleting a segment's number drops its file, some time later.
    ///
    /// If a row ends with the same bytes as the encoded command that writes it, those bytes are kept
    /// in the Raft log's file, and not written again. So put the bulk of such a command last.
    const SEGMENTED: &'static [Table] = &[];

    /// Those whose rows are never replaced or deleted, and are read only by key. The old ones may move
    /// to [runs](crate::runs). A replica's view of one may show later rows.
    const COLD: &'static [Table] = &[];

    /// How far apart entries are while [routine](Machine::is_routine) commands come in crowds.
    const CROWDED_SPACING: Duration = Duration::from_millis(9);

    /// Rebuilds the machine from a checkpoint, at start and after a snapshot arrives. The tables
    /// are empty if nothing was ever applied.
    fn load(config: &Self::Config, tables: &dyn ReadTables) -> Self;

    /// Whether a command comes in bulk, and may wait a few milliseconds to share an entry.
    fn is_routine(_command: &Self::Command) -> bool {
        false
    }

    /// Applies one command. `now_ms` is the group's Unix time, and never goes back.
    fn apply(
        &mut self,
        now_ms: u64,
        command: Self::Command,
        tables: &mut dyn Tables,
    ) -> Self::Reply;

    /// Runs when an operator has made the group go on, at the Unix time `unix_s`, from a state that
    /// may lack acknowledged commands. It precedes every later command and linearizable read, and must
    /// be deterministic. A `generation` that is higher than the tables' own means a restore.
    fn go_on_by_force(&mut self, _generation: Option<u64>, _unix_s: u64, _tables: &mut dyn Tables) {
    }

    /// Writes whatever lives only in memory, so that [`Machine::load`] would rebuild this state.
    /// Each replica calls it up to five times a second, at moments of its own, so it must not change
    /// any later reply.
    fn checkpoint(&mut self, _tables: &mut dyn Tables) {}

    /// Tables that the machine will never use again, whatever commands come. Each replica deletes
    /// their rows in the background.
    fn retired(&self) -> &'static [Table] {
        &[]
    }

    /// An ordered table, and a key before which the machine will never read or write it again. Each
    /// replica deletes those rows in the background.
    fn expired(&self) -> Option<(Table, Vec<u8>)> {
        None
    }

    /// Whether the next few commands will write much of what a checkpoint would have to write at
    /// once. The checkpoint is then put off, by one interval at most.
    fn would_checkpoint_slowly(&self) -> bool {
        false
    }
}
