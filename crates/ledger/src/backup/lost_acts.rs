//! Finds the rights that a lost history took away: tokens, keys, banks, wallets, allocations,
//! confirmers and builders.
//!
//! Nothing that gives a right is taken from there, since the restore may have been made to undo it.
//!
//! | Module | Job |
//! | --- | --- |
//! | `replaying` | rebuilds a lost history's tables with the real machine |
//! | `record` | reads what those tables restrict |
//! | `unjudged` | assumes the worst of commands that no replay reaches |
//! | `edits` | finds what banks revoked and reduced |
//! | `applied` | adds up the edits by which a replayed history and this one differ |

mod applied;
mod edits;
mod record;
mod replaying;
mod unjudged;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use alloy_primitives::B256;
use futures::TryStreamExt;
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{Fork, Signature, ledger::Recovery};
use kestrel_raft::{Bytes, Machine, MemoryTables, Replica};
use kestrel_retention::{RESTORE_LOSS, SEGMENT_LIST, while_leading};
use tokio::time::Instant;

use self::{
    applied::{Own, is_sealed_in, segments},
    edits::{Allocations, Asked, TakenBack},
    record::{Decisions, Holder, Record},
    replaying::Replayer,
};
use super::{History, Snapshot, entries::Piece, lineage_of};
use crate::rules::{
    Action, CarryOver, Command, Deed, Entry, GenesisConfig, KeyOf, Ledger, Party, ROOT,
    Restriction, Write, is_unusable_token,
};

const POLL: Duration = Duration::from_millis(100);
/// The pause after a try that failed is as long as that took, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const RESTRICTIONS_PER_COMMAND: usize = 256;
/// Gives a ledger that has no approver one whose token nobody has.
const HAS_APPROVER: Restriction = Restriction::EndToken(Party::Approver, B256::ZERO);

pub(crate) type Shortfall = Arc<parking_lot::Mutex<Option<Unfinished>>>;

/// Why a review's search cannot finish, once it has read all that it could.
#[derive(Clone)]
pub(crate) struct Unfinished {
    pub review: Recovery,
    pub problem: String,
    /// Nothing can undo an edit, and the next try may read what this one could not. So edits wait until
    /// the operator gives the rest up.
    pub withholds_edits: bool,
    pub is_given_up: bool,
}

