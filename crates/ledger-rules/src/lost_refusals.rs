//! The [refusals of undone blocks](kestrel_protocol::undone), from the review until a block has them.

use std::{collections::BTreeSet, sync::Arc};

use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Amendment, Fork, TxHash, undone::KeepRefused};

use super::{Ledger, tables::ROOT};

const ROW: &[u8] = b"lost-refusals";
/// The last of those that blocks have listed, which need no room in a later review.
const LISTED_ROW: &[u8] = b"listed-refusals";

pub(super) type LostRefusals = Arc<BTreeSet<TxHash>>;

pub(super) fn read(tables: &dyn ReadTables) -> LostRefusals {
    tables.get(ROOT, ROW).map(|row| decode(&row)).unwrap_or_default()
}

/// All that these tables know of, the newest first.
pub fn read_kept_refusals(tables: &dyn ReadTables) -> impl Iterator<Item = TxHash> + use<> {
    let rows = [ROW, LISTED_ROW]
        .map(|row| tables.get(ROOT, row).map(|it| decode::<BTreeSet<TxHash>>(&it)));
    rows.into_iter().flatten().flatten()
}

impl Ledger {
    /// How many hashes the first block after the review will list.
    pub fn lost_refusal_count(&self) -> usize {
        self.lost_refusals.len()
    }

    /// An rpc node has a say in what may run only in a review, or while a log is being recovered that
    /// may have lost expired transactions.
    fn takes_refusals(&self) -> bool {
        let awaits_expiries = self.deadlines.is_some() && self.log_forced_s().is_none();
        self.is_closed() || (awaits_expiries && self.has(Fork::ExpiriesAreListed))
    }

    pub fn is_news(&self, report: &KeepRefused) -> bool {
        self.takes_refusals()
            && self.has(Fork::RefusalsAreKept)
            && report.after == self.recovery()
            && self.lost_refusals.len() < Amendment::MAX_REFUSED
            && !report.hashes.is_subset(&self.lost_refusals)
    }

    pub(crate) fn keep_refused(&mut self, report: &KeepRefused, tables: &mut dyn Tables) {
        if self.is_news(report) {
            let room = Amendment::MAX_REFUSED - self.lost_refusals.len();
            let listed: BTreeSet<TxHash> =
                tables.get(ROOT, LISTED_ROW).map(|row| decode(&row)).unwrap_or_default();
            let new = report.hashes.difference(&self.lost_refusals);
            let new = Vec::from_iter(new.filter(|it| !listed.contains(*it)).take(room).copied());
            Arc::make_mut(&mut self.lost_refusals).extend(new);
            tables.put(ROOT, ROW, encode(&self.lost_refusals));
        }
    }

    pub(super) fn forget_refusals(
        &mut self,
        committed: Option<&Amendment>,
        tables: &mut dyn Tables,
    ) {
        if committed.is_some_and(|it| !it.refused.is_empty() && it.refused == self.lost_refusals) {
            let listed =
                BTreeSet::from_iter(read_kept_refusals(tables).take(Amendment::MAX_REFUSED));
            tables.put(ROOT, LISTED_ROW, encode(&listed));
            self.lost_refusals = LostRefusals::default();
            tables.delete(ROOT, ROW);
        }
    }
}
