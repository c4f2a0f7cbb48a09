//! Pushes a party's updates. Each subscriber reads at its own pace from the stored feed, so a slow
//! one misses nothing and holds back nobody.

use std::{sync::Arc, time::Duration};

use alloy_primitives::keccak256;
use anyhow::Context;
use jsonrpsee::types::{ErrorObjectOwned, Params};
use kestrel_admission::{
    Client, Permit,
    jsonrpc::{Push, Sink, push},
};
use kestrel_net::blocking;
use tokio::time::timeout;

use super::{
    error::Error,
    fields::Fields,
    limits::UPDATES_PER_NOTIFICATION,
    methods::Read,
    server::{Api, Credential},
    update_views,
    views::render,
};
use crate::rules::{Party, Recent, Update};

/// Updates that come closer together than this share a notification.
const GATHER: Duration = Duration::from_millis(20);
/// Even an idle ledger applies something ten times a second. A replica that has not for this long
/// is cut off, and ends its subscriptions so that their clients go elsewhere.
const STALL: Duration = Duration::from_secs(5);
/// How often a subscription that is waiting looks at its token and its replica.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

struct Subscription {
    _permit: Permit,
    api: Arc<Api>,
    credential: Credential,
    caller: Party,
    party: Party,
}

pub async fn open(api: Arc<Api>, params: Params<'static>) -> Result<Push, ErrorObjectOwned> {
    let credential = Credential::of(&api.request)?;
    let caller = api.admit(credential, |party| Read::GetUpdates.allows(party)).await?;
    // All of a party's tokens count as one client.
    let client = Client::Token(keccak256(api.registry().name(caller)).0);
    let _permit = api.subscriptions.try_take_as(client, 1).or(Err(Error::Busy))?;
    let mut fields = Fields::new(&params)?;
    api.check_reader(Read::GetUpdates, (caller, credential), &mut fields)?;
    let party = api.subject(caller, &mut fields)?;
    let place = api.resume(party, &mut fields, "after")?;
    let after = api.replica.read(|ledger, _| ledger.numbering(party).number(place));
    fields.finish()?;
    let subscription = Subscription { _permit, api, credential, caller, party };
    Ok(push(async move |sink| {
        let ended = tokio::select! {
            ended = subscription.watch() => ended,
            ended = subscription.push(after, &sink) => ended,
        };
        ended.map_err(|why| why.to_string())
    }))
}

impl Subscription {
    /// Fails once the token is rotated, or this replica would not know, whatever is left to send.
    async fn watch(&self) -> anyhow::Result<()> {
        let mut applied = self.api.replica.applied();
        loop {
            let stalled = "this replica has lost touch with its leader; subscribe at another";
            timeout(STALL, applied.changed()).await.context(stalled)??;
            self.api.still_admits(self.credential, self.caller)?;
            kestrel_net::next_tick(WATCH_INTERVAL).await;
        }
    }

    /// Sends the updates past the number `after`.
    async fn push(&self, mut after: u64, sink: &Sink) -> anyhow::Result<()> {
        let Self { api, party, .. } = self;
        let (mut applied, mut status) = (api.replica.applied(), api.replica.status());
        loop {
            // A replica that is cut off cannot tell whether the token still stands.
            status.wait_for(|status| status.in_touch).await?;
            applied.mark_unchanged();
            // A forced recovery changes how later updates are numbered.
            let began_in = api.replica.read(|ledger, _| ledger.recovery());
            api.until(|ledger, _| ledger.has_dated_its_restores()).await?;
            let read = api.replica.read(|ledger, tables| {
                let numbering = ledger.numbering(*party).dated(tables);
                numbering.place(after).map(|at| (numbering, at, ledger.updates(*party, at)))
            });
            let (numbering, mut place, recent) =
                read.map_err(|undone| Error::Undone { field: "after", undone })?;
            // After the read, so that a rotated token sees nothing from past its rotation.
            api.still_admits(self.credential, self.caller)?;
            let (last, recent) = (recent.last, Arc::new(recent));
            if last > place {
                let (mut turn, mut _fetched) = (sink.turn().await, None);
                let mut updates = self.read_here(recent.clone()).await;
                if updates.is_empty() {
                    // The socket's other subscriptions do not wait for the archive.
                    drop(turn);
                    _fetched = Some(api.old_updates.take_patiently(&api.request, 1).await);
                    let read = api.history(move |it, _| recent.read(UPDATES_PER_NOTIFICATION, it));
                    updates = read.await?;
                    turn = sink.turn().await;
                }
                let (registry, history) =
                    api.replica.read(|it, _| (it.registry().clone(), it.recovery()));
                if history != began_in {
                    continue;
                }
                let view = update_views::updates(*party, &numbering, place, &updates, &registry);
                sink.send(render(&view)).await;
                drop(turn);
                place += updates.len() as u64;
                after = numbering.number(place);
            }
            if place >= last {
                kestrel_net::next_tick(GATHER).await;
                applied.changed().await?;
            }
        }
    }

    /// The next updates, or none if only the archive has them.
    async fn read_here(&self, recent: Arc<Recent>) -> Vec<Update> {
        if recent.is_in_memory() {
            return recent.read(UPDATES_PER_NOTIFICATION, &self.api.replica.view());
        }
        let _pause = self.api.turns.beat.pause();
        let (turn, reader) = (
            self.api.turns.disk.take_patiently(&self.api.request, 1).await,
            self.api.reader.clone(),
        );
        let reading = blocking(move || {
            let _turn = turn;
            let read = || reader.read_here(|tables| recent.read(UPDATES_PER_NOTIFICATION, tables));
            kestrel_cold::Lookups::default().attempt(read).unwrap_or_default()
        });
        reading.await
    }
}
