//! The methods that amend parameters, block wallets and rotate keys, and those that read the result.

use alloy_primitives::Address;
use kestrel_protocol::parameter::{NewValues, Parameter};
use serde_json::{Map, Value, json};
use strum::VariantArray;

use super::{
    error::Error,
    fields::Fields,
    limits::WALLETS_PER_PAGE,
    server::{Answer, Api},
    views::{Quantity, render},
};
use crate::rules::{
    Action, Blocking, Edition, Ledger, NewHoldTime, NewParams, Party, Rotation, ServiceKey,
    WalletRow, Write, read_blocked,
};

pub fn amendment(fields: &mut Fields) -> Result<Action, Error> {
    let mut values = NewValues::new();
    for &parameter in Parameter::VARIANTS {
        values.extend(fields.optional(parameter.into(), Fields::number)?.map(|it| (parameter, it)));
    }
    let usual_ms = fields.optional("holdMs", Fields::number)?;
    let cap_ms = fields.optional("holdCapMs", Fields::number)?;
    let settle_within_ms = fields.optional("settleWithinMs", Fields::number)?;
    if values.is_empty() && settle_within_ms.is_none() {
        std::mem::take(fields).finish()?;
        let problem = "name a parameter to change; for the hold time alone, call setHoldTime";
        return Err(Error::invalid("params", problem));
    }
    let hold_time = NewHoldTime { usual_ms, cap_ms };
    Ok(Action::Amend(NewParams { values, hold_time, settle_within_ms }.into()))
}

pub fn blocking(fields: &mut Fields, is_blocked: bool) -> Result<Action, Error> {
    Ok(Action::SetBlocked(Blocking { wallet: fields.address("wallet")?, is_blocked }.into()))
}

impl Api {
    pub async fn rotation(&self, id: &str, fields: &mut Fields<'_>) -> Result<Action, Error> {
        let rotation = match fields.name("key")?.as_str() {
            "fees" => Rotation::Fees { address: fields.address("address")? },
            "prover" => self.prover_rotation(id.to_owned()).await?,
            "ledger" => {
                self.replica.barrier().await?;
                self.replica.read(|ledger, _| self.keys.new_ledger_key(ledger))
            }
            _ => return Err(Error::invalid("key", "must be ledger, prover or fees")),
        };
        Ok(Action::RotateKey(Box::new(rotation.into())))
    }

    /// A repeat is given the first copy's key, so it needs no prover.
    async fn prover_rotation(&self, id: String) -> Result<Rotation, Error> {
        self.replica.barrier().await?;
        let first = self.history(move |tables, _| Write::on_record(Party::Operator, &id, tables));
        if let Some((Action::RotateKey(first), _)) = first.await?
            && let Rotation::Prover { key, salt } = **first
        {
            return Ok(Rotation::Prover { key, salt });
        }
        self.keys.new_prover_key(&self.net).await.ok_or(Error::ProversMissing)
    }

    pub async fn list_blocked(&self, mut fields: Fields<'_>) -> Answer {
        let from = fields.optional("cursor", Fields::address)?.unwrap_or(Address::ZERO);
        let limit = fields.limit(WALLETS_PER_PAGE, WALLETS_PER_PAGE)?;
        fields.finish()?;
        let answer = self.history(move |tables, _| {
            let mut rows = read_blocked(from, tables);
            let page = Vec::from_iter(rows.by_ref().take(limit).map(wallet));
            render(&json!({ "wallets": page, "cursor": rows.next().map(|it| it.change.wallet) }))
        });
        answer.await
    }
}

/// The head's parameters, and under `pending` those that differ once every amendment has committed.
pub fn params(ledger: &Ledger) -> Value {
    let (mut head, mut newest) =
        (edition(ledger.schedule().head()), edition(ledger.schedule().newest()));
    newest.retain(|name, value| head[name] != *value);
    let within_ms = ledger.deadlines().and_then(|it| it.limit.within_ms);
    head.extend(quantities(within_ms.map(|ms| ("settleWithinMs", ms)).into_iter()));
    head.insert("pending".into(), json!(Some(newest).filter(|it| !it.is_empty())));
    head.into()
}

fn edition(Edition { first_block, params, .. }: &Edition) -> Map<String, Value> {
    let numbers = Parameter::VARIANTS.iter().map(|it| (it.into(), it.get(params)));
    let mut view = quantities(numbers.chain([("blockNumber", *first_block)]));
    view.insert("ledgerKey".into(), json!(params.ledger_key));
    view.insert("proverKey".into(), json!(params.prover_key));
    view.insert("feeAccount".into(), json!(params.operator));
    view
}

fn quantities(all: impl Iterator<Item = (&'static str, u64)>) -> Map<String, Value> {
    all.map(|(name, value)| (name.into(), json!(Quantity::from(value)))).collect()
}

/// The fields of the call that gave `new`.
pub fn amendment_call(NewParams { values, hold_time, settle_within_ms }: &NewParams) -> Value {
    let times = [
        ("holdMs", hold_time.usual_ms),
        ("holdCapMs", hold_time.cap_ms),
        ("settleWithinMs", *settle_within_ms),
    ];
    let times = times.into_iter().filter_map(|(name, ms)| Some((name, ms?)));
    quantities(values.iter().map(|(name, value)| (name.into(), *value)).chain(times)).into()
}

pub fn wallet(WalletRow { change, first_block }: WalletRow) -> Value {
    let block = Quantity::from(first_block);
    json!({ "wallet": change.wallet, "blocked": change.is_blocked, "blockNumber": block })
}

pub fn key(key: ServiceKey) -> Value {
    let name = <&str>::from(key);
    match key {
        ServiceKey::Ledger(it) | ServiceKey::Prover(it) => json!({ "key": name, "publicKey": it }),
        ServiceKey::Fees(address) => json!({ "key": name, "address": address }),
    }
}
