//! A bounded table of what clients have lately done.

use std::{collections::HashMap, hash::Hash};

/// It keeps at least the last `KEPT` keys that were written, and at most twice as many.
pub struct Recent<K, V, const KEPT: usize = 32_768> {
    newer: HashMap<K, V>,
    older: HashMap<K, V>,
}

impl<K, V, const KEPT: usize> Default for Recent<K, V, KEPT> {
    fn default() -> Self {
        Self { newer: HashMap::new(), older: HashMap::new() }
    }
}

impl<K: Eq + Hash, V: Clone, const KEPT: usize> Recent<K, V, KEPT> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.newer.get(key).or_else(|| self.older.get(key)).cloned()
    }

    /// It counts as written, so a key that is in use is never dropped.
    pub fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> V {
        if let Some(value) = self.newer.get(&key) {
            return value.clone();
        }
        let value = self.older.remove(&key).unwrap_or_else(new);
        self.insert(key, value.clone());
        value
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.newer.insert(key, value);
        if self.newer.len() == KEPT {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_keys_keep_their_last_values_and_old_ones_are_dropped() {
        const KEPT: usize = 32_768;
        let mut recent = Recent::<_, _>::default();
        (0..2 * KEPT).for_each(|key| recent.insert(key, 0));
        recent.insert(KEPT, 1);
        assert_eq!([0, KEPT, KEPT + 1].map(|key| recent.get(&key)), [None, Some(1), Some(0)]);
    }
}
