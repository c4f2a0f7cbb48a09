//! From a few choices to a chain's keys and genesis.

use std::{collections::BTreeMap, time::SystemTime};

use alloy_primitives::{Address, B256, U256, utils::parse_ether};
use anyhow::{Context, bail, ensure};
use kestrel_chain::blocked;
use kestrel_net::tls::Authority;
use kestrel_node::config::LaterSecrets;
use kestrel_protocol::{
    Genesis, Params, PublicKey, SecretKey,
    deadline::UnworkableLimit,
    genesis::{BulkWallets, COIN, GenesisAccount, LegPolicy},
    money::{Currency, Decimals},
    terms::Timing,
};
use serde::{Deserialize, Deserializer, Serialize, de};

use super::{
    AccessSpec, Banks, LimitSpec, Millis, MillisRange, Placement,
    banks::USUAL_CASH,
    contract::ContractSpec,
    participants::OwnKeys,
    tokens::{OpeningTokens, TokenHashes},
};
use kestrel_client::wallet;

const DEV_ACCOUNT_COINS: u128 = 10_000;
const DEV_WALLET_COINS: u128 = 1_000_000;
const MAX_WALLETS: u64 = 250_000_000;
const SHORTEST_BLOCK: Millis = Millis(10);
const LONGEST_FINALITY: Millis = Millis(1_800_000);

/// The choices that go into genesis: the `[chain]` of a description.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChainSpec {
    pub id: u64,
    /// Whether each wallet and bank sees only its own business. It cannot change, and rules out most
    /// dapps, so it is off unless customers need it: `journal/a-private-chain.md`. Beyond loopback a new
    /// chain must say.
    #[serde(skip_serializing_if = "is_not_true")]
    pub private: Option<bool>,
    #[serde(skip_serializing_if = "AccessSpec::is_empty")]
    pub access: AccessSpec,
    pub block_time: Millis,
    pub proof_latency: MillisRange,
    pub hold_time: Millis,
    /// See [`Genesis::settle_within_ms`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settle_within: Option<Millis>,
    /// In wei.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_gas_price: Option<u64>,
    #[serde(skip_serializing_if = "LimitSpec::is_empty")]
    pub limits: LimitSpec,
    /// Only an old devnet's saved settings have another than the default.
    pub leg_policy: LegPolicy,
    /// See [`Genesis::single_officer`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub single_officer: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub currency: Option<Currency>,
    /// See [`Genesis::decimals`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decimals: Option<Decimals>,
    pub banks: Banks,
    /// Each numbered bank's opening cash on Harrowgate, in coins.
    pub bank_cash: String,
    /// Opening balances on Kestrel, in coins.
    #[serde(deserialize_with = "distinct_accounts")]
    pub accounts: BTreeMap<Address, String>,
    /// Contracts that block 0 has besides the built-in ones. Release 0.3.0 would not read the key.
    #[serde(deserialize_with = "distinct_accounts", skip_serializing_if = "BTreeMap::is_empty")]
    pub contracts: BTreeMap<Address, ContractSpec>,
    /// Whether to fund the ten accounts of Anvil and Hardhat.
    pub dev_accounts: bool,
    pub dev_wallets: u64,
}

impl Default for ChainSpec {
    fn default() -> Self {
        Self {
            id: 7447,
            private: None,
            access: AccessSpec::default(),
            block_time: Millis(2_000),
            proof_latency: MillisRange(Millis(15_000), Millis(15_000)),
            hold_time: Millis(60_000),
            settle_within: None,
            min_gas_price: None,
            limits: LimitSpec::default(),
            leg_policy: LegPolicy::Hold,
            single_officer: false,
            currency: None,
            decimals: None,
            banks: Banks::Numbered(40),
            bank_cash: USUAL_CASH.into(),
            accounts: BTreeMap::new(),
            contracts: BTreeMap::new(),
            dev_accounts: false,
            dev_wallets: 0,
        }
    }
}

