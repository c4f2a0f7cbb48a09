//! The calls by which blocks get their proofs.
//!
//! Builders post the blocks that they want proved to the log's leader, which keeps the table of
//! jobs. It assigns each job to a prover, which holds it by a lease that it renews. None of this is
//! stored, and no promise rests on it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{BlockHash, BlockHeader, Proof, Role, call};

/// How often a builder repeats its post, and a prover renews its lease.
pub const HEARTBEAT_MS: u64 = 250;
/// The most blocks in a post or a job, which is as many as can be in flight.
pub const MAX_BLOCKS: usize = 128;

/// The blocks that one prover proves together. They take one proof's time, and each gets a proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The block that names the job.
    pub header: BlockHeader,
    /// The blocks before it, oldest first.
    pub earlier: Vec<BlockHeader>,
}

impl Job {
    /// A job of these blocks, oldest first, unless there are none.
    pub fn of(headers: impl IntoIterator<Item = BlockHeader>) -> Option<Self> {
        let mut earlier = Vec::from_iter(headers);
        Some(Self { header: earlier.pop()?, earlier })
    }

    /// Oldest first.
    pub fn headers(&self) -> impl Iterator<Item = &BlockHeader> {
        self.earlier.iter().chain([&self.header])
    }

    pub fn hashes(&self) -> Vec<BlockHash> {
        self.headers().map(BlockHeader::hash).collect()
    }
}

/// What a job gives: a proof for each of its blocks.
pub type Proofs = Vec<(BlockHash, Proof)>;

/// Replaces what one builder wants proved. It binds no other builder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PostBlocks {
    pub builder: String,
    /// On the builder's clock. It rises with each post, so that one that was overtaken is ignored.
    pub sent_ms: u64,
    pub wants: Wants,
    /// [`Posted::leased`] of the last reply. A new leader waits to hear from those blocks' provers.
    pub leased: BTreeSet<BlockHash>,
}
call!(PostBlocks => Posted, "/log/PostBlocks", &[Role::Builder, Role::Log]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wants {
    /// Oldest first.
    pub blocks: Vec<BlockHeader>,
    /// It wants no other block up to this number. Work on the later blocks of its earlier posts goes
    /// on, since after a restart or a rewind it may seal them again.
    pub through: u64,
    /// The provers that have lately given it a bad proof.
    pub distrusted: BTreeSet<String>,
    pub terms: Terms,
}

/// How a builder's blocks are to be proved. The log follows no blocks, so it has no parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub block_interval_ms: u64,
    pub longest_proof_ms: u64,
    /// The most gas in a job of several blocks.
    pub job_gas: u64,
    /// Whether a job gets a second prover when one is spare.
    pub wants_copies: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posted {
    /// The posted blocks that a prover is working on.
    pub leased: BTreeSet<BlockHash>,
    /// The proofs that posted blocks have already, each with its prover. The log has checked none.
    pub proofs: Vec<(String, BlockHash, Proof)>,
}

/// Says what a prover is doing, which renews its lease. The reply repeats an unacknowledged [`Assign`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Renew {
    pub prover: String,
    /// It rises whenever the prover starts, ends a job, takes one or begins to drain.
    pub serial: u64,
    /// The blocks of its job, if it has one.
    pub blocks: Vec<BlockHash>,
    /// How long ago that job started.
    pub worked_ms: u64,
    /// How long its last job took, if that was recent.
    pub took_ms: Option<u64>,
    /// What its last job gave, until it takes another.
    pub proofs: Proofs,
    /// Its usual round trip to the log's leader.
    pub round_trip_ms: u64,
    /// It takes no job, because it is about to exit.
    pub is_draining: bool,
}
call!(Renew => Option<Assign>, "/log/Renew", &[Role::Prover, Role::Log]);

/// Gives a prover a job, or with none, ends the one that it has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assign {
    /// It is void unless this is still the prover's [`Renew::serial`], so a late copy does nothing.
    pub serial: u64,
    pub job: Option<Job>,
}
call!(Assign => (), "/prover/Assign", &[Role::Log]);

/// Gives a builder new proofs, sooner than the log can and even while that is away.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deliver {
    pub proofs: Proofs,
}
call!(Deliver => (), "/builder/Deliver", &[Role::Prover]);
