//! Everything about a send that needs an executed chain.
//!
//! Each question takes a batch of cases, which are plain data, and refines their verdicts. A judge
//! appends nothing to the log.

mod check;
mod unfunded;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::Address;
use futures::future::join_all;
use kestrel_admission::Recent;
use kestrel_chain::Tx;
use kestrel_history::Reach;
use kestrel_net::{
    Group,
    batcher::{Batcher, Shape},
};
use kestrel_protocol::{Params, Position};
use kestrel_rpc_types::{
    case::{Candidate, Case, GROUP, Step, Verdict, among},
    error::{Error, Result},
    limits::{CATCH_UP_TIME, SEND_TIME},
    search::LogSearch,
    status::Status,
};
use kestrel_view::{
    backoff::LetIn,
    parts::Parts,
    read::{
        barrier::LogBarrier,
        first::{First, accounts_in, may_have_ended},
        head_check::HeadCheck,
        index::TxIndex,
        open::weight,
        pending_reads::PendingReads,
        reach::{self, Source, is_out_of_reach},
    },
};
use parking_lot::Mutex;

use self::{
    check::{Checks, NONCE_TOO_LOW, is_by_amendable_rule},
    unfunded::Unfunded,
};

/// While the driver seals or rebuilds for longer than this, admission checks against the tip.
/// What it lets through wrongly is then refused by execution, with the same reason.
const PENDING_TIMEOUT: Duration = Duration::from_millis(5);
/// Looks at the history for sends whose nonce is spent. One worker's turn for each would cost more
/// than the looks, and keep whole batches waiting. Those that do not fit here do take such turns.
const SEARCHES: Shape = Shape { queue: 1_024, batch: 1_024, slots: 1 };
/// A node that keeps up has read the settled log within this, and needs no search of it.
const SHORTEST_READING: Duration = Duration::from_millis(300);
const EARLY: &str = "this sender's earlier nonces must come first";

pub struct Judge {
    parts: Parts,
    barrier: Arc<LogBarrier>,
    pending_reads: Arc<PendingReads>,
    head_check: Arc<HeadCheck>,
    unfunded: Unfunded,
    /// Each sender's last nonce that was in order, which this node may have yet to read from the log.
    in_order: Mutex<Recent<Address, u64>>,
    searches: Batcher<Tx, Result<Option<Status>>>,
    log: LogSearch,
}

impl Judge {
    pub fn spawn(
        parts: Parts,
        barrier: Arc<LogBarrier>,
        pending_reads: Arc<PendingReads>,
        head_check: Arc<HeadCheck>,
        log: Group,
    ) -> Self {
        let index = parts.txs.clone();
        let searches = Batcher::spawn_blocking(SEARCHES, move |txs: Vec<Tx>| {
            reach::with(Reach::Disk, || txs.iter().map(|tx| status_of_copy(&index, tx)).collect())
        });
        let (unfunded, in_order) = (Unfunded::new(Instant::now()), Mutex::default());
        let log = LogSearch::spawn(log);
        Self { parts, barrier, pending_reads, head_check, unfunded, in_order, searches, log }
    }

    /// The parameters that a new transaction must meet.
    pub fn params(&self) -> Arc<Params> {
        self.parts.blocks.params()
    }

    /// Gives first verdicts from memory, so that no send waits for another's look at the history.
    pub fn screen(&self, cases: &mut [&mut Case]) {
        let unread_from = self.parts.sync.progress.read();
        for some in cases.chunks_mut(GROUP) {
            // A commit may close a copy between the look at the state and the one at the open entries.
            while self.screen_once(some, unread_from) != self.parts.blocks.head_number() {}
        }
    }

    /// Returns the head's number from before it looked.
    fn screen_once(&self, cases: &mut [&mut Case], unread_from: Position) -> u64 {
        let (view, txs) = (self.parts.blocks.view(), &self.parts.txs);
        let tip = &view.tip().block;
        let accounts = accounts_in(tip, cases.iter().map(|case| case.tx.record.sender));
        for (case, account) in cases.iter_mut().zip(accounts) {
            (case.tx.sealed_nonce, case.unread_from) = (account.nonce, unread_from);
            let record = &case.tx.record;
            let may_be_known = txs.open.read(record.hash, |_| ()).is_some()
                || may_have_ended(tip, record, account.nonce);
            case.verdict = match if may_be_known { status_of_copy(txs, record) } else { Ok(None) } {
                Ok(Some(status)) => status.into(),
                _ if case.verdict.is_rejection() => continue,
                Ok(None) => case.tx.at_tip(&self.parts, tip, account),
                Err(_) => Verdict::Old,
            };
        }
        view.head_number()
    }

