//! The bounded tree of valid, uncommitted blocks.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::B256Map;
use kestrel_protocol::log::Cover;
use kestrel_protocol::{BlockHash, Position, Proof, TxHash};

use crate::Block;

/// The most uncommitted blocks on one branch. Past it, a builder lets its pending block grow.
pub const MAX_DEPTH: usize = 128;
/// The most uncommitted blocks in all. Past it, only a child of the head is taken, in place of the
/// newest block; a builder proposes its blocks again when a verifier does not know them.
const MAX_BLOCKS: usize = 2 * MAX_DEPTH;

/// An uncommitted block, and what is known about it.
pub struct UncommittedBlock {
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

impl UncommittedBlock {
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
pub(super) struct UncommittedBlocks(Vec<UncommittedBlock>);

impl UncommittedBlocks {
    pub fn iter(&self) -> impl Iterator<Item = &UncommittedBlock> {
        self.0.iter()
    }

    pub fn get(&self, hash: BlockHash) -> Option<&UncommittedBlock> {
        self.0.iter().find(|uncommitted| uncommitted.hash() == hash)
    }

    pub fn get_mut(&mut self, hash: BlockHash) -> Option<&mut UncommittedBlock> {
        self.0.iter_mut().find(|uncommitted| uncommitted.hash() == hash)
    }

    /// The uncommitted blocks of `branch`, in one pass.
    pub fn along<'a>(
        &'a self,
        branch: &'a [Arc<Block>],
    ) -> impl Iterator<Item = &'a UncommittedBlock> {
        let mut rest = self.iter();
        branch.iter().map(move |block| {
            rest.find(|uncommitted| uncommitted.hash() == block.header.hash())
                .expect("a branch is in the tree")
        })
    }

    pub fn has_capacity_under(&self, parent: &Block, head: &Block) -> bool {
        let depth = (parent.header.number - head.header.number) as usize;
        depth == 0 || (depth < MAX_DEPTH && self.0.len() < MAX_BLOCKS)
    }

    /// Adds a block whose parent is the head or in the tree, unless it is there already.
    pub fn insert(
        &mut self,
        block: Arc<Block>,
        builder: &str,
        cover: Cover,
    ) -> &mut UncommittedBlock {
        let hash = block.header.hash();
        if self.get(hash).is_none() {
            // The newest block has no children.
            let is_parent =
                |uncommitted: &UncommittedBlock| uncommitted.hash() == block.header.parent_hash;
            if self.0.len() >= MAX_BLOCKS {
                self.0.pop_if(|newest| !is_parent(newest));
            }
            self.0.push(UncommittedBlock {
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
        self.0.retain(|uncommitted| {
            let header = &uncommitted.block.header;
            let is_doomed = removed.contains(&header.parent_hash) || uncommitted.holds(tx, digest);
            !(is_doomed && removed.insert(header.hash()))
        });
        !removed.is_empty()
    }

    pub fn keep_descendants_of(&mut self, head: BlockHash) {
        let mut kept = BTreeSet::from([head]);
        self.0.retain(|uncommitted| {
            let header = &uncommitted.block.header;
            kept.contains(&header.parent_hash) && kept.insert(header.hash())
        });
    }

    /// From `head` down, the child that was proposed first.
    pub fn preferred(&self, head: BlockHash, own_only: bool) -> Vec<Arc<Block>> {
        let first_child = |parent: BlockHash| {
            self.iter()
                .filter(|uncommitted| {
                    uncommitted.block.header.parent_hash == parent
                        && (uncommitted.is_own || !own_only)
                })
                .min_by_key(|uncommitted| uncommitted.logged_at.unwrap_or(Position(u64::MAX)))
                .map(|uncommitted| uncommitted.block.clone())
        };
        std::iter::successors(first_child(head), |block| first_child(block.header.hash())).collect()
    }
}
