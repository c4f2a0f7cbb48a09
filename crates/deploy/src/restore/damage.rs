//! Reads the newest segments of what is restored, and says what each lost one costs.

use kestrel_archive::{Archive, Error};
use kestrel_retention::{Archived, Segment, find_damage};

pub async fn of_ledger(archive: &Archive, segments: Vec<Segment>) -> Result<Vec<String>, Error> {
    Ok(find_damage(archive, segments).await?.iter().map(describe).collect())
}

pub async fn of_log(archive: &Archive, log: &Archived) -> Result<Vec<String>, Error> {
    let lost = find_damage(archive, log.sealed.clone()).await?;
    let advice = lost.last().map(|(Segment { first, .. }, _)| {
        format!(
            "every later block is kept, but unless the archive or a follower has a later state, \
             followers wait for those records. If they are lost for good and followers do wait, \
             restore again with --stop-at-segment {first}, which gives up all that follows"
        )
    });
    Ok(lost.iter().map(describe).chain(advice).collect())
}

fn describe((_, error): &(Segment, Error)) -> String {
    format!("{error}, so that part of history cannot be read")
}
