//! Spares the EVM the hashes that reading ahead has already worked out, many at a time.
//!
//! A token transfer finds its two balances by hashing, which took a fifth of its time on revm.

use alloy_primitives::{Address, U256};
use kestrel_rules::evm::Evm;
use revm::bytecode::opcode::KECCAK256;
use revm::handler::MainnetContext;
use revm::interpreter::instructions::system;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::{Host, Instruction, InstructionContext, InstructionExecResult};

use crate::overlay::Overlay;

const PREIMAGE_BYTES: usize = 64;

/// Solidity keeps a mapping's entry at the hash of its key and the variable's number.
#[derive(Clone, Copy)]
pub(crate) struct MappingEntry {
    pub key: Address,
    pub variable: u8,
}

impl MappingEntry {
    #[inline]
    pub fn preimage(self) -> [u8; PREIMAGE_BYTES] {
        let mut words = [0; PREIMAGE_BYTES];
        words[12..32].copy_from_slice(self.key.as_slice());
        words[63] = self.variable;
        words
    }
}

/// Two entries, each with the hash of its preimage. That holds for any transaction and any state.
pub(crate) type KnownHashes = Option<[(MappingEntry, U256); 2]>;

type Context<'a> = InstructionContext<'a, MainnetContext<Box<Overlay>>, EthInterpreter>;

pub(crate) fn install(evm: &mut Evm<Box<Overlay>>) {
    let gas = evm.instruction.gas_table()[usize::from(KECCAK256)];
    evm.instruction.insert_instruction(KECCAK256, Instruction::new(keccak256), gas);
}

/// Whatever is unknown, or would fail or grow the memory, is left to revm's own instruction.
fn keccak256(context: Context) -> InstructionExecResult {
    let gas = context.host.gas_params().keccak256_cost(PREIMAGE_BYTES);
    match known(&context) {
        Some(hash) if context.interpreter.gas.record_regular_cost(gas) => {
            context.interpreter.stack.pop()?;
            context.interpreter.stack.set(0, hash)
        }
        _ => system::keccak256(context),
    }
}

fn known(Context { interpreter, host }: &Context) -> Option<U256> {
    let known = host.journaled_state.database.known_hashes.as_ref()?;
    let [len, offset] = interpreter.stack.data().last_chunk()?;
    (*len == U256::from(PREIMAGE_BYTES)).then_some(())?;
    let memory = interpreter.memory.context_memory();
    let bytes = memory.get(usize::try_from(offset).ok()?..)?.first_chunk()?;
    known.iter().find(|(entry, _)| entry.preimage() == *bytes).map(|(_, hash)| *hash)
}
