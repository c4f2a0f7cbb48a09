//! What a path is made of: steps over registers, each of which is written once.

use alloy_primitives::{Address, I256, U256, keccak256};
use kestrel_rules::{Executed, words};
use revm::bytecode::opcode;

/// Those that depend on the state are odd, and the others even. So two paths number the latter alike,
/// however they differ in the former.
pub(crate) type Register = u8;

pub(super) fn is_on_state(register: Register) -> bool {
    register % 2 == 1
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Operand {
    Register(Register),
    Constant(U256),
}

impl Operand {
    pub fn register(&self) -> Option<Register> {
        if let Self::Register(register) = self { Some(*register) } else { None }
    }

    #[inline]
    pub fn get<'a>(&'a self, registers: &'a [U256]) -> &'a U256 {
        match self {
            Self::Register(register) => &registers[usize::from(*register)],
            Self::Constant(value) => value,
        }
    }
}

/// The instructions whose price does not depend on their two operands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Binary {
    Add,
    Sub,
    Mul,
    Div,
    Mod,
    And,
    Or,
    Xor,
    Shl,
    Shr,
    Eq,
    Lt,
    Gt,
    Slt,
    Sgt,
}

impl Binary {
    pub fn of(opcode: u8) -> Option<Self> {
        Some(match opcode {
            opcode::ADD => Self::Add,
            opcode::SUB => Self::Sub,
            opcode::MUL => Self::Mul,
            opcode::DIV => Self::Div,
            opcode::MOD => Self::Mod,
            opcode::AND => Self::And,
            opcode::OR => Self::Or,
            opcode::XOR => Self::Xor,
            opcode::SHL => Self::Shl,
            opcode::SHR => Self::Shr,
            opcode::EQ => Self::Eq,
            opcode::LT => Self::Lt,
            opcode::GT => Self::Gt,
            opcode::SLT => Self::Slt,
            opcode::SGT => Self::Sgt,
            _ => return None,
        })
    }

    pub fn is_comparison(self) -> bool {
        matches!(self, Self::Eq | Self::Lt | Self::Gt | Self::Slt | Self::Sgt)
    }

    /// `a` is the top of the EVM's stack.
    #[inline]
    pub fn apply(self, a: &U256, b: &U256) -> U256 {
        match self {
            Self::Add => words::wrapping_add(*a, *b),
            Self::Sub => words::wrapping_sub(*a, *b),
            Self::Mul => a.wrapping_mul(*b),
            Self::Div => a.checked_div(*b).unwrap_or_default(),
            Self::Mod => a.checked_rem(*b).unwrap_or_default(),
            Self::And => a & b,
            Self::Or => a | b,
            Self::Xor => a ^ b,
            Self::Shl => b.wrapping_shl(a.saturating_to::<u16>().into()),
            Self::Shr => b.wrapping_shr(a.saturating_to::<u16>().into()),
            Self::Eq | Self::Lt | Self::Gt | Self::Slt | Self::Sgt => U256::from(self.holds(a, b)),
        }
    }

    #[inline(always)]
    pub fn holds(self, a: &U256, b: &U256) -> bool {
        match self {
            Self::Eq => a == b,
            Self::Lt => words::is_less(*a, *b),
            Self::Gt => words::is_less(*b, *a),
            Self::Slt => I256::from_raw(*a) < I256::from_raw(*b),
            Self::Sgt => I256::from_raw(*a) > I256::from_raw(*b),
            _ => unreachable!("it is no comparison"),
        }
    }
}

/// Bytes of the EVM's memory: constants, with parts of registers laid over them.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Text {
    pub(super) constant: Box<[u8]>,
    pub(super) pieces: Box<[Piece]>,
}

/// `len` of a register's big-endian bytes, starting with its `from`th, go `at` this place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Piece {
    pub at: u16,
    pub register: Register,
    pub from: u8,
    pub len: u8,
}

impl Text {
    #[inline]
    pub fn append_to(&self, out: &mut Vec<u8>, registers: &[U256]) {
        let start = out.len();
        out.extend_from_slice(&self.constant);
        self.lay_over(&mut out[start..], registers);
    }

    #[inline]
    fn lay_over(&self, out: &mut [u8], registers: &[U256]) {
        for &Piece { at, register, from, len } in &self.pieces {
            let word = registers[usize::from(register)].to_be_bytes::<32>();
            let (out, from, len) = (&mut out[at.into()..], usize::from(from), usize::from(len));
            match len {
                32 => out[..32].copy_from_slice(&word),
                _ => out[..len].copy_from_slice(&word[from..from + len]),
            }
        }
    }

