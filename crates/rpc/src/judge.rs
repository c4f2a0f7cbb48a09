//! Everything about a send that needs an executed chain.
//!
//! Each question takes a batch of cases, which are plain data, and refines their verdicts. A judge
//! appends nothing to the log.

mod afresh;
mod check;
mod unfunded;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::Address;
use futures::future::join_all;
use kestrel_admission::{Recent, Request};
use kestrel_chain::{StateView, Tx};
use kestrel_history::Reach;
use kestrel_net::{
    Group,
    batcher::{Batcher, Shape},
};
use kestrel_protocol::{Params, Position, deadline::accept_before};
use kestrel_rpc_types::{
    case::{Candidate, Case, GROUP, Step, Verdict, among},
    error::{Result, Shed},
    rejection::Rejection,
    search::LogSearch,
    status::Status,
};
use kestrel_view::{
    backoff::{Applicant, LetIn},
    parts::Parts,
    read::{
        barrier::LogBarrier,
        first::{First, accounts_in, may_have_ended},
        head_check::HeadCheck,
        index::TxIndex,
        open::{Sender, weight},
        pending::PendingAccount,
        pending_reads::PendingReads,
        reach::{self, Source, is_out_of_reach},
    },
};
use parking_lot::Mutex;

pub(crate) use self::check::lasting_rejection;
use self::{
    afresh::Afresh,
    check::{
        Standing, backing_off, behind_own_backlog, has_no_coin, has_run, is_next_transfer, quota_of,
    },
    unfunded::Unfunded,
};

