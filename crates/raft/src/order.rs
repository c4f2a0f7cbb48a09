//! Carries out an operator's order to force a recovery from this replica.
//!
//! That is a restore of one group whose source is this folder, and it follows the same rule: it starts
//! only beside replicas that are empty. The operator gives another disk up by moving it aside. So no
//! disk is overwritten, and of two orders neither prevails. A replica that waits has changed nothing.
//!
//! The operator gave up what the others held at the time. One that runs with its data may have taken more
//! since, so the first sight of that ends the order for good. This replica may be stopped at that time, so
//! a group that goes on also [says so](called_off) in the archive.

use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use kestrel_net::{CallError, kernels_boot_id, unix_ms};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Fatal, clock::uptime_ms, evidence::DiskState, forced, store::folder::Folder,
    wire::client::CALL_LIMIT, witness,
};

/// An order that was forgotten must not take effect when the other disks are lost, weeks later.
const LIFETIME_MS: u64 = 60 * 60_000;
const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// An archive that takes longer counts as away. The forced group then gets no lease without the operator.
const ARCHIVE_WAIT: Duration = Duration::from_secs(10);
/// A wait that is shorter than this is not logged.
const REPORT_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    Given(Moment),
    /// Only release 0.5.0 and earlier wrote this, which is as good as no order.
    Lapsed(Moment),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    unix_ms: u64,
    uptime_ms: u64,
    /// A hash of the ID of the boot from which that counts.
    boot: u32,
}

impl Moment {
    /// That of an order which has been ended. Any release takes it for one that is too old.
    const VOID: Self = Self { unix_ms: 0, uptime_ms: 0, boot: 0 };

    pub fn now() -> Self {
        let boot = crc32fast::hash(kernels_boot_id().unwrap_or_default().as_bytes());
        Self { unix_ms: unix_ms(), uptime_ms: uptime_ms(), boot }
    }

    /// Uptime may stand still while a virtual machine is paused, so the wall clock counts too.
    fn is_recent_at(self, now: Self) -> bool {
        let ages_ms = [now.uptime_ms.abs_diff(self.uptime_ms), now.unix_ms.abs_diff(self.unix_ms)];
        now.boot == self.boot && ages_ms.iter().all(|age_ms| *age_ms <= LIFETIME_MS)
    }
}

/// Asks what a replica holds. Release 0.5.0 also stops following anybody else for some seconds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hold;
call!(Hold => Held, "/raft/Hold", &[Role::Log, Role::Ledger]);

/// Only release 0.5.0 sends it. Drop it after 0.6.0, with all of [`Held`] but the term and the index.
#[derive(Clone, Serialize, Deserialize)]
pub struct Release;
call!(Release => (), "/raft/Release", &[Role::Log, Role::Ledger]);

/// This release answers only if it is empty, and otherwise fails with [`CallError::Invalid`].
#[derive(Default, Serialize, Deserialize)]
pub struct Held {
    disk: DiskState,
    age_ms: u64,
    order_age_ms: Option<u64>,
    term: u64,
    index: u64,
}

impl Held {
    /// Even an empty replica's mark may remember a term.
    pub fn nothing(term: u64) -> Self {
        Self { term, ..Self::default() }
    }
}

/// The group that a forced start begins.
#[derive(Default)]
pub struct Founders {
    /// A replica that is listed later gets no vote.
    pub voters: Vec<String>,
    /// The highest among them.
    pub term: u64,
}

/// Waits until an order that was given then may be carried out. The recovery's number is then beyond
/// any in sight.
pub async fn until_due(node: &Node, folder: &Folder, given: Moment) -> Result<Founders, Fatal> {
    let founders = async {
        until_the_others_are_empty(node, folder, given).await?;
        let witnessed_s = witness::ask(node).await;
        if is_called_off(node).await? {
            return Ok(None);
        }
        // That may have taken long.
        Ok::<_, Fatal>(Some((until_the_others_are_empty(node, folder, given).await?, witnessed_s)))
    };
    let founders = tokio::select! {
        founders = founders => founders?,
        watched = until_called_off(node) => watched.map(|()| None)?,
    };
    let Some((founders, witnessed_s)) = founders else {
        folder.set_order(Some(Order::Given(Moment::VOID)))?;
        return stay_stopped(node).await;
    };
    forced::outnumber(&node.data_dir, witnessed_s.max(forced::unix_s(founders.term)))?;
    Ok(founders)
}