    pub fn to_vec(&self, registers: &[U256]) -> Vec<u8> {
        let mut out = self.constant.to_vec();
        self.lay_over(&mut out, registers);
        out
    }

    pub fn hash(&self, registers: &[U256]) -> U256 {
        let mut room = [0; 320];
        let Some(bytes) = room.get_mut(..self.constant.len()) else {
            return keccak256(self.to_vec(registers)).into();
        };
        bytes.copy_from_slice(&self.constant);
        self.lay_over(bytes, registers);
        keccak256(bytes).into()
    }

    pub(super) fn registers(&self) -> impl Iterator<Item = Register> {
        self.pieces.iter().map(|piece| piece.register)
    }

    /// For a text of 32 bytes.
    pub(super) fn word(&self, registers: &[U256]) -> U256 {
        let mut word = *self.constant.first_chunk::<32>().expect("it is one word long");
        self.lay_over(&mut word, registers);
        U256::from_be_bytes(word)
    }
}

/// What a call brings with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Input {
    /// The word at this offset of its data.
    Word(u16),
    Sender,
    Value,
    Timestamp,
    Number,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Step {
    Input(Register, Input),
    Binary(Register, Binary, Operand, Operand),
    Join(Register, Text),
    Hash(Register, Text),
    /// A slot's value before the call.
    Slot(Register, Address, Operand),
    /// The hash of an account's code.
    Code(Register, Address),
    /// The path is left unless the comparison has this result.
    Guard(bool, Binary, Operand, Operand),
}

impl Step {
    /// Those that it computes with. A slot's key is not among them.
    pub fn operands(&self) -> Vec<Register> {
        match self {
            Self::Input(..) | Self::Slot(..) | Self::Code(..) => Vec::new(),
            Self::Join(_, text) | Self::Hash(_, text) => text.registers().collect(),
            Self::Binary(_, _, a, b) | Self::Guard(_, _, a, b) => {
                [a, b].into_iter().filter_map(Operand::register).collect()
            }
        }
    }

    pub fn is_on_state(&self) -> bool {
        matches!(self, Self::Slot(..) | Self::Code(..))
            || self.operands().into_iter().any(is_on_state)
    }
}

/// A slot that a path reads, and may write.
pub(super) struct SlotUse {
    pub address: Address,
    pub key: Operand,
    pub found: Register,
    pub written: Option<Operand>,
}

#[derive(PartialEq)]
pub(super) struct LogShape {
    pub address: Address,
    pub topics: Vec<Operand>,
    pub data: Text,
}

/// As revm counted it, without the price of the transaction and its data.
#[derive(Clone, Copy, Default)]
pub(super) struct Gas {
    pub spent: u64,
    /// Before its cap, which depends on the data too.
    pub refund: u64,
    /// More than `spent` if an `SSTORE` or a call wants some to be left over.
    pub needed: u64,
}

pub(crate) struct Path {
    pub(super) steps: Vec<Step>,
    pub(super) registers: usize,
    /// Those whose code it checks, in that order. The first is the transaction's recipient.
    pub contracts: Vec<Address>,
    /// In the order of their steps.
    pub(super) slots: Vec<SlotUse>,
    pub(super) logs: Vec<LogShape>,
    /// The coin that the recipient pays to the sender.
    pub(super) payout: Operand,
    pub(super) gas: Gas,
    /// The first call's result, without its logs and the work of its access list.
    pub(super) first: Executed,
    /// Whether no slot's key and no log depends on the state.
    pub can_be_planned: bool,
    /// The registers that its contracts' code hashes go to, and then those of its slots.
    pub reads: Vec<Register>,
    /// The steps that compute with those.
    pub(super) on_state: Vec<Step>,
    /// The other registers that those steps, the writes and the payout need.
    pub inputs: Vec<Register>,
}

impl Path {
    /// Whether a call that has been planned along `other` has the very same plan along this one, so
    /// that only the state decides between them.
    pub(super) fn has_plans_of(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|path| {
            let steps = Vec::from_iter(path.steps.iter().filter(|step| !step.is_on_state()));
            let slots = Vec::from_iter(path.slots.iter().map(|slot| (slot.address, slot.key)));
            (steps, slots, &path.contracts, &path.logs, &path.inputs)
        });
        own == others
    }

    /// About the memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        let texts = self.steps.iter().filter_map(|step| match step {
            Step::Join(_, text) | Step::Hash(_, text) => Some(text),
            _ => None,
        });
        let texts = texts.chain(self.logs.iter().map(|log| &log.data));
        let texts = texts.map(|text| text.constant.len() + size_of_val(&*text.pieces));
        size_of::<Self>() + 2 * (size_of_val(&self.steps[..]) + texts.sum::<usize>())
    }
}
