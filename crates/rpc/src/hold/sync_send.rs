//! `eth_sendRawTransactionSync` (EIP-7966): a send that is answered with its final receipt.
//!
//! It fails as a send does until the transaction is accepted. After that its only error is
//! [`Error::NotFinal`], since any other could be taken to mean that nothing was paid. But an answer
//! that a recovery may have undone while it was held becomes a doubt.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use alloy_primitives::{Bytes, U64, keccak256};
use futures::future::join_all;
use jsonrpsee::types::Params;
use kestrel_admission::jsonrpc::{Answer, Encoded, Methods, has_room_to_wait};
use kestrel_protocol::TxHash;
use tokio::time::{Instant, timeout_at};

use super::Holds;
use crate::{
    api::{Args, json},
    error::{Error, Result},
    limits::{LONGEST_SYNC_SEND, SERVER, SHORTEST_HOLD},
    send::{Admission, SEND},
};

const SYNC_SEND: &str = "eth_sendRawTransactionSync";

pub fn add_sync_send(table: &mut Methods, admission: Arc<Admission>, holds: Arc<Holds>) {
    table.add_grouped_with(SYNC_SEND, Some(SEND), move |calls, is_plain| {
        let calls = calls.iter().enumerate().map(|(index, call)| match is_plain(index) {
            true => Ok((Args::only_hex(call, "transaction")?, None)),
            false => parse(call).map(|(raw, deadline)| (raw, Some(deadline))),
        });
        answer_all(admission.clone(), holds.clone(), calls.collect())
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

/// A call with no deadline is a plain send.
async fn answer_all(
    admission: Arc<Admission>,
    holds: Arc<Holds>,
    calls: Vec<Result<(Bytes, Option<Instant>)>>,
) -> Vec<Answer<Encoded>> {
    let raws = calls.iter().flatten().map(|(raw, _)| raw.clone()).collect();
    // Boxed, so that its memory is free while the calls wait.
    let mut sent = Box::pin(admission.send_all(raws)).await.into_iter();
    let (holds, reply_bytes, sent_at) = (&holds, &AtomicUsize::new(0), Instant::now());
    let answers = calls.into_iter().map(|call| {
        let call = call.map(|(raw, deadline)| {
            let sent = sent.next().expect("each send is answered");
            (sent.as_ref().map_or_else(|_| keccak256(raw), |hash| *hash), sent, deadline)
        });
        async move {
            let (hash, sent, deadline) = call?;
            let Some(deadline) = deadline.filter(|_| sent.is_ok()) else {
                return Ok((hash, sent.and_then(|hash| Ok(json(&hash)?.into())), sent_at));
            };
            let fits = |it: &Encoded| {
                reply_bytes.fetch_add(it.get().len(), Relaxed) <= SERVER.response_bytes
            };
            Ok(match final_receipt(holds, hash, deadline).await.filter(fits) {
                Some(receipt) => (hash, Ok(receipt), Instant::now()),
                None => (hash, Err(Error::NotFinal(hash)), sent_at),
            })
        }
    });
    let unless_undone = |held: Result<(TxHash, Result<Encoded>, Instant)>| {
        let (hash, answer, true_at) = held?;
        if admission.can_vouch_for(true_at.into_std()) { answer } else { Err(Error::InDoubt(hash)) }
    };
    let held = join_all(Vec::from_iter(answers)).await;
    held.into_iter().map(|held| Ok(unless_undone(held)?)).collect()
}

async fn final_receipt(holds: &Holds, hash: TxHash, deadline: Instant) -> Option<Encoded> {
    let call = Params::new(Some(&format!(r#"["{hash}"]"#))).into_owned();
    let held = holds.receipt_once_final(call, has_room_to_wait().then_some(hash), |_| deadline);
    timeout_at(deadline, held).await.ok()?.ok().filter(|receipt| receipt.get() != "null")
}
