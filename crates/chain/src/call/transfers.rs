//! A run's logs, with one more for each payment of coin, as `traceTransfers` asks.

use alloy_primitives::{Address, Log, U256, address};
use alloy_sol_types::{SolEvent, sol};
use revm::Inspector;
use revm::interpreter::{CallInputs, CallOutcome, CallScheme, CreateInputs, CreateOutcome};

/// ERC-7528's address for a chain's own coin.
pub const COIN: Address = address!("0xEeeeeEeeeEeEeeEeEeEeeEEEeeeeEeeeeeeeEEeE");

sol!(event Transfer(address indexed from, address indexed to, uint256 value););

#[derive(Default)]
pub struct Transfers {
    pub logs: Vec<Log>,
    /// Where the logs of each open frame start.
    starts: Vec<usize>,
}

fn payment(from: Address, to: Address, value: U256) -> Option<Log> {
    (!value.is_zero())
        .then(|| Log { address: COIN, data: Transfer { from, to, value }.encode_log_data() })
}

impl Transfers {
    /// Whoever paid coin to another, or was paid.
    pub fn payers_and_payees(&self) -> impl Iterator<Item = Address> {
        let payments = self.logs.iter().filter_map(|log| match *log.topics() {
            [_, from, to] if log.address == COIN && from != to => Some([from, to]),
            _ => None,
        });
        payments.flatten().map(Address::from_word)
    }

    fn end_frame(&mut self, has_succeeded: bool, payment: Option<Log>) {
        let start = self.starts.pop().expect("a frame that ends has started");
        if !has_succeeded {
            self.logs.truncate(start);
        } else if let Some(payment) = payment {
            self.logs.insert(start, payment);
        }
    }
}

impl<Context> Inspector<Context> for Transfers {
    fn log(&mut self, _: &mut Context, log: Log) {
        self.logs.push(log);
    }

    fn call(&mut self, _: &mut Context, _: &mut CallInputs) -> Option<CallOutcome> {
        self.starts.push(self.logs.len());
        None
    }

    fn call_end(&mut self, _: &mut Context, call: &CallInputs, outcome: &mut CallOutcome) {
        let value = if call.scheme == CallScheme::Call { call.call_value() } else { U256::ZERO };
        self.end_frame(outcome.result.is_ok(), payment(call.caller, call.target_address, value));
    }

    fn create(&mut self, _: &mut Context, _: &mut CreateInputs) -> Option<CreateOutcome> {
        self.starts.push(self.logs.len());
        None
    }

    fn create_end(&mut self, _: &mut Context, call: &CreateInputs, outcome: &mut CreateOutcome) {
        let paid = outcome.address.and_then(|to| payment(call.caller(), to, call.value()));
        self.end_frame(outcome.result.is_ok(), paid);
    }

    fn selfdestruct(&mut self, contract: Address, heir: Address, value: U256) {
        self.logs.extend(payment(contract, heir, value));
    }
}
