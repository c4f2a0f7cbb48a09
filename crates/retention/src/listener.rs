//! What a leader has heard of the other group, which it stores with each piece.
//!
//! A restore takes the last word of a group to mean that it did not run later. That holds only if
//! somebody has been listening ever since. So a new leader goes on from the last one's word if that
//! reached the archive just before, and after any longer gap it says that it does not know.

#[cfg(test)]
mod search;

use std::time::Duration;

use kestrel_archive::Error;
use kestrel_raft::{Machine, Replica};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{PIECE_INTERVAL, RESTORE_LOSS, while_leading};

/// How long the other group has to answer.
pub const ASK_LIMIT: Duration = Duration::from_secs(10);
/// A leader that has not finished asking for this long was paused or deposed.
const LONGEST_ROUND: Duration = ASK_LIMIT.saturating_add(PIECE_INTERVAL.saturating_mul(2));

/// The last word, and when this leader last made sure that there is no later one.
pub struct Listener<Word>(Mutex<Option<(Word, Instant)>>);

impl<Word> Default for Listener<Word> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<Word: Copy> Listener<Word> {
    /// `None` means that the other group may have run until now.
    pub fn last_word(&self) -> Option<Word> {
        self.0.lock().filter(|(_, asked)| asked.elapsed() <= LONGEST_ROUND).map(|(word, _)| word)
    }

    /// `archived` gives the word in this history's newest piece, and that piece's time.
    pub async fn run<M: Machine, Archived, Answer>(
        &self,
        replica: &Replica<M>,
        archived: impl Fn() -> Archived,
        ask: impl Fn() -> Answer,
    ) -> !
    where
        Archived: Future<Output = Result<Option<(Word, u64)>, Error>>,
        Answer: Future<Output = Option<Word>>,
    {
        while_leading(replica, || self.listen(replica.now_ms(), archived(), &ask)).await
    }

    async fn listen<Answer: Future<Output = Option<Word>>>(
        &self,
        began_ms: u64,
        archived: impl Future<Output = Result<Option<(Word, u64)>, Error>>,
        ask: impl Fn() -> Answer,
    ) {
        self.set(None);
        let inherit = async {
            if let Ok(Some((word, stored_ms))) = archived.await
                && Duration::from_millis(began_ms.saturating_sub(stored_ms)) <= RESTORE_LOSS
            {
                self.set(self.last_word().or(Some(word)));
            }
        };
        let keep_asking = async {
            loop {
                self.set(ask().await.or_else(|| self.last_word()));
                sleep(PIECE_INTERVAL).await;
            }
        };
        tokio::join!(inherit, keep_asking);
    }

    fn set(&self, word: Option<Word>) {
        *self.0.lock() = word.map(|word| (word, Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_word_outlives_an_election_but_no_time_in_which_nobody_listened() {
        let listener = Listener::default();
        for (began_ms, answer, word) in
            [(5_000, Some(8), Some(8)), (60_000, None, None), (5_000, None, Some(7))]
        {
            let term = listener.listen(began_ms, ready(Ok(Some((7, 1_000)))), || ready(answer));
            timeout(Duration::from_secs(100), term).await.unwrap_err();
            assert_eq!(listener.last_word(), word);
        }
        sleep(2 * LONGEST_ROUND).await;
        assert_eq!(listener.last_word(), None);
    }
}
