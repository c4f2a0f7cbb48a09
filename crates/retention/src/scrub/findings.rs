//! The segments that were not whole when the scrub last read them.

use std::collections::BTreeMap;

use kestrel_archive::Error;
use kestrel_protocol::{Position, Role};

use crate::Segment;

#[derive(Default)]
pub(super) struct Findings {
    lost: BTreeMap<Position, (Segment, Error)>,
    /// Their reads failed with no verdict, although the first store answered.
    unchecked: BTreeMap<Position, (Segment, Error)>,
    turn: Position,
}

impl Findings {
    pub fn add(&mut self, segment: Segment, error: Error) {
        if !self.has(&segment) {
            tracing::error!(name = segment.name(), %error, "an archived segment is lost or in doubt");
        }
        self.remove(&segment);
        let kind = if error.is_loss() { &mut self.lost } else { &mut self.unchecked };
        kind.insert(segment.first, (segment, error));
    }

    pub fn remove(&mut self, segment: &Segment) {
        self.lost.remove(&segment.first);
        self.unchecked.remove(&segment.first);
    }

    pub fn has(&self, segment: &Segment) -> bool {
        self.lost.contains_key(&segment.first) || self.unchecked.contains_key(&segment.first)
    }

    pub fn count(&self) -> usize {
        self.lost.len() + self.unchecked.len()
    }

    pub fn next_in_turn(&mut self) -> Option<Segment> {
        let first_from = |from| {
            let firsts = [&self.lost, &self.unchecked].map(|kind| kind.range(from..).next());
            firsts.into_iter().flatten().map(|(_, (segment, _))| *segment).min_by_key(|it| it.first)
        };
        let next = first_from(self.turn).or_else(|| first_from(Position(0)))?;
        self.turn = next.end;
        Some(next)
    }

    pub fn describe(&self, role: Role) -> Option<String> {
        let lost = self.lost.values().next().map(|(_, first)| {
            let count = self.lost.len();
            format!(
                "the archive has lost {count} of the {role}'s segments, so put them back: {first}"
            )
        });
        let unchecked = self.unchecked.values().next().map(|(first, why)| {
            let (count, name) = (self.unchecked.len(), first.name());
            format!("{count} of the {role}'s segments cannot be checked, such as {name}: {why}")
        });
        lost.into_iter().chain(unchecked).reduce(|one, other| format!("{one}; {other}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_that_stays_lost_keeps_no_other_from_being_read_again() {
        let segment =
            |first| Segment { end: Position(first + 1), ..Segment::starting(Position(first)) };
        let mut findings = Findings::default();
        findings.add(segment(1), Error::Missing(String::new()));
        findings.add(segment(2), Error::Unavailable(String::new()));
        findings.add(segment(7), Error::Damaged(String::new()));
        assert_eq!([(); 4].map(|()| findings.next_in_turn().unwrap().first.0), [1, 2, 7, 1]);
    }
}
