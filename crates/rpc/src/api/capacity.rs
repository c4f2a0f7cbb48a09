//! The room in a reply that lists a block's contents. One that cannot be sent is given up as soon as
//! that shows, with an error that names another way to the same data.

use std::sync::atomic::{AtomicUsize, Ordering};

use kestrel_rpc_types::{
    error::{Error, Result},
    limits::SERVER,
};
use kestrel_view::read::{block_reader::BlockReader, reach};
use serde::Serialize;

use super::{Json, json};

/// More than a reply has around its list.
const WRAPPING_BYTES: usize = 64 << 10;

pub struct ReplyCapacity {
    used_bytes: AtomicUsize,
    /// What the reply has from an earlier read.
    earlier_bytes: usize,
    advice: &'static str,
}

impl ReplyCapacity {
    pub fn new(advice: &'static str) -> Self {
        Self { used_bytes: AtomicUsize::new(WRAPPING_BYTES), earlier_bytes: 0, advice }
    }

    pub fn after(self, earlier_bytes: usize) -> Self {
        Self { earlier_bytes, ..self }
    }

    /// Renders one item of `block`, or fails with [`Error::Limit`].
    pub fn json(&self, block: &BlockReader, item: &impl Serialize) -> Result<Json> {
        let item = json(item)?;
        let (bytes, limit) = (item.get().len() + 1, SERVER.response_bytes);
        let used_bytes = self.used_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes;
        reach::current().may_hold(used_bytes)?;
        if self.earlier_bytes + used_bytes > limit {
            let (number, mib, advice) = (block.header().number, limit >> 20, self.advice);
            let problem = format!("block {number:#x} does not fit a reply of {mib} MiB; {advice}");
            return Err(Error::Limit(problem));
        }
        Ok(item)
    }
}
