//! The work of each operation. These are rules of the protocol, since they decide what is deferred.
//!
//! Each is the slowest case that `cargo bench -p kestrel-chain --bench weights` has found on an
//! otherwise idle server. That benchmark fails when an operation has become slower than its weight.

use alloy_primitives::Address;
use revm::bytecode::opcode::*;
use revm::interpreter::Interpreter;

use super::Work;

/// Decoding, validating and recording any transaction, and its place in a block's roots.
const TRANSACTION: Work = 1_500;
const TRANSACTION_BYTE: Work = 4;
/// Putting a transaction in the queue, and taking it out again.
pub(crate) const QUEUEING: Work = 3_000;
pub(crate) const REFUSAL: Work = 2_000;
/// It is new state on every follower, in maps that each block copies in part.
pub(crate) const TOMBSTONE: Work = 12_000;
/// Reading a leg from its event, judging it and adding it to the hold list.
pub(crate) const LEG: Work = 1_000;

pub(super) const ACCOUNT_READ: Work = 1_100;
pub(super) const SLOT_READ: Work = 1_100;
pub(super) const ACCOUNT_WRITE: Work = 1_700;
pub(super) const SLOT_WRITE: Work = 2_800;
/// On top of the write, for an account or a slot that did not exist.
pub(super) const NEW_STATE: Work = 300;

/// Entering a call or a creation, and returning from it.
pub(super) const FRAME: Work = 200;
pub(super) const CREATION: Work = 2_000;
pub(super) const AUTHORIZATION: Work = 50_000;
/// Hashing creation code for `CREATE2`, and finding its jump destinations.
pub(super) const INIT_CODE_BYTE: Work = 8;
pub(super) const CODE_BYTE_WRITE: Work = 8;
/// Finding the jump destinations of code that a transaction loads.
pub(super) const CODE_BYTE_READ: Work = 4;
/// The code that a transaction loads for nothing, so that a large token behind a proxy is not
/// heavy. An executor analyses a contract once for all of a block's transactions.
pub(super) const FREE_CODE_BYTES: u64 = 32 << 10;

/// An instruction takes three times as long when the processor cannot predict it. Real contracts are
/// predictable, so this surcharge starts only after more instructions than any payment takes.
pub(super) const MISPREDICTION: Work = 12;
pub(super) const PREDICTED_INSTRUCTIONS: u64 = 2_000;

/// A 32-byte word of new memory, which may fault in a page.
const MEMORY_WORD: Work = 8;
const COPIED_WORD: Work = 2;
/// One permutation, which takes up to 136 bytes.
const KECCAK_BLOCK: Work = 500;
const EXPONENT_BYTE: Work = 150;
/// A log's data is copied, encoded, and hashed into the receipts' root.
const LOG_BYTE: Work = 4;

/// What every transaction of this many bytes costs, whatever becomes of it.
pub(crate) fn transaction(bytes: usize) -> Work {
    TRANSACTION + bytes as Work * TRANSACTION_BYTE
}

/// The work for each unit of gas of the precompile at `address`.
pub fn precompile(address: Address) -> Option<Work> {
    let (high, low) = address.split_last_chunk::<2>().expect("an address has 20 bytes");
    let number = (high == [0; 18]).then_some(u16::from_be_bytes(*low))?;
    Some(match number {
        0x01 => 19,  // ecrecover
        0x02 => 3,   // SHA-256
        0x03 => 2,   // RIPEMD-160
        0x04 => 2,   // identity
        0x05 => 12,  // modexp
        0x06 => 30,  // BN254 addition
        0x07 => 20,  // BN254 multiplication
        0x08 => 15,  // BN254 pairing
        0x09 => 17,  // BLAKE2 compression
        0x0a => 32,  // KZG point evaluation
        0x0b => 14,  // BLS12-381 G1 addition
        0x0c => 19,  // BLS12-381 G1 multi-scalar multiplication
        0x0d => 15,  // BLS12-381 G2 addition
        0x0e => 23,  // BLS12-381 G2 multi-scalar multiplication
        0x0f => 16,  // BLS12-381 pairing
        0x10 => 12,  // BLS12-381 map to G1
        0x11 => 9,   // BLS12-381 map to G2
        0x100 => 10, // P-256 verification
        _ => return None,
    })
}

