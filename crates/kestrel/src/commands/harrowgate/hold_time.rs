//! `kestrel operator hold-time`.

use alloy_primitives::U64;
use serde::Deserialize;
use serde_json::{Value, json};

use super::session::Session;
use crate::deploy::Millis;

#[derive(clap::Args)]
pub struct Args {
    /// The usual time, such as 60s; at least twice the block time plus the longest proof
    #[arg(long, value_name = "TIME")]
    usual: Option<Millis>,
    /// The most that lapses may double it to [default: eight times the usual]
    #[arg(long, value_name = "TIME")]
    cap: Option<Millis>,
}

pub async fn run(session: &Session, Args { usual, cap }: Args) -> anyhow::Result<()> {
    let reply = match [usual, cap].map(|time| time.map(|Millis(ms)| U64::from(ms))) {
        [None, None] => session.read("getHoldTime", json!({})).await?,
        [usual, cap] => {
            session.write("setHoldTime", json!({ "usualMs": usual, "capMs": cap })).await?
        }
    };
    if session.output.json {
        return Ok(session.output.record(&reply, &[])?);
    }
    let (keys, mut shown) = (["present", "usual", "cap"], Value::Null);
    for key in keys {
        shown[key] = Millis(U64::deserialize(&reply[format!("{key}Ms")])?.to()).to_string().into();
    }
    Ok(session.output.record(&shown, &keys)?)
}
