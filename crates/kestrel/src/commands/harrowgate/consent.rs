//! What an operator consents to at the end of a review. It covers only what `reopen` has shown.

use std::path::PathBuf;

use anstream::eprintln;
use kestrel_net::files::{self, Access};
use kestrel_node::{Node, cluster::Cluster};
use kestrel_protocol::{ledger::Recovery, undone::GapsName};
use serde::{Deserialize, Serialize};

/// In the deployment's folder.
const SHOWN_FILE: &str = "reopen.json";
pub const UNSEEN: &str = "\nA flag with no value covers only what the last run had shown. Check this, \
    and run the same command again";

#[derive(Clone, Debug, clap::Args)]
pub struct Flags {
    /// Say that the lost history had no final block after this one. The record must reach it. With no
    /// block, it stands for the one that the last run named
    #[arg(long, value_name = "BLOCK")]
    confirm_end: Option<Option<u64>>,
    /// Go on with the gaps that this command has shown under this name, although a transaction that had
    /// been refused for good or had expired may then run. With no name, it stands for the last run's
    #[arg(long, value_name = "GAPS", num_args = 0.., value_delimiter = ',')]
    accept_lost_refusals: Option<Vec<GapsName>>,
}

/// What a run has asked the operator to check.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Shown {
    pub history: Recovery,
    pub gaps: GapsName,
    /// The last that has a record. A forced log has none, and nor has a search that failed.
    pub last_block: Option<u64>,
}

pub struct Consent {
    flags: Flags,
    file: PathBuf,
    /// A file that cannot be read consents to nothing.
    last_shown: Option<Shown>,
}

/// No wallet relies on a drill.
pub fn is_needless(history: Recovery) -> bool {
    history.generation == Node::DRILL_GENERATION
}

impl Consent {
    pub fn new(flags: Flags, cluster: &Cluster) -> Self {
        let file = cluster.folder().join(SHOWN_FILE);
        Self { flags, last_shown: files::read_json(&file).ok(), file }
    }

    pub fn note(&self, shown: Shown) {
        if let Err(error) = files::write_json(&self.file, &shown, Access::Everyone) {
            eprintln!("warning: {error}. So the next run's flag needs its value.");
        }
    }

    /// Whether the same flags accept these gaps once they have been shown.
    pub fn would_accept(&self) -> bool {
        self.flags.accept_lost_refusals.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn would_confirm(&self) -> bool {
        self.flags.confirm_end == Some(None)
    }

    pub fn accepts(&self, found: Shown) -> bool {
        is_needless(found.history)
            || (self.would_accept() && self.last_shown == Some(found))
            || self.flags.accept_lost_refusals.iter().flatten().any(|it| *it == found.gaps)
    }

    pub fn confirms(&self, found: Shown) -> bool {
        let shown = || self.last_shown.filter(|it| it.history == found.history)?.last_block;
        let block = self.flags.confirm_end.and_then(|named| named.or_else(shown));
        block.is_some() && block <= found.last_block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_with_no_value_cover_only_the_block_and_the_gaps_that_this_review_has_shown() {
        let history = Recovery { generation: 1, forced_s: 5 };
        let found = Shown { history, gaps: GapsName::ZERO, last_block: Some(9) };
        let covers = |last_shown| {
            let flags = Flags { confirm_end: Some(None), accept_lost_refusals: Some(Vec::new()) };
            let consent = Consent { flags, file: PathBuf::new(), last_shown };
            (consent.confirms(found), consent.accepts(found))
        };
        assert_eq!([None, Some(found)].map(covers), [(false, false), (true, true)]);
        let at = |last_block| covers(Some(Shown { last_block, ..found }));
        assert_eq!(
            [None, Some(8), Some(10)].map(at),
            [(false, false), (true, false), (false, false)]
        );
        assert_eq!(covers(Some(Shown { gaps: GapsName::repeat_byte(1), ..found })), (true, false));
        assert_eq!(covers(Some(Shown { history: Recovery::default(), ..found })), (false, false));
    }
}