/// The leader does this once in each review.
pub(crate) async fn carry_over(
    node: &Node,
    replica: &Replica<Ledger>,
    config: Arc<GenesisConfig>,
    archive: &Archive,
    shortfall: &Shortfall,
) -> ! {
    let (archive, replayer) = (&archive.listing_both(), &Replayer::new(node, config).await);
    let watch = || async {
        loop {
            let began = Instant::now();
            let given_up =
                shortfall.lock().as_ref().filter(|it| it.is_given_up).map(|it| it.review);
            let tried = carry_over_once(replica, archive, replayer, shortfall, given_up).await;
            // Even if it has failed, the operator must be able to go on.
            if let Some(it) = shortfall.lock().as_mut().filter(|it| Some(it.review) == given_up) {
                it.withholds_edits = false;
            }
            if let Err(error) = tried {
                tracing::warn!(%error, "cannot carry over what the lost history restricted");
                tokio::time::sleep(began.elapsed().clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
            }
            kestrel_net::next_tick(POLL).await;
        }
    };
    while_leading(replica, watch).await
}

async fn carry_over_once(
    replica: &Replica<Ledger>,
    archive: &Archive,
    replayer: &Replayer,
    shortfall: &Shortfall,
    given_up: Option<Recovery>,
) -> anyhow::Result<()> {
    let Some(after) = replica.read(|it, tables| it.awaits_carry_over(tables)) else {
        return Ok(());
    };
    // A store that is away may have later entries. The search goes on without it, but cannot finish.
    let (archive, mut others, away) = match History::all(archive).await {
        Err(error) if archive.has_second() => {
            let first = archive.first();
            let all = History::all(&first).await?;
            (first, all, Some(format!("only the first store was searched: {error}")))
        }
        all => (archive.clone(), all?, None),
    };
    let archive = &archive;
    others.retain(|history| history.life.lineage != lineage_of(replica));
    others.sort_by_key(|history| history.life.lineage.rank());
    let kept_ms =
        replica.read(|ledger, _| kept_times(ledger).last().and_then(Result::ok).unwrap_or(0));
    let reaches = |it: &History| it.life.last_ms + RESTORE_LOSS.as_millis() as u64 >= kept_ms;
    anyhow::ensure!(
        others.iter().any(reaches) || !replica.read(|ledger, _| ledger.needs_lost_history()),
        "the archive has no record of it"
    );
    let own = own_record(replica).await;
    let (since_ms, kept) = (own.reopened_ms(), Kept::of(&own).into());
    let open = open_allocations(replica).await;
    let lost_ms = replica.read(|ledger, _| first_lost_ms(ledger, since_ms));
    let made = Vec::from_iter(own.carried_edits(since_ms));
    let found = Found { edits: TakenBack::after(&made), ..Found::default() };
    let own = Own { replica: replica.clone(), open, lost_ms: since_ms, reopened_ms: since_ms };
    let mut search = Search { since_ms, lost_ms, archive, replayer, kept, own, found };
    for history in others.iter().filter(|it| it.life.last_ms >= since_ms) {
        search.read(history).await?;
    }
    // The officers may have acted during the search.
    let (found, own) = (search.found, own_record(replica).await);
    anyhow::ensure!(own.carried_edits(since_ms).eq(made), "an earlier try has just applied");
    let may_read_more = found.unread.is_some() && replica.read(|it, _| it.needs_lost_history());
    let mut lacking = found.lacking_in(&own, !may_read_more || given_up == Some(after));
    let withholds_edits = lacking != found.lacking_in(&own, true);
    let is_left_over = replica.read(|ledger, _| {
        let newer =
            lacking.extract_if(.., |it| it.needs_rejoining() && !ledger.has(Fork::Rejoining));
        newer.filter(|it| ledger.lacks_restriction(it)).count() > 0
    });
    for restrictions in lacking.chunks(RESTRICTIONS_PER_COMMAND) {
        let restrictions = restrictions.to_vec();
        let part = CarryOver { after, restrictions, is_last: false };
        replica.propose(Command::CarryOver(part.into()).into()).await?;
    }
    let left_over = is_left_over.then(|| "only protocol version 6 can take all of it".to_owned());
    let problem = found.unread.or(away).or(left_over);
    if let Some(problem) = problem.filter(|_| replica.read(|it, _| it.needs_lost_history())) {
        let mut shortfall = shortfall.lock();
        let is_given_up = shortfall.as_ref().is_some_and(|it| it.review == after && it.is_given_up);
        *shortfall = Some(Unfinished {
            review: after,
            problem: problem.clone(),
            withholds_edits,
            is_given_up,
        });
        anyhow::bail!(problem);
    }
    let end = CarryOver { after, restrictions: Vec::new(), is_last: true };
    replica.propose(Command::CarryOver(end.into()).into()).await?;
    Ok(())
}

/// The time of the state that each recovery went on from. A ledger that found itself on old disks had
/// moved on to the present by then, so the error has only the time at which it did.
fn kept_times(ledger: &Ledger) -> impl Iterator<Item = Result<u64, u64>> {
    ledger.jumps().map(
        |((_, forced_s), ms)| {
            if forced_s > 0 && ms >= forced_s * 1000 { Err(ms) } else { Ok(ms) }
        },
    )
}

/// A time before all that the recoveries since the last review, at `reopened_ms`, have undone, if this
/// history alone shows one.
fn first_lost_ms(ledger: &Ledger, reopened_ms: u64) -> Option<u64> {
    let since = kept_times(ledger).filter(|(Ok(ms) | Err(ms))| *ms >= reopened_ms);
    let kept = since.map(Result::ok).min().unwrap_or(Some(0))?;
    Some(kept.saturating_sub(RESTORE_LOSS.as_millis() as u64))
}

async fn open_allocations(replica: &Replica<Ledger>) -> Arc<Allocations> {
    let copy = |ledger: &Ledger| ledger.open_allocations().map(|(id, it)| (*id, *it)).collect();
    let replica = replica.clone();
    Arc::new(blocking(move || replica.read(|ledger, _| copy(ledger))).await)
}

async fn own_record(replica: &Replica<Ledger>) -> Record {
    let replica = replica.clone();
    blocking(move || replica.read(|ledger, _| Record::begin(ledger)).finish(&replica.view())).await
}

/// A command that may restrict something, or lift a restriction.
enum Lost {
    Write(Box<Write>),
    /// That history had itself taken this from an earlier one, which may be gone.
    CarriedOver(Restriction),
    /// A participant's change of its own key.
    NewKey(KeyOf, Signature),
    /// A verifier's objection, which may have barred a builder.
    Objection,
}

/// The acts that the restore kept, by their authors and IDs. Those of the present review are left
/// out, since one may redo a lost act under the same ID, with another result.
struct Kept(BTreeMap<(Party, String), Box<Action>>);

impl Kept {
    fn of(own: &Record) -> Self {
        let acts = own.split_at_restore().0.iter().filter_map(|act| {
            let Deed::Command { by, id, action, .. } = &act.deed else { return None };
            Some(((*by, id.clone()), action.clone()))
        });
        Self(acts.collect())
    }

    fn has(&self, write: &Write) -> bool {
        let act = self.0.get(&(write.party, write.command_id.clone()));
        act.is_some_and(|action| **action == write.action)
    }
}

#[derive(Default)]
struct Found {
    ended_tokens: BTreeSet<Restriction>,
    /// Those that any history had at its end.
    tokens: BTreeMap<B256, Holder>,
    edits: TakenBack,
    /// Each history's, the oldest first.
    decisions: Vec<Decisions>,
    /// Each history's record, and the commands after it that no replay reached.
    records: Vec<(Record, Option<Vec<Lost>>)>,
    /// The last part of the lost history that could not be read.
    unread: Option<String>,
}

impl Found {
    /// Adds a history's record, and the commands after it unless that record is known to be its last.
    fn add(&mut self, mut record: Record, unjudged: Option<Vec<Lost>>) {
        self.tokens.extend(record.tokens.clone());
        let retired = std::mem::take(&mut record.retired).into_iter();
        self.ended_tokens.extend(retired.map(|(hash, party)| Restriction::EndToken(party, hash)));
        self.ended_tokens.extend(record.has_approver().then_some(HAS_APPROVER));
        let mut decisions = std::mem::take(&mut record.decisions);
        if unjudged.is_some() {
            // What is missing may have taken back a lifting.
            decisions.retain(|_, it| it.restricts);
        }
        record.allocations = Allocations::default();
        self.records.push((record, unjudged));
        self.decisions.push(decisions);
    }

    fn lacking_in(&self, own: &Record, with_edits: bool) -> Vec<Restriction> {
        let mut all = record::standing(&self.decisions, own.has_lost());
        all.extend(&self.ended_tokens);
        for (lost, unjudged) in &self.records {
            all.extend(lost.replaced_keys(own).map(Restriction::ReplacedKey));
            if let Some(commands) = unjudged {
                all.extend(unjudged::worst_case(commands, lost, own, &self.tokens));
            }
        }
        for key in own.split_at_restore().1.iter().filter_map(|act| act.deed.key_set()) {
            all.remove(&Restriction::ReplacedKey(key));
        }
        // The operator may have lifted what an earlier try in this review carried over.
        let carried = own.split_at_restore().1.iter().filter_map(|act| match act.deed {
            Deed::CarriedOver(restriction) => Some(own.by_name(restriction)),
            _ => None,
        });
        let carried = BTreeSet::from_iter(carried);
        all.extend(with_edits.then(|| self.edits.ends()).into_iter().flatten());
        all.retain(|it| !carried.contains(it));
        all.extend(with_edits.then(|| self.edits.reductions()).into_iter().flatten());
        let lacking = all.into_iter().filter_map(|restriction| match restriction {
            _ if restriction == HAS_APPROVER => (!own.has_approver()).then_some(restriction),
            Restriction::EndToken(party, hash) => {
                let holder = own.tokens.get(&hash).map_or(party, |(holder, _)| *holder);
                let has_ended = own.retired.contains_key(&hash) || is_unusable_token(&hash);
                (!has_ended).then_some(Restriction::EndToken(holder, hash))
            }
            _ => Some(restriction),
        });
        lacking.collect()
    }

    fn note_gap(&mut self, after: u64, last: u64) {
        if after < last {
            self.unread =
                Some(format!("no readable piece has its entries {} to {last}", after + 1));
        }
    }
}

struct Search<'a> {
    /// See [`Record::reopened_ms`].
    since_ms: u64,
    /// See [`first_lost_ms`].
    lost_ms: Option<u64>,
    archive: &'a Archive,
    replayer: &'a Replayer,
    kept: Arc<Kept>,
    own: Own,
    found: Found,
}

