//! How long the status queries after the drain may take.
//!
//! An overload can leave millions of sends to ask about, so no one deadline suits them all.

use std::time::Duration;

use super::Interrupted;
use crate::history::{Time, TxId};

/// Old transactions are looked up in the archive. A batch of thousands would be late, and be sent again.
const AT_ONCE: usize = 256;
/// How long one batch may take, once the drain's time is over.
const PATIENCE: Duration = Duration::from_secs(30);

pub trait Inquirer {
    fn now(&self) -> Time;

    /// Whether some transaction still has no outcome, or some edit no answer.
    fn is_draining(&self) -> bool;

    /// Returns whether every status came by `give_up_at`.
    fn ask(&mut self, txs: &[TxId], give_up_at: Time) -> Result<bool, Interrupted>;
}

/// Returns whether every status came. Answers earn no more time for what missed the drain's end.
pub fn ask_about_all(
    inquirer: &mut impl Inquirer,
    txs: &[TxId],
    drain_end: Time,
) -> Result<bool, Interrupted> {
    let mut give_up_at = drain_end.max(inquirer.now() + PATIENCE);
    for batch in txs.chunks(AT_ONCE) {
        if !inquirer.is_draining() {
            give_up_at = give_up_at.max(inquirer.now() + PATIENCE);
        }
        if !inquirer.ask(batch, give_up_at)? {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes that answer a batch in a second, until they fall silent.
    struct Nodes {
        now: Time,
        silent_from: Time,
        is_draining: bool,
    }

    impl Inquirer for Nodes {
        fn now(&self) -> Time {
            self.now
        }

        fn is_draining(&self) -> bool {
            self.is_draining
        }

        fn ask(&mut self, _: &[TxId], give_up_at: Time) -> Result<bool, Interrupted> {
            let answers = self.now < self.silent_from && self.now < give_up_at;
            self.now = if answers { self.now + Duration::from_secs(1) } else { give_up_at };
            Ok(answers)
        }
    }

    /// The result of 200 batches beside a drain that ends at 60 s, and the second at which it came.
    fn ask(silent_from_s: u64, is_draining: bool) -> (bool, u64) {
        let at = |second: u64| Time::from_ms(second * 1000);
        let mut nodes = Nodes { now: at(0), silent_from: at(silent_from_s), is_draining };
        let answered = ask_about_all(&mut nodes, &[0; 200 * AT_ONCE], at(60)).unwrap();
        (answered, nodes.now.ms() / 1000)
    }

    #[test]
    fn nodes_that_keep_answering_are_asked_to_the_end() {
        assert_eq!(ask(1000, false), (true, 200));
    }

    #[test]
    fn silent_nodes_and_a_late_outcome_get_no_more_time() {
        assert_eq!(ask(0, false), (false, 60));
        assert_eq!(ask(100, false), (false, 130));
        assert_eq!(ask(1000, true), (false, 60));
    }
}
