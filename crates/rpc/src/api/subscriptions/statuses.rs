//! The `transactionStatus` subscription.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use alloy_primitives::{Address, map::B256Map};
use kestrel_admission::{ReadPoint, Shape};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{CALLS, SUBSCRIPTION_TERMS},
    status::{Report, Stage, Status},
};
use kestrel_view::{
    read::{novelty::Novelty, open::OpenTx, reach::is_out_of_reach},
    watchers::{Change, Interest, Occasion, Watch},
};
use serde::Deserialize;
use strum::VariantArray;
use tokio::task::JoinSet;

use super::{
    Api, Sink, json,
    patience::{RETRY_AFTER, SEARCHES, patiently},
    too_slow,
};

/// Current statuses that one subscription looks up at once.
const LOOKUPS: usize = 1_024;
/// The first lookups that need the archive.
pub const OLD_STATUSES: Shape =
    Shape { name: "old_statuses", capacity: 4_096, client_share: 2_048, ..CALLS };
/// Changes whose senders are recovered at once.
const AUTHENTICATED: usize = 256;
/// Final refusals that may wait for a search of the history. Past this the subscription ends.
const DOUBTS: usize = 16_384;

type Found = Vec<Result<Option<Report>>>;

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
        let wanted = |stage: &Stage| {
            let named = if *stage == Stage::Ran { Stage::Accepted } else { *stage };
            request.statuses.as_ref().is_none_or(|list| list.contains(&named))
        };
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
    let listed = hashes.iter().map(|hash| (*hash, Listed::default())).collect();
    let mut subscriber =
        Subscriber { api, sink, stages, listed, doubted: VecDeque::new(), unfound: Vec::new() };

    for hashes in hashes.chunks(LOOKUPS) {
        let found = first_statuses(api, hashes).await;
        subscriber.tell_first(&mut watch, hashes, found).await?;
    }

    // No other change waits for a search, which may need the archive.
    let (mut searches, mut retries) = (JoinSet::new(), JoinSet::new());
    loop {
        if retries.is_empty() && !subscriber.unfound.is_empty() {
            let hashes =
                subscriber.unfound.split_off(subscriber.unfound.len().saturating_sub(LOOKUPS));
            retries.spawn(look_again(api.shared.serving(api.request.clone()), hashes));
        }
        while searches.len() < SEARCHES
            && let Some(change) = subscriber.doubted.pop_front()
        {
            searches.spawn(if_first(api.shared.serving(api.request.clone()), change));
        }
        tokio::select! {
            changes = watch.next() => subscriber.forward(&changes.ok_or_else(too_slow)?).await?,
            Some(retried) = retries.join_next() => {
                let (hashes, found) = retried.expect("a lookup does not panic");
                subscriber.tell_first(&mut watch, &hashes, found).await?;
            }
            Some(searched) = searches.join_next() => {
                if let Some(change) = searched.expect("a search does not panic")? {
                    subscriber.tell(change.hash, subscriber.report(&change, change.status)).await?;
                }
            }
        }
    }
}

/// Those that need the archive wait in a line of their own, so that no others wait for it.
async fn first_statuses(api: &Api, hashes: &[TxHash]) -> Found {
    let sparing = api.request.reading_from(ReadPoint { spares_archive: true, ..api.request.point });
    let mut found = api.statuses.first_statuses(&sparing, hashes).await;
    let old = found.iter_mut().zip(hashes).filter(|(status, _)| is_out_of_reach(status));
    let (places, hashes): (Vec<_>, Vec<TxHash>) = old.map(|(it, hash)| (it, *hash)).unzip();
    if !hashes.is_empty() {
        let _turn = api.old_statuses.take_patiently(&api.request, hashes.len()).await;
        let statuses = api.statuses.statuses(&api.request, &hashes).await;
        places.into_iter().zip(statuses).for_each(|(place, status)| *place = status);
    }
    found
}

async fn look_again(api: Arc<Api>, hashes: Vec<TxHash>) -> (Vec<TxHash>, Found) {
    loop {
        tokio::time::sleep(RETRY_AFTER).await;
        if api.sync.progress.log_reachable(Instant::now()) {
            let found = api.statuses.first_statuses(&api.request, &hashes).await;
            return (hashes, found);
        }
    }
}

/// A doubted refusal, unless its hash has an earlier outcome.
async fn if_first(api: Arc<Api>, change: Change) -> Result<Option<Change>> {
    let status = patiently(|| api.statuses.status(&api.request, change.hash)).await?;
    Ok((status.map(|it| it.status) == Some(change.status)).then_some(change))
}

