//! Keeps a node that is behind from taking finally refused bytes for new ones.
//!
//! Its state cannot tell them apart, and the log remembers a copy only for seconds. So before it
//! checks a send, it reads the log to its end, or else has a peer that keeps up look at the bytes. A
//! peer that lies can only put a send in doubt, or get refused bytes a hash. They still never run.

use std::{
    future::ready,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use alloy_primitives::Bytes;
use futures::{FutureExt, StreamExt, future::select_ok};
use kestrel_net::Net;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};

use super::{
    Admission, GROUP,
    check::{Check, Verdict},
    checker::Checker,
};
use crate::{
    follow::shedding::ask_peers,
    limits::SEND_TIME,
    sync::{Freshness, SyncState},
};

/// A node that only misses Harrowgate reads the log within this, and troubles no peer.
const ASK_AFTER: Duration = Duration::from_millis(200);

/// Asks of each transaction whether it may have been finally refused. `None` if the node cannot tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct MayBeRefused(Vec<Bytes>);
call!(MayBeRefused => Option<Vec<bool>>, "/rpc/MayBeRefused", &[Role::Rpc]);

pub fn serve(net: &Net, sync: Arc<SyncState>, checker: Weak<Checker>) {
    net.handle(move |_, MayBeRefused(raws)| {
        let checker = checker.upgrade().filter(|_| raws.len() <= GROUP);
        let checker = checker.filter(|_| sync.freshness() == Freshness::Current);
        async move {
            let Some(checker) = checker else { return Ok(None) };
            let checks = checker.identify(raws, Instant::now() + SEND_TIME).await;
            Ok(checks.map(|checks| checks.iter().map(may_be_refused).collect()))
        }
    });
}

fn may_be_refused(check: &Check) -> bool {
    check.as_ref().is_ok_and(|checked| match &checked.verdict {
        Verdict::Known(known) => known.is_refused(),
        verdict => *verdict == Verdict::Old,
    })
}

impl Admission {
    /// Says of each send whether a check from now on could miss its final refusal.
    pub(super) async fn may_hide_refusal(&self, raws: &[Bytes]) -> Vec<bool> {
        let all = |answer| vec![answer; raws.len()];
        let reading = async { self.barrier.read_log().await.map(|_| all(false)).map_err(drop) };
        let asking = async {
            tokio::time::sleep(ASK_AFTER).await;
            let answers = ask_peers(&self.net, Role::Rpc, MayBeRefused(raws.to_vec()));
            let mut whole = answers.filter_map(|it| ready(it.filter(|it| it.len() == raws.len())));
            whole.next().await.ok_or(())
        };
        select_ok([reading.boxed(), asking.boxed()]).await.map_or(all(true), |(first, _)| first)
    }
}
