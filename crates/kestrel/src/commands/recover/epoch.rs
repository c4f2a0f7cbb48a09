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

use super::Force;
use crate::{
    deploy::{
        bootstrap::{last_epoch, note_epoch},
        lease::{self, Takeover},
    },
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
    /// It is empty for a drill.
    begins: BTreeSet<Timeline>,
    flags: lease::Flags,
}

impl Recovery {
    /// The first of `folders` is the deployment's, or with no deployment at hand the survivor's own.
    /// Any of them may record an extension of the lease.
    pub fn draft(
        inquiry: Inquiry,
        (role, survivor): (Role, Survivor),
        Force { replace, lease: flags, .. }: Force,
        folders: &[&Path],
    ) -> anyhow::Result<Self> {
        let parents = Reaches::from_iter(fork(role, survivor));
        let number = inquiry.next_recovery(folders[0], &parents)?;
        let forced =
            |it: &Timeline| Timeline { role, lineage: Lineage { forced_s: number, ..it.lineage } };
        let begins = BTreeSet::from_iter(parents.keys().map(forced));
        if begins.is_empty() {
            ensure!(
                replace.is_empty(),
                "--replace: this replica's data has no place in the archive"
            );
            return Ok(Self { inquiry, number, epoch: None, begins, flags });
        }
        let epoch = inquiry.draft(Intent {
            source: Source::Survivor,
            begins: begins.clone(),
            parents,
            replace,
            last_known: last_epoch(folders[0])?,
            nonce: rand::random(),
        })?;
        epoch.iter().try_for_each(|epoch| inquiry.check_replaces_all(epoch))?;
        Takeover { inquiry: &inquiry, begins: &begins, flags }.check(folders)?;
        Ok(Self { inquiry, number, epoch, begins, flags })
    }

    pub fn takeover(&self) -> Option<Takeover<'_>> {
        let Self { inquiry, begins, flags, .. } = self;
        (!begins.is_empty()).then_some(Takeover { inquiry, begins, flags: *flags })
    }

    /// Returns the recovery's number. The group's first leader confirms the epoch, since until then
    /// the recovery may come to nothing.
    pub async fn reserve(&self, folder: &Path) -> anyhow::Result<u64> {
        if let Some(epoch) = &self.epoch {
            self.inquiry.reserve(epoch).await?;
            note_epoch(folder, epoch)?;
            self.inquiry.hear_objections(epoch).await?;
            self.inquiry.announce(epoch);
        }
        if let Some(takeover) = self.takeover() {
            takeover.record().await;
        }
        Ok(self.number)
    }
}