struct Subscriber<'a> {
    api: &'a Api,
    sink: &'a Sink,
    stages: Vec<Stage>,
    listed: B256Map<Listed>,
    /// Final refusals that may be of later copies.
    doubted: VecDeque<Change>,
    /// Listed hashes whose lookup found the log away, or this node busy.
    unfound: Vec<TxHash>,
}

#[derive(Default)]
struct Listed {
    has_changed: bool,
    /// A change may be queued and also be the current status.
    told: Option<Status>,
}

impl Subscriber<'_> {
    async fn tell_first(
        &mut self,
        watch: &mut Watch,
        hashes: &[TxHash],
        found: Found,
    ) -> Result<()> {
        // A queued change may be older than what was found. The changes then tell it all, in order.
        self.forward(&watch.drain().ok_or_else(too_slow)?).await?;
        for (&hash, status) in hashes.iter().zip(found) {
            let has_changed = self.listed[&hash].has_changed;
            // On a private chain, an end would show that the history has this hash.
            let is_hidden = self.api.is_private && matches!(status, Err(Error::History(_)));
            if is_hidden || matches!(status, Err(Error::Unavailable(_) | Error::Busy(_))) {
                self.unfound.push(hash);
            } else if let Some(status) =
                status?.filter(|it| it.status.stage().is_definite() || !has_changed)
            {
                self.tell(hash, status).await?;
            }
        }
        Ok(())
    }

    async fn forward(&mut self, changes: &[Change]) -> Result<()> {
        self.api.await_rights_for_news().await;
        for changes in changes.chunks(AUTHENTICATED) {
            let is_open = |change: &&Change| !change.status.stage().is_final();
            let open = Vec::from_iter(changes.iter().filter(is_open).map(|it| it.hash));
            let forged = self.api.statuses.authenticator.check(open.into_iter()).await;
            for change in changes.iter().filter(|it| !is_open(it) || !forged.contains(&it.hash)) {
                if change.occasion == Occasion::DoubtedRefusal {
                    self.doubted.push_back(*change);
                    continue;
                } else if change.status == Status::Expired && !self.is_certain(change) {
                    continue;
                }
                self.listed.entry(change.hash).and_modify(|listed| listed.has_changed = true);
                self.tell(change.hash, self.report(change, self.with_wait(change).await)).await?;
            }
        }
        if self.doubted.len() > DOUBTS { Err(too_slow()) } else { Ok(()) }
    }

    /// False if the true record has since taken the place of a forged one, which its hash cannot show.
    fn is_certain(&self, change: &Change) -> bool {
        let is_it =
            |it: &OpenTx| (it.tx.position, it.novelty) == (change.position, Novelty::Certain);
        self.api.txs.open.read(change.hash, is_it) == Some(true)
    }

    fn report(&self, &Change { position, accepted_ms, .. }: &Change, status: Status) -> Report {
        let open_since_ms = accepted_ms.filter(|_| !status.stage().is_final());
        let final_by_ms =
            open_since_ms.and_then(|ms| self.api.blocks.horizon().final_by_ms(position, ms));
        Report { status, accepted_ms, final_by_ms }
    }

    /// A reminder does not say what an accepted transaction waits for.
    async fn with_wait(&self, &Change { hash, status, occasion, .. }: &Change) -> Status {
        if (occasion, status) == (Occasion::Reminder, Status::Accepted)
            && self.api.txs.open.read(hash, |open| open.was_queued) == Some(true)
            && let Ok(Some(found)) =
                Box::pin(self.api.statuses.status(&self.api.request, hash)).await
            && found.status.stage() == Stage::Accepted
        {
            return found.status;
        }
        status
    }

    async fn tell(&mut self, hash: TxHash, report: Report) -> Result<()> {
        let status = report.status;
        if !self.stages.contains(&status.stage()) {
            return Ok(());
        }
        if let Some(Listed { told, .. }) = self.listed.get_mut(&hash) {
            let is_past =
                |told: Stage| told.is_final() || (told.is_definite() && !status.stage().is_final());
            if told.is_some_and(|told| told == status || is_past(told.stage())) {
                return Ok(());
            }
            // With some stages left out, a repeat may be a real return to that status.
            let is_whole = self.stages.len() == Stage::VARIANTS.len();
            *told = Some(status).filter(|_| is_whole || status.stage().is_definite());
        }
        self.sink.send(json(&report.reply(Some(hash)))?).await;
        Ok(())
    }
}