impl Search<'_> {
    async fn read(&mut self, history: &History) -> anyhow::Result<()> {
        let (snapshot, mut record, shared_ms) = self.read_snapshot(history).await?;
        self.own.lost_ms = self.lost_ms.unwrap_or(shared_ms).max(self.since_ms);
        let mut reached = snapshot.as_ref().map_or(0, |it| it.label.index);
        let pieces = Piece::after(self.archive, history.life.lineage, reached).await?;
        let end = pieces.iter().map(|piece| piece.last).max().unwrap_or(0);
        let (mut commands, has_gap) = self.read_entries(pieces.clone(), reached, end).await?;
        let asked = Asked::read(self.archive, history, &self.own).await?;
        // Otherwise a replay would add only acts that this history has.
        let is_needed = !self.own.open.is_empty()
            || !commands.is_empty()
            || record.decisions.values().any(|it| it.act.is_none());
        if let Some(snapshot) = snapshot.filter(|_| is_needed) {
            match self.replayer.replay(self.archive, &snapshot, pieces, &self.own).await? {
                Ok(replayed) => {
                    (reached, record) = replayed;
                    if !has_gap {
                        self.found.note_gap(reached, end);
                    }
                }
                Err(problem) => self.found.unread = Some(format!("cannot replay it: {problem}")),
            }
        }
        let found = &mut self.found;
        if record.edits.as_ref().is_some_and(|it| it.lost.has_gap()) && !self.own.open.is_empty() {
            found.unread.get_or_insert("the results of some of its commands are gone".into());
        }
        if asked.has_gap {
            found.unread.get_or_insert("some entries since the restored state are gone".into());
        }
        let edits = asked.with_replay(&mut record, self.since_ms, reached);
        found.edits.add(edits, &self.own.open, &record.allocations, reached >= end);
        commands.retain(|(last, _)| *last > reached);
        let is_whole = !has_gap && commands.is_empty();
        found.add(record, (!is_whole).then(|| commands.into_iter().map(|(_, it)| it).collect()));
        Ok(())
    }

    /// The newest that is whole, and its record. With none, the record is that of genesis. The time
    /// is the end of its last segment that this history has too.
    async fn read_snapshot(
        &mut self,
        history: &History,
    ) -> anyhow::Result<(Option<Snapshot>, Record, u64)> {
        let mut snapshots = std::pin::pin!(history.every_snapshot(self.archive));
        let (mut whole, mut tables, mut problem) = (None, MemoryTables::default(), None);
        while let Some(snapshot) = snapshots.try_next().await? {
            let keep = |table, _: &Bytes, _: &Bytes| table == ROOT || table == SEGMENT_LIST;
            let scanned = snapshot.scan(self.archive, self.replayer.origin, keep).await?;
            let Ok(contents) = scanned.map_err(|lost| problem = Some(lost)) else { continue };
            (whole, tables, problem) = (Some(snapshot), contents.tables, None);
            break;
        }
        self.found.unread = problem.or(self.found.unread.take());
        let (config, own) = (self.replayer.config.clone(), self.own.replica.view());
        let read = move || {
            let shared = segments(&tables).find(|it| is_sealed_in(it, &own));
            let record = Record::read(&Ledger::load(&config, &tables), &tables);
            (whole, record, shared.map_or(0, |it| it.last_ms))
        };
        Ok(blocking(read).await)
    }

    /// The commands that this history lacks, each with the last index of its piece, and whether there
    /// is a gap before entry `end`. It goes on past any piece that is lost.
    async fn read_entries(
        &mut self,
        pieces: Vec<Piece>,
        after: u64,
        end: u64,
    ) -> anyhow::Result<(Vec<(u64, Lost)>, bool)> {
        // A history that ended before its first snapshot starts with its first piece.
        let mut reached = pieces.first().filter(|_| after == 0).map_or(after, |first| first.after);
        let (mut commands, mut has_gap) = (Vec::new(), false);
        let mut fetched = Piece::fetch_each(self.archive, pieces);
        while let Some((piece, entries)) = fetched.try_next().await? {
            let Ok(entries) = entries else { continue };
            has_gap |= reached < piece.after;
            self.found.note_gap(reached, piece.after);
            reached = reached.max(piece.last);
            let (kept, since_ms) = (self.kept.clone(), self.since_ms);
            let unknown = move || {
                let mut lost = Vec::new();
                for (time_ms, command) in entries.commands_after(after) {
                    let Entry::V2(command) = postcard::from_bytes(command)? else { continue };
                    let is_new = |it: &Write| it.is_privileged() && !kept.has(it);
                    if time_ms >= since_ms {
                        lost.extend(acts_in(command, is_new));
                    }
                }
                anyhow::Ok(lost)
            };
            let lost = blocking(unknown).await?;
            commands.extend(lost.into_iter().map(|it| (piece.last, it)));
        }
        self.found.note_gap(reached, end);
        Ok((commands, has_gap || reached < end))
    }
}

