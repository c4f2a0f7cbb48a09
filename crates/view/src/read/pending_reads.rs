//! Gathers many requests' reads of the pending block into a few questions for the driver.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_net::batcher::{Batcher, Full, Shape};
use kestrel_protocol::Position;
use kestrel_rpc_types::{error::Result, limits::QUEUED_LOOKUPS};

use crate::read::{
    barrier::{BEHIND, CROWDED, LogBarrier},
    pending::{Deferrals, Pending, PendingAccount},
};

/// Small batches, because the driver reads them.
const PENDING_READS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: 256, slots: 1 };
/// One look at the queue answers all who waited for it.
const DEFERRALS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 1 };

pub struct PendingReads {
    barrier: Arc<LogBarrier>,
    accounts: Batcher<(Address, Position), Option<PendingAccount>>,
    deferrals: Batcher<Position, Option<Deferrals>>,
}

impl PendingReads {
    pub fn spawn(pending: Arc<Pending>, barrier: Arc<LogBarrier>) -> Self {
        let for_accounts = pending.clone();
        Self {
            barrier,
            accounts: Batcher::spawn(PENDING_READS, move |reads| {
                read_all(for_accounts.clone(), reads)
            }),
            deferrals: Batcher::spawn(DEFERRALS, move |ends| find_deferred(pending.clone(), ends)),
        }
    }

    /// An account after every record before `end`, and perhaps after later ones.
    pub async fn account(&self, address: Address, end: Position) -> Result<PendingAccount> {
        self.barrier.reach(end).await?;
        self.accounts.submit((address, end)).await.map_err(|Full| CROWDED)?.ok_or(BEHIND)
    }

    /// The deferred transactions after every record before `end`, and perhaps after later ones.
    pub async fn deferrals(&self, end: Position) -> Result<Deferrals> {
        self.deferrals.submit(end).await.map_err(|Full| CROWDED)?.ok_or(BEHIND)
    }
}

async fn read_all(
    pending: Arc<Pending>,
    reads: Vec<(Address, Position)>,
) -> Vec<Option<PendingAccount>> {
    let (addresses, ends): (Vec<_>, Vec<_>) = reads.into_iter().unzip();
    let end = ends.iter().copied().max().unwrap_or_default();
    match pending.accounts(addresses, end).await {
        Some(accounts) => accounts.into_iter().map(Some).collect(),
        None => vec![None; ends.len()],
    }
}

async fn find_deferred(pending: Arc<Pending>, ends: Vec<Position>) -> Vec<Option<Deferrals>> {
    vec![pending.deferrals(ends.iter().copied().max().unwrap_or_default()).await.ok(); ends.len()]
}
