//! What the accepted transactions will do once Harrowgate answers for them.
//!
//! Execution stops at the first question that the hold list has not answered. A [`Forecast`] goes on
//! from there in two scenarios: every further leg is held, or every one is denied. Each builds
//! ordinary blocks, which nobody else sees. So whatever turns on at most one of Harrowgate's answers
//! comes out as in one of the two, unless it depends on a block's time, number or hash.
//!
//! A scenario keeps one block and its state, and executes each record once.

use std::sync::Arc;

use alloy_primitives::Address;
use alloy_primitives::map::{AddressSet, HashMap};
use kestrel_protocol::holds::HoldEntry;
use kestrel_protocol::{Answer, Denial, HoldPoint, Position, Question, Reason};
use kestrel_rules::meter::Work;
use kestrel_state::Side;

use crate::{Block, ExecutorKind, PendingBlock, PendingState, StateView, Step, Stop, next_cut_ms};

/// Why a leg was denied changes no state.
const DENIED: Answer = Answer::Denied(Denial { leg: 0, reason: Reason::AllocationRevoked });

/// How far a forecast has come, which [`Chain::forecast_input`](crate::Chain::forecast_input) needs.
#[derive(Clone, Copy)]
pub struct ForecastCursor {
    pub(crate) origin: Origin,
    /// The first record that it has not executed.
    pub end: Position,
    /// What making it has cost.
    pub(crate) work: Work,
}

/// What the chain knew when a forecast began.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Origin {
    pub holds: HoldPoint,
    pub last_void: Option<Position>,
    pub executed_to: Position,
}

/// What a chain hands to a forecast, which runs on another thread.
pub struct ForecastInput {
    /// `None` if the forecast goes on from where it is.
    pub(crate) start: Option<Start>,
    pub(crate) steps: Vec<Step>,
    /// The chain's, which `steps` may fall short of.
    pub log_end: Position,
}

pub(crate) struct Start {
    pub origin: Origin,
    pub executor: ExecutorKind,
    pub tip: Arc<Block>,
    /// The hold list past `tip`.
    pub listed: Vec<HoldEntry>,
}

pub struct Forecast {
    origin: Origin,
    /// The hold list's entries from this index on.
    listed: (u64, Vec<HoldEntry>),
    scenarios: [Scenario; 2],
}

impl Forecast {
    /// Executes `input`, which was made for the cursor of `old`.
    pub fn advance(old: Option<Self>, input: ForecastInput) -> Self {
        let mut forecast = input.start.map(Self::new).or(old).expect("a first input has a start");
        let (listed, steps) = (&forecast.listed, &Vec::from_iter(&input.steps));
        // Sealing may wait for rayon's threads, so it cannot run on one of them.
        std::thread::scope(|scope| {
            let [held, denied] = &mut forecast.scenarios;
            scope.spawn(|| denied.run(listed, steps));
            held.run(listed, steps);
        });
        forecast
    }

    fn new(Start { origin, executor, tip, listed }: Start) -> Self {
        // Its blocks' ends are guesses, so their hashes would be too.
        let tip = tip.aside(Side::Unhashed);
        let scenario = |answer| Scenario {
            answer,
            pending: PendingBlock::on(executor, tip.clone()),
            sealed_work: 0,
            raised: Arc::default(),
            noted: (0, 0),
        };
        let scenarios = [Answer::Held, DENIED].map(scenario);
        Self { origin, listed: (tip.holds().len, listed), scenarios }
    }

    pub fn cursor(&self) -> ForecastCursor {
        let work = self.scenarios.iter().map(|it| it.sealed_work + it.pending.work()).sum();
        ForecastCursor { origin: self.origin, end: self.scenarios[0].pending.end(), work }
    }