/// The contents of `secrets.json`, from which any node's keys can be made. No node gets this file.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ChainSecrets {
    pub version: u32,
    /// What genesis was made from.
    pub chain: ChainSpec,
    /// The one that issues certificates.
    pub authority: Authority,
    /// One that is trusted already, and is about to take over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_authority: Option<Authority>,
    /// The certificate of one that has been replaced, and is still trusted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_authority: Option<String>,
    /// The Ethereum key of the account that receives fees.
    pub operator_key: B256,
    pub ledger_key: SecretKey,
    #[serde(default, skip_serializing_if = "LaterSecrets::is_empty")]
    pub later_secrets: LaterSecrets,
    pub prover_key: SecretKey,
    /// The signing keys that `init` made.
    pub participants: BTreeMap<String, SecretKey>,
    /// The latest that each participant has given of those that it made itself.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub own_keys: BTreeMap<String, OwnKeys>,
    pub tokens: OpeningTokens,
}

impl ChainSpec {
    pub fn check(&self) -> anyhow::Result<()> {
        ensure!((1..1 << 52).contains(&self.id), "id: must be from 1 to 2^52, as wallets require");
        ensure!(self.block_time >= SHORTEST_BLOCK, "block_time: must be at least {SHORTEST_BLOCK}");
        let floor = Millis(self.block_time.0 + self.proof_latency.1.0);
        ensure!(
            floor <= LONGEST_FINALITY,
            "block_time plus proof_latency: must be at most {LONGEST_FINALITY}, and not {floor}"
        );
        ensure!(
            self.hold_time.0 >= 2 * floor.0,
            "hold_time: {} is less than twice block_time plus proof_latency ({floor}), so holds \
             would lapse under their proofs",
            self.hold_time
        );
        if let Some(Millis(within_ms)) = self.settle_within {
            let proof_ms = (self.proof_latency.0.0, self.proof_latency.1.0);
            let timing = Timing { block_interval_ms: self.block_time.0, proof_ms };
            UnworkableLimit::check(within_ms, timing).context("settle_within")?;
        }
        let any_key = SecretKey::from(B256::ZERO).public();
        self.with_limits(&Params::new(Address::ZERO, any_key, any_key))?;
        ensure!(self.dev_wallets <= MAX_WALLETS, "dev_wallets: must be at most {MAX_WALLETS}");
        for (name, cash) in self.banks.opening(&self.bank_cash)? {
            self.check_places(cash).with_context(|| format!("the opening cash of {name}"))?;
        }
        for (address, amount) in &self.accounts {
            let checked = coins(amount).and_then(|amount| self.check_places(amount));
            checked.with_context(|| format!("accounts.{address}"))?;
        }
        for (address, contract) in &self.contracts {
            ensure!(*address != blocked::ADDRESS, "contracts.{address}: it lists blocked wallets");
            ensure!(
                *address != Genesis::ACCESS,
                "contracts.{address}: it is for a private chain's rights"
            );
            contract.account(*address).with_context(|| format!("contracts.{address}"))?;
        }
        ensure!(self.is_private() || self.access.is_empty(), "access: it needs private = true");
        self.contract_of_rights().map(drop)
    }

    pub fn is_private(&self) -> bool {
        self.private == Some(true)
    }

    fn contract_of_rights(&self) -> anyhow::Result<Option<GenesisAccount>> {
        let account = || self.access.account(self.single_officer, self.dev_wallets > 0);
        self.is_private().then(account).transpose().context("access")
    }

    /// The officers of a private chain that genesis gives no coin.
    pub fn unfunded_officers(&self) -> impl Iterator<Item = &Address> {
        let has_coin =
            |it| self.accounts.get(it).is_some_and(|it| coins(it).is_ok_and(|it| !it.is_zero()));
        self.access.officers.iter().filter(move |it| !self.dev_accounts && !has_coin(*it))
    }

    /// Gives `params` the price and the limits that this names.
    pub(super) fn with_limits(&self, params: &Params) -> anyhow::Result<Params> {
        params.amended(&self.limits.values(self.min_gas_price)).or_else(|wrong| {
            let key = serde_json::to_value(wrong.parameter)?;
            bail!("{}: {wrong}", key.as_str().unwrap_or_default())
        })
    }

