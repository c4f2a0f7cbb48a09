//! Compares what an rpc node serves as final with what Harrowgate committed.

use std::{pin::pin, sync::atomic::AtomicU32};

use futures::{StreamExt, stream};
use kestrel_protocol::Genesis;

use super::{
    records::{Records, ReportedBlock, Unserved},
    report::{Check, Report},
    run::Heights,
};

/// Blocks that one rpc node is asked for at once. They share its check of Harrowgate's head.
const FETCH_AHEAD: usize = 16;

/// Checks the node's head, and each block that this audit has replayed up to there.
pub async fn check(
    (url, head): (&String, Result<ReportedBlock, Unserved>),
    (genesis, heights): (&Genesis, &Heights),
    records: &Records,
    report: &mut Report,
) -> anyhow::Result<()> {
    let ReportedBlock { number: head, hash } = match head {
        Ok(head) => head,
        Err(unserved) => {
            note(format!("the head of {url}"), unserved, report);
            return Ok(());
        }
    };
    let committed = match head.to() {
        0 => Some(genesis.hash),
        earlier if earlier < report.resumed_at => records.hash(earlier).await?,
        number => heights.get(&number).map(|(hash, _)| *hash),
    };
    if committed != Some(hash) {
        report.find(Check::Finality, format!("{url} calls block {head} {hash} final"));
        return Ok(());
    }
    let retries = AtomicU32::default();
    let replayed = heights.range(..=head.to::<u64>()).skip(1);
    let asks = replayed.map(async |(number, (committed, _))| {
        (number, committed, records.reported_block(url, (*number).into(), &retries).await)
    });
    let mut served = pin!(stream::iter(asks).buffered(FETCH_AHEAD));
    while let Some((number, committed, served)) = served.next().await {
        match served {
            Ok(ReportedBlock { hash, .. }) if hash == *committed => {}
            Ok(ReportedBlock { hash, .. }) => {
                report.find(Check::Finality, format!("{url} calls block {number} {hash} final"));
            }
            Err(unserved) => {
                note(format!("blocks from {number} at {url}"), unserved, report);
                break;
            }
        }
    }
    Ok(())
}

fn note(what: String, unserved: Unserved, report: &mut Report) {
    match unserved {
        Unserved::Damaged(why) => report.unreadable.push(format!("{what}: {why}")),
        Unserved::ForNow(why) => report.unchecked.push(format!("{what}: {why}")),
    }
}
