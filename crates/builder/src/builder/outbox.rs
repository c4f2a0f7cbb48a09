//! Control records on their way to the log, in order, until the log has them.
//!
//! It holds at most a denial for each leg in flight and a proposal for each uncommitted block:
//! while the log takes no control records, it takes no transactions either.

use std::collections::VecDeque;

use kestrel_protocol::log::{ControlRecord, Publish};

use super::Request;

/// The most control records in one call. A proposal also counts for each denial in its manifest,
/// since the log refuses a call that is too large, and would do so for ever.
const MAX_BATCH: usize = 1024;
const RETRY_MS: u64 = 50;

#[derive(Default)]
pub struct Outbox {
    control_records: VecDeque<ControlRecord>,
    /// How many of them the request in flight carries.
    sent: usize,
    retry_at_ms: u64,
}

impl Outbox {
    pub fn push(&mut self, control: ControlRecord) {
        self.control_records.push_back(control);
    }

    pub fn is_empty(&self) -> bool {
        self.control_records.is_empty()
    }

    pub fn send(&mut self, now_ms: u64, requests: &mut Vec<Request>) {
        if self.sent == 0 && !self.is_empty() && now_ms >= self.retry_at_ms {
            let mut count = 0;
            let fitting = self.control_records.iter().take_while(|control| {
                count += match control {
                    ControlRecord::Proposal { proposal, .. } => 1 + proposal.manifest.denials.len(),
                    _ => 1,
                };
                count <= MAX_BATCH
            });
            self.sent = fitting.count().max(1);
            let control_records = self.control_records.range(..self.sent).cloned().collect();
            requests.push(Request::Publish(Publish(control_records)));
        }
    }

    pub fn on_reply(&mut self, now_ms: u64, done: bool) {
        let sent = std::mem::take(&mut self.sent);
        if done {
            self.control_records.drain(..sent);
        } else {
            self.retry_at_ms = now_ms + RETRY_MS;
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_chain::testing;
    use kestrel_protocol::{Denial, Reason, Signature, genesis::Limits};
    use kestrel_raft::{MAX_COMMAND_BYTES, encode};

    use super::*;

    #[test]
    fn blocks_full_of_denials_reach_the_log_in_calls_that_it_takes() {
        let (tx, legs) = Default::default();
        let denial = Denial { tx, legs, reason: Reason::BankFrozen, signature: Signature::ZERO };
        let mut proposal = testing::genesis(testing::params(), &[]).1.proposal();
        proposal.manifest.denials = vec![denial; Limits::default().block_legs as usize];
        let control =
            ControlRecord::Proposal { proposal, builder: String::new(), cover: Default::default() };
        let (mut outbox, mut requests) = (Outbox::default(), Vec::new());
        (0..8).for_each(|_| outbox.push(control.clone()));
        while !outbox.is_empty() {
            outbox.send(0, &mut requests);
            let Some(Request::Publish(call)) = requests.pop() else { panic!("nothing was sent") };
            assert!(encode(&call).len() < MAX_COMMAND_BYTES);
            outbox.on_reply(0, true);
        }
    }
}
