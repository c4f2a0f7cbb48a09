//! What the generator knows of each allocation, and so which ones a leg or an edit may pick.
//!
//! It learns of harm when it sends the edit, and of help only when Harrowgate answers, so a good
//! leg can fail only if an edit or an expiry overtakes it.

use rand::Rng;

use super::ranks::Ranks;
use crate::{
    history::{AllocationId, BankId},
    workload::EditKind,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Creating,
    Offered,
    /// An acceptance, or its withdrawal, is on its way.
    Changing,
    Live,
    /// Revoked, expired or empty; or set aside for bad legs.
    Gone,
}

/// The sets that edits pick from.
#[derive(Clone, Copy)]
enum Pool {
    Open,
    Offered,
    Live,
    UnderLegs,
}

const POOLS: usize = 4;

pub struct Known {
    pub stage: Stage,
    pub units: u32,
    /// Legs in flight.
    pub claimed: u32,
    /// The owner's statement last showed it waiting for holds.
    pub closing: bool,
    owner: BankId,
    rank: Option<u32>,
    places: [Option<u32>; POOLS],
}

pub struct Allocations {
    known: Vec<Known>,
    ranks: Ranks,
    /// By owner.
    pools: Vec<[Vec<AllocationId>; POOLS]>,
    closing: usize,
}

impl Allocations {
    pub fn new(banks: usize) -> Self {
        let pools = vec![Default::default(); banks];
        Self { known: Vec::new(), ranks: Ranks::default(), pools, closing: 0 }
    }

    /// Adds an allocation that is about to be created. With no `units` it is for bad legs.
    pub fn add(&mut self, owner: BankId, units: Option<u32>) -> AllocationId {
        let id = self.known.len() as AllocationId;
        self.known.push(Known {
            stage: if units.is_some() { Stage::Creating } else { Stage::Gone },
            units: units.unwrap_or(0),
            claimed: 0,
            closing: false,
            owner,
            rank: units.map(|_| self.ranks.assign(id)),
            places: [None; POOLS],
        });
        id
    }

    pub fn get(&self, id: AllocationId) -> &Known {
        &self.known[id as usize]
    }

    /// How many are waiting for holds to end.
    pub fn closing(&self) -> usize {
        self.closing
    }

    pub fn set_exponent(&mut self, exponent: f64) {
        self.ranks.set_exponent(exponent);
    }

    /// Changes what is known, and moves the allocation to where it now belongs. `Gone` is for good.
    pub fn update(&mut self, id: AllocationId, change: impl FnOnce(&mut Known)) {
        let known = &mut self.known[id as usize];
        let (was_gone, was_closing) = (known.stage == Stage::Gone, known.closing);
        change(known);
        self.closing = self.closing + usize::from(known.closing) - usize::from(was_closing);
        if was_gone || known.units == 0 {
            known.stage = Stage::Gone;
        }

        let open = !known.closing && !matches!(known.stage, Stage::Creating | Stage::Gone);
        let (offered, live) = (known.stage == Stage::Offered, known.stage == Stage::Live);
        let under_legs = known.claimed > 0;
        if let Some(rank) = known.rank.take_if(|_| known.stage == Stage::Gone) {
            self.ranks.vacate(rank);
        } else if let Some(rank) = known.rank {
            self.ranks.set_usable(rank, open && live && known.units > known.claimed);
        }
        self.place(id, Pool::Open, open);
        self.place(id, Pool::Offered, open && offered);
        self.place(id, Pool::Live, open && live);
        self.place(id, Pool::UnderLegs, open && live && under_legs);
    }

    fn place(&mut self, id: AllocationId, pool: Pool, belongs: bool) {
        let known = &mut self.known[id as usize];
        let members = &mut self.pools[usize::from(known.owner)][pool as usize];
        let place = &mut known.places[pool as usize];
        if belongs && place.is_none() {
            *place = Some(members.len() as u32);
            members.push(id);
        } else if let Some(index) = place.take_if(|_| !belongs) {
            members.swap_remove(index as usize);
            if let Some(&moved) = members.get(index as usize) {
                self.known[moved as usize].places[pool as usize] = Some(index);
            }
        }
    }

    /// Claims one unit for a good leg.
    pub fn claim(&mut self, rng: &mut impl Rng) -> Option<AllocationId> {
        let id = self.ranks.draw(rng)?;
        self.update(id, |known| known.claimed += 1);
        Some(id)
    }

    /// Picks evenly among those that `kind` can apply to, of one bank or all.
    pub fn pick(
        &self,
        kind: EditKind,
        aimed: bool,
        bank: Option<BankId>,
        rng: &mut impl Rng,
    ) -> Option<AllocationId> {
        let pools = bank.map_or(&self.pools[..], |bank| &self.pools[bank.into()..=bank.into()]);
        let mut from = |pool: Pool| {
            let mut lists = pools.iter().map(|pools| &pools[pool as usize]);
            let total = Some(lists.clone().map(Vec::len).sum()).filter(|&total| total > 0)?;
            let mut index = rng.random_range(0..total);
            lists.find_map(|list| {
                let found = list.get(index).copied();
                index = index.saturating_sub(list.len());
                found
            })
        };
        let target = if aimed { from(Pool::UnderLegs) } else { None };
        target.or_else(|| match kind {
            EditKind::Accept => from(Pool::Offered),
            EditKind::WithdrawAcceptance => from(Pool::Live),
            _ => from(Pool::Open),
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn legs_claim_no_more_than_is_there_and_aimed_edits_find_them() {
        let (mut all, mut rng) = (Allocations::new(2), SmallRng::seed_from_u64(1));
        let (offered, live) = (all.add(0, Some(9)), all.add(1, Some(2)));
        all.update(offered, |known| known.stage = Stage::Offered);
        all.update(live, |known| known.stage = Stage::Live);
        assert_eq!([(); 3].map(|()| all.claim(&mut rng)), [Some(live), Some(live), None]);
        assert_eq!(all.pick(EditKind::Revoke, true, None, &mut rng), Some(live));
        assert_eq!(all.pick(EditKind::Revoke, true, Some(0), &mut rng), Some(offered));
        assert_eq!(all.pick(EditKind::Accept, false, Some(1), &mut rng), None);

        all.update(live, |known| known.units = 0);
        all.update(live, |known| known.units = 10);
        assert_eq!(all.claim(&mut rng), None, "an empty allocation is over for good");
    }
}
