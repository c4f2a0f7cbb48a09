//! Keeps one [`Forecast`] for all who prepare a transaction while execution waits for Harrowgate.
//!
//! It is made only when somebody asks, and extended by what the log has gained since. So however
//! many ask, each scenario executes a waiting record once.

use std::{sync::Arc, time::Duration};

use kestrel_chain::{Forecast, Outlook};
use kestrel_rpc_types::{
    cpu::within,
    error::{Error, Result},
    limits::QUEUED_LOOKUPS,
};
use tokio::sync::{mpsc, oneshot};

use crate::{
    follow::progress::Progress,
    read::{barrier::CROWDED, pending::Pending},
};

/// How long a read waits for the forecast, which goes on without it.
const FORECAST_TIME: Duration = Duration::from_secs(5);
/// While nobody asks, it is checked this often whether the forecast is still of use.
const IDLE_CHECK: Duration = Duration::from_secs(1);

/// If every waiting leg is held, and if every one is denied.
pub type Outlooks = Arc<[Outlook; 2]>;

#[derive(Clone)]
pub struct Forecaster(mpsc::Sender<oneshot::Sender<Outlooks>>);

impl Forecaster {
    pub fn spawn(pending: Arc<Pending>, progress: Arc<Progress>) -> Self {
        let (askers, waiting) = mpsc::channel(QUEUED_LOOKUPS);
        tokio::spawn(Keeper { pending, progress, forecast: None }.serve(waiting));
        Self(askers)
    }

    /// They cover every record that the driver had when this was called.
    pub async fn outlooks(&self) -> Result<Outlooks> {
        let (asker, answer) = oneshot::channel();
        self.0.try_send(asker).or(Err(CROWDED))?;
        within(FORECAST_TIME, answer).await.and_then(|answer| answer.ok()).ok_or_else(|| {
            Error::Unavailable(
                "cannot tell: this node has yet to try the accepted transactions that wait for \
                 Harrowgate; ask again later"
                    .into(),
            )
        })
    }
}

struct Keeper {
    pending: Arc<Pending>,
    progress: Arc<Progress>,
    forecast: Option<Forecast>,
}

impl Keeper {
    async fn serve(mut self, mut waiting: mpsc::Receiver<oneshot::Sender<Outlooks>>) {
        loop {
            let mut askers = Vec::new();
            let asked = waiting.recv_many(&mut askers, QUEUED_LOOKUPS);
            match tokio::time::timeout(IDLE_CHECK, asked).await {
                Ok(0) => return,
                Ok(_) => {
                    let Some(outlooks) = self.extend().await else { continue };
                    askers.into_iter().for_each(|asker| _ = asker.send(outlooks.clone()));
                }
                Err(_) => {
                    let executed = self.progress.executed();
                    if let Some(old) = self.forecast.take_if(|it| it.cursor().end <= executed) {
                        kestrel_net::blocking(move || drop(old)).await;
                    }
                }
            }
        }
    }

    /// Takes the forecast to where the log ends now. `None` if the driver gives it nothing to go on.
    async fn extend(&mut self) -> Option<Outlooks> {
        let mut goal = None;
        loop {
            let cursor = self.forecast.as_ref().map(Forecast::cursor);
            let input = self.pending.forecast_input(cursor).await?;
            let (goal, old) = (*goal.get_or_insert(input.log_end), self.forecast.take());
            let progress = self.progress.clone();
            let (forecast, outlooks) = kestrel_net::blocking(move || {
                let forecast = Forecast::advance(old, input);
                let is_there = forecast.cursor().end >= goal;
                let outlooks = is_there.then(|| Arc::new(forecast.outlooks(progress.unix_ms())));
                (forecast, outlooks)
            })
            .await;
            self.forecast = Some(forecast);
            if outlooks.is_some() {
                return outlooks;
            }
        }
    }
}
