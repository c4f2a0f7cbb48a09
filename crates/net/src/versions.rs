//! The protocol versions that each end of a connection supports, and refusing an end that shares none.
//!
//! Each end's first frame has its range. Releases up to 0.3.0 spoke HTTP/2, and so begin otherwise. They
//! can make nothing of our frames either, so no call passes between the two.

use std::{collections::HashMap, fmt, ops::RangeInclusive, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::CallError;

/// A refused node keeps trying, so one that has not for this long has gone or been upgraded.
const REPORTED_FOR: Duration = Duration::from_secs(15);

/// The versions of the calls, which are not those of the chain's rules. Adding a call or a field
/// changes neither end of the range.
const OURS: Versions = Versions(4..=4);

struct Versions(RangeInclusive<u32>);

impl Versions {
    /// A hello that cannot be read names no version. A later release may add lines to it.
    fn of(hello: Option<&[u8]>) -> Self {
        let Some(hello) = hello else { return Self(1..=3) };
        let range = str::from_utf8(hello).ok().and_then(|it| it.lines().next()?.split_once('-'));
        let range = range.and_then(|(from, to)| Some(from.parse().ok()?..=to.parse().ok()?));
        Self(range.unwrap_or(0..=0))
    }

    fn overlap(&self, other: &Self) -> bool {
        self.0.start().max(other.0.start()) <= self.0.end().min(other.0.end())
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.0.start(), self.0.end()) {
            (from, to) if from == to => write!(f, "protocol version {from}"),
            (from, to) => write!(f, "protocol versions {from} to {to}"),
        }
    }
}

/// Says which versions this node supports.
pub(crate) fn hello() -> String {
    format!("{}-{}", OURS.0.start(), OURS.0.end())
}

/// The nodes that this one has lately refused, each with the reason.
#[derive(Default)]
pub(crate) struct Refusals(Mutex<HashMap<String, (Instant, String)>>);

impl Refusals {
    /// Refuses `peer`, unless its hello names a version that the node `own` supports too.
    pub fn check(&self, own: &str, peer: &str, hello: Option<&[u8]>) -> Result<(), CallError> {
        let theirs = Versions::of(hello);
        if theirs.overlap(&OURS) {
            return Ok(());
        }
        let theirs = hello.map_or("protocol version 3 or earlier".into(), |_| theirs.to_string());
        let why = format!(
            "{own} and {peer} cannot work together: {own} supports {OURS}, and {peer} supports {theirs}"
        );
        metrics::counter!("kestrel_version_refusals_total").increment(1);
        let last = self.0.lock().insert(peer.to_owned(), (Instant::now(), why.clone()));
        if last.is_none_or(|(at, _)| at.elapsed() >= REPORTED_FOR) {
            tracing::error!(peer, "{why}");
        }
        Err(CallError::Unavailable(why))
    }

    pub fn recent(&self) -> impl Iterator<Item = (String, String)> + use<> {
        let mut refused = self.0.lock();
        refused.retain(|_, (at, _)| at.elapsed() < REPORTED_FOR);
        refused.clone().into_iter().map(|(peer, (_, why))| (peer, why))
    }
}

#[cfg(test)]
mod tests;
