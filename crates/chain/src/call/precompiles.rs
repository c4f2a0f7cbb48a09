//! The chain's precompiles, which an override may move or hide.

use alloy_primitives::{
    Address,
    map::{AddressMap, AddressSet},
};
use kestrel_rules::evm::FORK;
use revm::context::{Cfg, ContextTr};
use revm::handler::{EthPrecompiles, PrecompileProvider};
use revm::interpreter::{CallInputs, InterpreterResult};

#[derive(Clone)]
pub struct Precompiles {
    usual: EthPrecompiles,
    addresses: AddressSet,
    /// The usual address of each one that has moved, by its new one.
    origins: AddressMap<Address>,
}

impl Default for Precompiles {
    fn default() -> Self {
        let usual = EthPrecompiles::new(FORK);
        Self { addresses: usual.warm_addresses().clone(), usual, origins: AddressMap::default() }
    }
}

impl Precompiles {
    /// Each overridden address becomes an ordinary account, and may name where its precompile goes.
    pub fn after(overridden: impl Iterator<Item = (Address, Option<Address>)>) -> Self {
        let mut all = Self::default();
        for (address, target) in overridden {
            all.addresses.remove(&address);
            all.addresses.extend(target);
            all.origins.extend(target.map(|target| (target, address)));
        }
        all
    }

    /// Makes them all ordinary accounts, and returns what they were.
    pub fn take(&mut self) -> AddressSet {
        std::mem::take(&mut self.addresses)
    }

    pub fn has(&self, address: &Address) -> bool {
        self.addresses.contains(address)
    }
}

impl<Context: ContextTr> PrecompileProvider<Context> for Precompiles {
    type Output = InterpreterResult;

    fn set_spec(&mut self, _: <Context::Cfg as Cfg>::Spec) -> bool {
        false
    }

    fn run(
        &mut self,
        context: &mut Context,
        call: &CallInputs,
    ) -> Result<Option<InterpreterResult>, String> {
        match self.origins.get(&call.bytecode_address) {
            Some(&bytecode_address) => {
                self.usual.run(context, &CallInputs { bytecode_address, ..call.clone() })
            }
            None if self.has(&call.bytecode_address) => self.usual.run(context, call),
            None => Ok(None),
        }
    }

    fn warm_addresses(&self) -> &AddressSet {
        &self.addresses
    }
}
