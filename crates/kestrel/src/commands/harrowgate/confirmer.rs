//! Keeps a mistyped participant or key from stalling the chain, and describes a participant's mandate.

use alloy_primitives::B256;
use anstream::eprintln;
use anyhow::{Context, ensure};
use kestrel_node::{Status, cluster::Cluster};
use serde_json::{Value, json};

use super::session::Session;
use crate::client::Client;

const ADVICE: &str = "No block commits until it confirms, so this attempt changed nothing. To go \
                      on all the same, give --unchecked";

/// Fails unless a running verifier of `participant` has `key`. Returns the statuses of those that run.
pub async fn check(
    cluster: Option<Cluster>,
    participant: &str,
    key: B256,
) -> anyhow::Result<Vec<Status>> {
    let cluster = cluster
        .with_context(|| format!("with --url, {participant}'s key cannot be checked. {ADVICE}"))?;
    let mut verifiers = cluster.nodes.clone();
    verifiers.retain(|node| node.participant.as_deref() == Some(participant));
    ensure!(!verifiers.is_empty(), "cluster.json lists no verifier of {participant:?}. {ADVICE}");
    let statuses = Client::new(cluster)?.node_statuses(&verifiers).await;
    let mut held = statuses.iter().flatten().filter_map(|it| it.details.get("keys")?.as_array());
    ensure!(
        held.any(|keys| keys.contains(&json!(key))),
        "no running verifier of {participant} has the key {key}. {ADVICE}"
    );
    Ok(statuses.into_iter().flatten().collect())
}

/// The same for a request that is about to be approved, since its verifier may have gone meanwhile.
/// An approval also vouches that the key is the participant's own.
pub async fn check_request(session: &Session, id: B256) -> anyhow::Result<()> {
    let reply = session.read("listRequests", json!({})).await?;
    let mut requests = reply["requests"].as_array().into_iter().flatten();
    let Some(request) = requests.find(|it| it["id"] == json!(id) && it["kind"] == "setConfirmer")
    else {
        return Ok(());
    };
    let terms = json!([request["params"]["participant"], request["params"]["key"]]);
    let (participant, key): (String, B256) = serde_json::from_value(terms)?;
    let verifiers = check(session.reviewer.clone(), &participant, key).await?;
    ensure!(
        verifiers.iter().all(|it| it.details.get("issuedKey") != Some(&json!(key))),
        "this key is from the keys.json that the operator wrote, so the operator could confirm for \
         {participant}, and nothing was changed. Have it make its own with `kestrel participant \
         new-key`, or give --unchecked"
    );
    Ok(())
}

/// Says so if `key` is about to replace another, which may be the participant's own.
pub async fn note_replacement(
    session: &Session,
    participant: &str,
    key: B256,
) -> anyhow::Result<()> {
    let reply = session.read("getConfirmers", json!({})).await?;
    if let Some(old) = reply["confirmers"][participant].as_str().filter(|old| json!(key) != *old) {
        eprintln!(
            "warning: this replaces {participant}'s key {old}. If `kestrel init` made the new one, \
             whoever holds secrets.json can confirm for {participant}"
        );
    }
    Ok(())
}

/// What a reply of `getConfirmers` says of this participant's mandate, if anything.
pub fn standing(participant: &str, reply: &Value) -> Option<String> {
    let is_in =
        |key: &str| reply[key].as_array().is_some_and(|it| it.contains(&json!(participant)));
    let cover = &reply["mandates"][participant];
    let parts = [
        cover["deputies"].as_array().map(|all| format!("any {} of {}", cover["any"], all.len())),
        is_in("suspended").then(|| "suspended".into()),
        (is_in("stoodInFor") || reply["stoodInSince"].get(participant).is_some())
            .then(|| "stood in for".into()),
    ];
    Some(Vec::from_iter(parts.into_iter().flatten()).join(", ")).filter(|it| !it.is_empty())
}
