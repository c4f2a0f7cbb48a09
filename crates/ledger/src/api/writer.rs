//! Gets the writes of this replica's clients into Raft entries, and their results back.

use std::{cell::LazyCell, sync::Arc, time::Duration};

use kestrel_admission::{Budget, Request};
use kestrel_cold::Lookups;
use kestrel_net::{
    Beat,
    batcher::{Batcher, Shape},
    blocking, next_tick,
};
use kestrel_raft::Replica;
use tokio::time::timeout;

use super::{
    error::Error,
    limits::{
        ENTRIES_IN_FLIGHT, EXTRA_ENTRIES_IN_FLIGHT, QUEUED_WRITES, REPEAT_READERS,
        REPEATS_PER_READ, SET_ASIDE_SHARE, WAITING_WRITES, WRITES_PER_ENTRY,
    },
    passing::Passing,
};
use crate::{
    reader::Reader,
    rules::{Command, CommandError, Ledger, Outcome, Party, Screened, Write, Written},
};

/// A queued write applies within a second, unless the group has lost its quorum.
const QUEUED_TIMEOUT: Duration = Duration::from_secs(4);
const PAUSE_POLL: Duration = Duration::from_millis(20);

/// How many allocations and deposits may be open.
#[derive(Clone, Copy)]
struct Room {
    most_open: usize,
    banks: usize,
}

/// What became of a write, and whether an attempt whose reply was lost came before.
type Reply = Result<(Written, bool), Error>;

pub enum Answered {
    /// The machine has judged this very request, or put it on notice, and so has checked its token.
    Now(Outcome),
    /// It is a repeat, or has waited. `outcome` is on record, unless this disk has none for it.
    Earlier { outcome: Option<Outcome>, may_be_own: bool },
}

pub struct Writer {
    replica: Replica<Ledger>,
    /// Each write comes with the history in which its banks were looked up.
    batcher: Batcher<(Write, u64), Reply>,
    /// Reads first results. After a failover thousands come at once, and most share their rows.
    repeats: Batcher<Write, Option<Outcome>>,
    passing: Passing,
    waiting: Budget,
    beat: Beat,
}

impl Writer {
    /// All banks together may have `most_open` allocations and deposits.
    pub fn spawn(
        replica: &Replica<Ledger>,
        reader: Arc<Reader>,
        most_open: usize,
        beat: Beat,
    ) -> Self {
        let shape =
            Shape { queue: QUEUED_WRITES, batch: WRITES_PER_ENTRY, slots: ENTRIES_IN_FLIGHT };
        let answering = replica.clone();
        let batcher =
            Batcher::spawn_overtaking(shape.going_last(), EXTRA_ENTRIES_IN_FLIGHT, move |writes| {
                answer_current(answering.clone(), writes, most_open)
            });
        let shape = Shape { queue: QUEUED_WRITES, batch: REPEATS_PER_READ, slots: REPEAT_READERS };
        let repeats = Batcher::spawn(shape, move |writes: Vec<Write>| {
            let reader = reader.clone();
            blocking(move || {
                // What needs a fetch is left to its caller.
                reader.read_here(|tables| {
                    let here = |it: &Write| Lookups::default().attempt(|| it.first_outcome(tables));
                    writes.iter().map(|write| here(write).flatten()).collect()
                })
            })
        });
        let (passing, waiting) = (Passing::spawn(replica), Budget::new(WAITING_WRITES));
        Self { replica: replica.clone(), batcher, repeats, passing, waiting, beat }
    }

    /// A write that the machine queues waits here, and not in the batcher, so that it does not
    /// hold up the operator's.
    pub async fn write(
        &self,
        write: &Write,
        forced_s: u64,
        request: &Request,
    ) -> Result<Answered, Error> {
        self.beat.note();
        let submit = async || {
            self.batcher.submit((write.clone(), forced_s)).await.map_err(|_| Error::Busy)?
        };
        let written = match submit().await {
            // This replica may not have applied the write's first copy, or what made room for it.
            Err(Error::OverShare) => {
                Box::pin(self.replica.barrier()).await?;
                Box::pin(submit()).await
            }
            written => written,
        };
        let (written, was_retried) = written?;
        match written {
            // These leave no record, so they say nothing about the attempt before.
            Written::Applied(Err(
                CommandError::CommandExpired
                | CommandError::ClosedForReview
                | CommandError::BankInReview
                | CommandError::Unauthenticated,
            )) if was_retried => return Err(kestrel_raft::Error::InDoubt.into()),
            Written::Applied(outcome) => return Ok(Answered::Now(outcome)),
            Written::Repeated => {}
            Written::Busy if was_retried => return Err(kestrel_raft::Error::InDoubt.into()),
            Written::Busy => return Err(Error::Busy),
            Written::Noticed { version } => {
                // With no room there, it keeps its place among the running writes.
                let _place =
                    self.waiting.take_if_free(request, 1).inspect(|_| request.leave_turn());
                let waited =
                    timeout(QUEUED_TIMEOUT, self.passing.until_passed(version, write)).await;
                if let Some(done) = waited.ok().flatten().ok_or(kestrel_raft::Error::InDoubt)? {
                    return Ok(Answered::Now(Ok(done)));
                }
            }
            Written::Queued { wait } => {
                let waited = Box::pin(timeout(QUEUED_TIMEOUT, self.until_ended(wait))).await;
                waited.or(Err(kestrel_raft::Error::InDoubt))?;
            }
        }
        // The write may have applied just now, so even a full queue leaves it to the caller.
        let outcome = Box::pin(self.repeats.submit(write.clone())).await.ok().flatten();
        Ok(match (outcome, &written) {
            (Some(outcome), Written::Noticed { .. }) => Answered::Now(outcome),
            (outcome, _) => Answered::Earlier {
                outcome,
                may_be_own: was_retried || written != Written::Repeated,
            },
        })
    }

