//! What Harrowgate tells the roles that cannot read the parameters from a block of their own.

use alloy_primitives::{Address, B256};
use serde::{Deserialize, Serialize};

use crate::{PublicKey, Role, SecretKey, Signature, attest, call};

/// The part of the parameters by which nodes pace themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    pub block_interval_ms: u64,
    pub proof_ms: (u64, u64),
}

impl Timing {
    /// The least time from send to final that holds for every transaction.
    pub fn floor_ms(self) -> u64 {
        self.block_interval_ms + self.proof_ms.1
    }

    /// How often a feed sends to verifiers. They are many, and none is needed before a block has been proved.
    pub fn verifier_feed_ms(self) -> u64 {
        (self.proof_ms.0 / 50).clamp(50, 200).min(self.block_interval_ms.div_ceil(4))
    }
}

/// All that the log needs of the parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTerms {
    pub timing: Timing,
    pub backlog_records: u64,
    pub backlog_bytes: u64,
}

/// Every heartbeat has these. They decide no block, so they follow the operator's last amendment at
/// once, before it commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub log: LogTerms,
    /// The highest minimum price in any block that has yet to open.
    pub min_gas_price: u64,
    /// The public key that signs Harrowgate's updates.
    pub ledger_key: B256,
    /// A review asks the followers for it, since the archive may lack a change.
    #[serde(default)]
    pub fee_account: Option<Address>,
}

/// A ledger key's signature on its successor. A ledger that has lost rotations with its disks can
/// tell by a chain of these that it did sign a later head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    pub next: PublicKey,
    signature: Signature,
}

/// Harrowgate keeps this many of its last handovers.
pub const MAX_HANDOVERS: usize = 1_024;

/// Reads, linearizably, the last handovers of the ledger's key, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHandovers {}
call!(GetHandovers => Vec<Handover>, "/ledger/GetHandovers", Role::FOLLOWERS);

impl Handover {
    pub fn sign(chain_id: u64, next: PublicKey, last: &SecretKey) -> Self {
        Self { next, signature: last.sign(Self::digest(chain_id, next.into())) }
    }

    /// Whether `key` is `ancestor`, or follows from it by `handovers`, which are in order. Rotations that
    /// overlap are signed by the same key, so the handovers form a tree.
    pub fn lead_to(chain_id: u64, handovers: &[Self], ancestor: PublicKey, key: B256) -> bool {
        let mut reached = vec![ancestor];
        for Self { next, signature } in handovers {
            let digest = Self::digest(chain_id, (*next).into());
            if reached.iter().rev().any(|earlier| earlier.signed(digest, signature))
                && !reached.contains(next)
            {
                reached.push(*next);
            }
        }
        reached.into_iter().any(|reached| B256::from(reached) == key)
    }

    fn digest(chain_id: u64, next: B256) -> B256 {
        attest::digest("kestrel/ledger-key/4", chain_id, &[next.as_slice()])
    }
}

/// Reads, linearizably, how to prove each block past the head. The reply is in the order of the blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProverTerms {}
call!(GetProverTerms => Vec<ProverTerms>, "/ledger/GetProverTerms", &[Role::Prover]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProverTerms {
    pub first_block: u64,
    pub proof_ms: (u64, u64),
    /// What the key is [derived](SecretKey::derive) with.
    pub salt: Option<B256>,
}

/// Asks a prover for the public half of the key that it derives with this salt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeriveProverKey {
    pub salt: B256,
}
call!(DeriveProverKey => PublicKey, "/prover/DeriveKey", &[Role::Ledger]);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_of_two_overlapping_rotations_follow_from_the_key_that_signed_them() {
        let [old, first, second, third, stranger] =
            [1, 2, 3, 4, 5].map(|byte| SecretKey::from(B256::repeat_byte(byte)));
        let handovers =
            [(&first, &old), (&second, &old), (&third, &second), (&stranger, &stranger)]
                .map(|(next, last)| Handover::sign(1, next.public(), last));
        let leads = |from: &SecretKey, to: &SecretKey| {
            Handover::lead_to(1, &handovers, from.public(), to.public().into())
        };
        assert!(leads(&old, &first) && leads(&old, &second) && leads(&old, &third));
        assert!(!leads(&old, &stranger) && !leads(&third, &old));
    }
}
