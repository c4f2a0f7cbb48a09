//! Whether a restored chain took nothing from any client, so that leaving it out loses nothing.

use kestrel_archive::Error;
use kestrel_ledger::backup::{History, Source};
use kestrel_log::Log;
use kestrel_protocol::{Genesis, Position, log::Entry};
use kestrel_retention::{Archived, Survey};

use super::archive::{Archives, LOSS_MS};

const RECORDS_AT_ONCE: u64 = 1 << 16;

/// Whether it took nothing, with no more of its life unknown than a restore may lose.
pub async fn is_unused(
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
