//! The metrics that say why the chain is slow.

use crate::{
    following::ONE_OF_EACH,
    harness::{Devnet, eventually},
};

/// Waits until the builder's series of this name and labels is above `least`.
async fn until_above(net: &Devnet, series: &str, least: f64) {
    let url = format!("{}/metrics", net.node("builder-1").ops);
    let is_above = async || {
        let metrics = reqwest::get(&url).await.ok()?.text().await.ok()?;
        let value = metrics.lines().find_map(|line| line.strip_prefix(series))?;
        (value.trim().parse::<f64>().unwrap() > least).then_some(())
    };
    eventually(series, is_above).await;
}

#[tokio::test]
async fn the_metrics_name_the_stage_and_the_participant_that_the_chain_waits_for() {
    let mut net = Devnet::start(ONE_OF_EACH).await;
    for stage in ["seal", "free_prover", "proof", "parent", "confirmations", "commit"] {
        let series = format!("kestrel_block_stage_seconds_count{{stage=\"{stage}\"}}");
        until_above(&net, &series, 0.0).await;
    }
    let participant = r#"{participant="participant-01"}"#;
    net.kill("verifier-1").await;
    until_above(&net, r#"kestrel_next_block_wait_seconds{stage="confirmations"}"#, 2.0).await;
    until_above(&net, &format!("kestrel_participant_awaited_seconds{participant}"), 2.0).await;
    net.restart("verifier-1");
    until_above(&net, &format!("kestrel_confirmation_seconds_sum{participant}"), 2.0).await;
    until_above(&net, r#"kestrel_block_stage_seconds_sum{stage="confirmations"}"#, 2.0).await;
}
