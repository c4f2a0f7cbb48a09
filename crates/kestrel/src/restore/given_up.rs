//! Whether a history that an older one has outlived may be left out without asking.
//!
//! It may be a drill, or a restore that was given up. But it may as well be the chain, after whose
//! death the folders from before its restore have run again. Having the last word shows neither.

use kestrel_archive::Error;
use kestrel_ledger::backup::{Histories, History, Source};
use kestrel_log::Log;
use kestrel_protocol::{Genesis, Position, log::Entry};
use kestrel_retention::{Archived, Lineage, Survey};

use super::archive::{Archives, LOSS_MS};

const RECORDS_AT_ONCE: u64 = 1 << 16;

/// Says why one of the histories that `own` would replace may be the chain's, if one may. None is,
/// if an older one ran beside it all along, or if it has nothing to lose.
pub async fn in_doubt(
    (archives, genesis): (&Archives, &Genesis),
    (histories, logs): (&Histories, &Survey),
    own: Lineage,
) -> anyhow::Result<Option<String>> {
    'histories: for newer in histories.all.iter().filter(|it| it.life.lineage != own) {
        let lineage = newer.life.lineage;
        let Some(first) = histories.older_survivors(newer).next() else { continue };
        for older in histories.older_survivors(newer) {
            if histories.ran_beside(&archives.ledger, older, lineage).await? {
                continue 'histories;
            }
        }
        if !is_unused((archives, genesis), logs, newer).await? {
            return Ok(Some(format!(
                "{lineage} may have taken transactions or banks' edits while the older {first} \
                 was silent, so either it was given up, or it is the chain and old folders merely \
                 ran again"
            )));
        }
    }
    Ok(None)
}

/// Whether it took nothing, with no more of its life unknown than a restore may lose.
async fn is_unused(
    (archives, genesis): (&Archives, &Genesis),
    logs: &Survey,
    History { life, snapshots, .. }: &History,
) -> anyhow::Result<bool> {
    let Some(newest) = snapshots.first() else { return Ok(false) };
    let Ok(source) = Source::read(&archives.ledger, genesis, newest).await? else {
        return Ok(false);
    };
    let end = source.stop(source.summary.blocks.len());
    let unknown_ms = source
        .closed_ms
        .zip(end)
        .map(|(before_ms, end)| before_ms + life.last_ms.saturating_sub(end.now_ms));
    if source.has_changes || unknown_ms.is_none_or(|unknown_ms| unknown_ms > LOSS_MS) {
        return Ok(false);
    }
    // Its log accepts transactions during the review too, and they may be waiting behind a leg.
    let is_its =
        |log: &&Archived| log.lineage.is_some_and(|it| it.identity == life.lineage.identity);
    let mut has_log = false;
    for log in logs.histories.iter().filter(is_its) {
        if may_have_transactions(archives, log, source.head_end).await? {
            return Ok(false);
        }
        has_log = true;
    }
    Ok(has_log)
}

async fn may_have_transactions(
    archives: &Archives,
    log: &Archived,
    from: Position,
) -> Result<bool, Error> {
    for first in (from.0..log.end().0).step_by(RECORDS_AT_ONCE as usize) {
        let wanted = Position(first)..Position(first + RECORDS_AT_ONCE);
        let rows = log.rows(&archives.log, wanted).await?;
        // Records that are lost may have been transactions.
        if rows.first().is_none_or(|row| Log::records_in(row.clone()).0 > Position(first)) {
            return Ok(true);
        }
        let batches = rows.into_iter().map(Log::records_in);
        let mut records = batches.flat_map(|(first, records)| (first.0..).zip(records));
        if records.any(|(at, it)| at >= from.0 && matches!(it.entry, Entry::Transaction(_))) {
            return Ok(true);
        }
    }
    Ok(false)
}
