//! The rights that a send needs, and what a held call may know.

use std::mem::replace;

use alloy_primitives::Address;
use kestrel_access::{Call, Sight};
use kestrel_admission::Request;
use kestrel_rpc_types::{
    backend::Unfinished,
    case::{Case, Verdict},
};

use super::Reads;
use crate::judge::lasting_rejection;

impl Reads {
    /// Begins each step of judging. Any sender may just have been suspended, so it always checks the
    /// head. Until then the cases are in doubt, so one that runs out of time shows and passes nothing.
    pub async fn apply_rights(&self, request: &Request, cases: &mut [&mut Case]) {
        if self.shared.is_private {
            Box::pin(self.judge_by_rights(request, cases)).await;
        }
    }

    async fn judge_by_rights(&self, request: &Request, cases: &mut [&mut Case]) {
        let doubt = |case: &mut &mut Case| replace(&mut case.verdict, Verdict::InDoubt);
        let earlier = Vec::from_iter(cases.iter_mut().map(doubt));
        // A send's reply is not stale for Harrowgate's being away.
        let unmarked = self.shared.serving(request.caller().clone().into());
        if unmarked.with_current_rights().await.is_err() {
            return;
        }
        let (view, log_ms) = (self.shared.blocks.view(), self.shared.sync.progress.read_ms());
        self.shared.with_rights(|rights| {
            let sight = Sight::new(rights, request.viewer);
            for (case, earlier) in cases.iter_mut().zip(earlier) {
                let tx = &case.tx.record;
                let Some(envelope) = tx.envelope().filter(|_| sight.sees(tx.sender)) else {
                    case.verdict = Verdict::Forbidden;
                    continue;
                };
                case.verdict = match Sight::may_send(rights, &Call::of_signed(tx.sender, &envelope))
                {
                    // A copy that was accepted keeps its outcome, whatever has changed since.
                    Err(rejection) if !matches!(earlier, Verdict::Known(_)) => {
                        let lasting = lasting_rejection(&view.head().block, log_ms, tx);
                        Verdict::Rejected(lasting.unwrap_or(rejection))
                    }
                    _ => earlier,
                };
            }
        });
    }

    /// A call is held only for a transaction that its caller sees. Only an auditor's blocks can be large.
    pub fn as_seen(
        &self,
        request: &Request,
        sender: Address,
        whole: Unfinished,
    ) -> Option<Unfinished> {
        if !self.shared.is_private {
            return Some(whole);
        }
        self.shared.with_rights(|rights| match Sight::new(rights, request.viewer) {
            sight if sight.is_auditor() => Some(whole),
            sight => sight.sees(sender).then(|| Unfinished {
                nearby: Default::default(),
                may_be_passed: false,
                ..whole
            }),
        })
    }
}
