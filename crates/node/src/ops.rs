//! The ops endpoints: `/ready`, `/metrics` and `/status`.

use std::{sync::LazyLock, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::{StatusCode, Uri},
    routing::get,
};
use kestrel_net::Net;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};

use crate::{Health, RELEASE, Slowness, metric_help, output, problems};

/// Buckets for every histogram whose name ends in `_seconds`.
const SECONDS: &[f64] = &[
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 15.0, 17.0, 17.5,
    18.0, 20.0, 25.0, 30.0, 60.0, 120.0,
];
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// The process's metrics recorder, installed on first use.
static METRICS: LazyLock<PrometheusHandle> = LazyLock::new(|| {
    let handle = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), SECONDS)
        .and_then(PrometheusBuilder::install_recorder)
        .expect("the buckets are not empty, and nothing else installs a recorder");
    metric_help::describe_all();
    let histograms = handle.clone();
    tokio::spawn(async move {
        loop {
            kestrel_net::next_tick(UPKEEP_INTERVAL).await;
            histograms.run_upkeep();
        }
    });
    handle
});

pub(crate) fn readiness(health: &Health) -> Router {
    // HAProxy checks with OPTIONS, unless it is told otherwise.
    Router::new().route("/ready", get(ready).options(ready).with_state(health.clone()))
}

/// What a closing public port says to a new connection. It runs no call.
pub(crate) fn closing(health: &Health) -> Router {
    readiness(health).fallback((StatusCode::SERVICE_UNAVAILABLE, "draining\n"))
}

/// `/ready` and `/metrics`.
pub(crate) fn probes(health: &Health) -> Router {
    LazyLock::force(&METRICS);
    readiness(health).route("/metrics", get(render).with_state(health.clone()))
}

/// The probes and `/status`.
pub(crate) fn router(health: &Health) -> Router {
    let status = |State(health): State<Health>| async move { Json(health.status()) };
    probes(health).route("/status", get(status).with_state(health.clone()))
}

/// Keeps the status's lists of the nodes that this one has caught lying, cannot work with or cannot
/// reach, whether it is cut off, and whether its output is being taken.
pub(crate) async fn report_peers(net: Net, health: Health) {
    loop {
        let lists = [
            ("falseSources", net.accused()),
            ("incompatible", net.incompatible()),
            ("outOfReach", net.leaders_out_of_reach()),
        ];
        for (key, nodes) in lists {
            health.set(key, (!nodes.is_empty()).then_some(nodes));
        }
        health.set("outputProblem", output::problem(net.name()));
        health.set_cut_off(net.is_cut_off());
        kestrel_net::next_tick(REPORT_INTERVAL).await;
    }
}

async fn ready(State(health): State<Health>, uri: Uri) -> (StatusCode, String) {
    // Only by a 404 can HAProxy tell a node that should finish its calls from one that is frozen.
    let unready = match uri.query() {
        Some("unready=404") => StatusCode::NOT_FOUND,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    health.drain().note_probe(unready == StatusCode::NOT_FOUND);
    match health.is_in_service() {
        true => (StatusCode::OK, "ready\n".into()),
        false if health.drain().has_begun() => (unready, "draining\n".into()),
        false => (unready, format!("not ready: this node {}\n", why_unready(&health))),
    }
}

/// This goes out on public ports too, so it has none of the status's details.
fn why_unready(health: &Health) -> &'static str {
    let status = health.status();
    let slow = status.slow.map(Slowness::describe);
    status.alarm.map(|_| "has an alarm").or(slow).unwrap_or("is starting, or waits for its group")
}

async fn render(State(health): State<Health>) -> String {
    metrics::gauge!("kestrel_ready").set(u8::from(health.is_in_service()));
    metrics::gauge!("kestrel_draining").set(u8::from(health.drain().has_begun()));
    metrics::gauge!("kestrel_build_info", "version" => RELEASE).set(1);
    metrics::gauge!("kestrel_protocol_version").set(kestrel_protocol::VERSION);
    let status = health.status();
    metrics::gauge!("kestrel_slow").set(u8::from(status.slow.is_some()));
    problems::export(&status.details);
    metrics::gauge!("kestrel_longest_open_sync_seconds").set(kestrel_faults::longest_open_sync());
    // An alert on a counter that is absent until it counts would miss the first increase.
    metrics::counter!("kestrel_false_data_total").increment(0);
    metrics::counter!("kestrel_version_refusals_total").increment(0);
    metrics::counter!("kestrel_output_lines_dropped_total").absolute(output::dropped_lines());
    let alarm = health.alarm();
    metrics::gauge!("kestrel_alarm").set(u8::from(alarm.is_some()));
    if let Some(alarm) = alarm {
        metrics::gauge!("kestrel_alarm_info", "alarm" => alarm.name).set(1);
    }
    let process = metrics_process::collector::collect();
    metrics::gauge!("process_cpu_seconds_total").set(process.cpu_seconds_total.unwrap_or(0.0));
    for (name, value) in [
        ("process_resident_memory_bytes", process.resident_memory_bytes),
        ("process_start_time_seconds", process.start_time_seconds),
        ("process_open_fds", process.open_fds),
        ("process_threads", process.threads),
    ] {
        metrics::gauge!(name).set(value.unwrap_or(0) as f64);
    }
    METRICS.render()
}
