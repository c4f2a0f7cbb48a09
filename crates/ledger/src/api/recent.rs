//! What each write needs of the machine before it is replicated, as that was a moment ago.
//!
//! Under load the machine is locked for most of the time, and a thread that waits for it serves nobody.
//! So all of this is renewed in one read, however many banks are calling.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::map::B256Map;
use kestrel_raft::Replica;
use parking_lot::Mutex;

use super::{
    error::Error,
    server::{Credential, Holder},
};
use crate::rules::{Ledger, Registry};

const FRESH_FOR: Duration = Duration::from_millis(100);
/// A token that has not been used for this long is no longer renewed.
const UNUSED_FOR: Duration = Duration::from_secs(5);

pub struct Recent {
    replica: Replica<Ledger>,
    /// It is taken inside a read of the machine, and never held while waiting for one.
    copy: Mutex<Copied>,
}

struct Copied {
    /// When it was read, and in which history.
    at: Instant,
    forced_s: u64,
    registry: Arc<Registry>,
    /// Only valid tokens, each with its last use.
    holders: B256Map<(Holder, Instant)>,
}

impl Recent {
    pub fn new(replica: &Replica<Ledger>) -> Self {
        let (at, forced_s) = (Instant::now(), replica.forced_s());
        let registry = replica.read(|ledger, _| ledger.registry().clone());
        let copy = Copied { at, forced_s, registry, holders: B256Map::default() };
        Self { replica: replica.clone(), copy: copy.into() }
    }

    /// Only for sharing out the replica, and for writes, whose tokens are checked again before any answer.
    pub fn holder(&self, credential: Credential) -> Result<Holder, Error> {
        let now = self.renew();
        if let Some((holder, used_at)) = self.copy.lock().holders.get_mut(&credential.0) {
            *used_at = now;
            return Ok(*holder);
        }
        self.replica.read(|ledger, _| {
            let holder = Holder::of(credential, ledger)?;
            self.copy.lock().holders.insert(credential.0, (holder, now));
            Ok(holder)
        })
    }

    /// It may lack the newest banks.
    pub fn registry(&self) -> Arc<Registry> {
        self.renew();
        self.copy.lock().registry.clone()
    }

    /// Returns the present time.
    fn renew(&self) -> Instant {
        let (now, forced_s) = (Instant::now(), self.replica.forced_s());
        let is_stale = |copy: &Copied| copy.forced_s != forced_s || now >= copy.at + FRESH_FOR;
        if is_stale(&self.copy.lock()) {
            self.replica.read(|ledger, _| {
                let copy = &mut *self.copy.lock();
                (copy.at, copy.forced_s, copy.registry) =
                    (now, forced_s, ledger.registry().clone());
                copy.holders.retain(|hash, (holder, used_at)| {
                    now < *used_at + UNUSED_FOR
                        && Holder::of(Credential(*hash), ledger).map(|it| *holder = it).is_ok()
                });
            });
        }
        now
    }
}
