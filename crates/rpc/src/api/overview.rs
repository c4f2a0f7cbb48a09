//! `kestrel_getOverview`: what the operator's page shows besides the pipeline.

use std::sync::{Arc, atomic::Ordering};

use kestrel_net::Net;
use serde_json::json;

use super::Methods;
use crate::{
    page::{RollCall, Timeline},
    shared::Shared,
};

pub fn register(methods: &mut Methods, shared: &Arc<Shared>, net: &Net) {
    let (timeline, roll_call) = (Timeline::spawn(shared), RollCall::new(net.clone()));
    let name = net.name().to_owned();
    methods.add_unchecked("kestrel_getOverview", move |api, _| {
        let (timeline, name, health) = (timeline.clone(), name.clone(), roll_call.latest());
        let read = move |shared: &Shared| {
            Ok(json!({
                "node": name,
                "chainId": shared.params.chain_id,
                "floorMs": shared.params.floor_ms(),
                "timeline": timeline.lock().render(shared),
                "health": health,
                "isBehindPeers": shared.peers_head.load(Ordering::Relaxed) > shared.head_number(),
            }))
        };
        async move { api.work(read).await }
    });
}
