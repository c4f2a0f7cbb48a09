//! openraft's network: what a leader or candidate sends, and which answers it gets to see.

use std::{
    future::ready,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, Stream, StreamExt, future::BoxFuture, stream::BoxStream};
use kestrel_net::{CallError, Net, Peer, Progress, Replies};
use openraft::{
    RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse},
    type_config::alias::SnapshotOf,
};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::{
    calls::{Answer, Append, Appended, AskVote, Heartbeat, OrderCopy},
    notices,
    parcels::{Carrier, Carriers},
};
use crate::{
    apply::Arrived,
    elect::Elections,
    quorum::{
        QuorumTracker,
        round::{Phase, RoundId},
    },
    types::{LeaderId, Member, MemberId, Types, Vote},
};

/// For a heartbeat, a probe or a roll call. No election waits for this or for the next limit.
pub const CALL_LIMIT: Duration = Duration::from_secs(4);
/// For a vote or an append, whose answer follows a sync.
const SYNC_LIMIT: Duration = Duration::from_secs(10);
/// An answer is held back for its quorum for this much longer than an election may take.
const HOLD_MARGIN: Duration = Duration::from_millis(750);
/// For a call that is given up much sooner, once the copy or the parcels beside it have stopped moving.
const NO_LIMIT: Duration = Duration::from_secs(24 * 60 * 60);

type Sent<T> = Result<T, RPCError<Types>>;

fn unreachable(error: CallError) -> Unreachable<Types> {
    Unreachable::new(&error)
}

fn gave_up(waiting_for: &str) -> RPCError<Types> {
    unreachable(CallError::Unavailable(format!("gave up waiting for {waiting_for}"))).into()
}

/// The first `parcels` leave at once, and the stream's opening may wait behind them.
async fn open_stream(
    peer: &Peer,
    appends: impl Stream<Item = Append> + Send + 'static,
    parcels: &Progress,
) -> Sent<Replies<Answer<Appended>>> {
    let opened = parcels.unless_silent(CALL_LIMIT, peer.duplex(appends, NO_LIMIT)).await;
    Ok(opened.ok_or_else(|| gave_up("the stream to open"))?.map_err(unreachable)?)
}

/// `answers`, with an error in place of any that takes too long while none of the `parcels` moves.
fn unless_stalled<T: Send + 'static>(answers: Replies<T>, parcels: Progress) -> Replies<T> {
    let next = |(mut answers, parcels): (Replies<T>, Progress)| async move {
        let stalled = || Some(Err(CallError::Unavailable("the stream has stalled".into())));
        let answer = parcels.unless_silent(SYNC_LIMIT, answers.next()).await;
        Some((answer.unwrap_or_else(stalled)?, (answers, parcels)))
    };
    futures::stream::unfold((answers, parcels), next).boxed()
}

pub struct Network {
    pub net: Net,
    pub quorum: QuorumTracker,
    pub elections: Elections,
    pub carriers: Carriers,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, id: MemberId, member: &Member) -> Link {
        let (quorum, elections) = (self.quorum.clone(), self.elections.clone());
        let (peer, carrier) = (self.net.peer(&member.name), self.carriers.to(&member.name));
        Link { id, peer, carrier, quorum, elections, heartbeats: false }
    }

    async fn new_heartbeat_client(&mut self, id: MemberId, member: &Member) -> Link {
        Link { heartbeats: true, ..self.new_client(id, member).await }
    }
}

/// The way to one other member.
pub struct Link {
    id: MemberId,
    peer: Peer,
    carrier: Arc<Carrier>,
    quorum: QuorumTracker,
    elections: Elections,
    heartbeats: bool,
}

impl Link {
    async fn until_counted(&self, counted: impl Future<Output = bool>) -> Sent<()> {
        // The limit can grow meanwhile, since a slow voter's sync is known only as it goes on.
        let (started, limit) = (Instant::now(), || HOLD_MARGIN + self.elections.election_time());
        let expired = async {
            while started.elapsed() < limit() {
                sleep_until(started + limit()).await;
            }
        };
        match tokio::select! { is_counted = counted => is_counted, () = expired => false } {
            true => Ok(()),
            false => {
                metrics::counter!("kestrel_raft_answers_without_quorum_total").increment(1);
                Err(gave_up("a quorum"))
            }
        }
    }

    async fn ask(&self, request: VoteRequest<Types>, pre_vote: bool) -> Sent<VoteResponse<Types>> {
        let phase = if pre_vote { Phase::PreVote } else { Phase::Election };
        let round = RoundId { phase, ballot: request.vote.leader_id };
        if self.quorum.stand(round) && !pre_vote {
            let last_index = request.last_log_id.map_or(0, |last| last.index);
            tracing::info!(term = round.ballot.term, last_index, "standing for election");
        }
        metrics::counter!("kestrel_raft_vote_requests_total").increment(1);
        let asked = AskVote { request, pre_vote };
        let Answer { sender, reply } =
            self.peer.call(&asked, SYNC_LIMIT).await.map_err(unreachable)?;
        if reply.vote_granted {
            self.until_counted(self.quorum.granted(round, self.id, sender)).await?;
        }
        Ok(reply)
    }

