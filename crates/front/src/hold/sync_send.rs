//! `eth_sendRawTransactionSync` (EIP-7966): a send that is answered with its final receipt.
//!
//! It fails as a send does until the transaction is accepted. After that its only error is
//! [`Error::NotFinal`], since any other could be taken to mean that nothing was paid, unless it has
//! expired. But an answer that a recovery may have undone while it was held becomes a doubt.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use alloy_primitives::{Bytes, U64, keccak256};
use futures::future::join_all;
use jsonrpsee::types::Params;
use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded, Methods},
};
use kestrel_node::Node;
use kestrel_protocol::{Position, TxHash};
use kestrel_rpc_types::{
    answers::json,
    error::{Error, Result},
    limits::{LONGEST_SYNC_SEND, SERVER, SHORTEST_HOLD},
    params::Args,
    rejection::Rejection,
};
use tokio::time::{Instant, timeout_at};

use super::{Holds, expiry::until_expired, recheck::Recheck};
use crate::send::{Admission, SEND};

const SYNC_SEND: &str = "eth_sendRawTransactionSync";

pub fn add_sync_send(
    table: &mut Methods,
    admission: Arc<Admission>,
    holds: Arc<Holds>,
    node: &Node,
) {
    let recheck = Arc::new(Recheck::spawn(holds.backend.clone(), node));
    let parts = (admission, holds, recheck);
    table.add_grouped_with(SYNC_SEND, Some(SEND), move |request, calls, is_plain| {
        let calls = calls.iter().enumerate().map(|(index, call)| match is_plain(index) {
            true => Ok((Args::only_hex(call, "transaction")?, None)),
            false => parse(call).map(|(raw, deadline)| (raw, Some(deadline))),
        });
        answer_all(parts.clone(), request, calls.collect())
    });
    table.answer_if_withheld(SYNC_SEND, |call| {
        parse(call).ok().map(|(raw, _)| Error::NotFinal(keccak256(raw)).into())
    });
}

/// The transaction, and when its time is up.
fn parse(call: &Params) -> Result<(Bytes, Instant)> {
    let mut args = Args::new(call);
    let raw = args.required("transaction")?;
    let asked_ms = args.optional::<U64>("timeout")?.map(|it| it.to()).filter(|it| *it > 0);
    let patience = asked_ms.map_or(SHORTEST_HOLD, Duration::from_millis).min(LONGEST_SYNC_SEND);
    Ok((raw, Instant::now() + patience))
}

/// The answer to one send, while its request waits for the others.
struct Held {
    raw: Bytes,
    hash: TxHash,
    /// What it is told if it has no receipt.
    answer: Result<Encoded>,
    /// With the time at which it was read.
    receipt: Option<(Encoded, Instant)>,
}

/// A call with no deadline is a plain send.
async fn answer_all(
    (admission, holds, recheck): (Arc<Admission>, Arc<Holds>, Arc<Recheck>),
    request: Request,
    calls: Vec<Result<(Bytes, Option<Instant>)>>,
) -> Vec<Answer<Encoded>> {
    let request = &request;
    let raws = calls.iter().flatten().map(|(raw, _)| raw.clone()).collect();
    let open_from = holds.backend.committed_end();
    // Boxed, so that its memory is free while the calls wait.
    let mut sent = Box::pin(admission.send_all(request, raws)).await.into_iter();
    let (holds, reply_bytes, sent_at) = (&holds, &AtomicUsize::new(0), Instant::now());
    let among = open_from..holds.backend.appended_end();
    let answers = calls.into_iter().map(|call| {
        let call = call.map(|call| (call, sent.next().expect("each send is answered")));
        async move {
            let ((raw, deadline), sent) = call?;
            let hash = sent.as_ref().map_or_else(|_| keccak256(&raw), |hash| *hash);
            let Some(deadline) = deadline.filter(|_| sent.is_ok()) else {
                let answer = sent.and_then(|hash| Ok(json(&hash)?.into()));
                return Ok(Held { raw, hash, answer, receipt: None });
            };
            let fits = |it: &Encoded| {
                reply_bytes.fetch_add(it.get().len(), Relaxed) <= SERVER.response_bytes
            };
            let call = Params::new(Some(&format!(r#"["{hash}"]"#))).into_owned();
            let (error, receipt) = tokio::select! {
                biased;
                receipt = final_receipt(holds, request, (hash, call.clone()), deadline) => {
                    (Error::NotFinal(hash), receipt.filter(fits))
                }
                () = until_expired(&*holds.backend, request, call) => {
                    (Rejection::past_deadline().into(), None)
                }
            };
            let receipt = receipt.map(|it| (it, Instant::now()));
            Ok(Held { raw, hash, answer: Err(error), receipt })
        }
    });
    let held: Vec<Result<Held>> = join_all(Vec::from_iter(answers)).await;
    if recheck.is_only_cut_off(sent_at.into_std()) {
        let answers = held.into_iter().map(|it| rechecked(&recheck, it, among.clone()));
        return join_all(Vec::from_iter(answers)).await;
    }
    let unless_undone = |Held { hash, answer, receipt, .. }| {
        let (answer, true_at) = receipt.map_or((answer, sent_at), |(it, at)| (Ok(it), at));
        if admission.can_vouch_for(true_at.into_std()) { answer } else { Err(Error::InDoubt(hash)) }
    };
    held.into_iter().map(|held| Ok(unless_undone(held?)?)).collect()
}

/// It gives no receipt, since the log cannot show that a block is still final.
async fn rechecked(
    recheck: &Recheck,
    held: Result<Held>,
    among: Range<Position>,
) -> Answer<Encoded> {
    let Held { raw, hash, answer, .. } = held?;
    let stands = recheck.stands(&answer, raw, among).await;
    Ok(if stands { answer } else { Err(Error::InDoubt(hash)) }?)
}

async fn final_receipt(
    holds: &Holds,
    request: &Request,
    (hash, call): (TxHash, Params<'static>),
    deadline: Instant,
) -> Option<Encoded> {
    let held =
        holds.receipt_once_final(request, call, request.has_room_to_wait().then_some(hash), |_| {
            deadline
        });
    timeout_at(deadline, held).await.ok()?.ok().filter(|receipt| receipt.get() != "null")
}
