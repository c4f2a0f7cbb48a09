//! The slow path, for every send that the tip does not clear and every copy that is still open.
//!
//! It leaves each case decided or in doubt. So a batch that goes on behind a rejection can count on it.

use std::time::{Duration, Instant};

use futures::future::join_all;
use kestrel_admission::Request;
use kestrel_chain::validate;
use kestrel_protocol::Position;
use kestrel_rpc_types::{
    case::{Candidate, Case, Verdict, among},
    error::{Error, Result},
    limits::{CATCH_UP_TIME, SEND_TIME},
    rejection::{Basis, Rejection},
};
use kestrel_view::{backoff::LetIn, read::open::weight};
use tokio::sync::OnceCell;

use super::{
    Judge,
    check::{has_no_coin, lasting_rejection},
};

/// A node that keeps up has read the settled log within this, and needs no search of it.
const SHORTEST_READING: Duration = Duration::from_millis(300);

/// How sure this node is that it has every block that was committed before the sends arrived.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Head {
    Unchecked,
    /// Enough for a read to be answered.
    Readable,
    /// Harrowgate has said so.
    Current,
}

impl Head {
    fn needed_for(verdict: &Verdict) -> Self {
        match verdict {
            Verdict::Rejected(rejection) => match rejection.reason.basis() {
                Basis::Bytes | Basis::Final | Basis::Rights => Self::Unchecked,
                Basis::Account => Self::Readable,
                Basis::Rule => Self::Current,
            },
            _ if verdict.has_open_copy() => Self::Readable,
            _ => Self::Unchecked,
        }
    }
}

/// One judging of some cases. It asks the log and Harrowgate only for what their verdicts rest on.
pub struct Afresh<'a> {
    judge: &'a Judge,
    request: &'a Request,
    log_end: OnceCell<Option<Position>>,
    head: OnceCell<Head>,
}

impl<'a> Afresh<'a> {
    pub fn new(judge: &'a Judge, request: &'a Request) -> Self {
        Self { judge, request, log_end: OnceCell::new(), head: OnceCell::new() }
    }

    pub async fn decide(&self, cases: &mut [&mut Case], deadline: Instant) -> Vec<LetIn> {
        cases.iter_mut().for_each(|case| case.is_confirmed = false);
        // A node that cannot read the log still knows the outcomes in its history.
        self.judge.find_copies(self.request, &mut among(cases, |it| *it == Verdict::Old)).await;
        let mut counted = self.judge_all(&mut among(cases, Verdict::is_unjudged)).await;

        // The check of the head may bring blocks, so what needs it is judged again.
        let needs_head = |it: &Verdict| it.is_rejection() && Head::needed_for(it) > Head::Unchecked;
        let mut again = among(cases, needs_head);
        self.doubt_unless_head_suffices(&mut again).await;
        counted.extend(self.judge_all(&mut among(&mut again, Verdict::is_rejection)).await);
        self.doubt_unless_head_suffices(&mut again).await;

        self.rule_out_copies(&mut among(cases, Verdict::is_rejection), deadline).await;
        self.follow_up_copies(&mut among(cases, Verdict::has_open_copy)).await;
        counted
    }

    /// Where the log ended after the sends arrived, once this node has read so far.
    async fn log_end(&self) -> Option<Position> {
        *self
            .log_end
            .get_or_init(async || self.judge.barrier.read_log(self.request).await.ok())
            .await
    }

    async fn doubt_unless_head_suffices(&self, cases: &mut [&mut Case]) {
        let needed = cases.iter().map(|case| Head::needed_for(&case.verdict)).max();
        let Some(needed) = needed.filter(|it| *it > Head::Unchecked) else { return };
        let head = *self.head.get_or_init(|| self.check_head(needed)).await;
        for case in among(cases, |it| Head::needed_for(it) > head) {
            case.verdict = Verdict::InDoubt;
        }
    }

    async fn check_head(&self, needed: Head) -> Head {
        let head_check = &self.judge.head_check;
        let mut checked = head_check.before_read(self.request).await;
        // One check can fail in an election.
        if !matches!(checked, Ok(true)) && needed == Head::Current {
            checked = head_check.before_read(self.request).await;
        }
        match checked {
            Ok(true) => Head::Current,
            Ok(false) if head_check.reach_all_shown().await.is_ok() => Head::Readable,
            _ => Head::Unchecked,
        }
    }

