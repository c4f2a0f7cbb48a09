//! The calls about a lease: loans between replicas, and the operator's confirmations.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{join_all, select_ok},
    stream::FuturesUnordered,
};
use kestrel_archive::{Archive, LeaseLength};
use kestrel_net::{CallError, SetupError, blocking, unix_ms};
use kestrel_node::testing::TestCluster;
use kestrel_protocol::{Role, call};
use kestrel_raft::{Machine, Moment, Voters};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{Keeper, TICK, adopting::HasSeenStore, retry_pause, sides};
use crate::{
    Lineage,
    epochs::{
        lease::{
            Extension, Holder, Side, Words,
            holding::{Left, look},
            owner, report,
            takeover::{self, Claimant, Hindrance},
        },
        store::Store,
        store_id::has_id,
    },
};

pub(super) const ASK_LIMIT: Duration = Duration::from_secs(5);
/// How long an operator's word waits for a store that does not answer.
const STORE_WAIT: Duration = Duration::from_secs(10);

/// Asks a replica of the same history what it has left, and any other to look at the archive.
#[derive(Clone, Serialize, Deserialize)]
struct BorrowLease {
    holder: Holder,
    /// Its cluster's. Earlier releases have none.
    #[serde(default)]
    tokens: Option<Vec<u64>>,
}
call!(BorrowLease => Loan, "/retention/BorrowLease", &[Role::Log, Role::Ledger]);

#[derive(Clone, Serialize, Deserialize)]
struct Loan {
    left: Left,
    /// The borrower may be an old image, from before its group grew.
    voters: Option<Voters>,
    /// The lender's, if it is of the same group.
    #[serde(default)]
    tokens: Vec<u64>,
}

/// Asks a replica which of its two addresses may lead to a store of the chain's. Only an empty place does not.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindStores;
call!(FindStores => Vec<Side>, "/retention/FindStores", &[Role::Operator]);

/// The operator's word that a replica's history is the chain.
#[derive(Clone, Serialize, Deserialize)]
pub enum Confirm {
    /// To be recorded in the archive, from which the group then gets its lease.
    InArchive {
        words: Words,
        /// Some hosts, perhaps these, may still be serving under an extension.
        is_extension_out: bool,
        /// The stores that some replica [may have](FindStores). An empty place is then the wrong one.
        #[serde(default)]
        found: Vec<Side>,
    },
    /// It may serve for a time without the archive.
    For(Extension),
}
call!(Confirm => Result<(), Unconfirmed>, "/retention/Confirm", &[Role::Operator]);

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Unconfirmed {
    #[error("{0}")]
    ArchiveAway(String),
    #[error("the archive or its peers show that it has been replaced")]
    Replaced,
    #[error("by its clock, the extension is over already")]
    Expired,
    #[error(
        "the old hosts may still serve, under an extension or a lease from this or another archive. \
         If they are all powered off, give --old-hosts-off and no --for. If there are none, since \
         this group has not been restored or forced, give only --for"
    )]
    OldHostsMayServe,
    #[error("its group is not running")]
    OutOfTouch,
    #[error(
        "its archive is empty, but other replicas find the chain's, or cannot reach theirs. Mount it, or mend its config"
    )]
    WrongPlace,
}

/// Records the operator's word in `epochs`, for a history that need not have started. Returns false
/// if the old hosts use a store in which it cannot claim.
pub async fn confirm_in(
    epochs: &Archive,
    own: Claimant,
    words: Words,
    elsewhere: &[Side],
) -> Result<bool, Unconfirmed> {
    let stores = sides(epochs);
    let lists = stores.iter().map(|(_, store)| timeout(STORE_WAIT, store.names()));
    let answering = stores.iter().zip(join_all(lists).await).filter(|(_, listed)| listed.is_ok());
    let answering = Vec::from_iter(answering.map(|((side, store), _)| (*side, store)));
    takeover::confirm(answering, own, words, elsewhere).await.map_err(|hindrance| match hindrance {
        Hindrance::Replaced => Unconfirmed::Replaced,
        Hindrance::NothingToWaitOut => Unconfirmed::OldHostsMayServe,
        Hindrance::Empty(side) if elsewhere.contains(&side) => Unconfirmed::WrongPlace,
        Hindrance::Away(_, why) => Unconfirmed::ArchiveAway(why),
        other => Unconfirmed::ArchiveAway(report::explain(&other)),
    })
}

