//! Which requests may be kept waiting for an answer that is about to change.
//!
//! A program may count on a prompt answer, so the path of its URL decides which methods may wait. A batch is
//! answered only whole, so it waits only if none of its calls has anything else to do.

use super::wire::Call;
use crate::Caller;

/// All the calls of such a batch run at once, so that it waits no longer than one call does.
const MOST_CALLS: usize = 128;

tokio::task_local! {
    static WAITING: Waiting;
}

/// When the calls of a request may be kept waiting.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Waiting {
    /// Its WebSocket must keep room for other requests.
    Never,
    /// Only in a method whose purpose is to wait.
    IfCalledFor,
    Always,
}

#[derive(Clone, Copy)]
pub struct Patience {
    pub paths: &'static [&'static str],
    /// A request is patient if it calls no others.
    pub methods: &'static [&'static str],
    /// The same at any other path.
    pub methods_elsewhere: &'static [&'static str],
}

/// Whether the running call's request may be kept waiting.
pub fn is_patient() -> bool {
    WAITING.try_get() == Ok(Waiting::Always)
}

/// Whether a method whose purpose is to wait may do so in the running call.
pub fn has_room_to_wait() -> bool {
    WAITING.try_get() != Ok(Waiting::Never)
}

impl Patience {
    pub(super) fn find(&self, path: &str) -> Option<&'static str> {
        self.paths.iter().copied().find(|it| *it == path.trim_end_matches('/'))
    }

    pub(super) fn covers(&self, calls: &[Call]) -> bool {
        let methods =
            Caller::current().patient_path.map_or(self.methods_elsewhere, |_| self.methods);
        let is_listed =
            |call: &Call| call.method.as_deref().is_some_and(|it| methods.contains(&it));
        calls.len() <= MOST_CALLS && calls.iter().all(is_listed)
    }
}

pub(super) fn scope<F: Future>(waiting: Waiting, calls: F) -> impl Future<Output = F::Output> {
    WAITING.scope(waiting, calls)
}
