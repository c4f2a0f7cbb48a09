//! `eth_subscribe` and `kestrel_subscribe`.
//!
//! A subscription to blocks is a cursor over the history, so it has no queue and leaves no gap.
//! One that cannot go on ends with a notification that carries `error`, or for Ethereum's clients,
//! which know no such thing, by closing its socket.
//!
//! It starts as a read does, after the check of the head. A late block is still true, so it then goes
//! on until the node has been behind for some time, but never while a block may be undone.

mod listings;
mod log_pieces;
mod outcomes;
mod patience;
mod senders;
mod statuses;
mod transfers;

use std::{
    future::{pending, poll_fn},
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
    task::Poll,
};

use alloy_primitives::U64;
use alloy_rpc_types_eth::Filter;
use kestrel_admission::jsonrpc::{self, Answer, Push, Sink};
use kestrel_history::Summary;
use kestrel_rpc_types::{
    error::{Error, Result, left_behind},
    limits::{LOG_RANGE_BLOCKS, OUTCOMES_REPLAY_BLOCKS},
    methods::{STATUS_SUBSCRIPTION, TRANSFERS_SUBSCRIPTION},
};
use kestrel_view::{
    follow::driver::TICK,
    read::{
        blocks::Blocks,
        reach::{Source, is_out_of_reach},
    },
    sync::SyncState,
    watchers::{Interest, Watch},
};
use serde::Deserialize;

use self::senders::Senders;
pub use self::{listings::Listings, statuses::OLD_STATUSES};
use super::{Api, Args, Json, Need, Params, Shared, json, logs, render, wallets::Transfers};

/// A subscription to logs may have no message for days, so it names every so many blocks that it has
/// finished. Another node can then go on from there.
const PASSED_EVERY: u64 = 16;
pub type NotePassed = Box<dyn Fn(u64) + Send + Sync>;

enum Subscription {
    Heads { from: u64 },
    Logs { numbers: RangeInclusive<u64>, filter: Arc<Filter> },
    Outcomes { from: u64, options: outcomes::Options },
    Arrivals(Watch),
    Statuses(Watch),
    Transfers(Transfers),
}

fn open_eth(api: &Api, args: &mut Args, resume_at: Option<u64>) -> Result<Subscription> {
    let Shared { blocks, watchers, .. } = &**api;
    let next = blocks.head_number() + 1;
    let from = resume_at.unwrap_or(next);
    check_replay("subscription", next.saturating_sub(from), LOG_RANGE_BLOCKS)?;
    match args.required::<String>("kind")?.as_str() {
        "newHeads" => Ok(Subscription::Heads { from }),
        "logs" => {
            // Ethereum's nodes push no past logs, so their clients fetch those themselves, and send
            // the same range again whenever they reconnect.
            let (numbers, filter) = log_filter(args, from - 1)?;
            Ok(Subscription::Logs { numbers: from.max(*numbers.start())..=*numbers.end(), filter })
        }
        "newPendingTransactions" => match args.optional("fullTransactions")? {
            Some(true) => Err(Error::param("fullTransactions", "only hashes can be pushed")),
            _ => watchers.watch(&api.request, Interest::arrivals()).map(Subscription::Arrivals),
        },
        _ => Err(Error::param("kind", "use newHeads, logs or newPendingTransactions")),
    }
}

fn open_kestrel(api: &Api, args: &mut Args, resume_at: Option<u64>) -> Result<Subscription> {
    let Shared { blocks, watchers, .. } = &**api;
    #[derive(Default, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Start {
        from: Option<U64>,
        early: Option<bool>,
        senders: Option<Vec<senders::Term>>,
    }
    let next = blocks.head_number() + 1;
    match args.required::<String>("kind")?.as_str() {
        STATUS_SUBSCRIPTION => {
            let interest = args.optional::<statuses::Request>("filter")?.unwrap_or_default();
            watchers.watch(&api.request, interest.try_into()?).map(Subscription::Statuses)
        }
        "outcomes" => {
            let start: Start = args.optional("options")?.unwrap_or_default();
            let from = resume_at.or(start.from.map(|from| from.to())).unwrap_or(next);
            check_replay("from", next.saturating_sub(from), OUTCOMES_REPLAY_BLOCKS)?;
            let senders = start.senders.map(Senders::new).transpose()?.map(Arc::new);
            let options = outcomes::Options { is_early: start.early.unwrap_or(false), senders };
            Ok(Subscription::Outcomes { from, options })
        }
        "logs" => {
            let (numbers, filter) = log_filter(args, next - 1)?;
            let numbers = resume_at.unwrap_or(*numbers.start())..=*numbers.end();
            check_replay("fromBlock", next.saturating_sub(*numbers.start()), LOG_RANGE_BLOCKS)?;
            Ok(Subscription::Logs { numbers, filter })
        }
        TRANSFERS_SUBSCRIPTION => transfers::open(args, next).map(Subscription::Transfers),
        _ => Err(Error::param("kind", "use transactionStatus, outcomes, logs or transfers")),
    }
}

