//! What `kestrel status` says of the participants' mandates.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use kestrel_node::{participants, survey::NodeReport};
use kestrel_protocol::mandates::{Covers, Mandates};
use serde::Serialize;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Summary {
    mandates: Covers,
    suspended_mandates: BTreeSet<String>,
    /// Those that did not confirm the head, each with the first of the blocks that it has missed.
    stood_in_for: BTreeMap<String, u64>,
}

impl Summary {
    pub fn of(nodes: &[NodeReport]) -> Self {
        let Mandates { covers, suspended, absences, .. } = participants::mandates(nodes);
        let stood_in_for = absences.into_iter().map(|(name, it)| (name, it.number)).collect();
        Self { mandates: covers, suspended_mandates: suspended, stood_in_for }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut by_block = BTreeMap::<u64, Vec<&str>>::new();
        for (name, since) in &self.stood_in_for {
            by_block.entry(*since).or_default().push(name);
        }
        for (since, names) in by_block {
            writeln!(f, "Deputies have stood in since block {since} for {}", names.join(" "))?;
        }
        for name in &self.suspended_mandates {
            writeln!(f, "{name}'s mandate is suspended, since one of its verifiers had an alarm")?;
        }
        let is_void = |any: u32, deputies: usize| deputies < any as usize;
        for (name, _) in self.mandates.iter().filter(|(_, it)| is_void(it.any, it.deputies.len())) {
            writeln!(
                f,
                "{name}'s mandate cannot be met: too many deputies have left or lost their keys"
            )?;
        }
        match self.mandates.len() {
            0 => Ok(()),
            count => writeln!(f, "Participants with a mandate: {count}"),
        }
    }
}
