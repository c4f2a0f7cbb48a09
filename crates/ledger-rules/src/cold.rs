//! Listing the [runs](kestrel_machine::runs) that hold the old rows of the tables which only grow.

use kestrel_machine::{
    Tables,
    runs::{self, Run},
};
use kestrel_protocol::{Fork, ledger::Recovery};
use serde::{Deserialize, Serialize};

use super::{Ledger, Migration, tables::ROOT};

/// A run that the leader has archived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewRun {
    /// The last recovery before its rows were read. A later one may have undone some of them.
    pub after: Recovery,
    pub run: Run,
    /// The IDs of the runs that it takes the place of.
    pub merged: Vec<u64>,
}

impl Ledger {
    /// The rows of release 0.1.0 must have moved first, since that writes some rows twice.
    pub fn takes_runs(&self) -> bool {
        self.has(Fork::ColdTables) && *self.migration() == Migration::Done
    }

    pub(super) fn add_run(&self, new: &NewRun, tables: &mut dyn Tables) {
        if self.takes_runs() && new.after == self.recovery() {
            runs::add(ROOT, new.run, &new.merged, tables);
        }
    }
}
