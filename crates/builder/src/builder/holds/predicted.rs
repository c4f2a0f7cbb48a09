//! Which version of the copy each prediction was made with.

use std::collections::VecDeque;

use kestrel_protocol::notices::Named;

#[derive(Default)]
pub struct Predicted {
    /// One for each change of version among the predictions past the list's end.
    versions: VecDeque<Named>,
    /// The least index that execution has asked about, since that was last taken.
    rewound_to: Option<u64>,
}

impl Predicted {
    /// Execution is at `index`, so what was predicted from there on has been undone.
    pub fn rewind(&mut self, index: u64) {
        self.rewound_to = Some(self.rewound_to.map_or(index, |least| least.min(index)));
        while self.versions.pop_back_if(|it| it.index >= index).is_some() {}
    }

    pub fn note(&mut self, named: Named) {
        if self.versions.back().is_none_or(|last| last.version != named.version) {
            self.versions.push_back(named);
        }
    }

    /// Takes the list's length and execution's next index. Returns the least index that execution has
    /// been at since the last time.
    pub fn update(&mut self, listed: u64, next: u64) -> u64 {
        self.rewind(next);
        while self.versions.get(1).is_some_and(|it| it.index <= listed) {
            self.versions.pop_front();
        }
        self.rewound_to.take().unwrap_or(next)
    }

    /// For a call with the entries from `from` on that leaves the list `to` long.
    pub fn named(&self, from: u64, to: u64) -> Vec<Named> {
        let first = self.versions.partition_point(|it| it.index <= from).saturating_sub(1);
        self.versions.range(first..).take_while(|it| it.index <= to).copied().collect()
    }
}
