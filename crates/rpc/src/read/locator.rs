//! Answers that depend on what other nodes have accepted. Each asks the log's leader where the log
//! ends, waits for this node to get that far, and only then looks.

use std::{sync::Arc, time::Instant};

use alloy_primitives::Address;
use futures::future::{BoxFuture, join_all, pending};
use kestrel_admission::Budget;
use kestrel_chain::StateView;
use kestrel_net::{
    Group, HEARTBEAT_INTERVAL,
    batcher::{Batcher, Full, Shape},
};
use kestrel_protocol::{
    Call, Position, TxHash,
    log::{GetLogEnd, SettleLog},
};
use tokio::time::{sleep, timeout};

use crate::{
    error::{Error, Result},
    follow::progress::within,
    limits::{
        CALLS, CATCH_UP_TIME, LONGEST_LOOKUP_TIME, LOOKUP_TIME, MISSING_NONCE_TIME, QUEUED_LOOKUPS,
        SEND_TIME,
    },
    read::{
        first::First,
        lookup::FoundTx,
        open::OpenTx,
        pending::{PendingAccount, Unrun},
        reach::Read,
    },
    shared::Shared,
    status::Status,
};

/// One call answers all who waited for it, so a flood of reads costs the log's leader nothing more.
const LOG_ENDS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 2 };
/// So that a rejection waits for one commit of a slow log, and not for a slot too.
const EXTRA_SETTLINGS: usize = 128;
/// Small batches, because the driver reads them.
const PENDING_READS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: 256, slots: 1 };
/// One look at the queue answers all who waited for it.
const DEFERRALS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 1 };

/// The lookups with which subscriptions begin. With all of [`CALLS`] they fit in the queues.
const FIRST_STATUSES: kestrel_admission::Shape = kestrel_admission::Shape {
    name: "first_statuses",
    capacity: 8_192,
    client_share: 4_096,
    ..CALLS
};

/// The hashes of a batch that one worker looks for in the history.
const SEARCHED_TOGETHER: usize = 64;

const CROWDED: Error = Error::Busy("too many queries are waiting at this node");
pub const BEHIND: Error = Error::Busy("this node is behind the log");

/// Where a status goes, and whose it is.
type Query<'a> = (&'a mut Result<Option<Status>>, &'a TxHash);

type LogEnds = Batcher<(), Option<Position>>;

pub struct Locator {
    shared: Arc<Shared>,
    log_ends: LogEnds,
    /// These wait for the log's disks, so they have slots of their own.
    settled_ends: LogEnds,
    pending_reads: Batcher<(Address, Position), Option<PendingAccount>>,
    unrun_reads: Batcher<(Address, Position), Option<Arc<Unrun>>>,
    /// For each end, whether a transaction before it is deferred.
    deferrals: Batcher<Position, Option<bool>>,
    first_statuses: Budget,
}

impl Locator {
    pub fn spawn(shared: Arc<Shared>, log: Group) -> Self {
        let log_ends = Batcher::spawn(LOG_ENDS, end_asker(shared.clone(), log.clone(), GetLogEnd));
        let settling = end_asker(shared.clone(), log, SettleLog);
        let settled_ends = Batcher::spawn_overtaking(LOG_ENDS, EXTRA_SETTLINGS, settling);
        let node = shared.clone();
        let pending_reads =
            Batcher::spawn(PENDING_READS, move |reads| read_all(node.clone(), reads));
        let node = shared.clone();
        let unrun_reads =
            Batcher::spawn(PENDING_READS, move |reads| find_unrun(node.clone(), reads));
        let node = shared.clone();
        let deferrals = Batcher::spawn(DEFERRALS, move |ends| find_deferred(node.clone(), ends));
        Self {
            shared,
            log_ends,
            settled_ends,
            pending_reads,
            unrun_reads,
            deferrals,
            first_statuses: Budget::new(FIRST_STATUSES),
        }
    }

    /// Everything that any node has accepted so far lies before this.
    pub async fn log_end(&self) -> Result<Position> {
        self.end_from(&self.log_ends).await
    }

    async fn end_from(&self, ends: &LogEnds) -> Result<Position> {
        // The batch has its own limit; this one also covers the wait in the queue.
        match unless_log_is_away(&self.shared, ends.submit(())).await {
            Some(Ok(Some(end))) => Ok(end),
            Some(Err(Full)) => Err(CROWDED),
            _ => Err(Error::Unavailable("cannot tell: the log cannot be reached".into())),
        }
    }

    /// Waits until this node has read everything accepted so far, and says where that ends.
    pub async fn read_log(&self) -> Result<Position> {
        self.read_to(self.log_end().await?).await
    }

    /// As [`Self::read_log`], and it also takes in each send that was in doubt and can yet be accepted.
    pub async fn read_settled_log(&self) -> Result<Position> {
        // The log gets as long as for an append, so that the wallet is answered before it gives up.
        let end = timeout(SEND_TIME, self.end_from(&self.settled_ends)).await;
        let slow = |_| Error::Unavailable("cannot tell: the log is slow to commit".into());
        self.read_to(end.map_err(slow)??).await
    }

