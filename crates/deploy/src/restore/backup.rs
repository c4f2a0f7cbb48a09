//! Checks that a backup's files are whole, and belong together.

use std::{fmt, path::PathBuf};

use anyhow::{Context, bail, ensure};
use kestrel_follower::state_backup;
use kestrel_ledger::{
    backup::{Picker, Summary},
    rules::{Ledger, read_proposal},
};
use kestrel_log::Log;
use kestrel_protocol::{Genesis, Position, Proposal, Role};
use kestrel_raft::{
    BackupId, Machine,
    admin::{Contents, Origin, Place},
    decode,
};
use kestrel_retention::{
    Lineage, SEGMENT_LIST, SEGMENTS, Segment,
    epochs::{Reach, Reaches, Timeline},
};

use super::{date, pairing::LastBlocks};

pub struct Checked {
    pub id: BackupId,
    pub head: u64,
    pub at_ms: u64,
}

pub struct Files {
    pub ledger: PathBuf,
    pub log: PathBuf,
    /// A backup that has the whole log has no such file, and nor has one of release 0.4.0 or earlier.
    pub state: PathBuf,
    /// Only a backup with a state has these.
    pub receipts: PathBuf,
}

pub struct Backup {
    pub checked: Checked,
    /// Where in their histories the two groups were copied.
    pub reached: Reaches,
    /// The log's segments that only the archive has, the oldest first.
    pub dropped: Vec<Segment>,
    /// Where the block of its state ends in the log.
    pub state_end: Option<Position>,
}

impl Backup {
    /// Whether it has a state, or else genesis, and every record after that.
    pub fn needs_no_archive(&self) -> bool {
        self.dropped.last().is_none_or(|last| Some(last.end) <= self.state_end)
    }
}

impl Files {
    /// Those of the blocks with these numbers that the ledger has committed.
    pub fn blocks(&self, genesis: &Genesis, numbers: &[u64]) -> anyhow::Result<Vec<Proposal>> {
        let ledger = self.scan_ledger(genesis, numbers, &Picker::default())?;
        Ok(numbers.iter().filter_map(|number| read_proposal(*number, &ledger.tables)).collect())
    }

    fn scan_ledger(
        &self,
        genesis: &Genesis,
        blocks: &[u64],
        picker: &Picker,
    ) -> anyhow::Result<Contents> {
        let input = (Contents::open(&self.ledger)?, &*self.ledger);
        let origin = Origin { role: Role::Ledger, genesis: genesis.hash };
        Ok(Contents::scan::<Ledger>(input, origin, |table, key, row| {
            let is_wanted = |number: &u64| **key == number.to_be_bytes();
            picker.keep(table, key, row)
                || table == Ledger::PROPOSALS && blocks.iter().any(is_wanted)
        })?)
    }

    pub fn check(&self, genesis: &Genesis) -> anyhow::Result<Backup> {
        let (ledger_file, log_file) = (&*self.ledger, &*self.log);
        let state = self.state.try_exists()?.then(|| state_backup::check(&self.state));
        let state = state.transpose().with_context(|| self.state.display().to_string())?;
        let (number, picker) = (state.as_ref().map(|it| it.header.number), Picker::default());
        let ledger = self.scan_ledger(genesis, number.as_slice(), &picker)?;
        ensure!(
            number.and_then(|number| read_proposal(number, &ledger.tables)) == state,
            "{} and {} are from different backups",
            ledger_file.display(),
            self.state.display()
        );
        let (origin, mut dropped) = (Origin { role: Role::Log, genesis: genesis.hash }, Vec::new());
        let Summary { blocks, forced_s, .. } = Summary::of(&ledger, picker, genesis)?;
        let (last_blocks, mut rows) = (LastBlocks::of(&blocks), Vec::<(Position, _)>::new());
        let (input, wanted) = ((Contents::open(log_file)?, log_file), last_blocks.records());
        let log = Contents::scan::<Log>(input, origin, |table, key, row| {
            if table == SEGMENT_LIST {
                dropped.extend(Some(decode::<Segment>(row)).filter(|segment| segment.is_dropped));
            }
            let end = key.last_chunk().map(|end| Position(u64::from_be_bytes(*end)));
            if let Some(end) = end.filter(|end| table == SEGMENTS && *end > wanted.start)
                && rows.last().is_none_or(|(last, _)| *last < wanted.end)
            {
                rows.push((end, row.clone()));
            }
            table == kestrel_log::STATE
        })?;
        let both = format!("{} and {}", ledger_file.display(), log_file.display());
        let id = ledger.pair_with(&log);
        let id = id.with_context(|| format!("{both} are from different backups"))?;
        if self.receipts.try_exists()? {
            let name = self.receipts.display().to_string();
            let of = kestrel_view::receipts_backup::check(&self.receipts).context(name.clone())?;
            ensure!(of == id.id, "{name} and {} are from different backups", log_file.display());
        }

        let head = blocks.last().map(|head| (head.header.number, head.manifest.end()));
        let (head, needed) = head.unwrap_or_default();
        let end = Log::load(&kestrel_log::Config::new(genesis.params.clone()), &log.tables).end();
        ensure!(
            needed <= end,
            "{both} do not belong together: the ledger's block {head} needs the log's first \
             {needed} records, and the log has {end}"
        );
        if let Some(number) = last_blocks.contradicted_by(&rows) {
            bail!(
                "{both} do not belong together: the ledger's block {number} was made from other \
                 records than the log has"
            );
        }
        let point = |(role, forced_s, at): (Role, u64, Place)| {
            let timeline = Timeline { role, lineage: Lineage { identity: id.of, forced_s } };
            (timeline, Reach { index: at.index(), time_ms: at.now_ms })
        };
        let points =
            [(Role::Ledger, forced_s, ledger.place), (Role::Log, log.place.forced_s(), log.place)];
        Ok(Backup {
            checked: Checked { id, head, at_ms: ledger.place.now_ms },
            reached: points.map(point).into(),
            dropped,
            state_end: state.map(|block| block.manifest.end()),
        })
    }
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { id, head, .. }, at) = (self, date(self.at_ms));
        write!(f, "{id}, of generation {} at block {head}, as of {at}", id.of.generation)
    }
}
