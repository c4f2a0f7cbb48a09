//! Noticing within a second that this node is on the losing side of a partition.
//!
//! The feeds cannot tell that soon: they stand still for as long in every election, and the replicas at a
//! site that is cut off go on sending heartbeats. But in an election most replicas still answer. So once
//! neither group moves, the node knocks at every replica, and it is *isolated* if neither group's majority
//! answers.
//!
//! It also knocks now and then while all is well. That measures the round trips, and keeps a connection
//! open to each replica, so that the first call to a new leader needs no handshake.

use std::{collections::HashSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_protocol::Role;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::{Net, Peer, next_tick};

const GROUPS: [Role; 2] = [Role::Log, Role::Ledger];
const TICK: Duration = Duration::from_millis(50);
/// A group commits, and a feed sends, at least every 100 ms.
const STANDSTILL: Duration = Duration::from_millis(250);
/// A replica is given this long to answer, or this many of its round trips.
const ANSWER_TIME: Duration = Duration::from_millis(400);
const ROUND_TRIPS: u32 = 3;
/// In a standstill the pause between knocks is this share of its length, up to the usual pause.
const STANDSTILL_PER_PAUSE: u32 = 4;
const USUAL_PAUSE: Duration = Duration::from_secs(2);

impl Net {
    /// Keeps telling `report` whether this node is isolated. One that follows no feed never is.
    pub async fn watch_replicas(self, report: impl Fn(bool)) -> ! {
        let (mut knocks, mut awaited) = (FuturesUnordered::new(), HashSet::new());
        let (mut moved_at, mut still_for, mut knocked_at) = (None, Duration::ZERO, None::<Instant>);
        let mut ticks = interval_at(next_tick(TICK).deadline(), TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = ticks.tick() => {}
                Some((role, peer)) = knocks.next() => {
                    awaited.remove(Peer::name(&peer));
                    self.group(role).replace_lost_leader(&peer);
                    continue;
                }
            }
            // Ticks are counted, so that a stall of this process is not taken for the groups'.
            let last_move = self.link.contact.lock().moved_at;
            let is_still =
                std::mem::replace(&mut moved_at, last_move) == last_move && last_move.is_some();
            still_for = if is_still { still_for + TICK } else { Duration::ZERO };
            let pause = match still_for >= STANDSTILL {
                true => USUAL_PAUSE.min(still_for / STANDSTILL_PER_PAUSE),
                false => USUAL_PAUSE,
            };
            if knocked_at.is_none_or(|at| at.elapsed() >= pause) {
                knocked_at = Some(Instant::now());
                for role in GROUPS {
                    let due = self
                        .replicas(role)
                        .into_iter()
                        .filter(|it| awaited.insert(it.name().to_owned()));
                    knocks.extend(due.map(|peer| async move { (role, peer.knock().await) }));
                }
            }
            let is_late = still_for >= STANDSTILL + ANSWER_TIME;
            report(is_late && !GROUPS.iter().any(|role| majority_answers(&self.replicas(*role))));
        }
    }

    fn replicas(&self, role: Role) -> Vec<Peer> {
        self.topology().of_role(role).map(|node| self.peer(&node.name)).collect()
    }
}

fn majority_answers(replicas: &[Peer]) -> bool {
    let answers = |it: &&Peer| it.unanswered_for() < ANSWER_TIME.max(ROUND_TRIPS * it.round_trip());
    replicas.iter().filter(answers).count() > replicas.len() / 2
}
