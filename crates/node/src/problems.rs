//! What needs the operator although no node is missing. `kestrel status` fails for each of these, the
//! page shows each, and `kestrel_problem` has each that a node reports of itself.

pub mod archive;

use std::time::{Duration, Instant};

use serde_json::{Map, Value};

use crate::survey::NodeReport;

/// Keys of an rpc node's status, each with a sentence on how its wallets fare.
pub const EXPIRING: &str = "expiryProblem";
pub const LATE: &str = "delayProblem";
pub const SHEDDING: &str = "sheddingProblem";
pub const LAPSED: &str = "rightsProblem";
/// A front has this one too.
pub const CROWDED: &str = "crowdProblem";

/// A burst or an election is worked off sooner than this, and needs nobody.
pub const PATIENCE: Duration = Duration::from_secs(10);

const ARCHIVE_BEHIND: &str = "The archive is behind or damaged";

struct Kind {
    /// The key that a node's status has while the problem lasts.
    key: &'static str,
    /// Its label in `kestrel_problem`.
    name: &'static str,
    summary: &'static str,
}

const fn kind(key: &'static str, name: &'static str, summary: &'static str) -> Kind {
    Kind { key, name, summary }
}

const OF_PAYMENTS: [Kind; 5] = [
    kind(EXPIRING, "payments_expire", "Payments are expiring"),
    kind(LATE, "payments_late", "Payments are late"),
    kind(SHEDDING, "sends_shed", "Sends are being turned away"),
    kind(LAPSED, "rights_lapsed", "Rights have lapsed in a recovery"),
    kind(CROWDED, "wallets_shed", "New payments are being turned away"),
];

const OF_UPKEEP: [Kind; 9] = [
    kind("leaseProblem", "lease", "A lease was not renewed, and the chain stops when it ends"),
    kind("archiveTailProblem", "archive_tail", ARCHIVE_BEHIND),
    kind("coldArchiveProblem", "old_rows_unarchived", "The archive lacks some of the old rows"),
    kind("coldProblem", "old_rows_missing", "A replica lacks some of the old rows"),
    kind("epochProblem", "epoch", "Another cluster may have used the archive"),
    kind("historyDamaged", "history_damaged", "An rpc node's history is damaged"),
    kind("historyFailing", "history_failing", "An rpc node cannot archive its history"),
    kind("certificateProblem", "certificate", "A certificate is due for renewal"),
    kind("keyProblem", "key", "A replica lacks Harrowgate's key"),
];

/// Each list has one short sentence for each kind of problem. They name no path, address or party,
/// since the page is public.
#[derive(Default)]
pub struct Problems {
    pub payments: Vec<&'static str>,
    /// These put the chain's history, or a restore, at risk.
    pub upkeep: Vec<&'static str>,
    /// Sentences for the operator alone, besides those of [`crate::survey::refusals`].
    pub details: Vec<String>,
}

impl Problems {
    pub fn find(nodes: &[NodeReport]) -> Self {
        let mut found = Self::default();
        for Kind { key, summary, .. } in OF_PAYMENTS {
            // A node that is not ready has no wallets, and may have old news.
            let mut ready = nodes.iter().filter(|node| node.is_ready());
            if let Some((node, what)) = ready.find_map(|node| Some((node, node.detail(key)?))) {
                found.payments.push(summary);
                found.details.push(format!("{summary}: {what}, as {} sees it", node.name));
            }
        }
        let is_reported = |kind: &Kind| nodes.iter().any(|it| it.details.contains_key(kind.key));
        found.upkeep.extend(OF_UPKEEP.into_iter().filter(is_reported).map(|kind| kind.summary));
        let unarchived = archive::problems(nodes);
        if !unarchived.is_empty() && !found.upkeep.contains(&ARCHIVE_BEHIND) {
            found.upkeep.push(ARCHIVE_BEHIND);
        }
        found.details.extend(unarchived);
        found
    }

    pub fn summaries(&self) -> Vec<&'static str> {
        [&self.payments[..], &self.upkeep].concat()
    }
}

/// Since when something has been so.
#[derive(Default)]
pub struct Spell(Option<Instant>);

impl Spell {
    pub fn lasts(&mut self, is_so: bool, least: Duration, now: Instant) -> bool {
        self.0 = is_so.then(|| self.0.unwrap_or(now));
        self.0.is_some_and(|since| now - since >= least)
    }
}

/// Sets `kestrel_problem` from this node's own status.
pub(crate) fn export(details: &Map<String, Value>) {
    for Kind { key, name, .. } in OF_PAYMENTS.into_iter().chain(OF_UPKEEP) {
        metrics::gauge!("kestrel_problem", "kind" => name).set(u8::from(details.contains_key(key)));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::Role;

    use super::*;
    use crate::Health;

    fn found(key: &str, is_ready: bool) -> Problems {
        let health = Health::new("rpc-1", Role::Rpc);
        health.set_ready(is_ready);
        health.set(key, "/a/private/path");
        Problems::find(&[NodeReport::new("rpc-1", Role::Rpc, None, Some(health.status()))])
    }

    #[test]
    fn each_kind_is_found_and_its_details_stay_out_of_the_summary() {
        for Kind { key, summary, .. } in OF_PAYMENTS.into_iter().chain(OF_UPKEEP) {
            assert_eq!(found(key, true).summaries(), [summary]);
        }
        assert!(found("head", true).summaries().is_empty());
    }

    #[test]
    fn only_a_ready_node_speaks_for_wallets() {
        assert!(found(LATE, false).summaries().is_empty());
        assert!(!found("historyDamaged", false).summaries().is_empty());
    }
}
