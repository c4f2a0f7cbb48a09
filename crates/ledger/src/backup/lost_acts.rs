//! Finds the tokens that a lost history ended, the banks that it froze and the wallets that it blocked.
//!
//! Nothing that gives a right is taken from there, since the restore may have been made to undo it.

mod judging;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use alloy_primitives::B256;
use futures::TryStreamExt;
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{Amendment, TxHash, undone::KeepRefused};
use kestrel_raft::{Bytes, Replica, admin::Origin};
use kestrel_retention::{RESTORE_LOSS, while_leading};

use super::{History, entries::Piece, lineage_of};
use crate::rules::{
    Act, BankId, CarryOver, Command, Deed, Done, Entry, Ledger, Party, ROOT, Restriction, Stage,
    Write, read_acts, read_kept_refusals,
};

const POLL: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(2);
const RESTRICTIONS_PER_COMMAND: usize = 256;

/// The leader does this once in each review.
pub(crate) async fn carry_over(node: &Node, replica: &Replica<Ledger>, archive: &Archive) -> ! {
    let origin = Origin { role: node.role, genesis: node.genesis.hash };
    let archive = &archive.listing_both();
    let watch = || async {
        loop {
            if let Err(error) = carry_over_once(replica, archive, origin).await {
                tracing::warn!(%error, "cannot carry over what the lost history restricted");
                tokio::time::sleep(RETRY).await;
            }
            kestrel_net::next_tick(POLL).await;
        }
    };
    while_leading(replica, watch).await
}

async fn carry_over_once(
    replica: &Replica<Ledger>,
    archive: &Archive,
    origin: Origin,
) -> anyhow::Result<()> {
    let Some(after) = replica.read(|it, tables| it.awaits_carry_over(tables)) else {
        return Ok(());
    };
    let own = replica.clone();
    let mut search = blocking(move || Search::new(&own)).await;
    let mut others = History::all(archive).await?;
    others.retain(|history| history.life.lineage != lineage_of(replica));
    let kept_ms = replica.read(|ledger, _| ledger.jumps().last().map_or(0, |(_, ms)| ms));
    let reaches = |it: &History| it.life.last_ms + RESTORE_LOSS.as_millis() as u64 >= kept_ms;
    anyhow::ensure!(
        others.iter().any(reaches) || !replica.read(|ledger, _| ledger.needs_lost_history()),
        "the archive has no record of it"
    );
    for history in others {
        if history.life.last_ms >= search.since_ms {
            let index = search.read_snapshot(&history, archive, origin).await?;
            let pieces = Piece::after(archive, history.life.lineage, index).await?;
            search.read_entries(pieces, index, archive, replica).await?;
        }
    }
    let found = replica.read(|ledger, _| search.restrictions(ledger));
    for restrictions in found.chunks(RESTRICTIONS_PER_COMMAND) {
        let restrictions = restrictions.to_vec();
        let part = CarryOver { after, restrictions, is_last: false };
        replica.propose(Command::CarryOver(part.into()).into()).await?;
    }
    let hashes = search.refused.iter().take(Amendment::MAX_REFUSED).copied().collect();
    let report = KeepRefused { after, hashes };
    if replica.read(|ledger, _| ledger.is_news(&report)) {
        replica.propose(Command::KeepRefused(report.into()).into()).await?;
    }
    if let Some(problem) = search.unread.filter(|_| replica.read(|it, _| it.needs_lost_history())) {
        anyhow::bail!(problem);
    }
    let end = CarryOver { after, restrictions: Vec::new(), is_last: true };
    replica.propose(Command::CarryOver(end.into()).into()).await?;
    Ok(())
}

enum Lost {
    Write(Box<Write>),
    /// That history had itself taken this from an earlier one, which may be gone.
    CarriedOver(Restriction),
}

impl Lost {
    fn write(&self) -> Option<&Write> {
        match self {
            Self::Write(write) => Some(write),
            Self::CarriedOver(_) => None,
        }
    }
}

#[derive(Default)]
struct Search {
    /// The end of the last review, which dealt with all that was lost before it.
    since_ms: u64,
    /// The tokens that the recovery brought back, unless they have been replaced since.
    tokens: BTreeMap<Party, B256>,
    /// The authors and IDs of the acts that this history has.
    kept: BTreeSet<(Party, String)>,
    /// The bank of each request for a new token.
    takeovers: BTreeMap<B256, BankId>,
    /// The requests to change the account for fees.
    fee_changes: BTreeSet<B256>,
    /// What other histories had themselves kept from running.
    refused: BTreeSet<TxHash>,
    /// With their times.
    lost: Vec<(u64, Lost)>,
    /// The banks that were admitted in a review. Another history may have given their IDs to others.
    readmitted: BTreeSet<BankId>,
    /// What an earlier try in this review has carried over. The operator may have lifted it since.
    carried: BTreeSet<Restriction>,
    /// The last part of the lost history that could not be read.
    unread: Option<String>,
}

