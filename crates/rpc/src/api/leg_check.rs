//! Asking Harrowgate whether legs could settle now. It answers from what anybody may know.

use std::{collections::HashSet, sync::Arc, time::Duration};

use alloy_eips::{BlockId, BlockNumberOrTag};
use kestrel_net::Group;
use kestrel_protocol::{Denial, Leg, ledger::CheckLegs};
use kestrel_view::read::{head_check::HeadCheck, live_block::LiveBlock};

use super::Api;

/// A client that has read the head's number is taken to mean the head for this long after the next commit.
const JUST_THE_HEAD_MS: u64 = 10_000;

pub struct LegCheck {
    ledger: Group,
    head_check: Arc<HeadCheck>,
    /// Harrowgate's answer says nothing about a past block, so every leg passes there.
    is_past: bool,
    /// The blocks after the one on which the legs are made. What they have settled passes.
    later: Vec<Arc<LiveBlock>>,
}

impl Api {
    /// For legs that are made on this block.
    pub(super) fn leg_check(&self, id: BlockId) -> LegCheck {
        let is_past = matches!(id, BlockId::Hash(_) | BlockId::Number(BlockNumberOrTag::Number(_)));
        LegCheck {
            ledger: self.ledger.clone().for_reads(),
            head_check: self.head_check.clone(),
            is_past,
            later: Vec::new(),
        }
    }

    /// For a simulation on a finalized block. viem names the head by its number when it traces assets.
    pub(super) fn leg_check_after(&self, number: u64) -> LegCheck {
        let (view, now_ms) = (self.blocks.view(), self.sync.progress.unix_ms());
        let is_new = |live: &&Arc<LiveBlock>| {
            live.times.lock().finalized_ms.is_some_and(|at| at + JUST_THE_HEAD_MS > now_ms)
        };
        let later =
            (number + 1..=view.head_number()).map(|it| view.finalized(it).filter(is_new).cloned());
        match later.collect() {
            Some(later) => LegCheck { later, ..self.leg_check(BlockId::latest()) },
            None => self.leg_check(number.into()),
        }
    }
}

impl LegCheck {
    /// `None` if Harrowgate does not answer. The log still accepts legs then, so they stand
    /// unchecked, and the caller marks its reply stale.
    pub async fn ask(&self, legs: Vec<Leg>, patience: Duration) -> Option<Result<(), Denial>> {
        let mut unsettled = HashSet::<_>::from_iter(&legs);
        let settled = self.later.iter().flat_map(|live| &live.block.legs).flat_map(|it| &it.legs);
        settled.for_each(|leg| _ = unsettled.remove(leg));
        let (places, legs): (Vec<_>, Vec<_>) =
            (0..).zip(legs.iter().cloned()).filter(|(_, leg)| unsettled.contains(leg)).unzip();
        if legs.is_empty() || self.is_past {
            return Some(Ok(()));
        }
        if self.head_check.is_failing() || patience.is_zero() {
            return None;
        }
        let denial = self.ledger.call(&CheckLegs(legs), patience).await.ok()?;
        let Some(denial) = denial else { return Some(Ok(())) };
        Some(Err(Denial { leg: *places.get(denial.leg as usize)?, ..denial }))
    }
}