fn log_filter(args: &mut Args, head: u64) -> Result<(RangeInclusive<u64>, Arc<Filter>)> {
    let filter = logs::bounded(args.optional("filter")?.unwrap_or_default())?;
    Ok((logs::followed(&filter, head)?, Arc::new(filter)))
}

fn check_replay(field: &'static str, blocks: u64, most: u64) -> Result<()> {
    if blocks > most {
        return Err(Error::param(field, format!("it may lie at most {most} blocks back")));
    }
    Ok(())
}

pub(super) async fn start(
    api: Arc<Api>,
    is_eth: bool,
    params: Params,
    resume_at: Option<u64>,
    note_passed: NotePassed,
) -> Answer<(Push, Option<u64>)> {
    api.await_head(|| Need::Any).await?;
    if api.sync.is_stranded() {
        return Err(left_behind().into());
    }
    let open = if is_eth { open_eth } else { open_kestrel };
    let subscription = open(&api, &mut Args::new(&params), resume_at)?;
    let first_block = match &subscription {
        Subscription::Heads { from } | Subscription::Outcomes { from, .. } => Some(*from),
        Subscription::Logs { numbers, .. } => Some(*numbers.start()),
        Subscription::Arrivals(_) | Subscription::Statuses(_) => None,
        // Its own cursor says where to go on.
        Subscription::Transfers(query) => {
            Box::pin(transfers::check(&api, query)).await.map(|()| None)?
        }
    };
    let room = api.room_to_watch(match &subscription {
        Subscription::Logs { filter, .. } => logs::terms(filter).sum(),
        Subscription::Statuses(watch) => watch.interest().terms(),
        Subscription::Outcomes { options, .. } => {
            options.senders.as_deref().map_or(0, Senders::terms)
        }
        _ => 0,
    })?;
    let api = api.shared.serving(api.request.for_subscription());
    let pushing = jsonrpc::push(async move |sink| {
        let _room = room;
        let ended = tokio::select! {
            biased;
            () = api.sync.until_stranded() => Err(left_behind()),
            ended = while_final(&api.sync, push(&api, subscription, &sink, note_passed)) => ended,
        };
        ended.map_err(|why| why.to_string())
    });
    Ok((pushing, first_block))
}

/// Runs `pushing`, but not while a recovery may have undone this node's blocks.
async fn while_final<T>(sync: &SyncState, pushing: impl Future<Output = T>) -> T {
    let mut pushing = pin!(pushing);
    loop {
        // Whatever wakes `pushing` has this polled first.
        let in_doubt =
            poll_fn(|_| if sync.may_be_undone() { Poll::Ready(()) } else { Poll::Pending });
        tokio::select! {
            biased;
            () = in_doubt => tokio::time::sleep(TICK).await,
            ended = &mut pushing => return ended,
        }
    }
}

fn too_slow() -> Error {
    metrics::counter!("kestrel_rpc_subscribers_dropped_total").increment(1);
    Error::Limit("this subscriber fell too far behind; subscribe again".into())
}

async fn push(
    api: &Arc<Api>,
    subscription: Subscription,
    sink: &Sink,
    note_passed: NotePassed,
) -> Result<()> {
    let blocks = &api.blocks;
    match subscription {
        Subscription::Heads { from } => {
            for number in from..u64::MAX {
                finalized(blocks, number).await;
                sink.send(json(&render::header(&summary(api, number).await?))?).await;
            }
            Ok(())
        }
        Subscription::Logs { numbers, filter } => {
            for number in numbers {
                finalized(blocks, number).await;
                log_pieces::push_block(api, number, &filter, sink).await?;
                if number % PASSED_EVERY == 0 {
                    note_passed(number);
                }
            }
            // Ethereum's clients know no end of a subscription but that of its socket.
            pending().await
        }
        Subscription::Outcomes { from, options } => {
            Box::pin(outcomes::push(api, from, &options, sink)).await
        }
        Subscription::Arrivals(mut watch) => loop {
            let changes = watch.next().await.ok_or_else(too_slow)?;
            api.await_rights_for_news().await;
            for change in changes.iter().filter(|it| it.is_arrival()) {
                sink.send(json(&change.hash)?).await;
            }
        },
        Subscription::Statuses(watch) => statuses::push(api, watch, sink).await,
        Subscription::Transfers(query) => Box::pin(transfers::push(api, query, sink)).await,
    }
}

async fn summary(api: &Api, number: u64) -> Result<Summary> {
    let read = move |blocks: &Blocks| Ok(blocks.finalized(&blocks.view(), number)?.summary);
    match read(&api.blocks) {
        tried if is_out_of_reach(&tried) => {
            Box::pin(api.blocks.work_patiently(&api.request, read)).await
        }
        summary => summary,
    }
}

async fn finalized(blocks: &Blocks, number: u64) {
    // `blocks` holds the sender, so this cannot fail.
    let _ = blocks.views.subscribe().wait_for(|view| view.head_number() >= number).await;
}
