//! The order of an audit. The chain may keep running: everything is checked up to one head.

use std::{collections::BTreeMap, path::Path, pin::pin};

use alloy_primitives::U256;
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_follower::load_genesis;
use kestrel_net::files;
use kestrel_protocol::{BlockHash, Genesis};

use super::{
    blocks::Replay,
    records::{Books, Records},
    report::{Check, Report},
    statements::{Settlements, Statement},
};
use crate::client::Client;

/// Commits that are fetched at once.
const FETCH_AHEAD: usize = 8;

/// A block's hash, and the coin in circulation after it.
type Height = (BlockHash, U256);

/// Fails if the records cannot be read. A broken promise is a finding in the report.
pub async fn audit(client: Client, progress: impl FnMut(u64, u64)) -> anyhow::Result<Report> {
    let cluster = client.cluster.clone();
    let genesis: Genesis = files::read_genesis(&cluster.genesis)?;
    let first = load_genesis(&genesis, cluster.genesis.parent().unwrap_or(Path::new("")))?;
    let records = Records::new(client)?;
    let mut report = Report::default();
    report.head = first.hash();

    // The rpc nodes are asked first, so none that is right can be ahead of Harrowgate's answer.
    let asks = cluster.rpc.iter().map(|url| records.reported_head(url));
    let reported = futures::future::join_all(asks).await;
    let books = records.books().await?;
    let confirmers = if records.confirmers_have_changed().await? {
        report.unchecked.push("confirmations, since the participants have changed".into());
        BTreeMap::new()
    } else {
        genesis.confirmers.clone()
    };

    let mut replay = Replay::new(genesis.params.clone(), first, confirmers);
    let head = books.after.block_number.to();
    let heights = replay_to(head, &mut replay, &records, &mut report, progress).await?;
    report.complete = report.blocks == head;
    if !report.complete {
        report.unchecked.push(format!("blocks after {}, and the statements", report.blocks));
        return Ok(report);
    }

    for (url, reported) in cluster.rpc.iter().zip(reported) {
        let Some(head) = reported else {
            report.unchecked.push(format!("the head of {url}, which did not answer"));
            continue;
        };
        if heights.get(head.number.to::<usize>()).is_none_or(|(hash, _)| *hash != head.hash) {
            let message = format!("{url} calls block {} {} final", head.number, head.hash);
            report.find(Check::Finality, message);
        }
    }
    check_cash(&genesis, &books, &heights, &mut report);
    check_statements(&genesis, &replay, &records, &mut report).await?;
    Ok(report)
}

/// Replays as far as it can, and returns each height from genesis.
async fn replay_to(
    head: u64,
    replay: &mut Replay,
    records: &Records,
    report: &mut Report,
    mut progress: impl FnMut(u64, u64),
) -> anyhow::Result<Vec<Height>> {
    let mut heights = vec![(replay.head.hash(), replay.circulation())];
    let mut log = records.log().await?;
    let commits = stream::iter(1..=head).map(|number| records.commit(number));
    let mut commits = pin!(commits.buffered(FETCH_AHEAD));
    while let Some(commit) = commits.try_next().await? {
        let (number, parent, start) =
            (heights.len() as u64, replay.head.hash(), replay.head.manifest.end);
        let child = commit.filter(|c| (c.header.number, c.header.parent_hash) == (number, parent));
        let Some(commit) = child else {
            report.find(Check::Chain, format!("commit {number} is not a child of {parent}"));
            break;
        };
        let end = commit.manifest.end;
        if end > log.end {
            let message = format!("block {number} ends at {end}, but the log at {}", log.end);
            report.find(Check::Execution, message);
            break;
        }
        let steps = log.take(end.0.saturating_sub(start.0) as usize).await?;
        if !tokio::task::block_in_place(|| replay.advance(&commit, &steps, report)) {
            break;
        }
        heights.push((replay.head.hash(), replay.circulation()));
        progress(number, head);
    }
    Ok(heights)
}

fn check_cash(genesis: &Genesis, books: &Books, heights: &[Height], report: &mut Report) {
    for backing in [books.before, books.after] {
        let (balance, number) = (backing.balance, backing.block_number);
        if heights.get(number.to::<usize>()).is_none_or(|(_, coin)| *coin != balance) {
            let message = format!("the backing, {balance}, is not the coin at block {number}");
            report.find(Check::Cash, message);
        }
    }
    let opening: U256 = genesis.circulation() + genesis.banks.values().sum::<U256>();
    let in_banks: U256 = books.banks.iter().map(|bank| bank.free + bank.allocated).sum();
    let mut meanwhile = heights.iter().skip(books.before.block_number.to());
    if !meanwhile.any(|(_, coin)| in_banks + coin == opening) {
        let message = format!("the banks' {in_banks} and the backing do not add up to {opening}");
        report.find(Check::Cash, message);
    }
}

async fn check_statements(
    genesis: &Genesis,
    replay: &Replay,
    records: &Records,
    report: &mut Report,
) -> anyhow::Result<()> {
    let mut settlements = Settlements::new(&replay.legs, report.blocks);
    for (bank, opening_cash) in &genesis.banks {
        let mut statement = Statement::new(bank, *opening_cash);
        let (mut pages, mut last) = (pin!(records.statement(bank).await?), None);
        while let Some(page) = pages.try_next().await? {
            last.get_or_insert(page.last);
            page.updates.iter().for_each(|update| statement.read(update, &mut settlements, report));
        }
        if let Some(last) = last.filter(|last| statement.seq < *last) {
            report.find(Check::Cash, format!("{bank}'s updates stop before number {last}"));
        }
    }
    settlements.finish(report);
    Ok(())
}
