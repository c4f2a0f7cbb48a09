//! Forecasts of the transactions that wait for the hold list.

use alloy_primitives::Address;
use kestrel_chain::testing::{Then, hold_all};
use kestrel_chain::{AccountView, Chain, Decoded, Forecast, Mode, StateView};
use kestrel_protocol::holds::{HoldEntry, HoldUpdate};
use kestrel_protocol::{Answer, Denial, Question, Reason};

use crate::differential::record;
use crate::harness::*;
use crate::traffic::Traffic;

const DENIED: Answer = Answer::Denied(Denial { leg: 0, reason: Reason::BankFrozen });

/// Follows a log while Harrowgate answers only when the test says so.
struct Follower {
    chain: Chain,
    forecast: Option<Forecast>,
}

impl Follower {
    fn new(source: &Harness) -> Self {
        Self { chain: Chain::new(source.head.clone()), forecast: None }
    }

    fn read(&mut self, source: &Harness) {
        let first = self.chain.log_end();
        let records = source.log.from(first).iter().map(record).collect();
        self.chain.on_log(first, Decoded::batch(first, records, Mode::Speculate));
        self.execute();
    }

    fn execute(&mut self) {
        while self.chain.is_busy() {
            self.chain.advance().unwrap();
        }
    }

    /// False if execution waits for no answer.
    fn answer(&mut self, answer: impl Fn(&Question) -> Answer) -> bool {
        let Some((_, question)) = self.chain.question() else { return false };
        let entries = vec![HoldEntry::new(question, answer(question))];
        self.chain.on_holds(HoldUpdate { epoch: 0, after: self.chain.holds().1, entries });
        self.execute();
        true
    }

    /// The accounts if every waiting leg is held, and if every one is denied.
    fn foresee(&mut self, addresses: &[Address]) -> [Vec<AccountView>; 2] {
        let input = self.chain.forecast_input(self.forecast.as_ref().map(Forecast::cursor));
        let forecast = Forecast::advance(self.forecast.take(), input.unwrap());
        assert_eq!(forecast.cursor().end, self.chain.log_end());
        let outlooks = self.forecast.insert(forecast).outlooks(0);
        outlooks.map(|outlook| addresses.iter().map(|it| outlook.state.account(*it)).collect())
    }

    fn foreseen_nonces(&mut self, address: Address) -> [u64; 2] {
        self.foresee(&[address]).map(|accounts| accounts[0].nonce)
    }
}

fn answering<'a>(source: &'a Harness, legs: &'a Answer) -> impl Fn(&Question) -> Answer + 'a {
    |question| match question {
        Question::Open { .. } => hold_all(&source.params, question),
        Question::Legs { .. } => legs.clone(),
        Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Answer::Closed,
    }
}

#[test]
fn each_scenario_comes_true_if_harrowgate_answers_as_it_assumed() {
    let mut differing = 0;
    for (seed, (scenario, later)) in (0..24).zip([(0, Answer::Held), (1, DENIED)].iter().cycle()) {
        // With one long block, the traffic's block numbers and times are the foreseen ones.
        let mut source = Harness::with(|params| params.block_interval_ms = 3_600_000);
        let (mut follower, mut traffic) = (Follower::new(&source), Traffic::new(seed, &mut source));
        let (payees, mut foreseen) = (traffic.payees(), Default::default());
        for round in 0..6 {
            let before = (source.log.steps.len(), source.log.now_ms);
            traffic.play(&mut source, 15);
            keep_until_first_cut(&mut source, before);
            follower.read(&source);
            // Harrowgate falls behind, and then stops.
            for _ in 0..3_usize.saturating_sub(round) {
                follower.answer(|it| match it {
                    Question::Open { .. } => hold_all(&source.params, it),
                    _ => source.answer(it),
                });
            }
            foreseen = follower.foresee(&payees);
        }
        while follower.answer(answering(&source, later)) {}
        let real = Vec::from_iter(payees.iter().map(|it| follower.chain.pending().account(*it)));
        assert_eq!(foreseen[*scenario], real, "seed {seed}");
        differing += usize::from(foreseen[0] != foreseen[1]);
    }
    assert!(differing >= 20, "legs waited in only {differing} seeds");
}

fn keep_until_first_cut(source: &mut Harness, (old_steps, old_ms): (usize, u64)) {
    let steps = &mut source.log.steps;
    let is_cut = |step: &_| matches!(step, kestrel_chain::Step::Cut { .. });
    steps.truncate(old_steps + steps[old_steps..].iter().position(is_cut).unwrap());
    source.log.now_ms = steps.last().map_or(old_ms, |last| last.timestamp_ms());
}

/// Alice's withdrawal, then this many blocks with one of Bob's long calls each.
fn backlog(blocks: u64) -> (Harness, Follower) {
    let (mut source, (alice, bob)) = (Harness::new(), alice_and_bob());
    source.send(withdraw(alice, 0, LIVE));
    for nonce in 0..blocks {
        source.cut();
        source.send(bob.heavy(nonce, 1_500_000, Then::Stop));
    }
    source.cut();
    let mut follower = Follower::new(&source);
    follower.read(&source);
    assert_eq!(follower.foreseen_nonces(alice.address), [1, 0]);
    assert_eq!(follower.foreseen_nonces(bob.address), [blocks; 2]);
    (source, follower)
}

#[test]
fn a_short_forecast_takes_each_new_answer_into_account() {
    let (source, mut follower) = backlog(0);
    (0..2).for_each(|_| assert!(follower.answer(answering(&source, &DENIED))));
    assert_eq!(follower.foreseen_nonces(WALLETS[0].address), [0, 0]);
}

#[test]
fn a_costly_forecast_is_made_again_only_once_half_of_its_backlog_is_done() {
    let (source, mut follower) = backlog(10);
    while 2 * follower.chain.executed_to().0 < follower.chain.log_end().0 {
        assert_eq!(follower.foreseen_nonces(WALLETS[0].address), [1, 0]);
        follower.answer(answering(&source, &DENIED));
    }
    assert!(follower.chain.question().is_some());
    assert_eq!(follower.foreseen_nonces(WALLETS[0].address), [0, 0]);
}
