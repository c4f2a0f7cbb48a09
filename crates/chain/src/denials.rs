//! The denials that execution may use.

use alloy_primitives::{B256, map::HashMap};
use kestrel_protocol::{Denial, TxHash};

/// Denials by transaction hash and digest of legs. Whoever inserts one has checked its signature.
#[derive(Clone, Debug, Default)]
pub struct Denials(HashMap<(TxHash, B256), Denial>);

impl Denials {
    /// Returns whether the denial is new. The first one for a transaction and its legs stays.
    pub fn insert(&mut self, denial: Denial) -> bool {
        let before = self.len();
        self.0.entry((denial.tx, denial.legs)).or_insert(denial);
        self.len() > before
    }

    pub fn get(&self, tx: TxHash, legs: B256) -> Option<&Denial> {
        self.0.get(&(tx, legs))
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Denial) -> bool) {
        self.0.retain(|_, denial| keep(denial));
    }

    pub fn len(&self) -> usize {
        self.0.len()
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
