//! The protocol versions that each end of a call supports, and refusing an end that shares none.
//!
//! Both the request and the response carry a header. Release 0.1.0 sends none, which stands for
//! version 1. It would also ignore ours, so every path has a prefix under which it serves nothing.

use std::{collections::HashMap, fmt, ops::RangeInclusive, sync::LazyLock, time::Duration};

use http::{HeaderMap, HeaderValue};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::CallError;

pub(crate) const PATH_PREFIX: &str = "/kestrel";
const HEADER: &str = "kestrel-protocol";
/// A refused node keeps trying, so one that has not for this long has gone or been upgraded.
const REPORTED_FOR: Duration = Duration::from_secs(15);

/// The versions of the calls, which are not those of the chain's rules. Adding a call or a field
/// changes neither end of the range.
const OURS: Versions = Versions(4..=4);

struct Versions(RangeInclusive<u32>);

impl Versions {
    /// A header that cannot be read names no version.
    fn of(headers: &HeaderMap) -> Self {
        let Some(header) = headers.get(HEADER) else { return Self(1..=1) };
        let range = header.to_str().ok().and_then(|text| text.split_once('-'));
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
pub(crate) fn state_ours(headers: &mut HeaderMap) {
    static VALUE: LazyLock<HeaderValue> = LazyLock::new(|| {
        format!("{}-{}", OURS.0.start(), OURS.0.end()).try_into().expect("digits make a header")
    });
    headers.insert(HEADER, VALUE.clone());
}

/// The nodes that this one has lately refused, each with the reason.
#[derive(Default)]
pub(crate) struct Refusals(Mutex<HashMap<String, (Instant, String)>>);

impl Refusals {
    /// Refuses `peer`, unless its headers name a version that the node `own` supports too.
    pub fn check(&self, own: &str, peer: &str, headers: &HeaderMap) -> Result<(), CallError> {
        let theirs = Versions::of(headers);
        if theirs.overlap(&OURS) {
            return Ok(());
        }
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