fn acts_in(command: Command, is_wanted: impl Fn(&Write) -> bool) -> Vec<Lost> {
    match command {
        Command::Screened(_, command) => acts_in(*command, is_wanted),
        Command::Writes(writes) => {
            writes.into_iter().filter(is_wanted).map(|it| Lost::Write(it.into())).collect()
        }
        Command::CarryOver(it) => it.restrictions.iter().copied().map(Lost::CarriedOver).collect(),
        Command::ReplaceKey(it) => {
            vec![Lost::NewKey(KeyOf::participant(&it.statement.participant), it.signature)]
        }
        Command::Object { .. } => vec![Lost::Objection],
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(tokens: &[(u8, Party)]) -> Record {
        let tokens = tokens.iter().map(|&(byte, party)| (B256::repeat_byte(byte), (party, None)));
        Record { tokens: tokens.collect(), ..Record::default() }
    }

    /// The first lost history installed token 2. The second has lost its snapshot, so its record is that
    /// of genesis, and its entries replace whichever token it had.
    #[test]
    fn a_token_that_a_history_with_no_snapshot_ended_cannot_be_installed_again() {
        let genesis = || record(&[(1, Party::Builder)]);
        let action = Action::RotateToken(Party::Builder, B256::repeat_byte(3));
        let (party, token_hash, command_id) = (Party::Operator, B256::ZERO, "lost".into());
        let commands = vec![Lost::Write(Write { party, token_hash, command_id, action }.into())];
        let mut found = Found::default();
        found.add(record(&[(2, Party::Builder)]), None);
        found.add(genesis(), Some(commands));
        let ended = Restriction::EndToken(Party::Builder, B256::repeat_byte(2));
        assert!(found.lacking_in(&genesis(), true).contains(&ended));
    }
}
