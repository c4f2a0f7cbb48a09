//! The open-loop schedule of one phase. It depends on the seed alone, never on an answer.

use std::{collections::VecDeque, time::Duration};

use kestrel_protocol::apps::POOLS;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_distr::{Distribution, Exp1, Zipf};

use crate::{
    history::{AppCall, Route, WalletId},
    workload::{BadLeg, CallKind, EditKind, Load, Phase, SHUFFLE_SPREAD, Weights},
};

/// A prime above any number of wallets, so multiplying by it permutes them.
const SCRAMBLE: u64 = 2_654_435_761;

/// A respend takes up one of the latest so many transfers of its asset.
const RESPENDABLE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Asset {
    Coin,
    Token,
    UnknownToken,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Intent {
    Transfer {
        asset: Asset,
        to: WalletId,
    },
    /// `otherwise` gets a transfer instead if no allocation can take a leg.
    GoodLeg {
        otherwise: WalletId,
        route: Route,
    },
    BadLeg(BadLeg, Route),
    Call(AppCall),
}

/// One transaction. Those of a batch come together, in nonce order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Planned {
    /// From the phase's start.
    pub at: Duration,
    pub sender: WalletId,
    pub intent: Intent,
    pub resend: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedEdit {
    pub at: Duration,
    pub kind: EditKind,
    pub aimed: bool,
}

/// A Poisson process whose rate moves linearly, made by thinning one at the higher rate.
struct Poisson {
    rates: (f64, f64),
    length_s: f64,
    next_s: f64,
}

impl Poisson {
    fn new(rates: (f64, f64), length: Duration, rng: &mut SmallRng) -> Self {
        let mut process = Self { rates, length_s: length.as_secs_f64(), next_s: 0.0 };
        process.advance(rng);
        process
    }

    fn advance(&mut self, rng: &mut SmallRng) {
        let (from, to) = self.rates;
        loop {
            self.next_s += rng.sample::<f64, _>(Exp1) / from.max(to);
            let rate = from + (to - from) * self.next_s / self.length_s;
            if self.peek().is_none() || rng.random::<f64>() * from.max(to) <= rate {
                return;
            }
        }
    }

    fn peek(&self) -> Option<Duration> {
        (self.next_s < self.length_s).then(|| Duration::from_secs_f64(self.next_s))
    }
}

fn weighted<T: Copy>(weights: &Weights<T>, rng: &mut SmallRng) -> T {
    weights.0.choose_weighted(rng, |(_, weight)| *weight).expect("some weight is above 0").0
}

/// With a share of 0 it draws nothing, so that a new key leaves the plan of an older workload as it was.
fn is_among(share: f64, rng: &mut SmallRng) -> bool {
    share > 0.0 && rng.random_bool(share)
}

fn route(load: &Load, rng: &mut SmallRng) -> Route {
    if !is_among(load.contract_leg_share, rng) {
        Route::Direct
    } else if rng.random() {
        Route::Counter
    } else {
        Route::BlockNumber
    }
}

/// Draws a rank from 0.
#[derive(Clone, Copy)]
pub struct ZipfRanks(Zipf<f64>, u32);

pub fn zipf(count: u32, exponent: f64) -> ZipfRanks {
    ZipfRanks(Zipf::new(f64::from(count), exponent).expect("the parser checked both"), count)
}

impl Distribution<u32> for ZipfRanks {
    fn sample<R: Rng + ?Sized>(&self, rng: &mut R) -> u32 {
        (self.0.sample(rng) as u32).clamp(1, self.1) - 1
    }
}

pub struct Arrivals<'a> {
    phase: &'a Phase,
    wallets: u32,
    senders: ZipfRanks,
    receivers: ZipfRanks,
    tx_rng: SmallRng,
    edit_rng: SmallRng,
    /// Single transactions and batches together.
    sends: Poisson,
    batch_odds: f64,
    burst_done: u32,
    edits: Poisson,
    /// For each [`Asset`], the latest receivers that have yet to spend it, the newest last.
    just_paid: [VecDeque<WalletId>; 3],
}

