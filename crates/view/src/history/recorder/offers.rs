//! Holds a checkpoint back until the recorder has its block.
//!
//! A node that restarted from a later block would have to derive the ones between from an archived
//! state, which may be hours old. Yet restarts must stay quick, so a block waits only briefly.

use std::{sync::Arc, time::Duration};

use kestrel_chain::Block;
use kestrel_follower::Checkpoints;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use crate::read::{blocks::Blocks, past::Recorded};

/// It also bounds the queue, to the blocks of this long.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

pub struct Offers(mpsc::UnboundedSender<(Arc<Block>, Instant)>);

impl Offers {
    pub fn spawn(checkpoints: Checkpoints, blocks: &Blocks) -> Self {
        let (sender, mut offers) = mpsc::unbounded_channel::<(Arc<Block>, _)>();
        let mut recorded = blocks.past.0.subscribe();
        tokio::spawn(async move {
            while let Some((block, deadline)) = offers.recv().await {
                let is_done = |it: &Recorded| {
                    it.newest >= block.header.number || !(it.keeps_state || it.keeps_wallets)
                };
                _ = timeout_at(deadline, recorded.wait_for(is_done)).await;
                checkpoints.offer(block);
            }
        });
        Self(sender)
    }

    /// Takes a block that the history has.
    pub fn offer(&self, block: Arc<Block>) {
        _ = self.0.send((block, Instant::now() + LONGEST_WAIT));
    }
}
