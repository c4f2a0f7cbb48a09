//! The order of an audit. The chain may keep running: everything is checked up to one head.

use std::{path::Path, pin::pin, sync::Arc};

use alloy_primitives::U256;
use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_follower::{Replay, Replayed, load_genesis};
use kestrel_net::files;
use kestrel_protocol::{BlockHash, Genesis, Position, Submission};

use super::{
    blocks::Blocks,
    records::{Books, Records, TIMEOUT},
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

    let mut blocks = Blocks::new(&genesis, Arc::new(first));
    let head = books.after.block_number.to();
    let heights = replay_to(head, &mut blocks, &records, &mut report, progress).await?;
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
    check_statements(&genesis, &blocks, &records, &mut report).await?;
    Ok(report)
}

/// Replays as far as it can, and returns each height from genesis.
async fn replay_to(
    head: u64,
    blocks: &mut Blocks,
    records: &Records,
    report: &mut Report,
    mut progress: impl FnMut(u64, u64),
) -> anyhow::Result<Vec<Height>> {
    let mut heights = vec![(blocks.head.hash(), blocks.circulation())];
    let log_end = records.log_end().await?;
    let mut replay = Replay::new(&records.net, blocks.head.clone());
    let commits = stream::iter(1..=head).map(|number| records.commit(number));
    let mut commits = pin!(commits.buffered(FETCH_AHEAD));
    while let Some(commit) = commits.try_next().await? {
        let (number, parent) = (heights.len() as u64, blocks.head.hash());
        let child =
            commit.filter(|(c, _)| (c.header.number, c.header.parent_hash) == (number, parent));
        let Some((commit, confirmers)) = child else {
            report.find(Check::Chain, format!("commit {number} is not a child of {parent}"));
            break;
        };
        let Replayed { block, steps, .. } = match derive(&mut replay, &commit, log_end).await? {
            Ok(replayed) => replayed,
            Err(why) => {
                report.find(Check::Execution, format!("block {number} {why}"));
                break;
            }
        };
        tokio::task::block_in_place(|| {
            blocks.advance((block, &steps), &commit, confirmers, report)
        });
        heights.push((blocks.head.hash(), blocks.circulation()));
        progress(number, head);
    }
    Ok(heights)
}

/// The next block, or why it is not the one that `commit` names.
async fn derive(
    replay: &mut Replay,
    commit: &Submission,
    log_end: Position,
) -> anyhow::Result<Result<Replayed, String>> {
    let end = commit.manifest.end();
    if end > log_end {
        return Ok(Err(format!("ends at {end}, but the log at {log_end}")));
    }
    let next = tokio::time::timeout(TIMEOUT, replay.next()).await;
    Ok(match next.context("the log or Harrowgate stopped answering")? {
        Ok(Replayed { block, .. })
            if (&block.header, &block.manifest) != (&commit.header, &commit.manifest) =>
        {
            Err(format!("derives to {}, which its submission does not describe", block.hash()))
        }
        Ok(replayed) => Ok(replayed),
        Err(diverged) => Err(format!("does not derive: {}", diverged.cause)),
    })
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
    blocks: &Blocks,
    records: &Records,
    report: &mut Report,
) -> anyhow::Result<()> {
    let mut settlements = Settlements::new(&blocks.legs, report.blocks);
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