impl<'a> Arrivals<'a> {
    pub fn new(
        phase: &'a Phase,
        before: Option<&Load>,
        wallets: u32,
        seeds: &mut SmallRng,
    ) -> Self {
        let load = &phase.load;
        let rates = |rate: fn(&Load) -> f64, scale: f64| {
            let from = if phase.ramp { before.map_or(0.0, rate) } else { rate(load) };
            (from * scale, rate(load) * scale)
        };
        let mean_size = f64::from(load.batch_size.start() + load.batch_size.end()) / 2.0;
        let batches_per_tx = load.batch_share / mean_size;
        let sends_per_tx = 1.0 - load.batch_share + batches_per_tx;
        let (mut tx_rng, mut edit_rng) = (SmallRng::from_rng(seeds), SmallRng::from_rng(seeds));
        let send_rates = rates(|load| load.tx_per_s, sends_per_tx);
        Self {
            sends: Poisson::new(send_rates, phase.duration, &mut tx_rng),
            edits: Poisson::new(rates(|load| load.edits_per_s, 1.0), phase.duration, &mut edit_rng),
            batch_odds: batches_per_tx / sends_per_tx,
            burst_done: 0,
            just_paid: Default::default(),
            senders: zipf(wallets, load.sender_zipf),
            receivers: zipf(wallets, load.receiver_zipf),
            phase,
            wallets,
            tx_rng,
            edit_rng,
        }
    }

    /// Replaces `batch` with the next arrival, if it is due by `elapsed`.
    pub fn next_send(&mut self, elapsed: Duration, batch: &mut Vec<Planned>) -> bool {
        let Phase { burst_tx, duration, load, .. } = self.phase;
        let burst = (self.burst_done < *burst_tx)
            .then(|| Duration::from_secs(1).min(*duration) * self.burst_done / *burst_tx);
        let next = [burst, self.sends.peek()].into_iter().flatten().min();
        let Some(at) = next.filter(|&at| at <= elapsed) else { return false };
        let mut batched = false;
        if burst == next {
            self.burst_done += 1;
        } else {
            self.sends.advance(&mut self.tx_rng);
            batched = self.tx_rng.random_bool(self.batch_odds.min(1.0));
        }

        let size = if batched { self.tx_rng.random_range(load.batch_size.clone()) } else { 1 };
        let sender = self.tx_rng.sample(self.senders);
        batch.clear();
        for _ in 0..size {
            let (intent, resend) = (self.intent(), self.tx_rng.random_bool(load.resend_share));
            batch.push(Planned { at, sender, intent, resend });
        }
        if load.respend_share > 0.0 {
            self.respend(batch, batched);
        }
        if batched && self.tx_rng.random_bool(load.shuffle_share) {
            let mut turns: Vec<_> = (0..size).collect();
            turns.shuffle(&mut self.tx_rng);
            for (planned, turn) in batch.iter_mut().zip(turns) {
                planned.at += SHUFFLE_SPREAD * turn / size;
            }
        }
        true
    }

    /// Gives some lone transfers to a wallet that has just been paid the same asset.
    fn respend(&mut self, batch: &mut [Planned], is_batch: bool) {
        for planned in batch {
            let Intent::Transfer { asset, to } = planned.intent else { continue };
            let (paid, rng) = (&mut self.just_paid[asset as usize], &mut self.tx_rng);
            if !is_batch && !paid.is_empty() && is_among(self.phase.load.respend_share, rng) {
                planned.sender =
                    paid.remove(rng.random_range(0..paid.len())).expect("it is in range");
            }
            paid.drain(..(paid.len() + 1).saturating_sub(RESPENDABLE));
            paid.push_back(to);
        }
    }

    fn intent(&mut self) -> Intent {
        let (load, rng) = (&self.phase.load, &mut self.tx_rng);
        let rank = u64::from(rng.sample(self.receivers));
        let to = ((rank + 1) * SCRAMBLE % u64::from(self.wallets)) as WalletId;
        let kind: f64 = rng.random();
        if kind >= load.leg_share + load.erc20_share + load.contract_share {
            Intent::Transfer { asset: Asset::Coin, to }
        } else if kind >= load.leg_share + load.erc20_share {
            Intent::Call(match weighted(&load.contract_mix, rng) {
                CallKind::Swap => AppCall::Swap { pool: rng.random_range(0..POOLS.len() as u8) },
                CallKind::Mint => AppCall::Mint,
                CallKind::Payout => AppCall::Payout { first: rng.random_range(0..self.wallets) },
                CallKind::Signature => AppCall::Signature,
            })
        } else if kind >= load.leg_share {
            let is_unknown = is_among(load.unknown_token_share, rng);
            Intent::Transfer {
                asset: if is_unknown { Asset::UnknownToken } else { Asset::Token },
                to,
            }
        } else if rng.random_bool(load.bad_leg_share) {
            Intent::BadLeg(weighted(&load.bad_leg_mix, rng), route(load, rng))
        } else {
            Intent::GoodLeg { otherwise: to, route: route(load, rng) }
        }
    }

