//! `kestrel_getOverview`: what the operator's page shows besides the pipeline.

use kestrel_net::Net;
use kestrel_view::{follow::syncing, read::blocks::Blocks};
use serde_json::json;

use super::Methods;
use crate::page::{RollCall, Timeline};

pub fn register(methods: &mut Methods, net: &Net) {
    let timeline = Timeline::spawn(&methods.shared.blocks, methods.shared.sync.progress.clone());
    let roll_call = RollCall::new(net.clone());
    let name = net.name().to_owned();
    methods.add_unchecked("kestrel_getOverview", move |api, _| {
        let (timeline, name, round) = (timeline.clone(), name.clone(), roll_call.latest());
        let stage = api.load.pipeline.lock().reading.waiting_for();
        let sync = api.sync.clone();
        let read = move |blocks: &Blocks| {
            Ok(json!({
                "node": name,
                "chainId": blocks.chain_id,
                "floorMs": blocks.params().floor_ms(),
                "timeline": timeline.lock().render(blocks, &sync.progress),
                "health": round.as_ref().map(|round| &round.shown),
                "waitingFor": round.as_ref().map(|round| round.cause.waiting_for(stage.into())),
                "isBehind": syncing::lacks_blocks(blocks, &sync),
                "peersHearHarrowgate": sync.peers_hear_harrowgate(),
            }))
        };
        async move { api.work(read).await }
    });
}
