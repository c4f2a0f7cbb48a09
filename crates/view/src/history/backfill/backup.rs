//! The results of a backup's blocks, and their way to the rpc nodes of the chain that is restored from it.
//!
//! A backup's state is of its last block, so without the archive no earlier block can be derived. A
//! restore copies the results to the log's replica, which serves them as an rpc node would.
//!
//! The file has [`MAGIC`], the backup's ID, each [`Page`] after its place and length, and a digest.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read, Write},
    ops::{Range, RangeInclusive},
    os::unix::fs::FileExt,
    path::Path,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use alloy_primitives::{B128, B256};
use anyhow::{Context, ensure};
use bytes::{Buf, BufMut};
use futures::{Stream, StreamExt, future::join_all, stream};
use kestrel_follower::{commits_through, state_backup};
use kestrel_net::{CallError, Net, blocking};
use kestrel_node::Node;
use kestrel_protocol::{Params, Position, Proposal, Role, call, result::BlockResult};
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use super::{FETCH_TIME, FetchBlock, PAGE_BYTES, Page, SPAN, fetch_from_any, take_from};
use crate::read::blocks::Blocks;

/// With the format's version.
const MAGIC: [u8; 8] = *b"KRES\x01\0\0\0";
const HEADER_BYTES: usize = MAGIC.len() + B128::len_bytes();
/// In the data folder of the log's restored replica.
const FILE: &str = "restored-receipts";
const COMMITS_TIME: Duration = Duration::from_secs(60);
/// Each lasts about 5 s, and an rpc node may lag the head.
const FETCH_ATTEMPTS: usize = 4;
const ASK_INTERVAL: Duration = Duration::from_secs(5);

/// Writes the results of the blocks up to `head` that end after `log_start`, the newest first. It stops
/// at one that no rpc node gives, and returns its number.
pub async fn back_up(
    (net, params): (&Net, &Params),
    id: B128,
    (log_start, head): (Position, u64),
    path: &Path,
) -> anyhow::Result<Option<u64>> {
    let (mut file, mut turn) = (File::create(path)?, 0);
    file.write_all(&[&MAGIC[..], id.as_slice()].concat())?;
    let (mut commits, mut lacking) = (pin!(commits_down(net, params, head)), head);
    while let Some(commit) = commits.next().await {
        if commit.manifest.end() <= log_start {
            lacking = 0;
            break;
        }
        let mut fetched = None;
        for _ in 0..FETCH_ATTEMPTS {
            if fetched.is_none() {
                fetched = fetch_from_any(net, &params.limits, &commit, &mut turn).await;
            }
        }
        let Some((summary, outcomes)) = fetched else { break };
        let (header, payout) = (summary.header, summary.payout);
        write_pages(BlockResult { header, payout, outcomes, state_diff: None }, &mut file)?;
        lacking -= 1;
    }
    state_backup::append_digest(file, path)?;
    Ok(Some(lacking).filter(|number| *number > 0))
}

fn write_pages(mut block: BlockResult, file: &mut File) -> anyhow::Result<()> {
    let (mut rest, mut first) = (std::mem::take(&mut block.outcomes).into_iter(), 0);
    loop {
        let (mut result, mut bytes) = (block.clone(), 0);
        while bytes < PAGE_BYTES
            && let Some(outcome) = rest.next()
        {
            bytes += serialized_size(&outcome)?;
            result.outcomes.push(outcome);
        }
        let page = Page { result, is_last: rest.len() == 0 };
        let (mut place, encoded) = (Vec::new(), postcard::to_stdvec(&page)?);
        place.put_u64(block.header.number);
        place.put_u32(first);
        place.put_u32(encoded.len().try_into()?);
        file.write_all(&[place, encoded].concat())?;
        if page.is_last {
            return Ok(());
        }
        first += page.result.outcomes.len() as u32;
    }
}

/// The commits from block `last` back, as far as Harrowgate gives them and they vouch for a result.
fn commits_down(net: &Net, params: &Params, last: u64) -> impl Stream<Item = Proposal> {
    let earlier = move |last: u64| async move {
        let count = Some(SPAN.min(last)).filter(|count| *count > 0)?;
        let commits = commits_through(net, params, last + 1 - count).take(count as usize);
        let commits = timeout(COMMITS_TIME, commits.collect::<Vec<_>>()).await.ok()?;
        Some((stream::iter(commits.into_iter().rev()), last - count))
    };
    let commits = stream::unfold(last, earlier).flatten();
    commits.take_while(|commit| std::future::ready(commit.manifest.v2().is_some()))
}

