//! Saving the last sealed block with the verdicts up to it, and starting from there.
//!
//! After such a start the verifier cannot derive the blocks that were in flight, and has only those
//! verdicts for them. Whenever they would not do, it starts again from a committed block.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{Block, Chain};
use kestrel_follower::{Checkpoints, Fate, Follower};
use kestrel_node::Node;
use kestrel_protocol::{Role, ledger::GetHead};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::node::Shared;

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A block in flight commits within the floor, unless something is wrong. It is given this many.
const FLOORS: u64 = 2;

pub fn offer(chain: &Chain, shared: &Shared, checkpoints: &Checkpoints) {
    let committed = chain.head().header.number.min(chain.ledger().number);
    // Until Harrowgate's first update, nothing is known to be committed.
    if chain.ledger().time_ms > 0 {
        checkpoints.offer_tip(chain.tip(), committed, || {
            let verifier = shared.verifier.read();
            let note = postcard::to_stdvec(&verifier.in_flight(chain, committed));
            note.expect("verdicts can be encoded").into()
        });
    }
}

/// Takes the verdicts that were saved. The future ends, with the reason, if the start was in vain.
pub fn watch(
    node: &Node,
    shared: &Arc<Shared>,
    follower: &Follower,
    has_key: watch::Receiver<bool>,
) -> impl Future<Output = &'static str> + use<> {
    shared.verifier.write().take(postcard::from_bytes(&follower.note).unwrap_or_default());
    let mut fate = follower.inputs.fate_of_start();
    let limit = Duration::from_millis(FLOORS * follower.head.params.floor_ms());
    let lacks = until_verdicts_lack(node.clone(), shared.clone(), follower.head.clone(), has_key);
    async move {
        let settled = async { fate.wait_for(|fate| *fate != Fate::InFlight).await.map(|it| *it) };
        let why = tokio::select! {
            biased;
            fate = settled => matches!(fate, Ok(Fate::Lost)).then_some("the saved block was lost"),
            () = lacks => Some("the saved verdicts predate a change of key or a recovery of the log"),
            () = sleep(limit) => Some("the saved block is still not committed"),
        };
        match why {
            Some(why) => why,
            None => pending().await,
        }
    }
}

/// Looks again whenever the verifier has asked which key to sign with, or the log has been recovered.
async fn until_verdicts_lack(
    node: Node,
    shared: Arc<Shared>,
    start: Arc<Block>,
    mut has_key: watch::Receiver<bool>,
) {
    let mut log_forced_s = shared.log_forced_s.subscribe();
    loop {
        let has_log_answered = log_forced_s.borrow_and_update().is_some();
        if *has_key.borrow_and_update() && has_log_answered {
            let Ok(head) = node.net.group(Role::Ledger).call_patiently(&GetHead).await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            if !shared.verifier.read().has_taken(head.number, &start) {
                return;
            }
        }
        tokio::select! {
            Ok(()) = has_key.changed() => {}
            _ = log_forced_s.changed() => {}
        }
    }
}
