//! Where a finalized transaction's wait goes.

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
