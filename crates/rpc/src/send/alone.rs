//! Ends a send that its group could not simply accept.
//!
//! Any error but those with the code for "in doubt" promises that the transaction is not accepted.
//! The bytes may be a resend of what another node took, so before this node turns them away for any
//! reason that depends on state or load, it reads the log to its end and looks for them. A copy that
//! was in doubt may be in an entry that has yet to commit, so that must be the *settled* end.

use std::{sync::Arc, time::Instant};

use alloy_primitives::{Bytes, keccak256};
use kestrel_admission::Permit;
use kestrel_net::batcher::Full;
use kestrel_protocol::TxHash;

use super::{
    Admission, CROWDED, Reached,
    append::{self, Answer},
    backoff::LetIn,
    check::{Checked, NONCE_PENDING, Verdict},
    known::Known,
};
use crate::{
    error::{Error, Result},
    limits::SEND_TIME,
    read::{index::TxIndex, open::weight, reach::Source},
};

const EARLY: &str = "the chain is overloaded, and this sender's earlier nonces must come first";
const LOG_IS_FULL: &str = "the log's backlog is at its limit";

/// When a send came, and this node's head before it was checked.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub at: Instant,
    pub head_number: u64,
}

/// How a send stands against everything accepted so far.
enum Afresh {
    Known(Known),
    Passes(LetIn),
    Fails(Error),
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
        let has_read = has_read.await;
        let checks = self.checker.identify(raws, arrived_at + SEND_TIME).await.unwrap_or_default();
        let is_good = |it: &Checked| matches!(it.verdict, Verdict::Clear | Verdict::Doubtful);
        let mut answered = checks.iter().zip(&places);
        if answered.any(|(check, (_, why))| *why == CROWDED && check.as_ref().is_ok_and(is_good)) {
            self.crowded.note(Instant::now());
        }
        let mut checks = checks.into_iter();
        for (place, why) in places {
            *place = match checks.next() {
                Some(Ok(checked)) => match &checked.verdict {
                    Verdict::Known(known) => Reached::Known(known.clone()),
                    Verdict::Clear | Verdict::Doubtful | Verdict::Suspect if has_read => {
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
        arrival: Arrival,
        has_read: impl Future<Output = bool> + Clone,
    ) -> Result<TxHash> {
        let hash = keccak256(raw);
        let (checked, rejection) = match reached {
            Reached::Answer(answer) => return *answer,
            Reached::Known(known) => return self.answer_resend(*known, arrival).await,
            Reached::Log(_, appended) => return self.answer(hash, appended, arrival).await,
            Reached::Closed(_) => return Err(Error::InDoubt(hash)),
            Reached::Shed(checked, why) => (checked, Error::Busy(why)),
            // The missing nonce may have been accepted a moment ago.
            Reached::Early(checked)
                if !has_read.clone().await || checked.leaves_a_gap(&self.parts) =>
            {
                (checked, Error::Busy(EARLY))
            }
            Reached::Early(checked) | Reached::Suspect(checked) => {
                match Box::pin(self.check_afresh(&checked)).await? {
                    Afresh::Known(known) => return self.answer_resend(known, arrival).await,
                    Afresh::Fails(rejection) => (checked, rejection),
                    Afresh::Passes(let_in) => {
                        let (tx, arrived_at) = (Checked::clone(&checked).into_signed(), arrival.at);
                        let request = append::Request { tx, arrived_at, let_in, unread_from: None };
                        let appended = self.appends.submit_holding(vec![request], permit).await;
                        match appended.map(|mut it| it.remove(0)) {
                            Ok(Answer::Busy) => (checked, Error::Busy(LOG_IS_FULL)),
                            Ok(appended) => return self.answer(hash, appended, arrival).await,
                            Err(Full) => (checked, Error::Busy(CROWDED)),
                        }
                    }
                }
            }
        };
        Box::pin(self.turn_away(arrival, &checked, rejection, has_read)).await
    }

    async fn check_afresh(&self, checked: &Checked) -> Result<Afresh> {
        let in_doubt = |_| Error::InDoubt(checked.hash());
        // A node that cannot read the log still knows the outcomes in its history.
        if checked.verdict == Verdict::Old
            && let Some(known) = self.checker.known(checked).await?
        {
            return Ok(Afresh::Known(known));
        }
        let end = self.barrier.read_log().await.map_err(in_doubt)?;
        if let Some(known) = self.checker.known(checked).await? {
            return Ok(Afresh::Known(known));
        }
        let judge = async || {
            let account = self.pending_reads.account(checked.record.sender, end).await?;
            Ok((account, checked.against(&self.parts, &account)))
        };
        let (mut account, mut passed) = judge().await.map_err(in_doubt)?;
        // A commit that this node lacks may have made that nonce final.
        if matches!(passed, Err(Error::Rejected { reason: NONCE_PENDING, .. })) {
            self.head_check.before_read().await.map_err(in_doubt)?;
            (account, passed) = judge().await.map_err(in_doubt)?;
        }
        Ok(match passed.and_then(|()| checked.let_in(&self.parts, true)) {
            Ok(_)
                if checked.has_no_coin(&account)
                    && !self.unfunded.take(weight(&checked.record), Instant::now()) =>
            {
                let known = self.checker.known(checked).await?;
                Afresh::Known(known.ok_or(Error::InDoubt(checked.hash()))?)
            }
            Ok(counted) => Afresh::Passes(counted),
            Err(rejection) => Afresh::Fails(rejection),
        })
    }

    /// Gives the rejection, once it is sure that the log does not have the transaction and will take
    /// no copy that was in doubt. A copy may be the very thing that took its nonce or its quota.
    async fn turn_away(
        &self,
        arrival: Arrival,
        checked: &Checked,
        rejection: Error,
        has_read: impl Future<Output = bool>,
    ) -> Result<TxHash> {
        if let Some(known) = self.checker.known(checked).await? {
            return self.answer_resend(known, arrival).await;
        } else if !has_read.await && !self.unread.lacks(checked.clone().into_signed()).await {
            return Err(Error::InDoubt(checked.hash()));
        }
        let known = self.checker.known(checked).await?.ok_or(rejection)?;
        self.answer_resend(known, arrival).await
    }

    /// Answers for an open transaction only once no block that this node lacks can have ended it.
    async fn answer_resend(&self, known: Known, arrival: Arrival) -> Result<TxHash> {
        let Some(hash) = known.open_hash() else { return known.answer(arrival.at) };
        let in_doubt = |_| Error::InDoubt(hash);
        let is_current = Box::pin(self.head_check.before_read()).await.map_err(in_doubt)?;
        if !is_current && !known.is_read {
            Box::pin(self.barrier.read_log()).await.map_err(in_doubt)?;
        } else if self.parts.blocks.head_number() == arrival.head_number {
            return known.answer(arrival.at);
        }
        let updated = self.parts.txs.read(move |txs: &TxIndex| known.updated(txs)).await;
        updated.map_err(in_doubt)?.answer(arrival.at)
    }

    async fn answer(&self, hash: TxHash, appended: Answer, arrival: Arrival) -> Result<TxHash> {
        match appended {
            Answer::Accepted => Ok(hash),
            Answer::Repeat(first) => {
                self.answer_resend(Known::in_log(hash, Some(first)), arrival).await
            }
            Answer::Unsearched => self.answer_resend(Known::in_log(hash, None), arrival).await,
            // It may be a resend, which only `turn_away` can rule out.
            Answer::Busy => Err(Error::InDoubt(hash)),
            Answer::InDoubt(until) => {
                // After this the log takes no copy, so any node's answer to a resend will be true.
                Box::pin(tokio::time::sleep_until(until.into())).await;
                Err(Error::InDoubt(hash))
            }
        }
    }
}
