//! Calls a node, and prints how long that takes.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde_json::{Value, json};

/// Each method runs this often, or for this long if that is less.
pub const RUNS: usize = 101;
const TIME: Duration = Duration::from_millis(700);
const LEAST_RUNS: usize = 5;

pub struct Node {
    pub url: String,
    http: reqwest::Client,
}

/// `run` gives the size of its reply.
pub async fn time(
    method: &str,
    note: &str,
    mut run: impl AsyncFnMut() -> Result<usize>,
) -> Result<()> {
    let (began, mut times, mut bytes) = (Instant::now(), Vec::new(), 0);
    while times.len() < RUNS && (times.len() < LEAST_RUNS || began.elapsed() < TIME) {
        let sent = Instant::now();
        bytes = run().await?;
        times.push(sent.elapsed().as_secs_f64() * 1e3);
    }
    times.sort_by(f64::total_cmp);
    let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
    println!("{method:40} {note:22} {median:9.2} {worst:9.2} {bytes:11}");
    Ok(())
}

impl Node {
    pub fn at(url: String) -> Result<Self> {
        Ok(Self { url, http: reqwest::Client::builder().no_proxy().build()? })
    }

    /// The replies to one batch.
    #[allow(dead_code, reason = "only one example sends batches")]
    pub async fn post_batch(&self, calls: &[(&str, Value)]) -> Result<Vec<Value>> {
        let body = calls.iter().enumerate().map(|(id, (method, params))| json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params }));
        Ok(self.http.post(&self.url).json(&Value::from_iter(body)).send().await?.json().await?)
    }

    /// The whole reply, unless it is an error.
    pub async fn post(&self, method: &str, params: &Value) -> Result<Vec<u8>> {
        let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let reply = self.http.post(&self.url).json(&body).send().await?.bytes().await?;
        let start = String::from_utf8_lossy(&reply[..reply.len().min(300)]);
        if start.contains(r#""id":1,"error":"#) {
            bail!("{method}: {start}");
        }
        Ok(reply.into())
    }

    pub async fn call(&self, method: &str, params: Value) -> Result<Value> {
        Ok(serde_json::from_slice::<Value>(&self.post(method, &params).await?)?["result"].take())
    }
}

pub fn print_headings() {
    println!("{:63} {:>9} {:>9} {:>11}", "method", "median ms", "worst ms", "reply bytes");
}
