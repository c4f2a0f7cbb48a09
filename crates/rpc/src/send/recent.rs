//! A bounded table of what clients have lately done.

use std::{collections::HashMap, hash::Hash};

/// A table keeps at least the last this many keys that were written, and at most twice as many.
const KEPT: usize = 32_768;

pub struct Recent<K, V> {
    newer: HashMap<K, V>,
    older: HashMap<K, V>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { newer: HashMap::new(), older: HashMap::new() }
    }
}

impl<K: Eq + Hash, V: Copy> Recent<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.newer.get(key).or_else(|| self.older.get(key)).copied()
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
        let mut recent = Recent::default();
        (0..2 * KEPT).for_each(|key| recent.insert(key, 0));
        recent.insert(KEPT, 1);
        assert_eq!([0, KEPT, KEPT + 1].map(|key| recent.get(&key)), [None, Some(1), Some(0)]);
    }
}
