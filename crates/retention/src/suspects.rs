//! Which segments a listing of the archive casts doubt on.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
};

use kestrel_archive::Stamp;
use kestrel_protocol::Position;

use crate::Segment;

/// Of those that were only written again, as in a copy of the archive, one listing has this many read.
const MOST_SUSPECTS: usize = 16;

/// Each segment's stamp when there was last no reason to doubt it, or `None` while there is one.
#[derive(Default)]
pub(crate) struct Stamps(HashMap<Position, Option<Stamp>>);

impl Stamps {
    /// Returns those of `all` that are not `listed`, and the suspects: the marked and then the last written.
    ///
    /// A segment is suspect until it is read, once it has been written again or has been missing.
    /// When it is first seen, it is suspect if it has the wrong size, is `marked`, or is among the
    /// last to have been written, which may have happened while there was no leader.
    pub fn compare(
        &mut self,
        all: &[Segment],
        listed: Vec<(String, Option<Stamp>)>,
        marked: impl Iterator<Item = String>,
    ) -> (Vec<Segment>, Vec<(Segment, Stamp)>) {
        let (listed, marked) =
            (HashMap::<_, _>::from_iter(listed), HashSet::<_>::from_iter(marked));
        let (mut missing, mut found) = (Vec::new(), Vec::new());
        for segment in all {
            let name = segment.name();
            match listed.get(&name).copied().flatten() {
                Some(stamp) => found.push((*segment, stamp, marked.contains(&name))),
                None => missing.push(*segment),
            }
        }
        self.0.extend(missing.iter().map(|segment| (segment.first, None)));
        found.sort_by_key(|(_, stamp, is_marked)| Reverse((*is_marked, *stamp)));
        let (mut suspects, last_written) = (Vec::new(), marked.len() + MOST_SUSPECTS);
        for (place, (segment, stamp, _)) in found.into_iter().enumerate() {
            let is_plain = place >= last_written && stamp.bytes == segment.object_bytes();
            match *self.0.entry(segment.first).or_insert(is_plain.then_some(stamp)) {
                Some(known) if known == stamp || suspects.len() >= MOST_SUSPECTS => {}
                _ => suspects.push((segment, stamp)),
            }
        }
        (missing, suspects)
    }

    pub fn note_read(&mut self, segment: Segment, stamp: Stamp) {
        self.0.insert(segment.first, Some(stamp));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_written_cut_or_marked_is_read_once_however_long_the_history_is() {
        let all = Vec::from_iter((0..5_000).map(|first| Segment::starting(Position(first))));
        let stamp = |it: &Segment| Some(Stamp { written_us: it.first.0 as i64, bytes: 0 });
        let mut listed = Vec::from_iter(all.iter().map(|it| (it.name(), stamp(it))));
        let mut stamps = Stamps::default();
        let mut read = |listed: &Vec<_>| {
            let (_, suspects) = stamps.compare(&all, listed.clone(), [all[7].name()].into_iter());
            suspects.iter().for_each(|(segment, stamp)| stamps.note_read(*segment, *stamp));
            Vec::from_iter(suspects.iter().map(|(segment, _)| segment.first.0))
        };
        listed[8].1 = Some(Stamp { written_us: 8, bytes: 1 });
        listed[9].1 = Some(Stamp { written_us: 9_000, bytes: 0 });
        let newest = (4_985..5_000).rev();
        assert_eq!(read(&listed), Vec::from_iter([7, 9].into_iter().chain(newest).chain([8])));
        assert_eq!(read(&listed), [0; 0]);

        listed[10].1 = Some(Stamp { written_us: 0, bytes: 0 });
        let gone = listed[11].1.take();
        assert_eq!(read(&listed), [10]);
        listed[11].1 = gone;
        assert_eq!(read(&listed), [11]);
        listed[..20].iter_mut().for_each(|it| it.1 = Some(Stamp { written_us: -1, bytes: 0 }));
        assert_eq!([(); 3].map(|()| read(&listed).len()), [16, 4, 0]);
    }
}
