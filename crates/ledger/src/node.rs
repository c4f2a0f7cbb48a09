//! A ledger node: starts the replica and its servers, and keeps ledger time moving.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use anyhow::Context;
use futures::future::join;
use kestrel_net::Beat;
use kestrel_node::{Health, Node};
use kestrel_protocol::{Fork, deadline::Deadlines};
use kestrel_raft::Replica;
use kestrel_retention::{Retention, open_archive};
use metrics::{counter, gauge};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    api, backup, calls, feed,
    outages::Outages,
    participants,
    reader::Reader,
    retention::{LedgerOwner, migrate},
    review,
    rules::{Command, GenesisConfig, HoldTime, Ledger},
    service_keys::ServiceKeys,
    undone,
};

/// Ledger time moves only with commands, so an idle leader adds one this often. It is how late a
/// deadline or an expiry can be noticed.
const IDLE_TICK_MS: u64 = 75;
/// The pause between ticks while a mass expiry or a large block is being worked off.
const TICK_CHECK: Duration = Duration::from_millis(20);
const BANK_THREADS: usize = 2;
/// From this many writes a second at one replica, its banks' sockets are read on this beat. An edit waits
/// for the beat twice, which is worth it only if a round gathers about five.
const BANK_BEAT_FROM_PER_S: u32 = 1_200;
const BANK_BEAT: Duration = Duration::from_millis(4);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Runs a replica of Harrowgate until it has to stop.
pub async fn run(node: Node) -> anyhow::Result<()> {
    let key = node.secrets.ledger_key.clone().context("a ledger node needs secrets.ledgerKey")?;
    let keys = Arc::new(ServiceKeys::new(key, node.keys_file.clone())?);
    let tokens =
        node.secrets.token_hashes.as_ref().context("a ledger node needs secrets.tokenHashes")?;
    let genesis_config =
        Arc::new(GenesisConfig::new(&node.genesis, tokens).context("cannot open the ledger")?);
    // Each has its own turns, so that clients' reads never hold up an upload.
    let (uploads, reads) = (open_archive(&node)?, open_archive(&node)?);
    let replica = Replica::<Ledger>::start(&node, genesis_config.clone()).await?;
    let uploads = uploads.filter(|_| !node.is_drill());
    replica.hold_commands(uploads.is_some());
    let reads = reads.map(|(archive, _)| archive);
    let reader = Arc::new(Reader::new(replica.clone(), reads.clone()));

    let outages = Outages::read(&node);
    calls::serve(&node.net, &replica, &reader, outages.clone());
    keys.clone().serve(&node.net, replica.clone());
    let shortfall = backup::Shortfall::default();
    let searches = undone::spawn(&node, &replica, genesis_config.clone(), reads.as_ref());
    review::serve(&node, &replica, keys.clone(), shortfall.clone(), searches);
    participants::serve(&node, &replica);
    {
        // On threads of their own, banks' requests are never in a queue with builders' calls.
        let (banks, beat) = Beat::pool("banks", BANK_THREADS, BANK_BEAT, BANK_BEAT_FROM_PER_S)?;
        let _inside = banks.enter();
        let site = api::router(&node, &replica, &genesis_config, reader, keys.clone(), beat);
        node.serve_public(site)?;
    }
    let retain = async {
        if let Some((archive, window)) = uploads {
            let stores = archive.clone();
            let epoch = join(
                backup::hold_epoch(&node, &replica),
                backup::check_before_serving(&node.name, &stores, &replica),
            );
            let backing_up = Box::pin(backup::keep_current(&node, &replica, archive.clone()));
            let freezing = crate::cold::lead(&node, &replica, archive.with_own_turns());
            let (node, replica) = (node.clone(), replica.clone());
            join(
                Retention { owner: LedgerOwner, node, replica, archive, window }.run(),
                join(join(backing_up, freezing), epoch),
            )
            .await;
        }
        pending().await
    };
    let carry_over = async {
        match &reads {
            Some(archive) => {
                backup::carry_over(&node, &replica, genesis_config.clone(), archive, &shortfall)
                    .await
            }
            None => pending().await,
        }
    };
    // In this task, each entry would wake the main thread on its way to the followers' tasks.
    let (net, fed, signing) = (node.net.clone(), replica.clone(), keys.clone());
    let feeding = tokio::spawn(async move { feed::serve(&net, &fed, signing).await });
    let feeding = AbortOnDropHandle::new(feeding);
    tokio::select! {
        (never, ()) = join(retain, migrate(&replica)) => never,
        fatal = replica.failed() => Err(fatal.into()),
        ended = feeding => Ok(ended?),
        never = carry_over => never,
        never = outages.keep(&node.net, &replica) => never,
        never = keep_time(&replica) => never,
        never = report(&replica, &keys, &node.health) => never,
    }
}

