//! The denials that execution may use.

use alloy_primitives::{B256, map::B256Map};
use kestrel_protocol::{Denial, TxHash, TxLegs};

/// Denials by transaction hash and digest of legs. Whoever inserts one has checked its signature.
#[derive(Clone, Debug, Default)]
pub struct Denials(B256Map<Vec<Denial>>);

impl Denials {
    /// Returns whether the denial is new. The first one for a transaction and its legs stays.
    pub fn insert(&mut self, denial: Denial) -> bool {
        let new = self.get(denial.tx, denial.legs).is_none();
        if new {
            self.0.entry(denial.tx).or_default().push(denial);
        }
        new
    }

    pub fn get(&self, tx: TxHash, legs: B256) -> Option<&Denial> {
        self.0.get(&tx)?.iter().find(|denial| denial.legs == legs)
    }

    /// The denial of exactly these legs. They are hashed only if their transaction has any denial.
    pub fn of(&self, legs: &TxLegs) -> Option<&Denial> {
        self.0.contains_key(&legs.tx).then(|| self.get(legs.tx, legs.digest()))?
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Denial) -> bool) {
        self.0.retain(|_, denials| {
            denials.retain(&mut keep);
            !denials.is_empty()
        });
    }

    pub fn len(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<Denial> for Denials {
    fn from_iter<I: IntoIterator<Item = Denial>>(denials: I) -> Self {
        let mut set = Self::default();
        for denial in denials {
            set.insert(denial);
        }
        set
    }
}