    async fn count(&self, leader: LeaderId, answer: Answer<Appended>) -> Sent<AppendResult<Types>> {
        if let Appended::Synced(Some(last)) = answer.reply {
            self.until_counted(self.quorum.acknowledged(leader, self.id, answer.sender, last))
                .await?;
        }
        Ok(answer.reply.into())
    }

    async fn pipeline(
        &self,
        requests: impl Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    ) -> Sent<BoxStream<'_, Sent<AppendResult<Types>>>> {
        let leader = Arc::new(OnceLock::new());
        let (first, carrier, stream) =
            (leader.clone(), self.carrier.clone(), CancellationToken::new());
        let (lost, open) = (stream.clone().cancelled_owned(), stream.clone().drop_guard());
        let appends = notices::without_needless(requests).then(move |request| {
            first.get_or_init(|| request.vote.leader_id);
            carrier.clone().send(request, stream.clone())
        });
        let answers = open_stream(&self.peer, appends, &self.carrier.progress).await?;
        let unless_lost = async move {
            let is_lost = open.token().is_cancelled();
            drop(open);
            is_lost.then(|| Err(CallError::Unavailable("a parcel was lost".into())))
        };
        let answers =
            answers.take_until(lost).chain(unless_lost.into_stream().filter_map(ready)).boxed();
        let counted = unless_stalled(answers, self.carrier.progress.clone()).then(move |answer| {
            let leader = leader.get().copied();
            async move {
                let answer = answer.map_err(unreachable)?;
                self.count(leader.ok_or_else(|| gave_up("a request"))?, answer).await
            }
        });
        // openraft drains the stream of a former leader, so it has to end at the first error.
        let mut failed = false;
        let until_error =
            move |result: &Sent<_>| ready(!std::mem::replace(&mut failed, result.is_err()));
        Ok(counted.take_while(until_error).boxed())
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Arrived;

    /// Only heartbeats come this way. They commit nothing, so they need no holding back.
    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        assert!(self.heartbeats, "entries must pass the quorum tracker");
        Ok(self.peer.call(&Heartbeat(request), CALL_LIMIT).await.map_err(unreachable)?.into())
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Sent<BoxStream<'s, Sent<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        match self.heartbeats {
            true => openraft::network::stream_append_sequential(self, requests, option),
            false => self.pipeline(requests).boxed(),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        self.ask(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        self.ask(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Arrived>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let at_least = snapshot.meta.last_log_id.map_or(0, |last| last.index);
        let order = OrderCopy { vote, at_least };
        tokio::select! {
            closed = cancel => Err(closed.into()),
            vote = self.peer.call(&order, NO_LIMIT) => {
                Ok(SnapshotResponse::new(vote.map_err(unreachable)?))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::stream;
    use kestrel_faults::{Fault, Injector};
    use kestrel_node::{
        Secrets,
        testing::{TestCluster, empty_genesis},
    };
    use kestrel_protocol::{Role, call};
    use serde::{Deserialize, Serialize};
    use tokio::{sync::Notify, time::timeout};

    use super::*;

    const LONG: Duration = Duration::from_secs(60);

    #[derive(Clone, Serialize, Deserialize)]
    struct Load(Bytes);
    call!(Load => (), "/test/Load", &[Role::Log]);

    #[tokio::test]
    async fn a_stream_has_time_to_open_for_as_long_as_parcels_move_and_no_longer() {
        let (dir, injector) = (tempfile::tempdir().unwrap(), Injector::default());
        let nodes = [("a", Role::Log), ("b", Role::Log)];
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        let follower = cluster.open("b", Secrets::default(), Some(injector.clone())).await;
        // A stream opens only behind a whole parcel.
        let arrived = Arc::new(Notify::new());
        let tell = arrived.clone();
        follower.net.handle(move |_, _: Load| {
            tell.notify_one();
            ready(Ok(()))
        });
        follower.net.handle_duplex(move |_, _: Replies<Append>| {
            arrived.clone().notified_owned().map(|()| Ok(stream::pending()))
        });
        let _cap = injector.inject(Fault::CappedLink { kbit_s: 4_000.try_into().unwrap() });
        let (peer, parcels) = (cluster.client("a", Role::Log).peer("b"), Progress::default());
        let open = || open_stream(&peer, stream::pending(), &parcels).map(|it| it.map(drop));

        // This takes the link twice the limit.
        let load = Load(vec![0; 2 * 500_000 * CALL_LIMIT.as_secs() as usize].into());
        let bulk = peer.for_bulk();
        let (opened, sent) = tokio::join!(open(), bulk.call_as_part(&load, LONG, &parcels, || {}));
        sent.unwrap();
        opened.expect("the opening was given up while a parcel moved");

        let error = timeout(LONG, open()).await.expect("it waits for ever").unwrap_err();
        assert!(error.to_string().contains("the stream to open"), "{error}");
    }
}
