//! The calls that write to the log. Only the leader serves them, but a follower passes one on for a
//! caller that cannot reach the leader.
//!
//! The log takes a repeated append again. So a follower passes each call on just once, and the caller
//! knows of every attempt that may have been applied.

use std::{sync::Arc, time::Duration};

use kestrel_net::{CallError, Caller, Net};
use kestrel_protocol::{
    Role, call,
    log::{AppendBy, AppendReply, ControlRecord, Publish},
};
use kestrel_raft::Replica;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Command, Log, allowance::Allowances};

/// No caller waits longer, and a call that is passed on ends when its caller gives up.
const PASS_ON_LIMIT: Duration = Duration::from_secs(8);

#[derive(Clone, Serialize, Deserialize)]
enum What {
    Append(AppendBy),
    Publish(Vec<ControlRecord>),
}

/// A write, and who asked for it. The reply has the leader's clock, on which deadlines rest.
#[derive(Clone, Serialize, Deserialize)]
struct Write {
    name: String,
    role: Role,
    what: What,
}
call!(Write => AppendReply, "/log/PassOn", &[Role::Log]);

#[derive(Clone)]
struct Writer {
    net: Net,
    log: Replica<Log>,
    allowances: Arc<Mutex<Allowances>>,
}

pub(crate) fn serve(net: &Net, log: &Replica<Log>) {
    let writer = Writer { net: net.clone(), log: log.clone(), allowances: Arc::default() };
    let (appender, publisher) = (writer.clone(), writer.clone());
    net.handle(move |caller, call: AppendBy| appender.clone().take(caller, What::Append(call)));
    net.handle(move |caller, Publish(records)| {
        let written = publisher.clone().take(caller, What::Publish(records));
        async { written.await.map(drop) }
    });
    net.handle(move |caller: Caller, write: Write| {
        let writer = writer.clone();
        async move {
            match caller.group() == Some(&writer.log.identity().to_string()) {
                true => writer.propose(write).await,
                false => Err(CallError::Unavailable("the caller is of another group".into())),
            }
        }
    });
}

impl Writer {
    async fn take(self, caller: Caller, what: What) -> Result<AppendReply, CallError> {
        let write = Write { name: caller.name.to_string(), role: caller.role, what };
        let leader = self.log.status().borrow().leader.clone();
        match leader.filter(|leader| caller.last_resort && leader != self.net.name()) {
            Some(leader) => self.pass_on(&leader, write).await,
            None => self.propose(write).await,
        }
    }

    async fn propose(&self, Write { name, role, what }: Write) -> Result<AppendReply, CallError> {
        let command = match what {
            What::Append(call) => Command::append(&name, call)?,
            What::Publish(records) => {
                self.allowances.lock().take(self.log.now_ms(), &name.as_str().into(), &records)?;
                Command::publish(&name, role, records)?
            }
        };
        let answer = self.log.propose(command).await?;
        Ok(AppendReply { now_ms: self.log.now_ms(), answer })
    }

    /// It ends if another replica takes over, so that the caller may try that one.
    async fn pass_on(&self, leader: &str, write: Write) -> Result<AppendReply, CallError> {
        metrics::counter!("kestrel_log_writes_passed_on_total").increment(1);
        let (peer, mut status) = (self.net.peer(leader), self.log.status());
        let replaced = status.wait_for(|status| status.leader.as_deref() != Some(leader));
        tokio::select! {
            reply = peer.call(&write, PASS_ON_LIMIT) => reply,
            () = async { drop(replaced.await) } => Err(kestrel_raft::Error::InDoubt.into()),
        }
    }
}
