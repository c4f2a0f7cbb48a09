//! What a verifier does about a false block, and about its mandate once it has any alarm.
//!
//! An alarm closes a node's connections. To builders that looks like an absence, which a mandate would
//! cover. So the verifier takes the mandate out of force, and the chain stops as it would without one.

use std::time::Duration;

use kestrel_chain::{DeriveError, Diverged};
use kestrel_node::{Alarm, Node};
use kestrel_protocol::{Role, ledger::Heartbeat, mandates::Suspend};

const REPEAT_PAUSE: Duration = Duration::from_secs(1);

/// Without mandates this participant has confirmed every block, so one that it cannot derive shows a
/// fault of this process, which a restart may mend. With them the block may be false.
pub fn false_block(diverged: &Diverged, ledger: &Heartbeat) -> Option<Alarm> {
    let Diverged { number, cause } = diverged;
    let is_evidence = ledger.may_have_mandates && !matches!(cause, DeriveError::UnknownVersion(_));
    is_evidence.then(|| {
        Alarm::new("false_block", format!("Harrowgate committed block {number}, but {cause}."))
    })
}

/// Does nothing on a node of another role.
pub async fn suspend_mandate(node: &Node) {
    let call = Suspend { generation: node.data.generation() };
    if node.role == Role::Verifier
        && let Err(error) = node.net.group(Role::Ledger).call_patiently(&call).await
    {
        tracing::warn!(%error, "cannot suspend this participant's mandate yet");
    }
}

/// For as long as the alarm stands, since a mandate that was signed before it may still be on its way.
/// Such a mandate is in force until the next repeat.
pub async fn keep_mandate_suspended(node: Node) {
    if node.role != Role::Verifier {
        return;
    }
    loop {
        suspend_mandate(&node).await;
        tokio::time::sleep(REPEAT_PAUSE).await;
    }
}
