//! A wallet's transactions and transfers, by pages, from [the index](kestrel_past::WalletIndex).

use alloy_primitives::{Address, B256, U64, U256};
use kestrel_access::{BankState, Rights, Sight};
use kestrel_past::{Ending, Listing, Page, Paid, PastError, Purpose, Sent, WalletIndex};
use kestrel_protocol::{Reason, TxHash, gateway};
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{LISTED_ENTRIES, MOST_LISTED_ENTRIES},
    status::{Stage, TxResult},
};
use kestrel_view::read::{blocks::Blocks, view::View};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};

use super::{Api, Args, Methods, Need, Params};

pub fn register(methods: &mut Methods) {
    methods.add(
        "kestrel_getTransactionsBySender",
        |_| Need::Newest,
        async |api, params: Params| {
            let mut query = Query(Args::new(&params).required("query")?);
            let sender =
                query.take("sender")?.ok_or_else(|| Error::param("sender", "it is required"))?;
            let (listing, head) = (query.finish(sender, None)?, api.blocks.head_number());
            await_index(&api, head).await?;
            api.work(move |blocks: &Blocks| {
                let page = read(blocks, (&listing, head), |index, view| {
                    index.sent(&listing, view.head_number())
                })?;
                Ok(render::<_, Transaction>("transactions", page))
            })
            .await
        },
    );
    methods.add(
        "kestrel_getTransfers",
        |_| Need::Newest,
        async |api, params: Params| {
            let (query, head) =
                (Transfers::parse(&mut Args::new(&params))?, api.blocks.head_number());
            await_index(&api, head).await?;
            let reader = api.clone();
            api.work(move |_: &Blocks| query.page(&reader, head).map(render_transfers)).await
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
    block_timestamp: U64,
    fee: U256,
}

impl From<Sent> for Transaction {
    fn from(Sent { hash, number, timestamp, nonce, ending }: Sent) -> Self {
        let (status, result, reason, fee) = match ending {
            Ending::Included { success, fee } => {
                (Stage::Finalized, Some(TxResult::new(success)), None, fee)
            }
            Ending::Refused(reason) => (Stage::Refused, None, Some(reason), U256::ZERO),
        };
        let [nonce, block_number, block_timestamp] = [nonce, number, timestamp].map(U64::from);
        Self { hash, nonce, status, result, reason, block_number, block_timestamp, fee }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Transfer {
    transaction_hash: TxHash,
    block_number: U64,
    block_timestamp: U64,
    from: Address,
    to: Address,
    amount: U256,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<Address>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    withdrawal_id: Option<B256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    deposit_id: Option<B256>,
}

impl From<Paid> for Transfer {
    fn from(Paid { hash, number, timestamp, from, to, amount, token, purpose }: Paid) -> Self {
        let Purpose { leg, reference } = purpose;
        Self {
            transaction_hash: hash,
            block_number: U64::from(number),
            block_timestamp: U64::from(timestamp),
            from,
            to,
            amount,
            token,
            reference,
            withdrawal_id: leg.filter(|_| to == gateway::ADDRESS),
            deposit_id: leg.filter(|_| to != gateway::ADDRESS),
        }
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Direction {
    In,
    Out,
}

/// A query of `kestrel_getTransfers`, or of the subscription.
#[derive(Clone)]
pub(super) struct Transfers {
    pub listing: Listing,
    is_of_bank: bool,
    direction: Option<Direction>,
}

impl Transfers {
    pub fn parse(args: &mut Args) -> Result<Self> {
        let mut query = Query(args.required("query")?);
        let (wallet, is_of_bank) = match (query.take("address")?, query.take("bank")?) {
            (Some(address), None) => (address, false),
            (None, Some(bank)) => (bank, true),
            _ => return Err(Error::param("address", "give either it or a bank")),
        };
        let direction = query.take("direction")?;
        let from_block = query.take::<U64>("fromBlock")?.map(|it| it.to());
        Ok(Self { listing: query.finish(wallet, from_block)?, is_of_bank, direction })
    }

    /// It takes into account at least the blocks up to `needed`.
    pub fn page(&self, api: &Api, needed: u64) -> Result<Page<Paid>> {
        let Self { ref listing, is_of_bank, direction } = *self;
        let shows = move |paid: &Paid, [is_from_own, is_to_own]: [bool; 2]| match direction {
            None => is_from_own || is_to_own,
            Some(Direction::In) => paid.from != paid.to && is_to_own,
            Some(Direction::Out) => paid.from != paid.to && is_from_own,
        };
        if !is_of_bank {
            let shows = |it: &Paid| shows(it, [it.from, it.to].map(|it| it == listing.wallet));
            return read(&api.blocks, (listing, needed), |index, view| {
                index.transfers(listing, view.head_number(), shows)
            });
        }
        if !api.is_private {
            return Err(Error::param("bank", "only on a private chain do banks register wallets"));
        }
        let mut allowed = Ok(());
        let page = read(&api.blocks, (listing, needed), |index, view| {
            // A wallet that the bank has released takes its past with it.
            let state = &*view.head().block;
            let rights = Rights { state, recovery: api.sync.data.ledger_forced_s() };
            allowed = check_bank(rights, listing.wallet, api.request.viewer);
            let is_own = |it| rights.bank_of(it).is_some_and(|(bank, _)| bank == listing.wallet);
            let shows = |paid: &Paid, [was_from, was_to]: [bool; 2]| {
                shows(paid, [was_from && is_own(paid.from), was_to && is_own(paid.to)])
            };
            allowed.as_ref().or(Err(PastError::Lacking))?;
            index.transfers_of_bank(listing, view.head_number(), shows)
        });
        allowed.and(page)
    }
}

/// The table of methods has only checked that the caller sees the address, as a wallet's bank does too.
fn check_bank(rights: Rights, bank: Address, viewer: Option<Address>) -> Result<()> {
    let may_ask = viewer == Some(bank) || Sight::new(rights, viewer).is_auditor();
    let is_allowed = may_ask && rights.bank_state(bank) == Some(BankState::Active);
    let why =
        "only a bank whose right is in force has a feed, and only it or an auditor may read that";
    is_allowed.then_some(()).ok_or(Error::Forbidden(why))
}

/// Waits a little for the index to have block `needed`.
pub(super) async fn await_index(api: &Api, needed: u64) -> Result<()> {
    if !api.blocks.past.now().keeps_wallets {
        let problem = "this node is not set to keep wallet_index; ask a node that is";
        return Err(Error::Unavailable(problem.into()));
    }
    api.blocks.past.await_wallets(needed).await;
    Ok(())
}

fn read<T>(
    blocks: &Blocks,
    (listing, needed): (&Listing, u64),
    read: impl FnOnce(&WalletIndex, &View) -> Result<Page<T>, PastError>,
) -> Result<Page<T>> {
    let behind = |next| {
        Error::Unavailable(format!(
            "cannot tell: this node's index of wallets has yet to get block {next} of {needed}"
        ))
    };
    let recorded = blocks.past.now();
    let index = recorded.wallets.ok_or_else(|| behind(1))?;
    let (next, view) = (index.first_lacking()?, blocks.view());
    if next <= needed {
        return Err(behind(next));
    }
    let page = read(&index, &view)?;
    if recorded.is_stopgap && listing.from_block.is_none() && listing.cursor.is_none() {
        return Err(Error::Unavailable(format!(
            "cannot tell: this node has the blocks from {} on, and only the archive had earlier ones",
            page.oldest_block
        )));
    }
    let (number, hash) = page.last_block;
    let is_own = number == 0 || view.finalized(number).is_some_and(|live| live.id().hash == hash);
    is_own.then_some(page).ok_or_else(|| behind(needed))
}

fn render<Row, Entry: From<Row> + Serialize>(field: &str, page: Page<Row>) -> Value {
    json!({
        field: Vec::from_iter(page.entries.into_iter().map(Entry::from)),
        "cursor": page.cursor.map(|it| it.to_string()),
        "oldestBlock": U64::from(page.oldest_block),
        "throughBlock": U64::from(page.last_block.0),
    })
}

pub(super) fn render_transfers(mut page: Page<Paid>) -> Value {
    let end = page.end_cursor.take().map(|it| it.to_string());
    let mut rendered = render::<_, Transfer>("transfers", page);
    rendered["endCursor"] = end.into();
    rendered
}

struct Query(Map<String, Value>);

impl Query {
    fn take<T: DeserializeOwned>(&mut self, field: &'static str) -> Result<Option<T>> {
        let value = self.0.remove(field).unwrap_or_default();
        serde_json::from_value(value).map_err(|error| Error::param(field, error))
    }

    /// Takes the fields that every listing has, and allows no other.
    fn finish(mut self, wallet: Address, from_block: Option<u64>) -> Result<Listing> {
        let cursor = self.take::<String>("cursor")?.map(|it| it.parse()).transpose()?;
        let limit = self.take::<U64>("limit")?.map_or(LISTED_ENTRIES, |it| it.saturating_to());
        if !(1..=MOST_LISTED_ENTRIES).contains(&limit) {
            return Err(Error::param(
                "limit",
                format!("it must be from 1 to {MOST_LISTED_ENTRIES}"),
            ));
        }
        let is_newest_first = self.take("newestFirst")?.unwrap_or(false);
        match self.0.keys().next() {
            Some(unknown) => Err(Error::param("query", format!("unknown field `{unknown}`"))),
            None => Ok(Listing { wallet, cursor, from_block, limit, is_newest_first }),
        }
    }
}
