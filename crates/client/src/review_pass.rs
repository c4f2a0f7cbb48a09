//! During a review, the operator's certificate vouches for an officer's token.

use std::time::Duration;

use kestrel_ledger::rules::{review_pass, token_hash};
use kestrel_net::files;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{Role, ledger::GetHead, log::NodeSignature};
use serde_json::{Value, json};
use tokio::sync::watch;

use super::ClientError;

const CALL_LIMIT: Duration = Duration::from_secs(30);

/// The last pass that was needed. Later calls carry it, since Harrowgate is slow to refuse one that does not.
#[derive(Clone, Default)]
pub struct ReviewPass(watch::Sender<Option<NodeSignature>>);

impl ReviewPass {
    /// Makes a call with `token`, and again with a new pass if only a review has turned it away.
    pub async fn call<T, Reply: Future<Output = Result<T, ClientError>>>(
        &self,
        cluster: &Cluster,
        token: &str,
        mut params: Value,
        call: impl Fn(Value) -> Reply,
    ) -> Result<T, ClientError> {
        if let Some(pass) = &*self.0.borrow() {
            params["reviewPass"] = json!(pass);
        }
        let mut closed = match call(params.clone()).await {
            Err(ClientError::Refused(it)) if it.data["reason"] == "closed_for_review" => it,
            reply => return reply,
        };
        let pass = pass(cluster, token).await.map_err(|why| {
            closed.message = format!(
                "after a restore or a recovery this needs the operator's certificate: {why:#}"
            );
            ClientError::Refused(closed)
        })?;
        params["reviewPass"] = json!(pass);
        self.0.send_replace(Some(pass));
        call(params).await
    }
}

async fn pass(cluster: &Cluster, token: &str) -> anyhow::Result<NodeSignature> {
    let (net, genesis) = (cluster.operator_net()?, files::read_genesis(&cluster.genesis)?);
    let review = net.group(Role::Ledger).call(&GetHead, CALL_LIMIT).await?.recovery();
    Ok(net.sign(review_pass(genesis.hash, review, token_hash(token)).as_bytes()))
}
