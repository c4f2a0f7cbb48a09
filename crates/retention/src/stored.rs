//! Reading a segment's object from the archive.

use bytes::Bytes;
use kestrel_archive::{Archive, Error};
use kestrel_machine::Segment;
use kestrel_protocol::Position;

/// The rows of `segment`, each with its end.
pub async fn fetch_segment(
    segment: Segment,
    archive: &Archive,
) -> Result<Vec<(Position, Bytes)>, Error> {
    archive.fetch(&segment.name(), segment.known_size(), move |object| segment.check(&object)).await
}

/// See [`Archive::scrub`].
pub(crate) async fn scrub_segment(segment: Segment, archive: &Archive) -> Result<(), Error> {
    archive
        .scrub(&segment.name(), segment.known_size(), move |it| segment.check(it).is_some())
        .await
}