    fn check_places(&self, amount: U256) -> anyhow::Result<()> {
        match self.decimals.filter(|decimals| !decimals.allow(amount.to())) {
            Some(decimals) => bail!("it has more decimal places than decimals = {decimals} allows"),
            None => Ok(()),
        }
    }

    /// Genesis cannot be corrected, so this takes no such amount unless the chain needs them.
    fn check_grouping(&self, text: &str) -> anyhow::Result<()> {
        let (whole, fraction) = text.split_once('.').unwrap_or_default();
        ensure!(
            !could_group_thousands(text) || self.decimals == Decimals::try_from(3).ok(),
            "{text:?} could have a thousands separator or a decimal point: write \
             \"{whole}{fraction}\" for the first, or \"{text}0\" for the second"
        );
        Ok(())
    }

    /// What `kestrel init` also asks of a chain that it has yet to make.
    pub fn check_new(&self) -> anyhow::Result<()> {
        ensure!(
            self.leg_policy == LegPolicy::Hold,
            "leg_policy: a chain must use \"hold\", since the other policies could stall it"
        );
        ensure!(!self.single_officer, "single_officer: only a devnet can do without an approver");
        if let Some(Err(problem)) = self.currency.map(Currency::listed) {
            bail!("currency: {problem}");
        }
        self.check_grouping(&self.bank_cash).context("bank_cash")?;
        if let Banks::Named(banks) = &self.banks {
            for (name, cash) in banks {
                self.check_grouping(cash).with_context(|| format!("banks.{name:?}"))?;
            }
        }
        for (address, amount) in &self.accounts {
            self.check_grouping(amount).with_context(|| format!("accounts.{address}"))?;
        }
        let mut spellings = BTreeMap::new();
        for name in self.banks.opening(&self.bank_cash)?.keys() {
            let checked = kestrel_ledger::rules::Registry::default().check_new_spelling(name);
            checked.with_context(|| format!("banks.{name:?}"))?;
            if let Some(twin) =
                spellings.insert(kestrel_ledger::rules::fold_name(name), name.clone())
            {
                bail!("banks: {twin:?} and {name:?} differ only in letter case or spaces");
            }
        }
        for key in wallet::DEV_KEYS.into_iter().filter(|_| self.dev_accounts) {
            let address = wallet::address_of(key)?;
            ensure!(
                !self.accounts.contains_key(&address),
                "accounts: {address} is listed twice, since dev_accounts funds it too"
            );
        }
        Ok(())
    }

    pub fn funds_anybody(&self) -> bool {
        let can_pay = |(address, amount): (_, &String)| {
            !self.contracts.contains_key(address) && coins(amount).is_ok_and(|it| !it.is_zero())
        };
        self.dev_accounts || self.dev_wallets > 0 || self.accounts.iter().any(can_pay)
    }

    pub fn funds_known_keys(&self) -> anyhow::Result<bool> {
        let known = wallet::DEV_KEYS.into_iter().map(wallet::address_of);
        let known = known.collect::<anyhow::Result<Vec<_>>>()?;
        let is_listed =
            self.accounts.keys().chain(self.access.holders()).any(|it| known.contains(it));
        Ok(self.dev_accounts || self.dev_wallets > 0 || is_listed)
    }

