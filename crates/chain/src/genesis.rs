//! Block 0.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_consensus::Header;
use alloy_eips::eip7002::WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS;
use alloy_eips::eip7251::CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS;
use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use kestrel_crypto::keccak_each;
use kestrel_executor::account_in;
use kestrel_protocol::genesis::{BulkWallets, GenesisAccount, Limits, TOTAL_SUPPLY};
use kestrel_protocol::{
    Genesis, Manifest, ManifestV2, Params, Position, Proposal, VERSION, apps, gateway, payout,
};
use kestrel_rules::contracts::{from_hex, gateway_code, standard_contracts};
use kestrel_rules::{Ancestors, BlockEnv, CrossBlockState, Fork, refusals_root, v1};
use kestrel_state::{AccountChange, Changes, State};
use rayon::prelude::*;
use revm::primitives::eip7825::TX_GAS_LIMIT_CAP;

use crate::Block;
use crate::block::blank_header;

const APPS_CODE: &str = include_str!("../../../contracts/compiled/DevApps.hex");
const PAYOUT_CODE: &str = include_str!("../../../contracts/compiled/DevPayout.hex");
const TOKEN_CODE: &str = include_str!("../../../contracts/compiled/DevToken.hex");
const TOKEN_SUPPLY_SLOT: U256 = U256::ONE;

/// Ethereum calls these after every block, and rejects the block if they have no code. Kestrel has
/// no validators, so each is a lone `STOP`, and other implementations can run its blocks unchanged.
const REQUEST_CONTRACTS: [Address; 2] =
    [WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS, CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS];

/// What is wrong with a genesis file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("version is {0}, and this release knows 1 to {VERSION}")]
    Version(u32),
    #[error("wallets.count is {expected}, and {} lists {found}", BulkWallets::FILE)]
    WalletCount { expected: u64, found: usize },
    #[error("{0} is listed twice, or is the address of a built-in contract")]
    Duplicate(Address),
    #[error("accounts.{0} has storage and no code")]
    StorageWithoutCode(Address),
    #[error("the opening balances add up to more than the total supply, {TOTAL_SUPPLY}")]
    OverSupply,
    #[error("wallets.tokenBalance times wallets.count does not fit in 256 bits")]
    TokenOverflow,
    #[error("params.{0}")]
    Params(&'static str),
}

/// The slot of `owner`'s balance in the development token.
pub fn token_balance_slot(owner: Address) -> U256 {
    keccak256(balance_key(owner)).into()
}

fn balance_key(owner: Address) -> [u8; 64] {
    let mut key = [0; 64];
    key[12..32].copy_from_slice(owner.as_slice());
    key
}

/// Builds block 0, whose `mixHash` commits to the chain's rules. It ignores `genesis.hash`.
pub fn genesis_block(genesis: &Genesis, wallets: &[Address]) -> Result<Block, GenesisError> {
    let (version, params) = (genesis.version, &genesis.params);
    if !(1..=VERSION).contains(&version) {
        return Err(GenesisError::Version(version));
    }
    check_params(params).map_err(GenesisError::Params)?;
    let state = opening_state(genesis, wallets)?;
    let env = BlockEnv {
        version,
        params: Arc::new(params.clone()),
        timestamp: params.created_ms / 1000,
        ancestors: Ancestors::default(),
        blocked: Default::default(),
    };
    let cross_block = CrossBlockState::default();
    let (carried, refusals) = (cross_block.digest(&env), refusals_root(&[]));
    let manifest = match version {
        v1::VERSION => crate::v1::genesis_manifest(&env),
        _ => Manifest::V2(ManifestV2 { version, carried, refusals, ..Default::default() }),
    };
    let header = Header {
        mix_hash: keccak256(postcard::to_stdvec(params).expect("params serialize")),
        ..blank_header(&env, state.root(), &manifest)
    };
    let proposal = Proposal { header: header.into(), manifest };
    Ok(Block::without_body(proposal, env, Position(0), state, cross_block))
}

fn check_params(params: &Params) -> Result<(), &'static str> {
    let Limits { tx_gas, tx_bytes, tx_legs, block_gas, block_bytes, block_legs, .. } =
        params.limits;
    let rules = [
        (params.operator != gateway::ADDRESS, "operator is the gateway"),
        (params.block_interval_ms > 0, "blockIntervalMs is 0"),
        (tx_gas <= TX_GAS_LIMIT_CAP, "limits.txGas is above Ethereum's cap of 16777216"),
        (tx_gas <= block_gas, "limits.txGas is above limits.blockGas"),
        (u64::from(tx_bytes) <= block_bytes, "limits.txBytes is above limits.blockBytes"),
        (tx_legs <= block_legs, "limits.txLegs is above limits.blockLegs"),
    ];
    rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, broken)| Err(broken))
}

