//! Keeps a stock wallet at the plain URL from reading a block that is too large for it.
//!
//! After a `null` receipt, viem and ethers ask for the transaction, and if that is still open they
//! read blocks whole, to look for a replacement. viem throws for a reply of over 10 MiB. An indexer
//! makes the same call for a block, and must get all of it. So it is the call for the transaction
//! that waits, until there is nothing to look for.
//!
//! The hold is longer than viem's timeout on purpose. viem repeats this call 27 times, which outlasts
//! its whole wait, so it comes through a stall too. `journal/wallets-beside-large-blocks.md` has the
//! other ways that were tried.

use alloy_primitives::U64;
use futures::FutureExt;
use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded, Params},
};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::limits::LONGEST_HOLD;
use serde::Deserialize;
use tokio::time::Instant;

use super::{Holds, TRANSACTION};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Found {
    hash: TxHash,
    block_number: Option<U64>,
}

impl Holds {
    pub async fn transaction(&self, request: &Request, call: Params) -> Answer<Encoded> {
        let deadline = Instant::now() + LONGEST_HOLD;
        let read = || {
            self.backend.read(request, TRANSACTION, vec![call.clone()]).map(|mut it| it.remove(0))
        };
        let first = read().await?;
        if request.is_patient()
            && let Ok(Found { hash, block_number: None }) = serde_json::from_str(first.get())
            && let Some(mut unfinished) = self.backend.find_unfinished(request, hash).await
            && unfinished.is_beside_large_block
            && let Ok(_room) = self.room.try_take(request, 1)
        {
            // A transaction can be 128 KiB, and nothing counts it here.
            drop(first);
            request.leave_turn();
            metrics::counter!("kestrel_rpc_held_calls_total").increment(1);
            while self.passes_by(unfinished, deadline).await
                && let Some(still) = self.backend.find_unfinished(request, hash).await
            {
                unfinished = still;
            }
            return read().await;
        }
        Ok(first)
    }
}
