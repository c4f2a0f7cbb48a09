//! Takes a devnet of an earlier release to a protocol version that this one serves.

use std::time::Duration;

use anstream::println;
use kestrel_protocol::{Fork, Role, ledger::GetHead};
use serde_json::{Value, json};

use crate::client::{Client, ReviewPass};

const CALL_LIMIT: Duration = Duration::from_secs(60);
/// A node that has only just started can miss one.
const ATTEMPTS: usize = 3;

/// The devnet stays up if this fails, as it does once the operator's token has been replaced.
pub async fn leave_old_version(client: &Client) -> anyhow::Result<()> {
    let (cluster, token) = (&*client.cluster, &client.cluster.operator_token);
    let head = cluster.operator_net()?.group(Role::Ledger).call(&GetHead, CALL_LIMIT).await?;
    if Fork::TwoOfficers.is_active_in(head.active_version) {
        return Ok(());
    }
    println!("Leaving protocol version {}, which this release does not serve", head.active_version);
    let activate = |terms| client.ledger::<Value>(token, "harrowgate_activate", terms);
    for _ in 0..ATTEMPTS {
        match ReviewPass::default().call(cluster, token, json!({}), activate).await {
            Ok(_) => return Ok(()),
            Err(error) => println!("That failed: {error}"),
        }
    }
    println!("The chain waits for `kestrel operator activate`.");
    Ok(())
}
