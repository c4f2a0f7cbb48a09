//! A wallet's transactions and transfers, by pages, from [the index](kestrel_past::WalletIndex).

use std::sync::Arc;

use alloy_primitives::{Address, U64, U256};
use kestrel_past::{Ending, Listing, Page, Paid, PastError, Sent, WalletIndex};
use kestrel_protocol::{Reason, TxHash};
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{LISTED_ENTRIES, MOST_LISTED_ENTRIES},
    status::{Stage, TxResult},
};
use kestrel_view::read::{blocks::Blocks, past::Recorded};
use serde::Serialize;
use serde_json::{Map, Value, json};

use super::{Api, Args, Json, Methods, Need, Params};

pub fn register(methods: &mut Methods) {
    methods.add(
        "kestrel_getTransactionsBySender",
        |_| Need::Newest,
        |api, params| {
            list::<_, Transaction>(api, params, ["sender", "transactions"], WalletIndex::sent)
        },
    );
    methods.add(
        "kestrel_getTransfers",
        |_| Need::Newest,
        |api, params| {
            list::<_, Transfer>(api, params, ["address", "transfers"], WalletIndex::transfers)
        },
    );
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Transaction {
    hash: TxHash,
    nonce: U64,
    status: Stage,
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<TxResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
    block_number: U64,
    fee: U256,
}

impl From<Sent> for Transaction {
    fn from(Sent { hash, number, nonce, ending }: Sent) -> Self {
        let (status, result, reason, fee) = match ending {
            Ending::Included { success, fee } => {
                (Stage::Finalized, Some(TxResult::new(success)), None, fee)
            }
            Ending::Refused(reason) => (Stage::Refused, None, Some(reason), U256::ZERO),
        };
        let (nonce, block_number) = (U64::from(nonce), U64::from(number));
        Self { hash, nonce, status, result, reason, block_number, fee }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Transfer {
    transaction_hash: TxHash,
    block_number: U64,
    from: Address,
    to: Address,
    amount: U256,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<Address>,
}

impl From<Paid> for Transfer {
    fn from(Paid { hash, number, from, to, amount, token }: Paid) -> Self {
        Self { transaction_hash: hash, block_number: U64::from(number), from, to, amount, token }
    }
}

async fn list<Row: 'static, Entry: From<Row> + Serialize>(
    api: Arc<Api>,
    params: Params,
    [wallet_field, list_field]: [&'static str; 2],
    read: fn(&WalletIndex, &Listing) -> Result<Page<Row>, PastError>,
) -> Result<Json> {
    let listing = parse(Args::new(&params).required("query")?, wallet_field)?;
    let head = api.blocks.head_number();
    if !api.blocks.past.now().keeps_wallets {
        let problem = "this node is not set to keep wallet_index; ask a node that is";
        return Err(Error::Unavailable(problem.into()));
    }
    api.blocks.past.await_wallets(head).await;
    api.work(move |blocks: &Blocks| {
        let Recorded { wallets, .. } = blocks.past.now();
        let behind = |next| {
            Error::Unavailable(format!(
                "cannot tell: this node's index of wallets has yet to get block {next} of {head}"
            ))
        };
        let wallets = wallets.ok_or_else(|| behind(1))?;
        let next = wallets.first_lacking()?;
        if next <= head {
            return Err(behind(next));
        }
        let Page { entries, cursor, last_block } = read(&wallets, &listing)?;
        let (view, (number, hash)) = (blocks.view(), last_block.unzip());
        if number.and_then(|it| view.finalized(it)).map(|live| live.id().hash) != hash {
            return Err(behind(head));
        }
        let entries = Vec::from_iter(entries.into_iter().map(Entry::from));
        let (cursor, through) = (cursor.map(|it| it.to_string()), U64::from(number.unwrap_or(0)));
        Ok(json!({ list_field: entries, "cursor": cursor, "throughBlock": through }))
    })
    .await
}

fn parse(mut query: Map<String, Value>, wallet_field: &'static str) -> Result<Listing> {
    fn take<T: serde::de::DeserializeOwned>(
        query: &mut Map<String, Value>,
        field: &'static str,
    ) -> Result<Option<T>> {
        let value = query.remove(field).unwrap_or_default();
        serde_json::from_value(value).map_err(|error| Error::param(field, error))
    }
    let wallet = take(&mut query, wallet_field)?;
    let wallet = wallet.ok_or_else(|| Error::param(wallet_field, "it is required"))?;
    let cursor = take::<String>(&mut query, "cursor")?.map(|it| it.parse()).transpose()?;
    let limit = take::<U64>(&mut query, "limit")?.map_or(LISTED_ENTRIES, |it| it.saturating_to());
    if !(1..=MOST_LISTED_ENTRIES).contains(&limit) {
        return Err(Error::param("limit", format!("it must be from 1 to {MOST_LISTED_ENTRIES}")));
    }
    let is_newest_first = take(&mut query, "newestFirst")?.unwrap_or(false);
    match query.keys().next() {
        Some(unknown) => Err(Error::param("query", format!("unknown field `{unknown}`"))),
        None => Ok(Listing { wallet, cursor, limit, is_newest_first }),
    }
}
