//! Pushes a party's updates. Each subscriber reads at its own pace from the stored feed, so a slow
//! one misses nothing and holds back nobody.

use std::{sync::Arc, time::Duration};

use axum::http::Extensions;
use jsonrpsee::{
    PendingSubscriptionSink, SubscriptionSink, core::SubscriptionResult, types::Params,
};
use kestrel_admission::Unread;
use tokio::{
    sync::SemaphorePermit,
    time::{sleep, timeout},
};

use super::{
    error::Error,
    fields::Fields,
    limits::{SUBSCRIBER_BYTES, TRANSPORT, UPDATES_PER_NOTIFICATION},
    methods::Read,
    server::{Api, Credential},
    views::{self, render},
};
use crate::rules::{Numbering, Party};

/// Updates that come closer together than this share a notification.
const GATHER: Duration = Duration::from_millis(20);
/// Even an idle ledger applies something ten times a second. A replica that has not for this long
/// is cut off, and ends its subscriptions so that their clients go elsewhere.
const STALL: Duration = Duration::from_secs(5);

struct Subscription<'a> {
    _permit: SemaphorePermit<'a>,
    credential: Credential,
    caller: Party,
    party: Party,
    numbering: Numbering,
    /// The place of the last update that was sent.
    after: u64,
}

pub async fn serve(
    params: Params<'static>,
    pending: PendingSubscriptionSink,
    api: Arc<Api>,
    extensions: Extensions,
) -> SubscriptionResult {
    let subscription = match open(&api, &params, &extensions).await {
        Ok(subscription) => subscription,
        Err(error) => {
            pending.reject(error).await;
            return Ok(());
        }
    };
    let (sink, unread) = (pending.accept().await?, extensions.get().cloned().unwrap_or_default());
    tokio::select! {
        () = sink.closed() => Ok(()),
        ended = subscription.push(&api, &sink, unread) => ended,
    }
}

async fn open<'a>(
    api: &'a Api,
    params: &Params<'_>,
    extensions: &Extensions,
) -> Result<Subscription<'a>, Error> {
    let credential = Credential::of(extensions)?;
    let _permit = api.share(credential).subscribe()?;
    let caller = api.admit(credential, |party| Read::GetUpdates.allows(party)).await?;
    let mut fields = Fields::new(params)?;
    let party = api.subject(caller, &mut fields)?;
    let (numbering, after) = api.resume(party, &mut fields, "after")?;
    fields.finish()?;
    Ok(Subscription { _permit, credential, caller, party, numbering, after })
}

impl Subscription<'_> {
    async fn push(
        mut self,
        api: &Api,
        sink: &SubscriptionSink,
        unread: Unread,
    ) -> SubscriptionResult {
        let mut applied = api.replica.applied();
        loop {
            applied.mark_unchanged();
            let recent = api.replica.read(|ledger, _| ledger.updates(self.party, self.after));
            // After the read, so that a rotated token sees nothing from past its rotation.
            api.party(self.credential)?;
            let last = recent.last;
            if last > self.after {
                let updates = match recent.is_in_memory() {
                    true => recent.read(UPDATES_PER_NOTIFICATION, &api.replica.view()),
                    false => {
                        api.history(self.caller, |view, _| {
                            recent.read(UPDATES_PER_NOTIFICATION, view)
                        })
                        .await
                    }
                };
                let message = render(&views::updates(
                    self.party,
                    &self.numbering,
                    self.after,
                    &updates,
                    &api.genesis_config,
                ));
                let bytes = message.get().len();
                unread.wait_for_capacity(bytes, SUBSCRIBER_BYTES, TRANSPORT.unread_bytes).await;
                sink.send(message).await?;
                self.after += updates.len() as u64;
            }
            if self.after >= last {
                sleep(GATHER).await;
                let stalled =
                    |_| "this replica has lost touch with its leader; subscribe at another";
                timeout(STALL, applied.changed()).await.map_err(stalled)??;
            }
        }
    }
}
