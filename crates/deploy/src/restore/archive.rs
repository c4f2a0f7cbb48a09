//! Picks a ledger and a log from the archive.
//!
//! The epochs say which ledger is the chain's, and only that says what is final. The log is then the
//! one that has the records of most of its blocks. Both groups' commands come to the same plan.

use std::{cmp::Reverse, pin::pin};

use alloy_primitives::{B128, keccak256};
use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use kestrel_archive::{Archive, Error, Settings};
use kestrel_ledger::backup::{History, Source};
use kestrel_log::Log;
use kestrel_node::archive::chain_folder;
use kestrel_protocol::{Genesis, Position, Proposal, Role};
use kestrel_raft::{BackupId, Identity, admin::Place, encode};
use kestrel_retention::{
    Archived, Life, Lineage, RESTORE_LOSS, Survey,
    epochs::{Chain, Past, Reach, Reaches, Timeline},
    group_archive,
};

use super::{date, losses::Surveyed, pairing::LastBlocks, unused::is_unused};

pub(super) const LOSS_MS: u64 = RESTORE_LOSS.as_millis() as u64;

/// One chain's part of an archive.
pub struct Archives {
    pub log: Archive,
    pub ledger: Archive,
    /// The log's segment at this position is given up, with all that follows it.
    pub stop_at: Option<Position>,
}

pub struct Plan {
    /// It follows from what is restored, so `kestrel bootstrap` refuses a pair if the archive
    /// changed between the two commands.
    pub id: BackupId,
    pub ledger: Source,
    pub stop: Place,
    pub log: Archived,
    pub reached: Reaches,
    /// What would be lost beyond [`RESTORE_LOSS`].
    pub losses: Vec<String>,
    /// What was passed over.
    pub notes: Vec<String>,
}

struct Pair {
    ledger: Source,
    stop: Place,
    log: Archived,
}

impl Archives {
    /// It refuses a place that the archive has left, or has yet to arrive at.
    pub async fn open(settings: &Settings, genesis: &Genesis) -> anyhow::Result<Self> {
        let (url, folder) = (&settings.url, chain_folder(genesis.hash));
        let home = Archive::whereabouts(url, &folder).await.with_context(|| url.to_string())?;
        ensure!(
            home == *url,
            "the archive has moved, or is being moved, and {url} is not whole: name {home} under \
             [archive] in the config"
        );
        let chain = Archive::follow(settings, &folder)?.listing_both();
        let open = |role| group_archive(&chain, role).insisting();
        Ok(Self { log: open(Role::Log), ledger: open(Role::Ledger), stop_at: None })
    }

