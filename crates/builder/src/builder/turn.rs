//! Whose turn it is. Builders have no leader: each waits one stagger for every builder ranked
//! ahead of it, and then takes any step that is still not done.
//!
//! Rank counts round the ring of builders from the one that proposed the tip. So a builder's death
//! costs one stagger once, not once a block.

use std::collections::BTreeMap;

use kestrel_chain::Chain;
use kestrel_protocol::BlockHash;

/// Longer than a healthy builder needs for any step on a small block.
const STAGGER_MS: u64 = 300;
/// Large blocks lengthen it. Repeating their steps would double Harrowgate's work on their legs.
const TXS_PER_STAGGER_MS: usize = 300;

/// A step that some builder must take.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    SealChildOf(BlockHash),
    Cover(BlockHash),
    Prove(BlockHash),
    Copy(BlockHash),
    Commit(BlockHash),
}

pub struct Turn {
    name: String,
    /// Sorted, and including this one.
    builders: Vec<String>,
    last_proposer: Option<String>,
    rank: u64,
    stagger_ms: u64,
    now_ms: u64,
    /// When each task was first found undone: those asked about in this step, and in the last.
    undone: BTreeMap<Task, u64>,
    undone_before: BTreeMap<Task, u64>,
}

impl Turn {
    pub fn new(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            builders: vec![name.to_owned()],
            last_proposer: None,
            rank: 0,
            stagger_ms: STAGGER_MS,
            now_ms: 0,
            undone: BTreeMap::new(),
            undone_before: BTreeMap::new(),
        }
    }

    pub fn set_builders(&mut self, builders: &[String]) {
        self.builders = builders.iter().chain([&self.name]).cloned().collect();
        self.builders.sort();
        self.builders.dedup();
    }

    /// Starts a step. A task that the last step did not ask about is done.
    pub fn update(&mut self, now_ms: u64, chain: &Chain, is_in_the_ring: bool) {
        // Once it is this builder's to seal, its own denials may rewind it to before the cut.
        let seal = Task::SealChildOf(chain.tip().hash());
        let is_sealing = self.undone.get(&seal).is_some_and(|since_ms| self.has_waited(*since_ms));
        self.undone_before = std::mem::take(&mut self.undone);
        if is_sealing {
            self.undone_before.insert(seal, 0);
            self.undone.insert(seal, 0);
        }
        self.now_ms = now_ms;
        let txs = chain.tip().txs.len().max(chain.pending().txs().len());
        self.stagger_ms = STAGGER_MS + (txs / TXS_PER_STAGGER_MS) as u64;
        if let Some(tip) = chain.uncommitted_on_branch().last() {
            self.last_proposer = Some(tip.builder.clone());
        }
        let first = self.last_proposer.as_ref().map_or(0, |name| self.place_of(name));
        let count = self.builders.len();
        let ahead = (self.place() + count - first % count) % count;
        self.rank = if is_in_the_ring { ahead as u64 } else { 0 };
    }

    /// Notes that `task` is undone, and says whether this builder should do it.
    pub fn is_due(&mut self, task: Task) -> bool {
        let first_seen_ms = self.undone_before.get(&task).copied().unwrap_or(self.now_ms);
        self.undone.insert(task, first_seen_ms);
        self.has_waited(first_seen_ms)
    }

    fn has_waited(&self, since_ms: u64) -> bool {
        self.now_ms >= since_ms + self.rank * self.stagger_ms
    }

    pub fn rank(&self) -> u64 {
        self.rank
    }

    /// This builder's fixed place in the ring.
    pub fn place(&self) -> usize {
        self.place_of(&self.name)
    }

    /// A builder that has left counts as the next one in the ring.
    fn place_of(&self, name: &String) -> usize {
        self.builders.partition_point(|builder| builder < name)
    }
}