/// Confirms the group of the replica `name`, which a test has started or forced without an epoch.
#[doc(hidden)]
pub async fn confirm_for_test(cluster: &TestCluster, name: &str) {
    let replica = cluster.client("operator", Role::Operator).peer(name);
    let words = Words { old_hosts_off: true, gone: None };
    let mut call = Confirm::InArchive { words, is_extension_out: false, found: Vec::new() };
    loop {
        match replica.call(&call, ASK_LIMIT).await {
            Ok(Ok(())) => return,
            Ok(Err(Unconfirmed::ArchiveAway(_))) => {
                call = Confirm::For(Extension::new(unix_ms(), LeaseLength::LONGEST.0));
            }
            _ => sleep(TICK).await,
        }
    }
}

impl<M: Machine> Keeper<M> {
    /// A replica that cannot read the archive, or has missed an extension, goes by those that can.
    pub(super) async fn keep_borrowing(&self) {
        let (net, mut held) = (&self.node.net, Instant::now());
        loop {
            let is_in_doubt = self.state.lock().doubt().is_some();
            if !is_in_doubt && self.left().lease + 2 * self.interval() > self.length {
                kestrel_net::next_tick(TICK).await;
                held = Instant::now();
                continue;
            }
            sleep(retry_pause(held).max(TICK)).await;
            let tokens = Some(self.tokens.lock().all());
            let (call, asked) = (&BorrowLease { holder: self.holder(), tokens }, Moment::now());
            let (topology, loans) = (net.topology(), FuturesUnordered::new());
            for node in topology.of_role(Role::Log).chain(topology.of_role(Role::Ledger)) {
                if node.name != net.name() {
                    let peer = net.peer(&node.name);
                    loans.push(async move { (&node.name, peer.call(call, ASK_LIMIT).await) });
                }
            }
            // A silent replica must not hold up the next round for much of a short lease.
            let limit = sleep(ASK_LIMIT.min(self.length / 4));
            let mut loans = std::pin::pin!(loans.take_until(limit));
            while let Some((lender, loan)) = loans.next().await {
                let Ok(Loan { left, voters, tokens }) = loan else { continue };
                self.tokens.lock().hear(lender, tokens);
                voters.into_iter().for_each(|voters| self.replica.hear_of(voters));
                self.update(|holding| holding.borrow(asked, left));
            }
        }
    }

    pub(super) fn serve(self: &Arc<Self>) {
        let this = self.clone();
        self.node.net.handle(move |_, call: BorrowLease| this.clone().lend(call));
        let this = self.clone();
        self.node.net.handle(move |_, HasSeenStore(side)| {
            let this = this.clone();
            async move { Ok(this.has_seen_store(side).await) }
        });
        let this = self.clone();
        self.node.net.handle(move |_, call: Confirm| this.clone().confirm(call));
        let this = self.clone();
        self.node.net.handle(move |_, FindStores| this.clone().find_stores());
    }

    async fn find_stores(self: Arc<Self>) -> Result<Vec<Side>, CallError> {
        let find =
            async |(side, store): (Side, Archive)| may_be_a_store(&store).await.then_some(side);
        Ok(join_all(sides(&self.epochs).into_iter().map(find))
            .await
            .into_iter()
            .flatten()
            .collect())
    }

    async fn lend(self: Arc<Self>, call: BorrowLease) -> Result<Loan, CallError> {
        let BorrowLease { holder: to, tokens } = call;
        if to.timeline.role == self.node.role {
            let was_fellow = to == self.holder();
            let (left, voters) = (self.left().lent(self.is_in_touch()), self.replica.voters());
            let is_fellow = was_fellow && to.ordered == Lineage::of(&self.replica);
            let tokens = self.tokens.lock().own();
            return is_fellow.then_some(Loan { left, voters, tokens }).ok_or_else(no_lease);
        }
        let looks =
            self.lending.iter().map(|(_, store)| look_for(store, to, tokens.as_deref()).boxed());
        select_ok(Vec::from_iter(looks)).await.map(|(loan, _)| loan)
    }

