//! During a review, the operator's certificate vouches for an officer's token.

use std::time::Duration;

use kestrel_ledger::rules::{review_pass, token_hash};
use kestrel_net::files;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{Role, ledger::GetReview, log::NodeSignature};
use serde_json::{Value, json};

use super::ClientError;

const CALL_LIMIT: Duration = Duration::from_secs(30);

/// Makes a call with `token`, and again with a pass if only a review has turned it away.
pub async fn with_review_pass<T, Reply: Future<Output = Result<T, ClientError>>>(
    cluster: &Cluster,
    token: &str,
    mut params: Value,
    call: impl Fn(Value) -> Reply,
) -> Result<T, ClientError> {
    let mut closed = match call(params.clone()).await {
        Err(ClientError::Refused(it)) if it.data["reason"] == "closed_for_review" => it,
        reply => return reply,
    };
    match pass(cluster, token).await {
        Ok(pass) => params["reviewPass"] = json!(pass),
        Err(why) => {
            closed.message =
                format!("during a review this needs the operator's certificate: {why:#}");
            return Err(ClientError::Refused(closed));
        }
    }
    call(params).await
}

/// `None` if the review has just ended.
async fn pass(cluster: &Cluster, token: &str) -> anyhow::Result<Option<NodeSignature>> {
    let (net, genesis) = (cluster.operator_net()?, files::read_genesis(&cluster.genesis)?);
    let review = net.group(Role::Ledger).call(&GetReview, CALL_LIMIT).await?;
    Ok(review.map(|(it, _)| net.sign(review_pass(genesis.hash, it, token_hash(token)).as_bytes())))
}
