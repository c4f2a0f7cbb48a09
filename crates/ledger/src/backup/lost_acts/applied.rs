//! Adds up the edits that one history applied and another has not, from the first one's own rows.
//!
//! Its entries would not do: they have no results, and they lack what it inherited from an earlier
//! history. Nor would its index, which forgets dated commands.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    sync::Arc,
};

use alloy_primitives::B256;
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_protocol::{Amount, Position};
use kestrel_raft::{Bytes, ReadTables, Replica};
use kestrel_retention::{RESTORE_LOSS, Segment, fetch_segment, holding};

use super::edits::Allocations;
use crate::rules::{Action, Done, Edit, Ledger, commands_in_row, may_have_applied};

/// This history, as the edits of a lost one are compared with it.
#[derive(Clone)]
pub(super) struct Own {
    pub replica: Replica<Ledger>,
    /// The allocations and deposits that are open here.
    pub open: Arc<Allocations>,
    /// The end of its last review, and a time since then which is before all that the other has alone.
    pub reopened_ms: u64,
    pub lost_ms: u64,
}

/// Says of a command, by its key, whether the other history has it too.
pub(super) type IsShared = Arc<dyn Fn(&[u8], &Action) -> bool + Send + Sync>;

impl Own {
    /// A command from before the restore that an index has forgotten was in both histories.
    pub fn forgotten_ms(&self, ledger: &Ledger) -> u64 {
        ledger.forgets_before_ms().min(self.lost_ms + RESTORE_LOSS.as_millis() as u64)
    }

    /// Whether a command has applied here, before the restore or since.
    pub fn kept(&self) -> IsShared {
        let (forgotten_ms, tables) =
            (self.replica.read(|it, _| self.forgotten_ms(it)), self.replica.view());
        Arc::new(move |key, action| may_have_applied(key, action, forgotten_ms, &tables))
    }
}

/// A history's segments, the newest first. That one is open, and listed as it began, with no times.
pub(super) fn segments(tables: &dyn ReadTables) -> impl Iterator<Item = Segment> {
    let before = |it: &Segment| holding(tables, Position(it.first.0.checked_sub(1)?));
    successors(holding(tables, Position(u64::MAX - 1)), before)
}

/// Whether the history with these tables has sealed that very segment.
pub(super) fn is_sealed_in(segment: &Segment, tables: &dyn ReadTables) -> bool {
    segment.bytes > 0
        && holding(tables, segment.first).is_some_and(|it| it.point() == segment.point())
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sums {
    pub reduced: Amount,
    pub topped_up: Amount,
}

/// What each of two histories applied that the other has not.
#[derive(Default)]
pub(super) struct Difference {
    pub lost: Applied,
    pub own: Applied,
}

#[derive(Default)]
pub(super) struct Applied {
    pub sums: BTreeMap<B256, Sums>,
    pub withdrawn: BTreeSet<B256>,
    /// The segments that have not been read. After [`Applied::fetch`] they are lost.
    unread: Vec<Segment>,
}

impl Applied {
    /// Reads those of the `segments` that `tables` have.
    pub fn read(
        segments: impl Iterator<Item = Segment>,
        tables: &dyn ReadTables,
        (open, is_shared): (&Allocations, &IsShared),
    ) -> Self {
        let mut applied = Self::default();
        for segment in segments {
            let mut rows = segment.rows(tables, segment.first).peekable();
            if rows.peek().is_none() && segment.bytes > 0 {
                applied.unread.push(segment);
            }
            applied.add_rows(rows, open, is_shared);
        }
        applied
    }

    /// Reads the rest from the archive.
    pub async fn fetch(
        mut self,
        archive: &Archive,
        (open, is_shared): (&Arc<Allocations>, &IsShared),
    ) -> anyhow::Result<Self> {
        for segment in std::mem::take(&mut self.unread) {
            match fetch_segment(segment, archive).await {
                Ok(rows) => {
                    let (open, is_shared) = (open.clone(), is_shared.clone());
                    let add = move || {
                        self.add_rows(rows.into_iter(), &open, &is_shared);
                        self
                    };
                    self = blocking(add).await;
                }
                Err(error) if error.is_loss() => self.unread.push(segment),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(self)
    }

    fn add_rows(
        &mut self,
        rows: impl Iterator<Item = (Position, Bytes)>,
        open: &Allocations,
        is_shared: &IsShared,
    ) {
        for (_, row) in rows {
            for (key, action, outcome) in commands_in_row(&row) {
                if let Action::Edit(id, edit) = action
                    && outcome.is_ok()
                    && open.contains_key(&id)
                    && !is_shared(key, &action)
                {
                    match (edit, outcome) {
                        // The record of acts has the rest.
                        (Edit::Reduce(amount), Ok(Done::Redone(carried, _))) => {
                            self.add(id, Edit::Reduce(amount - carried));
                        }
                        _ => self.add(id, edit),
                    }
                }
            }
        }
    }

    pub fn add(&mut self, id: B256, edit: Edit) {
        let add = |sum: &mut Amount, amount| *sum = sum.saturating_add(amount);
        match edit {
            Edit::Reduce(amount) => add(&mut self.sums.entry(id).or_default().reduced, amount),
            Edit::TopUp(amount) => add(&mut self.sums.entry(id).or_default().topped_up, amount),
            Edit::WithdrawAcceptance => _ = self.withdrawn.insert(id),
            // The tables show these.
            Edit::Accept | Edit::Revoke | Edit::CancelDeposit => {}
        }
    }

    pub fn has_gap(&self) -> bool {
        !self.unread.is_empty()
    }
}
