//! Carries a builder's requests over the network.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use kestrel_net::{CallError, Net, Pipeline};
use kestrel_node::Ping;
use kestrel_protocol::Role;
use kestrel_protocol::holds::{ProvingLate, Stopped};
use kestrel_protocol::ledger::{GetConfirmers, Verdict};
use kestrel_protocol::mandates::{Covers, GetMandates};
use kestrel_protocol::notices::{ContinueHolds, Continued};

use crate::{Confirmers, Reply, Request};

/// Long enough for a group to elect a leader. The caller asks again after it.
pub const GROUP_LIMIT: Duration = Duration::from_secs(3);
/// The same for a write, which cannot be made smaller and may take Harrowgate several slow syncs. The
/// group repeats it within this time, with a timeout that doubles up to half of it.
const WRITE_LIMIT: Duration = Duration::from_secs(16);
/// Every verifier is asked at once, so giving up on one gains nothing, and pings end a call to one that
/// is dead or cut off. This only ends a call that a live verifier never answers.
const CONFIRM_LIMIT: Duration = Duration::from_secs(16);

pub struct Calls {
    net: Net,
    holds: Pipeline<ContinueHolds>,
}

impl Calls {
    pub fn new(net: &Net) -> Self {
        Self { net: net.clone(), holds: net.group(Role::Ledger).pipeline(WRITE_LIMIT) }
    }

    /// A call to continue the hold list has its place in their order once this returns.
    pub fn perform(&self, request: Request) -> impl Future<Output = Reply> + use<> {
        let (net, unanswered) = (self.net.clone(), request.unanswered());
        let reply = match request {
            Request::Continue(sent) => {
                let reply = self.holds.call(ContinueHolds::clone(&sent));
                reply.map_ok(|reply| continued(sent, reply)).left_future()
            }
            request => async move { call(&net, request).await }.right_future(),
        };
        reply.unwrap_or_else(|error| {
            tracing::debug!(%error, ?unanswered, "no answer");
            unanswered
        })
    }
}

fn continued(sent: Arc<ContinueHolds>, continued: Continued) -> Reply {
    metrics::counter!("kestrel_hold_calls_total").increment(1);
    let wrong_predictions = metrics::counter!("kestrel_wrong_predictions_total");
    match continued.reply.stopped {
        Some(Stopped::WrongPrediction) => wrong_predictions.increment(1),
        Some(why @ (Stopped::BadEnd | Stopped::BadQuestion | Stopped::ListFull)) => {
            tracing::warn!(?why, "Harrowgate will not extend the hold list");
        }
        _ => {}
    }
    Reply::Continued(sent, Some(continued))
}

async fn call(net: &Net, request: Request) -> Result<Reply, CallError> {
    let ledger = net.group(Role::Ledger);
    Ok(match request {
        Request::Continue(_) => unreachable!("it goes through the pipeline"),
        Request::Extend(sent) => {
            let (after, reply) = (sent.call.after, ledger.call(&sent.call, WRITE_LIMIT).await?);
            continued(sent, Continued { after, reply })
        }
        Request::SettledIds(call) => Reply::SettledIds(Some(ledger.call_patiently(&call).await?)),
        Request::Post(call) => {
            let answer = Some(net.group(Role::Log).call(&call, GROUP_LIMIT).await?);
            Reply::Posted { sent_ms: call.sent_ms, answer }
        }
        Request::Confirmers { epoch, with_mandates } => {
            let keys = ledger.call_patiently(&GetConfirmers).await?;
            let covers = match with_mandates {
                true => ledger.call_patiently(&GetMandates {}).await?.covers,
                false => Covers::new(),
            };
            Reply::Confirmers { epoch, confirmers: Some(Confirmers { keys, covers }) }
        }
        Request::Confirm { verifier, sent_ms, call } => {
            let answer = net.peer(&verifier).call(&call, CONFIRM_LIMIT).await?;
            Reply::Confirmed { verifier, sent_ms, block: call.block, answer: Some(answer) }
        }
        Request::Ping { builder } => {
            match net.peer(&builder).call(&Ping {}, GROUP_LIMIT).await?.is_draining {
                true => Reply::Draining { builder },
                false => Reply::Pinged { builder, is_answered: true },
            }
        }
        Request::ProvingLate => {
            ledger.call_patiently(&ProvingLate).await?;
            Reply::ProvingLate
        }
        Request::Submit(submission) => {
            let block = submission.header.hash();
            let verdict = ledger.call(&*submission, WRITE_LIMIT).await?;
            if let Verdict::Rejected(rejection) = &verdict {
                let reason: &'static str = rejection.into();
                metrics::counter!("kestrel_submissions_rejected_total", "reason" => reason)
                    .increment(1);
                tracing::warn!(number = submission.header.number, %block, %rejection, "rejected");
            }
            Reply::Submitted { block, verdict: Some(verdict) }
        }
    })
}
