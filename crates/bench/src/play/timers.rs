//! Things to do later, to the millisecond.

use std::collections::BTreeMap;

use crate::history::Time;

pub struct Timers<T>(BTreeMap<u64, Vec<T>>);

impl<T> Default for Timers<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Timers<T> {
    pub fn set(&mut self, at: Time, task: T) {
        self.0.entry(at.ms()).or_default().push(task);
    }

    /// Takes the earliest group of tasks that are due. None is ever early.
    pub fn due(&mut self, now: Time) -> Option<Vec<T>> {
        self.0.first_entry().filter(|entry| *entry.key() < now.ms()).map(|entry| entry.remove())
    }
}
