//! The ledger's part in retention, and the leader's part in moving the history of release 0.1.0.

use std::time::Duration;

use kestrel_net::blocking;
use kestrel_raft::Replica;
use kestrel_retention::{Owner, Progress, Step};
use tokio::time::sleep;

use crate::rules::{Command, Entry, Ledger, Migration};

const MIGRATION_CHECK: Duration = Duration::from_millis(100);
/// Leaves most of the machine's time to banks and builders.
const MIGRATION_PAUSE: Duration = Duration::from_millis(3);
/// Each reading of an old table starts by sorting its newest rows, so it reads this much ahead.
const COMMANDS_PER_READ: usize = 128;

/// Nothing that a follower reads is ever dropped, so only the window counts.
pub struct LedgerOwner;

impl Owner for LedgerOwner {
    type Machine = Ledger;

    fn progress(ledger: &Ledger) -> Option<Progress> {
        ledger.retention()
    }

    fn command(step: Step) -> Entry {
        Command::Retain(step).into()
    }
}

/// Returns once the old tables have moved.
pub async fn migrate(replica: &Replica<Ledger>) {
    loop {
        sleep(MIGRATION_CHECK).await;
        let from = replica.read(|ledger, _| ledger.migration().clone());
        if from == Migration::Done {
            return;
        }
        if !replica.status().borrow().leading {
            continue;
        }
        let view = replica.view();
        let read = move || Vec::from_iter(from.next_rows(&view).take(COMMANDS_PER_READ));
        for rows in blocking(read).await {
            // The next leader goes on from the group's state.
            if replica.propose(Command::Migrate(rows).into()).await.is_err() {
                break;
            }
            sleep(MIGRATION_PAUSE).await;
        }
    }
}
