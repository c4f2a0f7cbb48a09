//! What the two stores stream to the followers.

use kestrel_ledger::rules::SourceFeed;
use kestrel_protocol::judge::SourceBatch;

use super::{Message, World};
use crate::nodes::Process;

const HEARTBEAT_MS: u64 = 100;

impl World {
    /// Sends a follower what it lacks. Batches overlap, and overtake each other.
    pub(super) fn feed(&mut self, to: usize) {
        self.stream_sources(to);
        let node = &self.nodes[to];
        let Some(chain) = node.chain().filter(|_| node.is_reachable(self.now_ms)) else { return };
        let (life, from, cursor) = (node.life, chain.log_end(), node.ledger_cursor);
        let hears_ledger = self.now_ms >= node.until.no_ledger_ms;
        let wants_log = self.log_batch.is_none() || chain.has_capacity();
        if self.weather.log_is_up(self.now_ms) && from < self.log.machine.end() && wants_log {
            let batch = self.log.read_at_most(from, self.log_batch.unwrap_or(usize::MAX));
            self.send(Message::Log { to, life, batch });
        }
        let (epoch, tip) = self.ledger.machine.holds_tip();
        let is_due = cursor.commit <= self.ledger.machine.record().number
            || (cursor.holds_epoch, cursor.holds_len) != (epoch, tip.len)
            || self.now_ms.is_multiple_of(HEARTBEAT_MS);
        if self.weather.ledger_is_up(self.now_ms) && is_due && hears_ledger {
            let mut update = self.ledger.machine.ledger_update(&cursor, &self.ledger.tables);
            if self.weather.strikes(self.now_ms, &mut self.rng) {
                // As when there is more than one update may carry.
                update.commits.truncate(1);
                update.holds.entries.truncate(2);
            }
            self.send(Message::Ledger { to, life, update: update.into() });
        }
    }

    fn stream_sources(&mut self, to: usize) {
        let (node, now_ms) = (&mut self.nodes[to], self.now_ms);
        let is_connected = node.builder().is_some()
            && node.is_reachable(now_ms)
            && now_ms >= node.until.no_sources_ms
            && self.weather.ledger_is_up(now_ms);
        let stream = &mut node.sources;
        if !is_connected {
            stream.connection += u32::from(stream.feed.take().is_some());
            return;
        }
        let is_new = stream.feed.is_none();
        let feed = stream.feed.get_or_insert_with(|| SourceFeed::new(stream.resume));
        let has_notices = self.ledger.machine.waiting_notices().newest > 0;
        let shows_age = has_notices && now_ms.is_multiple_of(HEARTBEAT_MS);
        if is_new || shows_age || !feed.is_current(&self.ledger.machine) {
            let batch = feed.next(&self.ledger.machine);
            let delay_ms = self.weather.delay_ms(now_ms, &mut self.rng);
            stream.last_arrival_ms = stream.last_arrival_ms.max(now_ms + delay_ms);
            let (life, connection) = (node.life, stream.connection);
            let delay_ms = stream.last_arrival_ms - now_ms;
            self.send_after(delay_ms, Message::Sources { to, life, connection, batch });
        }
    }

    pub(super) fn take_sources(&mut self, to: usize, connection: u32, batch: SourceBatch) {
        let node = &mut self.nodes[to];
        if let Some(Process::Builder(builder)) = &mut node.process
            && connection == node.sources.connection
        {
            node.sources.resume.advance(&batch);
            builder.on_sources(batch);
        }
    }
}
