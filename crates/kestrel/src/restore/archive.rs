//! Picks a ledger and a log from the archive, and says what they would lose.
//!
//! The ledger's lineage is chosen first, since only it says what is final. The log is then the one
//! that has the records of most of its blocks. Both groups' commands come to the same plan.

use std::{cmp::Reverse, fmt::Write, pin::pin};

use alloy_primitives::{B128, keccak256};
use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use kestrel_archive::{Archive, Error, Settings};
use kestrel_ledger::backup::{Histories, History, Jump, Source, Summary};
use kestrel_log::Log;
use kestrel_node::archive::chain_folder;
use kestrel_protocol::{Genesis, Position, Proposal, Role, log::LogReach};
use kestrel_raft::{BackupId, Identity, admin::Place, encode};
use kestrel_retention::{Archived, Life, Lineage, RESTORE_LOSS, Survey, Witness, group_archive};

use super::{date, given_up, pairing::LastBlocks};

pub(super) const LOSS_MS: u64 = RESTORE_LOSS.as_millis() as u64;
/// A ledger's own time can be this far behind that of its last entry.
const TICK_MS: u64 = 100;

/// One chain's part of an archive.
pub struct Archives {
    pub log: Archive,
    pub ledger: Archive,
    /// The log's segment at this position is given up, with all that follows it.
    pub stop_at: Option<Position>,
}

pub struct Plan {
    /// It follows from what is restored, so `kestrel bootstrap` refuses a pair if the archive
    /// changed between the two commands.
    pub id: BackupId,
    pub ledger: Source,
    pub stop: Place,
    pub log: Archived,
    /// What would be lost beyond [`RESTORE_LOSS`].
    pub losses: Vec<String>,
    /// What was passed over.
    pub notes: Vec<String>,
}

struct Pair {
    ledger: Source,
    stop: Place,
    log: Archived,
}

impl Archives {
    /// It refuses a place that the archive has left, or has yet to arrive at.
    pub async fn open(settings: &Settings, genesis: &Genesis) -> anyhow::Result<Self> {
        let (url, folder) = (&settings.url, chain_folder(genesis.hash));
        let home = Archive::whereabouts(url, &folder).await.with_context(|| url.to_string())?;
        ensure!(
            home == *url,
            "the archive has moved, or is being moved, and {url} is not whole: name {home} under \
             [archive] in the config"
        );
        let chain = Archive::follow(settings, &folder)?;
        let open = |role| group_archive(&chain, role).insisting();
        Ok(Self { log: open(Role::Log), ledger: open(Role::Ledger), stop_at: None })
    }

    /// Plans the restore of `chosen`, or else of the one lineage that has replaced all others.
    pub async fn plan(&self, genesis: &Genesis, chosen: Option<Lineage>) -> anyhow::Result<Plan> {
        let mut histories = Histories::read(&self.ledger).await?;
        let logs = Survey::take_until(&self.log, self.stop_at).await?;
        ensure!(!logs.histories.is_empty(), "the archive holds no log of chain {}", genesis.hash);
        let (everything, newest) = (histories.all.clone(), choose(&histories, chosen)?.life);
        let (mut notes, mut skipped) = (Vec::new(), Vec::new());
        let (life, Pair { ledger, stop, log }) = loop {
            let history = choose(&histories, chosen)?;
            let (life, identity) = (history.life, newest.lineage.identity);
            if let Some(pair) = self.pair(genesis, history, (&logs, identity), &mut notes).await? {
                break (life, pair);
            }
            histories.all.retain(|other| other.life != life);
            skipped.push(life);
            ensure!(
                chosen.is_none() && !histories.all.is_empty(),
                "the archive has no usable snapshot of the ledger: {}",
                notes.join("; ")
            );
        };
        let others = histories.all.iter().map(|other| other.life).filter(|other| *other != life);
        if chosen.is_none()
            && let Some(why) = self.undone(genesis, (&histories, &logs), life, &ledger).await?
        {
            bail!(undecided(&histories, &format!("{why}, so it may be a drill")));
        }
        if chosen.is_none()
            && let Some(why) =
                given_up::in_doubt((self, genesis), (&histories, &logs), life.lineage).await?
        {
            bail!(undecided(&histories, &why));
        }
        let later = others.filter(|other| other.last_ms > life.first_ms);
        notes.extend(later.map(|other| format!("the history {} is left out", describe(other))));

        let reach = histories.get(life.lineage).and_then(|history| history.log_reach);
        let identity = newest.lineage.identity;
        let passed_over = passed_over(&logs, &log, identity);
        let reach = reach.filter(|_| passed_over.is_none()).zip(Some(life));
        let mut losses =
            Vec::from_iter(passed_over.into_iter().chain(log_loss(&logs, &log, identity, reach)));
        let heard = heard_of(&logs, &log, life.lineage);
        let own = heard.iter().filter(|it| it.lineage == life.lineage).map(|it| it.last_ms);
        let last_ms = own.fold(life.last_ms, u64::max);
        let is_unknown = |it: &&Life| {
            everything.iter().all(|known| known.life.lineage != it.lineage)
                && it.last_ms > life.last_ms
                && chosen.is_none()
        };
        let unknown = heard.iter().filter(is_unknown).max_by_key(|it| it.last_ms);
        skipped.extend(unknown.map(|it| Life { first_ms: it.first_ms.max(stop.now_ms), ..*it }));
        let lives_ms = skipped.iter().map(|it| it.last_ms.saturating_sub(it.first_ms));
        let lost_ms = last_ms.saturating_sub(stop.now_ms) + lives_ms.sum::<u64>();
        if lost_ms > LOSS_MS {
            let last_ms = skipped.iter().map(|it| it.last_ms).fold(last_ms, u64::max);
            losses.push(format!(
                "the ledger can be restored as of {}, but the chain ran until {}: {} s of final \
                 blocks and banks' edits would be lost",
                date(stop.now_ms),
                date(last_ms),
                lost_ms / 1000
            ));
        }

        // The next generation must be above every one that clients may have seen.
        let lineages = everything.iter().map(|history| history.life.lineage);
        let lineages = lineages.chain(logs.witnesses.iter().map(|(of, _)| *of));
        let generation = lineages.map(|it| it.identity.generation).max().unwrap_or(0);
        let digest = keccak256(encode(&(log.digest(), life.lineage, stop)));
        let of = Identity { generation, ..life.lineage.identity };
        let id = BackupId { id: B128::from_slice(&digest[..B128::len_bytes()]), of };
        Ok(Plan { id, ledger, stop, log, losses, notes })
    }

