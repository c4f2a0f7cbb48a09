//! Puts each refusal in a class. A refusal is explained only by evidence in the history.

use std::{collections::HashMap, time::Duration};

use kestrel_protocol::Reason;
use serde::Serialize;

use crate::{
    history::{
        AdmissionRefusal, AllocationId, Block, Fate, History, Payment, Time, Tx, TxId, WalletId,
    },
    workload::{BadLeg, EditKind, SHUFFLE_SPREAD},
};

/// How far Harrowgate's clock may run ahead of the generator's.
pub const CLOCK_SKEW: Duration = Duration::from_secs(1);
/// How long a chain with the default parameters keeps an early nonce queued.
pub const QUEUED_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::VariantArray)]
#[serde(rename_all = "camelCase")]
pub enum Class {
    Bad,
    Overtaken,
    Behind,
    Expired,
    Unexplained,
}

pub struct Refusal {
    pub tx: TxId,
    pub class: Class,
    pub reason: &'static str,
    /// When it was final, or turned away.
    pub at: Time,
}

/// A nonce that a refusal left unused.
struct Gap {
    nonce: u64,
    refusals: u32,
    /// When the transaction that finally used it was accepted.
    filled: Option<Time>,
    /// When this gap and all the wallet's lower ones were filled.
    all_filled: Time,
}

/// A nonce that a finalized transaction used.
struct Used {
    nonce: u64,
    /// An index into the history's blocks.
    block: u32,
    /// If its send was in doubt, or was shed and sent again, the latest time at which the log can have taken it.
    in_doubt_until: Option<Time>,
}

struct Evidence<'a> {
    history: &'a History,
    /// Harmful edits that Harrowgate took: kind, scheduled time, and time of completion.
    harm: HashMap<AllocationId, Vec<(EditKind, Time, Time)>>,
    /// In nonce order.
    gaps: HashMap<WalletId, Vec<Gap>>,
    /// Every finalized transaction of the wallets that were told of a missing nonce, in nonce order.
    used: HashMap<WalletId, Vec<Used>>,
}

pub fn classify(history: &History, fates: &[Fate], completions: &[Option<Time>]) -> Vec<Refusal> {
    let mut harm = HashMap::<_, Vec<_>>::new();
    for (edit, done) in history.edits.iter().zip(completions) {
        if edit.kind.is_harmful() && edit.was_taken() {
            let entry = (edit.kind, edit.scheduled, done.unwrap_or(Time::MAX));
            harm.entry(edit.allocation).or_default().push(entry);
        }
    }
    let evidence =
        Evidence { history, harm, gaps: gaps(history, fates), used: used(history, fates) };
    let refusal = |((id, tx), fate): ((TxId, &Tx), &Fate)| {
        let (class, reason, at) = match *fate {
            _ if history.burst_of(tx).is_some() => return None,
            Fate::Refused { block, reason } => {
                let at = history.blocks[block as usize].seen;
                let class = reason.map_or(Class::Unexplained, |why| evidence.class(tx, why, block));
                (class, reason.map_or("unknown", Reason::code), at)
            }
            Fate::NotAccepted(why) => {
                let explained = match why {
                    AdmissionRefusal::NonceTooLow => evidence.shares_nonce(tx),
                    AdmissionRefusal::PriceFloor => evidence.may_have_a_floor(tx),
                    _ => false,
                };
                (
                    if explained { Class::Behind } else { Class::Unexplained },
                    why.into(),
                    tx.answer?.0,
                )
            }
            Fate::Finalized { .. } | Fate::Open => return None,
        };
        Some(Refusal { tx: id, class, reason, at })
    };
    (0..).zip(&history.txs).zip(fates).filter_map(refusal).collect()
}

