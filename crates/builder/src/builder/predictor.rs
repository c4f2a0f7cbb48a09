//! Answering execution's questions as Harrowgate should.

use kestrel_chain::Predictor;
use kestrel_protocol::{Answer, Question};

use super::book::Book;
use super::ends::Ends;

/// The answers for one step. A standby gives none, but still keeps its book up with the list.
pub struct Predictions<'a> {
    pub book: &'a mut Book,
    pub judges_legs: bool,
    pub ends: Option<Ends>,
}

impl Predictor for Predictions<'_> {
    fn leads(&self) -> bool {
        self.judges_legs
    }

    fn predict(&mut self, index: u64, question: &Question) -> Option<Answer> {
        match question {
            Question::Open { timestamp_ms, .. } => {
                Some(Answer::End { end_ms: self.ends?.name(*timestamp_ms)?, amendment: None })
            }
            Question::Legs { legs, timestamp_ms } => self.judges_legs.then(|| {
                self.book.rewind(index);
                self.book.judge(&legs.legs, *timestamp_ms)
            }),
        }
    }

    fn on_answer(&mut self, index: u64, question: &Question, answer: &Answer) {
        self.book.rewind(index);
        if let (Question::Legs { legs, .. }, Answer::Held) = (question, answer) {
            self.book.hold(index, &legs.legs);
        }
    }
}
