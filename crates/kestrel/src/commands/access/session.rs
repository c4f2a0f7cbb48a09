//! One key's calls to a private chain.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use alloy_consensus::{TxEnvelope, crypto::secp256k1::sign_message};
use alloy_primitives::{Address, B256, Bytes, Log, U64};
use alloy_sol_types::{SolCall, SolEvent};
use anstream::{eprintln, println};
use anyhow::{Context, bail, ensure};
use kestrel_access::{Standing, contract};
use kestrel_net::files::{self, Access};
use kestrel_node::cluster::{self, Cluster};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;

use crate::{
    client::{ClientError, JsonRpc, is_protected},
    deploy::random_key,
    wallet,
};

const KEY_VARIABLE: &str = "KESTREL_KEY";
const NO_SUCH_METHOD: i64 = -32601;
const POLL: Duration = Duration::from_millis(200);
/// How long a change is waited for, before the command says how to look it up.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Connection {
    /// A file that holds your private key in hex; or set KESTREL_KEY
    #[arg(long, global = true, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// An rpc node or a front, in place of a cluster.json; give it more than once for spares
    #[arg(long, global = true, value_name = "URL")]
    rpc_url: Vec<reqwest::Url>,
    /// The cluster.json that `devnet` or `init` wrote, or its folder
    #[arg(long, global = true, value_name = "FILE", env = "KESTREL_CLUSTER", default_value = cluster::DEFAULT_PATH)]
    cluster: PathBuf,
    /// The PEM certificate of the authority behind an https URL, if it is not a public one
    #[arg(long, global = true, value_name = "FILE")]
    ca: Option<PathBuf>,
}

pub struct Session {
    pub key: B256,
    pub address: Address,
    pub chain_id: u64,
    urls: Vec<String>,
    json_rpc: JsonRpc,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Receipt {
    status: U64,
    block_number: U64,
    refusal_reason: Option<String>,
    logs: Vec<Log>,
}

pub fn make_key(file: &Path) -> anyhow::Result<Address> {
    if !file.try_exists()? {
        files::write(file, format!("{}\n", random_key()).as_bytes(), Access::Owner)?;
    }
    Ok(parse_key(&files::read_text(file)?).with_context(|| file.display().to_string())?.1)
}

/// Its error quotes nothing, since the text may be nearly a key.
fn parse_key(text: &str) -> anyhow::Result<(B256, Address)> {
    let key = text.trim().parse().ok().context("a private key is 32 bytes in hex")?;
    Ok((key, wallet::address_of(key)?))
}

impl Session {
    pub async fn open(
        Connection { key_file, rpc_url, cluster, ca }: Connection,
    ) -> anyhow::Result<Self> {
        let (key, address) = match (key_file, std::env::var(KEY_VARIABLE)) {
            (Some(file), _) => {
                parse_key(&files::read_text(&file)?).with_context(|| file.display().to_string())?
            }
            (None, Ok(text)) => parse_key(&text).context(KEY_VARIABLE)?,
            (None, Err(_)) => bail!("give --key-file, or set {KEY_VARIABLE}"),
        };
        let mut authorities =
            ca.map(|file| files::read_text(&file)).transpose()?.unwrap_or_default();
        let mut urls = Vec::from_iter(rpc_url.into_iter().map(String::from));
        if urls.is_empty() {
            let cluster = Cluster::read(&cluster).context("give --rpc-url or --cluster")?;
            (urls, authorities) = (cluster.rpc, format!("{authorities}\n{}", cluster.authority));
        }
        if let Some(url) = urls.iter().find(|url| !url.parse().is_ok_and(|it| is_protected(&it))) {
            eprintln!(
                "warning: {url} has no TLS, so whoever is on the way can read and use your token"
            );
        }
        let json_rpc = JsonRpc::new(Some(authorities.as_bytes()))?;
        let chain_id = json_rpc.call::<U64>(&urls, None, "eth_chainId", json!([])).await?.to();
        Ok(Self { key, address, chain_id, urls, json_rpc: json_rpc.viewing_as(key, chain_id) })
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        params: serde_json::Value,
    ) -> anyhow::Result<T> {
        match self.json_rpc.call(&self.urls, None, method, params).await {
            Err(ClientError::Refused(error)) if error.code == NO_SUCH_METHOD => {
                bail!("this chain is not private, so everybody sees everything")
            }
            answer => Ok(answer?),
        }
    }

    pub async fn standing(&self, address: Address) -> anyhow::Result<Standing> {
        self.call("kestrel_getAccess", json!([address])).await
    }

    pub async fn own(&self) -> anyhow::Result<Standing> {
        self.standing(self.address).await
    }

    pub fn sign(&self, digest: B256) -> anyhow::Result<Bytes> {
        Ok(sign_message(self.key, digest)?.as_bytes().into())
    }

    /// Sends these calls to the contract of rights, and says what became of them.
    pub async fn send(&self, calls: impl IntoIterator<Item: SolCall>) -> anyhow::Result<()> {
        // On a public chain they would succeed, and do nothing.
        self.own().await?;
        let mut hashes = Vec::new();
        for call in calls {
            hashes.push(self.submit(call.abi_encode().into()).await?);
        }
        let (mut requests, mut changes, mut last) = (0, 0, 0);
        for hash in hashes {
            let receipt = tokio::time::timeout(LONGEST_WAIT, self.receipt(hash)).await.ok();
            let Receipt { status, block_number, refusal_reason, logs } =
                receipt.with_context(|| {
                    format!("{hash} is accepted, and may yet apply; check its receipt")
                })?;
            let why = refusal_reason.unwrap_or("another change came first".into());
            ensure!(!status.is_zero(), "{hash} changed nothing: {why}");
            let is_request = |it: &&Log| it.topics()[0] == contract::Requested::SIGNATURE_HASH;
            let asked = logs.iter().filter(is_request).count();
            (requests, changes) = (requests + asked, changes + logs.len() - asked);
            last = block_number.to();
        }
        if changes > 0 {
            println!("Done: {changes} changed, from block {last} on.");
        }
        if requests > 0 {
            println!(
                "Requested: {requests} waiting for another officer to run the same command within a day."
            );
        }
        Ok(())
    }

    async fn submit(&self, input: Bytes) -> anyhow::Result<B256> {
        #[derive(Deserialize)]
        struct Filled {
            tx: TxEnvelope,
        }
        let request = json!([{ "from": self.address, "to": contract::ADDRESS, "input": input }]);
        let Filled { tx: TxEnvelope::Eip1559(filled) } =
            self.call("eth_fillTransaction", request).await?
        else {
            bail!("the node filled in a transaction of another type");
        };
        let mut tx = filled.strip_signature();
        ensure!(
            tx.to == contract::ADDRESS.into() && tx.input == input && tx.value.is_zero(),
            "the node filled in another transaction"
        );
        // Another officer's request may arrive first, and then this one has more to do.
        tx.gas_limit *= 3;
        Ok(self.json_rpc.send_transaction(&self.urls, wallet::sign(self.key, tx)?).await?)
    }

    async fn receipt(&self, hash: B256) -> Receipt {
        loop {
            match self.call("eth_getTransactionReceipt", json!([hash])).await {
                Ok(Some(receipt)) => return receipt,
                _ => tokio::time::sleep(POLL).await,
            }
        }
    }
}
