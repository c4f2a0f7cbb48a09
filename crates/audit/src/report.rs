//! What an audit covered, and what it found.

use std::{collections::BTreeMap, fmt};

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

/// The findings that are listed. One cause can make millions, and the rest are only counted.
const LISTED: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    Chain,
    Signatures,
    Execution,
    Outcomes,
    Legs,
    Settlements,
    Allocations,
    Cash,
    Finality,
}

impl Check {
    const PROMISES: [(Self, &str); 9] = [
        (Self::Chain, "The head rose by one at a time, with no fork or gap"),
        (
            Self::Signatures,
            "Each block was proved, and confirmed by every participant of its time or its deputies",
        ),
        (Self::Execution, "Each block is what its range of the log derives to"),
        (Self::Outcomes, "Each transaction is genuine, and ended once or is still open"),
        (Self::Legs, "Each commit carried exactly the legs that its block made"),
        (Self::Settlements, "Each leg settled once, in its own block's commit"),
        (Self::Allocations, "No leg drew on a revoked, expired or unaccepted allocation"),
        (Self::Cash, "Cash is conserved, and the backing equals Kestrel's coin"),
        (Self::Finality, "What the rpc nodes call final is what Harrowgate committed"),
    ];
}

#[derive(Serialize)]
struct Finding {
    check: Check,
    message: String,
}

/// Since genesis.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub included: u64,
    pub refused: u64,
    pub legs: u64,
}

/// The blocks that committed without one participant.
#[derive(Default, Serialize)]
pub struct Missed {
    blocks: u64,
    first: u64,
    last: u64,
}

impl Missed {
    pub fn add(&mut self, number: u64) {
        let first = if self.blocks == 0 { number } else { self.first };
        *self = Self { blocks: self.blocks + 1, first, last: number };
    }
}

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    /// The block that an earlier audit had reached, or 0.
    pub resumed_at: u64,
    /// The last block that was replayed.
    pub blocks: u64,
    pub head: B256,
    #[serde(flatten)]
    pub counts: Counts,
    pub parked: u64,
    pub updates: u64,
    /// In the blocks that this audit replayed.
    pub stood_in_for: BTreeMap<String, Missed>,
    broken: Vec<Check>,
    finding_count: u64,
    findings: Vec<Finding>,
    /// What the records could not show.
    pub unchecked: Vec<String>,
    /// The records that are damaged or lost.
    pub unreadable: Vec<String>,
    /// False if a block could not be derived, which leaves the later ones unchecked.
    pub complete: bool,
}

impl Report {
    pub fn find(&mut self, check: Check, message: String) {
        self.finding_count += 1;
        let is_first = !self.broken.contains(&check);
        if is_first {
            self.broken.push(check);
        }
        if is_first || self.findings.len() < LISTED {
            self.findings.push(Finding { check, message });
        }
    }

    pub fn is_clean(&self) -> bool {
        self.finding_count == 0
    }

    fn has_read_everything(&self) -> bool {
        self.unchecked.is_empty() && self.unreadable.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            blocks, head, counts: Counts { included, refused, legs }, parked, updates, ..
        } = self;
        match self.resumed_at {
            0 => writeln!(f, "Replayed from genesis to block {blocks} {head}")?,
            from => writeln!(
                f,
                "Replayed from block {from}, where the last audit ended, to block {blocks} {head}\n\
                 Transactions and legs are counted since genesis."
            )?,
        }
        writeln!(f, "Transactions: {included} included, {refused} refused, {parked} parked")?;
        writeln!(f, "Legs: {legs}. Rows of banks' statements: {updates}")?;
        for (name, Missed { blocks, first, last }) in &self.stood_in_for {
            writeln!(
                f,
                "Deputies stood in for {name} in {blocks} of the blocks from {first} to {last}"
            )?;
        }
        writeln!(f)?;
        for (check, promise) in Check::PROMISES {
            let is_checked =
                self.complete && (check != Check::Finality || self.has_read_everything());
            let verdict = match (self.broken.contains(&check), is_checked) {
                (true, _) => "BROKEN",
                (false, true) => "kept",
                (false, false) => "unknown",
            };
            writeln!(f, "{verdict:<8} {promise}")?;
            for finding in self.findings.iter().filter(|finding| finding.check == check) {
                writeln!(f, "         - {}", finding.message)?;
            }
        }
        writeln!(f)?;
        self.unchecked.iter().try_for_each(|gap| writeln!(f, "Not checked: {gap}"))?;
        self.unreadable.iter().try_for_each(|lost| writeln!(f, "Cannot read {lost}"))?;
        match self.finding_count {
            0 if !self.unreadable.is_empty() => writeln!(f, "Some records are damaged or lost"),
            0 => writeln!(f, "No findings"),
            count => writeln!(f, "Findings: {count}"),
        }
    }
}