fn gaps(history: &History, fates: &[Fate]) -> HashMap<WalletId, Vec<Gap>> {
    let txs = || history.txs.iter().zip(fates);
    // A provisional refusal makes a wallet go back too, even if it does not stand.
    let given_up = txs().filter(|(tx, fate)| {
        matches!(fate, Fate::Refused { .. } | Fate::NotAccepted(_)) || tx.refusing.is_some()
    });
    let mut nonces: Vec<_> = given_up.map(|(tx, _)| (tx.sender, tx.nonce)).collect();
    nonces.sort_unstable();
    let mut gaps = HashMap::<WalletId, Vec<Gap>>::new();
    for same in nonces.chunk_by(PartialEq::eq) {
        let ((wallet, nonce), refusals) = (same[0], same.len() as u32);
        gaps.entry(wallet).or_default().push(Gap {
            nonce,
            refusals,
            filled: None,
            all_filled: Time::MAX,
        });
    }
    for (tx, _) in txs().filter(|(_, fate)| matches!(fate, Fate::Finalized { .. })) {
        if let Some(gaps) = gaps.get_mut(&tx.sender)
            && let Ok(index) = gaps.binary_search_by_key(&tx.nonce, |gap| gap.nonce)
        {
            gaps[index].filled = Some(tx.accepted_at().unwrap_or(Time::MAX));
        }
    }
    for gaps in gaps.values_mut() {
        let mut latest = Time::MIN;
        for gap in gaps {
            latest = latest.max(gap.filled.unwrap_or(Time::MAX));
            gap.all_filled = latest;
        }
    }
    gaps
}

fn used(history: &History, fates: &[Fate]) -> HashMap<WalletId, Vec<Used>> {
    let txs = || history.txs.iter().zip(fates);
    let told = txs()
        .filter(|(_, fate)| matches!(fate, Fate::Refused { reason: Some(Reason::NonceGap), .. }));
    let mut used: HashMap<_, _> = told.map(|(tx, _)| (tx.sender, Vec::new())).collect();
    for (id, (tx, fate)) in (0..).zip(txs()) {
        if let Fate::Finalized { block, .. } = *fate
            && let Some(used) = used.get_mut(&tx.sender)
        {
            let closed = closed_by(&history.blocks[block as usize]);
            let accepted_by = tx.accepted_at().map_or(closed, |at| at.min(closed));
            let was_repeated = tx.in_doubt || history.resent_after_shed.contains_key(&id);
            let in_doubt_until = was_repeated.then_some(accepted_by);
            used.push(Used { nonce: tx.nonce, block, in_doubt_until });
        }
    }
    used.values_mut().for_each(|used| used.sort_unstable_by_key(|used| used.nonce));
    used
}

/// A time by which the log had every record of this block.
pub fn closed_by(block: &Block) -> Time {
    block.times.cut.map_or(block.seen, Time::from_ms)
}

