//! Asking Harrowgate whether legs could settle now. It answers from what anybody may know.

use std::{sync::Arc, time::Duration};

use alloy_eips::{BlockId, BlockNumberOrTag};
use kestrel_net::Group;
use kestrel_protocol::{Denial, Leg, ledger::CheckLegs};

use super::Api;
use crate::read::head_check::HeadCheck;

pub struct LegCheck {
    ledger: Group,
    head_check: Arc<HeadCheck>,
    /// Harrowgate's answer says nothing about a past block, so every leg passes there.
    is_past: bool,
}

impl Api {
    /// For legs that are made on this block.
    pub(super) fn leg_check(&self, id: BlockId) -> LegCheck {
        let is_past = matches!(id, BlockId::Hash(_) | BlockId::Number(BlockNumberOrTag::Number(_)));
        LegCheck {
            ledger: self.ledger.clone().for_reads(),
            head_check: self.head_check.clone(),
            is_past,
        }
    }
}

impl LegCheck {
    /// `None` if Harrowgate does not answer. The log still accepts legs then, so they stand
    /// unchecked, and the caller marks its reply stale.
    pub async fn ask(&self, legs: Vec<Leg>, patience: Duration) -> Option<Result<(), Denial>> {
        if legs.is_empty() || self.is_past {
            return Some(Ok(()));
        }
        if self.head_check.is_failing() || patience.is_zero() {
            return None;
        }
        let denial = self.ledger.call(&CheckLegs(legs), patience).await.ok()?;
        Some(denial.map_or(Ok(()), Err))
    }
}
