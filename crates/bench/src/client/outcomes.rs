//! The messages of an `outcomes` subscription.

use alloy_primitives::{B256, Bytes, U64};
use kestrel_protocol::{BlockHash, TxHash};
use serde::Deserialize;

use crate::history::StageTimes;

/// One finalized block's outcomes.
pub struct Outcomes {
    pub number: U64,
    pub hash: BlockHash,
    /// 32 bytes of hash for each transaction.
    pub included: Bytes,
    /// 4 bytes for each transaction. The top bit is set if it reverted.
    pub gas_used: Bytes,
    /// How many the whole block includes, if only some senders' are listed.
    pub transaction_count: Option<U64>,
    pub refused: Vec<Refusal>,
    pub times: StageTimes,
}

#[derive(Deserialize)]
pub struct Refusal {
    pub hash: TxHash,
    #[serde(default)]
    pub reason: String,
}

impl Outcomes {
    pub fn unlisted(&self) -> usize {
        let listed = self.included.len() / size_of::<TxHash>();
        self.transaction_count.map_or(0, |all| all.saturating_to::<usize>().saturating_sub(listed))
    }

    pub(super) fn digest(&self) -> B256 {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.included);
        hasher.update(&self.gas_used);
        hasher.update(&self.unlisted().to_be_bytes());
        for refusal in &self.refused {
            hasher.update(refusal.hash.as_slice());
            hasher.update(refusal.reason.as_bytes());
        }
        hasher.finalize().as_bytes().into()
    }
}

/// It has only `proposed`, or is of a final block, which lacks its lists if they came that way.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Message {
    pub proposed: Option<Proposed>,
    number: Option<U64>,
    hash: Option<BlockHash>,
    included: Option<Bytes>,
    gas_used: Option<Bytes>,
    transaction_count: Option<U64>,
    refused: Option<Vec<Refusal>>,
    #[serde(default)]
    times: StageTimes,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Proposed {
    hash: BlockHash,
    included: Bytes,
    gas_used: Bytes,
}

impl Message {
    /// `None` if it lacks anything that the last proposal, if that is of the same block, does not have.
    pub fn complete(self, last: Option<Proposed>) -> Option<Outcomes> {
        let (number, hash, refused) = (self.number?, self.hash?, self.refused?);
        let early = last.filter(|it| it.hash == hash).map(|it| (it.included, it.gas_used));
        let (included, gas_used) = self.included.zip(self.gas_used).or(early)?;
        let Self { transaction_count, times, .. } = self;
        Some(Outcomes { number, hash, included, gas_used, transaction_count, refused, times })
    }
}