    /// Fails, naming the key, unless `self` asks for the chain that `existing` made.
    pub fn check_unchanged(&self, existing: &Self) -> anyhow::Result<()> {
        ensure!(
            self.contracts == existing.contracts,
            "contracts differ from those in this chain's genesis, and cannot change"
        );
        ensure!(
            self.is_private() == existing.is_private(),
            "private is {} in this chain's genesis, and cannot change",
            existing.is_private()
        );
        ensure!(
            self.single_officer == existing.single_officer,
            "single_officer is {} in this chain's genesis, and cannot change",
            existing.single_officer
        );
        let advice = |key: &str| match key {
            "proof_latency" | "hold_time" | "settle_within" | "min_gas_price" | "limits" => {
                " there. Leave it as it was, and use `kestrel operator amend`"
            }
            "access" => " there. Leave it as it was, and use `kestrel access`",
            _ => "",
        };
        let (asked, existing) = (toml::Table::try_from(self)?, toml::Table::try_from(existing)?);
        match existing.iter().find(|(key, value)| asked.get(*key) != Some(value)) {
            Some((key, value)) => {
                bail!("{key} is {value} in this chain's genesis, and cannot change{}", advice(key))
            }
            None => match asked.keys().find(|key| !existing.contains_key(*key)) {
                Some(key) => bail!(
                    "{key} is not in this chain's genesis, and cannot be added{}",
                    advice(key)
                ),
                None => Ok(()),
            },
        }
    }
}

fn is_not_true(choice: &Option<bool>) -> bool {
    *choice != Some(true)
}

/// One address has many spellings, and a map of addresses would keep only one of their values.
fn distinct_accounts<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<BTreeMap<Address, T>, D::Error> {
    let mut accounts = BTreeMap::new();
    for (text, value) in BTreeMap::<String, T>::deserialize(input)? {
        let address: Address =
            text.parse().map_err(|_| de::Error::custom(format!("{text} is not an address")))?;
        if accounts.insert(address, value).is_some() {
            let problem = format!("the account {address} is listed twice, in different spellings");
            return Err(de::Error::custom(problem));
        }
    }
    Ok(accounts)
}

/// At most 10^15 coins, so that the cash of every bank together fits an amount.
pub(super) fn coins(text: &str) -> anyhow::Result<U256> {
    let exact = text.split_once('.').is_none_or(|(_, decimals)| decimals.len() <= 18);
    let digits = !["", "."].contains(&text) && text.chars().all(|c| c.is_ascii_digit() || c == '.');
    parse_ether(text)
        .ok()
        .filter(|amount| exact && digits && *amount <= U256::from(COIN * 10u128.pow(15)))
        .with_context(|| {
            format!("{text:?} is not a number of coins up to 10^15, such as \"2500.75\"")
        })
}

pub fn random_key() -> B256 {
    rand::random::<[u8; 32]>().into()
}

impl ChainSecrets {
    pub const VERSION: u32 = 1;

    pub fn generate(
        chain: ChainSpec,
        hashes: &TokenHashes,
        nodes: &[Placement],
    ) -> anyhow::Result<Self> {
        let tokens = OpeningTokens::generate(&chain, hashes)?;
        let mut secrets = Self {
            version: Self::VERSION,
            chain,
            authority: Authority::generate()?,
            next_authority: None,
            former_authority: None,
            operator_key: random_key(),
            ledger_key: random_key().into(),
            later_secrets: LaterSecrets::default(),
            prover_key: random_key().into(),
            participants: BTreeMap::new(),
            own_keys: BTreeMap::new(),
            tokens,
        };
        secrets.admit_participants(nodes);
        Ok(secrets)
    }

    /// Notes the keys that these nodes' participants have made, and makes one for any that has none.
    pub(super) fn admit_participants(&mut self, nodes: &[Placement]) {
        for node in nodes {
            let Some(name) = node.participant.clone() else { continue };
            self.own_keys.extend(node.own_keys.clone().map(|own| (name.clone(), own)));
            if !self.own_keys.contains_key(&name) {
                self.participants.entry(name).or_insert_with(|| random_key().into());
            }
        }
    }

    /// Each participant's signing key, as far as the operator's files know it.
    pub(super) fn participants_keys(&self) -> BTreeMap<String, PublicKey> {
        let made = self.participants.iter().map(|(name, key)| (name.clone(), key.public()));
        made.chain(self.own_keys.iter().map(|(name, own)| (name.clone(), own.key))).collect()
    }

