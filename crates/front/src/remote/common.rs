//! Reads that every wallet makes alike: the head's number, and its header.
//!
//! All the callers that are waiting when a question leaves get its answer. It was asked after each of them
//! arrived, so it is as fresh as an answer of their own.

use std::sync::{Arc, Weak};

use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded},
};
use kestrel_net::batcher::{Batcher, Full, Shape};
use kestrel_rpc_types::{error::Error, limits::QUEUED_LOOKUPS, wire::Topic};

use super::{Shared, reading::no_rpc_node};

/// Each method, with its parameters as clients write them.
const READS: [(&str, &[Option<&str>]); 2] = [
    ("eth_blockNumber", &[None, Some("[]")]),
    ("eth_getHeaderByNumber", &[Some(r#"["latest",false]"#), Some(r#"["latest", false]"#)]),
];
const ROUNDS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 2 };
/// So that a read waits for its own question, and hardly for a slot, while an rpc node is far or silent.
const EXTRA_ROUNDS: usize = 128;

/// It gives each caller an answer, and whether that is stale.
type Rounds = Batcher<(), (Answer<Encoded>, bool)>;

pub struct CommonReads([Rounds; READS.len()]);

impl CommonReads {
    pub(super) fn spawn(shared: &Weak<Shared>) -> Self {
        Self(READS.map(|(method, params)| {
            let shared = shared.clone();
            Batcher::spawn_overtaking(ROUNDS, EXTRA_ROUNDS, move |callers: Vec<()>| {
                let asking = ask(shared.upgrade(), method, params[0]);
                async move { vec![asking.await; callers.len()] }
            })
        }))
    }

    /// Where these calls are among those that are shared.
    pub fn place_of(method: &str, calls: &[jsonrpsee::types::Params]) -> Option<usize> {
        let [call] = calls else { return None };
        READS.iter().position(|(name, params)| *name == method && params.contains(&call.as_str()))
    }

    pub async fn read(&self, request: &Request, place: usize) -> Answer<Encoded> {
        let crowded = |Full| Error::Busy("too many queries are waiting at this node");
        let (answer, is_stale) = self.0[place].submit(()).await.map_err(crowded)?;
        if is_stale {
            request.mark_stale();
        }
        answer
    }
}

async fn ask(
    shared: Option<Arc<Shared>>,
    method: &str,
    params: Option<&str>,
) -> (Answer<Encoded>, bool) {
    let Some(shared) = shared else { return (Err(no_rpc_node().into()), false) };
    let calls = vec![params.map(Into::into)];
    let (request, topic) =
        (Request::default(), Topic::Read { method: method.into(), calls, takes_long_group: true });
    (shared.read(&request, topic, 1, None).await.remove(0), request.is_stale())
}