impl Search {
    fn new(replica: &Replica<Ledger>) -> Self {
        let tokens = replica.read(|ledger, tables| {
            ledger.token_hashes().filter(|it| !ledger.has_new_token(it.0, tables)).collect()
        });
        let mut search = Self { tokens, ..Self::default() };
        let mut is_in_review = false;
        for Act { time_ms, deed, .. } in read_acts(0, &replica.view()) {
            match deed {
                Deed::Reopened => {
                    (search.since_ms, is_in_review) = (time_ms, false);
                    search.readmitted.clear();
                }
                Deed::Command { by, id, outcome, .. } => {
                    search.kept.insert((by, id));
                    let done = match *outcome {
                        Ok(Done::Order(_, _, Some(approved))) => Ok(*approved),
                        other => other,
                    };
                    match done {
                        Ok(Done::Takeover(it, Stage::Pending)) => {
                            _ = search.takeovers.insert(it.id, it.bank)
                        }
                        Ok(Done::Order(it, Stage::Pending, _))
                            if judging::new_fee_account(&it.action).is_some() =>
                        {
                            _ = search.fee_changes.insert(it.id)
                        }
                        Ok(Done::BankAdded(bank)) if is_in_review => {
                            _ = search.readmitted.insert(bank)
                        }
                        _ => {}
                    }
                }
                Deed::Restored { .. } => {
                    is_in_review = true;
                    search.carried.clear();
                }
                Deed::CarriedOver(restriction) => _ = search.carried.insert(restriction),
                Deed::Activated { .. } => {}
            }
        }
        for bank in &search.readmitted {
            search.tokens.remove(&Party::Bank(*bank));
        }
        search
    }

    /// Reads the newest that is whole, and returns its last entry.
    async fn read_snapshot(
        &mut self,
        history: &History,
        archive: &Archive,
        origin: Origin,
    ) -> anyhow::Result<u64> {
        let mut snapshots = std::pin::pin!(history.every_snapshot(archive));
        let mut problem = None;
        while let Some(snapshot) = snapshots.try_next().await? {
            if snapshot.label.now_ms < self.since_ms {
                return Ok(snapshot.label.index);
            }
            let keep = |table, _: &Bytes, _: &Bytes| table == ROOT;
            let scanned = snapshot.scan(archive, origin, keep).await?;
            let Ok(contents) = scanned.map_err(|lost| problem = Some(lost)) else { continue };
            self.refused.extend(read_kept_refusals(&contents.tables));
            for Act { time_ms, deed, .. } in read_acts(0, &contents.tables) {
                if let Deed::CarriedOver(restriction) = deed {
                    self.note(time_ms, Lost::CarriedOver(restriction));
                }
                let Deed::Command { by, token_hash, id, action, outcome } = deed else { continue };
                let write = Write { party: by, token_hash, command_id: id, action: *action };
                match *outcome {
                    Ok(Done::Takeover(it, Stage::Pending)) => {
                        _ = self.takeovers.insert(it.id, it.bank)
                    }
                    Ok(_) => self.note(time_ms, Lost::Write(write.into())),
                    Err(_) => {}
                }
            }
            return Ok(snapshot.label.index);
        }
        self.unread = problem.or(self.unread.take());
        Ok(0)
    }

    /// Goes on past any piece that is lost.
    async fn read_entries(
        &mut self,
        pieces: Vec<Piece>,
        after: u64,
        archive: &Archive,
        replica: &Replica<Ledger>,
    ) -> anyhow::Result<()> {
        // A history that ended before its first snapshot starts with its first piece.
        let mut reached = pieces.first().filter(|_| after == 0).map_or(after, |first| first.after);
        let end = pieces.iter().map(|piece| piece.last).max().unwrap_or(0);
        let mut fetched = Piece::fetch_each(archive, pieces);
        while let Some((piece, entries)) = fetched.try_next().await? {
            let (Ok(entries), replica) = (entries, replica.clone()) else { continue };
            self.note_gap(reached, piece.after);
            reached = reached.max(piece.last);
            let unknown = move || {
                let (mut found, mut refused) = (Vec::new(), BTreeSet::<TxHash>::new());
                for (time_ms, command) in entries.commands_after(after) {
                    let Entry::V2(command) = postcard::from_bytes(command)? else { continue };
                    if let Command::KeepRefused(report) = &command {
                        refused.extend(&report.hashes);
                    }
                    let is_new = |it: &Write| it.is_privileged() && !it.is_repeat(&replica.view());
                    let acts =
                        acts_in(command).into_iter().filter(|it| it.write().is_none_or(is_new));
                    found.extend(acts.map(|it| (time_ms, it)));
                }
                anyhow::Ok((found, refused))
            };
            let (found, refused) = blocking(unknown).await?;
            self.refused.extend(refused);
            found.into_iter().for_each(|(ms, act)| self.note(ms, act));
        }
        self.note_gap(reached, end);
        Ok(())
    }

    fn note_gap(&mut self, after: u64, last: u64) {
        if after < last {
            self.unread =
                Some(format!("no readable piece has its entries {} to {last}", after + 1));
        }
    }

    fn note(&mut self, time_ms: u64, act: Lost) {
        let is_kept = |it: &Write| self.kept.contains(&(it.party, it.command_id.clone()));
        if time_ms >= self.since_ms && !act.write().is_some_and(is_kept) {
            self.lost.push((time_ms, act));
        }
    }
}

fn acts_in(command: Command) -> Vec<Lost> {
    match command {
        Command::Screened(_, command) => acts_in(*command),
        Command::Writes(writes) => writes.into_iter().map(|it| Lost::Write(it.into())).collect(),
        Command::CarryOver(it) => it.restrictions.iter().copied().map(Lost::CarriedOver).collect(),
        _ => Vec::new(),
    }
}
