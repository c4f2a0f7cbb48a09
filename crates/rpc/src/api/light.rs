//! Estimates for ordinary payments, which nearly every send begins with.
//!
//! Any estimate needs the head checked, the log's end, execution up to there and a copy of the state.
//! Those that arrive together share one round of all that. A payment's estimate is then so little
//! work that it is done on the request's own thread. Whatever is out of the ordinary is left to the
//! general way, which can wait for deferred transactions, and share out heavy work.

mod threads;

use std::{sync::Arc, time::Duration};

use alloy_primitives::Address;
use kestrel_admission::Request;
use kestrel_chain::{CallOutput, CallRequest, PendingState, StateView};
use kestrel_net::batcher::{Batcher, Full, Paced, Shape};
use kestrel_rpc_types::{
    cpu::{quarter_of_cores, within},
    error::{Error, Result},
    limits::{CATCH_UP_TIME, QUEUED_LOOKUPS},
};
use kestrel_view::{
    follow::progress::Progress,
    read::{
        barrier::{BEHIND, CROWDED, LogBarrier},
        forecaster::{Forecaster, Outlooks},
        head_check::HeadCheck,
        pending::{NextNonce, Pending, PendingAccount},
    },
};

use self::threads::Threads;
use super::Api;

/// The driver reads each batch's accounts between two turns.
const ROUNDS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: 512, slots: 2 };
const ROUND_GAP: Duration = Duration::from_millis(10);
/// So that far stores, whose rounds are long, do not make a call wait for a slot too.
const EXTRA_ROUNDS: usize = 64;
/// A forecast that takes longer is left to the general way.
const FORECAST_TIME: Duration = Duration::from_millis(300);

/// A sender's account and the whole state, after all that any node had accepted. `None` if the head
/// could not be checked.
type Fresh = Result<Option<(PendingAccount, States)>, Missed>;

#[derive(Clone)]
struct States {
    pending: Arc<PendingState>,
    /// If some accepted transaction has waited too long for Harrowgate.
    forecast: Option<Outlooks>,
}

/// Why a round failed, for each of its callers.
#[derive(Clone)]
enum Missed {
    Busy(&'static str),
    Unavailable(String),
}

pub struct Rounds {
    batcher: Batcher<Address, Fresh>,
    threads: Threads,
}

#[derive(Clone)]
pub struct Sources {
    pub head_check: Arc<HeadCheck>,
    pub barrier: Arc<LogBarrier>,
    pub progress: Arc<Progress>,
    pub pending: Arc<Pending>,
    pub forecaster: Forecaster,
}

impl Rounds {
    pub fn spawn(sources: Sources) -> Self {
        let batcher = Batcher::spawn_overtaking(
            Paced(ROUNDS, ROUND_GAP),
            EXTRA_ROUNDS,
            move |senders: Vec<Address>| {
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
            },
        );
        Self { batcher, threads: Threads::new(quarter_of_cores()) }
    }
}

impl Sources {
    async fn read(&self, senders: Vec<Address>) -> Result<Option<(Vec<PendingAccount>, States)>> {
        // A round serves many callers, and leaves it to the general way to mark their replies.
        let round = &Request::default();
        let executed = async {
            let end = self.barrier.log_end(round).await?;
            self.progress.reach_while_moving(end, CATCH_UP_TIME).await.then_some(end).ok_or(BEHIND)
        };
        let (is_current, end) = tokio::join!(self.head_check.before_read(round), executed);
        if !is_current? {
            return Ok(None);
        }
        let end = end?;
        let read = |senders| self.pending.accounts_and_state(senders, end, self.progress.unix_ms());
        // This waits a while for Harrowgate. A forecast would run the whole pending block again, twice.
        let (accounts, pending) = read(senders.clone()).await?;
        if !accounts.iter().any(|account| account.is_partial) {
            return Ok(Some((accounts, States { pending, forecast: None })));
        }
        let forecast = within(FORECAST_TIME, self.forecaster.outlooks()).await.and_then(Result::ok);
        // The accounts are read after it, since a forecast lacks what execution has passed by then.
        let (accounts, pending) = read(senders).await?;
        Ok(Some((accounts, States { pending, forecast })))
    }
}

impl Api {
    /// The sender's pending nonce, and the estimate, whose legs are unchecked. `None` if the general
    /// way must answer, which it also does for every failure.
    pub(super) async fn light_estimate(
        &self,
        request: &CallRequest,
    ) -> Result<Option<(NextNonce, CallOutput)>> {
        // While Harrowgate is away, a round would only add its wait.
        let Some(to) = request.to.filter(|_| request.is_plain() && !self.head_check.is_failing())
        else {
            return Ok(None);
        };
        let (sender, states) =
            match self.rounds.batcher.submit(request.from).await.map_err(|Full| CROWDED)? {
                Ok(Some(fresh)) => fresh,
                Ok(None) => return Ok(None),
                Err(Missed::Busy(why)) => return Err(Error::Busy(why)),
                Err(Missed::Unavailable(why)) => return Err(Error::Unavailable(why)),
            };
        let PendingAccount { is_partial, deferred_from, price_floor, .. } = sender;
        let may_get_code = |address| self.txs.open.code_changes.concerns(address);
        if deferred_from.is_some()
            || price_floor.is_some()
            || may_get_code(request.from)
            || may_get_code(to)
        {
            return Ok(None);
        }
        let estimate = || match is_partial {
            false => estimate_on(&states.pending, request),
            true => states.estimate_on_forecast(request).inspect(|_| self.request.mark_stale()),
        };
        let estimate = self.rounds.threads.run(estimate).await.flatten();
        Ok(estimate.map(|estimate| (sender.next_nonce(), estimate)))
    }
}

impl States {
    /// The costlier of the two scenarios' estimates, if the sender is an ordinary one in both.
    fn estimate_on_forecast(&self, request: &CallRequest) -> Option<CallOutput> {
        let [if_held, if_denied] = self.forecast.as_ref()?.each_ref().map(|outlook| {
            let is_ordinary = !outlook.defers(request.from) && !outlook.raises_nonce(request.from);
            is_ordinary.then(|| estimate_on(&outlook.state, request))?
        });
        Some(std::cmp::max_by_key(if_denied?, if_held?, |estimate| estimate.gas))
    }
}

/// It leaves out the call's output, which would wait uncounted while the legs are checked.
fn estimate_on(state: &PendingState, request: &CallRequest) -> Option<CallOutput> {
    let estimate = kestrel_chain::estimate_lightly(&state.env().params, state, request)?;
    Some(CallOutput { output: Default::default(), ..estimate })
}
