//! A leader keeps its history recorded, objects to claims that overlook it, and stops once it has
//! been replaced.
//!
//! None of this holds up its uploads. Every object is named by its history or by its contents, so
//! it can harm no other history, and it may be the only copy of what a client was told.

use std::collections::BTreeSet;

use kestrel_archive::Error;

use super::{
    ClaimError, Epoch, Epochs, Extents, Jump, Past, Timeline,
    register::UNRECORDED,
    store::{self, Store},
    store_id,
};
use crate::Lineage;

/// Records never change, so while the listing stays the same they are read only to find damage.
const LOOKS_PER_READING: u32 = 30;

/// The history that a leader has.
#[derive(Clone, Debug)]
pub struct Own {
    pub timeline: Timeline,
    /// The last that an operator began. It differs once a ledger has found itself on old disks.
    pub ordered: Lineage,
    /// A ledger's restores and recoveries, the oldest first.
    pub jumps: Vec<Jump>,
    /// The history from which a log was forced, and its time there.
    pub fork: Option<(Timeline, u64)>,
    /// The nonces that a log has stored for [declarations](super::Declare). A copy of a ledger needs
    /// none, since it begins another history as soon as it finds entries that it lacks.
    pub declarations: Option<Vec<u64>>,
}

impl Own {
    pub fn new(timeline: Timeline) -> Self {
        let ordered = timeline.lineage;
        Self { timeline, ordered, jumps: Vec::new(), fork: None, declarations: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// Its claim is under way.
    Unrecorded,
    Chain(u64),
    /// It and another history have both been running, and the operator has named neither.
    Contested(u64),
    /// By this epoch.
    Replaced(u64),
    /// This epoch gave its generation to another restore.
    Conflicting(u64),
}

/// What one replica remembers between looks.
#[derive(Clone, Default)]
pub(super) struct Tenure {
    names: BTreeSet<String>,
    pub epochs: Epochs,
    looks_left: u32,
}

impl Tenure {
    /// Looks at the epochs once, and does what they call for. `extents` is awaited only for a claim.
    pub async fn look(
        &mut self,
        store: &impl Store,
        own: &Own,
        extents: impl Future<Output = Result<Extents, Error>>,
        nonce: u64,
    ) -> Result<Standing, ClaimError> {
        self.refresh(store).await?;
        let (epochs, timeline) = (&self.epochs, own.timeline);
        if let Some(later) = epochs.replacing(timeline) {
            return Ok(Standing::Replaced(later.number));
        }
        let number = epochs.number_of(timeline);
        if number == UNRECORDED {
            return claim_late(store, epochs, own, extents, nonce).await;
        }
        let overlooks = |it: &&Epoch| {
            it.timeline(timeline.role).is_some_and(|other| other != timeline)
                && !it.replaces.contains(&timeline)
        };
        for claim in Vec::from_iter(epochs.undecided().filter(overlooks)) {
            store::void(store, claim).await?;
        }
        let later = epochs.current(timeline.role).filter(|it| it.number != number);
        if let Some(later) = later.filter(|it| !epochs.contested.contains(&it.number)) {
            store::contest(store, later).await?;
        }
        let is_contested = later.or(epochs.perhaps_replacing(timeline)).is_some()
            || epochs.contested.contains(&number);
        Ok(if is_contested { Standing::Contested(number) } else { Standing::Chain(number) })
    }

    /// Whether the last look read the epochs, and did not only list them.
    pub fn has_just_read(&self) -> bool {
        self.looks_left == LOOKS_PER_READING
    }

    async fn refresh(&mut self, store: &impl Store) -> Result<(), Error> {
        // The wrong place would hide from a leader that it has been replaced.
        let names = store_id::list_if_own(store).await?;
        if names == self.names && self.looks_left > 0 {
            self.looks_left -= 1;
            return Ok(());
        }
        let mut epochs = store::read_listed(store, &names).await?;
        if store::mend(store, &self.epochs, (&names, &epochs)).await? {
            tracing::warn!("put back epochs that the archive had lost");
            epochs = store::read(store).await?;
        }
        *self = Self { names, epochs, looks_left: LOOKS_PER_READING };
        Ok(())
    }
}

/// Confirms the claim that an operator reserved for this history, or else makes one.
async fn claim_late(
    store: &impl Store,
    epochs: &Epochs,
    Own { timeline, ordered, jumps, fork, .. }: &Own,
    extents: impl Future<Output = Result<Extents, Error>>,
    nonce: u64,
) -> Result<Standing, ClaimError> {
    // Old disks that a restore has replaced do not escape that by finding out that they are old.
    let is_restored =
        |it: &&Epoch| it.begins.iter().all(|it| it.lineage.identity != ordered.identity);
    let parent = Timeline { lineage: *ordered, ..*timeline };
    if let Some(later) = epochs.replacing(parent).filter(is_restored) {
        return Ok(Standing::Replaced(later.number));
    }
    let reserved = epochs.undecided().find(|it| it.begins.contains(timeline)).cloned();
    let epoch = match reserved {
        Some(reserved) => reserved,
        None => {
            let past = Past { epochs: epochs.clone(), extents: extents.await? };
            let epoch = past.convert(*timeline, (jumps, *fork), nonce);
            if let Some(other) = past.conflict(&epoch) {
                return Ok(Standing::Conflicting(other.number));
            }
            store::reserve(store, &epoch).await?;
            epoch
        }
    };
    store::confirm(store, &epoch).await.map(|()| Standing::Unrecorded)
}
