//! The nodes that this one has caught sending false data, or cannot work with.

use std::{collections::BTreeMap, fmt::Display, time::Duration};

use tokio::time::Instant;

use crate::Net;

/// How long a relay or a peer that was caught is passed over. It stays named for longer.
const SHUNNED_FOR: Duration = Duration::from_secs(600);
/// One node's offences are all counted, but logged no more often than this.
const LOG_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Offence {
    what: String,
    at: Instant,
}

impl Net {
    /// Names `source` in the log, in a metric and in this node's status, for having sent something
    /// that no honest node sends.
    pub fn accuse(&self, source: &str, what: impl Display) {
        metrics::counter!("kestrel_false_data_total", "source" => source.to_owned()).increment(1);
        let mut suspects = self.link.suspects.lock();
        if suspects.get(source).is_none_or(|last| last.at.elapsed() >= LOG_EVERY) {
            tracing::error!(source, "{source} {what}");
            suspects.insert(source.into(), Offence { what: what.to_string(), at: Instant::now() });
        }
    }

    /// Whether `name` was accused so lately that it should not be asked again yet.
    pub fn shuns(&self, name: &str) -> bool {
        self.link.suspects.lock().get(name).is_some_and(|last| last.at.elapsed() < SHUNNED_FOR)
    }

    /// What each node that this process has accused last did, by its name.
    pub fn accused(&self) -> BTreeMap<String, String> {
        let suspects = self.link.suspects.lock();
        suspects.iter().map(|(name, last)| (name.clone(), last.what.clone())).collect()
    }

    /// The nodes lately found to share no protocol version with this one, each with a message.
    pub fn incompatible(&self) -> BTreeMap<String, String> {
        self.link.refusals.recent().collect()
    }
}
