//! The order of an audit. The chain may keep running: everything is checked up to one head.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
};

use alloy_primitives::U256;
use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_follower::{Replay, Replayed, load_genesis};
use kestrel_net::files;
use kestrel_protocol::{BlockHash, Genesis, Position, Submission};

use super::{
    blocks::{Blocks, Carried},
    cash::Movements,
    finality,
    point::{self, Point, Summary, shorten},
    records::{Balance, Books, Records, TIMEOUT},
    report::{Check, Counts, Report},
    statements::{Settlements, Statement},
};
use kestrel_client::Client;

/// Commits that are fetched at once.
const FETCH_AHEAD: usize = 8;

/// Each block's hash and the coin in circulation after it, by number, from the audit's first.
pub type Heights = BTreeMap<u64, (BlockHash, U256)>;

/// Where an audit leaves its point for the next.
pub struct Resume {
    pub path: PathBuf,
    /// Whether to ignore the point that is there.
    pub from_genesis: bool,
}

/// Fails if the records cannot be read. A broken promise is a finding in the report.
pub async fn audit(
    client: Client,
    resume: Resume,
    progress: impl FnMut(u64, u64),
) -> anyhow::Result<Report> {
    let genesis: Genesis = files::read_genesis(&client.cluster.genesis)?;
    let (cluster, records) = (client.cluster.clone(), Records::new(client)?);
    let (mut report, numbers_base) = (Report::default(), records.numbers_base().await?);
    // All drills have one generation, so a point could not tell them apart, and it would replace the
    // real chain's if they share a folder.
    let is_drill = records.is_drill().await?;
    let saved = if resume.from_genesis { None } else { point::read(&resume.path, &genesis)? };
    let (saved, earlier) = saved.unzip();
    let saved = still_standing(saved, (numbers_base, is_drill), &records, &mut report).await?;
    let earlier = earlier.as_ref().filter(|_| saved.is_some());
    let (Summary { counts, carried, mut statements, mut served, .. }, first) = match saved {
        Some(saved) => saved,
        None => at_genesis(&genesis, cluster.genesis.parent().unwrap_or(Path::new("")))?,
    };
    (report.resumed_at, report.blocks) = (first.header.number, first.header.number);
    (report.head, report.counts, report.parked) =
        (first.hash(), counts, first.queued().count() as u64);

    // The rpc nodes are asked first, so none that is right can be ahead of Harrowgate's answer.
    let asks = cluster.rpc.iter().map(|url| records.reported_head(url));
    let reported = futures::future::join_all(asks).await;
    let books = records.books().await?;

    let (mut blocks, head) = (Blocks::new(carried, first), books.head);
    let heights = replay_to(head, &mut blocks, &records, &mut report, progress).await?;
    report.complete = report.blocks == head;
    if !report.complete {
        report.unchecked.push(format!("blocks after {}, and the statements", report.blocks));
        return Ok(report);
    }
    for (url, reported) in cluster.rpc.iter().zip(reported) {
        let checked = served.entry(url.clone()).or_insert(report.resumed_at);
        let node = (url.as_str(), reported, checked);
        finality::check(node, (&genesis, &heights), &records, &mut report).await?;
    }
    served.retain(|_, checked| *checked < head);
    if report.resumed_at == 0 {
        report.unreadable.extend(records.lost_segment().await?);
    }
    let in_banks: U256 = statements.values().map(|statement| statement.cash).sum();
    let opening = in_banks + heights[&report.resumed_at].1;
    let movements =
        check_statements(&mut statements, &books, &blocks, &records, &mut report).await?;
    movements.finish(opening, &books, &heights, &mut report);
    let mut ids = Vec::from_iter(blocks.legs.keys().copied().map(shorten));
    ids.sort_unstable();
    let mut last = None;
    point::merge_ids(earlier, &ids, |id| {
        if last.replace(id) == Some(id) {
            report.find(
                Check::Settlements,
                format!("leg {id}… had settled before this audit's first block"),
            );
        }
        Ok(())
    })?;

    if report.is_clean() && report.unreadable.is_empty() && !is_drill {
        let ((carried, head), counts) = (blocks.finish(), report.counts);
        let summary =
            Summary { genesis: genesis.hash, numbers_base, counts, carried, statements, served };
        if let Err(error) = point::write(&resume.path, (&summary, &head), (earlier, &ids)) {
            let path = resume.path.display();
            anstream::eprintln!(
                "warning: the next audit cannot go on from this one: {path}: {error:#}"
            );
        }
    }
    Ok(report)
}

