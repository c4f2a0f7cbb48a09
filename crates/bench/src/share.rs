//! One of several generators that play a workload together, each from its own machine.
//!
//! Each has wallets and banks of its own, so none needs to know what another sent. They meet only
//! in the totals that all legs move, which each checks against Harrowgate's commits.

use std::str::FromStr;

use alloy_primitives::{Address, U160};
use anyhow::ensure;
use kestrel_node::cluster::Cluster;

use crate::{play::dev_wallets_within, workload::Workload};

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
    /// Which development wallets are its own, and their addresses. `None` means the first ones.
    pub wallets: Option<(Vec<u32>, Vec<Address>)>,
    pub other_banks: Vec<String>,
}

impl Share {
    /// The first and last address of its wallets, so that a subscription can name them all at once.
    pub(crate) fn senders(self) -> [Address; 2] {
        let (width, number) = (U160::MAX / U160::from(self.count), U160::from(self.number));
        let first =
            if self.number == 1 { U160::ZERO } else { width * (number - U160::ONE) + U160::ONE };
        let last = if self.number == self.count { U160::MAX } else { width * number };
        [first, last].map(Address::from)
    }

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
        ensure!(count <= population.banks, "--share needs a bank for each of {count} generators");
        anstream::eprintln!("Finding this share's wallets among {}", population.wallets);
        let wallets = dev_wallets_within(population.wallets, self.senders());
        ensure!(!wallets.0.is_empty(), "--share needs more wallets: none falls to this generator");
        population.wallets = wallets.0.len() as u32;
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

        let banks = population.banks as usize;
        let own = banks * (number as usize - 1)..banks * number as usize;
        let own = cluster.banks.drain(own).collect();
        let others = std::mem::replace(&mut cluster.banks, own).into_iter();
        // A generator listens to the first node of each site, so this spreads the listeners.
        let turn = (number as usize - 1) % cluster.rpc.len().max(1);
        cluster.rpc.rotate_left(turn);
        Ok(Apart { wallets: Some(wallets), other_banks: others.map(|bank| bank.name).collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::play::dev_addresses;

    #[test]
    fn each_address_and_wallet_falls_to_exactly_one_share() {
        let all = dev_addresses(0..3_000);
        for count in [1, 2, 3, 7] {
            let (mut next, mut found) = (U160::ZERO, Vec::new());
            for number in 1..=count {
                let range @ [first, last] = Share { number, count }.senders();
                assert_eq!(first, Address::from(next));
                next = U160::from_be_bytes(last.0.0).wrapping_add(U160::ONE);
                let (numbers, addresses) = dev_wallets_within(3_000, range);
                assert!(numbers.len().abs_diff(3_000 / count as usize) < 100);
                assert!(addresses.iter().all(|it| (first..=last).contains(it)));
                found.extend(numbers.into_iter().zip(addresses));
            }
            assert_eq!(next, U160::ZERO);
            found.sort();
            assert_eq!(found, Vec::from_iter((0..).zip(all.iter().copied())));
        }
    }
}
