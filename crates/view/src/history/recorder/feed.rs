//! Finalized blocks in order, each with its parent.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_chain::{Block, Diverged};
use kestrel_follower::Replay;
use kestrel_node::Node;
use kestrel_state::Side;

use crate::parts::Parts;

/// Blocks that are ready share a sync, up to this many, or until they have this much gas.
const GROUP_BLOCKS: usize = 64;
const GROUP_GAS: u64 = 200_000_000;
const STRAINED_PAUSE: Duration = Duration::from_secs(1);

/// A parent and its child.
pub type Pair = (Arc<Block>, Arc<Block>);

pub struct Feed<'a> {
    node: &'a Node,
    parts: &'a Parts,
    last: Arc<Block>,
    replay: Option<Replay>,
}

impl<'a> Feed<'a> {
    pub fn after(node: &'a Node, parts: &'a Parts, last: Arc<Block>) -> Self {
        Self { node, parts, last, replay: None }
    }

    /// The last block that it has given.
    pub fn number(&self) -> u64 {
        self.last.header.number
    }

    /// At least one block, and none past the node's head.
    pub async fn next(&mut self) -> Result<Vec<Pair>, Diverged> {
        let (mut views, number) = (self.parts.blocks.views.subscribe(), self.number());
        _ = views.wait_for(|view| view.head_number() > number).await;
        let (mut group, mut gas) = (Vec::new(), 0);
        while self.number() < self.parts.blocks.head_number()
            && group.len() < GROUP_BLOCKS
            && gas < GROUP_GAS
        {
            let block = self.child().await?;
            gas += block.header.gas_used;
            group.push((std::mem::replace(&mut self.last, block.clone()), block));
        }
        Ok(group)
    }

    async fn child(&mut self) -> Result<Arc<Block>, Diverged> {
        let (blocks, number) = (&self.parts.blocks, self.number() + 1);
        let live = blocks.view().finalized(number).map(|live| live.block.clone());
        if let Some(block) = live.filter(|_| number > blocks.started_from) {
            self.replay = None;
            return Ok(block);
        }
        // Deriving takes the threads of the chain itself.
        while self.parts.load.is_strained(Instant::now()) {
            tokio::time::sleep(STRAINED_PAUSE).await;
        }
        // A block since the node's start shares its state with the chain, which has moved on.
        let is_shared = self.number() >= blocks.started_from;
        let last = || if is_shared { self.last.aside(Side::Copy) } else { self.last.clone() };
        let start = || Replay::new(&self.node.net, last());
        Ok(self.replay.get_or_insert_with(start).next().await?.block)
    }
}
