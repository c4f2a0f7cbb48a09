//! One of several generators that play a workload together, each from its own machine.
//!
//! Each has wallets and banks of its own, so none needs to know what another sent. They meet only
//! in the totals that all legs move, which each checks against Harrowgate's commits.

use std::{str::FromStr, time::Duration};

use alloy_primitives::U64;
use anyhow::ensure;
use kestrel_node::cluster::Cluster;
use serde::Deserialize;
use serde_json::json;

use crate::{client::Api, history::Time, workload::Workload};

/// Share `number` of `count`, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    number: u32,
    count: u32,
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let share = text.split_once('/').and_then(|(number, count)| {
            Some(Self { number: number.parse().ok()?, count: count.parse().ok()? })
        });
        share.filter(|it| (1..=it.count).contains(&it.number)).ok_or("write it as 1/4, up to 4/4")
    }
}

/// What sets one generator's part apart from the rest.
#[derive(Clone, Debug, Default)]
pub struct Apart {
    pub first_wallet: u32,
    pub other_banks: Vec<String>,
}

impl Share {
    /// Cuts the workload and the cluster's banks down to this share.
    pub(crate) fn take(
        self,
        workload: &mut Workload,
        cluster: &mut Cluster,
    ) -> anyhow::Result<Apart> {
        let Self { number, count } = self;
        ensure!(
            !workload.needs_apps() && !workload.needs_payout_contract(),
            "--share cannot check contract calls, contract legs or bursts of bad legs, whose results \
             depend on what the other generators send"
        );
        let population = &mut workload.population;
        ensure!(
            count <= population.banks.min(population.wallets),
            "--share needs a bank and a wallet for each of {count} generators"
        );
        population.wallets /= count;
        population.banks /= count;
        population.allocations /= count;
        workload.seed = workload.seed.wrapping_add((number - 1).into());
        for phase in &mut workload.phases {
            ensure!(phase.load.edit_bank == 0, "--share cannot give all edits to one bank");
            phase.load.tx_per_s /= f64::from(count);
            phase.load.edits_per_s /= f64::from(count);
            phase.load.balance_reads_per_s /= f64::from(count);
            phase.load.receipt_reads_per_s /= f64::from(count);
            phase.burst_tx /= count;
        }

        let before = |each: u32| each * (number - 1);
        let own = before(population.banks) as usize
            ..(before(population.banks) + population.banks) as usize;
        let own = cluster.banks.drain(own).collect();
        let others = std::mem::replace(&mut cluster.banks, own).into_iter();
        // A generator listens to the first of each run of nodes, so this spreads the listeners.
        let turn = (number as usize - 1) % cluster.rpc.len().max(1);
        cluster.rpc.rotate_left(turn);
        Ok(Apart {
            first_wallet: before(population.wallets),
            other_banks: others.map(|bank| bank.name).collect(),
        })
    }
}

/// Waits until no generator has a transaction open, so that the books stand still, or until `deadline`.
pub async fn until_all_have_drained(api: Api, deadline: Time) {
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Pipeline {
        open_transactions: U64,
    }
    while api.clock.now() < deadline {
        let pipeline = api.rpc.read::<Pipeline>(None, "kestrel_getPipeline", json!([])).await;
        if pipeline.is_ok_and(|pipeline| pipeline.open_transactions.is_zero()) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