impl Evidence<'_> {
    fn class(&self, tx: &Tx, reason: Reason, block: u32) -> Class {
        let at = self.history.blocks[block as usize].seen;
        let (class, explained) = match (reason, tx.payment) {
            (Reason::EarlierTransactionRefused, _) => (Class::Behind, self.was_behind_a_gap(tx)),
            (Reason::NonceGap, _) => {
                let has_cause = self.was_behind_a_gap(tx) || self.was_behind_a_doubt(tx, block);
                (Class::Behind, has_cause && !self.was_next_before(tx, block))
            }
            (Reason::Expired, _) => (Class::Expired, self.history.setting.time_limit.is_some()),
            (Reason::PriceFloor, _) => (Class::Behind, self.may_have_a_floor(tx)),
            (Reason::NonceUsed, _) => (Class::Behind, self.shares_nonce(tx)),
            (_, Payment::Leg { bad: Some(why), .. }) => (Class::Bad, reason == reason_for(why)),
            (_, Payment::Leg { allocation, bad: None, .. }) => {
                (Class::Overtaken, self.was_overtaken(allocation, reason, tx.scheduled, at))
            }
            _ => (Class::Unexplained, false),
        };
        if explained { class } else { Class::Unexplained }
    }

    fn gaps_of(&self, tx: &Tx) -> &[Gap] {
        self.gaps.get(&tx.sender).map_or(&[], Vec::as_slice)
    }

    /// Whether a lower nonce was refused, and not yet made good when this one was signed.
    fn was_behind_a_gap(&self, tx: &Tx) -> bool {
        let gaps = self.gaps_of(tx);
        let lower = &gaps[..gaps.partition_point(|gap| gap.nonce < tx.nonce)];
        lower.last().is_some_and(|gap| gap.all_filled >= tx.sent.unwrap_or(tx.scheduled))
    }

    /// The wallet's lower nonces that were used, the highest first.
    fn used_below(&self, tx: &Tx) -> impl Iterator<Item = &Used> {
        let used = self.used.get(&tx.sender).map_or(&[][..], Vec::as_slice);
        used[..used.partition_point(|used| used.nonce < tx.nonce)].iter().rev()
    }

    /// Whether earlier blocks had used every lower nonce, so that none was missing in this one.
    fn was_next_before(&self, tx: &Tx, block: u32) -> bool {
        self.used_below(tx).next().is_some_and(|it| it.nonce + 1 == tx.nonce && it.block < block)
    }

    /// Whether this one's time in the queue can have run out in this block, while a lower nonce that
    /// no earlier block has was still in doubt.
    fn was_behind_a_doubt(&self, tx: &Tx, block: u32) -> bool {
        let expired = tx.sent.unwrap_or(tx.scheduled) + QUEUED_FOR;
        let reaches_expiry = |time: Time| time + CLOCK_SKEW >= expired;
        let mut missing = self.used_below(tx).take_while(|used| used.block >= block);
        reaches_expiry(closed_by(&self.history.blocks[block as usize]))
            && missing.any(|used| used.in_doubt_until.is_some_and(reaches_expiry))
    }

    /// A wallet signs a nonce twice only after a refusal.
    fn shares_nonce(&self, tx: &Tx) -> bool {
        let gaps = self.gaps_of(tx);
        let own = gaps.binary_search_by_key(&tx.nonce, |gap| gap.nonce).map(|index| &gaps[index]);
        own.is_ok_and(|gap| gap.refusals > 1 || gap.filled.is_some())
    }

    /// A floor covers a nonce only if another transaction was refused at that nonce or a higher one.
    fn may_have_a_floor(&self, tx: &Tx) -> bool {
        let gaps = self.gaps_of(tx).iter().filter(|gap| gap.nonce >= tx.nonce);
        gaps.map(|gap| gap.refusals).sum::<u32>() > 1
    }

    /// Whether something that gives this reason happened while the leg was in flight.
    fn was_overtaken(
        &self,
        allocation: AllocationId,
        reason: Reason,
        sent: Time,
        at: Time,
    ) -> bool {
        let cause = match reason {
            Reason::AllocationRevoked => EditKind::Revoke,
            Reason::AllocationInsufficient => EditKind::Reduce,
            Reason::AllocationNotAccepted => EditKind::WithdrawAcceptance,
            Reason::AllocationExpired => {
                let expires = self.history.allocations[allocation as usize].expires;
                return expires.is_some_and(|expires| expires <= at + CLOCK_SKEW);
            }
            _ => return false,
        };
        let mut edits = self.harm.get(&allocation).into_iter().flatten();
        // A leg in a shuffled batch picked its allocation a little before it was sent.
        edits.any(|&(kind, began, done)| {
            kind == cause && began <= at && done + SHUFFLE_SPREAD >= sent
        })
    }
}

