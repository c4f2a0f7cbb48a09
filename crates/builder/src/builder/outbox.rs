//! Notes on their way to the log, in order, until the log has them.
//!
//! It holds at most a denial for each leg in flight and a proposal for each uncommitted block:
//! while the log takes no notes, it takes no transactions either.

use std::collections::VecDeque;

use kestrel_protocol::log::{Note, Publish};

use super::Request;

const MAX_BATCH: usize = 1024;
const RETRY_MS: u64 = 50;

#[derive(Default)]
pub struct Outbox {
    notes: VecDeque<Note>,
    /// How many of them the request in flight carries.
    sent: usize,
    retry_at_ms: u64,
}

impl Outbox {
    pub fn push(&mut self, note: Note) {
        self.notes.push_back(note);
    }

    pub fn is_empty(&self) -> bool {
        self.notes.is_empty()
    }

    pub fn send(&mut self, now_ms: u64, requests: &mut Vec<Request>) {
        if self.sent == 0 && !self.is_empty() && now_ms >= self.retry_at_ms {
            self.sent = self.notes.len().min(MAX_BATCH);
            let notes = self.notes.range(..self.sent).cloned().collect();
            requests.push(Request::Publish(Publish(notes)));
        }
    }

    pub fn on_reply(&mut self, now_ms: u64, done: bool) {
        let sent = std::mem::take(&mut self.sent);
        if done {
            self.notes.drain(..sent);
        } else {
            self.retry_at_ms = now_ms + RETRY_MS;
        }
    }
}