/// While the driver seals or rebuilds for longer than this, admission checks against the tip.
/// What it lets through wrongly is then refused by execution, with the same reason.
const PENDING_TIMEOUT: Duration = Duration::from_millis(5);
/// A send that the tip does not clear would take the slow path instead, and hold up its batch for far longer.
const SUSPECTS_PENDING_TIMEOUT: Duration = Duration::from_millis(100);
/// Looks at the history for sends whose nonce is spent. One worker's turn for each would cost more
/// than the looks, and keep whole batches waiting. Those that do not fit here do take such turns.
const SEARCHES: Shape = Shape { queue: 1_024, batch: 1_024, slots: 1 };
const EXPIRED_BACKLOG: &str = "the chain has yet to refuse the transactions that have expired";
const IN_REVIEW: &str = "Harrowgate is closed for review, and a transaction would only expire";
const MAY_BE_OLD: &str = "it may have been signed before a recovery that has lost its outcome; sign again \
    once its acceptBefore has passed";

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
        let (tip, log_ms) = (&view.tip().block, self.parts.sync.progress.read_ms());
        cases.iter().for_each(|case| txs.open.prefetch(&case.tx.record));
        let accounts = accounts_in(tip, cases.iter().map(|case| case.tx.record.sender));
        for (case, account) in cases.iter_mut().zip(accounts) {
            (case.tx.sealed_nonce, case.unread_from) = (account.nonce, unread_from);
            let record = &case.tx.record;
            let may_be_known = txs.open.read(record.hash, |_| ()).is_some()
                || may_have_ended(tip, record, account.nonce);
            case.verdict = match if may_be_known { status_of_copy(txs, record) } else { Ok(None) } {
                Ok(Some(status)) => status.into(),
                _ if case.verdict.is_rejection() => continue,
                Ok(None) => {
                    let pending = &PendingAccount { account, ..Default::default() };
                    let (head, open) = (&view.head().block, txs.open.sender(record.sender));
                    let has_rival = |open: &_| txs.open.latest_nonce(open) == Some(record.nonce);
                    Standing { head, tip, pending, open, log_ms }.screen(&case.tx, has_rival)
                }
                Err(_) => Verdict::Old,
            };
        }
        view.head_number()
    }

    /// What it returns counts the cases that pass against their senders' allowances.
    pub async fn take(
        &self,
        request: &Request,
        step: Step,
        cases: &mut [&mut Case],
        deadline: Instant,
    ) -> Vec<LetIn> {
        let counted = match step {
            Step::Admit { is_crowded } => self.admit(cases, is_crowded).await,
            Step::AdmitAfresh | Step::Confirm => {
                Box::pin(Afresh::new(self, request).decide(cases, deadline)).await
            }
        };
        let heartbeat = self.parts.sync.progress.heartbeat();
        if let Some(until_ms) = heartbeat.old_bytes_until_ms() {
            let may_be_old = |tx: &Tx| accept_before(&tx.envelope()?).filter(|ms| *ms < until_ms);
            let passing = among(cases, |it| *it == Verdict::Passes).into_iter();
            for case in passing.filter(|it| may_be_old(&it.tx.record).is_some()) {
                case.verdict = Verdict::Shed(Shed::NoRoom(MAY_BE_OLD.into()));
            }
        }
        let in_review = heartbeat.is_in_review.then_some(IN_REVIEW);
        let has_backlog = self.parts.load.has_expired_backlog();
        let Some(cause) = in_review.or(has_backlog.then_some(EXPIRED_BACKLOG)) else {
            return counted;
        };
        for case in among(cases, |it| *it == Verdict::Passes) {
            case.verdict = Verdict::Shed(Shed::NoRoom(cause.into()));
        }
        Vec::new()
    }

    async fn admit(&self, cases: &mut [&mut Case], is_crowded: bool) -> Vec<LetIn> {
        self.ask_pending_block(cases).await;
        if self.parts.load.has_expired_backlog() {
            for case in among(cases, |it| matches!(it, Verdict::Passes | Verdict::Suspect)) {
                if let Err(rejection) = self.wait_for_own_backlog(&case.tx) {
                    case.verdict = Verdict::Rejected(rejection);
                }
            }
        }
        if is_crowded {
            self.hold_back_early(cases);
        }
        let count = |case: &mut Case| {
            self.let_in(&case.tx, false).inspect_err(|_| case.verdict = Verdict::Suspect).ok()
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
        let has_suspect = unclear.iter().any(|case| case.verdict == Verdict::Suspect);
        let timeout = if has_suspect { SUSPECTS_PENDING_TIMEOUT } else { PENDING_TIMEOUT };
        let mut accounts =
            self.parts.pending.try_accounts(senders, timeout).await.into_iter().flatten();
        for Case { tx, verdict, .. } in unclear {
            let account = accounts.next();
            let passes = account.map_or(*verdict == Verdict::Doubtful, |account| {
                self.against(tx, &account).is_ok() && !has_no_coin(tx, &account)
            });
            *verdict = if passes { Verdict::Passes } else { Verdict::Suspect };
            // Then it cannot run in its place, so the rest of its batch need not wait for its rejection.
            if let Some(account) = account.filter(|it| has_run(tx.record.nonce, it)) {
                tx.sealed_nonce = account.account.nonce;
            }
        }
    }

    /// Under overload, a missing nonce has mostly been turned away. What is taken behind it would
    /// only be refused, at the cost of the room that payments need.
    fn hold_back_early(&self, cases: &mut [&mut Case]) {
        let mut open = among(cases, |it| matches!(it, Verdict::Passes | Verdict::Suspect));
        // A nonce that comes later among these is not missing.
        open.sort_by_key(|case| case.tx.record.nonce);
        let mut in_order = self.in_order.lock();
        for case in open {
            let Tx { sender, nonce, .. } = case.tx.record;
            let follows = in_order.get(&sender).is_some_and(|last| last + 1 == nonce);
            if follows || !self.leaves_a_gap(&case.tx) {
                in_order.insert(sender, nonce);
            } else {
                case.verdict = Verdict::Shed(Shed::Early);
            }
        }
    }

    /// Whether its sender has too few open transactions to fill every earlier nonce.
    fn leaves_a_gap(&self, tx: &Candidate) -> bool {
        let (Tx { sender, nonce, .. }, Parts { txs, blocks, .. }) = (&tx.record, &self.parts);
        // An entry is closed only after the head has passed it, so the head is read second.
        let open = || txs.open.sender(*sender).map_or(0, |it| u64::from(it.open));
        *nonce > tx.sealed_nonce
            && *nonce > open() + blocks.view().head().block.account(*sender).nonce
    }

    fn against(&self, tx: &Candidate, pending: &PendingAccount) -> Result<(), Rejection> {
        let (open, view) = (self.parts.txs.open.sender(tx.record.sender), self.parts.blocks.view());
        let (head, tip) = (&view.head().block, &view.tip().block);
        Standing { head, tip, pending, open, log_ms: self.parts.sync.progress.read_ms() }.judge(tx)
    }

    /// Behind an expired backlog, a sender's open transactions have mostly expired, and its later ones would fall with
    /// them. If those were shed, its wallet would go on signing higher nonces, and resend them all only to have them refused.
    fn wait_for_own_backlog(&self, tx: &Candidate) -> Result<(), Rejection> {
        let Parts { load, txs, blocks, .. } = &self.parts;
        let is_in_backlog = |it: Sender| it.latest >= blocks.view().head().block.manifest.end();
        let must_wait = load.has_expired_backlog()
            && txs.open.sender(tx.record.sender).is_some_and(is_in_backlog);
        if must_wait { Err(behind_own_backlog()) } else { Ok(()) }
    }

    /// Counts it against its sender's allowance. `is_fresh` if it has just passed [`Self::against`]
    /// with everything accepted so far.
    fn let_in(&self, tx: &Candidate, is_fresh: bool) -> Result<LetIn, Rejection> {
        let (sender, units) = (tx.record.sender, weight(&tx.record));
        let must_pay = is_fresh && is_next_transfer(tx);
        let applicant = Applicant { sender, units, sealed_nonce: tx.sealed_nonce, must_pay };
        let open = || self.parts.txs.open.sender(sender).map_or(0, |sender| sender.open);
        let quota = quota_of(tx, &self.params());
        self.parts.backoff.let_in(&applicant, quota, open).ok_or_else(backing_off)
    }

    /// Looks for copies in all that this node has read. If a block that it cannot read may have ended
    /// one, the send is in doubt.
    async fn find_copies(&self, request: &Request, cases: &mut [&mut Case]) {
        let searches = cases.iter().map(|case| self.find_copy(request, &case.tx.record));
        let found = join_all(Vec::from_iter(searches)).await;
        for (case, found) in cases.iter_mut().zip(found) {
            if let Some(found) = found.transpose() {
                case.verdict = found.map_or(Verdict::InDoubt, Verdict::from);
            }
        }
    }

    async fn find_copy(&self, request: &Request, tx: &Tx) -> Result<Option<Status>> {
        match status_of_copy(&self.parts.txs, tx) {
            found if is_out_of_reach(&found) => {
                Box::pin(self.search_history(request, tx.clone())).await
            }
            found => found,
        }
    }

    async fn search_history(&self, request: &Request, tx: Tx) -> Result<Option<Status>> {
        match self.searches.submit(tx.clone()).await {
            Ok(found) if !is_out_of_reach(&found) => found,
            _ => self.parts.txs.work(request, move |txs: &TxIndex| status_of_copy(txs, &tx)).await,
        }
    }
}

/// The status of an earlier copy of `tx`, whose sender has been recovered. A forged record is no copy.
fn status_of_copy(txs: &TxIndex, tx: &Tx) -> Result<Option<Status>> {
    let horizon = txs.blocks.horizon();
    let is_forged =
        |it: &First| matches!(it, First::Open(it) if !it.is_copy_of(tx.sender, &tx.raw));
    let first = txs.first_copy(tx)?.filter(|first| !is_forged(first));
    first.map(|first| Ok(txs.status_of(&first, &horizon)?.status)).transpose()
}
