//! How new a head each read needs, and how a client can tell that a reply may be out of date.
//!
//! It matters only once the check of Harrowgate's head has failed. The reply is then marked stale,
//! but stock clients ignore that. So a read that they would take for the latest first makes sure that
//! no other rpc node has shown more.

use std::sync::Arc;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::U64;
use kestrel_rpc_types::error::{Result, left_behind};
use kestrel_view::read::shown::Unheard;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::{Api, Args, Methods, Params};

pub fn register(methods: &mut Methods) {
    methods.add_unchecked("kestrel_checkHead", check_head);
}

/// The head from which a read may be answered.
#[derive(Clone, Copy)]
pub enum Need {
    /// One with every block that any node has shown.
    Newest,
    /// The same, unless this node has that block, which then cannot change.
    Block(BlockId),
    /// The same, but it does without a node that cannot be asked. It is for what a wallet reads to make
    /// a payment or to follow it, where an old answer costs only time.
    NewestKnown,
    /// Any, since its answer does not depend on the head, or is for clients that know the mark.
    Any,
}

impl Need {
    /// For a method that names its block in the parameter at `INDEX`, and reads the head if not.
    pub fn block_at<const INDEX: usize>(params: &Params) -> Self {
        let mut args = Args::new(params);
        (0..INDEX).for_each(|_| _ = args.optional::<IgnoredAny>(""));
        match args.optional("block") {
            Ok(id) => id.map_or(Self::Newest, Self::Block),
            // The method will say what is wrong.
            Err(_) => Self::Any,
        }
    }
}

impl Api {
    /// Waits until this node's head will do for a read that has just arrived.
    pub(super) async fn await_head(&self, need: impl FnOnce() -> Need) -> Result<()> {
        match self.head_check.before_read(&self.request).await? {
            true => Ok(()),
            false => Box::pin(self.await_head_without_harrowgate(need())).await,
        }
    }

    async fn await_head_without_harrowgate(&self, need: Need) -> Result<()> {
        match need {
            Need::Any => Ok(()),
            Need::Block(id) if self.has_final(id) => Ok(()),
            Need::Newest | Need::Block(_) => self.head_check.reach_all_shown().await,
            // A node that reaches neither its peers nor the log is the one that is cut off.
            Need::NewestKnown => {
                let may_do_without = |it| async move {
                    it == Unheard::OldNodes || self.barrier.log_end(&self.request).await.is_ok()
                };
                self.head_check.reach_shown(may_do_without).await
            }
        }
    }

    fn has_final(&self, id: BlockId) -> bool {
        let view = self.blocks.view();
        match id {
            BlockId::Hash(hash) => view.finalized_by_hash(hash.block_hash).is_some(),
            BlockId::Number(BlockNumberOrTag::Number(number)) => number <= view.head_number(),
            BlockId::Number(tag) => tag.is_earliest(),
        }
    }
}

/// What the headers say, for a WebSocket or a library that hides them.
async fn check_head(api: Arc<Api>, _: Params) -> Result<Value> {
    let is_current = api.head_check.wait(&api.request).await;
    let recovery = api.sync.data.recovery();
    if api.sync.has_uncompared_recovery() {
        return Err(left_behind());
    }
    Ok(json!({
        "stale": !is_current,
        "number": U64::from(api.blocks.head_number()),
        "genesis": api.genesis,
        "generation": U64::from(api.sync.generation),
        "recovery": U64::from(recovery),
    }))
}
