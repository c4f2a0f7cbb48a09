//! What the URL for wallets answers otherwise than the node's own, apart from its held receipts.
//!
//! A wallet reads a block only for its fees, and to look for a replacement of its transaction, which
//! it never needs. viem throws if such a block is over 10 MiB. So blocks list no transactions here.
//!
//! A poll of a filter carries no cursor, so one whose reply is lost skips events. Without
//! `eth_newFilter`, viem asks `eth_getLogs` for each range of blocks.

use futures::FutureExt;
use jsonrpsee::types::{ErrorCode, ErrorObject};
use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded, Methods, Params, Patience},
};
use serde_json::value::RawValue;

use super::{RECEIPT, TRANSACTION};

/// The manual of release 0.5.0 gave web3.py the second path. ethers puts `eth_chainId` in one batch with
/// every other call.
const WALLET_URL: Patience = Patience {
    paths: &["/wallet", "/wallet/brief"],
    methods: &[RECEIPT, "eth_chainId"],
    methods_elsewhere: &[TRANSACTION, "eth_chainId"],
};

const NEW_FILTER: &str = "eth_newFilter";
/// On geth's words, "the method does not exist", ethers would fall back to `eth_getLogs` too. But it then
/// reports an event twice if two blocks come between its polls, so it is left to fail.
const NO_FILTERS: &str = "/wallet keeps no filter of logs, since a lost reply would skip events; \
     use eth_getLogs, Kestrel's client package, or the node's own URL";

pub fn add_wallet_url<Reading>(
    table: &mut Methods,
    read: impl Fn(Request, &str, Params) -> Reading + Clone + Send + Sync + 'static,
) where
    Reading: Future<Output = Answer<Encoded>> + Send + 'static,
{
    table.patience = Some(WALLET_URL);
    for (block, header) in [
        ("eth_getBlockByNumber", "eth_getHeaderByNumber"),
        ("eth_getBlockByHash", "eth_getHeaderByHash"),
    ] {
        let read = read.clone();
        table.add(block, move |request, call| match is_wallet_url(&request) {
            true => read(request, header, call).map(|it| it.map(listing_nothing)).left_future(),
            false => read(request, block, call).right_future(),
        });
    }
    table.add(NEW_FILTER, move |request, call| {
        let reading = (!is_wallet_url(&request)).then(|| read(request, NEW_FILTER, call));
        let code = ErrorCode::MethodNotFound.code();
        async move { reading.ok_or(ErrorObject::borrowed(code, NO_FILTERS, None))?.await }
    });
}

fn is_wallet_url(request: &Request) -> bool {
    request.patient_path.is_some()
}

/// A header as a block, which says what it leaves out. `null` stays as it is.
fn listing_nothing(header: Encoded) -> Encoded {
    let Some(fields) = header.get().strip_suffix('}') else { return header };
    let block = format!(r#"{fields},"uncles":[],"transactions":[],"transactionsOmitted":true}}"#);
    RawValue::from_string(block).expect("a header is an object with fields").into()
}