    /// What it returns counts the cases that pass against their senders' allowances.
    pub async fn take(&self, step: Step, cases: &mut [&mut Case], deadline: Instant) -> Vec<LetIn> {
        match step {
            Step::Admit { is_crowded } => self.admit(cases, is_crowded).await,
            Step::AdmitAfresh => Box::pin(self.admit_afresh(cases)).await,
            Step::Confirm => {
                Box::pin(self.confirm_rejections(cases, deadline)).await;
                Box::pin(self.confirm_known(cases)).await;
                Vec::new()
            }
        }
    }

    async fn admit(&self, cases: &mut [&mut Case], is_crowded: bool) -> Vec<LetIn> {
        self.ask_pending_block(cases).await;
        if is_crowded {
            self.hold_back_early(cases);
        }
        let count = |case: &mut Case| {
            case.tx.let_in(&self.parts, false).inspect_err(|_| case.verdict = Verdict::Suspect).ok()
        };
        let passing = among(cases, |it| *it == Verdict::Passes).into_iter();
        passing.filter_map(count).filter(LetIn::is_counted).collect()
    }

    /// Judges whatever the tip did not clear. If the driver is busy, a doubtful transaction passes.
    async fn ask_pending_block(&self, cases: &mut [&mut Case]) {
        let unclear = among(cases, |it| matches!(it, Verdict::Doubtful | Verdict::Suspect));
        if unclear.is_empty() {
            return;
        }
        let senders = unclear.iter().map(|case| case.tx.record.sender).collect();
        let accounts = self.parts.pending.try_accounts(senders, PENDING_TIMEOUT).await;
        let mut accounts = accounts.into_iter().flatten();
        for Case { tx, verdict, .. } in unclear {
            let passes = accounts.next().map_or(*verdict == Verdict::Doubtful, |account| {
                tx.against(&self.parts, &account).is_ok() && !tx.has_no_coin(&account)
            });
            *verdict = if passes { Verdict::Passes } else { Verdict::Suspect };
        }
    }

    /// Under overload, a missing nonce has mostly been turned away. What is taken behind it would
    /// only be refused, at the cost of the room that payments need.
    fn hold_back_early(&self, cases: &mut [&mut Case]) {
        let mut in_order = self.in_order.lock();
        for case in among(cases, |it| matches!(it, Verdict::Passes | Verdict::Suspect)) {
            let Tx { sender, nonce, .. } = case.tx.record;
            let follows = in_order.get(&sender).is_some_and(|last| last + 1 == nonce);
            if follows || !case.tx.leaves_a_gap(&self.parts) {
                in_order.insert(sender, nonce);
            } else {
                case.verdict = Verdict::Shed(EARLY.into());
            }
        }
    }

    async fn admit_afresh(&self, cases: &mut [&mut Case]) -> Vec<LetIn> {
        let is_left = |it: &Verdict| Step::AdmitAfresh.concerns(it);
        // A node that cannot read the log still knows the outcomes in its history.
        self.find_copies(&mut among(cases, |it| *it == Verdict::Old)).await;
        if among(cases, is_left).is_empty() {
            return Vec::new();
        }
        let Ok(end) = self.barrier.read_log().await else { return Vec::new() };
        self.find_copies(&mut among(cases, is_left)).await;
        let judged = among(cases, is_left).into_iter().map(|case| self.admit_at(case, end));
        let counted = join_all(Vec::from_iter(judged)).await;
        counted.into_iter().flatten().filter(LetIn::is_counted).collect()
    }

    async fn admit_at(&self, case: &mut Case, end: Position) -> Option<LetIn> {
        let counted;
        (case.verdict, counted) = match self.check_at(&case.tx, end).await {
            Ok(counted) => (Verdict::Passes, Some(counted)),
            Err(Error::Rejected(rejection)) => (Verdict::Rejected(rejection), None),
            Err(_) => (Verdict::InDoubt, None),
        };
        case.unread_from = end;
        counted
    }

    async fn check_at(&self, tx: &Candidate, end: Position) -> Result<LetIn> {
        let read_account = || self.pending_reads.account(tx.record.sender, end);
        let mut account = read_account().await?;
        // A commit that this node lacks may have made that nonce final, or freed funds or quota.
        if tx.against(&self.parts, &account).is_err_and(|it| it.reason != NONCE_TOO_LOW) {
            self.head_check.before_read().await?;
            account = read_account().await?;
        }
        tx.against(&self.parts, &account)?;
        let counted = tx.let_in(&self.parts, true)?;
        match tx.has_no_coin(&account) && !self.unfunded.take(weight(&tx.record), Instant::now()) {
            true => Err(Error::InDoubt(tx.record.hash)),
            false => Ok(counted),
        }
    }

