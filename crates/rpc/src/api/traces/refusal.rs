//! The trace of a refused transaction, which says that it was refused, and why.
//!
//! One that ran and was then refused shows what it tried, and its outermost frame has failed, as after
//! a revert. A tracer whose result has no place for a failure gives an error, since what it listed
//! would pass for something that happened.

use alloy_consensus::Transaction;
use alloy_primitives::U256;
use alloy_rpc_types_trace::geth::{
    CallFrame, DefaultFrame, GethDebugBuiltInTracerType::CallTracer, GethDebugTracerType,
    GethDebugTracingOptions, GethTrace,
};
use kestrel_history::HistoryError;
use kestrel_protocol::{Reason, result::Outcome, tx::decode};
use kestrel_rpc_types::{
    answers::json,
    error::{Error, Result},
    status::Cause,
};
use serde::Serialize;

use crate::api::Json;

/// `run_at` runs the transaction after so many of its block's included ones. A blocked sender's
/// never ran, and has no trace.
pub fn trace(
    options: &GethDebugTracingOptions,
    outcome: &Outcome,
    run_at: impl Fn(u32) -> Result<Option<GethTrace>>,
) -> Result<Json> {
    let cause = Cause::of(&outcome.ending).expect("it was refused");
    let refused = Error::AlreadyRefused(cause);
    let unrun = match options.tracer.as_ref().filter(|it| !it.as_str().is_empty()) {
        None => GethTrace::Default(DefaultFrame::default()),
        Some(GethDebugTracerType::BuiltInTracer(CallTracer)) => outer_frame(outcome).into(),
        Some(_) => return Err(refused),
    };
    let has_run = cause.leg.is_some()
        || matches!(cause.reason, Reason::CashBurnt | Reason::TooManyLegs | Reason::WalletBlocked);
    match outcome.ending.included_before().filter(|_| has_run).map(run_at) {
        None | Some(Ok(None)) => mark(unrun, refused),
        Some(Ok(Some(trace))) => mark(trace, refused),
        Some(Err(error @ Error::History(HistoryError::OutOfReach))) => Err(error),
        Some(Err(error)) => Err(Error::Unavailable(format!("{refused} It cannot be run: {error}"))),
    }
}

fn outer_frame(Outcome { sender, raw, .. }: &Outcome) -> CallFrame {
    let frame = CallFrame { from: *sender, typ: "CALL".into(), ..CallFrame::default() };
    let Ok(tx) = decode(raw) else { return frame };
    CallFrame {
        typ: if tx.is_create() { "CREATE" } else { "CALL" }.into(),
        gas: U256::from(tx.gas_limit()),
        to: tx.to(),
        input: tx.input().clone(),
        value: Some(tx.value()),
        ..frame
    }
}

/// Makes a trace end with the refusal that `error` tells of. As in its receipt, it used no gas.
pub fn mark(trace: GethTrace, error: Error) -> Result<Json> {
    #[derive(Serialize)]
    struct Failed {
        #[serde(flatten)]
        frame: DefaultFrame,
        error: String,
    }
    match trace {
        GethTrace::Default(DefaultFrame { struct_logs, .. }) => {
            let frame = DefaultFrame { failed: true, struct_logs, ..DefaultFrame::default() };
            json(&Failed { frame, error: error.to_string() })
        }
        GethTrace::CallTracer(mut frame) => {
            (frame.error, frame.output) = (Some(error.to_string()), None);
            frame.gas_used = U256::ZERO;
            let mut unvisited = vec![&mut frame];
            while let Some(CallFrame { logs, calls, .. }) = unvisited.pop() {
                logs.clear();
                unvisited.extend(calls);
            }
            json(&frame)
        }
        _ => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::result::{Ending, Grounds};

    use super::*;
    use kestrel_view::read::reach::is_out_of_reach;

    #[test]
    fn a_trace_that_needs_more_of_the_archive_asks_to_be_run_again() {
        let ending =
            Ending::RefusedAfter(Grounds { reason: Reason::CashBurnt, next_nonce: 0 }, None, 0);
        let (hash, sender, raw) = Default::default();
        let outcome = Outcome { hash, sender, raw, ending };
        let traced = trace(&Default::default(), &outcome, |_| Err(HistoryError::OutOfReach.into()));
        assert!(is_out_of_reach(&traced), "{traced:?}");
    }
}
