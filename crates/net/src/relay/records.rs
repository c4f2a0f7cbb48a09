//! What a relay remembers of the log. It makes new batches, which start where a follower asks.

use std::collections::VecDeque;

use kestrel_protocol::{
    Position,
    log::{FollowLog, LogBatch, Record},
};

use super::{KEPT_BYTES, Memory, Next};
use crate::{CallError, Encoded};

/// A batch ends with the record that reaches this size.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct Records {
    first: u64,
    /// Each with its encoded size.
    records: VecDeque<(Record, usize)>,
    bytes: usize,
    /// The log's end and generation, as last heard.
    heard: Option<(Position, u64)>,
    /// The latest batch and where it starts. Followers that keep up all want the same one.
    latest: Option<(u64, Encoded<LogBatch>)>,
}

impl Memory for Records {
    type Request = FollowLog;

    fn new(start: &FollowLog) -> Self {
        Self { first: start.from.0, records: VecDeque::new(), bytes: 0, heard: None, latest: None }
    }

    fn push(&mut self, batch: LogBatch) {
        (self.heard, self.latest) = (Some((batch.end, batch.generation)), None);
        for record in batch.records {
            let bytes =
                postcard::experimental::serialized_size(&record).expect("it was just decoded");
            self.bytes += bytes;
            self.records.push_back((record, bytes));
        }
        while self.bytes > KEPT_BYTES
            && let Some((_, bytes)) = self.records.pop_front()
        {
            self.bytes -= bytes;
            self.first += 1;
        }
    }

    fn next(&mut self, follower: &mut FollowLog) -> Result<Option<Next<LogBatch>>, CallError> {
        let (from, kept_end) = (follower.from.0, self.first + self.records.len() as u64);
        if from < self.first {
            return Err(CallError::Unavailable(format!("this relay starts at {}", self.first)));
        }
        let Some((end, generation)) = self.heard.filter(|_| from <= kept_end) else {
            return Ok(None);
        };
        if let Some((_, encoded)) = self.latest.as_ref().filter(|(start, _)| *start == from) {
            follower.from.0 = kept_end;
            return Ok(Some(Next { encoded: encoded.clone(), is_last: true }));
        }
        let mut size = 0;
        let wanted = self.records.range((from - self.first) as usize..);
        let fitting = wanted.take_while(|(_, bytes)| {
            size += bytes;
            size - bytes < BATCH_BYTES
        });
        let records: Vec<_> = fitting.map(|(record, _)| record.clone()).collect();
        follower.from.0 += records.len() as u64;
        let encoded = Encoded::new(&LogBatch { first: Position(from), records, end, generation })?;
        let is_last = follower.from.0 == kept_end;
        if is_last {
            self.latest = Some((from, encoded.clone()));
        }
        Ok(Some(Next { encoded, is_last }))
    }
}
