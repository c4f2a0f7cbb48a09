//! Small reads of the head, which a front asks for many callers at once.
//!
//! A question of its own would cost both nodes several times what such a read does. Each question leaves
//! after all of its callers have arrived, so its answers are as fresh as their own would be. Each costs
//! the rpc node a few microseconds, so the front's budget for calls is all that shares them out.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use jsonrpsee::types::Params;
use kestrel_admission::{
    Caller, Request,
    jsonrpc::{Answer, Encoded},
};
use kestrel_net::batcher::{Batcher, Full, Paced, Shape};
use kestrel_rpc_types::{
    error::Error,
    limits::{GATHERED_READS, QUEUED_LOOKUPS},
    wire::{Topic, is_of_an_account_at_head},
};
use tokio::time::Duration;

use super::{Shared, reading::no_rpc_node};

/// What callers have in common.
#[derive(Clone, Copy)]
enum Sharing {
    /// All make the same call, which they write in one of these ways, and get one answer.
    Answer(&'static [Option<&'static str>]),
    /// Each names an account.
    Question,
}

const READS: [(&str, Sharing); 4] = [
    ("eth_getBalance", Sharing::Question),
    ("eth_getTransactionCount", Sharing::Question),
    ("eth_blockNumber", Sharing::Answer(&[None, Some("[]")])),
    (
        "eth_getHeaderByNumber",
        Sharing::Answer(&[Some(r#"["latest",false]"#), Some(r#"["latest", false]"#)]),
    ),
];
/// An rpc node checks Harrowgate's head no more often than this, so more questions would only wait there.
const GAP: Duration = Duration::from_millis(4);
/// So that a read waits for its own question, and hardly for a slot, while an rpc node is far or silent.
const EXTRA_ROUNDS: usize = 128;
/// Questions are asked in these callers' names in turn, which spreads them over the rpc nodes.
const ASKERS: usize = 60;

/// It takes each caller's parameters, and gives it an answer, and whether that is stale.
type Rounds = Batcher<Option<String>, (Answer<Encoded>, bool)>;

pub struct GatheredReads([Rounds; READS.len()]);

impl GatheredReads {
    pub(super) fn spawn(shared: &Weak<Shared>) -> Self {
        let askers: Arc<([Caller; ASKERS], AtomicUsize)> =
            Arc::new((std::array::from_fn(|_| Caller::default()), 0.into()));
        Self(READS.map(|(method, sharing)| {
            let (shared, askers) = (shared.clone(), askers.clone());
            let shape = match sharing {
                Sharing::Answer(_) => {
                    Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 2 }
                }
                Sharing::Question => {
                    Shape { queue: QUEUED_LOOKUPS, batch: GATHERED_READS, slots: 64 }
                }
            };
            Batcher::spawn_overtaking(Paced(shape, GAP), EXTRA_ROUNDS, move |mut calls: Vec<_>| {
                let callers = calls.len();
                if let Sharing::Answer(params) = sharing {
                    calls = vec![params[0].map(Into::into)];
                }
                let asker = askers.0[askers.1.fetch_add(1, Relaxed) % ASKERS].clone();
                let asking = ask(shared.upgrade(), asker.into(), method, calls);
                async move {
                    let mut answers = asking.await;
                    answers.resize(callers, answers[0].clone());
                    answers
                }
            })
        }))
    }

    /// Where these calls are among those that are gathered.
    pub fn place_of(request: &Request, method: &str, calls: &[Params]) -> Option<usize> {
        let [call] = calls else { return None };
        // On a private chain a question shows what any token sees. At the plain URL an auditor must get more.
        let is_public = || kestrel_access::class_of(method) == kestrel_access::Class::AnyToken;
        READS.iter().position(|(name, sharing)| {
            *name == method
                && match sharing {
                    Sharing::Answer(params) => {
                        params.contains(&call.as_str())
                            && (request.viewer.is_none()
                                || request.patient_path.is_some()
                                || is_public())
                    }
                    Sharing::Question => {
                        request.viewer.is_none()
                            && call.as_str().is_some_and(is_of_an_account_at_head)
                    }
                }
        })
    }

    pub async fn read(
        &self,
        request: &Request,
        place: usize,
        call: Option<String>,
    ) -> Answer<Encoded> {
        let crowded = |Full| Error::Busy("too many queries are waiting at this node");
        let (answer, is_stale) = self.0[place].submit(call).await.map_err(crowded)?;
        if is_stale {
            request.mark_stale();
        }
        answer
    }
}

/// Gives one answer for each call.
async fn ask(
    shared: Option<Arc<Shared>>,
    request: Request,
    method: &str,
    calls: Vec<Option<String>>,
) -> Vec<(Answer<Encoded>, bool)> {
    let count = calls.len();
    let topic = Topic::Read { method: method.into(), calls, takes_long_group: true };
    let answers = match shared {
        Some(shared) => Some(shared.read(&request, topic, count, None).await),
        None => None,
    };
    let answers = answers.filter(|it| it.len() == count);
    let answers = answers.unwrap_or_else(|| vec![Err(no_rpc_node().into()); count]);
    answers.into_iter().map(|answer| (answer, request.is_stale())).collect()
}
