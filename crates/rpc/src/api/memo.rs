//! JSON about the head that many clients ask for, made once for each block.

use tokio::sync::Mutex;

use super::Json;
use crate::{error::Result, workers::off_thread};

#[derive(Default)]
pub struct HeadMemo(Mutex<Option<(u64, Json)>>);

impl HeadMemo {
    /// Only one caller at a time runs `make`, so it need not queue behind other reads.
    pub async fn get(
        &self,
        number: u64,
        make: impl FnOnce() -> Result<Json> + Send + 'static,
    ) -> Result<Json> {
        let mut latest = self.0.lock().await;
        match &*latest {
            Some((made_for, reply)) if *made_for == number => Ok(reply.clone()),
            _ => Ok(latest.insert((number, off_thread(make).await?)).1.clone()),
        }
    }
}
