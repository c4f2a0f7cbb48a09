//! What a replica answers to the others of its group.

use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt};
use kestrel_net::{CallError, Caller, Net, blocking};
use kestrel_node::Node;
use kestrel_protocol::{Call, Role, encoding};
use openraft::raft::VoteResponse;
use tokio::sync::{Mutex, mpsc};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::calls::{
    Answer, Append, Appended, AskVote, FetchFile, FetchTables, Forward, Heartbeat, KeepLog,
    OrderCopy, PinFiles, RollCall, Survey,
};
use super::parcels::Arrivals;
use crate::{
    Machine, Replica,
    admin::{ListMembers, backup, halt, members, resize},
    apply,
    clock::ReadClock,
    copy::{Copies, hold_until_caught_up, pins},
    elect,
    evidence::{HistoryCheck, was_given_up},
    identity::Gate,
    order::{Held, Hold, Release},
    read_index::{ReadBallot, ReadCommit, ReadIndex, own_commit},
    rejoin::{Presence, is_new_ballot},
    types::{Types, Vote},
};

pub fn stopped(error: impl ToString) -> CallError {
    CallError::Unavailable(error.to_string())
}

struct Server<M: Machine> {
    replica: Replica<M>,
    net: Net,
    role: Role,
    gate: Gate,
    copies: Copies,
    history: Arc<HistoryCheck<M>>,
    /// Votes are judged one at a time, so that no ballot is found new twice.
    voting: Mutex<()>,
    parcels: Arc<Arrivals>,
}

pub fn serve<M: Machine>(replica: Replica<M>, node: &Node, copies: Copies) {
    let history = replica.0.history.clone();
    let (net, role, voting) = (&node.net, node.role, Mutex::default());
    let gate = Gate::new(node, replica.identity());
    let (net, parcels) = (net.clone(), Arc::default());
    let server = Arc::new(Server { replica, net, role, gate, copies, history, voting, parcels });
    server.handle(|server, _, asked: AskVote| async move { server.vote(asked).await });
    server.handle(|server, caller, probe| async move {
        Ok(server.replica.0.elections.answer(&caller.name, probe))
    });
    server.handle(|server, _, RollCall| async move {
        let boot = server.replica.0.quorum.sender().boot;
        Ok(Presence { boot, vote: server.current_vote().await? })
    });
    server.handle(|server, _, Heartbeat(request)| async move {
        if !server.replica.0.elections.listens_to(request.vote.leader_id) {
            return Err(stopped("a majority finds this leader slow"));
        }
        server.history.append(&request)?;
        Ok(server.replica.0.raft.append_entries(request).await.map_err(stopped)?.into())
    });
    server.handle(|server, _, Forward { batch: (commands, priority), forced_s }| async move {
        let forced_s = forced_s.ok_or_else(|| CallError::Invalid("it names no history".into()))?;
        let done = server.replica.0.proposer.lead_in(forced_s, commands, priority).await;
        Ok(done.map(|done| done.map(|reply| encoding::encode(&reply).expect("it encodes").into())))
    });
    server.handle(|server, _, ReadIndex| async move {
        Ok(server.replica.0.reads.last_commit(true).await)
    });
    server.handle(|server, _, ReadCommit {}| async move {
        let own = own_commit(&server.replica.0.raft, &server.replica.0.quorum).await;
        Ok(own.map(|(commit, members)| (commit, *members.log_id())))
    });
    server.handle(|server, _, ReadBallot| async move {
        let quorum = &server.replica.0.quorum;
        Ok((quorum.sender(), quorum.ballot()))
    });
    server.handle(|server, _, ListMembers| async move { members::list(&server.replica).await });
    server.handle(|server, _, members::Lists { name }| async move {
        Ok(server.net.topology().node(&name).is_some())
    });
    server.handle(|server, _, replace| async move {
        members::replace(&server.replica, &server.net, server.role, replace).await
    });
    server.handle(|server, _, add| async move {
        resize::add(&server.replica, &server.net, server.role, add).await
    });
    server.handle(|server, _, remove| async move {
        resize::remove(&server.replica, &server.net, server.role, remove).await
    });
    server.handle(|server, _, halt::Inspect| async move { halt::inspect(&server.replica).await });
    server.handle(|server, _, order| async move { halt::go_on(&server.replica, order).await });
    server.handle(|server, _, Hold| async move {
        let quorum = &server.replica.0.quorum;
        match quorum.last_synced().max(quorum.last_applied()) {
            None => Ok(Held::nothing(quorum.ballot().map_or(0, |ballot| ballot.term))),
            Some(_) => Err(CallError::Invalid("its data folder has not been moved aside".into())),
        }
    });
    server.handle(|_, _, Release| async { Ok(()) });
    server.handle(|server, _, ReadClock| async move {
        Ok(server.replica.0.applier.clock.reading(server.replica.0.raft.is_leader()))
    });
    server.handle(|server, _, parcel| async move {
        server.parcels.keep(parcel).await;
        Ok(())
    });
    let appender = server.clone();
    node.net.handle_duplex(move |caller, appends| {
        std::future::ready(appender.admit(&caller).map(|()| appender.append(appends)))
    });
    serve_copies(&server);
}

