//! A seed draws the steps of several leaders, with calls that fail, land late or lose their replies.
//! After each step a restore must find every row that a leader has seen archived, and no other.

use kestrel_archive::testing::Fault;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::Log;
use crate::{
    Tail,
    manifest::{Writer, convert},
};

const SEEDS: u64 = 24;
const STEPS: usize = 200;

struct Leader {
    /// As it was when this leader was deposed, if it has been.
    log: Log,
    tail: Tail,
    writer: Option<Writer>,
}

impl Leader {
    fn of(log: Log) -> Self {
        Self { tail: log.tail(), log, writer: None }
    }

    /// Returns true if the archive now has every row.
    async fn step(&mut self, rng: &mut StdRng) -> bool {
        let Self { log, tail, writer } = self;
        match (rng.random_range(0..10), writer.as_mut()) {
            (0..3, _) => return log.store_piece(tail).await == Ok(true),
            (3..6, _) => _ = log.archive_next().await,
            (_, None) => *writer = log.writer().await.ok(),
            (6..8, Some(writer)) => _ = log.extend(writer).await,
            (8, Some(writer)) => _ = writer.check(log.tables.clone()).await,
            _ => _ = (convert(&log.archive).await, log.load().await),
        }
        false
    }
}

async fn run(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut leader = Leader::of(Log::new());
    let (store, mut deposed) = (leader.log.store.clone(), Leader::of(leader.log.clone()));
    let (mut rows, mut archived) = (Vec::new(), 0);
    for step in 0..STEPS {
        let (before, mut faults) = (store.objects().clone(), StdRng::seed_from_u64(rng.random()));
        store.set_faults(move |_, _| {
            [Fault::Away, Fault::Late, Fault::ReplyLost].get(faults.random_range(0..30)).copied()
        });
        let drawn = rng.random_range(0..60);
        match drawn {
            0..14 => {
                rows.push(rng.random_range(1..=u8::MAX));
                leader.log.append(rows[rows.len() - 1]);
                if drawn < 7 {
                    leader.log.progress.seal(&mut leader.log.tables);
                }
            }
            14..48 if leader.step(rng).await => archived = rows.len(),
            48..52 => _ = deposed.step(rng).await,
            52..54 => store.deliver_late(),
            54..56 => {
                let next = Leader::of(leader.log.clone());
                deposed = std::mem::replace(&mut leader, next);
            }
            56..59 => {
                let lost = leader.log.keys("manifest").choose(rng).cloned();
                lost.iter().for_each(|key| _ = store.objects().remove(key));
            }
            _ => {}
        }
        store.set_faults(|_, _| None);
        // A late repair covers the same rows as the page that it finds, but may give them other times.
        for (key, bytes) in before.iter().filter(|(key, _)| !key.contains("/pages/")) {
            assert!(store.objects().get(key).is_none_or(|now| now == bytes), "{key} has changed");
        }

        // A restored log has no history of its own until it has stored something.
        let (log, mut histories) = (&leader.log, leader.log.survey().await.histories);
        histories.sort_by_key(|history| history.end());
        let mut found = None;
        while found.is_none()
            && let Some(history) = histories.pop()
        {
            let mut restored = log.restored(&history);
            restored.load().await;
            let is_right = rows.starts_with(&restored.served().await);
            assert!(is_right || history.lineage != Some(log.lineage), "seed {seed}, step {step}");
            found = is_right.then_some(history);
        }
        let reached = found.as_ref().map_or(0, |history| history.end().0 as usize);
        assert!(reached >= archived, "seed {seed}, step {step}: {reached} of {archived} rows");
        if let Some(history) = found.filter(|_| drawn == 59) {
            let next = Leader::of(log.restored(&history));
            deposed = std::mem::replace(&mut leader, next);
            rows.truncate(reached);
            // The old leader may go on to store rows that the restored log never has.
            archived = 0;
        }
    }
}

#[tokio::test]
async fn through_crashes_late_uploads_and_lost_pages_a_restore_finds_all_that_was_archived() {
    for seed in 0..SEEDS {
        run(seed).await;
    }
}
