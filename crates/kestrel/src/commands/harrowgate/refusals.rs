//! The condition of `reopen` that no finally refused or expired transaction can run.

use std::time::{Duration, Instant};

use anstream::{eprintln, println};
use kestrel_net::Net;
use kestrel_protocol::{
    Fork, Role,
    ledger::{GetHead, GetReview, Recovery},
    undone::{
        AcceptExpiryGaps, ExpirySearch, Findings, Gap, GapsName, GetExpirySearch, SearchRefusals,
        name_of_gaps,
    },
};
use tokio::time::sleep;

use super::consent::{Consent, Shown, UNSEEN};

const CALL_LIMIT: Duration = Duration::from_secs(30);
/// Followers start over when they see a restore or a recovery, so a gap may close within this.
pub const STARTING_WAIT: Duration = Duration::from_secs(10);
pub const POLL: Duration = Duration::from_millis(500);
const REPORT_AFTER: Duration = Duration::from_secs(10);

const DANGER: &str = "A transaction that was finally refused could run, although its wallet may \
    have paid by another";

/// No consent cuts the wait for an rpc node short, since it may be starting, with the only record.
fn awaits_a_node(gaps: &[Gap], started: Instant) -> bool {
    gaps.iter().any(|it| matches!(it, Gap::Silent { .. })) && started.elapsed() < STARTING_WAIT
}

/// Whether blocks wait for the list of what had expired.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expiries {
    NeverAwaited,
    Listed,
    AwaitTheLog,
}

/// Waits while Harrowgate lists what had expired before a recovery of the log. It fails if that list may
/// be incomplete, unless the operator accepts that.
pub async fn check_expiries(net: &Net, consent: &Consent) -> anyhow::Result<Expiries> {
    let ledger = net.group(Role::Ledger);
    if !Fork::Deadlines.is_active_in(ledger.call(&GetHead, CALL_LIMIT).await?.active_version) {
        return Ok(Expiries::NeverAwaited);
    }
    let (started, mut last_heard) = (Instant::now(), Instant::now());
    let (mut report_at, mut end) = (Some(started + REPORT_AFTER), Expiries::NeverAwaited);
    loop {
        let search = ledger.call(&GetExpirySearch, CALL_LIMIT).await?;
        if search != ExpirySearch::AwaitsLog {
            last_heard = Instant::now();
        }
        match search {
            ExpirySearch::Needless => return Ok(end),
            ExpirySearch::AwaitsLog if last_heard.elapsed() >= STARTING_WAIT => {
                return Ok(Expiries::AwaitTheLog);
            }
            ExpirySearch::Stopped { gaps, .. } if awaits_a_node(&gaps, started) => {}
            ExpirySearch::Stopped { log, gaps } => {
                let name = name_of_gaps(log.forced_s, &gaps);
                let gaps = Vec::from_iter(gaps.iter().map(Gap::to_string)).join("\n- ");
                let problem = format!(
                    "the log may have lost transactions that had expired, and their record may be \
                     incomplete:\n- {gaps}\nOne could run if it is sent again, although its wallet \
                     may have paid by another"
                );
                let shown = Shown { history: log.after, gaps: name, last_block: None };
                if consent.accepts(shown) {
                    ledger.call(&AcceptExpiryGaps(log), CALL_LIMIT).await?;
                    eprintln!("warning: {problem}.");
                } else if consent.would_accept() || started.elapsed() >= STARTING_WAIT {
                    consent.note(shown);
                    let unseen = if consent.would_accept() { UNSEEN } else { "" };
                    anyhow::bail!(
                        "{problem}, so Harrowgate stays closed to blocks. Bring back the archive, \
                         start each rpc node whose disk survives on that disk, and run this again. If \
                         that cannot help, tell wallets to replace each expired payment at its nonce, \
                         and give --accept-lost-refusals {name}{unseen}"
                    );
                }
            }
            ExpirySearch::AwaitsLog | ExpirySearch::Running => {}
        }
        if report_at.take_if(|at| *at <= Instant::now()).is_some() {
            eprintln!("Waiting for Harrowgate to find what had expired");
        }
        end = Expiries::Listed;
        sleep(POLL).await;
    }
}

