//! The calls that write to the log. Only the leader serves them, but a follower passes one on for a
//! caller that cannot reach the leader.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::TryFutureExt;
use kestrel_net::{CallError, Caller, Net};
use kestrel_protocol::{
    Position, Role, call,
    log::{Append, AppendReply, Appended, ControlRecord, Publish, SettleLog},
};
use kestrel_raft::Replica;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Command, Log, allowance::Allowances, passing_on, screening::Screen, settle::Settler, tail::Tail,
};

#[derive(Clone, Serialize, Deserialize)]
enum What {
    Append(Append),
    Publish(Vec<ControlRecord>),
    Settle,
}

/// A write, and who asked for it.
#[derive(Clone, Serialize, Deserialize)]
struct Write {
    name: String,
    role: Role,
    what: What,
}
call!(Write => Written, "/log/PassOn", &[Role::Log]);

#[derive(Serialize, Deserialize)]
struct Written {
    reply: AppendReply,
    /// Where the log ends after the write.
    end: Position,
}

#[derive(Clone)]
struct Writer {
    net: Net,
    log: Replica<Log>,
    tail: Arc<Tail>,
    settler: Arc<Settler>,
    screen: Arc<Screen>,
    allowances: Arc<Mutex<Allowances>>,
}

pub(crate) fn serve(net: &Net, log: &Replica<Log>, tail: &Arc<Tail>) {
    let writer = Writer {
        net: net.clone(),
        log: log.clone(),
        tail: tail.clone(),
        settler: Arc::new(Settler::new(log.clone(), tail.clone())),
        screen: Arc::new(Screen::new(net.clone())),
        allowances: Arc::default(),
    };
    let (appender, settler, publisher) = (writer.clone(), writer.clone(), writer.clone());
    net.handle(move |caller, call: Append| {
        appender.clone().take(caller, What::Append(call)).map_ok(|written| written.reply)
    });
    net.handle(move |caller, SettleLog| {
        settler.clone().take(caller, What::Settle).map_ok(|written| written.end)
    });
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
    async fn take(self, caller: Caller, what: What) -> Result<Written, CallError> {
        let write = Write { name: caller.name.to_string(), role: caller.role, what };
        let Some(leader) = passing_on::leader_for(&self.net, &self.log, &caller) else {
            return self.propose(write).await;
        };
        metrics::counter!("kestrel_log_writes_passed_on_total").increment(1);
        passing_on::call(&self.net, &self.log, &leader, &write).await
    }

    async fn propose(&self, Write { name, role, what }: Write) -> Result<Written, CallError> {
        let started = Instant::now();
        let answer = match what {
            What::Append(call) => self.append(&name, call).await?,
            What::Publish(records) => {
                self.allowances.lock().take(self.log.now_ms(), &name.as_str().into(), &records)?;
                self.log.propose(Command::publish(&name, role, records)?).await?
            }
            What::Settle => self.settler.settle().await.map(|()| None)?,
        };
        let (mark, served_ms) = (self.tail.fence().mark, started.elapsed().as_millis() as u32);
        Ok(Written { reply: AppendReply { mark, served_ms, answer }, end: self.tail.end() })
    }

    async fn append(&self, origin: &str, call: Append) -> Result<Option<Appended>, CallError> {
        let started = Instant::now();
        let round_trip = Duration::from_millis(call.round_trip_ms.into());
        // A barrier never falls, so the leader can spare the group a write that would be void.
        let is_void = self.log.status().borrow().leading && call.heard < self.tail.fence().barrier;
        let answer = match is_void {
            true => None,
            false => self.check_and_append(origin, call).await?,
        };
        if answer.is_none() {
            self.settler.allow_for(round_trip + started.elapsed());
            metrics::counter!("kestrel_log_void_appends_total").increment(1);
        }
        Ok(answer)
    }

    async fn check_and_append(
        &self,
        origin: &str,
        call: Append,
    ) -> Result<Option<Appended>, CallError> {
        // Callers try the followers too, which give their usual error for this and check nothing.
        if !self.log.status().borrow().leading {
            self.log.propose(Command::TICK).await?;
        }
        let (command, turn) = self.screen.pass(origin, call).await?;
        // A proposal takes its place in the queue when it is first polled.
        let (answer, ()) = futures::join!(self.log.propose(command), async { drop(turn) });
        Ok(answer?)
    }
}