async fn keep_time(replica: &Replica<Ledger>) -> ! {
    let mut status = replica.status();
    loop {
        status.wait_for(|status| status.leading).await.ok();
        let wait_ms = |ledger: &Ledger| match ledger.has_overdue()
            || ledger.unfiled_block().is_some()
        {
            true => 0,
            false => (ledger.heartbeat().time_ms + IDLE_TICK_MS).saturating_sub(replica.now_ms()),
        };
        match replica.read(|ledger, _| wait_ms(ledger)).min(IDLE_TICK_MS) {
            0 => kestrel_net::next_tick(TICK_CHECK).await,
            ms => tokio::time::sleep(Duration::from_millis(ms)).await,
        }
        let due = |ledger: &Ledger| {
            // Every node that can call this one knows version 3. Later ones wait for the operator.
            if !ledger.has(Fork::LogRecoveries) {
                return Some(Command::BeginVersion3);
            }
            (wait_ms(ledger) == 0).then_some(Command::Tick)
        };
        let is_leading = status.borrow().leading;
        if is_leading && let Some(command) = replica.read(|ledger, _| due(ledger)) {
            // A tick that is lost with the leadership is made up for by the next leader.
            let _ = replica.propose(command.into()).await;
        }
    }
}

async fn report(replica: &Replica<Ledger>, keys: &ServiceKeys, health: &Health) -> ! {
    let watched = replica.status();
    let (mut barred, mut mandates) = (BTreeSet::new(), participants::Reporter::default());
    loop {
        let in_touch = watched.borrow().in_touch;
        let (head, open, held) = replica
            .read(|ledger, _| (ledger.record().number, ledger.open_count(), ledger.held_count()));
        health.set("head", head);
        let awaits_log = replica.read(|ledger, _| ledger.log_forced_s().is_none());
        let lacks = (!in_touch).then(|| match replica.is_member() {
            true => "a quorum of ledger replicas",
            false => {
                "a leader to take it in; a new replica needs `replica add` or `replica replace`"
            }
        });
        health.set("waitingFor", lacks.or(awaits_log.then_some("the log, after a recovery")));
        gauge!("kestrel_ledger_head").set(head as f64);
        gauge!("kestrel_ledger_open_allocations").set(open as f64);
        gauge!("kestrel_ledger_held_legs").set(held as f64);
        let (are_on, waiting) = replica.read(|it, _| (it.are_notices_on(), it.waiting_notices()));
        gauge!("kestrel_ledger_notices_on").set(u8::from(are_on));
        gauge!("kestrel_ledger_oldest_notice_seconds").set(waiting.longest_ms as f64 / 1e3);
        let is_closed = replica.read(|ledger, _| ledger.is_closed());
        health.set("closedForReview", is_closed.then_some(true));
        gauge!("kestrel_ledger_closed_for_review").set(u8::from(is_closed));
        let confirmers =
            replica.read(|ledger, _| Vec::from_iter(ledger.confirmers().keys().cloned()));
        health.set("confirmers", confirmers);
        mandates.report(replica, health);
        let heartbeat = replica.read(|ledger, _| ledger.heartbeat());
        health.set("versionInForce", heartbeat.protocol_version);
        health.set("activeVersion", heartbeat.active_version);
        let awaits_activation = replica.read(|ledger, _| ledger.awaits_activation());
        health.set("awaitsActivation", awaits_activation.then_some(true));
        health.set(
            "awaitsOwnKeys",
            replica.read(|ledger, _| ledger.awaits_own_keys()).then_some(true),
        );
        health.set("officersNote", replica.read(|ledger, _| ledger.officers_note()));
        health.set("rejoiningNote", replica.read(|ledger, _| ledger.rejoining_note()));
        health.set("keyProblem", replica.read(|ledger, _| keys.problem(ledger)));
        report_hold_time(replica.read(|ledger, _| ledger.hold_time()), health);
        report_deadlines(replica, health);
        barred = report_bars(replica, health, &barred);
        kestrel_net::next_tick(REPORT_INTERVAL).await;
    }
}

