//! Gets builders' calls to extend the hold list into the Raft log, in their order, and only once.

use std::{ops::ControlFlow, sync::Arc};

use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use kestrel_cold::Lookups;
use kestrel_net::{CallError, Caller, Net, Replies, blocking};
use kestrel_protocol::{
    Fork,
    holds::{ExtendHolds, Extended, MAX_EXTENSION, Stopped},
    notices::{ContinueHolds, Continued},
};
use kestrel_raft::{Error, Replica};
use tokio::sync::Mutex;

use crate::{
    calls::unavailable,
    rules::{Command, Ledger, extension_size, has_only_new_ids},
};

/// To look up this many IDs takes less time than to hand them to another thread.
const FEW_LEGS: usize = 32;
/// An extension of this size is worth a wait to save replicating it twice.
const MANY_LEGS: usize = 256;
/// No further call is read from a stream while this many have no reply. A builder sends fewer.
const CALLS_IN_FLIGHT: usize = 64;

/// The reply to a call that has its place in the order of commands.
type Proposed = BoxFuture<'static, Result<Continued, CallError>>;

#[derive(Clone)]
struct Extender {
    replica: Replica<Ledger>,
    turn: Arc<Mutex<()>>,
}

/// `turn` is held for each large extension until it has been applied.
pub fn serve(net: &Net, replica: &Replica<Ledger>, turn: Arc<Mutex<()>>) {
    let extender = Extender { replica: replica.clone(), turn };
    let this = extender.clone();
    net.handle(move |caller: Caller, call: ExtendHolds| {
        let proposed = this.clone().propose(caller.name, call.into(), false);
        async move { Ok(proposed.await?.await?.reply) }
    });
    net.handle_duplex(move |caller: Caller, calls: Replies<ContinueHolds>| {
        let this = extender.clone();
        let proposed =
            calls.and_then(move |it| this.clone().propose(caller.name.clone(), it, true));
        std::future::ready(Ok(proposed.try_buffered(CALLS_IN_FLIGHT)))
    });
}

/// A call whose legs' IDs are looked up here, so that the applier need not.
struct Screening {
    replica: Replica<Ledger>,
    builder: Arc<str>,
    next: ContinueHolds,
    has_notices: bool,
    lookups: Lookups,
}

impl Screening {
    /// It comes back if it lacks an old row.
    fn attempt(mut self) -> ControlFlow<Command, Self> {
        let screened = self.replica.read(|ledger, _| ledger.screened());
        let look = || has_only_new_ids(&self.next.call, &self.replica.view());
        let Some(is_new) = self.lookups.attempt(look) else { return ControlFlow::Continue(self) };
        let builder = self.builder.to_string();
        let command = match self.has_notices {
            true => Command::Continue { builder, call: Box::new(self.next.into()) },
            false => Command::Extend { builder, call: self.next.call },
        };
        ControlFlow::Break(if is_new {
            Command::Screened(screened, command.into())
        } else {
            command
        })
    }
}

impl Extender {
    async fn propose(
        self,
        builder: Arc<str>,
        mut next: ContinueHolds,
        has_notices: bool,
    ) -> Result<Proposed, CallError> {
        let (size, after) = (extension_size(&next.call), next.call.after);
        let answer = |reply| Ok(std::future::ready(Ok(Continued { after, reply })).boxed());
        // It may name a version for each entry, for the one before, and two for its end.
        if size > MAX_EXTENSION || next.versions.len() > size + 3 {
            let problem = format!("a call may carry {MAX_EXTENSION} legs and block ends");
            return Err(CallError::Invalid(problem));
        }
        if let Some(refusal) = self.refusal(&next.call, has_notices).await? {
            return answer(refusal);
        }
        if size < MANY_LEGS || next.skipped > 0 {
            return Ok(self.replicate(builder, next, has_notices).await);
        }
        // A standby, or a builder that has had no answer, sends what is already on its way. On a narrow
        // link each copy would hold up every other command for seconds.
        let turn = self.turn.clone().lock_owned().await;
        self.replica.await_large_commands().await?;
        let listed = match self.replica.read(|it, _| it.take_listed(&builder, &mut next.call)) {
            Ok(listed) => listed,
            Err(stale) => return answer(stale),
        };
        let proposed = self.replicate(builder, next, has_notices).await;
        // The turn outlasts a caller that gives up, since its entry stays in the log.
        let continued = tokio::spawn(async move {
            let (_turn, mut reply) = (turn, proposed.await?.reply);
            if !matches!(
                reply.stopped,
                Some(Stopped::Stale | Stopped::Barred | Stopped::AwaitingLog)
            ) {
                reply.answers.splice(..0, listed);
            }
            Ok(Continued { after, reply })
        });
        Ok(continued.map(|it| it.unwrap_or_else(|_| Err(Error::InDoubt.into()))).boxed())
    }

    /// No block opens during a review. Before protocol version 6 the machine does not see to that, and
    /// a replica of the last release could not read a [`ContinueHolds`] in the log. Each review raises
    /// the list's epoch, so a call that passes here is stale in any later review.
    async fn refusal(
        &self,
        call: &ExtendHolds,
        has_notices: bool,
    ) -> Result<Option<Extended>, CallError> {
        let look = || {
            self.replica.read(|it, _| {
                let is_early = has_notices && !it.has(Fork::Notices);
                let early = is_early.then(|| it.stop_extension(Stopped::Stale));
                (it.holds_tip().0, it.reply_while_closed().or(early))
            })
        };
        let (epoch, refusal) = look();
        if call.epoch <= epoch && refusal.is_none() {
            return Ok(None);
        }
        self.replica.barrier().await?;
        Ok(look().1)
    }

    async fn replicate(
        &self,
        builder: Arc<str>,
        next: ContinueHolds,
        has_notices: bool,
    ) -> Proposed {
        let (replica, after) = (self.replica.clone(), next.call.after);
        let is_small = next.call.predictions.len() <= FEW_LEGS;
        let mut screening = Screening {
            replica: replica.clone(),
            builder,
            next,
            has_notices,
            lookups: Lookups::default(),
        };
        let command = loop {
            let screened =
                if is_small { screening.attempt() } else { blocking(|| screening.attempt()).await };
            screening = match screened {
                ControlFlow::Break(command) => break command,
                ControlFlow::Continue(again) => again,
            };
            if let Err(error) = screening.lookups.fetch().await {
                return std::future::ready(Err(unavailable(error))).boxed();
            }
        };
        let mut proposed = async move {
            let reply = replica.submit(command.into()).await?;
            Ok(if has_notices {
                reply.continued()
            } else {
                Continued { after, reply: reply.extended() }
            })
        }
        .boxed();
        // Its first poll puts the command in the replica's queue.
        match futures::poll!(&mut proposed) {
            std::task::Poll::Ready(reply) => std::future::ready(reply).boxed(),
            std::task::Poll::Pending => proposed,
        }
    }
}
