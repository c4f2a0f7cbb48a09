//! Which requests may be kept waiting for an answer that is about to change.
//!
//! A program may count on a prompt answer, so the path of its URL decides which methods may wait. A batch is
//! answered only whole, so it waits only if none of its calls has anything else to do.

use super::wire::Call;
use crate::Caller;

/// All the calls of such a batch run at once, so that it waits no longer than one call does.
const MOST_CALLS: usize = 128;

#[derive(Clone, Copy)]
pub struct Patience {
    pub paths: &'static [&'static str],
    /// A request is patient if it calls no others.
    pub methods: &'static [&'static str],
    /// The same at any other path.
    pub methods_elsewhere: &'static [&'static str],
}

impl Patience {
    pub(super) fn find(&self, path: &str) -> Option<&'static str> {
        self.paths.iter().copied().find(|it| *it == path.trim_end_matches('/'))
    }

    pub(super) fn covers(&self, caller: &Caller, calls: &[Call]) -> bool {
        let methods = caller.patient_path.map_or(self.methods_elsewhere, |_| self.methods);
        let is_listed =
            |call: &Call| call.method.as_deref().is_some_and(|it| methods.contains(&it));
        calls.len() <= MOST_CALLS && calls.iter().all(is_listed)
    }
}
