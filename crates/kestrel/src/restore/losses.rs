//! What a restore would lose of the chain's own history, beyond the 10 s that it may.
//!
//! Each group's objects show how far the other got, so objects that are missing leave a trace.

use kestrel_ledger::backup::History;
use kestrel_protocol::log::LogReach;
use kestrel_raft::{Identity, admin::Place};
use kestrel_retention::{Archived, Life, Lineage, Survey, Witness};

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
        let heard = self.ledgers.iter().find(|it| it.life == life).and_then(|it| it.log_reach);
        passed_over(self.logs, log, self.identity)
            .or_else(|| cut_short(self.logs, log, self.identity, heard.zip(Some(life))))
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
        let heard = heard_of(self.logs, log, life.lineage);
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
        (lost_ms > LOSS_MS).then(|| {
            format!(
                "the ledger can be restored as of {}, but the chain ran until {}: {} s of final \
                 blocks and banks' edits would be lost",
                date(stop.now_ms),
                date(skipped.iter().map(|it| it.last_ms).fold(last_ms, u64::max)),
                lost_ms / 1000
            )
        })
    }
}

/// When the ledger ran, as far as the logs of its chain heard. With no word of that, it may have
/// run for as long as `log` did.
fn heard_of(logs: &Survey, log: &Archived, lineage: Lineage) -> Vec<Life> {
    let own = logs.witnesses.iter().filter(|(of, _)| of.identity.id == lineage.identity.id);
    let mut heard = Vec::from_iter(own.clone().filter_map(|(_, witness)| match witness {
        Witness::Heard(life) => Some(*life),
        Witness::NotHeard | Witness::NotRecorded => None,
    }));
    if !own.clone().any(|(of, it)| Some(*of) == log.lineage && *it != Witness::NotRecorded) {
        heard.push(Life { lineage, first_ms: 0, last_ms: last_record_ms(log) });
    }
    heard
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
