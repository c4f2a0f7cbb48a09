//! Which nodes pass `/ready`, as a load balancer sees it.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use reqwest::Url;
use tokio::time::sleep;

/// The pause between two checks of a node, and how long each may take.
#[derive(Clone, Copy)]
pub struct Checks {
    pub gap: Duration,
    pub limit: Duration,
}

impl Checks {
    /// What the manual tells an operator to set.
    pub const ADVISED: Self =
        Self { gap: Duration::from_millis(250), limit: Duration::from_millis(500) };
}

pub struct Readiness {
    http: reqwest::Client,
    nodes: Vec<(Url, AtomicBool)>,
}

impl Readiness {
    /// Each node counts as ready until it has failed a check.
    pub fn new<'a>(http: reqwest::Client, urls: impl Iterator<Item = &'a Url>) -> Self {
        let node = |url: &Url| (url.join("/ready").expect("it is a path"), true.into());
        Self { http, nodes: urls.map(node).collect() }
    }

    /// One failed check takes a node out, and one that passes puts it back. It never returns.
    pub async fn watch(&self, Checks { gap, limit }: Checks, on_silence: impl Fn(usize)) {
        let watch = async |node: usize| {
            let (url, is_ready) = &self.nodes[node];
            loop {
                let reply = self.http.get(url.clone()).timeout(limit).send().await;
                let is_silent = reply.as_ref().is_err_and(reqwest::Error::is_timeout);
                is_ready.store(reply.is_ok_and(|it| it.status().is_success()), Relaxed);
                if is_silent {
                    on_silence(node);
                }
                sleep(gap).await;
            }
        };
        join_all((0..self.nodes.len()).map(&watch)).await;
    }

    /// As is usual, every node is tried while none is ready.
    pub fn may_use(&self, node: usize) -> bool {
        self.nodes[node].1.load(Relaxed) || !self.nodes.iter().any(|it| it.1.load(Relaxed))
    }
}
