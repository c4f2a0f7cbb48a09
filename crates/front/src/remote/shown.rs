//! The most that a front has shown its clients, which it must not take back.
//!
//! A recovery may undo all of it. So it is kept with its recovery number, and counts only while that
//! is the front's. Nothing has to be cleared at the moment when the number rises.

use kestrel_node::data_dir::DataIdentity;
use kestrel_rpc_types::mark::{Floor, Shown};
use parking_lot::{Mutex, MutexGuard};

pub struct ShownSoFar {
    data: DataIdentity,
    highest: Mutex<Highest>,
}

#[derive(Default)]
struct Highest {
    recovery: u64,
    head: u64,
    floor: Floor,
}

impl ShownSoFar {
    pub fn new(data: DataIdentity) -> Self {
        Self { data, highest: Mutex::default() }
    }

    /// No client has been shown a later head. An answer from an earlier one is not given even as stale.
    pub fn head(&self) -> u64 {
        self.current().head
    }

    /// The same for what is not final. An rpc node waits to reach it before it answers.
    pub fn floor(&self) -> Floor {
        self.current().floor.clone()
    }

    /// Notes what an rpc node has said under `recovery`, and gives the highest head under that number.
    /// It is `None` if the number is no longer the front's.
    pub fn raise(&self, recovery: u64, head: u64, provisional: Option<Shown>) -> Option<u64> {
        let mut highest = self.current();
        (highest.recovery == recovery).then_some(())?;
        highest.head = highest.head.max(head);
        provisional.into_iter().for_each(|shown| highest.floor.raise(shown));
        Some(highest.head)
    }

    fn current(&self) -> MutexGuard<'_, Highest> {
        let mut highest = self.highest.lock();
        let recovery = self.data.recovery();
        if highest.recovery != recovery {
            *highest = Highest { recovery, ..Highest::default() };
        }
        highest
    }
}
