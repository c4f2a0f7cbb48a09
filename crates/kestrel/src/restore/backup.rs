//! Checks that a backup's two files are whole, and belong together.

use std::{fmt, path::Path};

use anyhow::{Context, bail, ensure};
use kestrel_ledger::{
    backup::{Picker, Summary},
    rules::Ledger,
};
use kestrel_log::Log;
use kestrel_protocol::{Genesis, Position, Role};
use kestrel_raft::{
    BackupId, Machine,
    admin::{Contents, Origin, Place},
};
use kestrel_retention::{
    Lineage, SEGMENTS,
    epochs::{Reach, Reaches, Timeline},
};

use super::{date, pairing::LastBlocks};

pub struct Checked {
    pub id: BackupId,
    pub head: u64,
    pub at_ms: u64,
}

impl Checked {
    /// Also returns where in their histories the two copies were taken.
    pub fn read(
        ledger_file: &Path,
        log_file: &Path,
        genesis: &Genesis,
    ) -> anyhow::Result<(Self, Reaches)> {
        let origin = |role| Origin { role, genesis: genesis.hash };
        let (input, picker) = ((Contents::open(ledger_file)?, ledger_file), Picker::default());
        let ledger = Contents::scan::<Ledger>(input, origin(Role::Ledger), |table, key, row| {
            picker.keep(table, key, row)
        })?;
        let Summary { blocks, forced_s, .. } = Summary::of(&ledger, picker, genesis)?;
        let (last_blocks, mut rows) = (LastBlocks::of(&blocks), Vec::<(Position, _)>::new());
        let (input, wanted) = ((Contents::open(log_file)?, log_file), last_blocks.records());
        let log = Contents::scan::<Log>(input, origin(Role::Log), |table, key, row| {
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
        Ok((Self { id, head, at_ms: ledger.place.now_ms }, points.map(point).into()))
    }
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { id, head, .. }, at) = (self, date(self.at_ms));
        write!(f, "{id}, of generation {} at block {head}, as of {at}", id.of.generation)
    }
}