    /// A drill runs the same commands as a real restore or recovery, reopening included. So `life` takes
    /// the place of earlier lineages by itself only if it left each with all that a restore would bring back.
    async fn undone(
        &self,
        genesis: &Genesis,
        (histories, logs): (&Histories, &Survey),
        life: Life,
        Source { summary, .. }: &Source,
    ) -> anyhow::Result<Option<String>> {
        let own = life.lineage;
        let is_earlier = |other: Lineage| {
            other != own
                && (other.rank() < own.rank() || Jump::past(other, &summary.jumps).is_some())
        };
        let earlier = || histories.all.iter().filter(|it| is_earlier(it.life.lineage));
        // Only the lineage that a jump began can tell that it came from old disks.
        let mut jumps = summary.jumps.clone();
        for history in earlier().filter(|it| it.life.lineage.forced_s > 0) {
            if let Some(first) =
                self.summary(genesis, history).await?.and_then(|mut it| it.jumps.pop())
                && let Some(same) = jumps.iter_mut().find(|it| it.rank == first.rank)
            {
                same.from_ms = same.from_ms.min(first.from_ms);
            }
        }
        for earlier in earlier() {
            let Life { lineage, last_ms, .. } = earlier.life;
            let jump = Jump::past(lineage, &jumps);
            let from_ms = jump.map_or(life.first_ms, |it| it.from_ms);
            // The best survivor of a group may be a little behind the archive.
            let is_forced = jump.is_some_and(|it| !it.is_restore());
            let allowed_ms = from_ms + if is_forced { LOSS_MS } else { TICK_MS };
            if last_ms <= allowed_ms {
                continue;
            }
            let pair =
                self.pair(genesis, earlier, (logs, lineage.identity), &mut Vec::new()).await?;
            let reached_ms = pair.map_or(last_ms.saturating_sub(LOSS_MS), |it| it.stop.now_ms);
            if reached_ms > allowed_ms {
                let from =
                    if from_ms == 0 { "old disks".into() } else { date(from_ms).to_string() };
                return Ok(Some(format!("{own} went back to {from}, and {lineage} has more")));
            }
        }
        Ok(None)
    }

    async fn summary(&self, genesis: &Genesis, of: &History) -> anyhow::Result<Option<Summary>> {
        for snapshot in &of.snapshots {
            if let Ok(source) = Source::read(&self.ledger, genesis, snapshot).await? {
                return Ok(Some(source.summary));
            }
        }
        Ok(None)
    }