    /// Plans the restore of the chain that the epochs in `past` show, or of the `named` histories.
    pub async fn plan(
        &self,
        genesis: &Genesis,
        past: &Past,
        named: &[Timeline],
    ) -> anyhow::Result<Plan> {
        let (histories, mut past) = (History::all(&self.ledger).await?, past.clone());
        let mut logs = Survey::take_until(&self.log, self.stop_at).await?;
        ensure!(!logs.histories.is_empty(), "the archive holds no log of chain {}", genesis.hash);
        let held = |lineage| histories.iter().find(|it| it.life.lineage == lineage);
        for history in past.contested_restores().into_iter().filter_map(held) {
            if is_unused((self, genesis), &logs, history).await? {
                past.leave_out(history.life.lineage, named);
            }
        }
        let chain = past.chain(named)?;
        let identity = chain.ledgers[0].identity;
        sort_logs(&mut logs.histories, &chain);
        let (mut notes, mut skipped, mut found) = (Vec::new(), Vec::new(), None);
        for lineage in &chain.ledgers {
            let Some(history) = held(*lineage) else {
                notes.push(format!("the archive has nothing of the ledger {lineage}"));
                continue;
            };
            if let Some(pair) = self.pair(genesis, history, (&logs, identity), &mut notes).await? {
                found = Some((history.life, pair));
                break;
            }
            skipped.push(history.life);
        }
        let Some((life, Pair { ledger, stop, log })) = found else {
            let why = format!(
                "the archive has no usable snapshot of the chain's ledger: {}",
                notes.join("; ")
            );
            bail!(past.undecided(why));
        };
        if named.is_empty() {
            let (mut kept, jumps) = (chain.kept(life.lineage, log.lineage), &ledger.summary.jumps);
            if past.check_nothing_dropped(&kept, jumps).is_err() {
                kept.extend(self.continued_by(&log, &logs, &past).await?);
            }
            past.check_nothing_dropped(&kept, jumps)?;
        }
        let others = histories.iter().map(|other| other.life).filter(|other| *other != life);
        let later = others.filter(|other| other.last_ms > life.first_ms);
        notes.extend(later.map(|other| format!("the history {} is left out", describe(other))));

        let surveyed = Surveyed { ledgers: &histories, logs: &logs, identity };
        let mut losses = Vec::from_iter(surveyed.log_loss(life, &log));
        losses.extend(surveyed.ledger_loss((life, stop), &log, skipped, !named.is_empty()));

        // The next generation must be above every one that clients may have seen.
        let lineages = histories.iter().map(|history| history.life.lineage);
        let lineages = lineages.chain(logs.witnesses.iter().map(|(of, ..)| *of));
        let generation = lineages.map(|it| it.identity.generation).max().unwrap_or(0);
        let digest = keccak256(encode(&(log.digest(), life.lineage, stop)));
        let of = Identity { generation, ..life.lineage.identity };
        let id = BackupId { id: B128::from_slice(&digest[..B128::len_bytes()]), of };
        let reached = reached(&past, (life.lineage, stop), &log);
        Ok(Plan { id, ledger, stop, log, reached, losses, notes })
    }

    /// The logs whose last archived rows `log` has too. No epoch names such a parent if the log was
    /// forced twice while the archive was away, since a log records only its last fork.
    async fn continued_by(
        &self,
        log: &Archived,
        logs: &Survey,
        past: &Past,
    ) -> Result<Vec<Timeline>, Error> {
        let mut continued = Vec::new();
        for (other, reach) in past.reaches().into_iter().filter(|(it, _)| it.role == Role::Log) {
            let ends = logs.histories.iter().filter(|it| it.lineage == Some(other.lineage));
            let mut has_all = ends.clone().any(|it| it.written_ms() >= reach.time_ms);
            for it in ends {
                let last = Position(it.end().0.saturating_sub(1))..it.end();
                has_all = has_all
                    && log.rows(&self.log, last).await?.contains(&(it.end(), it.last_row.clone()));
            }
            continued.extend(has_all.then_some(other));
        }
        Ok(continued)
    }

    /// The latest state of `history` whose blocks one of the logs has the records of.
    async fn pair(
        &self,
        genesis: &Genesis,
        history: &History,
        logs: (&Survey, Identity),
        notes: &mut Vec<String>,
    ) -> anyhow::Result<Option<Pair>> {
        let mut best: Option<Pair> = None;
        notes.extend(
            history.snapshots.is_empty().then(|| format!("{} has none", history.life.lineage)),
        );
        let mut snapshots = pin!(history.every_snapshot(&self.ledger));
        while let Some(snapshot) = snapshots.try_next().await? {
            let ledger = match Source::read(&self.ledger, genesis, &snapshot).await? {
                Ok(ledger) => ledger,
                Err(damage) => {
                    notes.push(damage);
                    continue;
                }
            };
            let (count, log) = self.best_log(&ledger.summary.blocks, logs).await?;
            let Some(stop) = ledger.stop(count) else {
                notes.push(format!("{} has blocks that the archived log lacks", snapshot.name));
                continue;
            };
            if best.as_ref().is_none_or(|best| best.stop.now_ms < stop.now_ms) {
                best = Some(Pair { ledger, stop, log: log.clone() });
            }
            if stop.now_ms + LOSS_MS >= history.life.last_ms {
                break;
            }
        }
        let lost = best.iter().flat_map(|best| best.ledger.lost.iter().chain(&logs.0.lost));
        notes.extend(lost.map(Error::to_string));
        Ok(best)
    }

