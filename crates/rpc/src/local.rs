//! The backend of a node that executes the chain itself.

use std::{
    borrow::Cow,
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use kestrel_admission::{
    ReadPoint, Request,
    jsonrpc::{Answer, Params, Push},
};
use kestrel_front::Relay;
use kestrel_protocol::{Position, TxHash};
use kestrel_rpc_types::{
    backend::{Answers, Backend, Counted, Unfinished},
    case::{Case, Step},
    error::Error,
    limits::{CATCH_UP_TIME, FIND_TIME},
    status::Status,
};
use kestrel_view::{
    backoff::LetIn,
    follow::progress::Progress,
    parts::Parts,
    read::{barrier::LogBarrier, head_check::HeadCheck, open::OpenTx},
};
use tokio::{
    runtime::Handle,
    time::{timeout, timeout_at},
};

use crate::{
    api::{Reads, nearby_blocks},
    judge::Judge,
};

pub struct Local {
    pub judge: Judge,
    pub reads: Reads,
    pub relay: Arc<Relay>,
    pub parts: Parts,
    pub barrier: Arc<LogBarrier>,
    pub head_check: Arc<HeadCheck>,
}

impl Backend for Local {
    fn read(
        &self,
        request: &Request,
        method: &str,
        calls: Vec<jsonrpsee::types::Params>,
    ) -> Answers {
        let [call] = &calls[..] else { return self.reads.answer(request, method, calls) };
        let Some(owner) = self.relay.owner(method, call) else {
            return self.reads.answer(request, method, calls);
        };
        let (relay, request) = (self.relay.clone(), request.clone());
        let (method, call) = (method.to_owned(), call.clone().into_owned());
        Box::pin(async move {
            let answer = relay.read(&request, &owner, &method, &call).await;
            vec![answer.unwrap_or_else(|| Err(Error::FilterIsAway.into()))]
        })
    }

    fn note_withheld(&self, poll: &Params) {
        self.reads.end_filter(poll);
        self.relay.note_withheld(poll);
    }

    fn subscribe(
        &self,
        request: &Request,
        method: &str,
        params: Params,
    ) -> BoxFuture<'static, Answer<Push>> {
        self.reads
            .subscribe(request, method, params, None, Box::new(drop))
            .map_ok(|(push, _)| push)
            .boxed()
    }

    fn name_trusted_head<'a>(&'a self, _: &'a Request) -> BoxFuture<'a, Option<u64>> {
        ready(self.parts.sync.name_trusted_head()).boxed()
    }

    fn head_after(&self, number: u64) -> BoxFuture<'_, (u64, Position)> {
        Box::pin(async move {
            let mut views = self.parts.blocks.views.subscribe();
            let view = views.wait_for(|view| view.head_number() > number).await;
            let view = view.expect("`self` holds the sender");
            (view.head_number(), view.head().block.manifest.end())
        })
    }

    fn find_unfinished<'a>(
        &'a self,
        request: &'a Request,
        hash: TxHash,
    ) -> BoxFuture<'a, Option<Unfinished>> {
        let Parts { blocks, txs, sync, .. } = &self.parts;
        Box::pin(async move {
            // A wallet asks as soon as its send is answered, which can be before this node has read it.
            let is_unread = || txs.open.read(hash, |_| ()).is_none();
            let read_log = async || {
                // If this node took the send, it need not ask the log where that ends.
                sync.progress.read_to(sync.progress.log_end(), FIND_TIME).await;
                if is_unread() {
                    self.barrier.read_log(request).await.ok();
                }
            };
            if is_unread() {
                Box::pin(timeout(FIND_TIME, read_log())).await.ok();
            }
            txs.vet_hashes(&[hash]);
            let (head_number, now_ms) = (blocks.head_number(), sync.progress.unix_ms());
            let open = |it: &OpenTx| {
                let may_be_passed = matches!(it.status(head_number), Status::Accepted);
                it.may_be_unfinished(head_number).then(|| (it.tx.clone(), may_be_passed))
            };
            let (tx, may_be_passed) = txs.open.read(hash, open)??;
            let unfinished = Unfinished {
                position: tx.position,
                age: Duration::from_millis(now_ms.saturating_sub(tx.timestamp_ms)),
                head_number,
                may_be_passed,
                nearby: nearby_blocks(&blocks.view(), &txs.open, tx.position),
            };
            self.reads.as_seen(request, tx.sender, unfinished)
        })
    }

    fn check_early(&self) -> ReadPoint {
        ReadPoint { head_check: Some(self.head_check.ask()), ..ReadPoint::default() }
    }

    fn until_stranded(&self) -> BoxFuture<'_, ()> {
        self.parts.sync.until_stranded_or_isolated().boxed()
    }

    fn can_judge(&self) -> bool {
        !self.parts.sync.may_be_undone()
    }

    fn params(&self) -> Arc<kestrel_protocol::Params> {
        self.judge.params()
    }

    fn screen(&self, cases: &mut [&mut Case]) {
        self.judge.screen(cases);
    }

    fn judge<'a>(
        &'a self,
        request: &'a Request,
        step: Step,
        mut cases: Vec<&'a mut Case>,
        deadline: Instant,
    ) -> BoxFuture<'a, Option<Counted>> {
        Box::pin(async move {
            let judging = async {
                self.reads.apply_rights(request, &mut cases).await;
                self.judge.take(request, step, &mut cases, deadline).await
            };
            let sends = timeout_at(deadline.into(), judging).await.ok()?;
            (!sends.is_empty()).then(|| {
                let (progress, runtime) = (self.parts.sync.progress.clone(), Handle::current());
                Arc::new(UntilRead { sends, progress, runtime }) as Counted
            })
        })
    }

    fn room(&self) -> Result<usize, Cow<'static, str>> {
        Ok(self.parts.load.room(Instant::now())?)
    }

    fn note_shed(&self, distance: Duration) {
        self.parts.load.note_shed(distance, Instant::now());
    }

    fn committed_end(&self) -> Position {
        self.parts.sync.progress.heartbeat().end
    }

    fn harrowgate_ms(&self) -> u64 {
        self.parts.sync.progress.harrowgate_ms()
    }

    fn note_appended(&self, end: Position) {
        self.parts.sync.progress.heard_log(end, Instant::now());
    }
}

/// Goes on counting sends after it is dropped, until they show among the open transactions.
struct UntilRead {
    sends: Vec<LetIn>,
    progress: Arc<Progress>,
    runtime: Handle,
}

impl Drop for UntilRead {
    fn drop(&mut self) {
        let (sends, progress) = (std::mem::take(&mut self.sends), self.progress.clone());
        self.runtime.spawn(async move {
            progress.read_to(progress.log_end(), CATCH_UP_TIME).await;
            drop(sends);
        });
    }
}
