//! What one run of a transaction did, in a form that can be compared with another run.

use alloy_primitives::{Address, Log, U256, map::AddressSet};
use kestrel_rules::StateView;
use revm::Inspector;
use revm::bytecode::opcode::{
    BLOCKHASH, CALL, CALLCODE, DELEGATECALL, GAS, NUMBER, STATICCALL, TIMESTAMP,
};
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{
    CallInputs, CallOutcome, CreateInputs, CreateOutcome, InstructionResult, Interpreter,
    InterpreterResult,
};
use revm::state::EvmState;

/// Gas bounds its size: each act and each value costs at least 100. That is why it has no call's
/// input or output, which can be megabytes at no further cost.
#[derive(Debug, Default)]
pub struct Effects {
    acts: Vec<Act>,
    /// The amounts, keys and data of `acts`, in their order.
    values: Vec<U256>,
    instructions: u64,
    /// The sum of the gas limits of the calls that ran out.
    starved_gas: u64,
    last_opcode: u8,
    /// Whether it read the gas left, other than to pass it on in a call.
    reads_gas: bool,
    /// Whether it read anything that differs in the next block.
    pub reads_block: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum Act {
    Call { to: Address, succeeded: bool },
    Create { succeeded: bool },
    Log { address: Address, topics: usize, bytes: usize },
    Balance(Address),
    Code(Address),
    Slot(Address),
}

impl<Context> Inspector<Context> for Effects {
    fn step(&mut self, interpreter: &mut Interpreter, _: &mut Context) {
        let opcode = interpreter.bytecode.opcode();
        let is_call = matches!(opcode, CALL | CALLCODE | DELEGATECALL | STATICCALL);
        self.reads_gas |= std::mem::replace(&mut self.last_opcode, opcode) == GAS && !is_call;
        self.reads_block |= matches!(opcode, TIMESTAMP | NUMBER | BLOCKHASH);
        self.instructions += 1;
    }

    fn call_end(&mut self, _: &mut Context, call: &CallInputs, outcome: &mut CallOutcome) {
        let act = Act::Call { to: call.bytecode_address, succeeded: outcome.result.is_ok() };
        self.push(act, [call.call_value()]);
        self.note_starving(&outcome.result, call.gas_limit);
    }

    fn create_end(&mut self, _: &mut Context, call: &CreateInputs, outcome: &mut CreateOutcome) {
        self.push(Act::Create { succeeded: outcome.result.is_ok() }, [call.value()]);
        self.note_starving(&outcome.result, call.gas_limit());
    }
}

impl Effects {
    fn push(&mut self, act: Act, values: impl IntoIterator<Item = U256>) {
        self.acts.push(act);
        self.values.extend(values);
    }

    fn note_starving(&mut self, ended: &InterpreterResult, gas_limit: u64) {
        use InstructionResult::{MemoryOOG, OutOfGas, PrecompileOOG, ReentrancySentryOOG};
        if matches!(ended.result, OutOfGas | MemoryOOG | PrecompileOOG | ReentrancySentryOOG) {
            self.starved_gas += gas_limit;
        }
    }

    /// Adds what the run left behind. The fee moves the balances of `fee_parties`, so what they pay
    /// and receive counts only as the values of calls.
    pub fn finish(
        &mut self,
        logs: &[Log],
        (before, after): (&dyn StateView, &EvmState),
        fee_parties: [Address; 2],
    ) {
        for log in logs {
            let (topics, data) = (log.topics(), &log.data.data);
            let words = topics.iter().map(|topic| &topic[..]).chain(data.chunks(32));
            let act = Act::Log { address: log.address, topics: topics.len(), bytes: data.len() };
            self.push(act, words.map(U256::from_be_slice));
        }
        let mut accounts = Vec::from_iter(after.iter().filter(|(_, it)| it.is_touched()));
        accounts.sort_by_key(|(address, _)| *address);
        for (&address, account) in accounts {
            if account.info.balance != before.account(address).balance
                && !fee_parties.contains(&address)
            {
                self.push(Act::Balance(address), [account.info.balance]);
            }
            if account.is_created() {
                self.push(Act::Code(address), [account.info.code_hash.into()]);
            }
            let slots = account.changed_storage_slots().map(|(key, it)| [*key, it.present_value]);
            let mut slots = Vec::from_iter(slots);
            slots.sort();
            slots.into_iter().for_each(|slot| self.push(Act::Slot(address), slot));
        }
    }

    /// Whether it would have done the same with any higher limit. Only reading the gas left, or a
    /// frame that fails for lack of it, could make a difference.
    pub fn ignores_gas(&self) -> bool {
        let has_failed = |act: &Act| {
            matches!(act, Act::Call { succeeded: false, .. } | Act::Create { succeeded: false })
        };
        !self.reads_gas && !self.acts.iter().any(has_failed)
    }

    pub fn calls_any_of(&self, addresses: &AddressSet) -> bool {
        self.acts.iter().any(|act| matches!(act, Act::Call { to, .. } if addresses.contains(to)))
    }

    /// Whether both made the same calls, logs and writes, whatever the values in them.
    pub fn has_acts_of(&self, other: &Self) -> bool {
        self.acts == other.acts
    }
}

/// What a transaction does with ample gas, from two runs whose limits differ a little.
pub struct Ample {
    pub most: Effects,
    /// `None` if it would be the same, since `most` [ignores gas](Effects::ignores_gas).
    pub less: Option<Effects>,
}

impl Ample {
    /// Whether a call ran out although it had a share of all the gas, and not a fixed allowance.
    pub fn starves_a_call(&self) -> bool {
        self.less.as_ref().is_some_and(|less| self.most.starved_gas > less.starved_gas)
    }

    /// A value that differs between the ample runs is a reading of the gas left, as in a contract
    /// that bills for gas. No other limit repeats it, so it may differ if the work is the same.
    pub fn is_matched_by(&self, run: &Effects) -> bool {
        let (most, less) = (&self.most, self.less.as_ref().unwrap_or(&self.most));
        let may_differ = most.has_acts_of(less) && run.instructions == most.instructions;
        let is_reading = |at: usize| may_differ && less.values[at] != most.values[at];
        run.has_acts_of(most)
            && (0..most.values.len()).all(|at| run.values[at] == most.values[at] || is_reading(at))
    }
}