    /// The first of the logs that fit most of `blocks`, and how many.
    async fn best_log<'a>(
        &self,
        blocks: &[Proposal],
        (logs, identity): (&'a Survey, Identity),
    ) -> anyhow::Result<(usize, &'a Archived)> {
        let logs = &logs.histories;
        let is_own = |log: &Archived| log.lineage.is_some_and(|it| it.identity == identity);
        let (mut best, own_logs) = (None, logs.iter().filter(|log| is_own(log)).count());
        for log in logs {
            let reached = blocks.iter().take_while(|it| it.manifest.end() <= log.end()).count();
            if best.is_some_and(|(count, _)| count >= reached) {
                continue;
            }
            // Where two histories have parted, no later block fits.
            let (mut fitting, mut too_many, mut count) = (0, reached + 1, reached);
            while count > fitting {
                // Lost records cannot be compared, but they can only have been those of the one log.
                match self
                    .fits(&blocks[..count], log)
                    .await?
                    .unwrap_or(is_own(log) && own_logs == 1)
                {
                    true => fitting = count,
                    false => too_many = count,
                }
                count = fitting.midpoint(too_many);
            }
            if best.is_none_or(|(count, _)| count < fitting) {
                best = Some((fitting, log));
            }
        }
        best.context("the archive holds no log")
    }

    /// `None` if the records of the last of `blocks` are lost.
    async fn fits(&self, blocks: &[Proposal], log: &Archived) -> Result<Option<bool>, Error> {
        let blocks = LastBlocks::of(blocks);
        let rows = log.rows(&self.log, blocks.records()).await?;
        Ok(blocks.are_reached_by(&rows).then(|| blocks.contradicted_by(&rows).is_none()))
    }
}

/// Puts the chain's own log first. One whose pieces are all lost has no name, and may be that one.
fn sort_logs(logs: &mut [Archived], chain: &Chain) {
    let rank = |lineage: Lineage| {
        let place = chain.logs.iter().position(|it| *it == lineage);
        (lineage.identity != chain.ledgers[0].identity, place.unwrap_or(usize::MAX))
    };
    let best = logs.iter().filter_map(|log| log.lineage).map(rank).min();
    logs.sort_by_cached_key(|log| {
        (log.lineage.map(rank).or(best), Reverse((last_record_ms(log), log.end(), log.digest())))
    });
}

/// How far both groups are restored. Only the whole of a log's history has a known Raft index.
fn reached(past: &Past, (lineage, stop): (Lineage, Place), log: &Archived) -> Reaches {
    let (of_log, time_ms) = (log.lineage.unwrap_or(lineage), log.written_ms());
    let log = Timeline { role: Role::Log, lineage: of_log };
    let whole = past.reaches().remove(&log).filter(|it| it.time_ms == time_ms);
    let ledger = Reach { index: stop.index(), time_ms: stop.now_ms };
    let log = (log, whole.unwrap_or(Reach { index: 0, time_ms }));
    [(Timeline { role: Role::Ledger, lineage }, ledger), log].into()
}

fn describe(Life { lineage, first_ms, last_ms }: Life) -> String {
    let (generation, first, last) = (lineage.identity.generation, date(first_ms), date(last_ms));
    format!("{lineage} (generation {generation}, from {first} to {last})")
}

pub fn last_record_ms(log: &Archived) -> u64 {
    let (_, records) = Log::records_in((log.end(), log.last_row.clone()));
    records.last().map_or(0, |last| last.timestamp_ms)
}
