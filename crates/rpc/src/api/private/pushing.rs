//! A subscription is judged when it opens, and again after each block, before it sends any more.

use std::{future::pending, sync::Arc};

use futures::FutureExt;
use kestrel_access::{Class, Query, Ruling};
use kestrel_admission::jsonrpc::{self, Answer, Json, Push};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::error::{Error, Result};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::SetOnce;

use super::{Api, Edition, Params};

type Started = Answer<(Push, Option<u64>)>;

pub async fn subscribe<Starting: Future<Output = Started>>(
    api: Arc<Api>,
    params: Params,
    start: impl FnOnce(Arc<Api>, Params) -> Starting,
) -> Started {
    let api = api.with_current_rights().await?;
    let (class, query) = Query::of_subscription(&params)?;
    let (judged, ended) = (Mutex::default(), SetOnce::new());
    let lasting = api.shared.serving(api.request.for_subscription());
    let guard = Arc::new(Guard { api: lasting, class, query, judged, ended });
    guard.is_auditor()?;
    let (push, first_block) = start(api, params).await?;
    let guarded = jsonrpc::push(async move |sink| {
        let editor = guard.clone();
        let sink = sink.edited_by(move |message| editor.clone().edit(message).boxed());
        tokio::select! {
            biased;
            why = guard.ended.wait() => Err(why.clone()),
            lost = guard.until_lost() => Err(lost.to_string()),
            ended = push(sink) => ended,
        }
    });
    Ok((guarded, first_block))
}

struct Guard {
    api: Arc<Api>,
    class: Class,
    query: Query,
    /// When it was last allowed, and whether its caller was an auditor then.
    judged: Mutex<Option<(Edition, bool)>>,
    ended: SetOnce<String>,
}

impl Guard {
    /// Fails if the subscription is not allowed.
    fn is_auditor(&self) -> Result<bool> {
        let (edition, mut judged) = (self.api.edition(), self.judged.lock());
        if let Some((_, is_auditor)) = judged.filter(|(then, _)| *then == edition) {
            return Ok(is_auditor);
        }
        match self.api.with_sight(|sight| (sight.rule(&self.query), sight.is_auditor())) {
            (Ruling::Forbidden(why), _) => Err(Error::Forbidden(why)),
            (_, is_auditor) => Ok(judged.insert((edition, is_auditor)).1),
        }
    }

    /// Ends one that has nothing to send, too.
    async fn until_lost(&self) -> Error {
        let mut views = self.api.blocks.views.subscribe();
        loop {
            if let Err(lost) = self.is_auditor() {
                return lost;
            }
            views.changed().await.expect("`self` holds the sender");
        }
    }

    async fn edit(self: Arc<Self>, message: Json) -> Option<Json> {
        match self.shown(message).await {
            Ok(shown) => shown,
            // It must not go on past a message that it has left out.
            Err(why) => {
                self.ended.set(why.to_string()).ok();
                pending().await
            }
        }
    }

    async fn shown(&self, message: Json) -> Result<Option<Json>> {
        #[derive(Deserialize)]
        struct Status {
            hash: TxHash,
        }
        if self.is_auditor()? {
            return Ok(Some(message));
        }
        if let Query::Statuses { has_hashes: true, .. } = self.query {
            let Ok(Status { hash }) = serde_json::from_str(message.get()) else { return Ok(None) };
            let sent = self.api.sender_of(hash).await?;
            return self.api.with_sight(|sight| match sight.rule(&Query::Sender(sent)) {
                Ruling::Allowed => Ok(Some(message)),
                Ruling::Forbidden(why) if sent.is_some_and(|it| sight.can_have_seen(it)) => {
                    Err(Error::Forbidden(why))
                }
                _ => Ok(None),
            });
        }
        Ok(Some(self.class.redaction().apply(message.get()).unwrap_or(message)))
    }
}