    /// Looks for copies in all that this node has read. If a block that it cannot read may have ended
    /// one, the send is in doubt.
    async fn find_copies(&self, cases: &mut [&mut Case]) {
        let searches = cases.iter().map(|case| self.find_copy(&case.tx.record));
        let found = join_all(Vec::from_iter(searches)).await;
        for (case, found) in cases.iter_mut().zip(found) {
            if let Some(found) = found.transpose() {
                case.verdict = found.map_or(Verdict::InDoubt, Verdict::from);
            }
        }
    }

    async fn find_copy(&self, tx: &Tx) -> Result<Option<Status>> {
        match status_of_copy(&self.parts.txs, tx) {
            found if is_out_of_reach(&found) => Box::pin(self.search_history(tx.clone())).await,
            found => found,
        }
    }

    async fn search_history(&self, tx: Tx) -> Result<Option<Status>> {
        match self.searches.submit(tx.clone()).await {
            Ok(found) if !is_out_of_reach(&found) => found,
            _ => self.parts.txs.work(move |txs: &TxIndex| status_of_copy(txs, &tx)).await,
        }
    }

    /// Confirms each rejection if the log has no copy and will take none. A copy may be the very
    /// thing that took its nonce, and may have passed limits that have changed since.
    async fn confirm_rejections(&self, cases: &mut [&mut Case], deadline: Instant) {
        let mut denied = among(cases, Verdict::is_rejection);
        if denied.is_empty() {
            return;
        }
        let (end, ()) = tokio::join!(self.barrier.settled_end(), self.doubt_old_rules(&mut denied));
        let Ok(end) = end else {
            return self.find_copies(&mut denied).await;
        };
        let progress = &self.parts.sync.progress;
        let time_left = deadline.saturating_duration_since(Instant::now());
        let patience = time_left.saturating_sub(SEND_TIME - CATCH_UP_TIME).max(SHORTEST_READING);
        progress.read_to(end, patience).await;
        let unread = progress.read()..end;
        let searches = denied.iter().map(|case| self.log.has(&case.tx, unread.clone()));
        let found = join_all(Vec::from_iter(searches)).await;
        self.find_copies(&mut denied).await;
        for (case, found) in denied.into_iter().zip(found) {
            case.is_confirmed = case.verdict.is_rejection() && found == Some(false);
        }
    }

    /// The operator may have lifted a rule in a block that whoever applied it had yet to see. So a
    /// rejection stands only if this node has Harrowgate's head, and finds a rule broken.
    async fn doubt_old_rules(&self, cases: &mut [&mut Case]) {
        let denied = among(cases, is_by_amendable_rule);
        if denied.is_empty() {
            return;
        }
        // One check can fail in an election.
        let is_current = self.head_check.wait().await || self.head_check.wait().await;
        for case in denied {
            let broken = is_current.then(|| case.tx.broken_rule(&self.parts)).flatten();
            case.verdict = broken.map_or(Verdict::InDoubt, Verdict::Rejected);
        }
    }

    /// Confirms the status of each open copy, once no block that this node lacks can have ended it.
    async fn confirm_known(&self, cases: &mut [&mut Case]) {
        let mut open = among(cases, Verdict::has_open_copy);
        if open.is_empty() {
            return;
        }
        let Ok(is_current) = self.head_check.before_read().await else { return };
        let is_unread =
            |it: &&mut Case| self.parts.txs.open.read(it.tx.record.hash, |_| ()).is_none();
        if !is_current && open.iter().any(is_unread) && self.barrier.read_log().await.is_err() {
            return;
        }
        self.find_copies(&mut open).await;
        open.into_iter().for_each(|case| case.is_confirmed = true);
    }
}

/// The status of an earlier copy of `tx`, whose sender has been recovered. A forged record is no copy.
fn status_of_copy(txs: &TxIndex, tx: &Tx) -> Result<Option<Status>> {
    let head_number = txs.blocks.head_number();
    let is_forged =
        |it: &First| matches!(it, First::Open(it) if !it.is_copy_of(tx.sender, &tx.raw));
    let first = txs.first_copy(tx)?.filter(|first| !is_forged(first));
    first.map(|first| txs.status_of(&first, head_number)).transpose()
}
