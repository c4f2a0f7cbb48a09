//! Answering execution's questions as Harrowgate should.

use kestrel_chain::{Chain, Predictor};
use kestrel_protocol::notices::Named;
use kestrel_protocol::{Amendment, Answer, Fork, Question};

use super::book::Book;
use super::ends::Ends;
use super::holds::Predicted;

/// The answers for one step. A standby gives none, but still keeps its book up with the list.
pub struct Predictions<'a> {
    pub book: &'a mut Book,
    pub predicted: &'a mut Predicted,
    pub judges_legs: bool,
    pub closes_block: bool,
    pub ends: Option<Ends>,
    pub amendment: Option<Amendment>,
}

/// What Harrowgate says that the head's child starts with, if that is the pending block. One that
/// only names a recovery is not predicted, which costs a round trip.
pub fn due_amendment(chain: &Chain) -> Option<Amendment> {
    let version = chain.ledger().protocol_version;
    let is_due = chain.tip().manifest.version().max(Fork::HoldList.first_version()) < version
        && !chain.is_sealing();
    let recoveries = chain.ledger().recoveries();
    is_due.then(|| Amendment::new(version, chain.params().clone()).after(recoveries))
}

impl Predictor for Predictions<'_> {
    fn leads(&self) -> bool {
        self.judges_legs
    }

    fn predict(&mut self, index: u64, question: &Question) -> Option<Answer> {
        self.predicted.rewind(index);
        match question {
            Question::Open { timestamp_ms, .. } => {
                let end_ms = self.ends?.name(*timestamp_ms)?;
                Some(Answer::end(
                    end_ms,
                    self.amendment.take(),
                    self.ends?.cutoff(*timestamp_ms, end_ms),
                ))
            }
            Question::Legs { legs, timestamp_ms } => self.judges_legs.then(|| {
                let version = self.book.version().expect("it has a copy to judge with");
                self.predicted.note(Named { index, version });
                self.book.rewind(index);
                self.book.judge(&legs.legs, *timestamp_ms)
            }),
            Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => {
                self.closes_block.then_some(Answer::Closed)
            }
        }
    }

    fn on_answer(&mut self, index: u64, question: &Question, answer: &Answer) {
        self.book.rewind(index);
        if let (Question::Legs { legs, .. }, Answer::Held) = (question, answer) {
            self.book.hold(index, &legs.legs);
        }
    }
}
