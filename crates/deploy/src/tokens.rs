//! The tokens that a chain opens with.
//!
//! Whoever has a bank's token has its cash. So the banks and the approver make their own, and the
//! description has only the hashes. `init` makes them instead only for a trial.

use std::collections::BTreeMap;

use alloy_primitives::{B256, hex};
use anyhow::{Context, bail, ensure};
use kestrel_ledger::rules::{is_unusable_token, token_hash};
use serde::{Deserialize, Deserializer, Serialize, de};

use super::{ChainSpec, chain::random_key};

const APPROVER: &str = "approver";
const HOW: &str = "`kestrel make-token FILE` prints one";

/// A description's `[token_hashes]`: one for the approver and for each bank, or none at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TokenHashes(BTreeMap<String, B256>);

/// A token is 64 hex digits too, so only the prefix shows that a party has not sent its secret.
impl<'de> Deserialize<'de> for TokenHashes {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let parse = |(name, text): (String, String)| match text.parse() {
            Ok(hash) if text.starts_with("0x") => Ok((name, hash)),
            _ => Err(de::Error::custom(format!(
                "{name}: a hash is 0x and 64 hex digits, and {HOW}. If this is the token itself, \
                 its holder must make another"
            ))),
        };
        BTreeMap::deserialize(input)?.into_iter().map(parse).collect::<Result<_, _>>().map(Self)
    }
}

impl TokenHashes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails unless there are none, or the approver and each bank have their own.
    pub(super) fn check(&self, chain: &ChainSpec) -> anyhow::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let banks = chain.banks.opening(&chain.bank_cash)?;
        let mut holders = BTreeMap::new();
        for (name, hash) in &self.0 {
            let is_party = name == APPROVER || banks.contains_key(name);
            ensure!(is_party, "{name}: is neither a bank of [chain] nor `{APPROVER}`");
            let is_blank = *hash == token_hash("") || is_unusable_token(hash);
            ensure!(!is_blank, "{name}: is not the hash of any token; {HOW}");
            if let Some(twin) = holders.insert(hash, name) {
                bail!("{name}: {twin} has the same hash");
            }
        }
        let parties = [APPROVER].into_iter().chain(banks.keys().map(String::as_str));
        let mut missing = parties.filter(|name| !self.0.contains_key(*name));
        missing
            .next()
            .map_or(Ok(()), |name| bail!("{name} and {} more have no hash; {HOW}", missing.count()))
    }
}

/// Each party's bearer token at genesis.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpeningTokens {
    pub operator: String,
    pub builder: String,
    /// Empty if it is the approver's own, on a devnet, and on a chain from before release 0.4.0.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub approver: String,
    /// By the bank's name. Empty if the banks made their own.
    pub banks: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "TokenHashes::is_empty")]
    pub own: TokenHashes,
}

impl OpeningTokens {
    /// Makes the operator's and the builders', and with no `own` hashes all the others too.
    pub(super) fn generate(chain: &ChainSpec, own: &TokenHashes) -> anyhow::Result<Self> {
        let token = || hex::encode(random_key());
        let (approver, banks) = Default::default();
        let mut tokens =
            Self { operator: token(), builder: token(), approver, banks, own: own.clone() };
        if own.is_empty() {
            let names = chain.banks.opening(&chain.bank_cash)?.into_keys();
            tokens.banks.extend(names.map(|name| (name, token())));
            tokens.approver.extend((!chain.single_officer).then(token));
        }
        Ok(tokens)
    }

    /// Fails if a description lists other hashes than the chain opened with. It may leave them out.
    pub(super) fn check_unchanged(&self, listed: &TokenHashes) -> anyhow::Result<()> {
        let mut changed = listed.0.iter().filter(|(name, it)| self.own.0.get(*name) != Some(it));
        changed.next().is_none().then_some(()).context(
            "[token_hashes] are not those that this chain opened with, and cannot change. Leave \
             them as they were, and use `kestrel operator add-bank` or `rotate-token`",
        )
    }

    /// All that a ledger replica is told of them.
    pub fn hashes(&self) -> BTreeMap<String, B256> {
        let banks = self.banks.iter().map(|(name, token)| (name.as_str(), token));
        let others =
            [("operator", &self.operator), ("builder", &self.builder), (APPROVER, &self.approver)];
        let issued = banks.chain(others).filter(|(_, token)| !token.is_empty());
        let issued = issued.map(|(name, token)| (name.to_owned(), token_hash(token)));
        issued.chain(self.own.0.clone()).collect()
    }
}
