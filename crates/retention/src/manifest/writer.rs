//! Extends the log's manifest from a replica's own list of segments, and mends it from that too.

use std::collections::BTreeSet;

use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_protocol::Position;
use kestrel_raft::ReadTables;

use super::{
    Manifest,
    pages::{self, Head},
    tips::{Tips, newest_heads},
};
use crate::{
    Lineage, Segment, Witness, holding, sealed,
    segments::{Point, chained, row_hash},
    tail::{Piece, read_pieces},
};

/// A long history gets a head after this many segments, from which the next leader can go on.
const SEGMENTS_PER_HEAD: usize = 1 << 14;

/// One leader's work on the manifest.
pub(crate) struct Writer {
    archive: Archive,
    manifest: Manifest,
    head: Head,
    /// Whether the archive has that head.
    stored: bool,
    /// The spans whose pages this pass of checks has yet to read.
    unchecked: Vec<Segment>,
}

impl Writer {
    /// Goes on from the head, of any history, that has most in common with this replica's segments.
    ///
    /// `tables` is awaited after the heads are read, and must then give all that was committed. So a
    /// head of this lineage with other segments, or with other rows in the pieces that follow it, shows
    /// that the group has lost them, and it keeps its branch.
    pub async fn resume<T: ReadTables + Send + 'static>(
        archive: &Archive,
        lineage: Lineage,
        tables: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<Self> {
        let manifests = Manifest::all(archive).await?;
        let mut heads = Vec::new();
        for (manifest, head) in newest_heads(archive, &manifests).await? {
            let pieces = match manifest.lineage == Some(lineage) {
                true => read_pieces(archive, lineage, head.end()).await?.0,
                false => Vec::new(),
            };
            heads.push((manifest, head, pieces));
        }
        let tables = tables.await?;
        let (own, head) = blocking(move || {
            let (mut own, mut best) = (None, Head::default());
            for (manifest, mut head, pieces) in heads {
                let shared =
                    head.entries().rposition(|it| is_own(&tables, it)).map_or(0, |last| last + 1);
                if manifest.lineage == Some(lineage)
                    && shared == head.entries.len()
                    && holds_all(&tables, head.end(), &pieces)
                {
                    own = own.max(Some((head.end(), manifest)));
                }
                head.entries.truncate(shared);
                best = std::cmp::max_by_key(best, head, Head::end);
            }
            (own, best)
        })
        .await;
        let manifest = own.map_or(Manifest::unused(Some(lineage), &manifests), |(_, own)| own);
        Ok(Self { archive: archive.clone(), manifest, head, stored: false, unchecked: Vec::new() })
    }

    pub fn lineage(&self) -> Option<Lineage> {
        self.manifest.lineage
    }

    /// Adds segments that lie before `archived_end`, and stores a head if there is anything new.
    pub async fn extend(
        &mut self,
        (witness, index): (Witness, u64),
        archived_end: Position,
        tables: impl ReadTables + Send + 'static,
    ) -> Result<(), Error> {
        let (from, _) = self.head.end();
        let new = blocking(move || {
            let new = sealed(&tables, from).take_while(|it| it.end <= archived_end);
            Vec::from_iter(new.take(SEGMENTS_PER_HEAD))
        });
        for segment in new.await {
            self.head.push(&self.archive, segment).await?;
            self.stored = false;
        }
        if !self.stored {
            (self.head.witness, self.head.index) = (witness, index);
            add(&self.archive, self.manifest, &self.head).await?;
            self.stored = true;
        }
        Ok(())
    }

    /// Reads the head and one page again. A lost page is replaced now, and a lost head by the next
    /// [`Writer::extend`].
    ///
    /// A copy of the group's disks may be running too, with the same lineage. If its heads hide this
    /// log's, this one moves to a branch of its own.
    pub async fn check(&mut self, tables: impl ReadTables + Send + 'static) -> Result<(), Error> {
        let Self { archive, manifest, head, stored, unchecked } = self;
        let newest = manifest.newest::<Head>(archive).await?;
        *stored &= newest.as_ref().is_some_and(|newest| newest.end().0 >= head.end().0);
        let last = newest.and_then(|newest| newest.entries().next_back());
        let (is_hidden, tables) =
            blocking(move || (last.is_some_and(|last| !is_own(&tables, last)), tables)).await;
        if is_hidden {
            let unused = Manifest::unused(manifest.lineage, &Manifest::all(archive).await?);
            (*manifest, *stored) = (unused, false);
        }
        if unchecked.is_empty() {
            unchecked.extend(head.entries().filter(Segment::is_span));
        }
        let Some(span) = unchecked.pop() else { return Ok(()) };
        match pages::read(archive, span).await {
            Err(error) if error.is_loss() => {
                let own = blocking(move || {
                    Vec::from_iter(sealed(&tables, span.first).take_while(|it| it.end <= span.end))
                });
                // A restored replica may have nothing but the span itself, and reports that.
                if let Some(own) = Some(own.await).filter(|own| span.is_made_of(own)) {
                    tracing::warn!(%error, "storing a page of the manifest again");
                    pages::mend(archive, &span, own).await?;
                    // The pages below it may be damaged too.
                    unchecked.push(span);
                }
            }
            entries => unchecked.extend(entries?.into_iter().filter(Segment::is_span)),
        }
        Ok(())
    }
}

/// Whether one of this replica's segments ends where `entry` does, with the same hash.
fn is_own(tables: &dyn ReadTables, entry: Segment) -> bool {
    holding(tables, Position(entry.end.0 - 1)).is_some_and(|own| own.point() == entry.point())
}

/// Whether this replica has the rows of all these pieces, which go on from `start`.
fn holds_all(tables: &dyn ReadTables, start: Point, pieces: &[Piece]) -> bool {
    let rows = holding(tables, start.0).into_iter().flat_map(|own| own.rows(tables, start.0));
    let points = rows.scan(start.1, |hash, (end, row)| {
        *hash = chained(*hash, end, &row_hash(&row));
        Some((end, *hash))
    });
    let points = BTreeSet::from_iter(points.chain([start]));
    pieces.iter().all(|piece| points.contains(&piece.open.point()))
}

async fn add(archive: &Archive, manifest: Manifest, head: &Head) -> Result<(), Error> {
    manifest.add(archive, head.end().0.0, head).await
}

/// Gives a manifest to each history that has none, so that no restore has to list the archive. Those
/// are the histories of earlier releases, and any that ended before its first head.
pub(crate) async fn convert(archive: &Archive) -> Result<(), Error> {
    let (tips, mut manifests) = tokio::try_join!(Tips::find(archive), Manifest::all(archive))?;
    for tip in tips.all {
        if tip.has_manifest {
            continue;
        }
        let mut head = Head::default();
        for (_, entry) in tip.head.entries {
            head.push(archive, entry).await?;
        }
        let manifest = Manifest::unused(tip.lineage, &manifests);
        add(archive, manifest, &head).await?;
        manifests.push(manifest);
    }
    Manifest::mark_converted(archive).await
}
