//! Pushes a party's updates. Each subscriber reads at its own pace from the stored feed, so a slow
//! one misses nothing and holds back nobody.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use jsonrpsee::types::{ErrorObjectOwned, Params};
use kestrel_admission::{
    Permit,
    jsonrpc::{Push, Sink, push},
};
use tokio::time::{sleep, timeout};

use super::{
    error::Error,
    fields::Fields,
    limits::UPDATES_PER_NOTIFICATION,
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

struct Subscription {
    _permit: Permit,
    credential: Credential,
    party: Party,
    numbering: Numbering,
    /// The place of the last update that was sent.
    after: u64,
}

pub async fn open(api: Arc<Api>, params: Params<'static>) -> Result<Push, ErrorObjectOwned> {
    let credential = Credential::current()?;
    let _permit = api.subscriptions.try_take(1).or(Err(Error::Busy))?;
    let caller = api.admit(credential, |party| Read::GetUpdates.allows(party)).await?;
    let mut fields = Fields::new(&params)?;
    let party = api.subject(caller, &mut fields)?;
    let (numbering, after) = api.resume(party, &mut fields, "after")?;
    fields.finish()?;
    let subscription = Subscription { _permit, credential, party, numbering, after };
    Ok(push(async move |sink| subscription.push(&api, &sink).await.map_err(|why| why.to_string())))
}

impl Subscription {
    async fn push(mut self, api: &Api, sink: &Sink) -> anyhow::Result<()> {
        let mut applied = api.replica.applied();
        loop {
            applied.mark_unchanged();
            let recent = api.replica.read(|ledger, _| ledger.updates(self.party, self.after));
            // After the read, so that a rotated token sees nothing from past its rotation.
            api.party(self.credential)?;
            let last = recent.last;
            if last > self.after {
                let _turn = sink.turn().await;
                let updates = match recent.is_in_memory() {
                    true => recent.read(UPDATES_PER_NOTIFICATION, &api.replica.view()),
                    false => {
                        api.history(move |view, _| recent.read(UPDATES_PER_NOTIFICATION, view))
                            .await?
                    }
                };
                let message = render(&views::updates(
                    self.party,
                    &self.numbering,
                    self.after,
                    &updates,
                    &api.genesis_config,
                ));
                sink.send(message).await;
                self.after += updates.len() as u64;
            }
            if self.after >= last {
                sleep(GATHER).await;
                let stalled = "this replica has lost touch with its leader; subscribe at another";
                timeout(STALL, applied.changed()).await.context(stalled)??;
            }
        }
    }
}
