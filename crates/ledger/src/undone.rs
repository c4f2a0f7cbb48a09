//! During a review, the leader finds what the undone blocks refused, and has it
//! [listed](kestrel_protocol::undone).
//!
//! | Module | Job |
//! | --- | --- |
//! | `search` | one search: gathers the records, lists their hashes, and says what is missing |
//! | `stores` | what the archive has |
//! | `survivors` | what the followers still have |
//! | `lost_log` | the same for what had expired, after a recovery of the log alone |
//! | `chain` | which blocks and histories the ledger under review has |
//!
//! Only the list is replicated until the review ends, since a later search can overturn the rest. A new
//! leader searches again, and so judges the gaps and the [`Grant`] for itself.

mod chain;
mod lost_log;
mod search;
mod stores;
mod survivors;

use std::{sync::Arc, time::Duration};

use kestrel_archive::Archive;
use kestrel_net::{CallError, Caller};
use kestrel_node::Node;
use kestrel_protocol::{
    Fork,
    ledger::Recovery,
    undone::{Findings, GapsName, SearchRefusals},
};
use kestrel_raft::Replica;
use kestrel_retention::while_leading;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use self::{
    search::{Search, Sources},
    stores::Stores,
};
use crate::rules::{Command, GenesisConfig, Grant, Ledger};

const POLL: Duration = Duration::from_millis(100);
/// How long a call waits for a result, before its caller has to ask again.
const RESULT_WAIT: Duration = Duration::from_millis(500);
/// While there are gaps, the leader also searches unasked, since an operator may soon empty the
/// followers that have alarms. The pause is ten times the last search, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A review, and how old it was.
type Moment = (Recovery, u64);

pub struct Searches {
    replica: Replica<Ledger>,
    /// The moment after which the operator last wanted a search to begin.
    wanted: watch::Sender<Option<Moment>>,
    /// When the last search began, and what it found.
    found: watch::Sender<Option<(Moment, Findings, Option<Grant>)>>,
}

fn is_as_late((review, age_ms): Moment, (wanted_review, wanted_age_ms): Moment) -> bool {
    review == wanted_review && age_ms >= wanted_age_ms
}

/// `archive` is the ledger's own folder of it.
pub fn spawn(
    node: &Node,
    replica: &Replica<Ledger>,
    config: Arc<GenesisConfig>,
    archive: Option<&Archive>,
) -> Arc<Searches> {
    let stores = Stores::new(node, config, archive);
    let (net, may_be_an_old_devnet) = (node.net.clone(), crate::review::may_be_an_old_devnet(node));
    let sources = Arc::new(Sources { net, replica: replica.clone(), stores, may_be_an_old_devnet });
    lost_log::spawn(node, replica, sources.clone());
    let (wanted, found) = Default::default();
    let searches = Arc::new(Searches { replica: replica.clone(), wanted, found });
    let asked = searches.clone();
    node.net.handle(move |_: Caller, call: SearchRefusals| asked.clone().answer(call));
    let running = searches.clone();
    node.net.spawn(async move {
        while_leading(&running.replica, || running.run(&sources)).await;
    });
    searches
}

impl Searches {
    /// The command that ends this review. It grants at least the block that the operator was `shown`,
    /// and has no gaps but any that the operator has `accepted` by name.
    pub fn ending(
        &self,
        review: Recovery,
        shown: Option<u64>,
        accepted: Option<GapsName>,
    ) -> Result<Command, CallError> {
        let found = self.found.borrow().clone().filter(|((of, _), ..)| *of == review);
        let Some((_, findings, grant)) = found else {
            let problem = "the search of the undone blocks has not ended";
            return Err(CallError::Unavailable(problem.into()));
        };
        if let Some(account) = findings.lost_fee_account {
            return Err(CallError::Invalid(format!(
                "the lost history had changed the account for fees to {account:#x}, and the recovery \
                 has brought the old one back; run `kestrel operator rotate-key fees`"
            )));
        }
        if !self.replica.read(|ledger, _| ledger.has(Fork::Grants)) {
            return Ok(Command::ReopenAfter(review));
        }
        let Some(grant) = grant else {
            let problem = "the log was restored or forced in the lost period, and only it can tell \
                which payments were final; start it, and run this again";
            return Err(CallError::Invalid(problem.into()));
        };
        let problem = if findings.granted < shown {
            "Harrowgate has lost sight of some final blocks meanwhile; run this again"
        } else if accepted.is_some_and(|it| it != findings.name()) && !findings.gaps.is_empty() {
            "Harrowgate has found other gaps meanwhile; run this again"
        } else {
            return Ok(Command::ReopenWith(grant.into()));
        };
        Err(CallError::Invalid(problem.into()))
    }

    async fn answer(self: Arc<Self>, call: SearchRefusals) -> Result<Option<Findings>, CallError> {
        let status = self.replica.status().borrow().clone();
        if !status.leading {
            return Err(CallError::NotLeader { hint: status.leader });
        }
        let wanted = (call.review, call.since_age_ms);
        self.wanted.send_replace(Some(wanted));
        let mut found = self.found.subscribe();
        let result = found.wait_for(|it| it.as_ref().is_some_and(|it| is_as_late(it.0, wanted)));
        let result = timeout(RESULT_WAIT, result).await.ok().and_then(Result::ok);
        Ok(result.and_then(|it| Some(it.as_ref()?.1.clone())))
    }

    /// Before that fork no block can list anything.
    fn review(&self) -> Option<Moment> {
        self.replica.read(|ledger, _| ledger.review().filter(|_| ledger.has(Fork::RefusalsAreKept)))
    }

    async fn run(&self, sources: &Sources) -> ! {
        loop {
            if let Some((review, _)) = self.review() {
                self.conduct(review, Search::new(sources, review)).await;
            }
            kestrel_net::next_tick(POLL).await;
        }
    }

    /// Runs for as long as that review does.
    async fn conduct(&self, review: Recovery, mut search: Search<'_>) {
        let (mut last, mut due) = (None, Some(Instant::now()));
        while let Some(now) = self.review().filter(|now| now.0 == review) {
            let is_wanted = self.wanted.borrow().is_some_and(|wanted| {
                is_as_late(now, wanted) && last.is_none_or(|last| !is_as_late(last, wanted))
            });
            let began = Instant::now();
            if is_wanted || due.is_some_and(|due| due <= began) {
                let result = search.run().await;
                let pause = (10 * began.elapsed()).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
                due = Some(Instant::now() + pause);
                match result {
                    Ok((findings, grant)) => {
                        (last, due) = (Some(now), due.filter(|_| !findings.gaps.is_empty()));
                        self.publish(now, findings, grant);
                    }
                    Err(error) => tracing::warn!(%error, "cannot list what undone blocks refused"),
                }
            }
            sleep(POLL).await;
        }
    }

    fn publish(&self, began: Moment, findings: Findings, grant: Option<Grant>) {
        let before = self.found.send_replace(Some((began, findings.clone(), grant)));
        if before.is_none_or(|((review, _), before, _)| review != began.0 || before != findings) {
            let Findings { listed, gaps, granted, .. } = findings;
            match gaps.first() {
                None => tracing::info!(
                    listed,
                    granted,
                    "the record of the undone blocks has no known gap"
                ),
                Some(gap) => {
                    tracing::warn!(listed, granted, %gap, "some undone refusals may be missing")
                }
            }
        }
    }
}