    /// The authorities that nodes and clients should trust, as PEM.
    pub(super) fn trusted(&self) -> String {
        let next = self.next_authority.iter().map(|it| &it.certificate);
        let all =
            [&self.authority.certificate].into_iter().chain(next).chain(&self.former_authority);
        all.map(String::as_str).collect()
    }

    /// Genesis, and the addresses of its bulk wallets.
    pub fn genesis(&self) -> anyhow::Result<(Genesis, Vec<Address>)> {
        let chain = &self.chain;
        let operator = wallet::address_of(self.operator_key)?;
        let params = Params {
            chain_id: chain.id,
            created_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            block_interval_ms: chain.block_time.0,
            proof_ms: (chain.proof_latency.0.0, chain.proof_latency.1.0),
            hold_ms: chain.hold_time.0,
            leg_policy: chain.leg_policy,
            ..Params::new(operator, self.ledger_key.public(), self.prover_key.public())
        };
        let balance = U256::from(DEV_WALLET_COINS * COIN);
        let count = chain.dev_wallets;
        let mut genesis = Genesis {
            version: kestrel_protocol::VERSION,
            hash: B256::ZERO,
            params: chain.with_limits(&params)?,
            confirmers: self.participants_keys(),
            banks: chain.banks.opening(&chain.bank_cash)?,
            single_officer: chain.single_officer,
            own_secrets: !self.tokens.own.is_empty() && self.participants.is_empty(),
            currency: chain.currency,
            decimals: chain.decimals,
            settle_within_ms: chain.settle_within.map(|it| it.0),
            accounts: self.accounts()?,
            wallets: (count > 0).then_some(BulkWallets { count, balance, token_balance: balance }),
        };
        let wallets = kestrel_bench::dev_addresses(0..count.try_into()?);
        genesis.hash = kestrel_chain::genesis_block(&genesis, &wallets)?.header.hash();
        Ok((genesis, wallets))
    }

    fn accounts(&self) -> anyhow::Result<BTreeMap<Address, GenesisAccount>> {
        let funded = |balance| GenesisAccount { balance, ..GenesisAccount::default() };
        let mut accounts = BTreeMap::new();
        if self.chain.dev_accounts {
            for key in wallet::DEV_KEYS {
                accounts
                    .insert(wallet::address_of(key)?, funded(U256::from(DEV_ACCOUNT_COINS * COIN)));
            }
        }
        for (address, amount) in &self.chain.accounts {
            accounts.insert(*address, funded(coins(amount)?));
        }
        for (address, contract) in &self.chain.contracts {
            let account = accounts.entry(*address).or_default();
            *account = GenesisAccount { balance: account.balance, ..contract.account(*address)? };
        }
        accounts.extend(self.chain.contract_of_rights()?.map(|it| (Genesis::ACCESS, it)));
        Ok(accounts)
    }
}

/// Much of the world writes five thousand as `5.000`.
pub fn could_group_thousands(amount: &str) -> bool {
    let (whole, fraction) = amount.split_once('.').unwrap_or_default();
    (1..=3).contains(&whole.len()) && !whole.starts_with('0') && fraction.len() == 3
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_new(description: &str) -> Result<(), String> {
        let chain: ChainSpec = toml::from_str(description).unwrap();
        chain.check().and_then(|()| chain.check_new()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn a_new_chain_takes_no_amount_whose_point_may_group_thousands() {
        let account = format!("accounts.{}", Address::repeat_byte(0x11));
        for key in ["bank_cash", "banks.alder", &account] {
            for (decimals, amount) in [("decimals = 2", "5.000"), ("", "5.000"), ("", "250.125")] {
                let error = check_new(&format!("{decimals}\n{key} = {amount:?}")).unwrap_err();
                assert!(error.contains("thousands separator"), "{error}");
            }
            for amount in ["5000", "5.00", "5.0000", "0.125", "2500.125"] {
                assert_eq!(check_new(&format!("{key} = {amount:?}")), Ok(()));
            }
            assert_eq!(check_new(&format!("decimals = 3\n{key} = \"5.125\"")), Ok(()));
        }
    }
}
