//! Ends a send that its group could not simply accept.
//!
//! Any error but those with the code for "in doubt" promises that the transaction is not accepted.
//! The bytes may be a resend of what another node took, so before this node turns them away for any
//! reason that depends on state or load, it reads the log to its end and looks for them.

use std::{
    ops::ControlFlow::{self, Break, Continue},
    sync::Arc,
    time::Instant,
};

use alloy_primitives::{Bytes, keccak256};
use kestrel_admission::Permit;
use kestrel_net::batcher::Full;
use kestrel_protocol::TxHash;

use super::{
    Admission, CROWDED, Reached,
    append::{self, Answer},
    backoff::LetIn,
    check::{Checked, Verdict},
    known::Known,
};
use crate::{
    error::{Error, Result},
    read::open::weight,
};

const LOG_IS_FULL: &str = "the log's backlog is at its limit";

/// One send on its way.
#[derive(Clone, Copy)]
struct Sending {
    hash: TxHash,
    arrived_at: Instant,
}

impl Admission {
    /// Recovers the senders of those that cannot go on. A sender's nonce shows that a transaction is
    /// new for far less than a search of the whole history would cost. Nearly all are answered from
    /// that one check, so that turning sends away costs an overloaded node less than taking them.
    pub(super) async fn identify_closed(
        &self,
        raws: &[Bytes],
        reached: &mut [Reached],
        arrived_at: Instant,
        has_read: impl Future<Output = bool>,
    ) {
        let closed = raws.iter().zip(reached).filter_map(|(raw, reached)| match *reached {
            Reached::Closed(why) => Some((raw.clone(), (reached, why))),
            Reached::Log(_, Answer::Busy) => Some((raw.clone(), (reached, LOG_IS_FULL))),
            _ => None,
        });
        let (raws, places): (Vec<_>, Vec<_>) = closed.unzip();
        if raws.is_empty() {
            return;
        }
        let (has_read, head_number) = (has_read.await, self.shared.head_number());
        let checks = self.checker.identify(raws, arrived_at).await;
        let mut checks = checks.unwrap_or_default().into_iter();
        // A commit may have closed a copy after the check had looked at the state.
        let is_sure = has_read && self.shared.head_number() == head_number;
        for (place, why) in places {
            *place = match checks.next() {
                Some(Ok(checked)) => match &checked.verdict {
                    Verdict::Known(known) => Reached::Answer(known.answer(arrived_at).into()),
                    Verdict::Clear | Verdict::Doubtful | Verdict::Suspect if is_sure => {
                        Reached::Answer(Err(Error::Busy(why)).into())
                    }
                    _ => Reached::Shed(checked.into(), why),
                },
                Some(Err(rejection)) => Reached::Answer(Err(rejection).into()),
                None => Reached::Closed(why),
            };
        }
    }

    pub(super) async fn conclude(
        &self,
        raw: &Bytes,
        reached: Reached,
        permit: Option<Arc<Permit>>,
        arrived_at: Instant,
        has_read: impl Future<Output = bool>,
    ) -> Result<TxHash> {
        let send = Sending { hash: keccak256(raw), arrived_at };
        let (checked, why) = match reached {
            Reached::Answer(answer) => return *answer,
            Reached::Log(_, appended) => return send.answer(appended).await,
            Reached::Closed(_) => return Err(Error::InDoubt(send.hash)),
            Reached::Shed(checked, why) => (checked, why),
            Reached::Suspect(checked) => {
                let let_in = match Box::pin(self.check_afresh(&checked)).await? {
                    Continue(counted) => counted,
                    Break(known) => return known.answer(send.arrived_at),
                };
                let (tx, arrived_at) = (Checked::clone(&checked).into_signed(), send.arrived_at);
                let request = append::Request { tx, arrived_at, let_in };
                let appended = self.appends.submit_holding(vec![request], permit).await;
                match appended.map(|mut it| it.remove(0)) {
                    Ok(Answer::Busy) => (checked, LOG_IS_FULL),
                    Ok(appended) => return send.answer(appended).await,
                    Err(Full) => (checked, CROWDED),
                }
            }
        };
        Box::pin(self.turn_away(send, &checked, why, has_read)).await
    }

    /// Checks a transaction against everything accepted so far. It continues if it may be appended.
    async fn check_afresh(&self, checked: &Checked) -> Result<ControlFlow<Known, LetIn>> {
        let in_doubt = |_| Error::InDoubt(checked.hash());
        // A node that cannot read the log still knows the outcomes in its history.
        if checked.verdict == Verdict::Old
            && let Some(known) = checked.known(&self.shared).await?
        {
            return Ok(Break(known));
        }
        let end = self.locator.read_log().await.map_err(in_doubt)?;
        if let Some(known) = checked.known(&self.shared).await? {
            return Ok(Break(known));
        }
        let account = self.locator.pending_account(checked.record.sender, end).await;
        let account = account.map_err(in_doubt)?;
        let passed = checked.against(&self.shared, &account);
        let rejection = match passed.and_then(|()| checked.let_in(&self.shared, true)) {
            Ok(_)
                if checked.has_no_coin(&account)
                    && !self.unfunded.take(weight(&checked.record), Instant::now()) =>
            {
                Error::InDoubt(checked.hash())
            }
            Ok(counted) => return Ok(Continue(counted)),
            Err(rejection) => rejection,
        };
        // A copy may have come in by another rpc node meanwhile, and be what took the nonce.
        checked.known(&self.shared).await?.map(Break).ok_or(rejection)
    }

    /// Says `busy`, once it is sure that the log does not have the transaction.
    async fn turn_away(
        &self,
        send: Sending,
        checked: &Checked,
        why: &'static str,
        has_read: impl Future<Output = bool>,
    ) -> Result<TxHash> {
        if let Some(known) = checked.known(&self.shared).await? {
            return known.answer(send.arrived_at);
        } else if !has_read.await {
            return Err(Error::InDoubt(send.hash));
        }
        checked.known(&self.shared).await?.ok_or(Error::Busy(why))?.answer(send.arrived_at)
    }
}

impl Sending {
    async fn answer(self, appended: Answer) -> Result<TxHash> {
        match appended {
            Answer::Accepted => Ok(self.hash),
            Answer::Repeat(first) => Known::in_log(self.hash, first).answer(self.arrived_at),
            // It may be a resend, which only `turn_away` can rule out.
            Answer::Busy => Err(Error::InDoubt(self.hash)),
            Answer::InDoubt(until) => {
                // After this the log takes no copy, so any node's answer to a resend will be true.
                Box::pin(tokio::time::sleep_until(until.into())).await;
                Err(Error::InDoubt(self.hash))
            }
        }
    }
}
