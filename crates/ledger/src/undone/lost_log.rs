//! Takes the log's report of a recovery, after which blocks are built again.
//!
//! The lost records may be of transactions that were called expired, and a resend would give those a new
//! timestamp. So on a chain with deadlines they are first listed, for the next block to refuse. If the
//! list may lack some, the report waits until the gap closes or the operator accepts it.

use std::{sync::Arc, time::Duration};

use kestrel_net::{CallError, Caller};
use kestrel_node::{Health, Node};
use kestrel_protocol::{
    ledger::{LogRecovery, NoteLogRecovery},
    undone::{AcceptExpiryGaps, ExpirySearch, Gap, GetExpirySearch, LostLog},
};
use kestrel_raft::Replica;
use kestrel_retention::while_leading;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    POLL, SHORTEST_PAUSE,
    search::{Search, Sources},
};
use crate::rules::{Command, Ledger};

/// The pause between searches is as long as the last one, up to this, since the chain waits meanwhile.
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

struct Reports {
    replica: Replica<Ledger>,
    /// Every replica of the log reports, and a late report must not undo an earlier one's work.
    turn: tokio::sync::Mutex<()>,
    /// Only the leader has one. A new leader searches again, and needs the operator's consent anew.
    waiting: Mutex<Option<Report>>,
}

/// The log's last report, until it has been noted.
struct Report {
    log: LostLog,
    /// Those of the last search, if one has ended.
    gaps: Option<Vec<Gap>>,
    are_gaps_accepted: bool,
    is_listed: bool,
}

pub(super) fn spawn(node: &Node, replica: &Replica<Ledger>, sources: Arc<Sources>) {
    let (turn, waiting) = Default::default();
    let reports = Arc::new(Reports { replica: replica.clone(), turn, waiting });
    let this = reports.clone();
    node.net.handle(move |_: Caller, NoteLogRecovery(log)| this.clone().take(log));
    let this = reports.clone();
    node.net.handle(move |_: Caller, GetExpirySearch| this.clone().progress());
    let this = reports.clone();
    node.net.handle(move |_: Caller, AcceptExpiryGaps(log)| this.clone().accept(log));
    let health = node.health.clone();
    node.net.spawn(async move {
        while_leading(&reports.replica, || reports.run(&sources, &health)).await;
    });
}

impl Reports {
    /// The log repeats its report until it has been noted.
    async fn take(self: Arc<Self>, report: Option<LogRecovery>) -> Result<(), CallError> {
        let _turn = self.turn.lock().await;
        let Some(LogRecovery { forced_s, .. }) = report else { return self.note(None).await };
        self.replica.barrier().await?;
        let (needs_list, noted, after) = self.replica.read(|ledger, _| {
            // The log has lost nothing that lies past the head, if it is the one that the head rests on.
            let known = [ledger.log_forced_s(), Some(ledger.head_recoveries().log_forced_s)];
            let needs_list = !known.contains(&Some(forced_s)) && ledger.deadlines().is_some();
            (needs_list, ledger.log_forced_s(), ledger.recovery())
        });
        let log = LostLog { forced_s, after };
        if needs_list && noted.is_some() {
            // The mark then passes nothing more, and the search fences the rpc nodes that lag.
            self.note(None).await?;
        }
        if needs_list && !self.is_listed(log) {
            return Err(CallError::Unavailable("what had expired is yet to be listed".into()));
        }
        self.note(report).await
    }

    /// If it is not, a search begins.
    fn is_listed(&self, log: LostLog) -> bool {
        let mut waiting = self.waiting.lock();
        waiting.take_if(|it| it.log != log);
        let new = Report { log, gaps: None, are_gaps_accepted: false, is_listed: false };
        waiting.get_or_insert(new).is_listed
    }

    async fn note(&self, log: Option<LogRecovery>) -> Result<(), CallError> {
        // This call may be dropped midway, and no earlier list may outlast a new wait for the log.
        self.waiting.lock().take_if(|_| log.is_none());
        self.replica.submit(Command::NoteLogRecovery(log).into()).await?;
        self.waiting.lock().take();
        Ok(())
    }

    async fn progress(self: Arc<Self>) -> Result<ExpirySearch, CallError> {
        self.replica.barrier().await?;
        if !self.awaits_list() {
            return Ok(ExpirySearch::Needless);
        }
        Ok(match &*self.waiting.lock() {
            None | Some(Report { is_listed: true, .. }) => ExpirySearch::AwaitsLog,
            Some(Report { log, gaps: Some(gaps), are_gaps_accepted: false, .. }) => {
                ExpirySearch::Stopped { log: *log, gaps: gaps.clone() }
            }
            Some(_) => ExpirySearch::Running,
        })
    }

    fn awaits_list(&self) -> bool {
        self.replica.read(|it, _| it.deadlines().is_some() && it.log_forced_s().is_none())
    }

    async fn accept(self: Arc<Self>, log: LostLog) -> Result<(), CallError> {
        self.replica.barrier().await?;
        self.update(log, |it| it.are_gaps_accepted = true);
        Ok(())
    }

    /// It does nothing unless that report is waiting for its list.
    fn update<T>(&self, log: LostLog, change: impl FnOnce(&mut Report) -> T) -> Option<T> {
        self.waiting.lock().as_mut().filter(|it| it.log == log && !it.is_listed).map(change)
    }

    async fn run(&self, sources: &Sources, health: &Health) -> ! {
        self.waiting.lock().take();
        loop {
            health.set("expiryGaps", ());
            let log = self.waiting.lock().as_ref().filter(|it| !it.is_listed).map(|it| it.log);
            if let Some(log) = log {
                self.conduct(log, Search::new(sources, log.after), health).await;
            }
            kestrel_net::next_tick(POLL).await;
        }
    }

    /// Searches until the list is whole, its gaps are accepted, or another report takes its place.
    async fn conduct(&self, log: LostLog, mut search: Search<'_>, health: &Health) {
        let mut shown = Vec::new();
        while let Some(are_accepted) = self.update(log, |it| it.are_gaps_accepted) {
            let began = Instant::now();
            match search.list_expiries(log.forced_s, are_accepted).await {
                Ok(gaps) if gaps.is_empty() || are_accepted => {
                    for gap in gaps {
                        tracing::warn!(%gap, "the operator accepts that an expired payment may run");
                    }
                    self.update(log, |it| it.is_listed = true);
                    return;
                }
                Ok(gaps) => {
                    let texts = Vec::from_iter(gaps.iter().map(Gap::to_string));
                    health.set("expiryGaps", texts.join("; "));
                    if std::mem::replace(&mut shown, gaps.clone()) != gaps {
                        tracing::warn!(gaps = ?texts, "no block opens, since an expired payment could run");
                    }
                    self.update(log, |it| it.gaps = Some(gaps));
                }
                Err(error) => tracing::warn!(%error, "cannot list what had expired"),
            }
            sleep(began.elapsed().clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
        }
    }
}
