//! Adds up the edits that a lost history applied and this one has not, from that history's own rows.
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
use crate::rules::{Action, Edit, Ledger, commands_in_row, may_have_applied};

/// This history, as the edits of a lost one are compared with it.
#[derive(Clone)]
pub(super) struct Own {
    pub replica: Replica<Ledger>,
    /// The allocations and deposits that are open here.
    pub open: Arc<Allocations>,
    /// See [`first_lost_ms`](super::first_lost_ms).
    pub lost_ms: u64,
}

impl Own {
    /// Says of a command, by its key, whether it has applied here, before the restore or since.
    pub fn kept(&self) -> impl Fn(&[u8], &Action) -> bool + use<> {
        let restored_ms = self.lost_ms + RESTORE_LOSS.as_millis() as u64;
        let forgotten_ms = self.replica.read(|it, _| it.forgets_before_ms()).min(restored_ms);
        let tables = self.replica.view();
        move |key, action| may_have_applied(key, action, forgotten_ms, &tables)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sums {
    pub reduced: Amount,
    pub topped_up: Amount,
}

#[derive(Default)]
pub(super) struct Applied {
    pub sums: BTreeMap<B256, Sums>,
    pub withdrawn: BTreeSet<B256>,
    /// The segments that have not been read. After [`Applied::fetch`] they are lost.
    unread: Vec<Segment>,
}

impl Applied {
    /// Reads the rows that the lost history's `tables` have.
    pub fn read(own: &Own, tables: &dyn ReadTables) -> Self {
        let before = |it: &Segment| holding(tables, Position(it.first.0.checked_sub(1)?));
        let mut applied = Self::default();
        // The open segment is listed as it began, with no times.
        let Some(open) = holding(tables, Position(u64::MAX - 1)) else { return applied };
        let sealed = successors(before(&open), before).take_while(|it| it.last_ms >= own.lost_ms);
        for segment in [open].into_iter().chain(sealed) {
            let mut rows = segment.rows(tables, segment.first).peekable();
            if rows.peek().is_none() && segment.bytes > 0 {
                applied.unread.push(segment);
            }
            applied.add_rows(own, rows);
        }
        applied
    }

    /// Reads the rest from the archive.
    pub async fn fetch(mut self, own: &Own, archive: &Archive) -> anyhow::Result<Self> {
        for segment in std::mem::take(&mut self.unread) {
            match fetch_segment(segment, archive).await {
                Ok(rows) => {
                    let own = own.clone();
                    let add = move || {
                        self.add_rows(&own, rows.into_iter());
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

    fn add_rows(&mut self, own: &Own, rows: impl Iterator<Item = (Position, Bytes)>) {
        let is_kept = own.kept();
        for (_, row) in rows {
            for (key, action, outcome) in commands_in_row(&row) {
                if let Action::Edit(id, edit) = action
                    && outcome.is_ok()
                    && own.open.contains_key(&id)
                    && !is_kept(key, &action)
                {
                    self.add(id, edit);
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