    /// If every leg is held, and if every leg is denied, for a transaction that is sent at `now_ms`.
    pub fn outlooks(&self, now_ms: u64) -> [Outlook; 2] {
        self.scenarios.each_ref().map(|Scenario { pending, raised, .. }| Outlook {
            state: pending.snapshot_at(now_ms),
            deferred: pending.deferred_senders().collect(),
            raised: raised.clone(),
        })
    }
}

struct Scenario {
    /// To every question about legs that the hold list has not answered.
    answer: Answer,
    pending: PendingBlock,
    sealed_work: Work,
    raised: Arc<Raised>,
    /// How many of the pending block's raised nonces, and of its refusals, `raised` has taken in.
    noted: (usize, usize),
}

#[derive(Clone, Default)]
struct Raised {
    /// See [`PendingBlock::raised_nonces`].
    accounts: AddressSet,
    /// By their nonces, where their transactions were denied, or fell with one that was.
    denied: HashMap<(Address, u64), Position>,
}

impl Scenario {
    fn run(&mut self, (first_listed, listed): &(u64, Vec<HoldEntry>), steps: &[&Step]) {
        let Some(last) = steps.last() else { return };
        // A builder that came back now would name this end.
        let end_ms = next_cut_ms(self.pending.params(), last.timestamp_ms());
        let (first, assumed) = (self.pending.end(), self.answer.clone());
        let mut answers = |index: u64, question: &Question| {
            let entry = listed.get((index - first_listed) as usize);
            Some(match (entry.filter(|it| it.answers(question)), question) {
                (Some(entry), _) => entry.answer.clone(),
                (None, Question::Open { .. }) => Answer::End { end_ms, amendment: None },
                (None, Question::Legs { .. }) => assumed.clone(),
                (None, Question::Close(_) | Question::TimedClose(..) | Question::Rebuild) => {
                    Answer::Closed
                }
            })
        };
        loop {
            let rest = &steps[(self.pending.end().0 - first.0) as usize..];
            let stop = self.pending.run(rest, rest.len(), &mut answers);
            self.note_raises();
            if stop != Stop::Ended {
                return;
            }
            self.sealed_work += self.pending.work();
            self.pending.seal_and_become_child();
            self.noted = (0, 0);
        }
    }

    fn note_raises(&mut self) {
        let (raises, refusals) = (self.pending.raised_nonces(), self.pending.refusals());
        for &(_, address) in &raises[self.noted.0..] {
            Arc::make_mut(&mut self.raised).accounts.insert(address);
        }
        for it in &refusals[self.noted.1..] {
            let is_denied = it.denied.is_some() || it.reason == Reason::EarlierTransactionRefused;
            if is_denied && self.raised.accounts.contains(&it.tx.sender) {
                Arc::make_mut(&mut self.raised)
                    .denied
                    .insert((it.tx.sender, it.tx.nonce), it.position);
            }
        }
        self.noted = (raises.len(), refusals.len());
    }
}

/// One scenario at one moment, to read on any thread.
pub struct Outlook {
    pub state: PendingState,
    deferred: AddressSet,
    raised: Arc<Raised>,
}

impl Outlook {
    /// Whether `sender`'s next transaction is deferred.
    pub fn defers(&self, sender: Address) -> bool {
        self.deferred.contains(&sender)
    }

    /// Whether counting the account's transactions would fall short of its nonce.
    pub fn raises_nonce(&self, address: Address) -> bool {
        self.raised.accounts.contains(&address)
    }

    /// The nonce of such an account. Its transactions from `waiting_from` on count, although this
    /// scenario may deny them. Harrowgate has answered for earlier ones, perhaps since it was made.
    pub fn raised_nonce(&self, address: Address, waiting_from: Position) -> Option<u64> {
        let spent = self.raises_nonce(address).then(|| self.state.account(address).nonce)?;
        let denied_at = |nonce| self.raised.denied.get(&(address, nonce));
        (spent..).find(|nonce| denied_at(*nonce).is_none_or(|at| *at < waiting_from))
    }
}
