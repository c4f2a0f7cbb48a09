//! The one table of methods and subscriptions, and what a call of each is about.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Bytes};
use alloy_rpc_types_eth::{Filter, TransactionRequest};
use kestrel_admission::jsonrpc::Params;
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    error::{Error, Result},
    params::Args,
};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Map, Value};

use crate::redact::Redaction;

/// Who may call a method, or subscribe to a kind of message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    NoToken,
    AnyToken,
    /// Any token gets what does not depend on others' business.
    Redacted(Redaction),
    /// Its first parameter is an address, which the caller must see.
    Address,
    /// Its first parameter is an object that has some of these fields, each such an address.
    Fields(&'static [&'static str]),
    /// It runs a transaction that is not signed.
    Call,
    /// A send, which passes the judge and not the reads.
    Send,
    /// Its first parameter is a transaction's hash. One whose sender the caller does not see is unknown.
    Transaction(Redaction),
    /// The same, for the transaction that its result names.
    Withdrawal,
    /// It takes a filter in which one topic has only addresses that the caller sees.
    Logs,
    /// It names an installed filter, which is judged again at each call.
    Installed,
    /// It lists senders that the caller sees, or hashes.
    Statuses,
    /// For officers too.
    Officers,
    Auditors,
}

/// Any other method is for [auditors](Class::Auditors).
pub const METHODS: &[(&str, Class)] = &[
    ("eth_getTransactionReceipt", Class::Transaction(Redaction::Receipt)),
    ("eth_getTransactionByHash", Class::Transaction(Redaction::None)),
    ("kestrel_getTransactionStatus", Class::Transaction(Redaction::None)),
    ("kestrel_getWithdrawalStatus", Class::Withdrawal),
    ("eth_sendRawTransaction", Class::Send),
    ("eth_sendRawTransactionSync", Class::Send),
    ("eth_fillTransaction", Class::Call),
    ("eth_estimateGas", Class::Call),
    ("eth_call", Class::Call),
    ("eth_getBalance", Class::Address),
    ("eth_getTransactionCount", Class::Address),
    ("kestrel_getAccess", Class::Address),
    ("kestrel_getTransfers", Class::Fields(&["address", "bank"])),
    ("kestrel_getTransactionsBySender", Class::Fields(&["sender"])),
    ("eth_getHeaderByNumber", Class::Redacted(Redaction::Header)),
    ("eth_getHeaderByHash", Class::Redacted(Redaction::Header)),
    ("eth_getBlockByNumber", Class::Redacted(Redaction::Block("eth_getHeaderByNumber"))),
    ("eth_getBlockByHash", Class::Redacted(Redaction::Block("eth_getHeaderByHash"))),
    ("eth_feeHistory", Class::Redacted(Redaction::Fees)),
    ("eth_getLogs", Class::Logs),
    ("eth_newFilter", Class::Logs),
    ("eth_getFilterChanges", Class::Installed),
    ("eth_getFilterLogs", Class::Installed),
    ("eth_blockNumber", Class::AnyToken),
    ("eth_syncing", Class::AnyToken),
    ("eth_accounts", Class::AnyToken),
    ("eth_coinbase", Class::AnyToken),
    ("eth_getCode", Class::AnyToken),
    ("eth_gasPrice", Class::AnyToken),
    ("eth_maxPriorityFeePerGas", Class::AnyToken),
    ("eth_baseFee", Class::AnyToken),
    ("eth_blobBaseFee", Class::AnyToken),
    ("eth_newBlockFilter", Class::AnyToken),
    ("eth_uninstallFilter", Class::AnyToken),
    ("kestrel_getBlockStatus", Class::AnyToken),
    ("kestrel_getGeneration", Class::AnyToken),
    ("kestrel_getRecovery", Class::AnyToken),
    ("kestrel_checkHead", Class::AnyToken),
    ("kestrel_getRights", Class::Officers),
    ("eth_chainId", Class::NoToken),
    ("net_version", Class::NoToken),
    ("net_listening", Class::NoToken),
    ("web3_clientVersion", Class::NoToken),
];

/// By kind, under `eth_subscribe` and `kestrel_subscribe` alike. Any other is for auditors.
pub const SUBSCRIPTIONS: &[(&str, Class)] = &[
    ("newHeads", Class::Redacted(Redaction::Header)),
    ("logs", Class::Logs),
    ("transactionStatus", Class::Statuses),
    ("transfers", Class::Fields(&["address", "bank"])),
];

pub fn class_of(method: &str) -> Class {
    find(METHODS, method)
}

fn find(table: &[(&str, Class)], wanted: &str) -> Class {
    table.iter().find(|(name, _)| *name == wanted).map_or(Class::Auditors, |(_, class)| *class)
}

/// Whose business a call would show.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    Nothing,
    /// Nobody's, once it is redacted. It names a block, and so may be meant to read that one's transactions.
    NamedBlock,
    /// Each of these addresses'.
    Addresses(Vec<Address>),
    Call(Call),
    /// That of this transaction's sender, which the node must look up.
    Hash(TxHash),
    /// That of the sender of a transaction which it has looked up, if it found any.
    Sender(Option<Sent>),
    /// That of the addresses in any one of these lists of topics.
    Logs(Vec<Vec<B256>>),
    Statuses {
        senders: Vec<Address>,
        has_hashes: bool,
    },
    /// That of a filter, which the node must look up.
    Installed,
    Rights,
    Everything,
}

