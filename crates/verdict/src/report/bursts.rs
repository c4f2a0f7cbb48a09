//! What became of each burst of bad legs. Its transactions are in no other figure.

use std::collections::BTreeMap;

use kestrel_protocol::Reason;
use serde::Serialize;

use super::Spread;
use crate::{
    history::{Burst, Fate, History, Payment, Time},
    workload::BurstKind,
};

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct BurstFigures {
    pub kind: BurstKind,
    pub at_s: f64,
    pub offered: u32,
    /// How many were refused for each reason, `reverted`, or `open`.
    pub outcomes: BTreeMap<&'static str, usize>,
    /// Until `refusing`. One that was never reported so counts with its final refusal.
    pub refusing: Spread,
}

pub fn figures(history: &History, fates: &[Fate], zero: Time) -> Vec<BurstFigures> {
    let of = |(index, burst): (u32, &Burst)| {
        let (mut outcomes, mut refusing) = (BTreeMap::new(), Vec::new());
        let txs = history.txs.iter().zip(fates);
        for (tx, fate) in txs.filter(|(tx, _)| tx.payment == Payment::Burst { burst: index }) {
            let outcome = match *fate {
                Fate::Refused { block, reason } => {
                    let at = tx.refusing.unwrap_or(history.blocks[block as usize].seen);
                    refusing.push(at - tx.scheduled);
                    reason.map_or("unknown", Reason::code)
                }
                Fate::NotAccepted(why) => why.into(),
                Fate::Finalized { .. } => "reverted",
                Fate::Open => "open",
            };
            *outcomes.entry(outcome).or_default() += 1;
        }
        BurstFigures {
            kind: burst.kind,
            at_s: (burst.start - zero).as_secs_f64(),
            offered: burst.count,
            refusing: refusing.into_iter().collect(),
            outcomes,
        }
    };
    (0..).zip(&history.bursts).map(of).collect()
}
