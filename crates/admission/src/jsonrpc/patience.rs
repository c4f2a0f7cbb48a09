//! Which requests may be kept waiting for an answer that is about to change.
//!
//! A program may count on a prompt answer, so a client opts in by the path of its URL. A batch is
//! answered only whole, so it waits only if none of its calls has anything else to do.

use super::wire::Call;
use crate::Caller;

/// All the calls of such a batch run at once, so that it waits no longer than one call does.
const MOST_CALLS: usize = 128;

tokio::task_local! {
    static IS_PATIENT: bool;
}

#[derive(Clone, Copy)]
pub struct Patience {
    pub path: &'static str,
    /// A request is patient if it calls no others.
    pub methods: &'static [&'static str],
}

/// Whether the running call's request may be kept waiting.
pub fn is_patient() -> bool {
    IS_PATIENT.try_with(|it| *it).unwrap_or(false)
}

impl Patience {
    pub(super) fn is_asked_by(&self, path: &str) -> bool {
        path.trim_end_matches('/') == self.path
    }

    pub(super) fn covers(&self, calls: &[Call]) -> bool {
        let is_listed =
            |call: &Call| call.method.as_deref().is_some_and(|it| self.methods.contains(&it));
        calls.len() <= MOST_CALLS && calls.iter().all(is_listed) && Caller::current().is_patient
    }
}

pub(super) fn scope<F: Future>(is_patient: bool, calls: F) -> impl Future<Output = F::Output> {
    IS_PATIENT.scope(is_patient, calls)
}
