//! The nodes that this one has caught sending false data.

use std::{collections::BTreeMap, fmt::Display, time::Duration};

use tokio::{sync::watch, time::Instant};

use crate::Net;

/// How long a relay or a peer that was caught is passed over. It stays named for longer.
const SHUNNED_FOR: Duration = Duration::from_secs(600);

/// What each node last did wrong, by its name. It lasts until this process ends.
pub type Suspects = BTreeMap<String, Offence>;

#[derive(Clone, Debug)]
pub struct Offence {
    pub what: String,
    at: Instant,
}

impl Net {
    /// Names `source` in the log, in a metric and in this node's status, for having sent something
    /// that no honest node sends.
    pub fn accuse(&self, source: &str, what: impl Display) {
        tracing::error!(source, "{source} {what}");
        metrics::counter!("kestrel_false_data_total", "source" => source.to_owned()).increment(1);
        let offence = Offence { what: what.to_string(), at: Instant::now() };
        self.link.suspects.send_modify(|suspects| drop(suspects.insert(source.into(), offence)));
    }

    /// Whether `name` was accused so lately that it should not be asked again yet.
    pub fn shuns(&self, name: &str) -> bool {
        self.link.suspects.borrow().get(name).is_some_and(|last| last.at.elapsed() < SHUNNED_FOR)
    }

    pub fn watch_suspects(&self) -> watch::Receiver<Suspects> {
        self.link.suspects.subscribe()
    }
}
