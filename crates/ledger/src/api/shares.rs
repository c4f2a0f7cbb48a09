//! Each party's share of a replica, so that one party's flood queues behind itself alone.

use std::collections::BTreeMap;

use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    error::Error,
    limits::{PARTY_CALLS, PARTY_HISTORY_READERS, PARTY_RUNNING_CALLS, PARTY_SUBSCRIPTIONS},
};
use crate::rules::{GenesisConfig, Party};

/// Tokens that this replica does not know have one share between them.
pub struct Shares(BTreeMap<Option<Party>, Share>);

pub struct Share {
    calls: Semaphore,
    running_calls: Semaphore,
    subscriptions: Semaphore,
    pub history_readers: Semaphore,
}

impl Shares {
    pub fn new(genesis_config: &GenesisConfig) -> Self {
        let share = || Share {
            calls: Semaphore::new(PARTY_CALLS),
            running_calls: Semaphore::new(PARTY_RUNNING_CALLS),
            subscriptions: Semaphore::new(PARTY_SUBSCRIPTIONS),
            history_readers: Semaphore::new(PARTY_HISTORY_READERS),
        };
        Self(
            genesis_config
                .parties()
                .map(Some)
                .chain([None])
                .map(|party| (party, share()))
                .collect(),
        )
    }

    pub fn of(&self, party: Option<Party>) -> &Share {
        &self.0[&party]
    }
}

impl Share {
    /// Runs `call` when its turn comes.
    pub async fn run<T>(&self, call: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let _place = self.calls.try_acquire().map_err(|_| Error::Busy)?;
        let _turn = self.running_calls.acquire().await;
        call.await
    }

    pub fn subscribe(&self) -> Result<SemaphorePermit<'_>, Error> {
        self.subscriptions.try_acquire().map_err(|_| Error::Busy)
    }
}
