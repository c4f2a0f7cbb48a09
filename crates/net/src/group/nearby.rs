//! What a replica at the caller's own site can do for it while the leader is far away.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{
    Group,
    search::{AGE_PER_PAUSE, RETRY_AFTER},
};
use crate::{FAR, Peer, fanout::Sources};

/// A near replica that another has beaten to an answer is left alone for this long.
const AVOIDED_FOR: Duration = Duration::from_secs(10);

impl Group {
    /// The same group, for linearizable reads. They go to a replica at this site if the leader is far
    /// away, since that needs one round trip between sites, and going to the leader needs two.
    pub fn for_reads(self) -> Self {
        Self { is_for_reads: true, ..self }
    }

    /// The replica to ask before the leader.
    pub(super) fn first_choice(&self) -> Option<String> {
        let leader = self.is_for_reads.then(|| self.leader())??;
        let mut near = self.near_replicas(&leader);
        let avoided = &mut self.experience.lock().avoided;
        avoided.retain(|_, since| since.elapsed() < AVOIDED_FOR);
        near.retain(|name| !avoided.contains_key(name));
        near.into_iter().next()
    }

    pub(super) fn avoid(&self, name: String) {
        self.experience.lock().avoided.insert(name, Instant::now());
    }

    /// This site's replicas that answer, in this node's own order, or none unless `leader` is far away.
    fn near_replicas(&self, leader: &str) -> Vec<String> {
        if self.net.peer(leader).round_trip() < FAR {
            return Vec::new();
        }
        let (topology, me) = (self.net.topology(), self.net.name());
        let is_near = |name: &str| topology.site(name) == topology.site(me);
        if is_near(leader) {
            return Vec::new();
        }
        let mut replicas = Sources::replicas(&topology, me, self.role);
        replicas.retain(|name| is_near(name) && !self.net.peer(name).is_out_of_reach());
        replicas
    }

    /// Once a call is overdue, keeps asking a near replica who leads. Trying the far ones in turn would
    /// find a new leader several round trips late.
    pub(super) async fn inquire_after(&self, delay: Duration) -> ! {
        let started = Instant::now();
        sleep(delay).await;
        loop {
            let pause = RETRY_AFTER.max(started.elapsed() / (2 * AGE_PER_PAUSE));
            let near = self.leader().and_then(|leader| self.near_replicas(&leader).pop());
            let Some(near) = near else { break };
            if let Some(named) = self.net.peer(&near).who_leads().await {
                // Unless the name is news, another call may know better.
                let mut experience = self.experience.lock();
                if experience.named_nearby.insert(self.role, named.clone()).as_ref() != Some(&named)
                {
                    experience.follow(self.role, named);
                }
            }
            sleep(pause).await;
        }
        std::future::pending().await
    }

    /// Takes the word of a replica that has just been asked, if the known leader is out of reach.
    pub(crate) fn replace_lost_leader(&self, asked: &Peer) {
        if self.leader().is_some_and(|leader| self.net.peer(&leader).is_out_of_reach())
            && asked.unanswered_for().is_zero()
            && let Some(named) = asked.named_leader()
        {
            self.experience.lock().follow(self.role, named);
        }
    }
}
