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

/// Checks the node's head, and each block from after `checked` up to there. `checked` rises with them.
pub async fn check(
    (url, head, checked): (&str, Result<ReportedBlock, Unserved>, &mut u64),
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
    let resumed_at = report.resumed_at;
    let committed = async |number| match number {
        0 => Ok(Some(genesis.hash)),
        earlier if earlier < resumed_at => records.hash(earlier).await,
        number => Ok(heights.get(&number).map(|(hash, _)| *hash)),
    };
    if committed(head.to()).await? != Some(hash) {
        report.find(Check::Finality, format!("{url} calls block {head} {hash} final"));
        return Ok(());
    }
    let retries = AtomicU32::default();
    let asks = (*checked + 1..=head.to()).map(async |number| {
        (
            number,
            committed(number).await,
            records.reported_block(url, number.into(), &retries).await,
        )
    });
    let mut served = pin!(stream::iter(asks).buffered(FETCH_AHEAD));
    while let Some((number, committed, served)) = served.next().await {
        let committed = committed?;
        match served {
            Ok(ReportedBlock { hash, .. }) if Some(hash) == committed => *checked = number,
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