fn serve_copies<M: Machine>(server: &Arc<Server<M>>) {
    server.handle(|server, _, order| async move { server.install(order).await });
    server.handle(|server, _, Survey| async move { pins::holdings(&server.replica).await });
    server.handle(|server, caller, PinFiles { formats, at_least }| async move {
        server.check_formats(&caller, formats)?;
        server.copies.pins.pin(caller.name, server.replica.disk_with(at_least).await?).await
    });
    server.handle(|server, caller, KeepLog| async move {
        server.copies.pins.keep(&caller.name);
        server.copies.catch_ups.progressed();
        Ok(())
    });
    let source = server.clone();
    server.net.handle_stream(move |caller, FetchFile(file)| {
        source.copies.pins.clone().send(caller.name, file)
    });
    let exporter = server.clone();
    server.net.handle_stream(move |caller, FetchTables { formats }| {
        let server = exporter.clone();
        async move {
            server.check_formats(&caller, formats)?;
            server.replica.barrier().await?;
            let applied = server.replica.applied().borrow().index;
            Ok(backup::rows(server.replica.disk_with(applied).await?).map(Ok))
        }
    });
}

impl<M: Machine> Server<M> {
    fn admit(&self, caller: &Caller) -> Result<(), CallError> {
        match caller.role {
            Role::Operator => Ok(()),
            role if role == self.role => self.gate.admit(caller),
            _ => Err(CallError::Denied(format!("{} is not a {}", caller.name, self.role))),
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

    async fn current_vote(&self) -> Result<Vote, CallError> {
        self.replica.0.raft.with_raft_state(|state| *state.vote_ref()).await.map_err(stopped)
    }

    async fn vote(&self, asked: AskVote) -> Result<Answer<VoteResponse<Types>>, CallError> {
        if asked.pre_vote {
            self.replica.0.elections.until_decided().await;
        }
        let _turn = self.voting.lock().await;
        let (raft, sender) = (&self.replica.0.raft, self.replica.0.quorum.sender());
        let AskVote { request, pre_vote } = asked;
        let current = self.current_vote().await?;
        let (elections, ballot) = (&self.replica.0.elections, request.vote.leader_id);
        let is_refused = elections.with(|policy, now_ms| {
            policy.saw(current.leader_id, now_ms);
            if pre_vote {
                policy.is_loyal(now_ms)
            } else {
                !is_new_ballot(&current.leader_id, &ballot)
            }
        });
        if is_refused {
            return Ok(Answer { sender, reply: VoteResponse::new(current, None, false) });
        }
        elect::release(raft, current).await.map_err(stopped)?;
        let reply = if pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await };
        let reply = reply.map_err(stopped)?;
        elections.with(|policy, now_ms| match (reply.vote_granted, pre_vote) {
            (true, true) => policy.granted_pre_vote(now_ms),
            (true, false) => policy.saw(ballot, now_ms),
            (false, _) => {}
        });
        Ok(Answer { sender, reply })
    }

    fn append<S>(
        &self,
        appends: S,
    ) -> impl Stream<Item = Result<Answer<Appended>, CallError>> + use<M, S>
    where
        S: Stream<Item = Result<Append, CallError>> + Send + 'static,
    {
        // Raft answers each request once and in order, and takes only a bounded number ahead.
        let (before, senders) = mpsc::unbounded_channel();
        let (history, elections) = (self.history.clone(), self.replica.0.elections.clone());
        let parcels = self.parcels.clone();
        let opened = appends.then(move |append| {
            let parcels = parcels.clone();
            async move { Some(parcels.open(append.ok()?).await) }
        });
        let requests = tokio_stream::StreamExt::map_while(opened, move |request| {
            let request = request?;
            elections.listens_to(request.vote.leader_id).then_some(())?;
            history.append(&request).ok()?;
            before.send(history.quorum.sender()).ok()?;
            Some(request)
        });
        let results = self.replica.0.raft.stream_append(requests).boxed().map_err(stopped);
        results
            .zip(UnboundedReceiverStream::new(senders))
            .map(|(result, sender)| Ok(Answer { sender, reply: result?.into() }))
    }

    async fn install(&self, order: OrderCopy) -> Result<Vote, CallError> {
        let (disk, kept_logs) = self.copies.fetcher.fetch(order.clone()).await?;
        let (at, disk) = blocking(move || (disk.checkpoint(&disk.snapshot()), disk)).await;
        let applier = &self.replica.0.applier;
        let write = applier.last_write().await.map_err(stopped)?;
        if was_given_up(order.vote.leader_id, self.replica.0.quorum.ballot()) {
            return self.current_vote().await;
        }
        self.history.copy(&at, write.map(|it| it.entry))?;
        if at.applied.is_some_and(|last| last.leader_id > order.vote.leader_id) {
            return Err(stopped("the copy is from after the caller's time as leader"));
        }
        let snapshot = apply::snapshot(at, Some(disk));
        let installed = self.replica.0.raft.install_full_snapshot(order.vote, snapshot).await;
        let vote = installed.map_err(stopped)?.vote;
        tokio::spawn(hold_until_caught_up(self.replica.clone(), kept_logs));
        Ok(vote)
    }

    fn check_formats(&self, caller: &Caller, formats: (u32, u32)) -> Result<(), CallError> {
        let schema = self.replica.0.applier.folder.schema;
        let same = schema.check(caller.name.as_ref().as_ref(), formats.0, formats.1);
        same.map_err(|mismatch| CallError::Invalid(mismatch.to_string()))
    }
}
