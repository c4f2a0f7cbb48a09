//! A forced recovery's dealings with the archive: what it would lose of that, and its epoch.

use std::{collections::BTreeSet, path::Path};

use anstream::println;
use anyhow::ensure;
use kestrel_node::Node;
use kestrel_protocol::Role;
use kestrel_raft::admin::Survivor;
use kestrel_retention::{
    Lineage,
    epochs::{Epoch, Intent, Reach, Reaches, Source, Timeline, date},
};

use crate::{
    deploy::bootstrap::{last_epoch, note_epoch},
    past::{Archived, Inquiry},
};

/// The survivor's history, and how much of it the survivor has. A drill has none in the archive.
fn fork(role: Role, survivor: Survivor) -> Option<(Timeline, Reach)> {
    let identity = survivor.identity.filter(|it| it.generation != Node::DRILL_GENERATION)?;
    let reach = Reach { index: survivor.holding.index, time_ms: survivor.time_ms };
    Some((Timeline { role, lineage: Lineage { identity, forced_s: survivor.forced_s() } }, reach))
}

/// Says so if the archive has a later history, or committed entries that the survivor lacks. The flag
/// that it advises covers the other group too if the command `forces_both`.
pub fn print_archive(inquiry: &Inquiry, (role, survivor): (Role, Survivor), forces_both: bool) {
    if let Archived::Unread(why) = &inquiry.archived {
        println!("The archive may reach further, but cannot be read: {why}");
    }
    let Some((past, (own, kept))) = inquiry.past().zip(fork(role, survivor)) else { return };
    if let Err(refusal) = past.check_generation(own) {
        return println!("EXPECT TO LOSE DATA: {refusal}");
    }
    let is_later = |it: &&Timeline| it.lineage.rank() > own.lineage.rank();
    if let Some(later) = past.newest_first(role).first().filter(is_later) {
        println!(
            "This data has missed the recovery that began {later}, so EXPECT TO LOSE DATA that \
             `kestrel restore --from-archive` would bring back."
        );
    } else if let Some(Reach { index, time_ms }) = past.reaches().remove(&own)
        && index > kept.index
    {
        println!(
            "The archive reaches further, to entry {index} at {}, so EXPECT TO LOSE DATA that \
             `kestrel restore --from-archive` would bring back.",
            date(time_ms)
        );
    }
    println!("{}", past.advice(&BTreeSet::from_iter((!forces_both).then(|| own.successor()))));
}

/// A recovery that has passed the archive's checks, and has changed nothing yet.
pub struct Recovery {
    inquiry: Inquiry,
    number: u64,
    epoch: Option<Epoch>,
}

impl Recovery {
    /// `folder` is the deployment's, or with no deployment at hand the survivor's own.
    pub fn draft(
        inquiry: Inquiry,
        (role, survivor): (Role, Survivor),
        replace: BTreeSet<u64>,
        folder: &Path,
    ) -> anyhow::Result<Self> {
        let parents = Reaches::from_iter(fork(role, survivor));
        let number = inquiry.next_recovery(folder, &parents)?;
        let Some(identity) = parents.keys().map(|it| it.lineage.identity).next() else {
            ensure!(
                replace.is_empty(),
                "--replace: this replica's data has no place in the archive"
            );
            return Ok(Self { inquiry, number, epoch: None });
        };
        let epoch = inquiry.draft(Intent {
            source: Source::Survivor,
            begins: [Timeline { role, lineage: Lineage { identity, forced_s: number } }].into(),
            parents,
            replace,
            last_known: last_epoch(folder)?,
            nonce: rand::random(),
        })?;
        epoch.iter().try_for_each(|epoch| inquiry.check_replaces_all(epoch))?;
        Ok(Self { inquiry, number, epoch })
    }

    /// Returns the recovery's number. The group's first leader confirms the epoch, since until then
    /// the recovery may come to nothing.
    pub async fn reserve(self, folder: &Path) -> anyhow::Result<u64> {
        if let Some(epoch) = &self.epoch {
            self.inquiry.reserve(epoch).await?;
            note_epoch(folder, epoch)?;
            self.inquiry.hear_objections(epoch).await?;
            self.inquiry.announce(epoch);
        }
        Ok(self.number)
    }
}
