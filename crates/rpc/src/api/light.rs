//! Estimates for ordinary payments, which nearly every send begins with.
//!
//! Any estimate needs the head checked, the log's end, execution up to there and a copy of the state.
//! Those that arrive together share one round of all that. A payment's estimate is then so little
//! work that it is done on the request's own thread. Whatever is out of the ordinary is left to the
//! general way, which can wait for deferred transactions, forecast, and share out heavy work.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_chain::{CallOutput, CallRequest, PendingState, StateView};
use kestrel_net::batcher::{Batcher, Full, Shape};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Api;
use crate::{
    error::{Error, Result},
    follow::progress::Progress,
    limits::{CATCH_UP_TIME, QUEUED_LOOKUPS},
    read::{
        barrier::{BEHIND, CROWDED, LogBarrier},
        head_check::HeadCheck,
        pending::{Pending, PendingAccount},
    },
    workers::quarter_of_cores,
};

/// The driver reads each batch's accounts between two turns.
const ROUNDS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: 512, slots: 2 };
/// So that far stores, whose rounds are long, do not make a call wait for a slot too.
const EXTRA_ROUNDS: usize = 64;
/// A round's callers all wake together, so the first try may well fail.
const TRIES_FOR_A_THREAD: usize = 32;

/// A sender's account and the whole state, after all that any node had accepted. `None` if the head
/// could not be checked.
type Fresh = Result<Option<(PendingAccount, Arc<PendingState>)>, Missed>;

/// Why a round failed, for each of its callers.
#[derive(Clone)]
enum Missed {
    Busy(&'static str),
    Unavailable(String),
}

pub struct Rounds {
    batcher: Batcher<Address, Fresh>,
    /// The request threads that may estimate at once, so that a flood leaves the others free.
    threads: Semaphore,
}

#[derive(Clone)]
pub struct Sources {
    pub head_check: Arc<HeadCheck>,
    pub barrier: Arc<LogBarrier>,
    pub progress: Arc<Progress>,
    pub pending: Arc<Pending>,
}

impl Rounds {
    pub fn spawn(sources: Sources) -> Self {
        let batcher =
            Batcher::spawn_overtaking(ROUNDS, EXTRA_ROUNDS, move |senders: Vec<Address>| {
                let (sources, count) = (sources.clone(), senders.len());
                async move {
                    let missed = match sources.read(senders).await {
                        Ok(Some((accounts, state))) => {
                            return accounts
                                .into_iter()
                                .map(|it| Ok(Some((it, state.clone()))))
                                .collect();
                        }
                        Ok(None) => Ok(None),
                        Err(Error::Busy(why)) => Err(Missed::Busy(why)),
                        Err(error) => Err(Missed::Unavailable(error.to_string())),
                    };
                    vec![missed; count]
                }
            });
        Self { batcher, threads: Semaphore::new(quarter_of_cores()) }
    }

    /// It never waits in line, where a permit would lie idle until its task was run.
    async fn thread(&self) -> Option<SemaphorePermit<'_>> {
        for _ in 0..TRIES_FOR_A_THREAD {
            match self.threads.try_acquire() {
                Ok(permit) => return Some(permit),
                Err(_) => tokio::task::yield_now().await,
            }
        }
        None
    }
}

impl Sources {
    async fn read(
        &self,
        senders: Vec<Address>,
    ) -> Result<Option<(Vec<PendingAccount>, Arc<PendingState>)>> {
        let executed = async {
            let end = self.barrier.log_end().await?;
            self.progress.reach_while_moving(end, CATCH_UP_TIME).await.then_some(end).ok_or(BEHIND)
        };
        let (is_current, end) = tokio::join!(self.head_check.before_read(), executed);
        if !is_current? {
            return Ok(None);
        }
        self.pending.accounts_and_state(senders, end?, self.progress.unix_ms()).await.map(Some)
    }
}

impl Api {
    /// The sender's pending nonce, and the estimate, whose legs are unchecked. `None` if the general
    /// way must answer, which it also does for every failure.
    pub(super) async fn light_estimate(
        &self,
        request: &CallRequest,
    ) -> Result<Option<(u64, CallOutput)>> {
        // While Harrowgate is away, a round would only add its wait.
        let Some(to) = request.to.filter(|_| request.is_plain() && !self.head_check.is_failing())
        else {
            return Ok(None);
        };
        let (sender, state) =
            match self.rounds.batcher.submit(request.from).await.map_err(|Full| CROWDED)? {
                Ok(Some(fresh)) => fresh,
                Ok(None) => return Ok(None),
                Err(Missed::Busy(why)) => return Err(Error::Busy(why)),
                Err(Missed::Unavailable(why)) => return Err(Error::Unavailable(why)),
            };
        let PendingAccount { account, is_partial, deferred_from, price_floor } = sender;
        let may_get_code = |address| self.txs.open.code_changes.concerns(address);
        if is_partial
            || deferred_from.is_some()
            || price_floor.is_some()
            || may_get_code(request.from)
            || may_get_code(to)
        {
            return Ok(None);
        }
        let Some(_thread) = self.rounds.thread().await else { return Ok(None) };
        let estimate = kestrel_chain::estimate_lightly(&state.env().params, &*state, request);
        Ok(estimate.map(|estimate| (account.nonce, estimate)))
    }
}
