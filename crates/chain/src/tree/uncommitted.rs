//! The bounded tree of valid, uncommitted blocks.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::B256Map;
use kestrel_protocol::log::Cover;
use kestrel_protocol::{BlockHash, Position, Proof, TxHash};

use crate::Block;

/// The most uncommitted blocks on one branch. Past it, a builder lets its draft grow.
pub const MAX_DEPTH: usize = 128;
/// The most uncommitted blocks in all. Past it, only a child of the head is taken, in place of the
/// newest block; a builder proposes its blocks again when a verifier does not know them.
const MAX_BLOCKS: usize = 2 * MAX_DEPTH;

/// An uncommitted block, and what is known about it.
pub struct Fork {
    pub block: Arc<Block>,
    /// The builder whose proposal came first.
    pub builder: String,
    pub cover: Cover,
    pub proof: Option<Proof>,
    /// Whether this node sealed it as a builder.
    pub is_own: bool,
    /// Where it was first proposed; `None` while its own builder waits to see that.
    pub logged_at: Option<Position>,
    /// Each transaction's place in `block.legs`.
    legs_by_tx: B256Map<usize>,
}

impl Fork {
    pub fn hash(&self) -> BlockHash {
        self.block.header.hash()
    }

    pub(super) fn logged(&mut self, at: Position, builder: &str, cover: Cover) {
        if self.logged_at.is_none() {
            self.logged_at = Some(at);
            builder.clone_into(&mut self.builder);
        }
        if (cover.epoch, cover.until_ms) > (self.cover.epoch, self.cover.until_ms) {
            self.cover = cover;
        }
    }

    fn holds(&self, tx: TxHash, digest: B256) -> bool {
        self.legs_by_tx.get(&tx).is_some_and(|&index| self.block.legs[index].digest() == digest)
    }
}

/// Parents come before their children.
#[derive(Default)]
pub(super) struct Forks(Vec<Fork>);

impl Forks {
    pub fn iter(&self) -> impl Iterator<Item = &Fork> {
        self.0.iter()
    }

    pub fn get(&self, hash: BlockHash) -> Option<&Fork> {
        self.0.iter().find(|fork| fork.hash() == hash)
    }

    pub fn get_mut(&mut self, hash: BlockHash) -> Option<&mut Fork> {
        self.0.iter_mut().find(|fork| fork.hash() == hash)
    }

    /// The forks of `branch`, in one pass.
    pub fn along<'a>(&'a self, branch: &'a [Arc<Block>]) -> impl Iterator<Item = &'a Fork> {
        let mut rest = self.iter();
        branch.iter().map(move |block| {
            rest.find(|fork| fork.hash() == block.header.hash()).expect("a branch is in the tree")
        })
    }

    pub fn has_room_under(&self, parent: &Block, head: &Block) -> bool {
        let depth = (parent.header.number - head.header.number) as usize;
        depth == 0 || (depth < MAX_DEPTH && self.0.len() < MAX_BLOCKS)
    }

    /// Adds a block whose parent is the head or in the tree, unless it is there already.
    pub fn insert(&mut self, block: Arc<Block>, builder: &str, cover: Cover) -> &mut Fork {
        let hash = block.header.hash();
        if self.get(hash).is_none() {
            // The newest block has no children.
            let is_parent = |fork: &Fork| fork.hash() == block.header.parent_hash;
            if self.0.len() >= MAX_BLOCKS {
                self.0.pop_if(|newest| !is_parent(newest));
            }
            self.0.push(Fork {
                legs_by_tx: block.legs.iter().enumerate().map(|(i, legs)| (legs.tx, i)).collect(),
                block,
                builder: builder.to_owned(),
                cover,
                proof: None,
                is_own: false,
                logged_at: None,
            });
        }
        self.get_mut(hash).expect("it was just found or added")
    }

    /// Removes the blocks that hold these legs, and their descendants. Returns whether there were any.
    pub fn remove_holders_of(&mut self, tx: TxHash, digest: B256) -> bool {
        let mut removed = BTreeSet::new();
        self.0.retain(|fork| {
            let header = &fork.block.header;
            let is_doomed = removed.contains(&header.parent_hash) || fork.holds(tx, digest);
            !(is_doomed && removed.insert(header.hash()))
        });
        !removed.is_empty()
    }

    pub fn keep_descendants_of(&mut self, head: BlockHash) {
        let mut kept = BTreeSet::from([head]);
        self.0.retain(|fork| {
            let header = &fork.block.header;
            kept.contains(&header.parent_hash) && kept.insert(header.hash())
        });
    }

    /// From `head` down, the child that was proposed first.
    pub fn preferred(&self, head: BlockHash, own_only: bool) -> Vec<Arc<Block>> {
        let first_child = |parent: BlockHash| {
            self.iter()
                .filter(|fork| {
                    fork.block.header.parent_hash == parent && (fork.is_own || !own_only)
                })
                .min_by_key(|fork| fork.logged_at.unwrap_or(Position(u64::MAX)))
                .map(|fork| fork.block.clone())
        };
        std::iter::successors(first_child(head), |block| first_child(block.header.hash())).collect()
    }
}
