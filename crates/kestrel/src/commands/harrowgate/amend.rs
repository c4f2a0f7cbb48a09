//! `kestrel operator amend` and `kestrel operator params`.

use alloy_primitives::U64;
use anstream::println;
use anyhow::ensure;
use kestrel_protocol::parameter::Parameter::{LongestProofMs, ShortestProofMs};
use serde_json::{Value, json};

use super::{operator::note_if_pending, output::number, session::Session};
use crate::deploy::{LimitSpec, Millis, MillisRange};

#[derive(clap::Args)]
pub struct Args {
    /// The least that a transaction pays for a unit of gas
    #[arg(long, value_name = "WEI")]
    min_gas_price: Option<u64>,
    /// How long the stand-in prover takes, such as 6s or 5s..7s
    #[arg(long, value_name = "TIME", visible_alias = "proof-time")]
    proof_latency: Option<MillisRange>,
    /// How long a bank's edit usually may wait; at least twice the block time plus the longest proof. It holds at once
    #[arg(long, value_name = "TIME")]
    hold_time: Option<Millis>,
    /// The most that lapses may double the hold time to [default: eight times the usual]
    #[arg(long, value_name = "TIME")]
    hold_time_cap: Option<Millis>,
    /// A payment is final this soon after it is accepted, or never; one late block expires many. `off` ends the limit
    #[arg(long, value_name = "TIME", value_parser = limit_ms)]
    settle_within: Option<u64>,
    #[command(flatten)]
    limits: LimitSpec,
}

/// Harrowgate takes 0 for no limit.
fn limit_ms(text: &str) -> Result<u64, String> {
    match text {
        "off" => Ok(0),
        _ => match text.parse::<Millis>().map_err(|error| format!("{error}, or `off`"))? {
            Millis(0) => Err("nothing can settle in no time; for no limit, give `off`".into()),
            Millis(ms) => Ok(ms),
        },
    }
}

pub async fn run(session: &Session, args: Args) -> anyhow::Result<()> {
    let mut values = args.limits.values(args.min_gas_price);
    if let Some(MillisRange(shortest, longest)) = args.proof_latency {
        values.extend([(ShortestProofMs, shortest.0), (LongestProofMs, longest.0)]);
    }
    let [usual, cap] = [args.hold_time, args.hold_time_cap].map(|it| it.map(|ms| U64::from(ms.0)));
    if values.is_empty() && args.settle_within.is_none() {
        ensure!(usual.or(cap).is_some(), "name a parameter to change, such as --min-gas-price");
        let reply = session.write("setHoldTime", json!({ "usualMs": usual, "capMs": cap })).await?;
        return show_hold_time(session, &reply);
    }
    let mut terms = json!({ "holdMs": usual, "holdCapMs": cap });
    args.settle_within.inspect(|ms| terms["settleWithinMs"] = json!(U64::from(*ms)));
    for (parameter, value) in values {
        terms[<&str>::from(parameter)] = json!(U64::from(value));
    }
    let reply = session.write("amend", terms).await?;
    session.output.record(&reply, &["blockNumber", "id", "state"])?;
    note_if_pending(&reply, "no parameter changes");
    Ok(())
}

pub async fn show(session: &Session) -> anyhow::Result<()> {
    let mut params = session.read("getParams", json!({})).await?;
    let hold_time = session.read("getHoldTime", json!({})).await?;
    if session.output.json {
        params["holdTime"] = hold_time;
        return Ok(session.output.record(&params, &[])?);
    }
    let shown = |name: &str, value: &Value| match number(value) {
        Some(number) if name != "feeAccount" => number.into(),
        _ => value.clone(),
    };
    let row = |(name, value): (&String, &Value)| {
        let pending = shown(name, &params["pending"][name]);
        json!({ "parameter": name, "committed": shown(name, value), "pending": pending })
    };
    let fields = params.as_object().into_iter().flatten().filter(|(name, _)| *name != "pending");
    session
        .output
        .table(&Vec::from_iter(fields.map(row)), &["parameter", "committed", "pending"])?;
    println!("\nThe hold time:");
    show_hold_time(session, &hold_time)
}

fn show_hold_time(session: &Session, reply: &Value) -> anyhow::Result<()> {
    if session.output.json {
        return Ok(session.output.record(reply, &[])?);
    }
    let (keys, mut shown) = (["present", "usual", "cap"], Value::Null);
    for key in keys {
        shown[key] = number(&reply[format!("{key}Ms")]).map(|ms| Millis(ms).to_string()).into();
    }
    Ok(session.output.record(&shown, &keys)?)
}
