//! What goes wrong, and when.

use kestrel_ledger::rules::{Action, BankId, Party};
use kestrel_protocol::mandates::FEWEST_PARTICIPANTS;
use rand::Rng;
use rand::rngs::StdRng;

use crate::nodes::{Node, Until};
use crate::world::{TICK_MS, World};

const MEAN_GAP_MS: u64 = 1_200;

/// The state of the network and the two stores.
#[derive(Default)]
pub struct Weather {
    pub stormy_until_ms: u64,
    pub log_away_until_ms: u64,
    pub ledger_away_until_ms: u64,
}

impl Weather {
    pub fn log_is_up(&self, now_ms: u64) -> bool {
        now_ms >= self.log_away_until_ms
    }

    pub fn ledger_is_up(&self, now_ms: u64) -> bool {
        now_ms >= self.ledger_away_until_ms
    }

    pub fn delay_ms(&self, now_ms: u64, rng: &mut StdRng) -> u64 {
        let most_ms = if self.strikes(now_ms, rng) { 3_000 } else { TICK_MS };
        rng.random_range(1..=most_ms)
    }

    /// Whether one message is lost, held up or copied.
    pub fn strikes(&self, now_ms: u64, rng: &mut StdRng) -> bool {
        now_ms < self.stormy_until_ms && rng.random_bool(0.2)
    }
}

impl World {
    pub fn draw_faults(&mut self) {
        if self.rng.random_ratio(TICK_MS as u32, 700) {
            self.play_rogue();
        }
        if self.shape.has_liar && self.rng.random_ratio(TICK_MS as u32, 1_500) {
            self.play_liar();
        }
        if self.shape.has_forger && self.rng.random_ratio(TICK_MS as u32, 5_000) {
            self.play_forger();
        }
        if self.shape.participants >= FEWEST_PARTICIPANTS {
            self.play_participants();
        }
        if !self.rng.random_ratio(TICK_MS as u32, MEAN_GAP_MS as u32) {
            return;
        }
        // One in ten outlasts a hold.
        let most_ms = if self.rng.random_bool(0.1) { 25_000 } else { 4_000 };
        let for_ms = self.rng.random_range(100..most_ms);
        let until_ms = self.now_ms + for_ms;
        let role =
            ["builder", "builder", "prover", "verifier", "observer"][self.rng.random_range(0..5)];
        match self.rng.random_range(0..18) {
            0 | 1 => {
                self.strike(role, |node| (node.process, node.until.dead_ms) = (None, until_ms))
            }
            2 => self.strike(role, |node| node.until.paused_ms = until_ms),
            3 => self.strike(role, |node| node.until.cut_off_ms = until_ms),
            4 => self.strike("builder", |node| node.until.no_provers_ms = until_ms),
            5 => self.strike("builder", |node| node.until.competing_ms = until_ms + 5_000),
            6 => self.strike("prover", |node| node.until.garbage_ms = until_ms),
            7 | 8 => self.weather.stormy_until_ms = until_ms,
            9 => {
                self.weather.log_away_until_ms = until_ms;
                self.log.reload();
                self.jobs = Default::default();
            }
            10 => {
                self.weather.ledger_away_until_ms = until_ms;
                self.ledger.reload();
            }
            11 => self.log.clock.now_ms += for_ms,
            12 => self.ledger.clock.now_ms += for_ms,
            13 => self.log.clock.skew_ms = self.rng.random_range(-1..=1) * for_ms as i64,
            14 => self.ledger.clock.skew_ms = self.rng.random_range(-1..=1) * for_ms as i64,
            15 => self.strike("builder", |node| node.until.no_sources_ms = until_ms),
            _ => {
                let bank = self.any_bank();
                let frozen = !self.ledger.machine.account(bank).frozen;
                self.set_frozen(bank, frozen);
            }
        }
    }

    pub fn set_frozen(&mut self, bank: BankId, frozen: bool) {
        self.write(Party::Operator, Action::SetFrozen(bank, frozen));
    }

    /// Ends every fault. Messages that they held up may still arrive.
    pub fn heal(&mut self) {
        self.is_chaotic = false;
        self.weather = Weather::default();
        (self.log.clock.skew_ms, self.ledger.clock.skew_ms) = (0, 0);
        self.nodes.iter_mut().for_each(|node| node.until = Until::default());
        // The last lie may have been told in the name of the only builder.
        self.run_until("P8: every hold has a transaction behind it", |world| {
            !world.promises.has_false_entry()
        });
        self.lift_bars();
    }

    /// Hits one node of a role, or now and then all of them.
    fn strike(&mut self, role: &str, fault: impl Fn(&mut Node)) {
        let mut nodes: Vec<_> =
            self.nodes.iter_mut().filter(|n| n.name.starts_with(role)).collect();
        if self.rng.random_bool(0.85) {
            nodes = vec![nodes.swap_remove(self.rng.random_range(0..nodes.len()))];
        }
        nodes.into_iter().for_each(fault);
    }
}
