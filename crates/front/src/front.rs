//! What faces wallets: half of an rpc node, and all of a front node. It holds their connections, checks
//! signatures and appends to the log. It follows nothing, and asks a [`Backend`] for whatever depends
//! on the chain.

use std::{sync::Arc, time::Instant};

use alloy_primitives::U64;
use axum::{
    http::{HeaderValue, header},
    middleware::from_fn_with_state,
};
use futures::FutureExt;
use kestrel_access::TokenChecker;
use kestrel_admission::{
    Budget, Request, Site,
    jsonrpc::{Answer, Encoded, Methods, Params, Service},
};
use kestrel_node::{Node, data_dir::DataIdentity};
use kestrel_rpc_types::{
    answers::{answer, answer_hex_calls},
    backend::Backend,
    error::Error,
    limits,
    methods::{POLL, STATUS, SUBSCRIPTIONS},
};
use serde_json::Map;
use tower_http::cors::CorsLayer;

use crate::{
    beginning::add_beginnings,
    hold::{Holds, RECEIPT, TRANSACTION, add_sync_send, add_wallet_url},
    page,
    remote::Remote,
    repeating::should_repeat,
    send::{Admission, SEND},
    stalls::outlast_stalls,
    waking::Waking,
};

const CHECK_HEAD: &str = "kestrel_checkHead";
const RECOVERED: &str =
    "cannot tell: this batch may have answers from before a recovery; ask again";
const BLOCK_NUMBER: &str = "eth_blockNumber";

/// Runs a front node until it fails.
pub async fn run(node: Node) -> anyhow::Result<()> {
    let backend = Arc::new(Remote::new(&node));
    let serving = async {
        backend.until_current().await;
        serve(&node, backend.clone())?.await;
        Ok(())
    };
    tokio::try_join!(backend.run(), serving).map(drop)
}

/// Opens the public port. What it returns must be polled for as long as that is served.
pub fn serve(
    node: &Node,
    backend: Arc<dyn Backend>,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let holds = Arc::new(Holds::new(backend.clone(), node.health.drain().clone()));
    node.serve_public(site(methods(backend, &holds, node), node))?;
    Ok(async move { holds.run().await })
}

fn site(methods: Methods, node: &Node) -> Site {
    let service = Service { methods, limits: limits::SERVER, tokens: None, losable: SEND };
    let site = service.site(&node.limits, &node.net);
    let page = from_fn_with_state(page::site_script(node), page::serve);
    // The node holds no keys and takes no cookies, so a page from any origin may call it.
    site.map_router(|router| router.layer(page).layer(CorsLayer::permissive())).stamping_calls(
        [header::ACCESS_CONTROL_ALLOW_ORIGIN, header::ACCESS_CONTROL_EXPOSE_HEADERS]
            .map(|name| (name, HeaderValue::from_static("*"))),
    )
}

fn methods(backend: Arc<dyn Backend>, holds: &Arc<Holds>, node: &Node) -> Methods {
    let admission = Arc::new(Admission::spawn(backend.clone(), node));
    node.net.spawn(outlast_stalls(backend.clone(), admission.newcomers.turnstile.clone()));
    node.net.spawn(admission.newcomers.clone().report(node.health.clone()));
    let (mut table, sends) = (Methods::default(), admission.clone());
    // A send passes a gate of its own, since `busy` would promise that the log has no copy.
    table.add_grouped(SEND, move |request, calls| {
        let sends = sends.clone();
        answer_hex_calls(calls, "transaction", |raws| async move {
            sends.send_all(&request, raws).await
        })
    });
    add_sync_send(&mut table, admission.clone(), holds.clone(), node);
    table.budget(Budget::new(limits::CALLS));
    add_constants(&mut table, node.genesis.params.chain_id);
    add_beginnings(&mut table, &backend, &admission.newcomers);
    add_reads(&mut table, &backend, Waking::spawn(&node.net));
    add_subscriptions(&mut table, &backend, holds);
    add_freshness(&mut table, &backend, &node.data);
    table.should_repeat = Some(should_repeat);
    if node.genesis.is_private() {
        let (chain_id, clock) = (node.genesis.params.chain_id, backend.clone());
        table.viewers =
            Some(Arc::new(TokenChecker::spawn(chain_id, move || clock.harrowgate_ms())));
    }
    let [receipts, transactions, polls] = [holds; 3].map(Arc::clone);
    table.add(RECEIPT, move |request, call| {
        let holds = receipts.clone();
        async move { holds.until_told(&request, || holds.receipt(&request, call.clone())).await }
    });
    table.add(TRANSACTION, move |request, call| {
        let holds = transactions.clone();
        async move { holds.transaction(&request, call).await }
    });
    table.add(BLOCK_NUMBER, move |request, call| {
        let (holds, backend, admission) = (polls.clone(), backend.clone(), admission.clone());
        async move {
            holds.pace_poll(&request).await;
            let arrived = Instant::now();
            let read = || block_number(&*backend, &admission, &request, call.clone(), arrived);
            holds.until_told(&request, read).await
        }
    });
    table
}

