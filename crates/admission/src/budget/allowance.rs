//! What a connection may hold of a budget whatever others do, if the budget has that much
//! [for each](super::Reserve::for_each).
//!
//! The connection counts it by itself. So a small request takes no lock that others share, and opens no
//! account, in any of the budgets that it passes.

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::connections::Connection;

/// Tells a budget from the others of its process.
pub type BudgetId = u64;

/// The units that are held of each budget. There are only a few such budgets.
#[derive(Default)]
pub struct Allowances(Mutex<SmallVec<[(BudgetId, usize); 4]>>);

/// Dropping it gives its units back.
pub struct Allowed {
    connection: Arc<Connection>,
    budget: BudgetId,
    units: usize,
}

impl Allowances {
    pub fn held(&self, budget: BudgetId) -> usize {
        self.0.lock().iter().find(|(id, _)| *id == budget).map_or(0, |(_, held)| *held)
    }

    fn change<T>(&self, budget: BudgetId, change: impl FnOnce(&mut usize) -> T) -> T {
        let mut all = self.0.lock();
        let at = all.iter().position(|(id, _)| *id == budget).unwrap_or_else(|| {
            all.push((budget, 0));
            all.len() - 1
        });
        change(&mut all[at].1)
    }
}

impl Allowed {
    pub fn take(
        connection: &Arc<Connection>,
        (budget, most): (BudgetId, usize),
        units: usize,
    ) -> Option<Self> {
        let take = |held: &mut usize| (units <= most - *held).then(|| *held += units);
        connection.allowances.change(budget, take)?;
        Some(Self { connection: connection.clone(), budget, units })
    }
}

impl Drop for Allowed {
    fn drop(&mut self) {
        self.connection.allowances.change(self.budget, |held| *held -= self.units);
    }
}