/// Has Harrowgate list what the undone blocks refused. It fails if that list may be incomplete in a way
/// that the operator has not accepted. It returns the last search's findings.
pub async fn check(net: &Net, review: Recovery, consent: &Consent) -> anyhow::Result<Findings> {
    let (started, mut findings) = (Instant::now(), Findings::default());
    let mut shown = Shown { history: review, gaps: findings.name(), last_block: None };
    let problems = loop {
        findings = match search(net, review, started).await {
            Ok(Some(findings)) => findings,
            Ok(None) => return Ok(findings),
            Err(error) => {
                findings = Findings::default();
                break vec![format!("Harrowgate's leader cannot search for them ({error})")];
            }
        };
        let Findings { listed, ref gaps, last, granted, .. } = findings;
        let found = Shown { gaps: findings.name(), last_block: Some(last.0), ..shown };
        let is_expected = consent.accepts(found) || consent.would_accept();
        if gaps.is_empty()
            || (is_expected && !awaits_a_node(gaps, started))
            || started.elapsed() >= STARTING_WAIT
        {
            if listed > 0 {
                println!("Refusals and results of undone blocks that are kept: {listed}.");
            }
            if let Some(number) = granted {
                println!(
                    "Payments up to block {number} stand or run again, if the log still has them. No later \
                     block has a whole record and a proof of its commit, so every later payment expires, \
                     even one that was final."
                );
            }
            println!("The last block that has a record is {}.", last.0);
            shown = found;
            break gaps.iter().map(Gap::to_string).collect();
        }
        sleep(POLL).await;
    };
    if consent.accepts(shown) || (problems.is_empty() && consent.confirms(shown)) {
        if !problems.is_empty() {
            eprintln!("warning: {}.", may_be_lost(&problems));
        }
        return Ok(findings);
    }
    consent.note(shown);
    let is_unseen = consent.would_accept() || (problems.is_empty() && consent.would_confirm());
    let unseen = if is_unseen { UNSEEN } else { "" };
    anyhow::ensure!(!problems.is_empty(), "{}{unseen}", unproven_end(findings.last, shown.gaps));
    anyhow::bail!(
        "{}, so Harrowgate stays closed. Bring back the archive, start each follower whose disk \
         survives, upgrade any node of release 0.5.0, and run this again. If that cannot help, have the \
         banks revoke and reduce again, and give --accept-lost-refusals {}{unseen}",
        may_be_lost(&problems),
        shown.gaps
    )
}

fn may_be_lost(problems: &[String]) -> String {
    format!("some refusals may be lost:\n- {}\n{DANGER}", problems.join("\n- "))
}

/// Any nodes that survive may have been cut off, and left out, while the others went on. So no node can
/// know where the lost history ended.
fn unproven_end((number, timestamp_s): (u64, u64), name: GapsName) -> String {
    let time = super::output::time(timestamp_s.saturating_mul(1000));
    format!(
        "the record of what blocks refused has no gap up to block {number}, of {time}, but no node can \
         prove that the lost history ended there, so Harrowgate stays closed. If your own records and \
         the banks' show no later final block, give --confirm-end {number}. Otherwise start any rpc node that has \
         one. {DANGER}. If no node has them, have the banks revoke and reduce again, and give \
         --accept-lost-refusals {name}"
    )
}

/// The findings of a search that begins now. `None` means that this review is over.
async fn search(net: &Net, review: Recovery, started: Instant) -> anyhow::Result<Option<Findings>> {
    let (ledger, mut since_age_ms) = (net.group(Role::Ledger), None);
    let mut report_at = Some(started + REPORT_AFTER).filter(|at| *at > Instant::now());
    while let Some((_, age_ms)) =
        ledger.call(&GetReview, CALL_LIMIT).await?.filter(|it| it.0 == review)
    {
        let call = SearchRefusals { review, since_age_ms: *since_age_ms.get_or_insert(age_ms + 1) };
        if let Some(findings) = ledger.call(&call, CALL_LIMIT).await? {
            return Ok(Some(findings));
        }
        if report_at.take_if(|at| *at <= Instant::now()).is_some() {
            eprintln!("Waiting for Harrowgate to find what the undone blocks refused");
        }
    }
    Ok(None)
}
