//! Lets an rpc node pass a call about a filter on to the node that has the filter, as a front would.
//!
//! No balancer can be trusted to keep a client at one node, and a stock watcher never installs another filter.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::StreamExt;
use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded, Params},
};
use kestrel_net::{Net, Replies};
use kestrel_node::{Node, data_dir::DataIdentity};
use kestrel_protocol::Role;
use kestrel_rpc_types::{
    methods::{POLL, lives_at},
    wire::{ToFront, Topic},
};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    reading::{SharedResults, take_answers},
    session::Session,
    shown::ShownSoFar,
    text_of,
};

/// The answer is then still in time for viem, which gives up after 10 s.
const RELAY_TIME: Duration = Duration::from_secs(8);

pub struct Relay {
    net: Net,
    data: DataIdentity,
    /// Each is opened when it is first needed.
    sessions: Mutex<HashMap<String, Arc<Session>>>,
}

impl Relay {
    pub fn new(node: &Node) -> Arc<Self> {
        let (net, data) = (node.net.clone(), node.data.clone());
        Arc::new(Self { net, data, sessions: Mutex::default() })
    }

    /// The other rpc node that has the filter which a call names.
    pub fn owner(&self, method: &str, call: &jsonrpsee::types::Params) -> Option<String> {
        let (lives_at, topology) = (lives_at(method, call)?, self.net.topology());
        let mut names = topology.of_role(Role::Rpc).map(|node| &node.name);
        names.find(|name| lives_at(name)).filter(|name| *name != self.net.name()).cloned()
    }

    /// `None` if the owner does not answer, which leaves its filter as it was.
    pub async fn read(
        self: &Arc<Self>,
        request: &Request,
        owner: &str,
        method: &str,
        call: &jsonrpsee::types::Params<'_>,
    ) -> Option<Answer<Encoded>> {
        let calls = vec![text_of(call)];
        let topic = Topic::Read { method: method.into(), calls, takes_long_group: true };
        let reading = async {
            let mut question = self.session(owner).await?.ask(request, topic.into()).await;
            let read = take_answers(&mut question, &SharedResults::default()).await?;
            Some((question, read))
        };
        let (question, (mut answers, stale_head)) = timeout(RELAY_TIME, reading).await.ok()??;
        if stale_head.is_some() {
            request.mark_stale();
        }
        if question.is_open() {
            request.when_answered(|| question.end_as_delivered());
        }
        answers.pop()
    }

    /// If the session has ended, the owner has ended the filter by itself.
    pub fn note_withheld(&self, poll: &Params) {
        let session = self.owner(POLL, poll).and_then(|it| self.sessions.lock().get(&it).cloned());
        if let Some(session) = session {
            session
                .ask_at_once(&Request::default(), Topic::Withheld { poll: text_of(poll) }.into());
        }
    }

    async fn session(self: &Arc<Self>, owner: &str) -> Option<Arc<Session>> {
        if let Some(session) = self.sessions.lock().get(owner) {
            return Some(session.clone());
        }
        let shown = ShownSoFar::new(self.data.clone()).into();
        let (new, messages) =
            Session::open(self.net.peer(owner), Arc::default(), shown).await.ok()?;
        let mut sessions = self.sessions.lock();
        let kept = sessions.entry(owner.into()).or_insert_with(|| {
            self.net.spawn(self.clone().listen(new.clone(), messages));
            new
        });
        Some(kept.clone())
    }

    /// Every reply names this node's generation and recovery, so it takes no answer that has others.
    async fn listen(self: Arc<Self>, session: Arc<Session>, mut messages: Replies<ToFront>) {
        while let Some(Ok(ToFront { generation, recovery, items, .. })) = messages.next().await
            && (generation, recovery) == (self.data.generation(), self.data.recovery())
        {
            session.deliver(items);
        }
        self.sessions.lock().remove(&session.name);
        session.end();
    }
}
