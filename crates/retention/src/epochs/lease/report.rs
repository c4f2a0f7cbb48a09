//! Tells the operator where a replica's lease stands, and what to do.

use std::{
    mem::{Discriminant, discriminant},
    time::Duration,
};

use humantime::format_duration;
use kestrel_node::{Node, Status};
use serde::{Deserialize, Serialize};

use super::{Side, holding::Left, takeover::Hindrance};

/// What a replica that has no lease is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Need {
    Archive,
    Operator,
    /// The end of the old hosts' lease.
    Time,
}

impl Need {
    const KEY: &str = "leaseNeeds";

    pub fn of(status: &Status) -> Option<Self> {
        Self::deserialize(status.details.get(Self::KEY)?).ok()
    }
}

/// What was last logged: the kind of hindrance, and whether the replica had no lease.
pub type Logged = Option<(Discriminant<Hindrance>, bool)>;

pub fn publish(node: &Node, left: Left, hindrance: Option<&Hindrance>, logged: &mut Logged) {
    let (role, time) = (node.role, left.lease.max(left.extension));
    metrics::gauge!(format!("kestrel_{role}_lease_seconds")).set(time.as_secs_f64());
    metrics::gauge!(format!("kestrel_{role}_lease_failing")).set(u8::from(hindrance.is_some()));
    let state = || match (time.is_zero(), left.extension > left.lease) {
        (true, _) => "serves nobody, since it has no lease".into(),
        (_, true) => format!("serves for {} more under an operator's extension", shown(time)),
        _ => format!(
            "has missed a renewal, and stops in {} unless some store gives one",
            shown(time)
        ),
    };
    let problem = hindrance.map(|it| format!("the {role} {}: {}", state(), explain(it)));
    let now = hindrance.map(|it| (discriminant(it), time.is_zero()));
    match (std::mem::replace(logged, now) != now, &problem) {
        (false, _) => {}
        (true, Some(problem)) => tracing::warn!(problem, "the lease is not renewed"),
        (true, None) => tracing::info!("nothing hinders the lease any more"),
    }
    node.health.set("leaseProblem", problem);
    node.health.set("leaseSeconds", time.as_secs());
    node.health.set(Need::KEY, hindrance.filter(|_| time.is_zero()).and_then(need));
}

fn need(hindrance: &Hindrance) -> Option<Need> {
    match hindrance {
        Hindrance::Away(..) => Some(Need::Archive),
        Hindrance::Waiting(_) | Hindrance::Bidding(_) => Some(Need::Time),
        Hindrance::Replaced => None,
        Hindrance::Empty(_)
        | Hindrance::NotNamed
        | Hindrance::Beaten
        | Hindrance::StoreUnclaimed
        | Hindrance::NothingToWaitOut => Some(Need::Operator),
    }
}

pub fn explain(hindrance: &Hindrance) -> String {
    const CONFIRM: &str = "kestrel replica confirm-epoch";
    let store = |side: &Side| match side {
        Side::First => "the archive",
        Side::Second => "the archive's second store",
    };
    match hindrance {
        Hindrance::Away(side, why) => format!(
            "it cannot use {} ({why}). Bring that back, or if no other hosts run this chain, extend \
             the lease with `{CONFIRM} --for 1h`",
            store(side)
        ),
        Hindrance::Empty(side) => format!(
            "{} has no record of this chain. Mount it, or if that place is new or was emptied, and no \
             other hosts run this chain, run `{CONFIRM}`",
            store(side)
        ),
        Hindrance::NotNamed => format!(
            "the archive does not have its history as the chain. If it is the chain, run \
             `{CONFIRM}`, which stops any other. If not, power these hosts off"
        ),
        Hindrance::Replaced => "a later epoch has replaced it, so power these hosts off".into(),
        Hindrance::StoreUnclaimed => format!(
            "the old hosts can renew their lease from either of two stores, and it can claim only \
             one. Bring the other back, or if that is gone for good, take it out of the configs and \
             run `{CONFIRM} --gone-store second`"
        ),
        Hindrance::NothingToWaitOut => format!(
            "the old hosts hold no lease from this archive, so nothing makes them stop. Bring back the \
             archive that they use, or power them off and run `{CONFIRM} --old-hosts-off`"
        ),
        Hindrance::Waiting(left) => format!(
            "the old hosts' lease may last for {} more. Wait, or if they are all powered off, run \
             `{CONFIRM} --old-hosts-off`",
            shown(*left)
        ),
        Hindrance::Bidding(left) => format!(
            "all its machines have rebooted or its folders have moved, so it waits {} more in case \
             they are copies of a cluster that still runs",
            shown(*left)
        ),
        Hindrance::Beaten => format!(
            "another cluster runs on copies of its folders, or on their originals, and holds the \
             lease. Power off the one that is not the chain. If this one is, then run `{CONFIRM}`"
        ),
    }
}

fn shown(span: Duration) -> impl std::fmt::Display {
    format_duration(Duration::from_secs(span.as_secs().max(1)))
}
