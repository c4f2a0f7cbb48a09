//! What a node says about itself at `/ready` and `/status`.

use std::sync::Arc;

use kestrel_protocol::Role;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The body of `/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    pub ready: bool,
    /// Whatever the role has [set](Health::set).
    #[serde(flatten)]
    pub details: serde_json::Map<String, serde_json::Value>,
}

/// A role's handle on its node's status. A node starts not ready.
#[derive(Clone, Debug)]
pub struct Health(Arc<Mutex<Status>>);

impl Health {
    pub fn new(name: &str, role: Role) -> Self {
        let (name, pid, details) = (name.to_owned(), std::process::id(), Default::default());
        Self(Arc::new(Mutex::new(Status { name, role, pid, ready: false, details })))
    }

    pub fn set_ready(&self, ready: bool) {
        if std::mem::replace(&mut self.0.lock().ready, ready) != ready {
            tracing::info!(ready, "readiness changed");
        }
    }

    /// Sets one key of the status; `None` removes it. `kestrel status` reads these:
    ///
    /// | Key | From | Value |
    /// | --- | --- | --- |
    /// | `leader` | log, ledger | whether this replica leads now |
    /// | `head` | ledger, builder, verifier, rpc | the committed block number |
    /// | `inFlight` | builder | the number of uncommitted blocks on its preferred chain |
    /// | `oldestOpenMs` | builder | the log's timestamp on the oldest transaction past the head |
    /// | `waitingFor` | any | a short phrase, such as "a free prover" |
    pub fn set(&self, key: &str, value: impl Serialize) {
        let value = serde_json::to_value(value).unwrap_or_default();
        let details = &mut self.0.lock().details;
        if value.is_null() {
            details.remove(key);
        } else {
            details.insert(key.to_owned(), value);
        }
    }

    pub fn is_ready(&self) -> bool {
        self.0.lock().ready
    }

    pub fn status(&self) -> Status {
        self.0.lock().clone()
    }
}
