//! JSON about the head that many clients ask for, made once for each block.

use std::sync::Arc;

use tokio::sync::Mutex;

use super::Json;
use crate::{error::Result, workers::off_thread};

#[derive(Default)]
pub struct HeadMemo(Arc<Mutex<Option<(u64, Json)>>>);

impl HeadMemo {
    /// Only one caller at a time runs `make`, so it need not queue behind other reads.
    pub async fn get(
        &self,
        number: u64,
        make: impl FnOnce() -> Result<Json> + Send + 'static,
    ) -> Result<Json> {
        let mut latest = self.0.clone().lock_owned().await;
        match &*latest {
            Some((made_for, reply)) if *made_for == number => Ok(reply.clone()),
            // The lock moves to the thread, so a client that hangs up does not start another.
            _ => off_thread(move || Ok(latest.insert((number, make()?)).1.clone())).await,
        }
    }
}
