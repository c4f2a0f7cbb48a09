//! A reply about a recent block that many clients ask for, made once.

use std::sync::Arc;

use kestrel_rpc_types::error::Result;
use kestrel_view::workers::off_thread;
use tokio::sync::Mutex;

/// It keeps the reply for one block. Its lock is held for long only by a thread that is making one.
#[derive(Clone)]
pub struct Memo<T>(Arc<Mutex<Option<(u64, T)>>>);

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + 'static> Memo<T> {
    /// Only one caller at a time runs `make`, so it need not queue behind other reads.
    pub async fn get(
        &self,
        number: u64,
        make: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut kept = self.0.clone().lock_owned().await;
        match reply_for(&kept, number) {
            Some(reply) => Ok(reply),
            // The lock moves to the thread, so a client that hangs up does not start another.
            None => off_thread(move || Ok(kept.insert((number, make()?)).1.clone())).await,
        }
    }

    pub async fn if_made(&self, number: u64) -> Option<T> {
        reply_for(&*self.0.lock().await, number)
    }

    /// As [`Self::get`], for a caller that has a worker's thread.
    pub fn get_blocking(&self, number: u64, make: impl FnOnce() -> Result<T>) -> Result<T> {
        let mut kept = self.0.blocking_lock();
        reply_for(&kept, number).map_or_else(|| Ok(kept.insert((number, make()?)).1.clone()), Ok)
    }
}

fn reply_for<T: Clone>(kept: &Option<(u64, T)>, number: u64) -> Option<T> {
    kept.as_ref().filter(|(made_for, _)| *made_for == number).map(|(_, reply)| reply.clone())
}