    /// Returns once this replica has ended the edits' wait with this number, which only protocol version 5 has.
    async fn until_ended(&self, wait: u64) {
        while self.replica.read(|ledger, _| ledger.edit_waits_ended()) < wait {
            next_tick(PAUSE_POLL).await;
        }
    }
}

/// Turns away the writes that have waited through a forced recovery, and answers the rest.
async fn answer_current(
    replica: Replica<Ledger>,
    writes: Vec<(Write, u64)>,
    most_open: usize,
) -> Vec<Reply> {
    let forced_s = replica.forced_s();
    let are_current = Vec::from_iter(writes.iter().map(|(_, made_in)| *made_in == forced_s));
    let current = writes.into_iter().filter(|(_, made_in)| *made_in == forced_s);
    let current = current.map(|(write, _)| write).collect();
    let mut replies = answer(replica, forced_s, current, most_open).await.into_iter();
    let reply = |is_current| match is_current {
        true => replies.next(),
        false => Some(Err(kestrel_raft::Error::Recovering.into())),
    };
    are_current.into_iter().filter_map(reply).collect()
}

/// Replicates the writes that are new. A resend of one that has applied costs one read.
async fn answer(
    replica: Replica<Ledger>,
    forced_s: u64,
    mut writes: Vec<Write>,
    most_open: usize,
) -> Vec<Reply> {
    // A replica that is cut off cannot tell whether a token still stands.
    if !replica.status().borrow().in_touch {
        return replicate(replica, forced_s, writes, None).await;
    }
    let screen = || {
        let (screened, over_share) = replica
            .read(|ledger, _| (Some(ledger.screened()), over_share(ledger, &writes, most_open)));
        let view = replica.view();
        let at_once = |(write, is_over): (&Write, bool)| match write.is_repeat(&view) {
            true => Some(Ok((Written::Repeated, false))),
            false => is_over.then_some(Err(Error::OverShare)),
        };
        (screened, Vec::from_iter(writes.iter().zip(over_share).map(at_once)))
    };
    let (screened, known) = match kestrel_cold::read(screen).await {
        Ok(found) => found,
        Err(error) => return writes.iter().map(|_| Err(error.clone().into())).collect(),
    };
    let mut outcomes = known.iter();
    writes.retain(|_| outcomes.next().is_some_and(Option::is_none));
    let mut rest = if writes.is_empty() {
        Vec::new()
    } else {
        replicate(replica, forced_s, writes, screened).await
    }
    .into_iter();
    known.into_iter().filter_map(|known| known.or_else(|| rest.next())).collect()
}

impl Room {
    /// A bank may always have its part of what is set aside. Beyond that it may have as much as it
    /// leaves free, so one bank can take half, while more is free than is set aside.
    fn is_over(self, own: usize, all: usize) -> bool {
        let (free, set_aside) =
            (self.most_open.saturating_sub(all), self.most_open / SET_ASIDE_SHARE);
        own >= (set_aside / self.banks).max(1) && (own >= free || free <= set_aside)
    }
}

/// Which writes would add to the live state of a bank that has its share.
fn over_share(ledger: &Ledger, writes: &[Write], most_open: usize) -> Vec<bool> {
    let (room, all) = (
        Room { most_open, banks: ledger.registry().banks().len() },
        LazyCell::new(|| ledger.open_count()),
    );
    let is_over = |write: &Write| match write.party {
        Party::Bank(bank) if write.action.opens_source() => {
            room.is_over(ledger.open_count_of(bank), *all)
        }
        _ => false,
    };
    writes.iter().map(is_over).collect()
}

async fn replicate(
    replica: Replica<Ledger>,
    forced_s: u64,
    writes: Vec<Write>,
    screened: Option<Screened>,
) -> Vec<Reply> {
    let (count, mut command) = (writes.len(), Command::Writes(writes));
    if let Some(screened) = screened {
        command = Command::Screened(screened, command.into());
    }
    let written = async {
        let (reply, was_retried) = replica.submit_in(forced_s, command.into()).await?;
        let written = reply.written();
        // The leader may have the first copy before this replica does.
        if written.contains(&Written::Repeated) {
            replica.barrier().await.or(Err(kestrel_raft::Error::InDoubt))?;
        }
        Ok::<_, Error>(written.into_iter().map(|it| Ok((it, was_retried))).collect())
    };
    written.await.unwrap_or_else(|error| vec![Err(error); count])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bank_gets_its_part_however_many_have_hoarded_before_it() {
        let (room, mut all) = (Room { most_open: 1_572_864, banks: 40 }, 0);
        let hoards = [(); 40].map(|()| {
            let own = (0..).find(|own| room.is_over(*own, all + own)).unwrap();
            all += own;
            own
        });
        assert_eq!((hoards[0], hoards[39]), (room.most_open / 2, 4_915));
        assert!(all <= room.most_open);
    }
}
