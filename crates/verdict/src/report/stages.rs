//! Where a finalized transaction's wait goes.

use std::{ops::Range, time::Duration};

use rayon::prelude::*;
use serde::Serialize;

use super::Spread;
use crate::history::{Block, History, StageTimes, Time, Tx};

const STAGES: [&str; 7] = [
    "in the generator",
    "until accepted",
    "until the block's cut",
    "sealing",
    "proving",
    "confirming and committing",
    "telling the wallet",
];

#[derive(Clone, Debug, Serialize)]
pub struct Stage {
    pub stage: &'static str,
    #[serde(flatten)]
    pub time: Spread,
}

/// Where the wait of the payment at a window's p99 went.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct SlowPayment {
    pub block: u64,
    /// From the start of the phase or run.
    pub scheduled_s: f64,
    pub stages_s: [f64; STAGES.len()],
}

impl SlowPayment {
    /// Each payment comes with its block and its wait. `window` counts from `start`.
    pub fn find<'a>(
        payments: impl Iterator<Item = (&'a Tx, &'a Block, Duration)>,
        start: Time,
        window: Range<Duration>,
    ) -> Option<Self> {
        let mut payments =
            Vec::from_iter(payments.filter(|it| window.contains(&(it.0.scheduled - start))));
        let rank = (payments.len() * 99).div_ceil(100).checked_sub(1)?;
        let (tx, block, wait) = *payments.select_nth_unstable_by_key(rank, |it| it.2).1;
        let mut moments = moments(tx, block)?;
        moments[STAGES.len()] = tx.scheduled + wait;
        Some(Self {
            block: block.number,
            scheduled_s: (tx.scheduled - start).as_secs_f64(),
            stages_s: std::array::from_fn(|at| (moments[at + 1] - moments[at]).as_secs_f64()),
        })
    }
}

/// The moments between stages, if all are known. They never go back, so the stages add up.
fn moments(tx: &Tx, block: &Block) -> Option<[Time; STAGES.len() + 1]> {
    let StageTimes { cut, proposed, proved, finalized } = block.times;
    // A block that filled up was sealed with no cut, and a node may hear of a commit before its proof.
    let [cut, proposed, proved, finalized] =
        [cut.or(proposed)?, proposed?, proved.or(finalized)?, finalized?].map(Time::from_ms);
    let mut moments =
        [tx.scheduled, tx.sent?, tx.accepted_at()?, cut, proposed, proved, finalized, block.seen];
    for index in 1..moments.len() {
        moments[index] = moments[index].max(moments[index - 1]).min(block.seen);
    }
    Some(moments)
}

pub fn breakdown(history: &History) -> Vec<Stage> {
    let stage = |(index, stage)| {
        let all = history
            .blocks
            .iter()
            .flat_map(|block| history.ordinary(block).filter_map(move |tx| moments(tx, block)));
        Stage { stage, time: all.map(|moments| moments[index + 1] - moments[index]).collect() }
    };
    STAGES.into_par_iter().enumerate().map(stage).collect()
}
