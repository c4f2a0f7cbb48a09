//! A chain with deadlines pays again after a stall, though executing takes time, and an expiry takes
//! longer than a payment.

use super::*;
use crate::nodes::Costs;

const INTERVAL_MS: u64 = 2_000;
const PROOF_MS: u64 = 5_000;
const WITHIN_MS: u64 = 20_000;
const PROVERS: usize = 7;
const GAP_MS: u64 = 500;
/// Records that follow each payment, so that one step executes only two payments.
const PADDING: u64 = 1_000;
/// From this long after a stall, every payment must be taken and made.
const RECOVERY_MS: u64 = 60_000;
const WATCHED_MS: u64 = 30_000;
const BUILDER: &[&str] = &["builder-0"];
const VERIFIERS: &[&str] = &["verifier-alder-1", "verifier-birch-1"];
/// The load takes 64% of the node, and refusing it would take twice that.
const BUSY: Costs = Costs { payment_ms: 320, expiry_ms: 640 };

/// Each payment is from a new wallet, so that none falls with another.
struct Payers {
    world: World,
    wallets: u64,
    padding: u64,
}

impl Payers {
    fn new(padding: u64) -> Self {
        let (proof_ms, interval_ms) = ((PROOF_MS, PROOF_MS), INTERVAL_MS);
        let shape =
            Shape { proof_ms, interval_ms, hold_ms: 60_000, wallets: 500, ..shape(1, PROVERS) };
        let mut world = World::new(1, shape);
        ["verifier-alder-2", "verifier-birch-2"].iter().for_each(|name| kill(&mut world, name));
        assert!(world.set_limit(WITHIN_MS));
        world.run_idle(INTERVAL_MS);
        Self { world, wallets: 0, padding }
    }

    fn with_busy(names: &[&str]) -> Self {
        let mut payers = Self::new(PADDING);
        names.iter().for_each(|name| payers.world.node(name).costs = Some(BUSY));
        payers
    }

    /// Gives `None` for each payment that an rpc node would have shed.
    fn pay_for(&mut self, for_ms: u64) -> Vec<Option<SignedTx>> {
        let pay = |_| {
            let is_shed = self.world.node("observer").chain().unwrap().has_expired_backlog();
            let wallet = Wallet::new(self.wallets);
            let tx = (!is_shed).then(|| wallet.pay(0, wallet.address, 1));
            if let Some(tx) = &tx {
                self.wallets += 1;
                self.world.post(0, tx.clone());
                self.world.pad_log(self.padding);
            }
            self.world.run_idle(GAP_MS);
            tx
        };
        (0..for_ms / GAP_MS).map(pay).collect()
    }

    fn unpaid(&self, txs: &[Option<SignedTx>]) -> usize {
        let is_paid = |tx: &SignedTx| outcome(&self.world, tx).is_ok();
        txs.iter().filter(|tx| !tx.as_ref().is_some_and(is_paid)).count()
    }

    #[track_caller]
    fn assert_pays_again_after(mut self, names: &[impl AsRef<str>], stall_ms: u64) {
        let before = self.pay_for(10_000);
        self.pay_for(WITHIN_MS);
        let until_ms = self.world.now_ms + stall_ms;
        names.iter().for_each(|name| self.world.node(name.as_ref()).until.paused_ms = until_ms);
        let stalled = self.pay_for(stall_ms + RECOVERY_MS);
        let after = self.pay_for(WATCHED_MS);
        // The load goes on until those have had their time.
        self.pay_for(WITHIN_MS);
        self.world.drain();
        assert_eq!(self.unpaid(&before), 0, "the chain does not carry the load");
        assert!(self.unpaid(&stalled) > 0, "the stall was free");
        assert_eq!(self.unpaid(&after), 0, "of {} after a stall of {stall_ms} ms", after.len());
    }
}

#[test]
fn a_busy_builder_pays_again_after_its_own_stall() {
    for stall_ms in [15_000, 90_000] {
        Payers::with_busy(BUILDER).assert_pays_again_after(BUILDER, stall_ms);
    }
}

#[test]
fn busy_verifiers_pay_again_after_a_stall_of_the_provers() {
    let provers = Vec::from_iter(provers::names(0..PROVERS));
    for stall_ms in [20_000, 90_000] {
        Payers::with_busy(VERIFIERS).assert_pays_again_after(&provers, stall_ms);
    }
}

#[test]
fn busy_verifiers_pay_again_after_their_own_stall() {
    for stall_ms in [20_000, 90_000] {
        Payers::with_busy(VERIFIERS).assert_pays_again_after(VERIFIERS, stall_ms);
    }
}

/// Opening and closing a late block takes longer than an interval.
#[test]
fn a_distant_builder_pays_again_after_a_stall() {
    for stall_ms in [15_000, 90_000] {
        let mut payers = Payers::new(0);
        payers.world.node(BUILDER[0]).link_ms = 500;
        payers.assert_pays_again_after(BUILDER, stall_ms);
    }
}

#[test]
fn only_an_expired_transaction_past_the_head_turns_sends_away_and_a_longer_limit_ends_that() {
    let mut payers = Payers::new(0);
    kill(&mut payers.world, BUILDER[0]);
    payers.world.run_idle(2 * WITHIN_MS);
    let sent = payers.pay_for(2 * WITHIN_MS);
    let taken = sent.iter().take_while(|tx| tx.is_some()).count() as u64;
    assert_eq!((taken, sent.iter().flatten().count() as u64), (WITHIN_MS / GAP_MS + 1, taken));
    assert!(payers.world.set_limit(10 * WITHIN_MS));
    payers.world.run_idle(GAP_MS);
    assert!(payers.pay_for(GAP_MS)[0].is_some());
}