/// The object under the archive's `epochs/` which shows that the group has gone on since the order for
/// the recovery with this number.
pub fn called_off(role: Role, forced_s: u64) -> String {
    format!("called-off-{role}-{forced_s}")
}

async fn is_called_off(node: &Node) -> Result<bool, Fatal> {
    let (number, archive) = (forced::last_recovery(&node.data_dir)?, node.open_archive());
    let (Some(number), Ok(Some(chain))) = (number, archive) else { return Ok(false) };
    let (epochs, name) = (chain.first().part("epochs"), called_off(node.role, number));
    Ok(matches!(timeout(ARCHIVE_WAIT, epochs.find(&name)).await, Ok(Ok(Some(_)))))
}

/// It keeps the status from asking for the others' folders in vain.
async fn until_called_off(node: &Node) -> Result<(), Fatal> {
    while !is_called_off(node).await? {
        sleep(REPORT_AFTER).await;
    }
    Ok(())
}

async fn until_the_others_are_empty(
    node: &Node,
    folder: &Folder,
    mut given: Moment,
) -> Result<Founders, Fatal> {
    let (started, mut reported) = (Instant::now(), String::new());
    while given != Moment::VOID {
        let listed =
            Vec::from_iter(node.net.topology().of_role(node.role).map(|it| it.name.clone()));
        let others = listed.iter().filter(|name| **name != node.name);
        let ask = async |name: &String| node.net.peer(name).call(&Hold, CALL_LIMIT).await;
        let answers = join_all(Vec::from_iter(others.clone().map(ask))).await;
        if answers.iter().any(shows_data) {
            given = Moment::VOID;
            folder.set_order(Some(Order::Given(given)))?;
            continue;
        }
        let terms = Vec::from_iter(answers.into_iter().map(|it| it.ok().map(|it| it.term)));
        let awaited =
            others.clone().zip(&terms).filter(|it| it.1.is_none()).map(|it| it.0).join(", ");
        let awaited = match awaited {
            _ if !given.is_recent_at(Moment::now()) => {
                "a new order, since its own is over an hour old or from another boot".into()
            }
            names if names.is_empty() => {
                report_wait(node, None);
                let voters = others.chain([&node.name]).cloned().collect();
                return Ok(Founders {
                    voters,
                    term: terms.into_iter().flatten().fold(0, u64::max),
                });
            }
            names => format!(
                "{names} to run on empty data folders. That gives up all that only they hold, so if \
                 the group has run since the order, move the folder of {} aside instead",
                node.name
            ),
        };
        if started.elapsed() > REPORT_AFTER && awaited != reported {
            report_wait(node, Some(&awaited));
            reported = awaited;
        }
        sleep(ASK_INTERVAL).await;
    }
    stay_stopped(node).await
}

async fn stay_stopped(node: &Node) -> Result<Founders, Fatal> {
    let awaited = format!(
        "you to call that off, since another replica has run with its own data, and may hold later \
         final blocks. Start {} on an empty folder, and the others on their own. If you do mean to \
         give theirs up, stop them all and give the order again",
        node.name
    );
    report_wait(node, Some(&awaited));
    std::future::pending().await
}

fn shows_data(answer: &Result<Held, CallError>) -> bool {
    matches!(answer, Ok(Held { index: 1.., .. }) | Err(CallError::Invalid(_)))
}

/// Says in the log and the status what a forced start is waiting for.
pub fn report_wait(node: &Node, awaited: Option<&str>) {
    let sentence =
        awaited.map(|it| format!("{} is being forced, and is waiting for {it}", node.name));
    sentence.as_ref().inspect(|sentence| tracing::warn!("{sentence}"));
    node.health.set("waitingFor", awaited);
    node.health.set("forcingProblem", sentence);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_leap_nor_a_reboot_makes_an_order_seem_younger() {
        let at = |unix_ms, uptime_ms, boot| Moment { unix_ms, uptime_ms, boot };
        let (given, late_ms) = (at(50_000, 9_000, 1), 60_000 + LIFETIME_MS);
        assert!(given.is_recent_at(at(53_000, 12_000, 1)));
        for now in [at(late_ms, 12_000, 1), at(50_000, late_ms, 1), at(53_000, 12_000, 2)] {
            assert!(!given.is_recent_at(now));
        }
    }
}
