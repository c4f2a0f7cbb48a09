//! The blocks whose replaced values are stored.

use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Coverage {
    /// Earlier blocks have left the window.
    pub floor: u64,
    /// In order, with a gap between each two. A node leaves one when it starts from a snapshot.
    runs: Vec<Range<u64>>,
}

impl Coverage {
    pub fn run_with(&self, number: u64) -> Option<&Range<u64>> {
        self.runs.iter().find(|run| run.contains(&number))
    }

    /// The first block from `number` on that belongs here, and is not.
    pub fn first_lacking(&self, number: u64) -> u64 {
        let number = number.max(self.floor);
        self.run_with(number).map_or(number, |run| run.end)
    }

    pub fn add(&mut self, number: u64) {
        let at = self.runs.partition_point(|run| run.start < number);
        self.runs.insert(at, number..number + 1);
        self.runs.dedup_by(|later, earlier| {
            let joins = later.start <= earlier.end;
            if joins {
                earlier.end = earlier.end.max(later.end);
            }
            joins
        });
    }

    pub fn raise_floor(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        self.runs.iter_mut().for_each(|run| run.start = run.start.max(floor));
        self.runs.retain(|run| !run.is_empty());
    }
}
