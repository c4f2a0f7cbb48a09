//! Paying on Kestrel with alloy. Each function replaces a default of alloy's that is unsafe here.
//!
//! ```no_run
//! # use alloy::{network::EthereumWallet, rpc::types::TransactionRequest};
//! # use kestrel_alloy_example::*;
//! # async fn pay(wallet: EthereumWallet, payment: TransactionRequest) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
//! let provider = connect(["https://rpc.example/wallet".parse()?]);
//! let signed = sign(&provider, &wallet, payment).await?;
//! // A real wallet saves `signed` here. After a crash it goes on from this line.
//! let hash = deliver(&provider, &signed).await?;
//! println!("{:?}", outcome(&provider, hash).await);
//! # Ok(()) }
//! ```

use std::{error::Error, time::Duration};

use alloy::{
    consensus::TxEnvelope,
    eips::{BlockId, Encodable2718, eip2930::AccessListItem},
    network::{EthereumWallet, NetworkTransactionBuilder},
    primitives::{Address, B256, TxHash, U64},
    providers::{DynProvider, Provider, ProviderBuilder},
    rpc::{
        client::RpcClient,
        json_rpc::{ErrorPayload, RequestPacket},
        types::TransactionRequest,
    },
    transports::{
        BoxTransport, RpcError, TransportErrorKind, TransportFut,
        http::{Http, reqwest::Url},
        layers::FallbackLayer,
    },
};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};
use tower::{Layer, Service, service_fn};

/// It outlasts a held call for a receipt. alloy sets no limit of its own.
const ATTEMPT: Duration = Duration::from_secs(35);
const PAUSE: Duration = Duration::from_millis(500);
/// No new attempt at a send starts after this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// The node cannot tell, or cannot read its disk.
const ASK_ANOTHER: [i64; 2] = [-32002, -32603];

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Success,
    Reverted,
    /// It paid nothing, and its nonce is free again. The text is the reason.
    Refused(String),
}

#[derive(Debug, thiserror::Error)]
pub enum Undelivered {
    /// Correct the payment, and sign it again with the same nonce.
    #[error("the payment was rejected: {0}")]
    Rejected(ErrorPayload),
    /// It may be accepted. Deliver the same bytes again, and never sign it with another nonce.
    #[error("no node gave a clear answer")]
    InDoubt,
}

/// A provider that counts no nonces, reads only final state, and sends to one node at a time.
pub fn connect(urls: impl IntoIterator<Item = Url>) -> DynProvider {
    let fallback = FallbackLayer::default().with_sequential_method("eth_sendRawTransaction");
    let transport = fallback.layer(urls.into_iter().map(node).collect());
    ProviderBuilder::new()
        .disable_recommended_fillers()
        // `call` would read `pending`, which shows payments that may yet be refused.
        .with_default_block(BlockId::latest())
        .connect_client(RpcClient::builder().transport(transport, false))
        .erased()
}

/// `FallbackLayer` takes the first reply, which is often a bad node's. So a reply that says to ask
/// another node counts as a failure to reach it.
fn node(url: Url) -> BoxTransport {
    let asks_for_another =
        |it: &ErrorPayload| ASK_ANOTHER.contains(&it.code) || it.message.starts_with("in doubt");
    let http = Http::new(url);
    BoxTransport::new(service_fn(move |request: RequestPacket| -> TransportFut<'static> {
        let replying = http.clone().call(request);
        Box::pin(async move {
            let reply = replying.await?;
            let unclear = reply.iter_errors().find(|it| asks_for_another(it));
            let failure = unclear.map(|it| TransportErrorKind::custom_str(&it.message));
            failure.map_or(Ok(reply), Err)
        })
    }))
}

/// Takes the nonce from the node, since a refusal spends none and would leave a gap in alloy's count.
/// So deliver each payment of a wallet before you sign its next.
pub async fn sign(
    provider: &DynProvider,
    wallet: &EthereumWallet,
    mut payment: TransactionRequest,
) -> Result<TxEnvelope, Box<dyn Error + Send + Sync>> {
    // With this ID, no other payment has the same bytes, so `already known` can mean only this one.
    let id = AccessListItem { address: Address::ZERO, storage_keys: vec![B256::random()] };
    payment.access_list.get_or_insert_default().0.push(id);
    payment.from = Some(wallet.default_signer().address());
    let filled = timeout(ATTEMPT, provider.fill_transaction(payment)).await??;
    Ok(TransactionRequest::from_transaction(filled.tx).build(wallet).await?)
}

/// Sends the bytes until they are accepted, by this call or before. It is safe to repeat.
pub async fn deliver(provider: &DynProvider, signed: &TxEnvelope) -> Result<TxHash, Undelivered> {
    let (bytes, began) = (signed.encoded_2718(), Instant::now());
    while began.elapsed() < PATIENCE {
        match timeout(ATTEMPT, provider.send_raw_transaction(&bytes)).await {
            Ok(Ok(_)) => return Ok(*signed.tx_hash()),
            Ok(Err(RpcError::ErrorResp(error))) if error.message.starts_with("already known") => {
                return Ok(*signed.tx_hash());
            }
            Ok(Err(RpcError::ErrorResp(error))) if error.code == -32003 => {
                return Err(Undelivered::Rejected(error));
            }
            _ => sleep(PAUSE).await,
        }
    }
    Err(Undelivered::InDoubt)
}

/// Waits for the end of a delivered payment. alloy's `watch` cannot see a refusal.
/// Giving up settles nothing, so it asks for as long as it takes.
pub async fn outcome(provider: &DynProvider, hash: TxHash) -> Outcome {
    #[derive(Debug, Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Receipt {
        status: U64,
        refusal_reason: Option<String>,
    }
    loop {
        let asking = provider.raw_request("eth_getTransactionReceipt".into(), [hash]);
        match timeout(ATTEMPT, asking).await {
            Ok(Ok(Some(Receipt { refusal_reason: Some(reason), .. }))) => {
                return Outcome::Refused(reason);
            }
            Ok(Ok(Some(Receipt { status: U64::ZERO, .. }))) => return Outcome::Reverted,
            Ok(Ok(Some(_))) => return Outcome::Success,
            _ => sleep(PAUSE).await,
        }
    }
}
