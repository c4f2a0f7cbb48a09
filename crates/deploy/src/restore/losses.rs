//! What a restore would lose of the chain's own history, beyond the 10 s that it may.
//!
//! Each group's objects show how far the other got, so objects that are missing leave a trace.
//! Where the newest of them does not say, the other group may have run for just as long.

use kestrel_ledger::backup::History;
use kestrel_protocol::log::LogReach;
use kestrel_raft::{Identity, admin::Place};
use kestrel_retention::{Archived, Life, Survey};

use super::{
    archive::{LOSS_MS, last_record_ms},
    date,
};

/// Every history in the archive.
pub struct Surveyed<'a> {
    pub ledgers: &'a [History],
    /// The chain's own log comes first.
    pub logs: &'a Survey,
    /// The chain's.
    pub identity: Identity,
}

impl Surveyed<'_> {
    /// What is lost if `log` is restored beside the ledger of this `life`.
    pub fn log_loss(&self, life: Life, log: &Archived) -> Option<String> {
        let ledger = self.ledgers.iter().find(|it| it.life == life);
        let heard = ledger.and_then(|it| it.log_reach);
        let unwatched_ms = ledger.filter(|it| !it.has_watched_log).map(|_| life.last_ms);
        // Between two generations no log ran.
        let is_next = log.lineage.is_some_and(|it| it.identity != life.lineage.identity);
        let reached_ms = last_record_ms(log).max(if is_next { life.first_ms } else { 0 });
        passed_over(self.logs, log, self.identity)
            .or_else(|| cut_short(self.logs, log, self.identity, heard.zip(Some(life))))
            .or_else(|| {
                let lost_ms = unwatched_ms?.saturating_sub(reached_ms);
                unwatched(("log", "accepted transactions"), life.last_ms, lost_ms)
            })
    }

    /// What is lost if the ledger of this `life` is restored as far as `stop`. `skipped` are the later
    /// ledgers that have no usable snapshot. Unless it `is_named`, one that only a log knows counts too.
    pub fn ledger_loss(
        &self,
        (life, stop): (Life, Place),
        log: &Archived,
        mut skipped: Vec<Life>,
        is_named: bool,
    ) -> Option<String> {
        let witnesses = self.logs.witnesses.iter();
        let of_chain = witnesses.filter(|(of, ..)| of.identity.id == life.lineage.identity.id);
        let heard = Vec::from_iter(of_chain.filter_map(|(_, witness, _)| witness.heard()));
        let own = heard.iter().filter(|it| it.lineage == life.lineage).map(|it| it.last_ms);
        let last_ms = own.fold(life.last_ms, u64::max);
        let is_unknown = |it: &&Life| {
            self.ledgers.iter().all(|known| known.life.lineage != it.lineage)
                && it.last_ms > life.last_ms
                && !is_named
        };
        let unknown = heard.iter().filter(is_unknown).max_by_key(|it| it.last_ms);
        skipped.extend(unknown.map(|it| Life { first_ms: it.first_ms.max(stop.now_ms), ..*it }));
        let lives_ms = skipped.iter().map(|it| it.last_ms.saturating_sub(it.first_ms));
        let lost_ms = last_ms.saturating_sub(stop.now_ms) + lives_ms.sum::<u64>();
        let last_ms = skipped.iter().map(|it| it.last_ms).fold(last_ms, u64::max);
        if lost_ms > LOSS_MS {
            return Some(format!(
                "the ledger can be restored as of {}, but the chain ran until {}: {} s of final \
                 blocks and banks' edits would be lost",
                date(stop.now_ms),
                date(last_ms),
                lost_ms / 1000
            ));
        }
        let until_ms = (!has_watched_ledger(self.logs, log)).then(|| last_record_ms(log))?;
        let lost_ms = lost_ms + until_ms.saturating_sub(last_ms);
        unwatched(("ledger", "final blocks and banks' edits"), until_ms, lost_ms)
    }
}

/// Whether the newest object of `log` says until when the ledger ran.
fn has_watched_ledger(logs: &Survey, log: &Archived) -> bool {
    let own = logs.witnesses.iter().filter(|(of, ..)| Some(*of) == log.lineage);
    let newest = own.map(|(_, witness, time_ms)| (time_ms, witness.heard().is_some())).max();
    newest.is_some_and(|(_, has_heard)| has_heard)
}

/// A loss that nothing in the archive rules out.
fn unwatched((group, data): (&str, &str), until_ms: u64, lost_ms: u64) -> Option<String> {
    (lost_ms > LOSS_MS).then(|| {
        format!(
            "the archive does not show when the {group} stopped, and it may have run until {}: \
             up to {} s of {data} would be lost",
            date(until_ms),
            lost_ms / 1000
        )
    })
}

/// A log of `identity` that comes before `log`, if the ledger's blocks have ruled one out.
fn passed_over(logs: &Survey, log: &Archived, identity: Identity) -> Option<String> {
    let before = logs.histories.iter().take_while(|other| other.digest() != log.digest());
    let named = before.filter_map(|other| Some((last_record_ms(other), other.lineage?)));
    let (last_ms, lineage) = named.filter(|(_, it)| it.identity == identity).max()?;
    Some(format!(
        "the log {lineage} ran until {}, but lacks records of final blocks, so it would be left \
         out with the transactions that only it accepted",
        date(last_ms)
    ))
}

/// `heard` is how far a ledger heard the log get, and that ledger's life.
fn cut_short(
    logs: &Survey,
    log: &Archived,
    identity: Identity,
    heard: Option<(LogReach, Life)>,
) -> Option<String> {
    let reached_ms = last_record_ms(log);
    let stranded = logs.stranded.iter().filter(|(lineage, _)| lineage.identity == identity);
    let stranded = stranded.map(|(_, last_ms)| (reached_ms, *last_ms));
    let heard = heard.map(|(reach, life)| {
        // Between two generations no log ran.
        let is_next = log.lineage.is_some_and(|it| it.identity.generation < reach.generation);
        (if is_next { reached_ms.max(life.first_ms) } else { reached_ms }, reach.last_ms)
    });
    let lost = stranded.chain(heard).map(|(from_ms, to_ms)| (to_ms.saturating_sub(from_ms), to_ms));
    let (lost_ms, last_ms) = lost.max()?;
    (lost_ms > LOSS_MS).then(|| {
        format!(
            "the log can be restored as of {}, but it ran until {}: an object is missing or \
             damaged, and {} s of accepted transactions would be lost",
            date(reached_ms),
            date(last_ms),
            lost_ms / 1000
        )
    })
}
