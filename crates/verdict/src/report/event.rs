//! What the faults did.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A fault struck, or was undone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Event {
    /// From time 0, as it happened.
    pub at_s: f64,
    pub action: String,
    pub nodes: Vec<String>,
    pub undone: bool,
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { at_s, action, nodes, undone } = self;
        let (shown, more) = nodes.split_at(nodes.len().min(6));
        let verb = if *undone { "ends" } else { "strikes" };
        write!(f, "{at_s:.1} s: {action} {verb}")?;
        if !shown.is_empty() {
            write!(f, ": {}", shown.join(", "))?;
        }
        if more.is_empty() { Ok(()) } else { write!(f, " and {} more", more.len()) }
    }
}
