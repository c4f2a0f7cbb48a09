//! The difference between two sets of tombstones. They never expire, so a checkpoint that listed
//! them all would cost more with every refusal in the chain's history.

use serde::{Deserialize, Serialize};

use super::{CrossBlockState, Edit};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TombstoneChanges(Vec<Edit>);

impl CrossBlockState {
    /// Removes the tombstones, price floors and standings, and returns how they differ from `base`'s.
    pub fn take_tombstones(&mut self, base: &Self) -> TombstoneChanges {
        TombstoneChanges(std::mem::take(&mut self.tombstones).edits_from(&base.tombstones))
    }

    /// Undoes [`CrossBlockState::take_tombstones`]. False if the changes do not fit `base`.
    #[must_use]
    pub fn put_tombstones(&mut self, base: &Self, changes: TombstoneChanges) -> bool {
        self.tombstones = base.tombstones.clone();
        changes.0.into_iter().all(|edit| {
            let fits = match &edit {
                Edit::AddTombstone(new) => !self.is_tombstoned(new.sender, new.nonce, new.hash),
                Edit::RemoveTombstone(old) => self.tombstones.has_exactly(old),
                other => matches!(other, Edit::PriceFloor(..) | Edit::Standing(..)),
            };
            fits.then(|| self.apply(edit)).is_some()
        })
    }
}