    async fn judge_all(&self, cases: &mut [&mut Case]) -> Vec<LetIn> {
        let params = self.judge.params();
        for case in cases.iter_mut() {
            let flaw = validate(&params, &case.tx.record.raw).err().map(Rejection::from);
            case.verdict = flaw
                .map_or(Verdict::Suspect, |it| Verdict::Rejected(self.lasting_or(it, &case.tx)));
        }
        let mut valid = among(cases, Verdict::is_unjudged);
        if valid.is_empty() {
            return Vec::new();
        }
        let Some(end) = self.log_end().await else {
            valid.into_iter().for_each(|case| case.verdict = Verdict::InDoubt);
            return Vec::new();
        };
        self.judge.find_copies(self.request, &mut valid).await;
        let judging = among(&mut valid, Verdict::is_unjudged).into_iter().map(async |case| {
            let counted;
            (case.verdict, counted) = match self.judge_at(&case.tx, end).await {
                Ok(counted) => (Verdict::Passes, Some(counted)),
                Err(Error::Rejected(rejection)) => (Verdict::Rejected(rejection), None),
                Err(_) => (Verdict::InDoubt, None),
            };
            case.unread_from = end;
            counted
        });
        join_all(Vec::from_iter(judging))
            .await
            .into_iter()
            .flatten()
            .filter(LetIn::is_counted)
            .collect()
    }

    /// A client can give a payment up only on a rejection that lasts, so that comes before any other.
    fn lasting_or(&self, flaw: Rejection, tx: &Candidate) -> Rejection {
        if flaw.reason.basis() != Basis::Rule {
            return flaw;
        }
        let parts = &self.judge.parts;
        let (view, log_ms) = (parts.blocks.view(), parts.sync.progress.read_ms());
        lasting_rejection(&view.head().block, log_ms, &tx.record).unwrap_or(flaw)
    }

    async fn judge_at(&self, tx: &Candidate, end: Position) -> Result<LetIn> {
        let Judge { pending_reads, unfunded, .. } = self.judge;
        let account = pending_reads.account(tx.record.sender, end).await?;
        self.judge.against(tx, &account)?;
        self.judge.wait_for_own_backlog(tx)?;
        let counted = self.judge.let_in(tx, true)?;
        match has_no_coin(tx, &account) && !unfunded.take(weight(&tx.record), Instant::now()) {
            true => Err(Error::InDoubt(tx.record.hash)),
            false => Ok(counted),
        }
    }

    /// Confirms each rejection if the log has no copy and will take none. A copy may be the very
    /// thing that took its nonce, and may have passed limits that have changed since.
    async fn rule_out_copies(&self, denied: &mut [&mut Case], deadline: Instant) {
        if denied.is_empty() {
            return;
        }
        let Judge { barrier, parts, log, .. } = self.judge;
        let mut found = vec![None; denied.len()];
        if let Ok(end) = barrier.settled_end().await {
            let time_left = deadline.saturating_duration_since(Instant::now());
            let patience =
                time_left.saturating_sub(SEND_TIME - CATCH_UP_TIME).max(SHORTEST_READING);
            parts.sync.progress.read_to(end, patience).await;
            let unread = parts.sync.progress.read()..end;
            let searches = denied.iter().map(|case| log.has(case.tx.to_signed(), unread.clone()));
            found = join_all(Vec::from_iter(searches)).await;
        }
        self.judge.find_copies(self.request, denied).await;
        for (case, found) in denied.iter_mut().zip(found).filter(|it| it.0.verdict.is_rejection()) {
            match found {
                Some(false) => case.is_confirmed = true,
                _ => case.verdict = Verdict::InDoubt,
            }
        }
    }

    /// Confirms the status of each open copy, once no block that this node lacks can have ended it.
    async fn follow_up_copies(&self, cases: &mut [&mut Case]) {
        self.doubt_unless_head_suffices(cases).await;
        let mut open = among(cases, Verdict::has_open_copy);
        let is_unread =
            |it: &&mut Case| self.judge.parts.txs.open.read(it.tx.record.hash, |_| ()).is_none();
        let is_current = self.head.get() == Some(&Head::Current);
        if !is_current && open.iter().any(is_unread) && self.log_end().await.is_none() {
            return open.into_iter().for_each(|case| case.verdict = Verdict::InDoubt);
        }
        self.judge.find_copies(self.request, &mut open).await;
        open.into_iter().for_each(|case| case.is_confirmed = true);
    }
}
