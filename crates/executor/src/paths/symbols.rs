//! Words as expressions of a call's input and the state, and the steps that work them out.
//!
//! An expression becomes a step only when a guard or an effect first needs it. So two calls that have
//! passed the same guards have the same steps so far, and what the code only moved about costs nothing.
//! Every method gives `None` if the path would be too long, or of no use to another call.

use alloy_primitives::map::HashMap;
use alloy_primitives::{Address, U256};

use super::program::{Binary, Input, Operand, Piece, Register, Step, Text, is_on_state};

const MOST_NODES: usize = 1_024;
const MOST_STEPS: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Word {
    Known(U256),
    Node(u16),
}

pub(super) const ZERO: Word = Word::Known(U256::ZERO);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Byte {
    Known(u8),
    /// A node, and a place among its big-endian bytes.
    Of(u16, u8),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Expression {
    Input(Input),
    Binary(Binary, Word, Word),
    Join(Vec<Byte>),
    Hash(Vec<Byte>),
    Slot(Address, Word),
    Code(Address),
}

struct Node {
    expression: Expression,
    /// In the call that is being recorded.
    value: U256,
    /// Whether a guard has made sure that every call has this value.
    is_pinned: bool,
    register: Option<Register>,
}

#[derive(Default)]
pub(super) struct Symbols {
    nodes: Vec<Node>,
    numbers: HashMap<Expression, u16>,
    pub steps: Vec<Step>,
    /// How many even and odd registers they use.
    registers: [usize; 2],
}

impl Symbols {
    pub fn node(&mut self, expression: Expression, value: U256) -> Option<Word> {
        (self.nodes.len() < MOST_NODES).then_some(())?;
        let number = self.numbers.entry(expression).or_insert_with_key(|expression| {
            let expression = expression.clone();
            self.nodes.push(Node { expression, value, is_pinned: false, register: None });
            self.nodes.len() as u16 - 1
        });
        Some(Word::Node(*number))
    }

    /// In the call that is being recorded.
    pub fn value(&self, word: Word) -> U256 {
        match word {
            Word::Known(value) => value,
            Word::Node(number) => self.nodes[usize::from(number)].value,
        }
    }

    /// `None` if it is the same in every call that has passed the guards so far.
    fn open(&self, word: Word) -> Option<&Expression> {
        let Word::Node(number) = word else { return None };
        let node = &self.nodes[usize::from(number)];
        (!node.is_pinned).then_some(&node.expression)
    }

    pub fn is_known(&self, word: Word) -> bool {
        self.open(word).is_none()
    }

    fn resolved(&self, word: Word) -> Word {
        if self.is_known(word) { Word::Known(self.value(word)) } else { word }
    }

    pub fn binary(&mut self, op: Binary, a: Word, b: Word) -> Option<Word> {
        let value = op.apply(&self.value(a), &self.value(b));
        let (a, b) = match (op, self.resolved(a), self.resolved(b)) {
            (_, Word::Known(_), Word::Known(_)) => return Some(Word::Known(value)),
            (Binary::Eq | Binary::And, a @ Word::Known(_), b) => (b, a),
            (_, a, b) => (a, b),
        };
        match (op, a, b) {
            (Binary::Eq, ..) if a == b => Some(Word::Known(value)),
            // Solidity masks an address wherever it is used.
            (Binary::And, _, Word::Known(mask)) if self.possible_bits(a) & !mask == 0 => Some(a),
            // This is how it finds a call's selector.
            (Binary::Shr, Word::Known(shift), _) if self.has_known_top(b, shift) => {
                Some(Word::Known(value))
            }
            _ => self.node(Expression::Binary(op, a, b), value),
        }
    }

    fn possible_bits(&self, word: Word) -> U256 {
        match self.open(word) {
            Some(Expression::Input(Input::Sender)) => U256::MAX >> 96,
            Some(Expression::Binary(Binary::And, _, Word::Known(mask))) => *mask,
            _ => U256::MAX,
        }
    }

    /// Whether all but its lowest `bits` are known.
    fn has_known_top(&self, word: Word, bits: U256) -> bool {
        let top = 32usize.saturating_sub(bits.saturating_to::<usize>() / 8);
        self.bytes(word)[..top].iter().all(|byte| matches!(byte, Byte::Known(_)))
    }

    pub fn bytes(&self, word: Word) -> Vec<Byte> {
        match (self.open(word), word) {
            (Some(Expression::Join(bytes)), _) => bytes.clone(),
            (Some(_), Word::Node(number)) => (0..32).map(|at| Byte::Of(number, at)).collect(),
            _ => self.value(word).to_be_bytes::<32>().map(Byte::Known).into(),
        }
    }

    /// The word that 32 `bytes` make, whose value revm has just found.
    pub fn join(&mut self, bytes: Vec<Byte>, value: U256) -> Option<Word> {
        match bytes[0] {
            Byte::Of(number, _) if bytes == self.bytes(Word::Node(number)) => {
                Some(Word::Node(number))
            }
            _ => self.of_bytes(Expression::Join, bytes, value),
        }
    }

    pub fn of_bytes(
        &mut self,
        expression: fn(Vec<Byte>) -> Expression,
        bytes: Vec<Byte>,
        value: U256,
    ) -> Option<Word> {
        match bytes.iter().all(|byte| matches!(byte, Byte::Known(_))) {
            true => Some(Word::Known(value)),
            false => self.node(expression(bytes), value),
        }
    }

    /// Says whether `a` equals `b`, and guards that.
    pub fn guard_equal(&mut self, a: Word, b: Word) -> Option<bool> {
        let test = self.binary(Binary::Eq, a, b)?;
        self.guard(test)?;
        Some(!self.value(test).is_zero())
    }

    /// Gives its value, and guards that.
    pub fn pin(&mut self, word: Word) -> Option<U256> {
        self.guard_equal(word, Word::Known(self.value(word)))?;
        Some(self.value(word))
    }

    /// Guards the result of a comparison.
    fn guard(&mut self, test: Word) -> Option<()> {
        let Some(&Expression::Binary(op, a, b)) = self.open(test) else { return Some(()) };
        let result = !self.value(test).is_zero();
        let is_comparison = |word| matches!(self.open(word), Some(Expression::Binary(op, ..)) if op.is_comparison());
        if op == Binary::Eq && b == ZERO && is_comparison(a) {
            self.guard(a)?;
        } else {
            let operands = [self.operand(a)?, self.operand(b)?];
            self.push(Step::Guard(result, op, operands[0], operands[1]))?;
        }
        let is_now_known = op == Binary::Eq && result && self.is_known(b);
        for word in [Some(test), is_now_known.then_some(a)] {
            if let Some(Word::Node(number)) = word {
                self.nodes[usize::from(number)].is_pinned = true;
            }
        }
        Some(())
    }

    fn push(&mut self, step: Step) -> Option<()> {
        self.steps.push(step);
        (self.steps.len() <= MOST_STEPS).then_some(())
    }

    pub fn registers(&self) -> usize {
        2 * self.registers[0].max(self.registers[1])
    }

    /// A new register, for a word that depends on the state if any of `operands` does.
    fn next(&mut self, mut operands: impl Iterator<Item = Register>) -> Option<Register> {
        let parity = usize::from(operands.any(is_on_state));
        self.registers[parity] += 1;
        (2 * (self.registers[parity] - 1) + parity).try_into().ok()
    }

    /// Adds the steps that work `word` out, unless they are there.
    pub fn operand(&mut self, word: Word) -> Option<Operand> {
        match self.resolved(word) {
            Word::Known(value) => Some(Operand::Constant(value)),
            Word::Node(number) => self.register(number).map(Operand::Register),
        }
    }

    pub fn register(&mut self, number: u16) -> Option<Register> {
        let Node { expression, register, .. } = &self.nodes[usize::from(number)];
        if register.is_some() {
            return *register;
        }
        // Its operands come first, and take registers of their own.
        const OF_STATE: [Register; 1] = [1];
        let own;
        let step = match expression.clone() {
            Expression::Input(input) => {
                own = self.next([].into_iter())?;
                Step::Input(own, input)
            }
            Expression::Binary(op, a, b) => {
                let (a, b) = (self.operand(a)?, self.operand(b)?);
                own = self.next([a, b].iter().filter_map(Operand::register))?;
                Step::Binary(own, op, a, b)
            }
            ref expression @ (Expression::Join(ref bytes) | Expression::Hash(ref bytes)) => {
                let text = self.text(bytes)?;
                own = self.next(text.registers())?;
                let step =
                    if let Expression::Join(_) = expression { Step::Join } else { Step::Hash };
                step(own, text)
            }
            Expression::Slot(address, key) => {
                let key = self.operand(key)?;
                own = self.next(OF_STATE.into_iter())?;
                Step::Slot(own, address, key)
            }
            Expression::Code(address) => {
                own = self.next(OF_STATE.into_iter())?;
                Step::Code(own, address)
            }
        };
        self.nodes[usize::from(number)].register = Some(own);
        self.push(step).map(|()| own)
    }

    pub fn text(&mut self, bytes: &[Byte]) -> Option<Text> {
        let (mut constant, mut pieces) = (vec![0; bytes.len()], Vec::<Piece>::new());
        for (at, byte) in (0..).zip(bytes) {
            let (number, from) = match *byte {
                Byte::Known(byte) => {
                    constant[usize::from(at)] = byte;
                    continue;
                }
                Byte::Of(number, from) => (number, from),
            };
            let register = self.register(number)?;
            match pieces.last_mut() {
                Some(last)
                    if (last.register, last.from + last.len, last.at + u16::from(last.len))
                        == (register, from, at) =>
                {
                    last.len += 1;
                }
                _ => pieces.push(Piece { at, register, from, len: 1 }),
            }
        }
        Some(Text { constant: constant.into(), pieces: pieces.into() })
    }
}