fn add_constants(table: &mut Methods, chain_id: u64) {
    for (name, constant) in [
        ("eth_chainId", answer(Ok(U64::from(chain_id)))),
        ("net_version", answer(Ok(chain_id.to_string()))),
        ("net_listening", answer(Ok(true))),
        ("web3_clientVersion", answer(Ok(concat!("kestrel/v", env!("CARGO_PKG_VERSION"))))),
    ] {
        table.add(name, move |_, _| std::future::ready(constant.clone()));
    }
}

/// Any method that is not named here goes to the backend too, so a new one needs no new front.
fn add_reads(table: &mut Methods, backend: &Arc<dyn Backend>, waking: Waking) {
    let reader = backend.clone();
    let read = move |request: Request, name: &str, call| {
        reader.read(&request, name, vec![call]).map(|mut it| it.remove(0))
    };
    let (calling, polling) = (read.clone(), read.clone());
    table.add("eth_call", move |request, call| calling(request, "eth_call", call));
    table.add(POLL, move |request, call| {
        let polling = polling.clone();
        waking.guard(request, move |request| polling(request, POLL, call))
    });
    table.add_others(read.clone());
    add_wallet_url(table, read);
    // web3.py would call a bad parameter, or a busy or damaged node's answer, a revert.
    ["eth_call", "eth_estimateGas"].into_iter().for_each(|name| table.omit_own_data(name));
    let (filters, statuses) = (backend.clone(), backend.clone());
    table.if_withheld(POLL, move |poll| filters.note_withheld(poll));
    // These answers are small, so a request's calls need not wait to see that its reply has room.
    table
        .add_grouped(STATUS, move |request, calls| statuses.read(&request, STATUS, calls.to_vec()));
}

fn add_subscriptions(table: &mut Methods, backend: &Arc<dyn Backend>, holds: &Arc<Holds>) {
    for names in SUBSCRIPTIONS {
        let (backend, holds) = (backend.clone(), holds.clone());
        table.add_subscription(names, move |request, params| {
            let (backend, holds) = (backend.clone(), holds.clone());
            async move {
                let open = || backend.subscribe(&request, names.subscribe, params.clone());
                holds.until_told(&request, open).await
            }
        });
    }
}

/// The calls that say what the headers would. A client takes them to hold for its other calls.
fn add_freshness(table: &mut Methods, backend: &Arc<dyn Backend>, data: &DataIdentity) {
    for name in ["kestrel_getRecovery", CHECK_HEAD] {
        let (backend, data) = (backend.clone(), data.clone());
        table.add(name, move |request, call| {
            let (reading, data) = (backend.read(&request, name, vec![call]), data.clone());
            async move {
                let result = reading.await.remove(0)?;
                if request.batch_began().is_some_and(|at| data.has_recovered_since(at.into_std())) {
                    return Err(Error::Unavailable(RECOVERED.into()).into());
                }
                if name == CHECK_HEAD
                    && request.take_mark()
                    && let Ok(mut check) = serde_json::from_str::<Map<_, _>>(result.get())
                {
                    check.insert("stale".into(), true.into());
                    return answer(Ok(check));
                }
                Ok(result)
            }
        });
    }
}

async fn block_number(
    backend: &dyn Backend,
    admission: &Admission,
    request: &Request,
    call: Params,
    arrived: Instant,
) -> Answer<Encoded> {
    match backend.read(request, BLOCK_NUMBER, vec![call]).await.remove(0) {
        Err(error) => answer(Ok(U64::from(
            admission.senders_head.for_read(request, arrived).await.ok_or(error)?,
        ))),
        number => number,
    }
}
