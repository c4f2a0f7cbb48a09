//! Where Harrowgate is, and who is speaking to it.

use std::{path::PathBuf, time::Duration};

use alloy_primitives::U64;
use anstream::eprintln;
use anyhow::{Context, anyhow, ensure};
use kestrel_node::cluster::{self, Cluster};
use serde_json::{Value, json};

use super::{
    access::NewToken,
    coins::Coins,
    credentials::{Credentials, parse_token, read_token},
    output::Output,
};
use crate::client::{ClientError, JsonRpc, ReviewPass, is_protected};

/// The most rows that every listing gives in a page.
const PAGE: usize = 1_000;
/// A long read outlasts an election or a busy spell, by this many more attempts for each page.
const PAGE_RETRIES: usize = 5;
/// A replica waits 3 s for the archive to take a change of tokens. It is asked this many times more.
const ARCHIVE_RETRIES: usize = 4;
pub const RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Options {
    /// The cluster.json that `devnet` or `init` wrote, or its folder; not needed with --url
    #[arg(long, global = true, visible_alias = "dir", value_name = "FILE", env = "KESTREL_CLUSTER", default_value = cluster::DEFAULT_PATH)]
    pub cluster: PathBuf,
    /// Ledger replicas to try in turn, separated by commas
    #[arg(long, global = true, env = "HARROWGATE_URL", value_delimiter = ',')]
    url: Vec<reqwest::Url>,
    #[command(flatten)]
    credentials: Credentials,
    /// Names a change, so that running the command again cannot apply it twice [default: a new one]
    #[arg(long, global = true, value_name = "TEXT")]
    command_id: Option<String>,
    /// Print Harrowgate's own JSON, with amounts as hex base units
    #[arg(long, global = true)]
    json: bool,
}

pub struct Session {
    rpc: JsonRpc,
    urls: Vec<String>,
    token: String,
    /// The folder of cluster.json, unless `--url` takes its place.
    pub folder: Option<PathBuf>,
    /// Where to find the operator's certificate, which vouches for the token during a review.
    pub reviewer: Option<Cluster>,
    pass: ReviewPass,
    pub command_id: String,
    /// Whether the user has yet to see that ID.
    is_id_new: bool,
    pub output: Output,
}

impl Options {
    /// `None` with `--url`, which takes its place.
    pub fn cluster(&self) -> anyhow::Result<Option<Cluster>> {
        Ok(self.url.is_empty().then(|| Cluster::read(&self.cluster)).transpose()?)
    }
}

impl Session {
    /// `listed_token` picks the token from cluster.json when the user gives none.
    pub fn open(
        options: Options,
        listed_token: impl FnOnce(&Cluster) -> anyhow::Result<String>,
    ) -> anyhow::Result<Self> {
        let given = options.credentials.token()?;
        let cluster = options.cluster()?;
        let folder = cluster.as_ref().map(|cluster| cluster.folder().to_owned());
        let (urls, authority, token) = if let Some(cluster) = cluster {
            let token = match given {
                Some(token) => token,
                None => parse_token(&listed_token(&cluster)?)
                    .with_context(|| format!("your entry in {}", options.cluster.display()))?,
            };
            (cluster.ledger, cluster.authority, token)
        } else {
            let urls = options.url.iter().map(private_url).collect::<Result<_, _>>()?;
            let token = given.context("with --url, give --token-file or set HARROWGATE_TOKEN")?;
            (urls, String::new(), token)
        };
        Ok(Self {
            rpc: JsonRpc::new(Some(options.credentials.authorities(&authority)?.as_bytes()))?,
            urls,
            token,
            folder,
            reviewer: None,
            pass: ReviewPass::default(),
            is_id_new: options.command_id.is_none(),
            command_id: options.command_id.unwrap_or_else(crate::client::new_command_id),
            output: Output { json: options.json },
        })
    }

    pub async fn call(&self, method: &str, params: Value) -> Result<Value, ClientError> {
        self.call_as(&self.token, method, params).await
    }

    async fn call_as(
        &self,
        token: &str,
        method: &str,
        params: Value,
    ) -> Result<Value, ClientError> {
        let method = format!("harrowgate_{method}");
        let call = |it| self.rpc.call(&self.urls, Some(token), &method, json!([it]));
        match &self.reviewer {
            Some(cluster) => self.pass.call(cluster, token, params, call).await,
            None => call(params).await,
        }
    }

    pub async fn read(&self, method: &str, params: Value) -> anyhow::Result<Value> {
        self.call(method, params).await.map_err(explain)
    }

    /// For one page of many, whose failure would waste all those before it.
    pub async fn read_patiently(&self, method: &str, params: &Value) -> anyhow::Result<Value> {
        for _ in 0..PAGE_RETRIES {
            match self.call(method, params.clone()).await {
                Err(error) if is_passing(&error) => tokio::time::sleep(RETRY_INTERVAL).await,
                reply => return reply.map_err(explain),
            }
        }
        self.read(method, params.clone()).await
    }