fn opening_state(genesis: &Genesis, wallets: &[Address]) -> Result<State, GenesisError> {
    let expected = genesis.wallets.as_ref().map_or(0, |bulk| bulk.count);
    if wallets.len() as u64 != expected {
        return Err(GenesisError::WalletCount { expected, found: wallets.len() });
    }
    let mut changes = Changes::default();
    for (&address, account) in genesis.accounts.iter() {
        add_listed(&mut changes, address, account)?;
    }
    for (address, account) in built_in(genesis)? {
        add_listed(&mut changes, address, &account)?;
    }
    if let Some(bulk) = &genesis.wallets {
        add_token(&mut changes, bulk)?;
        if Fork::DevApps.is_active_in(genesis.version) {
            add(&mut changes, payout::ADDRESS, U256::ZERO, from_hex(PAYOUT_CODE), Vec::new());
            for address in
                apps::POOLS.into_iter().chain([apps::NFT, apps::BULK_PAYER, apps::PASSKEY])
            {
                add(&mut changes, address, U256::ZERO, from_hex(APPS_CODE), Vec::new());
            }
        }
    }

    let listed = changes.accounts.par_iter().map(|(address, _)| address);
    if let Some(twice) = first_repeat(listed.chain(wallets)) {
        return Err(GenesisError::Duplicate(twice));
    }
    let mut state = State::default().apply(&changes);
    if Fork::StandardContracts.is_active_in(genesis.version) {
        let account = |address| account_in(&state, address);
        state = state.apply(&standard_contracts(genesis.params.chain_id, account));
    }
    let Some(bulk) = &genesis.wallets else { return Ok(state) };
    let slots_of = |owners: &[Address]| keccak_each(owners.iter().map(|owner| balance_key(*owner)));
    let state = state.with_slots(&BulkWallets::TOKEN, wallets, slots_of, bulk.token_balance);
    Ok(if bulk.balance.is_zero() { state } else { state.with_wallets(wallets, bulk.balance) })
}

/// Sorts only the last bytes of each, which nearly always differ.
fn first_repeat<'a>(
    addresses: impl ParallelIterator<Item = &'a Address> + Clone,
) -> Option<Address> {
    let end = |address: &Address| u64::from_le_bytes(*address.last_chunk().expect("20 bytes"));
    let mut ends = Vec::from_par_iter(addresses.clone().map(end));
    ends.par_sort_unstable();
    let shared = Vec::from_iter(ends.windows(2).filter(|two| two[0] == two[1]).map(|two| two[0]));
    let mut seen = BTreeSet::new();
    Vec::from_par_iter(addresses.filter(|it| shared.binary_search(&end(it)).is_ok()))
        .into_iter()
        .find(|it| !seen.insert(*it))
        .copied()
}

fn built_in(genesis: &Genesis) -> Result<Vec<(Address, GenesisAccount)>, GenesisError> {
    let reserve = U256::from(TOTAL_SUPPLY).checked_sub(genesis.circulation());
    let gateway = GenesisAccount {
        balance: reserve.ok_or(GenesisError::OverSupply)?,
        code: match genesis.version {
            v1::VERSION => v1::gateway_code(),
            version => gateway_code(version),
        },
        storage: BTreeMap::from([(
            B256::from(gateway::RUNNING_HASH_SLOT),
            gateway::GENESIS_RUNNING_HASH,
        )]),
    };
    let stop = GenesisAccount { code: Bytes::from_static(&[0]), ..GenesisAccount::default() };
    let requests = REQUEST_CONTRACTS.map(|address| (address, stop.clone()));
    Ok([(gateway::ADDRESS, gateway)].into_iter().chain(requests).collect())
}

fn add_listed(
    changes: &mut Changes,
    address: Address,
    account: &GenesisAccount,
) -> Result<(), GenesisError> {
    if account.code.is_empty() && !account.storage.is_empty() {
        return Err(GenesisError::StorageWithoutCode(address));
    }
    let storage = account.storage.iter().map(|(&slot, &value)| (slot.into(), value.into()));
    add(changes, address, account.balance, account.code.clone(), storage.collect());
    Ok(())
}

/// Without the wallets' balances.
fn add_token(changes: &mut Changes, bulk: &BulkWallets) -> Result<(), GenesisError> {
    let supply = bulk.token_balance.checked_mul(U256::from(bulk.count));
    let storage = vec![(TOKEN_SUPPLY_SLOT, supply.ok_or(GenesisError::TokenOverflow)?)];
    add(changes, BulkWallets::TOKEN, U256::ZERO, from_hex(TOKEN_CODE), storage);
    Ok(())
}

/// Adds an account unless it is empty. A contract starts at nonce 1, as a created one does.
fn add(
    changes: &mut Changes,
    address: Address,
    balance: U256,
    code: Bytes,
    storage: Vec<(U256, U256)>,
) {
    let (nonce, code_hash) = (u64::from(!code.is_empty()), keccak256(&code));
    let change = AccountChange { nonce, balance, code_hash, wipe_storage: false, storage };
    changes.accounts.push((address, (nonce > 0 || !balance.is_zero()).then_some(change)));
    changes.code.extend((nonce > 0).then_some(code));
}