fn reason_for(why: BadLeg) -> Reason {
    match why {
        BadLeg::Missing => Reason::AllocationMissing,
        BadLeg::Revoked => Reason::AllocationRevoked,
        BadLeg::Unaccepted => Reason::AllocationNotAccepted,
        BadLeg::Expired => Reason::AllocationExpired,
        BadLeg::Overdrawn => Reason::AllocationInsufficient,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        check::tests::{BAD_LEG, BEHIND, BUSY, SECOND_LEG, TOKEN, at, honest},
        history::{Answer, Inclusion},
        report::edits::completions,
    };

    fn class_of(tx: TxId, change: impl FnOnce(&mut History)) -> Class {
        let mut history = honest();
        change(&mut history);
        let refusals = classify(&history, &history.fates(), &completions(&history));
        refusals.iter().find(|refusal| refusal.tx == tx).unwrap().class
    }

    fn refuse_second_leg(history: &mut History, reason: Reason) {
        history.blocks[0].included.pop();
        history.blocks[1].refused.push((SECOND_LEG, Some(reason)));
    }

    #[test]
    fn overload_and_a_wrong_reason_are_unexplained() {
        assert_eq!(class_of(BUSY, |_| ()), Class::Unexplained);
        assert_eq!(class_of(BAD_LEG, |_| ()), Class::Bad);
        let misnamed = |h: &mut History| h.blocks[1].refused[0].1 = Some(Reason::BankFrozen);
        assert_eq!(class_of(BAD_LEG, misnamed), Class::Unexplained);
    }

    #[test]
    fn a_leg_is_overtaken_only_by_the_right_edit_in_its_own_time() {
        let revoked = |h: &mut History| refuse_second_leg(h, Reason::AllocationRevoked);
        assert_eq!(class_of(SECOND_LEG, revoked), Class::Overtaken);
        let short = |h: &mut History| refuse_second_leg(h, Reason::AllocationInsufficient);
        assert_eq!(class_of(SECOND_LEG, short), Class::Unexplained);
        let revoked_later = |h: &mut History| {
            revoked(h);
            h.edits[2].scheduled = at(3000);
        };
        assert_eq!(class_of(SECOND_LEG, revoked_later), Class::Unexplained);
    }

    /// The class of a `nonce_gap` in the second block, which then includes the nonce below it. That
    /// one was in doubt for 40 s.
    fn behind_a_doubt(change: impl FnOnce(&mut History)) -> Class {
        class_of(SECOND_LEG, |h| {
            refuse_second_leg(h, Reason::NonceGap);
            let lower = h.blocks[0].included.remove(TOKEN as usize);
            h.blocks[1].included.push(lower);
            h.blocks.iter_mut().for_each(|block| block.seen = at(60_000));
            let lower = &mut h.txs[TOKEN as usize];
            (lower.in_doubt, lower.answer) = (true, Some((at(40_000), Answer::Accepted)));
            change(h);
        })
    }

    #[test]
    fn a_nonce_gap_is_explained_by_a_lower_nonce_that_stayed_in_doubt_for_the_queues_time() {
        let in_doubt_until = |ms| {
            behind_a_doubt(|h| h.txs[TOKEN as usize].answer = Some((at(ms), Answer::Accepted)))
        };
        assert_eq!([20_000, 40_000].map(in_doubt_until), [Class::Unexplained, Class::Behind]);
    }

    #[test]
    fn a_long_doubt_does_not_excuse_a_nonce_gap_that_the_blocks_contradict() {
        // The lower nonce was final before the refusal's block began.
        let final_before = |h: &mut History| {
            let lower = h.blocks[1].included.remove(0);
            h.blocks[0].included.push(lower);
        };
        assert_eq!(behind_a_doubt(final_before), Class::Unexplained);
        // The log had the lower nonce in time, and only its answer was late.
        let cut_early = |h: &mut History| h.blocks[1].times.cut = Some(20_000);
        assert_eq!(behind_a_doubt(cut_early), Class::Unexplained);
        // The refusal came before the time in the queue was over.
        let refused_early = |h: &mut History| {
            h.blocks[0].refused.push((SECOND_LEG, Some(Reason::NonceGap)));
            h.blocks[0].times.cut = Some(20_000);
        };
        assert_eq!(behind_a_doubt(refused_early), Class::Unexplained);
    }

    #[test]
    fn a_refused_nonce_does_not_excuse_a_nonce_gap_once_an_earlier_block_has_used_it() {
        let filled_in = |block: usize| {
            class_of(BEHIND, |h| {
                h.blocks[1].refused[1].1 = Some(Reason::NonceGap);
                let answer = Some((at(500), Answer::Accepted));
                let tx = Some(h.txs.len() as TxId);
                h.txs.push(Tx { answer, ..h.tx(BAD_LEG).clone() });
                h.blocks[block].included.push(Inclusion { tx, gas_used: 21_000, reverted: false });
            })
        };
        assert_eq!([0, 1].map(filled_in), [Class::Unexplained, Class::Behind]);
    }

    #[test]
    fn being_behind_needs_a_lower_nonce_that_was_refused() {
        assert_eq!(class_of(BEHIND, |_| ()), Class::Behind);
        assert_eq!(class_of(BEHIND, |h| h.txs[BAD_LEG as usize].nonce = 4), Class::Unexplained);
        let used = |h: &mut History| h.blocks[1].refused[1].1 = Some(Reason::NonceUsed);
        assert_eq!(class_of(BEHIND, used), Class::Unexplained);
    }
}