/// Who sent a transaction, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sent {
    pub sender: Address,
    /// The timestamp of its final block, or else the time at which it was accepted.
    pub time_s: u64,
}

/// What decides which code a transaction runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub from: Address,
    pub to: Option<Address>,
    pub data: Bytes,
    /// It has an authorization or an override.
    pub changes_code: bool,
}

impl Call {
    pub fn of_signed(from: Address, tx: &TxEnvelope) -> Self {
        Self { from, to: tx.to(), data: tx.input().clone(), changes_code: tx.is_eip7702() }
    }
}

impl Class {
    pub fn redaction(self) -> Redaction {
        match self {
            Self::Redacted(redaction) | Self::Transaction(redaction) => redaction,
            _ => Redaction::None,
        }
    }
}

impl Query {
    /// A call with no sender becomes one from `viewer`, so this may rewrite `params`.
    pub fn of_call(class: Class, params: &mut Params, viewer: Address) -> Result<Self> {
        match class {
            Class::Call => call(params, viewer).map(Self::Call),
            Class::Transaction(_) => Args::only_hex(params, "transactionHash").map(Self::Hash),
            _ => Self::read(class, &mut Args::new(params)),
        }
    }

    pub fn of_subscription(params: &Params) -> Result<(Class, Self)> {
        let mut args = Args::new(params);
        let class = find(SUBSCRIPTIONS, &args.required::<String>("kind")?);
        Ok((class, Self::read(class, &mut args)?))
    }

    /// A log's first topic names its event.
    pub fn of_logs(filter: &Filter) -> Self {
        Self::Logs(filter.topics[1..].iter().map(|it| it.iter().copied().collect()).collect())
    }

    fn read(class: Class, args: &mut Args) -> Result<Self> {
        #[derive(Default, Deserialize)]
        struct Lists {
            hashes: Option<Vec<IgnoredAny>>,
            senders: Option<Vec<Address>>,
        }
        Ok(match class {
            Class::Redacted(Redaction::Block(_)) => match args.optional::<Value>("block")? {
                Some(Value::String(name)) if !name.starts_with("0x") => Self::Nothing,
                _ => Self::NamedBlock,
            },
            Class::NoToken | Class::AnyToken | Class::Redacted(_) | Class::Withdrawal => {
                Self::Nothing
            }
            Class::Address => Self::Addresses(vec![args.required("address")?]),
            Class::Fields(names) => addresses_in(&args.required("query")?, names)?,
            Class::Logs => Self::of_logs(&args.optional("filter")?.unwrap_or_default()),
            Class::Statuses => {
                let Lists { hashes, senders } = args.optional("filter")?.unwrap_or_default();
                let has_hashes = hashes.is_some_and(|it| !it.is_empty());
                Self::Statuses { senders: senders.unwrap_or_default(), has_hashes }
            }
            Class::Installed => Self::Installed,
            Class::Officers => Self::Rights,
            Class::Call | Class::Send | Class::Transaction(_) | Class::Auditors => Self::Everything,
        })
    }
}

fn addresses_in(query: &Map<String, Value>, names: &[&'static str]) -> Result<Query> {
    let named = names.iter().filter_map(|name| {
        let value = query.get(*name).filter(|it| !it.is_null())?;
        Some(Address::deserialize(value).map_err(|error| Error::param(name, error)))
    });
    let addresses = named.collect::<Result<Vec<_>>>()?;
    match addresses.is_empty() {
        true => Err(Error::param(names[0], "it is required")),
        false => Ok(Query::Addresses(addresses)),
    }
}

/// It reads the transaction as the methods do, so that no spelling means one thing here and another there.
fn call(params: &mut Params, viewer: Address) -> Result<Call> {
    let mut args = Args::new(params);
    let mut fields: Map<String, Value> = args.required("transaction")?;
    let block: Option<Value> = args.optional("block")?;
    let is_empty = |value: &Value| {
        value.is_null()
            || value.as_array().is_some_and(Vec::is_empty)
            || value.as_object().is_some_and(Map::is_empty)
    };
    let (state, env) = (args.optional("stateOverrides")?, args.optional("blockOverrides")?);
    let changes_code =
        [fields.remove("authorizationList"), state, env].iter().flatten().any(|it| !is_empty(it));
    if fields.get("from").is_none_or(Value::is_null) {
        fields.insert("from".into(), viewer.to_string().into());
        let text = serde_json::to_string(&(&fields, block)).expect("it was JSON");
        *params = jsonrpsee::types::Params::new(Some(&text)).into_owned();
    }
    let TransactionRequest { from, to, input, .. } =
        Deserialize::deserialize(fields).map_err(|error| Error::param("transaction", error))?;
    let data = input.try_into_unique_input().map_err(|error| Error::param("input", error))?;
    Ok(Call {
        from: from.unwrap_or_default(),
        to: to.and_then(|kind| kind.into_to()),
        data: data.unwrap_or_default(),
        changes_code,
    })
}
