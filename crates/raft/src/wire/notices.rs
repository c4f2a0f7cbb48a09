//! Lets the next entry carry the news of a commit.
//!
//! After each commit openraft sends every follower an append with no entries, which doubles the
//! messages. The next append says all that it would have, so it is dropped if one follows soon.
//! Nobody waits for a follower to apply a routine entry, so it hears of several commits at once.

use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use openraft::{EntryPayload, raft::AppendEntriesRequest};
use tokio::time::{Instant, timeout_at};

use crate::{
    queue::Priority,
    types::{Entry, LogId, Types},
};

/// A little over the longest gap between routine entries.
const LONGEST_WAIT: Duration = Duration::from_millis(12);
/// How seldom a stream of routine entries tells of commits. Each time costs the follower four wake-ups.
const NEWS_INTERVAL: Duration = Duration::from_millis(15);

type Request = AppendEntriesRequest<Types>;

struct Notices<S> {
    requests: S,
    /// The last urgent entry that the follower was sent and does not know to be committed.
    urgent: Option<u64>,
    /// The last commit that the follower was told of, and when.
    told: Option<(Option<LogId>, Instant)>,
}

/// `requests`, less the commit notices that a later request makes needless.
pub fn without_needless<S>(requests: S) -> impl Stream<Item = Request>
where
    S: Stream<Item = Request> + Unpin,
{
    let notices = Notices { requests: requests.fuse(), urgent: None, told: None };
    stream::unfold(notices, async |mut notices| Some((notices.next().await?, notices)))
}

impl<S: Stream<Item = Request> + Unpin> Notices<S> {
    async fn next(&mut self) -> Option<Request> {
        let mut request = self.requests.next().await?;
        let deadline = Instant::now() + LONGEST_WAIT;
        while request.entries.is_empty()
            && self.urgent.is_none()
            && let Ok(Some(later)) = timeout_at(deadline, self.requests.next()).await
        {
            request = later;
        }
        let newest = request.entries.iter().rfind(|entry| is_urgent(entry));
        if !request.entries.is_empty()
            && self.urgent.or(newest.map(|entry| entry.log_id.index)).is_none()
            && let Some((told, _)) = self.told.filter(|(_, at)| at.elapsed() < NEWS_INTERVAL)
        {
            // The notice of this entry's own commit will make up for it, if nothing else does.
            request.leader_commit = told;
        } else {
            self.told = Some((request.leader_commit, Instant::now()));
        }
        let committed = request.leader_commit.map(|id| id.index);
        self.urgent = newest.map(|entry| entry.log_id.index).or(self.urgent);
        self.urgent.take_if(|urgent| Some(*urgent) <= committed);
        Some(request)
    }
}

fn is_urgent(entry: &Entry) -> bool {
    !matches!(&entry.payload, EntryPayload::Normal(batch) if batch.priority == Priority::Routine)
}

#[cfg(test)]
mod tests {
    use openraft::vote::RaftLeaderId;

    use super::*;
    use crate::types::{Batch, LeaderId, Vote};

    fn append(entry: Option<(u64, Priority)>, committed: u64) -> Request {
        let id = |index| LogId::new(LeaderId::new(1, 1), index);
        let entry = entry.map(|(index, priority)| {
            let (rejoining, commands, incarnations) = Default::default();
            let batch = Batch { clock_ms: 0, priority, rejoining, commands, incarnations };
            Entry { log_id: id(index), payload: EntryPayload::Normal(batch) }
        });
        Request {
            vote: Vote::new_committed(1, 1),
            prev_log_id: None,
            entries: entry.into_iter().collect(),
            leader_commit: Some(id(committed)),
        }
    }

    /// How many entries each request that is sent has, and the commit that it tells of.
    async fn sent(requests: impl Stream<Item = Request>, count: usize) -> Vec<(usize, u64)> {
        let sent = without_needless(Box::pin(requests.chain(stream::pending())));
        let summary = |sent: Request| (sent.entries.len(), sent.leader_commit.unwrap().index);
        sent.map(summary).take(count).collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn routine_entries_tell_of_commits_now_and_then_and_the_last_is_always_told() {
        let entries = stream::iter(1..=5).then(async |index| {
            tokio::time::sleep(NEWS_INTERVAL * 2 / 5).await;
            append(Some((index, Priority::Routine)), index - 1)
        });
        let requests = entries.chain(stream::iter([append(None, 5)]));
        assert_eq!(sent(requests, 6).await, [(1, 0), (1, 0), (1, 0), (1, 3), (1, 3), (0, 5)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_notice_is_dropped_only_for_a_routine_entry_and_only_if_another_append_follows() {
        let requests = [
            append(Some((1, Priority::Routine)), 0),
            append(None, 1),
            append(Some((2, Priority::Urgent)), 1),
            append(None, 2),
            append(Some((3, Priority::Routine)), 2),
            append(None, 3),
        ];
        assert_eq!(sent(stream::iter(requests), 5).await, [(1, 0), (1, 1), (0, 2), (1, 2), (0, 3)]);
    }
}
