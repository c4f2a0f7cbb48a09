//! Whether a history that an older one has outlived may be left out without asking.
//!
//! It may be a drill, or a restore that was given up. But it may as well be the chain, after whose
//! death the folders from before its restore have run again. Having the last word shows neither.

use kestrel_archive::Archive;
use kestrel_ledger::backup::{Histories, History, Source};
use kestrel_protocol::Genesis;
use kestrel_retention::Lineage;

use super::archive::LOSS_MS;

/// Says why one of the histories that `own` would replace may be the chain's, if one may. None is,
/// if an older one ran beside it all along, or if it has nothing to lose.
pub async fn in_doubt(
    (archive, genesis): (&Archive, &Genesis),
    histories: &Histories,
    own: Lineage,
) -> anyhow::Result<Option<String>> {
    'histories: for newer in histories.all.iter().filter(|it| it.life.lineage != own) {
        let lineage = newer.life.lineage;
        let Some(first) = histories.older_survivors(newer).next() else { continue };
        for older in histories.older_survivors(newer) {
            if histories.ran_beside(archive, older, lineage).await? {
                continue 'histories;
            }
        }
        if !is_unused((archive, genesis), newer).await? {
            return Ok(Some(format!(
                "{lineage} may have finalized transactions or banks' edits while the older {first} \
                 was silent, so either it was given up, or it is the chain and old folders merely \
                 ran again"
            )));
        }
    }
    Ok(None)
}

/// Whether it changed nothing, with no more of its life unknown than a restore may lose.
async fn is_unused(
    (archive, genesis): (&Archive, &Genesis),
    History { life, snapshots, .. }: &History,
) -> anyhow::Result<bool> {
    let Some(newest) = snapshots.first() else { return Ok(false) };
    let unknown_ms = |source: Source| {
        let end = source.stop(source.summary.blocks.len()).filter(|_| !source.has_changes)?;
        Some(source.closed_ms? + life.last_ms.saturating_sub(end.now_ms))
    };
    let source = Source::read(archive, genesis, newest).await?;
    Ok(source.ok().and_then(unknown_ms).is_some_and(|unknown_ms| unknown_ms <= LOSS_MS))
}
