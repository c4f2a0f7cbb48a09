//! Finds how far the sealed segments of each of the log's histories reach.

use std::{cmp::Reverse, collections::BTreeSet};

use futures::future::try_join_all;
use kestrel_archive::{Archive, Error};
use kestrel_protocol::Position;

use super::{Manifest, names::Names, pages::Head};
use crate::{
    Lineage,
    segments::Point,
    tail::{self, Piece},
};

#[derive(Clone)]
pub(crate) struct Tip {
    pub lineage: Option<Lineage>,
    /// The newest head, and after its entries any segments that it does not name yet.
    pub head: Head,
    /// Where the open segment starts.
    pub open: Point,
    pub(super) has_manifest: bool,
}

pub(crate) struct Tips {
    pub all: Vec<Tip>,
    /// Release 0.2.0 kept no folder for a lineage, so its few pieces have all been read.
    pub old_pieces: Vec<Piece>,
}

impl Tip {
    fn at(lineage: Option<Lineage>, head: Option<Head>) -> Self {
        let (has_manifest, head) = (head.is_some(), head.unwrap_or_default());
        Self { lineage, open: head.end(), head, has_manifest }
    }

    /// The same history as far as `open`, unless that point is of another.
    async fn extended(
        &self,
        (archive, names): (&Archive, &Names),
        open: Point,
    ) -> Result<Option<Self>, Error> {
        let Some(later) = names.link(archive, self.head.end(), open).await? else {
            return Ok(None);
        };
        let mut tip = Self { open, ..self.clone() };
        tip.head.entries.extend(later.into_iter().map(|entry| (0, entry)));
        Ok(Some(tip))
    }

    fn gaps(&self) -> usize {
        self.head.entries.iter().filter(|(level, entry)| *level == 0 && entry.is_span()).count()
    }
}

pub(crate) async fn newest_heads(
    archive: &Archive,
    manifests: &[Manifest],
) -> Result<Vec<(Manifest, Head)>, Error> {
    let heads = Vec::from_iter(manifests.iter().map(|manifest| manifest.newest(archive)));
    let found = manifests.iter().zip(try_join_all(heads).await?);
    Ok(found.filter_map(|(manifest, head)| Some((*manifest, head?))).collect())
}

impl Tips {
    pub async fn find(archive: &Archive) -> Result<Self, Error> {
        let (manifests, lineages, old_pieces, converted) = tokio::try_join!(
            Manifest::all(archive),
            tail::lineages(archive),
            tail::old_pieces(archive),
            Manifest::is_converted(archive)
        )?;
        let heads = newest_heads(archive, &manifests).await?.into_iter();
        let mut all = Vec::from_iter(heads.map(|(of, head)| Tip::at(of.lineage, Some(head))));
        let mut lineages = BTreeSet::from_iter(lineages.into_iter().map(Some));
        lineages.extend(manifests.iter().map(|manifest| manifest.lineage));
        lineages.extend(old_pieces.iter().map(|piece| Some(piece.lineage)));
        for lineage in &lineages {
            if all.iter().all(|tip| tip.lineage != *lineage) {
                all.push(Tip::at(*lineage, None));
            }
        }

        let is_covered = converted && !all.is_empty() && all.iter().all(|tip| tip.has_manifest);
        let everything = match is_covered {
            true => None,
            false => Some(Names::list(archive, Position(0)..Position(u64::MAX)).await?),
        };
        let mut tips = Self { all, old_pieces };
        for lineage in lineages.into_iter().flatten() {
            tips.follow_pieces(archive, lineage, everything.as_ref()).await?;
        }
        if let Some(names) = &everything {
            tips.add_leaves(archive, names).await?;
        }
        Ok(tips)
    }

    /// Takes a lineage on to the segment of its last pieces, in case its manifest is behind.
    async fn follow_pieces(
        &mut self,
        archive: &Archive,
        lineage: Lineage,
        everything: Option<&Names>,
    ) -> Result<(), Error> {
        let mut own = Vec::from_iter(self.all.extract_if(.., |it| it.lineage == Some(lineage)));
        own.sort_by_key(|tip| Reverse(tip.open));
        let from = own.first().map_or(Position(0), |furthest| furthest.open.0);
        let mut starts = BTreeSet::from_iter(tail::starts(archive, lineage, from).await?);
        let old = self.old_pieces.iter().filter(|it| it.lineage == lineage);
        starts.extend(old.map(|piece| piece.open.start()));
        let last = starts.last().map_or(from, |last| last.0.max(from));
        starts.retain(|start| start.0 == last);

        let mut found = Vec::new();
        for start in starts {
            let mut ways = Vec::new();
            for branch in &own {
                let names = match everything {
                    Some(names) => names,
                    None => &Names::list(archive, branch.open.0..start.0).await?,
                };
                let Some(way) = branch.extended((archive, names), start).await? else { continue };
                let new_gaps = way.gaps() - branch.gaps();
                ways.push((new_gaps, (branch.open, way)));
                if new_gaps == 0 {
                    break;
                }
            }
            found.extend(ways.into_iter().min_by_key(|(gaps, _)| *gaps).map(|(_, way)| way));
        }
        // A branch that another passes may have parted from it within its open segment, so it stays.
        own.retain(|branch| found.iter().all(|(from, _)| *from != branch.open));
        self.all.extend(found.into_iter().map(|(_, way)| way).chain(own));
        Ok(())
    }

    /// Adds the segments that lead further than any piece or head.
    async fn add_leaves(&mut self, archive: &Archive, names: &Names) -> Result<(), Error> {
        let entries = self.all.iter().flat_map(|tip| tip.head.entries());
        let mut known = BTreeSet::from_iter(entries.map(|entry| entry.point()));
        for leaf in names.leaves() {
            if !known.contains(&leaf)
                && names.leads_back(leaf, &known)
                && let Some(tip) = Tip::at(None, None).extended((archive, names), leaf).await?
            {
                known.extend(tip.head.entries().map(|entry| entry.point()));
                self.all.push(tip);
            }
        }
        Ok(())
    }
}