/// The ID of the backup that the file is of, if it is whole.
pub fn check(path: &Path) -> anyhow::Result<B128> {
    state_backup::check_digest(path)?;
    let mut header = [0; HEADER_BYTES];
    File::open(path)?.read_exact(&mut header)?;
    ensure!(header.starts_with(&MAGIC), "it has an unknown format");
    Ok(B128::from_slice(&header[MAGIC.len()..]))
}

/// Gives the log's replica in `data_dir` these results to serve.
pub fn install(path: &Path, data_dir: &Path) -> io::Result<()> {
    state_backup::copy_into(path, data_dir, FILE)
}

/// Asks which blocks a replica of the log has the results of.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListRestored;
call!(ListRestored => Option<RangeInclusive<u64>>, "/log/ListRestoredBlocks", &[Role::Rpc]);

struct Pages {
    file: File,
    /// Where each lies, by its block and its first outcome.
    places: BTreeMap<(u64, u32), Range<u64>>,
}

impl Pages {
    fn open(path: &Path) -> io::Result<Option<Arc<Self>>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let end = file.metadata()?.len().saturating_sub(B256::len_bytes() as u64);
        let (mut places, mut at, mut place) = (BTreeMap::new(), HEADER_BYTES as u64, [0; 16]);
        while at < end {
            file.read_exact_at(&mut place, at)?;
            let (mut fields, start) = (&place[..], at + place.len() as u64);
            let key = (fields.get_u64(), fields.get_u32());
            at = end.min(start + u64::from(fields.get_u32())).max(start);
            places.insert(key, start..at);
        }
        Ok(Some(Arc::new(Self { file, places })))
    }

    fn numbers(&self) -> Option<RangeInclusive<u64>> {
        Some(self.places.keys().next()?.0..=self.places.keys().next_back()?.0)
    }

    fn read(&self, FetchBlock { number, first }: FetchBlock) -> anyhow::Result<Page> {
        let place = self.places.get(&(number, first)).context("it has no such page")?;
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut bytes, place.start)?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}

/// Serves the results that a restore has left with this replica of the log, if any.
pub fn serve(node: &Node) {
    let unavailable = |error: anyhow::Error| CallError::Unavailable(format!("{FILE}: {error}"));
    let (path, opened) = (node.data_dir.join(FILE), Arc::new(OnceCell::new()));
    let pages = move || {
        let (path, opened) = (path.clone(), opened.clone());
        async move {
            let pages = opened.get_or_try_init(|| blocking(move || Pages::open(&path))).await;
            pages.cloned().map_err(|error| unavailable(error.into()))
        }
    };
    let listed = pages.clone();
    node.net.handle(move |_, ListRestored| {
        let pages = listed();
        async move { Ok(pages.await?.and_then(|it| it.numbers())) }
    });
    node.net.handle(move |_, wanted: FetchBlock| {
        let pages = pages();
        async move {
            let pages = pages.await?;
            blocking(move || pages.context("there is none")?.read(wanted))
                .await
                .map_err(unavailable)
        }
    });
}

/// Takes the blocks of a backup that the history lacks. Returns once it has them, or has no gap.
pub(super) async fn take(node: &Node, blocks: &Blocks) {
    while node.data.generation() > 0 && blocks.history_gap().is_err() {
        let topology = node.net.topology();
        let names = Vec::from_iter(topology.of_role(Role::Log).map(|it| it.name.clone()));
        let takes = Vec::from_iter(names.iter().map(|name| take_through(node, blocks, name)));
        if join_all(takes).await.contains(&Some(())) {
            return;
        }
        sleep(ASK_INTERVAL).await;
    }
}

/// `None` unless this replica has blocks, and the history now has them all.
async fn take_through(node: &Node, blocks: &Blocks, replica: &str) -> Option<()> {
    let (net, params) = (&node.net, &node.genesis.params);
    let (first, last) = net.peer(replica).call(&ListRestored, FETCH_TIME).await.ok()??.into_inner();
    let mut wanted = first..=last.min(blocks.started_from);
    let Some(last) = wanted.rfind(|it| !blocks.history.contains(*it)) else { return Some(()) };
    let mut commits = pin!(commits_down(net, params, last));
    for number in (first..=last).rev() {
        let commit = commits.next().await?;
        if !blocks.history.contains(number) {
            let (summary, outcomes) =
                take_from(net, replica, &blocks.params().limits, &commit).await?;
            let history = blocks.history.clone();
            blocking(move || history.put(&summary, outcomes.into_iter())).await.ok()?;
        }
    }
    Some(())
}