fn at_genesis(genesis: &Genesis, folder: &Path) -> anyhow::Result<Point> {
    let opening = |(bank, cash): (&String, &U256)| (bank.clone(), Statement::new(bank, *cash));
    let summary = Summary {
        genesis: genesis.hash,
        numbers_base: 0,
        counts: Counts::default(),
        carried: Carried::at_genesis(genesis),
        statements: genesis.banks.iter().map(opening).collect(),
        served: BTreeMap::new(),
    };
    Ok((summary, Arc::new(load_genesis(genesis, folder)?)))
}

/// The saved point, unless history has been undone behind it. Only a restore or a forced recovery
/// may do that, and both make the updates' numbers jump. Release 0.1.0's restore does not, but the
/// chain then leaves protocol version 1 a second time, after the point's block was made.
async fn still_standing(
    saved: Option<Point>,
    (numbers_base, is_drill): (u64, bool),
    records: &Records,
    report: &mut Report,
) -> anyhow::Result<Option<Point>> {
    let Some((summary, block)) = &saved else { return Ok(None) };
    let (number, hash) = (block.header.number, block.hash());
    if number > 0 && records.hash(number).await? != Some(hash) {
        let went_back =
            numbers_base == 0 && records.had_version_1_at(block.header.timestamp).await?;
        if summary.numbers_base == numbers_base && !went_back && !is_drill {
            report.find(
                Check::Chain,
                format!("block {number} was {hash} at the last audit, and is not now"),
            );
        }
        return Ok(None);
    }
    for (bank, statement) in &summary.statements {
        if records.is_undone(bank, statement.seq).await? {
            return Ok(None);
        }
    }
    Ok(saved)
}

/// Replays as far as it can.
async fn replay_to(
    head: u64,
    blocks: &mut Blocks,
    records: &Records,
    report: &mut Report,
    mut progress: impl FnMut(u64, u64),
) -> anyhow::Result<Heights> {
    let first = blocks.head.header.number;
    let mut heights = Heights::from([(first, (blocks.head.hash(), blocks.circulation()))]);
    let log_end = records.log_end().await?;
    let mut replay = Replay::new(&records.net, blocks.head.clone());
    let commits = stream::iter(first + 1..=head).map(|number| records.commit(number));
    let mut commits = pin!(commits.buffered(FETCH_AHEAD));
    while let Some(commit) = commits.try_next().await? {
        let (number, parent) = (blocks.head.header.number + 1, blocks.head.hash());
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
        heights.insert(number, (blocks.head.hash(), blocks.circulation()));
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
    let next = replay.next_unless_silent(TIMEOUT).await;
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

/// Reads every statement up to the moment of `books`. The next audit goes on from there.
async fn check_statements(
    statements: &mut BTreeMap<String, Statement>,
    books: &Books,
    blocks: &Blocks,
    records: &Records,
    report: &mut Report,
) -> anyhow::Result<Movements> {
    let (mut settlements, mut movements) = (Settlements::new(&blocks.legs), Movements::default());
    for Balance { bank, last, free, allocated } in &books.banks {
        let admitted = || Statement::new(bank, U256::ZERO);
        let statement = statements.entry(bank.clone()).or_insert_with(admitted);
        let mut pages = pin!(records.statement(bank, statement.seq.to(), last.to()).await?);
        while let Some(page) = pages.try_next().await? {
            for update in page.updates.iter().filter(|update| update.seq <= *last) {
                statement.read(update, &mut settlements, report);
                movements.record(bank, update, report);
            }
        }
        if statement.seq < *last {
            report.find(Check::Cash, format!("{bank}'s updates stop before number {last}"));
        } else if statement.cash != free.saturating_add(*allocated) {
            report.find(Check::Cash, format!("{bank}'s balance is not what its updates leave it"));
        }
        report.updates += statement.rows;
    }
    if statements.len() != books.banks.len() {
        report.find(Check::Cash, "Harrowgate does not list every bank once".into());
    }
    settlements.finish(report);
    Ok(movements)
}
