//! Claims the epoch of a new or restored chain, and then starts its groups.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anstream::eprintln;
use anyhow::{Context, anyhow, ensure};
use kestrel_client::Client;
use kestrel_net::Net;
use kestrel_protocol::Role;
use kestrel_raft::{
    FolderState,
    admin::{self, Bootstrap, last_recovery, number_recovery},
};
use kestrel_retention::{
    Lineage,
    epochs::{Intent, Source, Timeline},
};

use super::{
    Options, Outcome, Record, Witnesses, last_epoch, note_epoch,
    plan::{self, InArchive, Plan, Replica, Seen},
    record::{FILE, last_begun},
};
use crate::{
    lease::{GROUPS, Takeover, confirm_once_started},
    past::{Archived, BRIEFLY, Inquiry, NumberRecovery, PATIENTLY},
    restore::provenance::{AskProvenance, Provenance},
};

const CALL_LIMIT: Duration = Duration::from_secs(60);

/// Replicas that are waiting to be started.
pub struct Start<'a> {
    pub client: &'a Client,
    pub net: &'a Net,
    /// The deployment's.
    pub folder: &'a Path,
    pub replicas: &'a [Replica],
    pub witnesses: Witnesses,
    pub options: &'a Options,
}

impl Start<'_> {
    pub async fn run(&self, record: Option<Record>, seen: Seen) -> anyhow::Result<Outcome> {
        let provenance = self.provenance().await?;
        let replaces_nothing = self.options.replace.is_empty();
        ensure!(replaces_nothing || !provenance.is_drill, "--replace: a drill replaces nothing");
        let needs_archive = !seen.is_vouched_for && !provenance.is_drill;
        let names = self.replicas.iter().map(|it| &*it.name);
        let limit = if needs_archive { PATIENTLY } else { BRIEFLY };
        let inquiry = Inquiry::through(self.net, names, limit)
            .await?
            .after_recovery(self.witnesses.last_recovery())
            // A restore gives both groups the same number.
            .after_recovery(self.options.last_recovery.unwrap_or(0) / 2);
        let (archive, unread) = in_archive(&inquiry.archived, record);
        let seen = Seen { archive, is_drill: provenance.is_drill, ..seen };
        let plan = plan::make(self.replicas, record, seen).map_err(|refused| match unread {
            Some(why) => anyhow!("{refused}: {why}"),
            None => refused.into(),
        });
        let (order, first_members) = match plan? {
            Plan::AlreadyStarted(identity) => return Ok(Outcome::AlreadyStarted(identity)),
            Plan::Start { order, first_members } => (order, first_members),
        };
        // An interrupted command that has started the log has claimed the epoch too.
        let is_resumed = first_members.len() == 1;
        let forced_s = match (order.from, last_recovery(self.folder)?) {
            (None, _) => 0,
            (_, Some(number)) if is_resumed && !seen.is_drill => number,
            _ => inquiry.next_recovery(self.folder, &provenance.parents)?,
        };
        let begins = &Timeline::both(Lineage { identity: order.identity, forced_s }).into();
        let takeover = Takeover { inquiry: &inquiry, begins, flags: self.options.lease };
        if !is_resumed && !seen.is_drill {
            if record.is_none() && !seen.is_vouched_for {
                let generation = order.identity.generation;
                eprintln!(
                    "warning: there is no {FILE}, so this takes generation {generation} to be unused"
                );
            }
            self.check_witnesses(&provenance)?;
            self.claim(&takeover, &order, forced_s, provenance).await?;
        }
        for name in first_members {
            let told = self.tell(&name, &order, forced_s).await;
            told.with_context(|| format!("cannot start {name}; run this command again"))?;
        }
        let Bootstrap { identity, from } = order;
        // A drill may run from the real deployment's folder, so it leaves that as it is.
        if seen.is_drill {
            return Ok(Outcome::Drill);
        }
        Record::Started(identity).write(self.folder)?;
        if from.is_some() && takeover.needs_extension() {
            confirm_once_started(self.client, &GROUPS, takeover.flags).await?;
        }
        Ok(if from.is_some() { Outcome::Restored(identity) } else { Outcome::New(identity) })
    }

    /// What `kestrel restore` has left with the restored replicas, if there are any.
    async fn provenance(&self) -> anyhow::Result<Provenance> {
        let (mut all, mut log_ms) = (Vec::new(), BTreeMap::new());
        for Replica { name, role, state } in self.replicas {
            if matches!(state, FolderState::Restored(_)) {
                let asked = self.net.peer(name).call(&AskProvenance, CALL_LIMIT).await;
                let own: Provenance =
                    asked.with_context(|| format!("cannot ask {name} what it holds"))?;
                let log = own.parents.iter().find(|(it, _)| it.role == Role::Log);
                log_ms.extend(log.map(|(_, reach)| (*role, reach.time_ms)));
                all.push(own);
            }
        }
        ensure!(
            all.iter().all(|it| it.is_drill == all[0].is_drill),
            "only one group was restored with --drill. Move one data folder aside, and restore it \
             as the other was"
        );
        let is_behind =
            log_ms.get(&Role::Log).is_some_and(|it| Some(it) < log_ms.get(&Role::Ledger));
        ensure!(
            !(is_behind && all[0].is_drill && all[0].seen.is_some()),
            "the chain went on after this drill's log was restored, so that log lacks records of its \
             ledger's blocks. Move the log's data folder aside, and restore it again"
        );
        Ok(all.pop().unwrap_or_default())
    }

    /// A backup is known to lose all that came after it, so this judges only the archive.
    fn check_witnesses(&self, provenance: &Provenance) -> anyhow::Result<()> {
        let Some(seen) = &provenance.seen else { return Ok(()) };
        let is_accepted = provenance.accepts_loss || self.options.accept_loss;
        if let Some(loss) = self.witnesses.loss(&provenance.parents, seen) {
            ensure!(
                is_accepted,
                "{loss}.\nNothing was changed. Restore from the current archive, or give \
                 `kestrel bootstrap` --accept-loss"
            );
            eprintln!("warning: {loss}");
        }
        // Release 0.4.0 restored without either flag.
        ensure!(
            provenance.must_be_current || is_accepted,
            "`kestrel restore` had no --not-before, so nothing shows that the archive was current.\n\
             Nothing was changed. Restore again with that flag, or give `kestrel bootstrap` --accept-loss"
        );
        Ok(())
    }

    async fn claim(
        &self,
        takeover @ Takeover { inquiry, .. }: &Takeover<'_>,
        &Bootstrap { identity, from }: &Bootstrap,
        forced_s: u64,
        Provenance { parents, seen, must_be_current, .. }: Provenance,
    ) -> anyhow::Result<()> {
        // The leaders number their epochs anew in a new archive, so only the histories can tell.
        let begun = last_begun(self.folder)?;
        let is_current = !begun.is_empty() && inquiry.past().is_some_and(|it| it.has_all(&begun));
        let source = match (from, seen) {
            (None, _) => Source::Genesis,
            (_, None) => Source::Backup,
            (_, Some(seen)) => Source::Archive {
                seen: Some(seen).filter(|_| !self.options.accept_loss),
                may_be_old: is_current || !must_be_current || self.options.accept_loss,
            },
        };
        let epoch = inquiry.draft(Intent {
            source,
            begins: takeover.begins.clone(),
            parents,
            replace: self.options.replace.clone(),
            last_known: last_epoch(self.folder)?,
            nonce: rand::random(),
        })?;
        if from.is_some() {
            if let Some(epoch) = epoch.as_ref().filter(|_| self.options.must_replace) {
                inquiry.check_replaces_all(epoch)?;
            }
            takeover.check(&[self.folder])?;
            number_recovery(self.folder, forced_s)?;
        }
        Record::Starting { identity, from }.write(self.folder)?;
        if let Some(epoch) = &epoch {
            inquiry.reserve(epoch).await?;
            note_epoch(self.folder, epoch)?;
            inquiry.hear_objections(epoch).await?;
            inquiry.confirm(epoch).await?;
            if from.is_some() {
                inquiry.announce(epoch);
            }
        }
        if from.is_some() {
            takeover.record().await;
        }
        Ok(())
    }

    async fn tell(&self, name: &str, order: &Bootstrap, forced_s: u64) -> anyhow::Result<()> {
        if order.from.is_some() {
            self.net.peer(name).call(&NumberRecovery(forced_s), CALL_LIMIT).await?;
        }
        Ok(admin::bootstrap(self.net, name, order).await?)
    }
}

/// What the archive says of the chain's generations, and why if it cannot say.
fn in_archive(archived: &Archived, record: Option<Record>) -> (InArchive, Option<String>) {
    let past = match archived {
        Archived::NoArchive | Archived::Empty => return (InArchive::Nothing, None),
        Archived::Unread(why) => return (InArchive::Unknown(0), Some(why.clone())),
        Archived::Found(past) => past,
    };
    let highest = past.last_generation().unwrap_or(0);
    if let Some(number) = past.epochs.unreadable() {
        return (InArchive::Unknown(highest), Some(format!("its epoch {number} is damaged")));
    }
    // This folder's first bootstrap was interrupted after its claim, before either group started.
    let was_interrupted = matches!(record, Some(Record::Starting { from: None, .. }));
    match was_interrupted && past.extents.is_empty() && highest == 0 {
        true => (InArchive::Nothing, None),
        false => (InArchive::Generation(highest), None),
    }
}
