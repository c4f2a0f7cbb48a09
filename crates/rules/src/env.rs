//! What a transaction can see of its block, and the rules in force there.

use std::sync::{Arc, OnceLock};

use kestrel_protocol::genesis::BASE_FEE;
use kestrel_protocol::{BlockHash, Params};

use crate::{Fork, blocked};

/// How far back `BLOCKHASH` reaches.
const ANCESTORS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockEnv {
    /// The protocol version.
    pub version: u32,
    pub params: Arc<Params>,
    /// In Unix seconds.
    pub timestamp: u64,
    pub ancestors: Ancestors,
    /// For executing the block and its children. A past state has none, so calls read the storage.
    pub blocked: blocked::Index,
}

impl BlockEnv {
    pub fn number(&self) -> u64 {
        self.ancestors.number
    }

    /// Whether this change of the rules holds in the block.
    pub fn has(&self, fork: Fork) -> bool {
        fork.is_active_in(self.version)
    }

    #[inline]
    pub fn base_fee(&self) -> u64 {
        if self.has(Fork::BaseFee) { BASE_FEE } else { 0 }
    }

    /// The header's gas limit. EIP-1559's target is half of it, so no block raises the base fee.
    pub fn gas_limit(&self) -> u64 {
        self.params.limits.block_gas.saturating_mul(if self.has(Fork::BaseFee) { 2 } else { 1 })
    }
}

/// A block's number, and the hashes of up to 256 blocks before it. The default is block 0's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ancestors {
    pub number: u64,
    /// Oldest first.
    hashes: Arc<[BlockHash]>,
    /// The parent's, which follows `hashes`, if it was still being sealed when the block started.
    late: Option<Arc<OnceLock<BlockHash>>>,
}

impl Ancestors {
    /// `hashes` are given oldest first.
    pub fn new(number: u64, hashes: Arc<[BlockHash]>) -> Self {
        Self { number, hashes, late: None }
    }

    /// Oldest first. This waits until the parent is sealed.
    pub fn hashes(&self) -> Vec<BlockHash> {
        self.hashes.iter().chain(self.late.as_deref().map(OnceLock::wait)).copied().collect()
    }

    /// What `BLOCKHASH` gives. Only the parent's hash can make it wait.
    pub fn hash(&self, number: u64) -> BlockHash {
        let back = self.number.checked_sub(number).and_then(|back| back.checked_sub(1));
        let back = match (back, &self.late) {
            (Some(0), Some(late)) => return *late.wait(),
            (back, late) => back.map(|back| back as usize - usize::from(late.is_some())),
        };
        back.and_then(|back| self.hashes.iter().nth_back(back)).copied().unwrap_or_default()
    }

    /// The ancestors of the child of this block, whose hash is or will be `hash`.
    pub fn of_child(&self, hash: Arc<OnceLock<BlockHash>>) -> Self {
        let own = self.hashes();
        let hashes = own[own.len().saturating_sub(ANCESTORS - 1)..].into();
        Self { number: self.number + 1, hashes, late: Some(hash) }
    }
}

/// The first multiple of the block interval after `now_ms`.
pub fn next_cut_ms(params: &Params, now_ms: u64) -> u64 {
    (now_ms + 1).next_multiple_of(params.block_interval_ms)
}

/// The timestamp of a block that is to end at `end_ms`: one interval before that, so that no
/// transaction sees a time more than an interval before it was accepted. Other Ethereum clients
/// reject a block in its parent's second, which only an interval under a second makes necessary.
pub fn block_timestamp(params: &Params, parent_timestamp: u64, end_ms: u64) -> u64 {
    let interval_ms = params.block_interval_ms;
    let earliest = parent_timestamp + u64::from(interval_ms >= 1000);
    end_ms.saturating_sub(interval_ms).div_ceil(1000).max(earliest)
}
