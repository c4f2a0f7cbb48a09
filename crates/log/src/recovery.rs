//! Telling Harrowgate which history the log has, so that no block commits over lost records, and
//! taking the log's limits from Harrowgate's head. Every replica does both, since the leader may be
//! cut off from Harrowgate. Each also passes that head on, to rpc nodes that reach nobody else.

use std::time::Duration;

use kestrel_net::{CallError, Net};
use kestrel_node::heard::Heard;
use kestrel_protocol::{
    Role,
    ledger::{GetHead, LogRecovery, NoteLogRecovery},
};
use kestrel_raft::Replica;

use crate::{Command, Log, Request};

/// Harrowgate builds nothing after its own recovery until the log has reported, so each replica looks
/// this often.
const PERIOD: Duration = Duration::from_millis(250);

pub(crate) async fn keep_reporting(net: &Net, replica: &Replica<Log>) {
    let heard = Heard::serve(net);
    loop {
        if let Err(error) = report(net, replica, &heard).await {
            tracing::debug!(%error, "cannot compare the log's history with Harrowgate's");
        }
        kestrel_net::next_tick(PERIOD).await;
    }
}

async fn report(net: &Net, replica: &Replica<Log>, heard: &Heard) -> Result<(), CallError> {
    let ledger = net.group(Role::Ledger);
    // These are read first, so that a head which differs is the newer of the two.
    let terms = replica.read(|log, _| log.terms());
    let head = ledger.call_patiently(&GetHead).await?;
    heard.note(head);
    if !replica.status().borrow().in_touch || head.generation != replica.identity().generation {
        return Ok(());
    }
    // Whatever a late copy of this sets is put right by the next.
    if let Some(new) = head.terms.filter(|new| new.log != terms) {
        replica.submit(Command::V2(Request::SetTerms(new.log.into()))).await?;
    }
    if head.log_forced_s == Some(replica.forced_s()) {
        return Ok(());
    }
    // A replica that has been cut off, or has yet to apply its own recovery, must not speak for the log.
    replica.barrier().await?;
    let log = LogRecovery { forced_s: replica.forced_s(), now_ms: replica.now_ms() };
    ledger.call_patiently(&NoteLogRecovery(Some(log))).await
}
