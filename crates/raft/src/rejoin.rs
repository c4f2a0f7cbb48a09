//! The old-disk rule.
//!
//! Raft assumes that a disk never forgets, and a replica cannot tell that its disk is old. So after
//! every start a replica is *recovering*, and says so with each vote and acknowledgement.
//!
//! 1. A set of votes or acknowledgements is a quorum if its rejoined members alone are a majority,
//!    or if it is so large that it shares two members with every majority (3 of 3, 4 of 5). One of
//!    those two has not forgotten.
//! 2. A replica rejoins when it applies an entry that carries its boot nonce. That entry was
//!    appended after the boot and committed under rule 1.
//! 3. A vote is granted once. A candidate that forgot its term cannot win that term again and
//!    write different entries under the same log IDs.
//!
//! The running replica and the model check both decide with the functions here.

use serde::{Deserialize, Serialize};

/// Names one start of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Nonce(pub u128);

/// Whether a replica's disk is known to hold all that it ever promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Standing {
    Recovering(Nonce),
    Rejoined,
}

impl Standing {
    /// Rule 2: the standing after applying a committed entry that carries `nonces`.
    pub fn after_applying(self, nonces: &[Nonce]) -> Self {
        match self {
            Self::Recovering(nonce) if nonces.contains(&nonce) => Self::Rejoined,
            unchanged => unchanged,
        }
    }
}

/// Rule 1: whether distinct members with these standings are a quorum of `voters`.
pub fn is_quorum(voters: usize, answers: impl IntoIterator<Item = Standing>) -> bool {
    let (mut all, mut rejoined) = (0, 0);
    for standing in answers {
        all += 1;
        rejoined += usize::from(standing == Standing::Rejoined);
    }
    let majority = voters / 2 + 1;
    let large = (voters + 2 - majority).min(voters).max(1);
    rejoined >= majority || all >= large
}

/// Rule 3: whether a replica that last voted for `current` may consider `asked`.
pub fn is_new_ballot<B: Ord>(current: &B, asked: &B) -> bool {
    asked > current
}
