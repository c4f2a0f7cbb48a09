//! Reads the draft, which is the state after every transaction accepted so far.
//!
//! The driver writes the draft under a lock. A reader takes that lock for a few lookups or one copy,
//! and never executes under it, so a slow call cannot stall the chain.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{Address, map::HashMap};
use kestrel_chain::{AccountView, Chain, Step};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

/// Copies are spaced by this many times what the last one cost, which caps the driver's loss.
const COPY_SPACING: u32 = 10;
const LONGEST_SPACING: Duration = Duration::from_millis(500);

pub struct Pending {
    chain: RwLock<Chain>,
    latest: Mutex<Option<Snapshot>>,
}

struct Snapshot {
    state: Arc<kestrel_chain::Pending>,
    taken_at: Instant,
    next_at: Instant,
}

impl Pending {
    pub fn new(chain: Chain) -> Self {
        Self { chain: RwLock::new(chain), latest: Mutex::default() }
    }

    /// For the driver alone.
    pub fn drive(&self) -> RwLockWriteGuard<'_, Chain> {
        self.chain.write()
    }

    /// The accounts, unless the driver keeps the draft for longer than `patience`.
    pub fn try_accounts(
        &self,
        addresses: &[Address],
        patience: Duration,
    ) -> Option<Vec<AccountView>> {
        let chain = self.chain.try_read_for(patience)?;
        Some(addresses.iter().map(|address| chain.draft().account(*address)).collect())
    }

    /// The accounts, with nonces that also count what a full draft has had to leave in the log.
    /// This blocks while the driver works.
    pub fn accounts(&self, addresses: &[Address]) -> Vec<AccountView> {
        let chain = self.chain.read();
        let draft = chain.draft();
        let mut left_out: HashMap<Address, BTreeSet<u64>> = HashMap::default();
        if draft.is_full() {
            let parked = |sender| draft.parked_by(sender).map(|tx| tx.nonce).collect();
            left_out.extend(addresses.iter().map(|sender| (*sender, parked(*sender))));
            for step in chain.steps_from(draft.end()) {
                if let Step::Tx(tx) = step
                    && let Some(nonces) = left_out.get_mut(&tx.sender)
                {
                    nonces.insert(tx.nonce);
                }
            }
        }
        let account = |address: &Address| {
            let mut account = draft.account(*address);
            while left_out.get(address).is_some_and(|nonces| nonces.contains(&account.nonce)) {
                account.nonce += 1;
            }
            account
        };
        addresses.iter().map(account).collect()
    }

    /// A copy of the draft's state, taken after `asked_at`. This blocks.
    pub fn snapshot(&self, asked_at: Instant) -> Arc<kestrel_chain::Pending> {
        let mut latest = self.latest.lock();
        if let Some(latest) = &*latest {
            if latest.taken_at >= asked_at {
                return latest.state.clone();
            }
            std::thread::sleep(latest.next_at.saturating_duration_since(Instant::now()));
        }
        let chain = self.chain.read();
        let (taken_at, state) = (Instant::now(), Arc::new(chain.draft().pending()));
        drop(chain);
        let next_at = taken_at + (taken_at.elapsed() * COPY_SPACING).min(LONGEST_SPACING);
        *latest = Some(Snapshot { state: state.clone(), taken_at, next_at });
        state
    }

    /// Frees the copy if no call has needed one lately, since it keeps an old block alive.
    pub fn release_snapshot(&self, now: Instant) {
        if let Some(mut latest) = self.latest.try_lock() {
            latest.take_if(|latest| now > latest.next_at + LONGEST_SPACING);
        }
    }
}
