//! Joins each history's manifest with the [pieces](crate::tail) of its open segment.

use kestrel_archive::{Archive, Error};
use kestrel_protocol::Position;

use crate::{
    Archived, Lineage, Segment, Witness,
    archived::Rows,
    manifest::{self, Tip, Tips},
    segments::Point,
    tail::{Piece, read_pieces},
};

/// What the archive holds of the log.
#[derive(Default)]
pub struct Survey {
    /// Each history from its first row to as far as it can be followed.
    pub histories: Vec<Archived>,
    /// The times of rows that the archive has had, and that no history reaches.
    pub stranded: Vec<(Lineage, u64)>,
    /// What each history had heard of the ledger, by the time of which row.
    pub witnesses: Vec<(Lineage, Witness, u64)>,
    /// What is wrong with each object that might have taken a history further.
    pub lost: Vec<Error>,
}

impl Survey {
    pub async fn take(archive: &Archive) -> Result<Self, Error> {
        Self::take_until(archive, None).await
    }

    /// With `stop`, no history has the sealed segment that holds that position, or anything later.
    pub async fn take_until(archive: &Archive, stop: Option<Position>) -> Result<Self, Error> {
        let (Tips { all, old_pieces }, mut survey) = (Tips::find(archive).await?, Self::default());
        for tip in all {
            let time_ms = tip.head.entries().next_back().map_or(0, |last| last.last_ms);
            survey.witnesses.extend(tip.lineage.map(|of| (of, tip.head.witness, time_ms)));
            survey.add(archive, tip, &old_pieces, stop).await?;
        }
        Ok(survey)
    }

    /// A log goes on from its last row. So if no piece follows the last segment and that is lost,
    /// the history ends with that segment's own pieces, or else before it.
    async fn add(
        &mut self,
        archive: &Archive,
        tip: Tip,
        old: &[Piece],
        stop: Option<Position>,
    ) -> Result<(), Error> {
        let (lineage, mut start) = (tip.lineage, tip.open);
        let mut sealed = Vec::from_iter(tip.head.entries());
        if let Some(stop) = stop {
            start = cut_back(archive, &mut sealed, stop).await?.unwrap_or(start);
        }
        loop {
            let is_here = |it: &&Piece| Some(it.lineage) == lineage && it.open.start() == start;
            let mut pieces = Vec::from_iter(old.iter().filter(is_here).cloned());
            if let Some(lineage) = lineage {
                let (whole, lost) = read_pieces(archive, lineage, start).await?;
                pieces.extend(whole);
                for (time_ms, error) in lost {
                    self.stranded.extend(Some(lineage).zip(time_ms));
                    self.lost.push(error);
                }
            }
            self.witnesses
                .extend(pieces.iter().map(|it| (it.lineage, it.witness, it.open.last_ms)));
            let (ends, known) = (self.join(pieces).into_iter(), self.histories.len());
            self.histories.extend(ends.filter_map(|(open, rows)| {
                let last_row = rows.last()?.1.clone();
                Some(Archived { lineage, last_row, sealed: sealed.clone(), open, rows })
            }));
            let Some(last) = sealed.pop().filter(|_| self.histories.len() == known) else {
                return Ok(());
            };
            let read = match last.is_span() {
                true => manifest::open(archive, last).await.map(|below| sealed.extend(below)),
                false => match Archived::ending_with(archive, lineage, &sealed, last).await {
                    Ok(history) => {
                        self.histories.push(history);
                        return Ok(());
                    }
                    Err(error) => Err(error),
                },
            };
            match read {
                Err(error) if error.is_loss() => {
                    self.stranded.extend(lineage.zip(Some(last.last_ms)));
                    self.lost.push(error);
                    start = last.start();
                }
                read => read?,
            }
        }
    }

    /// Links one segment's pieces by their hashes, and returns each end that no piece takes further.
    fn join(&mut self, mut pieces: Vec<Piece>) -> Vec<(Segment, Rows)> {
        struct Link {
            open: Segment,
            rows: Rows,
            before: Option<usize>,
        }
        pieces.sort_by_key(|piece| piece.open.bytes);
        let mut links: Vec<Link> = Vec::new();
        for Piece { lineage, open, file, .. } in pieces {
            let earlier = links.iter().enumerate().map(|(index, it)| (Some(index), it.open));
            let mut candidates = earlier.rev().chain([(None, open.emptied())]);
            match candidates.find_map(|(before, it)| Some((before, open.rows_after(&it, &file)?))) {
                Some((before, rows)) => links.push(Link { open, rows, before }),
                None => self.stranded.push((lineage, open.last_ms)),
            }
        }
        let is_end = |index: &usize| links.iter().all(|link| link.before != Some(*index));
        let end = |index: usize| {
            let path = std::iter::successors(Some(&links[index]), |it| Some(&links[it.before?]));
            let rows = Vec::from_iter(path).into_iter().rev().flat_map(|link| link.rows.clone());
            (links[index].open, rows.collect())
        };
        (0..links.len()).filter(is_end).map(end).collect()
    }
}

/// Removes the segment that holds `stop` and all later ones, and returns where the first of them starts.
async fn cut_back(
    archive: &Archive,
    sealed: &mut Vec<Segment>,
    stop: Position,
) -> Result<Option<Point>, Error> {
    let mut start = None;
    while let Some(last) = sealed.pop_if(|last| last.end > stop) {
        start = Some(last.start());
        if last.is_span() && last.first < stop {
            match manifest::open(archive, last).await {
                Err(error) if error.is_loss() => {}
                below => sealed.extend(below?),
            }
        }
    }
    Ok(start)
}