    /// The rows under `key` in each page of a listing, up to `limit` of them.
    pub async fn list(
        &self,
        method: &str,
        key: &str,
        mut params: Value,
        limit: Option<u32>,
    ) -> anyhow::Result<Vec<Value>> {
        let (mut rows, limit) = (Vec::new(), limit.map_or(usize::MAX, |limit| limit as usize));
        loop {
            params["limit"] = json!(U64::from((limit - rows.len()).min(PAGE)));
            let mut page = self.read(method, params.clone()).await?;
            rows.append(
                page[key].as_array_mut().with_context(|| format!("the reply has no {key}"))?,
            );
            params["cursor"] = page["cursor"].take();
            if params["cursor"].is_null() {
                return Ok(rows);
            }
            if rows.len() >= limit {
                eprintln!("stopped at {limit}; raise --limit to see any more");
                return Ok(rows);
            }
        }
    }

    /// For a repeat of a rotation: goes on with `new`, if the first attempt has replaced the token.
    pub async fn follow_rotation(&mut self, new: &NewToken) -> anyhow::Result<()> {
        if let Some(file) = new.file().filter(|file| !self.is_id_new && file.exists())
            && let Err(ClientError::Refused(error)) = self.call("getParty", json!({})).await
            && error.data["reason"] == "unauthenticated"
        {
            self.token = read_token(file)?;
        }
        Ok(())
    }

    /// Makes a change whose `tokenHash` is that of `token`, and prints its result.
    pub async fn write_token(
        &self,
        method: &str,
        mut params: Value,
        token: &NewToken,
    ) -> anyhow::Result<Value> {
        params["tokenHash"] = json!(token.hash()?);
        let new = token.file().map(read_token).transpose()?;
        let mut reply = self.write_until_archived(method, params, new).await?;
        if let Some(file) = token.file() {
            reply["tokenFile"] = file.display().to_string().into();
        }
        self.output.record(&reply, &["id", "party", "bank", "name", "tokenFile", "state"])?;
        Ok(reply)
    }

    pub async fn write(&self, method: &str, params: Value) -> anyhow::Result<Value> {
        self.write_until_archived(method, params, None).await
    }

    /// The change may replace this session's token by `new_token`, which a repeat then needs.
    async fn write_until_archived(
        &self,
        method: &str,
        mut params: Value,
        new_token: Option<String>,
    ) -> anyhow::Result<Value> {
        params["commandId"] = self.command_id.as_str().into();
        // Before it is sent, since a command that is killed can say nothing.
        if self.is_id_new {
            eprintln!("note: to repeat this change safely, add --command-id {:?}", self.command_id);
        }
        let mut reply = self.call(method, params.clone()).await;
        // Under another party's token the same command ID would be another command.
        let is_own = method == "rotateOwnToken"
            || (method == "rotateToken" && params["party"] == "operator");
        let tokens = [&self.token].into_iter().chain(new_token.iter().filter(|_| is_own));
        for token in std::iter::repeat_n(tokens, ARCHIVE_RETRIES).flatten() {
            if reply.as_ref().is_err_and(is_unarchived) {
                reply = self.call_as(token, method, params.clone()).await.or(reply);
            }
        }
        reply.map_err(|error| match error {
            _ if is_unarchived(&error) => anyhow!(
                "{}\nKeep the new token, and run this command again with --command-id {:?}",
                explain(error),
                self.command_id
            ),
            ClientError::Refused(ref it) if self.is_id_new || it.data["recorded"] == true => {
                explain(error)
            }
            ClientError::Refused(_) => anyhow!(
                "{}\nThis attempt changed nothing, but an earlier one may or may not have applied, \
                 and still can. If there was one, try again only with --command-id {:?}",
                explain(error),
                self.command_id
            ),
            ClientError::Unreachable { was_sent: false, .. } => {
                anyhow!("{error}\nNothing was sent, so this attempt changed nothing.")
            }
            _ => anyhow!(
                "{error}\nThe change may or may not have applied. To find out safely, run this \
                 command again with --command-id {:?}",
                self.command_id
            ),
        })
    }
}

fn is_unarchived(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(it) if it.data["reason"] == "not_archived")
}

/// Whether the same read may succeed later.
pub fn is_passing(error: &ClientError) -> bool {
    match error {
        ClientError::Refused(error) => {
            matches!(
                error.data["reason"].as_str(),
                Some("busy" | "closed_for_review" | "bank_in_review")
            )
        }
        other => matches!(other, ClientError::Unreachable { .. } | ClientError::InDoubt { .. }),
    }
}

/// Adds the reason's name, and says in coins what the API says in base units.
pub fn explain(error: ClientError) -> anyhow::Error {
    let ClientError::Refused(error) = error else { return error.into() };
    let Some(reason) = error.data["reason"].as_str() else { return anyhow!(error.message) };
    let available = serde_json::from_value::<Coins>(error.data["available"].clone());
    match (reason, available) {
        ("unauthenticated", _) => anyhow!(
            "Harrowgate does not know this token; if it was rotated, give the new one with \
             --token-file ({reason})"
        ),
        (_, Ok(coins)) => anyhow!("the amount is more than the {coins} available ({reason})"),
        _ => anyhow!("{} ({reason})", error.message),
    }
}

fn private_url(url: &reqwest::Url) -> anyhow::Result<String> {
    ensure!(
        is_protected(url),
        "--url {url}: use https, so that the token does not cross a network in clear"
    );
    Ok(url.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_goes_in_clear_only_to_this_machine() {
        let allowed = |url: &str| private_url(&url.parse().unwrap()).is_ok();
        assert!(
            ["http://127.0.0.1:1", "http://[::1]", "https://ledger.invalid"].map(allowed)
                == [true; 3]
        );
        assert!(["http://ledger.invalid", "http://localhost.invalid"].map(allowed) == [false; 2]);
    }
}
