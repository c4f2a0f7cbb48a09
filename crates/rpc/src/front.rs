//! The half of an rpc node that faces wallets. It holds their connections, checks signatures and
//! appends to the log. It follows nothing, and asks a [`Backend`] for whatever depends on the chain.

use std::{sync::Arc, time::Instant};

use alloy_primitives::U64;
use axum::{
    http::{HeaderValue, header},
    middleware::from_fn,
};
use futures::FutureExt;
use kestrel_admission::{
    Budget, Responding, Site,
    jsonrpc::{Methods, Service},
};
use kestrel_net::Group;
use kestrel_node::Node;
use tower_http::cors::CorsLayer;

use crate::{
    api::{answer, answer_hex_calls},
    backend::Backend,
    error::Result,
    hold::{Holds, RECEIPT, WALLET_URL, add_sync_send},
    limits, page,
    read::head_check::noting_staleness,
    send::Admission,
};

const SEND: &str = "eth_sendRawTransaction";

pub fn site(methods: Methods, node: &Node) -> Site {
    let service = Service { methods, limits: limits::SERVER, tokens: None, losable: SEND };
    let site = service.site(&node.limits, &node.net);
    // The node holds no keys and takes no cookies, so a page from any origin may call it.
    site.map_router(|router| router.layer(from_fn(page::serve)).layer(CorsLayer::permissive()))
        .around_calls(with_headers)
}

fn with_headers(responding: Responding) -> Responding {
    Box::pin(async move {
        let (mut response, is_stale) = noting_staleness(responding).await;
        let headers = response.headers_mut();
        for name in [header::ACCESS_CONTROL_ALLOW_ORIGIN, header::ACCESS_CONTROL_EXPOSE_HEADERS] {
            headers.insert(name, HeaderValue::from_static("*"));
        }
        if is_stale {
            headers.insert("kestrel-stale", HeaderValue::from_static("true"));
        }
        response
    })
}

/// Every method but the subscriptions.
pub fn methods(backend: Arc<Backend>, holds: &Arc<Holds>, log: Group) -> Methods {
    let admission = Arc::new(Admission::spawn(backend.clone(), log));
    let (mut table, sends) = (Methods::default(), admission.clone());
    // A send passes a gate of its own, since `busy` would promise that the log has no copy.
    table.add_grouped(SEND, move |calls| {
        let sends = sends.clone();
        answer_hex_calls(calls, "transaction", |raws| async move { sends.send_all(raws).await })
    });
    add_sync_send(&mut table, admission.clone(), holds.clone());
    table.budget(Budget::new(limits::CALLS));
    add_reads(&mut table, &backend);
    let holds = holds.clone();
    table.add(RECEIPT, move |call| {
        let holds = holds.clone();
        async move { holds.receipt(call).await }
    });
    table.patience = Some(WALLET_URL);
    table.add("eth_blockNumber", move |_| {
        block_number(backend.clone(), admission.clone()).map(answer)
    });
    table
}

fn add_reads(table: &mut Methods, backend: &Arc<Backend>) {
    for (name, is_brief) in backend.read_methods().filter(|(name, _)| *name != RECEIPT) {
        let backend = backend.clone();
        match is_brief {
            true => table.add_grouped(name, move |calls| backend.read(name, calls.to_vec())),
            false => table.add(name, move |call| {
                backend.read(name, vec![call]).map(|mut answers| answers.remove(0))
            }),
        }
    }
    // web3.py would call a busy node's answer a revert.
    ["eth_call", "eth_estimateGas"].into_iter().for_each(|name| table.omit_busy_data(name));
}

async fn block_number(backend: Arc<Backend>, admission: Arc<Admission>) -> Result<U64> {
    let arrived = Instant::now();
    Ok(U64::from(match backend.checked_head().await {
        Ok(number) => number,
        Err(error) => admission.senders_head.for_read(arrived).await.ok_or(error)?,
    }))
}
