//! The difference between two sets of tombstones. They never expire, so a checkpoint that listed
//! them all would cost more with every refusal in the chain's history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{CrossBlockState, Edit};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TombstoneChanges(Vec<Edit>);

impl CrossBlockState {
    /// Removes the tombstones and price floors, and returns how they differ from `base`'s.
    pub fn take_tombstones(&mut self, base: &Self) -> TombstoneChanges {
        let (old, new) = (&base.tombstones, std::mem::take(&mut self.tombstones));
        let (removed, added) = new.diff(old);
        let mut gone = BTreeMap::from_iter(old.floors());
        let mut floors = new.floors();
        floors.retain(|(sender, floor)| gone.remove(sender) != Some(*floor));
        let edits = (removed.into_iter().map(Edit::RemoveTombstone))
            .chain(added.into_iter().map(Edit::AddTombstone))
            .chain(gone.into_keys().map(|sender| Edit::PriceFloor(sender, None)))
            .chain(floors.into_iter().map(|(sender, floor)| Edit::PriceFloor(sender, Some(floor))));
        TombstoneChanges(edits.collect())
    }

    /// Undoes [`CrossBlockState::take_tombstones`]. False if the changes do not fit `base`.
    #[must_use]
    pub fn put_tombstones(&mut self, base: &Self, changes: TombstoneChanges) -> bool {
        self.tombstones = base.tombstones.clone();
        changes.0.into_iter().all(|edit| {
            let fits = match &edit {
                Edit::AddTombstone(new) => !self.is_tombstoned(new.sender, new.nonce, new.hash),
                Edit::RemoveTombstone(old) => self.tombstones.has_exactly(old),
                other => matches!(other, Edit::PriceFloor(..)),
            };
            fits.then(|| self.apply(edit)).is_some()
        })
    }
}