    /// The latest state of `history` whose blocks one of the logs has the records of.
    async fn pair(
        &self,
        genesis: &Genesis,
        history: &History,
        logs: (&Survey, Identity),
        notes: &mut Vec<String>,
    ) -> anyhow::Result<Option<Pair>> {
        let mut best: Option<Pair> = None;
        notes.extend(
            history.snapshots.is_empty().then(|| format!("{} has none", history.life.lineage)),
        );
        let mut snapshots = pin!(history.every_snapshot(&self.ledger));
        while let Some(snapshot) = snapshots.try_next().await? {
            let ledger = match Source::read(&self.ledger, genesis, &snapshot).await? {
                Ok(ledger) => ledger,
                Err(damage) => {
                    notes.push(damage);
                    continue;
                }
            };
            let (count, log) = self.best_log(&ledger.summary.blocks, logs).await?;
            let Some(stop) = ledger.stop(count) else {
                notes.push(format!("{} has blocks that the archived log lacks", snapshot.name));
                continue;
            };
            if best.as_ref().is_none_or(|best| best.stop.now_ms < stop.now_ms) {
                best = Some(Pair { ledger, stop, log: log.clone() });
            }
            if stop.now_ms + LOSS_MS >= history.life.last_ms {
                break;
            }
        }
        let lost = best.iter().flat_map(|best| best.ledger.lost.iter().chain(&logs.0.lost));
        notes.extend(lost.map(Error::to_string));
        Ok(best)
    }

    /// The log that fits most of `blocks`, and how many. Of several, it is the latest of `identity`.
    async fn best_log<'a>(
        &self,
        blocks: &[Proposal],
        (logs, identity): (&'a Survey, Identity),
    ) -> anyhow::Result<(usize, &'a Archived)> {
        let mut logs = Vec::from_iter(&logs.histories);
        logs.sort_by_cached_key(|log| {
            let is_own = log.lineage.is_none_or(|lineage| lineage.identity == identity);
            Reverse((is_own, last_record_ms(log), log.end(), log.digest()))
        });
        let is_own = |log: &Archived| log.lineage.is_some_and(|it| it.identity == identity);
        let (mut best, own_logs) = (None, logs.iter().filter(|log| is_own(log)).count());
        for log in logs {
            let reached = blocks.iter().take_while(|it| it.manifest.end() <= log.end()).count();
            if best.is_some_and(|(count, _)| count >= reached) {
                continue;
            }
            // Where two histories have parted, no later block fits.
            let (mut fitting, mut too_many, mut count) = (0, reached + 1, reached);
            while count > fitting {
                // Lost records cannot be compared, but they can only have been those of the one log.
                match self
                    .fits(&blocks[..count], log)
                    .await?
                    .unwrap_or(is_own(log) && own_logs == 1)
                {
                    true => fitting = count,
                    false => too_many = count,
                }
                count = fitting.midpoint(too_many);
            }
            if best.is_none_or(|(count, _)| count < fitting) {
                best = Some((fitting, log));
            }
        }
        best.context("the archive holds no log")
    }

    /// `None` if the records of the last of `blocks` are lost.
    async fn fits(&self, blocks: &[Proposal], log: &Archived) -> Result<Option<bool>, Error> {
        let blocks = LastBlocks::of(blocks);
        let rows = log.rows(&self.log, blocks.records()).await?;
        Ok(blocks.are_reached_by(&rows).then(|| blocks.contradicted_by(&rows).is_none()))
    }
}

fn choose(histories: &Histories, chosen: Option<Lineage>) -> anyhow::Result<&History> {
    ensure!(!histories.all.is_empty(), "the archive has no usable snapshot of the ledger");
    let (found, why) = match chosen {
        Some(chosen) => (histories.get(chosen), format!("the archive has no history {chosen}")),
        None => (histories.current(), "more than one history may be the chain's".into()),
    };
    found.with_context(|| undecided(histories, &why))
}

fn undecided(histories: &Histories, why: &str) -> String {
    let mut text = format!(
        "{why}. Nothing was changed. Give both groups' commands --history with one of these, and \
         all that only the others hold is lost:"
    );
    histories.all.iter().for_each(|it| _ = write!(text, "\n  {}", describe(it.life)));
    text
}

fn describe(Life { lineage, first_ms, last_ms }: Life) -> String {
    let (generation, first, last) = (lineage.identity.generation, date(first_ms), date(last_ms));
    format!("{lineage} (generation {generation}, from {first} to {last})")
}

pub fn last_record_ms(log: &Archived) -> u64 {
    let (_, records) = Log::records_in((log.end(), log.last_row.clone()));
    records.last().map_or(0, |last| last.timestamp_ms)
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

/// The log of `identity` that went on after `log`, if the ledger's blocks have ruled it out.
fn passed_over(logs: &Survey, log: &Archived, identity: Identity) -> Option<String> {
    let later = |other: &Archived| {
        let lineage = other.lineage.filter(|it| it.identity == identity)?;
        let is_forced = log.lineage.is_some_and(|own| own.rank() < lineage.rank());
        let is_later = is_forced || last_record_ms(other) > last_record_ms(log);
        (is_later && other.digest() != log.digest()).then(|| (last_record_ms(other), lineage))
    };
    let (last_ms, lineage) = logs.histories.iter().filter_map(later).max()?;
    Some(format!(
        "the log {lineage} ran until {}, but lacks records of final blocks, so it would be left \
         out with the transactions that only it accepted",
        date(last_ms)
    ))
}

/// `heard` is how far a ledger heard the log get, and that ledger's life.
fn log_loss(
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