    pub fn next_edit(&mut self, elapsed: Duration) -> Option<PlannedEdit> {
        let at = self.edits.peek().filter(|&at| at <= elapsed)?;
        self.edits.advance(&mut self.edit_rng);
        let kind = weighted(&self.phase.load.edit_mix, &mut self.edit_rng);
        let aimed = kind.is_harmful() && self.edit_rng.random_bool(self.phase.load.aim_share);
        Some(PlannedEdit { at, kind, aimed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    /// Every arrival of the workload's last phase, asked for in steps of `step`.
    fn plan(text: &str, step: Duration) -> Vec<Vec<Planned>> {
        let phases = Workload::parse(text, "w.toml".as_ref()).unwrap().phases;
        let (phase, earlier) = phases.split_last().unwrap();
        let before = earlier.last().map(|phase| &phase.load);
        let mut arrivals = Arrivals::new(phase, before, 1000, &mut SmallRng::seed_from_u64(1));
        let (mut all, mut batch, mut elapsed) = (Vec::new(), Vec::new(), Duration::ZERO);
        while elapsed < phase.duration {
            elapsed += step;
            while arrivals.next_send(elapsed, &mut batch) {
                all.push(batch.clone());
            }
        }
        all
    }

    fn assert_near(count: usize, expected: f64) {
        assert!((count as f64 / expected - 1.0).abs() < 0.05, "{count}, not about {expected}");
    }

    #[test]
    fn the_defaults_give_their_rate_and_shares() {
        let batches = plan("[[phase]]\nduration_s = 1200", Duration::from_secs(1));
        let count =
            |wanted: fn(&Planned) -> bool| batches.iter().flatten().filter(|tx| wanted(tx)).count();
        assert_near(count(|_| true), 1_800_000.0);
        assert_near(
            count(|tx| matches!(tx.intent, Intent::Transfer { asset: Asset::Token, .. })),
            828_000.0,
        );
        assert_near(count(|tx| matches!(tx.intent, Intent::GoodLeg { .. })), 142_560.0);
        assert_near(count(|tx| matches!(tx.intent, Intent::BadLeg(..))), 1_440.0);
        assert_near(batches.iter().map(Vec::len).filter(|&size| size > 1).sum(), 90_000.0);
    }

    #[test]
    fn the_unknown_token_takes_its_share_of_the_token_transfers() {
        let txs = plan("[load]\nunknown_token_share = 0.25", Duration::from_secs(1)).concat();
        let count = |wanted| {
            txs.iter()
                .filter(|tx| matches!(tx.intent, Intent::Transfer { asset, .. } if asset == wanted))
                .count()
        };
        assert_near(count(Asset::UnknownToken), 180_000.0 * 0.46 * 0.25);
        assert_near(count(Asset::Token), 180_000.0 * 0.46 * 0.75);
    }

    #[test]
    fn a_respend_is_sent_by_a_wallet_that_has_just_been_paid_that_asset() {
        let respent = |share: f64| {
            let text = format!(
                "[load]\nrespend_share = {share}\nbatch_share = 0\nleg_share = 0\nsender_zipf = 0"
            );
            let txs = plan(&text, Duration::from_secs(1)).concat();
            let respends = txs.windows(100).filter(|recent| {
                let [earlier @ .., last] = recent else { unreachable!() };
                let Intent::Transfer { asset, .. } = last.intent else { unreachable!() };
                earlier.iter().any(|it| it.intent == Intent::Transfer { asset, to: last.sender })
            });
            respends.count() as f64 / txs.len() as f64
        };
        // Among a thousand wallets, one in twenty has been paid of late by chance.
        let shares = [0.0, 0.5, 1.0].map(respent);
        assert!(
            shares[0] < 0.06 && (0.49..0.54).contains(&shares[1]) && shares[2] > 0.99,
            "{shares:?}"
        );
    }

    #[test]
    fn a_ramp_starts_from_the_phase_before() {
        let text =
            "[[phase]]\ntx_per_s = 4000\n[[phase]]\nramp = true\ntx_per_s = 0\nduration_s = 20";
        let txs = plan(text, Duration::from_secs(1)).concat();
        assert_near(txs.len(), 40_000.0);
        assert_near(txs.iter().filter(|tx| tx.at.as_secs() < 10).count(), 30_000.0);
    }

    #[test]
    fn a_burst_is_even_over_the_first_second() {
        let txs = plan("[[phase]]\ntx_per_s = 0\nburst_tx = 4", Duration::from_secs(1)).concat();
        assert_eq!(txs.iter().map(|tx| tx.at.as_millis()).collect::<Vec<_>>(), [0, 250, 500, 750]);
    }

    #[test]
    fn the_seed_fixes_the_plan_however_late_it_is_asked_for() {
        let text = "[[phase]]\nduration_s = 3\nburst_tx = 500\nshuffle_share = 0.5";
        assert_eq!(plan(text, Duration::from_millis(1)), plan(text, Duration::from_secs(3)));
    }
}
