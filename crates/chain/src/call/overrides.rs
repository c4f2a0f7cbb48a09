//! What a caller asks to have changed before its call runs, in geth's terms.

use alloy_primitives::{U256, map::AddressSet};
use alloy_rpc_types_eth::{BlockOverrides, state::StateOverride};

use super::precompiles::Precompiles;

/// Overrides that have been checked, so applying them cannot fail.
#[derive(Clone, Debug, Default)]
pub struct Overrides {
    pub(super) state: StateOverride,
    pub(super) block: BlockOverrides,
}

#[derive(Debug, PartialEq, Eq)]
pub struct BadOverride {
    pub field: &'static str,
    pub problem: String,
}

impl Overrides {
    /// For one call, which makes no block.
    pub fn of_call(state: StateOverride, block: BlockOverrides) -> Result<Self, BadOverride> {
        if block.beacon_root.is_some() || block.withdrawals.is_some() {
            let problem = "only eth_simulateV1 takes beaconRoot and withdrawals".into();
            return Err(BadOverride { field: "blockOverrides", problem });
        }
        Self::of_block(state, block)
    }

    pub fn of_block(state: StateOverride, block: BlockOverrides) -> Result<Self, BadOverride> {
        check_state(&state).map_err(|problem| BadOverride { field: "stateOverrides", problem })?;
        check_block(&block).map_err(|problem| BadOverride { field: "blockOverrides", problem })?;
        Ok(Self { state, block })
    }

    pub fn block(&self) -> &BlockOverrides {
        &self.block
    }
}

fn check_state(state: &StateOverride) -> Result<(), String> {
    let mut targets = AddressSet::default();
    for (address, account) in state {
        if account.state.is_some() && account.state_diff.is_some() {
            return Err(format!("account {address} has both 'state' and 'stateDiff'"));
        }
        let Some(target) = account.move_precompile_to else { continue };
        if !Precompiles::default().has(address) {
            return Err(format!("account {address} is not a precompile"));
        }
        if state.contains_key(&target) || !targets.insert(target) {
            return Err(format!("account {target} is already overridden"));
        }
    }
    Ok(())
}

fn check_block(block: &BlockOverrides) -> Result<(), String> {
    let check = |name: &str, value: Option<U256>, bits| match value {
        Some(value) if value.bit_len() > bits => Err(format!("{name} must fit {bits} bits")),
        _ => Ok(()),
    };
    check("number", block.number, 64)?;
    check("baseFeePerGas", block.base_fee, 64)?;
    check("blobBaseFee", block.blob_base_fee, 128)
}