    async fn read_to(&self, end: Position) -> Result<Position> {
        match self.shared.progress.read_to(end, CATCH_UP_TIME).await {
            true => Ok(end),
            false => {
                Err(Error::Unavailable("cannot tell: this node is behind; ask another".into()))
            }
        }
    }

    pub async fn reach(&self, end: Position) -> Result<()> {
        match self.shared.progress.reach(end, CATCH_UP_TIME).await {
            true => Ok(()),
            false => Err(BEHIND),
        }
    }

    /// Waits until everything accepted so far has been executed, or waits for the hold list. Says
    /// where that ends.
    pub async fn catch_up(&self) -> Result<Position> {
        let end = self.log_end().await?;
        self.reach(end).await.map(|()| end)
    }

    /// An account after every record before `end`, and perhaps after later ones.
    pub async fn pending_account(&self, address: Address, end: Position) -> Result<PendingAccount> {
        self.reach(end).await?;
        self.pending_reads.submit((address, end)).await.map_err(|Full| CROWDED)?.ok_or(BEHIND)
    }

    /// What has yet to run of a sender, after every record before `end`.
    pub async fn unrun(&self, sender: Address, end: Position) -> Result<Arc<Unrun>> {
        self.unrun_reads.submit((sender, end)).await.map_err(|Full| CROWDED)?.ok_or(BEHIND)
    }

    /// Whether any transaction before `end` is deferred.
    pub async fn has_deferred(&self, end: Position) -> Result<bool> {
        self.deferrals.submit(end).await.map_err(|Full| CROWDED)?.ok_or(BEHIND)
    }

    /// `None` only if the log has never accepted the hash.
    pub async fn status(&self, hash: TxHash) -> Result<Option<Status>> {
        let look = move |shared: &Shared| look_up(shared, hash);
        let found = match look(&self.shared) {
            Ok(Some(found)) => Some(found),
            // Boxed, so that the usual poll, which memory answers, allocates a small future.
            _ => Box::pin(self.look_everywhere(look)).await?,
        };
        let Some((status, first)) = found else { return Ok(None) };
        let status = match (status.reported(self.shared.harrowgate_reachable()), &first) {
            (Status::Accepted, First::Open(open)) if self.may_be_queued(open) => {
                Box::pin(self.accepted_status(open)).await
            }
            (status, _) => status,
        };
        Ok(Some(status))
    }

    /// The log comes first, since a transaction that is only just on its way should cost no search.
    async fn look_everywhere<T: Send + 'static>(
        &self,
        look: impl Read<Option<T>> + Copy,
    ) -> Result<Option<T>> {
        if !self.shared.progress.log_reachable(Instant::now())
            && let Ok(Some(found)) = self.shared.read(look).await
        {
            return Ok(Some(found));
        }
        let read = self.read_log().await;
        self.shared.read(look).await?.map_or(read.map(|_| None), |found| Ok(Some(found)))
    }

    /// [`Self::status`] for each hash. Those that memory answers share one look at the head.
    pub async fn statuses(&self, hashes: &[TxHash]) -> Vec<Result<Option<Status>>> {
        let (head, reachable) = (self.shared.head_number(), self.shared.harrowgate_reachable());
        let at_once = |open: &OpenTx| {
            let status = open.status(head).reported(reachable);
            let is_whole = status != Status::Accepted || !self.may_be_queued(open);
            (open.is_first(head) && is_whole).then_some(status)
        };
        let in_memory = |hash: &TxHash| Ok(self.shared.open.read(*hash, at_once).flatten());
        let mut statuses: Vec<_> = hashes.iter().map(in_memory).collect();
        // Senders cost much less to recover together.
        let unanswered = statuses.iter().zip(hashes).filter(|(found, _)| matches!(found, Ok(None)));
        self.shared.authenticate(unanswered.map(|(_, hash)| *hash));
        for (found, hash) in
            statuses.iter_mut().zip(hashes).filter(|(it, _)| matches!(it, Ok(None)))
        {
            *found = in_memory(hash);
        }
        let rest = statuses.iter_mut().zip(hashes).filter(|(found, _)| matches!(found, Ok(None)));
        let mut rest = Vec::from_iter(rest);
        if rest.len() > SEARCHED_TOGETHER {
            rest = Box::pin(self.search_together(rest)).await;
        }
        let alone =
            rest.into_iter().map(|(found, hash)| async move { *found = self.status(*hash).await });
        join_all(alone.collect::<Vec<_>>()).await;
        statuses
    }

    /// [`Self::statuses`] for a subscription, which has no call's turn and so waits for one.
    pub async fn first_statuses(&self, hashes: &[TxHash]) -> Vec<Result<Option<Status>>> {
        let _turn = self.first_statuses.take_patiently(hashes.len()).await;
        self.statuses(hashes).await
    }

    /// Answers the queries about transactions that have ended or were never accepted, as far as this
    /// node's disk can, and returns the others. A turn on a worker costs more than such a search.
    async fn search_together<'a>(&self, queries: Vec<Query<'a>>) -> Vec<Query<'a>> {
        let is_reachable = self.shared.progress.log_reachable(Instant::now());
        if !is_reachable || self.read_log().await.is_err() {
            return queries;
        }
        let search = async |some: &[Query<'a>]| {
            let (shared, hashes) =
                (self.shared.clone(), Vec::from_iter(some.iter().map(|it| *it.1)));
            let ended = move |hash| match look_up(&shared, hash) {
                Ok(None) => Some(None),
                Ok(Some((status, First::Stored(_)))) => Some(Some(status)),
                Ok(Some((_, First::Open(_)))) | Err(_) => None,
            };
            let found =
                self.shared.workers.run(|| Ok(Vec::from_iter(hashes.into_iter().map(ended))));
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
            || (tx.position >= self.shared.progress.executed()
                && tx.nonce > self.shared.view().tip().block.account(tx.sender).nonce)
    }

    /// Names what an accepted transaction waits for, if this node can tell in time.
    async fn accepted_status(&self, OpenTx { tx, .. }: &OpenTx) -> Status {
        let reading = self.pending_account(tx.sender, tx.position.next());
        let pending = timeout(MISSING_NONCE_TIME, reading).await;
        // Executing it may have changed its status meanwhile.
        let head_number = self.shared.head_number();
        match (self.shared.open.read(tx.hash, |open| open.status(head_number)), pending) {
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
    /// that this node cannot read or, where an open one counts, in the log that it has yet to read.
    pub async fn find_tx<T: Send + 'static>(
        &self,
        hash: TxHash,
        even_if_open: bool,
        render: fn(FoundTx) -> Result<T>,
    ) -> Result<Option<T>> {
        let look = move |shared: &Shared| {
            let gap = shared.history_gap();
            shared.find_tx(hash)?.map_or(gap.map(|()| None), |found| render(found).map(Some))
        };
        match self.shared.read(look).await {
            Ok(found) if found.is_some() || !even_if_open => Ok(found),
            unfound => {
                let read = Box::pin(self.read_log()).await;
                let unfound = unfound.and_then(|none| read.map(|_| none));
                look(&self.shared).ok().flatten().map_or(unfound, |found| Ok(Some(found)))
            }
        }
    }
}

