//! Judges the archive by the progress that each leader has recorded. Work that hangs reports no error,
//! but the ages in its node's status go on growing.

use std::time::Duration;

use humantime::format_duration;
use kestrel_protocol::Role;

use crate::{archive::RESTORE_LOSS, survey::NodeReport};

/// How long sealed segments may wait with none of them being archived. It is two calls' time limits.
const SEGMENT_WAIT: Duration = Duration::from_secs(120);
/// How long uploads of the state may go on failing. One fails whenever a follower restarts.
const SNAPSHOT_WAIT: Duration = Duration::from_secs(300);
const REPORTED: &str = "archiveTailProblem";

/// Whether it is too soon to judge.
pub fn is_unsettled(nodes: &[NodeReport]) -> bool {
    nodes.iter().any(is_unproved)
}

/// Whether a leader has neither used the archive yet, nor said why not. Leaders that keep changing
/// could each look well for their first seconds, so `status` waits for this to end.
fn is_unproved(node: &NodeReport) -> bool {
    let has = |key| node.details.contains_key(key);
    let is_pending = has("archivePending")
        || has("epochPending")
        || (has("archiveCheckLimitMs") && !has("archiveCheckAgeMs"));
    node.leads() && is_pending && node.detail(REPORTED).is_none()
}

/// A sentence for each thing that is wrong with a leader's archiving.
pub(super) fn problems(nodes: &[NodeReport]) -> Vec<String> {
    let has_archive = |node: &NodeReport| node.details.contains_key("hasArchive");
    let mut problems = Vec::new();
    for node in [Role::Log, Role::Ledger].into_iter().flat_map(|role| leaders(nodes, role)) {
        if !has_archive(node) && nodes.iter().any(has_archive) {
            let name = &node.name;
            problems
                .push(format!("{name} leads and archives nothing: its config has no [archive]"));
        }
        problems.extend(node.detail("archiveDamage").map(str::to_owned));
        problems.extend(delays(node).map(|delay| format!("{} leads, and {delay}", node.name)));
    }
    problems.extend(nodes.iter().find_map(|node| {
        let age = shown(span(node, "snapshotFailingMs").filter(|age| *age > SNAPSHOT_WAIT)?);
        Some(format!("{} has failed to archive the state for {age}", node.name))
    }));
    problems
}

/// One that is not ready counts only if no other has taken over from it.
fn leaders(nodes: &[NodeReport], role: Role) -> impl Iterator<Item = &NodeReport> {
    let says_so = |node: &&NodeReport| node.details.get("leader").is_some_and(|it| *it == true);
    let all = nodes.iter().filter(move |node| node.role == role).filter(says_so);
    let has_ready = all.clone().any(NodeReport::is_ready);
    all.filter(move |node| node.is_ready() || !has_ready)
}

/// How long the chain would serve if the archive went away now, or that it has no lease at all.
pub fn lease(nodes: &[NodeReport]) -> Option<String> {
    let is_replica = |node: &&NodeReport| matches!(node.role, Role::Log | Role::Ledger);
    let leaders = nodes.iter().filter(is_replica).filter(|node| node.leads());
    if leaders.clone().any(|node| !node.details.contains_key("hasArchive")) {
        return Some(
            "With no archive there is no lease, so only you can stop replaced hosts".into(),
        );
    }
    let left_s = leaders.filter_map(|node| node.details.get("leaseSeconds")?.as_u64()).min()?;
    Some(format!("The lease lasts {} more without the archive", shown(Duration::from_secs(left_s))))
}

/// A line for each group that says how old its oldest check is.
pub fn checks(nodes: &[NodeReport]) -> impl Iterator<Item = String> {
    nodes.iter().filter(|node| node.leads()).filter_map(|node| {
        let (role, age) = (node.role, shown(span(node, "archiveCheckAgeMs")?));
        Some(match node.details.contains_key("archiveFirstPass") {
            true => format!("The first check of the {role}'s old segments has run for {age}"),
            false => format!("The oldest check of the {role}'s old segments is {age} old"),
        })
    })
}

fn delays(node: &NodeReport) -> impl Iterator<Item = String> {
    let over = |key, limit| span(node, key).filter(|age| *age > limit).map(shown);
    let (role, limit) = (node.role, span(node, "archiveCheckLimitMs").unwrap_or(Duration::MAX));
    let behind = over("archiveLagMs", RESTORE_LOSS).filter(|_| node.detail(REPORTED).is_none());
    let delays = [
        behind.map(|age| format!("the archive is {age} behind the {role}")),
        is_unproved(node).then(|| "has yet to show that it can use the archive".into()),
        over("archiveWaitMs", SEGMENT_WAIT)
            .map(|age| format!("has archived none of the {role}'s sealed segments for {age}")),
        over("archiveCheckAgeMs", limit).map(|age| {
            let limit = shown(limit);
            format!("some archived segments have not been checked for {age}; the limit is {limit}")
        }),
    ];
    delays.into_iter().flatten()
}

fn span(node: &NodeReport, key: &str) -> Option<Duration> {
    node.details.get(key)?.as_u64().map(Duration::from_millis)
}

fn shown(span: Duration) -> impl std::fmt::Display {
    format_duration(Duration::from_secs(span.as_secs()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Health;

    /// What `status` says of a leader whose work set these ages, and then hung without any error.
    fn judge(ages: &[(&'static str, Duration)], is_pending: bool) -> Vec<String> {
        let health = Health::new("log-1", Role::Log);
        ["leader", "hasArchive"].into_iter().for_each(|key| health.set(key, true));
        health.set_ready(true);
        health.set("archivePending", is_pending.then_some(true));
        health.set("archiveCheckLimitMs", 3_600_000);
        health.set_age("archiveCheckAgeMs", Some(Duration::ZERO));
        ages.iter().for_each(|(key, age)| health.set_age(key, Some(*age)));
        std::thread::sleep(Duration::from_millis(2));
        problems(&[NodeReport::new("log-1", Role::Log, None, Some(health.status()))])
    }

    #[test]
    fn a_leader_whose_progress_stops_fails_although_it_reports_no_error() {
        for (key, limit, words) in [
            ("archiveLagMs", RESTORE_LOSS, "behind the log"),
            ("archiveWaitMs", SEGMENT_WAIT, "none of the log's sealed segments"),
            ("snapshotFailingMs", SNAPSHOT_WAIT, "archive the state"),
            ("archiveCheckAgeMs", Duration::from_secs(3_600), "the limit is 1h"),
        ] {
            assert_eq!(judge(&[(key, Duration::ZERO)], false), [""; 0]);
            assert!(judge(&[(key, limit)], false)[0].contains(words));
        }
        assert!(judge(&[("archiveLagMs", Duration::ZERO)], true)[0].contains("has yet to show"));
    }
}
