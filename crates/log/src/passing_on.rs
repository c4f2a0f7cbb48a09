//! A follower passes a call on to the leader for a caller that cannot reach that itself.

use std::time::Duration;

use kestrel_net::{CallError, Caller, Net};
use kestrel_protocol::Call;
use kestrel_raft::Replica;

use crate::Log;

/// No caller waits longer, and a call that is passed on ends when its caller gives up.
const LIMIT: Duration = Duration::from_secs(8);

/// The leader, if this caller's call should be passed on to it.
pub(crate) fn leader_for(net: &Net, log: &Replica<Log>, caller: &Caller) -> Option<String> {
    let leader = log.status().borrow().leader.clone();
    leader.filter(|leader| caller.last_resort && leader != net.name())
}

/// It ends if another replica takes over, so that the caller may try that one.
pub(crate) async fn call<C: Call>(
    net: &Net,
    log: &Replica<Log>,
    leader: &str,
    call: &C,
) -> Result<C::Reply, CallError> {
    let (peer, mut status) = (net.peer(leader), log.status());
    let replaced = status.wait_for(|status| status.leader.as_deref() != Some(leader));
    tokio::select! {
        reply = peer.call(call, LIMIT) => reply,
        () = async { drop(replaced.await) } => Err(kestrel_raft::Error::InDoubt.into()),
    }
}