/// How an instruction's work depends on its operands. Numbers are depths in the stack.
#[derive(Clone, Copy)]
pub(super) enum Operands {
    Fixed,
    /// It may be the first to read a slot or an account.
    State,
    /// It reads or writes one word of memory.
    Word,
    Exponent,
    Hash,
    Log,
    /// It copies to or from the memory at `offset`.
    Copy {
        offset: u8,
        len: u8,
    },
    MemoryCopy,
    ExternalCode,
    /// The offset and length of the input, which those of the output follow.
    Call {
        input: u8,
    },
}

/// Each opcode's fixed work.
pub(super) static OPCODES: [(u16, Operands); 256] = {
    let mut table = [(0, Operands::Fixed); 256];
    let mut opcode = 0;
    while opcode < 256 {
        table[opcode] = weigh(opcode as u8);
        opcode += 1;
    }
    table
};

const fn weigh(opcode: u8) -> (u16, Operands) {
    use Operands::*;
    match opcode {
        MUL | SIGNEXTEND | SHL | SHR | SAR | JUMP | JUMPI => (8, Fixed),
        DIV | MOD | SDIV | SMOD => (50, Fixed),
        ADDMOD => (60, Fixed),
        MULMOD => (110, Fixed),
        EXP => (20, Exponent),
        KECCAK256 => (20, Hash),
        CALLDATALOAD | BLOCKHASH => (15, Fixed),
        SELFBALANCE => (30, Fixed),
        TLOAD => (60, Fixed),
        TSTORE => (150, Fixed),
        MLOAD | MSTORE | MSTORE8 => (15, Word),
        CALLDATACOPY | CODECOPY | RETURNDATACOPY => (20, Copy { offset: 0, len: 2 }),
        MCOPY => (20, MemoryCopy),
        RETURN | REVERT => (30, Copy { offset: 0, len: 1 }),
        CREATE | CREATE2 => (50, Copy { offset: 1, len: 2 }),
        SLOAD | BALANCE | EXTCODESIZE | EXTCODEHASH => (70, State),
        SSTORE => (100, State),
        EXTCODECOPY => (100, ExternalCode),
        CALL | CALLCODE => (100, Call { input: 3 }),
        DELEGATECALL | STATICCALL => (100, Call { input: 2 }),
        SELFDESTRUCT => (200, Fixed),
        // Its address and each topic are hashed into the bloom filter.
        LOG0..=LOG4 => (300 + 150 * (opcode - LOG0) as u16, Log),
        _ => (5, Fixed),
    }
}

impl Operands {
    /// The work of the next instruction beyond its fixed part. `None` if it has none, or will fail
    /// for lack of operands or gas, and so do nothing.
    pub(super) fn work(self, interpreter: &Interpreter) -> Option<Work> {
        let word = |depth: u8| interpreter.stack.peek(depth.into()).ok();
        let number = |depth: u8| Some(u64::from(u32::try_from(word(depth)?).ok()?));
        // The end and the length of a range of memory. An empty one may have any offset.
        let range = |offset: u8, len: u8| match number(len)? {
            0 => Some((0, 0)),
            len => Some((number(offset)? + len, len)),
        };
        let copied = |(end, len): (u64, u64)| (end, len.div_ceil(32) * COPIED_WORD);
        let (end, work) = match self {
            Self::Fixed | Self::State => return None,
            Self::Exponent => return Some(word(1)?.byte_len() as Work * EXPONENT_BYTE),
            Self::Word => (number(0)? + 32, 0),
            Self::Hash => range(0, 1).map(|(end, len)| (end, (len / 136 + 1) * KECCAK_BLOCK))?,
            Self::Log => range(0, 1).map(|(end, len)| (end, len * LOG_BYTE))?,
            Self::Copy { offset, len } => copied(range(offset, len)?),
            Self::MemoryCopy => copied(range(0, 2)?.max(range(1, 2)?)),
            Self::ExternalCode => copied(range(1, 3)?),
            // The callee pays for whatever it copies in or out.
            Self::Call { input } => {
                (range(input, input + 1)?.max(range(input + 2, input + 3)?).0, 0)
            }
        };
        let (words, memory) = (end.div_ceil(32), interpreter.gas.memory());
        let new_words = words.saturating_sub(memory.words_num as u64);
        // `MSTORE8` is taken to write a whole word, so it may need one word less than this.
        let least = words.saturating_sub(1);
        let is_affordable = new_words == 0
            || 3 * least + least * least / 512
                <= memory.expansion_cost + interpreter.gas.remaining();
        is_affordable.then_some(work + new_words * MEMORY_WORD)
    }
}
