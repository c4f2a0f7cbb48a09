//! Lets an order for a forced recovery lapse, if it was not used when it was given.
//!
//! The operator gave up what the other replicas held at that time. If they have gone on since, a
//! forced start would also wipe out all that they have acknowledged meanwhile.

use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use kestrel_net::{Net, unix_ms};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Fatal, Machine, Replica, status::TICK, store::folder::Folder};

/// This bounds the loss if the others have gone on, and do not answer just now.
const LIFETIME: Duration = Duration::from_secs(10 * 60);
/// Replicas that are started together with the forced one may get going first, for this long.
const HEAD_START: Duration = Duration::from_secs(5);
const ASK_LIMIT: Duration = Duration::from_secs(4);

/// Asks how long ago a replica's process was first in touch with a leader, and last.
#[derive(Clone, Serialize, Deserialize)]
struct TimeInTouch;
call!(TimeInTouch => Option<[Duration; 2]>, "/raft/TimeInTouch", &[Role::Log, Role::Ledger]);

/// Answers a replica that is about to be forced.
pub async fn serve<M: Machine>(replica: &Replica<M>, net: &Net) -> ! {
    let span = Arc::new(Mutex::new(None::<[Instant; 2]>));
    let read = span.clone();
    net.handle(move |_, TimeInTouch| {
        ready(Ok(read.lock().map(|span| span.map(|at| at.elapsed()))))
    });
    loop {
        if replica.0.status.borrow().in_touch {
            span.lock().get_or_insert([Instant::now(); 2])[1] = Instant::now();
        }
        tokio::time::sleep(TICK).await;
    }
}

/// Why an order of this `age` has lapsed, given the other replicas' times in touch.
fn reason(
    age: Duration,
    in_touch: impl IntoIterator<Item = [Duration; 2]>,
) -> Option<&'static str> {
    let has_gone_on = |[first, last]: [Duration; 2]| first.min(age) > last + HEAD_START;
    match in_touch.into_iter().any(has_gone_on) {
        true => Some("the group has gone on since"),
        false => (age > LIFETIME).then_some("it is over ten minutes old"),
    }
}

/// Whether the folder's order stands, if it has one that may lapse.
pub async fn review(node: &Node, folder: &Folder) -> Result<Option<bool>, Fatal> {
    let Some(ordered_ms) = folder.ordered_ms()? else { return Ok(None) };
    let topology = node.net.topology();
    let peers = topology.of_role(node.role).filter(|peer| peer.name != node.name);
    let ask = async |name| node.net.peer(name).call(&TimeInTouch, ASK_LIMIT).await.ok().flatten();
    let in_touch = join_all(peers.map(|peer| ask(&peer.name))).await;
    let age = Duration::from_millis(unix_ms().abs_diff(ordered_ms));
    let reason = reason(age, in_touch.into_iter().flatten());
    if let Some(reason) = reason {
        tracing::warn!(
            "the order to force a recovery from this replica has lapsed, because {reason}; it starts \
             as an ordinary member. To force one, stop every replica of the group and give the order again"
        );
    }
    Ok(Some(reason.is_none()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_lapses_with_age_or_once_the_group_has_run_for_a_while_after_it() {
        let lapses = |age_s, in_touch_s: Option<[u64; 2]>| {
            let in_touch = in_touch_s.map(|span| span.map(Duration::from_secs));
            reason(Duration::from_secs(age_s), in_touch).is_some()
        };
        assert!(!lapses(60, None) && lapses(3_600, None));
        assert!(
            !lapses(60, Some([2, 0])) && lapses(60, Some([30, 0])) && lapses(60, Some([50, 20]))
        );
        assert!(!lapses(60, Some([9_000, 70])), "the group halted before the order");
    }
}
