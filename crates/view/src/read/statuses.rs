//! Transactions' statuses. Another node may have accepted a transaction that this one has yet to
//! read, so "never accepted" is said only after a [barrier](LogBarrier).

use std::{sync::Arc, time::Instant};

use futures::future::join_all;
use kestrel_admission::{Budget, Request};
use kestrel_chain::StateView;
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    error::Result,
    limits::{CALLS, MISSING_NONCE_TIME},
    status::{Report, Status},
};
use tokio::time::timeout;

use crate::{
    read::{
        authenticator::Authenticator,
        barrier::LogBarrier,
        first::First,
        index::{FoundTx, TxIndex},
        open::OpenTx,
        pending_reads::PendingReads,
        reach::{Read, Source},
    },
    sync::SyncState,
};

/// The lookups with which subscriptions begin. With all of [`CALLS`] they fit in the queues.
const FIRST_STATUSES: kestrel_admission::Shape = kestrel_admission::Shape {
    name: "first_statuses",
    capacity: 8_192,
    client_share: 4_096,
    ..CALLS
};

/// The hashes of a batch that one worker looks for in the history.
const SEARCHED_TOGETHER: usize = 64;

/// Where a status goes, and whose it is.
type Query<'a> = (&'a mut Result<Option<Report>>, &'a TxHash);

pub struct Statuses {
    txs: Arc<TxIndex>,
    sync: Arc<SyncState>,
    barrier: Arc<LogBarrier>,
    pending_reads: Arc<PendingReads>,
    first_statuses: Budget,
    pub authenticator: Authenticator,
}

impl Statuses {
    pub fn new(
        txs: Arc<TxIndex>,
        sync: Arc<SyncState>,
        barrier: Arc<LogBarrier>,
        pending_reads: Arc<PendingReads>,
    ) -> Self {
        let authenticator = Authenticator::spawn(txs.clone());
        Self {
            authenticator,
            txs,
            sync,
            barrier,
            pending_reads,
            first_statuses: Budget::new(FIRST_STATUSES),
        }
    }

    /// `None` only if the log has never accepted the hash.
    pub async fn status(&self, request: &Request, hash: TxHash) -> Result<Option<Report>> {
        let look = move |txs: &TxIndex| look_up(txs, hash);
        let found = match look(&self.txs) {
            Ok(Some(found)) => Some(found),
            // Boxed, so that the usual poll, which memory answers, allocates a small future.
            _ => Box::pin(self.look_everywhere(request, look)).await?,
        };
        let Some((report, first)) = found else { return Ok(None) };
        let report = report.reported(self.sync.harrowgate_reachable());
        let status = match (report.status, &first) {
            (Status::Accepted, First::Open(open)) if self.may_be_queued(open) => {
                Box::pin(self.accepted_status(open)).await
            }
            (status, _) => status,
        };
        let final_by_ms = report.final_by_ms.filter(|_| !status.stage().is_final());
        Ok(Some(Report { status, final_by_ms, ..report }))
    }

