//! What a replica answers to the others of its group.

use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt};
use kestrel_net::{CallError, Caller, Net};
use kestrel_protocol::{Call, Role};
use openraft::raft::VoteResponse;
use tokio::sync::{Mutex, mpsc};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::calls::{
    Answer, Append, Appended, AskVote, FetchTables, Forward, Heartbeat, OfferTables,
};
use crate::{
    Machine, Replica,
    admin::{ListMembers, members},
    apply,
    compact::CatchUps,
    copy, encode,
    rejoin::is_new_ballot,
    store::disk::Chunk,
    types::{Types, Vote},
};

pub fn stopped(error: impl ToString) -> CallError {
    CallError::Unavailable(error.to_string())
}

struct Server<M: Machine> {
    replica: Replica<M>,
    net: Net,
    role: Role,
    catch_ups: CatchUps,
    /// Votes are judged one at a time, so that no ballot is found new twice.
    voting: Mutex<()>,
    /// One copy of the tables arrives at a time.
    copying: Mutex<()>,
}

pub fn serve<M: Machine>(replica: Replica<M>, net: &Net, role: Role, catch_ups: CatchUps) {
    let (voting, copying) = Default::default();
    let server = Arc::new(Server { replica, net: net.clone(), role, catch_ups, voting, copying });
    server.handle(|server, _, asked: AskVote| async move { server.vote(asked).await });
    server.handle(|server, _, Heartbeat(request)| async move {
        Ok(server.replica.0.raft.append_entries(request).await.map_err(stopped)?.into())
    });
    server.handle(|server, leader, OfferTables(vote)| async move {
        server.install(&leader.name, vote).await
    });
    server.handle(|server, _, Forward(commands, pace)| async move {
        let done = server.replica.0.proposer.lead(commands, pace).await;
        Ok(done.map(|done| done.map(|reply| encode(&reply))))
    });
    server.handle(|server, _, ListMembers| async move { members::list(&server.replica).await });
    server.handle(|server, _, replace| async move {
        members::replace(&server.replica, &server.net, server.role, replace).await
    });
    let appender = server.clone();
    net.handle_duplex(move |caller, appends| {
        std::future::ready(appender.admit(&caller).map(|()| appender.append(appends)))
    });
    net.handle_stream(move |caller, fetch| {
        let server = server.clone();
        async move { server.export(caller, fetch).await }
    });
}

impl<M: Machine> Server<M> {
    fn admit(&self, caller: &Caller) -> Result<(), CallError> {
        match caller.role == self.role || caller.role == Role::Operator {
            true => Ok(()),
            false => Err(CallError::Denied(format!("{} is not a {}", caller.name, self.role))),
        }
    }

    fn handle<C: Call, F>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, Caller, C) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<C::Reply, CallError>> + Send + 'static,
    {
        let server = self.clone();
        self.net.handle(move |caller, request| {
            let reply = server.admit(&caller).map(|()| handler(server.clone(), caller, request));
            async move { reply?.await }
        });
    }

    async fn vote(&self, asked: AskVote) -> Result<Answer<VoteResponse<Types>>, CallError> {
        let _turn = self.voting.lock().await;
        let (raft, standing) = (&self.replica.0.raft, self.replica.0.tally.standing());
        let AskVote { request, pre_vote } = asked;
        let current = raft.with_raft_state(|state| *state.vote_ref()).await.map_err(stopped)?;
        let reply = if !is_new_ballot(&current.leader_id, &request.vote.leader_id) && !pre_vote {
            VoteResponse::new(current, None, false)
        } else if pre_vote {
            raft.pre_vote(request).await.map_err(stopped)?
        } else {
            raft.vote(request).await.map_err(stopped)?
        };
        Ok(Answer { standing, reply })
    }

    fn append<S>(
        &self,
        appends: S,
    ) -> impl Stream<Item = Result<Answer<Appended>, CallError>> + use<M, S>
    where
        S: Stream<Item = Result<Append, CallError>> + Send + 'static,
    {
        // Raft answers each request once and in order, and takes only a bounded number ahead.
        let (before, standings) = mpsc::unbounded_channel();
        let tally = self.replica.0.tally.clone();
        let requests = tokio_stream::StreamExt::map_while(appends, move |append| {
            before.send(tally.standing()).ok()?;
            Some(append.ok()?.0)
        });
        let results = self.replica.0.raft.stream_append(requests).boxed().map_err(stopped);
        results
            .zip(UnboundedReceiverStream::new(standings))
            .map(|(result, standing)| Ok(Answer { standing, reply: result?.into() }))
    }

    async fn install(&self, leader: &str, vote: Vote) -> Result<Vote, CallError> {
        let _turn = self.copying.lock().await;
        tracing::info!(leader, "too far behind for the log; copying the leader's tables");
        let folder = self.replica.0.applier.folder.clone();
        let chunks = copy::fetch(&self.net.peer(leader), folder.schema, false).await?;
        let (disk, at) = copy::receive(folder, chunks).await?;
        if at.applied.is_some_and(|last| last.leader_id > vote.leader_id) {
            return Err(CallError::Unavailable(format!("{leader} no longer leads")));
        }
        let snapshot = apply::snapshot(at, Some(disk));
        Ok(self.replica.0.raft.install_full_snapshot(vote, snapshot).await.map_err(stopped)?.vote)
    }

    async fn export(
        &self,
        caller: Caller,
        fetch: FetchTables,
    ) -> Result<impl Stream<Item = Result<Chunk, CallError>> + use<M>, CallError> {
        self.admit(&caller)?;
        let applier = &self.replica.0.applier;
        let (replication, machine) = fetch.formats;
        let formats =
            applier.folder.schema.check(caller.name.as_ref().as_ref(), replication, machine);
        formats.map_err(|mismatch| CallError::Invalid(mismatch.to_string()))?;
        if fetch.fresh {
            self.replica.durable_barrier().await?;
        }
        let follower = (caller.role == self.role).then(|| self.catch_ups.clone());
        Ok(copy::send(applier.disk())
            .inspect(move |_| follower.iter().for_each(CatchUps::progressed))
            .map(Ok))
    }
}