    async fn confirm(self: Arc<Self>, call: Confirm) -> Result<Result<(), Unconfirmed>, CallError> {
        let (folder, group) = (self.node.data_dir.clone(), self.node.role);
        let failed = |error: SetupError| CallError::Unavailable(error.to_string());
        Ok(match call {
            Confirm::InArchive { .. } if !self.is_in_touch() => Err(Unconfirmed::OutOfTouch),
            Confirm::InArchive { words, is_extension_out, found } => {
                let over_ms = blocking(move || Extension::all_over_unix_ms(&folder, group)).await;
                let is_its_own = over_ms.map_err(failed)? > unix_ms();
                match is_extension_out && !is_its_own && !words.old_hosts_off {
                    true => Err(Unconfirmed::OldHostsMayServe),
                    false => self.confirm_in_archive(words, &found).await,
                }
            }
            Confirm::For(_) if self.is_waiting_out() => Err(Unconfirmed::OldHostsMayServe),
            Confirm::For(extension) => {
                // `kestrel replica recover --config` may see no other folder.
                blocking(move || extension.record(&folder, &[group])).await.map_err(failed)?;
                self.extend(extension)
            }
        })
    }

    async fn confirm_in_archive(&self, words: Words, found: &[Side]) -> Result<(), Unconfirmed> {
        let own = self.claimant();
        match confirm_in(&self.epochs, own, words, found).await {
            // The command would go on to extend the lease, with no word about the old hosts.
            Err(Unconfirmed::ArchiveAway(_))
                if own.must_outlast_old_hosts() && !words.old_hosts_off =>
            {
                Err(Unconfirmed::OldHostsMayServe)
            }
            // A cluster that was beaten bids again, and wins if the other has stopped.
            confirmed => confirmed.map(|_| self.state.lock().forget_defeats()),
        }
    }

    fn is_waiting_out(&self) -> bool {
        matches!(self.hindrance(), Some(Hindrance::Waiting(_))) && self.left().extension.is_zero()
    }

    fn extend(&self, extension: Extension) -> Result<(), Unconfirmed> {
        let now = Moment::now();
        if extension.left(now).extension.is_zero() {
            return Err(Unconfirmed::Expired);
        }
        self.update(|holding| holding.borrow(now, extension.left(now)));
        (!self.left().extension.is_zero()).then_some(()).ok_or(Unconfirmed::Replaced)
    }
}

/// Looks at a store for a replica of the other group.
async fn look_for(store: &Archive, to: Holder, tokens: Option<&[u64]>) -> Result<Loan, CallError> {
    let failed = |error: kestrel_archive::Error| CallError::Unavailable(error.to_string());
    let found = look(store, to).await.map_err(failed)?;
    let mut left = Left { lease: found.granted.ok_or_else(no_lease)?, ..Left::default() };
    if let Some(tokens) = tokens
        && !owner::admits(store, to.as_ordered(), tokens).await.map_err(failed)?
    {
        left = Left::default();
    }
    Ok(Loan { left, voters: found.voters, tokens: Vec::new() })
}

fn no_lease() -> CallError {
    CallError::Unavailable("it knows of no lease for that history".into())
}

async fn may_be_a_store(place: &Archive) -> bool {
    !matches!(timeout(ASK_LIMIT, place.names()).await, Ok(Ok(names)) if !has_id(&names))
}

#[cfg(test)]
mod tests {
    use kestrel_archive::testing::{Fault, Memory};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_empty_listing_shows_that_a_place_is_no_store() {
        let memory = Memory::default();
        let place = memory.archive("epochs");
        assert!(!may_be_a_store(&place).await);
        for fault in [Fault::Away, Fault::Slow(2 * ASK_LIMIT)] {
            memory.set_faults(move |_, _| Some(fault));
            assert!(may_be_a_store(&place).await);
        }
    }
}