    /// The log comes first, since a transaction that is only just on its way should cost no search.
    async fn look_everywhere<T: Send + 'static>(
        &self,
        request: &Request,
        look: impl Read<TxIndex, Option<T>> + Copy,
    ) -> Result<Option<T>> {
        if !self.sync.progress.log_reachable(Instant::now())
            && let Ok(Some(found)) = self.txs.read(request, look).await
        {
            return Ok(Some(found));
        }
        let read = self.barrier.read_log(request).await;
        self.txs.read(request, look).await?.map_or(read.map(|_| None), |found| Ok(Some(found)))
    }

    /// [`Self::status`] for each hash. Those that memory answers share one look at the head.
    pub async fn statuses(
        &self,
        request: &Request,
        hashes: &[TxHash],
    ) -> Vec<Result<Option<Report>>> {
        let (horizon, reachable) = (self.txs.blocks.horizon(), self.sync.harrowgate_reachable());
        let at_once = |open: &OpenTx| {
            open.is_first(horizon.head_number).then_some(())?;
            let report = horizon.report(open).reported(reachable);
            (report.status != Status::Accepted || !self.may_be_queued(open)).then_some(report)
        };
        let in_memory =
            |hashes: &[TxHash]| self.txs.open.read_each(hashes.iter().copied(), at_once);
        let mut statuses = Vec::from_iter(in_memory(hashes).into_iter().map(Ok));
        let unanswered = statuses.iter_mut().zip(hashes).filter(|(it, _)| matches!(it, Ok(None)));
        let (places, unanswered): (Vec<_>, Vec<TxHash>) = unanswered.unzip();
        self.authenticator.check(unanswered.iter().copied()).await;
        places.into_iter().zip(in_memory(&unanswered)).for_each(|(at, found)| *at = Ok(found));
        let rest = statuses.iter_mut().zip(hashes).filter(|(found, _)| matches!(found, Ok(None)));
        let mut rest = Vec::from_iter(rest);
        if rest.len() > SEARCHED_TOGETHER {
            rest = Box::pin(self.search_together(request, rest)).await;
        }
        let alone = rest
            .into_iter()
            .map(|(found, hash)| async move { *found = self.status(request, *hash).await });
        join_all(alone.collect::<Vec<_>>()).await;
        statuses
    }

    /// [`Self::statuses`] for a subscription, which has no call's turn and so waits for one.
    pub async fn first_statuses(
        &self,
        request: &Request,
        hashes: &[TxHash],
    ) -> Vec<Result<Option<Report>>> {
        let _turn = self.first_statuses.take_patiently(request, hashes.len()).await;
        self.statuses(request, hashes).await
    }

    /// Answers the queries about transactions that have ended or were never accepted, as far as this
    /// node's disk can, and returns the others. A turn on a worker costs more than such a search.
    async fn search_together<'a>(
        &self,
        request: &Request,
        queries: Vec<Query<'a>>,
    ) -> Vec<Query<'a>> {
        let is_reachable = self.sync.progress.log_reachable(Instant::now());
        if !is_reachable || self.barrier.read_log(request).await.is_err() {
            return queries;
        }
        let search = async |some: &[Query<'a>]| {
            let (txs, hashes) = (self.txs.clone(), Vec::from_iter(some.iter().map(|it| *it.1)));
            let ended = move |hash| match look_up(&txs, hash) {
                Ok(None) => Some(None),
                Ok(Some((status, First::Stored(_)))) => Some(Some(status)),
                Ok(Some((_, First::Open(_)))) | Err(_) => None,
            };
            let found = self
                .txs
                .blocks
                .workers
                .run(request, || Ok(Vec::from_iter(hashes.into_iter().map(ended))));
            found.await.unwrap_or_else(|_| vec![None; some.len()])
        };
        let found = join_all(queries.chunks(SEARCHED_TOGETHER).map(&search)).await.concat();
        let answer = |(query, found): (Query<'a>, Option<_>)| match found {
            Some(status) => {
                *query.0 = Ok(status);
                None
            }
            None => Some(query),
        };
        queries.into_iter().zip(found).filter_map(answer).collect()
    }

    /// False for nearly every transaction, so that few polls cost the driver anything.
    fn may_be_queued(&self, OpenTx { tx, was_queued, .. }: &OpenTx) -> bool {
        *was_queued
            || (tx.position >= self.sync.progress.executed()
                && tx.nonce > self.txs.blocks.view().tip().block.account(tx.sender).nonce)
    }

    /// Names what an accepted transaction waits for, if this node can tell in time.
    async fn accepted_status(&self, OpenTx { tx, .. }: &OpenTx) -> Status {
        let reading = self.pending_reads.account(tx.sender, tx.position.next());
        let pending = timeout(MISSING_NONCE_TIME, reading).await;
        // Executing it may have changed its status meanwhile.
        let horizon = self.txs.blocks.horizon();
        match (self.txs.open.read(tx.hash, |open| horizon.report(open).status), pending) {
            (Some(Status::Accepted), Ok(Ok(pending))) if pending.account.nonce < tx.nonce => {
                Status::Queued { next_nonce: pending.account.nonce }
            }
            (Some(Status::Accepted), Ok(Ok(pending)))
                if pending.deferred_from.is_some_and(|first| first <= tx.nonce) =>
            {
                Status::Deferred
            }
            (status, _) => status.unwrap_or(Status::Accepted),
        }
    }

    /// Finds a transaction for the `eth_` methods. It fails if the transaction may be in an old block
    /// that this node cannot read, or in the log that it has yet to read.
    pub async fn find_tx<T: Send + 'static>(
        &self,
        request: &Request,
        hash: TxHash,
        render: fn(FoundTx) -> Result<T>,
    ) -> Result<Option<T>> {
        let look = move |txs: &TxIndex| {
            let gap = txs.blocks.gap_for(hash);
            match txs.find_tx(hash)? {
                Some(found) => render(found).map(Some),
                None => gap().map(|()| None),
            }
        };
        self.authenticator.check([hash].into_iter()).await;
        match self.txs.read(request, look).await {
            Ok(found) if found.is_some() => Ok(found),
            unfound => {
                let read = Box::pin(self.barrier.read_log(request)).await;
                let unfound = unfound.and_then(|none| read.map(|_| none));
                look(&self.txs).ok().flatten().map_or(unfound, |found| Ok(Some(found)))
            }
        }
    }
}

fn look_up(txs: &TxIndex, hash: TxHash) -> Result<Option<(Report, First)>> {
    let (horizon, gap) = (txs.blocks.horizon(), txs.blocks.gap_for(hash));
    let Some(first) = txs.first(hash)? else { return gap().map(|()| None) };
    Ok(Some((txs.status_of(&first, &horizon)?, first)))
}
