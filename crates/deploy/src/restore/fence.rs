//! Stops hosts that still write to the archive, so that a restore has all that they wrote.
//!
//! While they write, the two groups' commands would each restore another point.

use std::{collections::BTreeSet, time::Duration};

use anstream::println;
use anyhow::{Context, ensure};
use kestrel_retention::{
    PIECE_INTERVAL,
    epochs::{Intent, Past, Reaches, Source},
};
use tokio::time::{Instant, sleep};

use crate::past::{ChainArchive, Inquiry, PATIENTLY};

/// A group that stores nothing for this many intervals is taken to have stopped. If it has not,
/// `kestrel bootstrap` finds that it has gone on.
const QUIET_INTERVALS: u32 = 3;
const STOP_LIMIT: Duration = Duration::from_secs(60);

/// Returns what the archive holds once the epochs in `replace` have fallen silent.
pub async fn stop_old_hosts(
    archive: &ChainArchive,
    replace: BTreeSet<u64>,
) -> anyhow::Result<Past> {
    let inquiry = Inquiry::direct(Ok(Some(archive.clone())), PATIENTLY).await;
    let (begins, parents, nonce) = (BTreeSet::new(), Reaches::new(), rand::random());
    let intent = Intent { source: Source::Nothing, begins, parents, replace, last_known: 0, nonce };
    let epoch = inquiry.draft(intent)?.context("--replace needs the archive")?;
    // Otherwise the other group's command has been here first.
    if !epoch.replaces.is_empty() {
        inquiry.reserve(&epoch).await?;
        inquiry.confirm(&epoch).await?;
        println!("Epoch {} in the archive tells the old hosts to stop.", epoch.number);
    }
    let (deadline, mut before) = (Instant::now() + STOP_LIMIT, archive.read().await?);
    loop {
        sleep(QUIET_INTERVALS * PIECE_INTERVAL).await;
        let past = archive.read().await?;
        if past.extents == before.extents {
            return Ok(past);
        }
        ensure!(
            Instant::now() < deadline,
            "some hosts still write to the archive, so nothing was restored. Releases up to 0.3.0 \
             know no epochs: stop those hosts, or take away their access to the archive"
        );
        before = past;
    }
}
