//! Barriers for answers that depend on what other nodes have accepted. Each asks the log
//! where it ends, and waits for this node to get that far.

use std::{sync::Arc, time::Instant};

use futures::future::{BoxFuture, pending};
use kestrel_admission::Request;
use kestrel_net::{
    Group, HEARTBEAT_INTERVAL,
    batcher::{Batcher, Full, Shape},
};
use kestrel_protocol::{
    Call, Position,
    log::{GetLogEnd, SettleLog},
};
use kestrel_rpc_types::{
    cpu::within,
    error::{Error, Result},
    limits::{CATCH_UP_TIME, LONGEST_LOOKUP_TIME, LOOKUP_TIME, QUEUED_LOOKUPS},
};
use tokio::time::sleep;

use crate::follow::progress::Progress;

/// One call answers all who waited for it, so a flood of reads costs the log's leader nothing more.
const LOG_ENDS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 2 };
/// So that a read between distant sites waits for its own call, and hardly for a slot.
const EXTRA_ENDS: usize = 32;
/// So that a rejection waits for the commits of a slow log, and not for a slot too.
const EXTRA_SETTLINGS: usize = 128;

pub const CROWDED: Error = Error::Busy("too many queries are waiting at this node");
pub const BEHIND: Error = Error::Busy("this node is behind the log");

type LogEnds = Batcher<(), Option<Position>>;

pub struct LogBarrier {
    progress: Arc<Progress>,
    log_ends: LogEnds,
    /// These wait for the log's disks, so they have slots of their own.
    settled_ends: LogEnds,
}

impl LogBarrier {
    pub fn spawn(progress: Arc<Progress>, log: Group) -> Self {
        let asking = end_asker(progress.clone(), log.clone().for_reads(), GetLogEnd);
        let log_ends = Batcher::spawn_overtaking(LOG_ENDS, EXTRA_ENDS, asking);
        let settling = end_asker(progress.clone(), log, SettleLog);
        let settled_ends = Batcher::spawn_overtaking(LOG_ENDS, EXTRA_SETTLINGS, settling);
        Self { progress, log_ends, settled_ends }
    }

    /// Everything that any node has accepted so far lies before this.
    pub async fn log_end(&self, request: &Request) -> Result<Position> {
        match request.point.log_end {
            Some(end) => Ok(end),
            None => self.end_from(&self.log_ends).await,
        }
    }

    async fn end_from(&self, ends: &LogEnds) -> Result<Position> {
        // The batch has its own limit; this one also covers the wait in the queue.
        match unless_log_is_away(&self.progress, ends.submit(())).await {
            Some(Ok(Some(end))) => Ok(end),
            Some(Err(Full)) => Err(CROWDED),
            _ => Err(Error::Unavailable("cannot tell: the log cannot be reached".into())),
        }
    }

    /// Waits until this node has read everything accepted so far, and says where that ends.
    pub async fn read_log(&self, request: &Request) -> Result<Position> {
        self.read_to(self.log_end(request).await?).await
    }

    /// As [`Self::log_end`], and no send that was in doubt before the call can be accepted past it.
    pub async fn settled_end(&self) -> Result<Position> {
        self.end_from(&self.settled_ends).await
    }

    pub async fn read_to(&self, end: Position) -> Result<Position> {
        match self.progress.read_to(end, CATCH_UP_TIME).await {
            true => Ok(end),
            false => {
                Err(Error::Unavailable("cannot tell: this node is behind; ask another".into()))
            }
        }
    }

    pub async fn reach(&self, end: Position) -> Result<()> {
        match self.progress.reach(end, CATCH_UP_TIME).await {
            true => Ok(()),
            false => Err(BEHIND),
        }
    }

    /// Waits until everything accepted so far has been executed, or waits for the hold list. Says
    /// where that ends.
    pub async fn catch_up(&self, request: &Request) -> Result<Position> {
        let end = self.log_end(request).await?;
        self.reach(end).await.map(|()| end)
    }
}

async fn unless_log_is_away<T>(progress: &Progress, asking: impl Future<Output = T>) -> Option<T> {
    let is_away = async {
        within(LOOKUP_TIME, pending::<()>()).await;
        while progress.log_reachable(Instant::now()) {
            sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        answer = within(LONGEST_LOOKUP_TIME, asking) => answer,
        () = is_away => None,
    }
}

fn end_asker(
    progress: Arc<Progress>,
    log: Group,
    call: impl Call<Reply = Position>,
) -> impl Fn(Vec<()>) -> BoxFuture<'static, Vec<Option<Position>>> {
    move |askers| {
        let (progress, log, call) = (progress.clone(), log.clone(), call.clone());
        Box::pin(async move {
            let asking = unless_log_is_away(&progress, log.call(&call, LONGEST_LOOKUP_TIME));
            let end = asking.await.and_then(Result::ok);
            end.inspect(|end| progress.heard_log(*end, Instant::now()));
            vec![end; askers.len()]
        })
    }
}
