//! The condition of `reopen` that no finally refused transaction can run.

use std::time::{Duration, Instant};

use anstream::{eprintln, println};
use kestrel_net::Net;
use kestrel_node::Node;
use kestrel_protocol::{
    Role,
    ledger::{GetReview, Recovery},
    undone::{Findings, Gap, SearchRefusals},
};
use tokio::time::sleep;

const CALL_LIMIT: Duration = Duration::from_secs(30);
/// Followers start over when they see a restore or a recovery, so a gap may close within this.
const STARTING_WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(500);
const REPORT_AFTER: Duration = Duration::from_secs(10);

const DANGER: &str = "A transaction that was finally refused could run, although its wallet may \
    have paid by another";

/// Has Harrowgate list what the undone blocks refused. It fails if that list may be incomplete,
/// unless the operator `accepts_loss`.
pub async fn check(net: &Net, review: Recovery, accepts_loss: bool) -> anyhow::Result<()> {
    // No wallet relies on a drill.
    let may_go_on = accepts_loss || review.generation == Node::DRILL_GENERATION;
    let started = Instant::now();
    let problems = loop {
        let Findings { listed, gaps } = match search(net, review, started).await {
            Ok(Some(findings)) => findings,
            Ok(None) => return Ok(()),
            Err(error) => {
                break vec![format!("Harrowgate's leader cannot search for them ({error})")];
            }
        };
        if gaps.is_empty() || may_go_on || started.elapsed() >= STARTING_WAIT {
            if listed > 0 {
                println!("Refused transactions of undone blocks that stay refused: {listed}.");
            }
            break gaps.iter().map(Gap::to_string).collect();
        }
        sleep(POLL).await;
    };
    if problems.is_empty() {
        return Ok(());
    }
    let problems = format!("some refusals may be lost:\n- {}\n{DANGER}", problems.join("\n- "));
    anyhow::ensure!(
        may_go_on,
        "{problems}, so Harrowgate stays closed. Bring back the archive, start each follower whose \
         disk survives, upgrade any node of release 0.5.0, and run this again. If that cannot help, \
         have the banks revoke and reduce again, and give --accept-lost-refusals"
    );
    eprintln!("warning: {problems}.");
    Ok(())
}

/// The findings of a search that begins now. `None` means that this review is over.
async fn search(net: &Net, review: Recovery, started: Instant) -> anyhow::Result<Option<Findings>> {
    let (ledger, mut since_age_ms) = (net.group(Role::Ledger), None);
    let mut report_at = Some(started + REPORT_AFTER).filter(|at| *at > Instant::now());
    while let Some((_, age_ms)) =
        ledger.call(&GetReview, CALL_LIMIT).await?.filter(|it| it.0 == review)
    {
        let call = SearchRefusals { review, since_age_ms: *since_age_ms.get_or_insert(age_ms + 1) };
        if let Some(findings) = ledger.call(&call, CALL_LIMIT).await? {
            return Ok(Some(findings));
        }
        if report_at.take_if(|at| *at <= Instant::now()).is_some() {
            eprintln!("Waiting for Harrowgate to find what the undone blocks refused");
        }
    }
    Ok(None)
}