fn report_hold_time(HoldTime { present_ms, usual_ms, cap_ms }: HoldTime, health: &Health) {
    gauge!("kestrel_ledger_hold_time_seconds").set(present_ms as f64 / 1e3);
    let [present, usual, cap] = [present_ms, usual_ms, cap_ms].map(|ms| ms as f64 / 1e3);
    let note = (present_ms > usual_ms).then(|| {
        format!(
            "Holds have lapsed, so an edit may now wait {present} s and not {usual} s. The cap is {cap} s; \
             see `kestrel operator amend --help`"
        )
    });
    health.set("holdTimeNote", note);
}

fn report_deadlines(replica: &Replica<Ledger>, health: &Health) {
    let (deadlines, floor_ms) =
        replica.read(|it, _| (it.deadlines(), it.schedule().newest().params.floor_ms()));
    let Deadlines { limit, grace_ms, misses, left_ms, .. } = deadlines.unwrap_or_default();
    let (within_ms, seconds) = (limit.within_ms.unwrap_or(0), |ms: u64| ms as f64 / 1e3);
    let left_ms = limit.within_ms.and(left_ms).unwrap_or(within_ms);
    let slack_ms = within_ms.saturating_sub(floor_ms);
    counter!("kestrel_ledger_misses_total").absolute(misses);
    gauge!("kestrel_ledger_deadline_slack_seconds").set(seconds(slack_ms));
    gauge!("kestrel_ledger_deadline_grace_seconds").set(seconds(grace_ms));
    gauge!("kestrel_ledger_deadline_left_seconds").set(seconds(left_ms));
    let note = limit.within_ms.map(|_| {
        format!(
            "A payment is final within {} s or never. The oldest in flight has {:.1} s left, and the \
             slack is {} s. Misses so far: {misses}",
            seconds(within_ms),
            seconds(left_ms),
            seconds(slack_ms),
        )
    });
    health.set("deadlinesNote", note);
}

/// Returns the builders that are barred now.
fn report_bars(
    replica: &Replica<Ledger>,
    health: &Health,
    before: &BTreeSet<String>,
) -> BTreeSet<String> {
    let barred: BTreeSet<_> = replica.read(|ledger, _| ledger.bars().keys().cloned().collect());
    // The name exists before any builder has been barred, so that an alert on it can be checked.
    gauge!("kestrel_ledger_builder_barred").set(0);
    for builder in barred.symmetric_difference(before) {
        let is_barred = barred.contains(builder);
        tracing::warn!(builder, is_barred, "a builder's bar has changed");
        gauge!("kestrel_ledger_builder_barred", "builder" => builder.clone())
            .set(u8::from(is_barred));
    }
    health.set("barredBuilders", (!barred.is_empty()).then_some(&barred));
    barred
}
