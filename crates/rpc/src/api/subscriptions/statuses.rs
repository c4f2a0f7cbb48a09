//! The `transactionStatus` subscription.

use alloy_primitives::{Address, map::B256Map};
use futures::{StreamExt, stream};
use kestrel_protocol::TxHash;
use serde::Deserialize;
use strum::VariantArray;

use super::{Api, Sink, json, too_slow};
use crate::{
    error::{Error, Result},
    limits::SUBSCRIPTION_TERMS,
    status::{Stage, Status},
    watchers::{Change, Interest, Watch},
};

/// Current statuses that one subscription looks up at once.
const LOOKUPS: usize = 1_024;
/// Changes whose senders are recovered at once.
const AUTHENTICATED: usize = 256;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    hashes: Option<Vec<TxHash>>,
    senders: Option<Vec<Address>>,
    statuses: Option<Vec<Stage>>,
}

impl TryFrom<Request> for Interest {
    type Error = Error;

    fn try_from(request: Request) -> Result<Self> {
        let is_filtered = request.hashes.is_some() || request.senders.is_some();
        let hashes = request.hashes.unwrap_or_default();
        let senders = request.senders.unwrap_or_default();
        let terms = hashes.len() + senders.len();
        if is_filtered && terms == 0 {
            let problem = "it lists no hash or sender; leave both out to get every transaction";
            return Err(Error::param("filter", problem));
        }
        if terms > SUBSCRIPTION_TERMS {
            let limit = format!("a subscription may list {SUBSCRIPTION_TERMS} hashes and senders");
            return Err(Error::Limit(limit));
        }
        let wanted =
            |stage: &Stage| request.statuses.as_ref().is_none_or(|list| list.contains(stage));
        Ok(Self {
            hashes,
            senders,
            stages: Stage::VARIANTS.iter().copied().filter(wanted).collect(),
        })
    }
}

/// Sends each listed hash's current status, then every change.
pub async fn push(api: &Api, mut watch: Watch, sink: &Sink) -> Result<()> {
    let Interest { hashes, stages, .. } = watch.interest().clone();
    // A change may be queued and also be the current status, or be older than that.
    let mut told: B256Map<Option<Status>> = hashes.iter().map(|hash| (*hash, None)).collect();
    let mut is_news = |hash, status: Status| match told.get_mut(&hash) {
        Some(Some(last)) if *last == status || last.stage().is_final() => false,
        Some(last) => {
            // With some stages left out, a repeat may be a real return to that status.
            *last = Some(status)
                .filter(|_| stages.len() == Stage::VARIANTS.len() || status.stage().is_final());
            true
        }
        None => true,
    };

    let lookups =
        stream::iter(hashes).map(|hash| async move { (hash, api.locator.status(hash).await) });
    let mut current = lookups.buffered(LOOKUPS);
    while let Some((hash, status)) = current.next().await {
        if let Some(status) = status?.filter(|status| stages.contains(&status.stage()))
            && is_news(hash, status)
        {
            sink.send(json(&status.reply(Some(hash)))?).await;
        }
    }
    loop {
        for changes in watch.next().await.ok_or_else(too_slow)?.chunks(AUTHENTICATED) {
            let is_open = |change: &&Change| !change.status.stage().is_final();
            let forged = api.shared.authenticate(changes.iter().filter(is_open).map(|it| it.hash));
            for change in changes.iter().filter(|it| !is_open(it) || !forged.contains(&it.hash)) {
                if is_news(change.hash, change.status) {
                    sink.send(json(&change.status.reply(Some(change.hash)))?).await;
                }
            }
        }
    }
}
