//! `eth_subscribe` and `kestrel_subscribe`.
//!
//! A subscription to blocks is a cursor over the archive, so it has no queue and leaves no gap.
//! One that cannot go on ends with a notification that carries `error`.

mod outcomes;
mod sink;
mod statuses;

use std::{future::Future, sync::Arc};

use alloy_primitives::U64;
use alloy_rpc_types_eth::Filter;
use jsonrpsee::{PendingSubscriptionSink, core::SubscriptionResult};
use kestrel_admission::Unread;
use serde::Deserialize;

use self::sink::{Sink, too_slow};
use super::{Api, Args, Json, Methods, Params, json, logs, render};
use crate::{
    error::{Error, Result},
    limits::OUTCOMES_REPLAY_BLOCKS,
    shared::Shared,
    watchers::{Interest, Watch},
};

pub fn register(methods: &mut Methods) {
    add(methods, ["eth_subscribe", "eth_subscription", "eth_unsubscribe"], open_eth);
    add(
        methods,
        ["kestrel_subscribe", "kestrel_subscription", "kestrel_unsubscribe"],
        open_kestrel,
    );
}

enum Subscription {
    Heads { from: u64 },
    Logs { from: u64, filter: Arc<Filter> },
    Outcomes { from: u64 },
    Arrivals(Watch),
    Statuses(Watch),
}

type Open = fn(&Shared, &mut Args) -> Result<Subscription>;

fn add(methods: &mut Methods, [start, notification, end]: [&'static str; 3], open: Open) {
    let added = methods.0.register_subscription(
        start,
        notification,
        end,
        move |params, sink, api, extras| {
            serve(api, params, sink, extras.get().cloned().unwrap_or_default(), open)
        },
    );
    added.expect("each method is added once");
}

fn open_eth(shared: &Shared, args: &mut Args) -> Result<Subscription> {
    let from = shared.head_number() + 1;
    match args.required::<String>("kind")?.as_str() {
        "newHeads" => Ok(Subscription::Heads { from }),
        "logs" => {
            let filter = logs::bounded(args.optional("filter")?.unwrap_or_default())?;
            Ok(Subscription::Logs { from, filter: Arc::new(filter) })
        }
        "newPendingTransactions" => match args.optional("fullTransactions")? {
            Some(true) => Err(Error::param("fullTransactions", "only hashes can be pushed")),
            _ => shared.watchers.watch(Interest::arrivals()).map(Subscription::Arrivals),
        },
        _ => Err(Error::param("kind", "use newHeads, logs or newPendingTransactions")),
    }
}

fn open_kestrel(shared: &Shared, args: &mut Args) -> Result<Subscription> {
    #[derive(Default, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Start {
        from: Option<U64>,
    }
    match args.required::<String>("kind")?.as_str() {
        "transactionStatus" => {
            let interest = args.optional::<statuses::Request>("filter")?.unwrap_or_default();
            shared.watchers.watch(interest.try_into()?).map(Subscription::Statuses)
        }
        "outcomes" => {
            let next = shared.head_number() + 1;
            let start: Start = args.optional("options")?.unwrap_or_default();
            let from = start.from.map_or(next, |from| from.to());
            if next.saturating_sub(from) > OUTCOMES_REPLAY_BLOCKS {
                let problem = format!("it may lie at most {OUTCOMES_REPLAY_BLOCKS} blocks back");
                return Err(Error::param("from", problem));
            }
            Ok(Subscription::Outcomes { from })
        }
        _ => Err(Error::param("kind", "use transactionStatus or outcomes")),
    }
}

async fn serve(
    api: Arc<Api>,
    params: Params,
    pending: PendingSubscriptionSink,
    unread: Unread,
    open: Open,
) -> SubscriptionResult {
    let permit = api.subscriptions.try_acquire();
    let permit =
        permit.map_err(|_| Error::Busy("this node has as many subscriptions as it can serve"));
    let opened =
        permit.and_then(|permit| Ok((permit, open(&api.shared, &mut Args::new(&params))?)));
    let (_permit, subscription) = match opened {
        Ok(opened) => opened,
        Err(error) => {
            pending.reject(error).await;
            return Ok(());
        }
    };
    let sink = Sink::new(pending.accept().await?, unread);
    tokio::select! {
        () = sink.closed() => Ok(()),
        ended = push(&api, subscription, &sink) => Ok(ended?),
    }
}

async fn push(api: &Api, subscription: Subscription, sink: &Sink) -> Result<()> {
    let shared = &api.shared;
    match subscription {
        Subscription::Heads { from } => {
            let head = |number| async move {
                let summary = shared.finalized(&shared.view(), number)?.summary;
                Ok(vec![json(&render::header(&summary))?])
            };
            each_block(shared, from, sink, head).await
        }
        Subscription::Logs { from, filter } => {
            let matching = |number| {
                let (shared, filter) = (shared.clone(), filter.clone());
                api.workers.run_patiently(move || {
                    logs::in_block(&shared.finalized(&shared.view(), number)?, &filter, json)
                })
            };
            each_block(shared, from, sink, matching).await
        }
        Subscription::Outcomes { from } => {
            let message = |number| async move { Ok(vec![outcomes::message(api, number).await?]) };
            each_block(shared, from, sink, message).await
        }
        Subscription::Arrivals(mut watch) => loop {
            for change in
                watch.next().await.ok_or_else(too_slow)?.iter().filter(|it| it.is_arrival())
            {
                sink.send(json(&change.hash)?).await?;
            }
        },
        Subscription::Statuses(watch) => statuses::push(api, watch, sink).await,
    }
}

/// Sends the messages of each finalized block from `from` on.
async fn each_block<Messages: Future<Output = Result<Vec<Json>>>>(
    shared: &Shared,
    from: u64,
    sink: &Sink,
    messages: impl Fn(u64) -> Messages,
) -> Result<()> {
    let mut views = shared.views.subscribe();
    for number in from..u64::MAX {
        if views.wait_for(|view| view.head_number() >= number).await.is_err() {
            break;
        }
        for message in messages(number).await? {
            sink.send_large(message).await?;
        }
    }
    Ok(())
}
