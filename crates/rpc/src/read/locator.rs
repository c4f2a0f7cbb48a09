//! Answers that depend on what other nodes have accepted. Each asks the log's leader, waits for this
//! node to apply the log that far, and only then looks.

use std::sync::Arc;

use alloy_primitives::Address;
use futures::future::join_all;
use kestrel_chain::AccountView;
use kestrel_net::{
    Group,
    batcher::{Batcher, Full, Shape},
};
use kestrel_protocol::{Position, TxHash, log::Locate};

use crate::{
    error::{Error, Result},
    limits::{CATCH_UP_TIME, LOOKUP_TIME, QUEUED_LOOKUPS},
    read::lookup::FoundTx,
    shared::Shared,
    status::Status,
};

/// Two slots bound what a flood of queries at one node can cost the log's leader.
const LOOKUPS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: 4_096, slots: 2 };
/// Small batches, because the driver reads them.
const PENDING_READS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: 256, slots: 1 };

const CROWDED: Error = Error::Busy("too many queries are waiting at this node");
pub const BEHIND: Error = Error::Busy("this node is behind the log");

/// What the log's leader said about a hash.
#[derive(Clone, Copy)]
pub struct Place {
    pub position: Option<Position>,
    /// Everything accepted before the question lies before this.
    pub end: Position,
}

pub struct Locator {
    shared: Arc<Shared>,
    lookups: Batcher<Option<TxHash>, Option<Place>>,
    pending_reads: Batcher<(Address, Position), Option<AccountView>>,
}

impl Locator {
    pub fn spawn(shared: Arc<Shared>, log: Group) -> Self {
        let node = shared.clone();
        let lookups =
            Batcher::spawn(LOOKUPS, move |hashes| locate_all(node.clone(), log.clone(), hashes));
        let node = shared.clone();
        let pending_reads =
            Batcher::spawn(PENDING_READS, move |reads| read_all(node.clone(), reads));
        Self { shared, lookups, pending_reads }
    }

    /// With no hash, this only finds the log's end.
    pub async fn locate(&self, hash: Option<TxHash>) -> Result<Place> {
        // The batch has its own limit; this one also covers the wait in the queue.
        match tokio::time::timeout(LOOKUP_TIME, self.lookups.submit(hash)).await {
            Ok(Ok(Some(place))) => Ok(place),
            Ok(Err(Full)) => Err(CROWDED),
            _ => Err(Error::Unavailable("cannot tell: the log cannot be reached".into())),
        }
    }

    pub async fn reach(&self, end: Position) -> Result<()> {
        match self.shared.progress.reach(end, CATCH_UP_TIME).await {
            true => Ok(()),
            false => Err(BEHIND),
        }
    }

    /// Waits until the pending block holds everything that any node has accepted so far, and says
    /// where that ends.
    pub async fn catch_up(&self) -> Result<Position> {
        let end = self.locate(None).await?.end;
        self.reach(end).await.map(|()| end)
    }

    /// An account after every record before `end`, and perhaps after later ones.
    pub async fn pending_account(&self, address: Address, end: Position) -> Result<AccountView> {
        self.reach(end).await?;
        self.pending_reads.submit((address, end)).await.map_err(|Full| CROWDED)?.ok_or(BEHIND)
    }

    /// `None` only if the log has never accepted the hash.
    pub async fn status(&self, hash: TxHash) -> Result<Option<Status>> {
        let status = match self.shared.local_status(hash)? {
            Some(status) => status,
            // Boxed, so that the usual poll, which memory answers, allocates a small future.
            None => match Box::pin(self.locate(Some(hash))).await?.position {
                Some(position) => Box::pin(self.status_at(hash, position)).await?,
                None => return Ok(None),
            },
        };
        Ok(Some(status.reported(self.shared.harrowgate_reachable())))
    }

    /// [`Self::status`] for each hash. Those in memory share one look at the head.
    pub async fn statuses(&self, hashes: &[TxHash]) -> Vec<Result<Option<Status>>> {
        let (head, reachable) = (self.shared.head_number(), self.shared.harrowgate_reachable());
        let in_memory = |hash: &TxHash| {
            let status = self.shared.open.read(*hash, |open| open.status(head));
            Ok(status.map(|status| status.reported(reachable)))
        };
        let mut statuses: Vec<_> = hashes.iter().map(in_memory).collect();
        let rest = statuses.iter_mut().zip(hashes).filter(|(found, _)| matches!(found, Ok(None)));
        let rest = rest.map(|(found, hash)| async move { *found = self.status(*hash).await });
        join_all(rest.collect::<Vec<_>>()).await;
        statuses
    }

    /// The status of a transaction that the log has at `position`.
    pub async fn status_at(&self, hash: TxHash, position: Position) -> Result<Status> {
        // An open transaction has a status before it runs, and one late answer holds up its batch.
        let (progress, end) = (&self.shared.progress, position.next());
        let has_reached = match position >= progress.heartbeat().end {
            true => progress.read_to(end, CATCH_UP_TIME).await,
            false => progress.reach(end, CATCH_UP_TIME).await,
        };
        if let Some(status) = self.shared.local_status(hash)? {
            return Ok(status);
        }
        if position >= self.shared.progress.heartbeat().end {
            return Ok(Status::Accepted);
        }
        let why = if has_reached { "is still fetching old blocks" } else { "is behind" };
        Err(Error::Unavailable(format!("cannot tell: this node {why}; ask another")))
    }

    /// Finds a transaction for the `eth_` methods, which answer `null` rather than fail while this
    /// node is behind. They fail only if it may be in an old block that this node lacks.
    pub async fn find_tx(&self, hash: TxHash, even_if_open: bool) -> Result<Option<FoundTx<'_>>> {
        let view = self.shared.view();
        let gap = self.shared.history_gap();
        let found = self.shared.find_tx(hash)?;
        if found.is_some() || (gap.is_ok() && !even_if_open) {
            return Ok(found);
        }
        match self.locate(Some(hash)).await.map(|place| place.position) {
            Ok(None) => Ok(None),
            Ok(Some(position)) if position >= view.head().block.manifest.end => {
                let _behind = self.reach(position.next()).await;
                self.shared.find_tx(hash)
            }
            _ => gap.map(|()| None),
        }
    }
}

async fn read_all(
    shared: Arc<Shared>,
    reads: Vec<(Address, Position)>,
) -> Vec<Option<AccountView>> {
    let (addresses, ends): (Vec<_>, Vec<_>) = reads.into_iter().unzip();
    let end = ends.iter().copied().max().unwrap_or_default();
    match shared.pending.accounts(addresses, end).await {
        Some(accounts) => accounts.into_iter().map(Some).collect(),
        None => vec![None; ends.len()],
    }
}

async fn locate_all(
    shared: Arc<Shared>,
    log: Group,
    hashes: Vec<Option<TxHash>>,
) -> Vec<Option<Place>> {
    let request = Locate(hashes.iter().flatten().copied().collect());
    let located = log.call(&request, LOOKUP_TIME).await;
    let Some(located) = located.ok().filter(|reply| reply.positions.len() == request.0.len())
    else {
        return vec![None; hashes.len()];
    };
    shared.progress.heard_log(located.end, std::time::Instant::now());
    let mut positions = located.positions.into_iter();
    let place = |hash: &Option<TxHash>| {
        Some(Place { position: hash.and_then(|_| positions.next().flatten()), end: located.end })
    };
    hashes.iter().map(place).collect()
}
