//! The table on the network. Only the leader has one, and each term starts a new one.

use std::sync::Arc;
use std::time::Duration;

use kestrel_net::{CallError, Caller, Net};
use kestrel_protocol::jobs::{Assign, PostBlocks, Renew};
use kestrel_protocol::{Call, Role};
use kestrel_raft::Replica;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{JobTable, Place};
use crate::{Log, passing_on};

/// The prover's next renewal repeats an assignment that does not arrive.
const ASSIGN_LIMIT: Duration = Duration::from_secs(3);

struct Server {
    net: Net,
    log: Replica<Log>,
    began: Instant,
    /// With the term in which it began.
    table: Mutex<(u64, JobTable)>,
}

pub fn serve(net: &Net, log: &Replica<Log>) {
    let (began, table) = (Instant::now(), Mutex::default());
    let posts = Arc::new(Server { net: net.clone(), log: log.clone(), began, table });
    let renewals = posts.clone();
    net.handle(move |caller, call: PostBlocks| {
        posts.clone().take(caller, call.builder.clone(), call, JobTable::post)
    });
    net.handle(move |caller, call: Renew| {
        let topology = renewals.net.topology();
        let node = topology.node(&call.prover);
        let place = node.map(|it| Place { site: it.site.clone(), machine: it.host.clone() });
        renewals.clone().take(caller, call.prover.clone(), call, |table, now_ms, call| {
            table.renew(now_ms, place.unwrap_or_default(), call)
        })
    });
}

impl Server {
    /// Serves a call that is made in the name of the node `name`.
    async fn take<C: Call>(
        self: Arc<Self>,
        caller: Caller,
        name: String,
        call: C,
        apply: impl FnOnce(&mut JobTable, u64, C) -> Result<C::Reply, CallError>,
    ) -> Result<C::Reply, CallError> {
        if caller.role != Role::Log && *caller.name != name {
            return Err(CallError::Denied(format!("{} may not speak for {name}", caller.name)));
        }
        if let Some(leader) = passing_on::leader_for(&self.net, &self.log, &caller) {
            return passing_on::call(&self.net, &self.log, &leader, &call).await;
        }
        let status = self.log.status().borrow().clone();
        if !status.leading {
            return Err(CallError::NotLeader { hint: status.leader });
        }
        let (term, table) = &mut *self.table.lock();
        if std::mem::replace(term, status.term) != status.term {
            *table = JobTable::default();
        }
        let reply = apply(table, self.began.elapsed().as_millis() as u64, call)?;
        table.assign().into_iter().for_each(|(prover, call)| self.send(&prover, call));
        Ok(reply)
    }

    fn send(&self, prover: &str, call: Assign) {
        let prover = self.net.peer(prover);
        self.net.spawn(async move {
            if let Err(error) = prover.call(&call, ASSIGN_LIMIT).await {
                tracing::debug!(%error, prover = prover.name(), "cannot assign a job");
            }
        });
    }
}
