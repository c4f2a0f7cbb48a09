//! A replica that has just started, or was frozen, reads the epochs before it takes a command.
//!
//! The chain may have been restored meanwhile. A leader finds that out at its next look, but would
//! acknowledge commands until then, and so would each replica that is elected after it.

use std::{pin::pin, time::Duration};

use tokio::time::{Instant, sleep, timeout};

use super::{
    Timeline,
    store::{self, Store},
};

/// A process that has not run for this long was frozen. A restore takes longer.
const FROZEN_AFTER: Duration = Duration::from_secs(2);
/// An archive that is away must not stop the chain, so it is waited for only this long.
const PATIENCE: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_millis(100);

/// Keeps giving `allow` the time until which commands may be taken.
pub(super) async fn guard(store: &impl Store, own: impl Fn() -> Timeline, allow: impl Fn(Instant)) {
    loop {
        let (mut ran_at, mut is_clear) = (Instant::now(), false);
        allow(ran_at);
        let mut check = pin!(until_clear(store, &own));
        loop {
            tokio::select! {
                () = &mut check, if !is_clear => is_clear = true,
                () = kestrel_net::next_tick(TICK) => {}
            }
            let before = std::mem::replace(&mut ran_at, Instant::now());
            if ran_at >= before + FROZEN_AFTER {
                break;
            }
            if is_clear {
                allow(ran_at + FROZEN_AFTER);
            }
        }
    }
}

async fn until_clear(store: &impl Store, own: &impl Fn() -> Timeline) {
    let read = async {
        loop {
            match store::read(store).await {
                Ok(epochs) => return epochs,
                Err(_) => sleep(TICK).await,
            }
        }
    };
    let Ok(epochs) = timeout(PATIENCE, read).await else { return };
    // Only a leader stops for good, since a survivor may yet bring this replica into its own history.
    while epochs.replacing(own()).is_some() {
        sleep(TICK).await;
    }
}