fn look_up(shared: &Shared, hash: TxHash) -> Result<Option<(Status, First)>> {
    let (head_number, gap) = (shared.head_number(), shared.history_gap());
    let Some(first) = shared.first(hash)? else { return gap.map(|()| None) };
    Ok(Some((shared.status_of(&first, head_number)?, first)))
}

async fn read_all(
    shared: Arc<Shared>,
    reads: Vec<(Address, Position)>,
) -> Vec<Option<PendingAccount>> {
    let (addresses, ends): (Vec<_>, Vec<_>) = reads.into_iter().unzip();
    let end = ends.iter().copied().max().unwrap_or_default();
    match shared.pending.accounts(addresses, end).await {
        Some(accounts) => accounts.into_iter().map(Some).collect(),
        None => vec![None; ends.len()],
    }
}

async fn find_unrun(
    shared: Arc<Shared>,
    reads: Vec<(Address, Position)>,
) -> Vec<Option<Arc<Unrun>>> {
    let (senders, ends): (Vec<_>, Vec<_>) = reads.into_iter().unzip();
    let end = ends.into_iter().max().unwrap_or_default();
    let found = shared.pending.unrun(senders.clone(), end).await.unwrap_or_default();
    senders.iter().map(|sender| found.get(sender).cloned()).collect()
}

async fn find_deferred(shared: Arc<Shared>, ends: Vec<Position>) -> Vec<Option<bool>> {
    let first = shared.pending.first_deferred(ends.iter().copied().max().unwrap_or_default()).await;
    let is_before = |end: Position| Some(first.as_ref().ok()?.is_some_and(|first| first < end));
    ends.into_iter().map(is_before).collect()
}

async fn unless_log_is_away<T>(shared: &Shared, asking: impl Future<Output = T>) -> Option<T> {
    let is_away = async {
        within(LOOKUP_TIME, pending::<()>()).await;
        while shared.progress.log_reachable(Instant::now()) {
            sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        answer = within(LONGEST_LOOKUP_TIME, asking) => answer,
        () = is_away => None,
    }
}

fn end_asker(
    shared: Arc<Shared>,
    log: Group,
    call: impl Call<Reply = Position>,
) -> impl Fn(Vec<()>) -> BoxFuture<'static, Vec<Option<Position>>> {
    move |askers| {
        let (shared, log, call) = (shared.clone(), log.clone(), call.clone());
        Box::pin(async move {
            let asking = unless_log_is_away(&shared, log.call(&call, LONGEST_LOOKUP_TIME));
            let end = asking.await.and_then(Result::ok);
            end.inspect(|end| shared.progress.heard_log(*end, Instant::now()));
            vec![end; askers.len()]
        })
    }
}
