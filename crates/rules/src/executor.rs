//! What the rules need of whatever runs transactions.

use alloy_consensus::TxEnvelope;
use alloy_primitives::{Address, Log, U256};
use kestrel_protocol::{Changes, Leg, LegKind, Params, Position, Reason, gateway};
use revm::context::result::ExecutionResult;
use revm::state::Account;

use crate::blocked::Parties;
use crate::meter::{self, Work};
use crate::{AccountView, BlockEnv, Step, Tx, validate, words};

/// One block's state, on which transactions run as Ethereum would run them. It decides no rule of
/// this chain, and any two executors give the same results.
pub trait Executor {
    /// Sets the block that later transactions see. No write stands when this is called.
    fn enter(&mut self, env: &BlockEnv);

    /// Announces the step at `position`, which is the first of `upcoming`. It changes no result.
    fn hint(&mut self, _position: Position, _upcoming: &[&Step]) {}

    fn account(&self, address: Address) -> AccountView;

    /// The nonce that `tx` needs. For the step that was announced last, that may be quicker to find.
    fn next_nonce(&self, tx: &Tx) -> u64 {
        self.account(tx.sender).nonce
    }

    /// Runs a transaction that has its sender's next nonce. Nothing of it shows in the state until
    /// [`Executor::commit`], so one that is refused, or waits for an answer, has nothing to undo.
    ///
    /// If its work is over `limit`, an executor may either give up or finish it.
    fn execute(&mut self, tx: &Tx, limit: Work) -> Result<Executed, NotExecuted>;

    /// [`Executor::execute`] for a caller that has other things to do. `None` while
    /// the transaction is still running. The caller then asks again, unless it rolls back first.
    fn execute_long(&mut self, tx: &Tx, limit: Work) -> Option<Result<Executed, NotExecuted>> {
        Some(self.execute(tx, limit))
    }

    /// Whether [`Executor::execute_plain`] is worth asking.
    fn has_plans(&self) -> bool {
        false
    }

    /// [`Executor::execute`] for the step that was announced last, if that is quick, it has its sender's
    /// next nonce, and its result is [plain](Executed::is_plain). It may give `None` for any reason.
    fn execute_plain(&mut self, _tx: &Tx) -> Option<Plain> {
        None
    }

    /// Makes the writes of the transaction that was executed last, with no other write since.
    fn commit(&mut self);

    /// Raises a balance, as an EIP-4895 withdrawal does.
    fn credit(&mut self, address: Address, amount: U256);

    /// Writes accounts outside any transaction. It deletes none, and clears no storage.
    fn install(&mut self, changes: Changes);

    /// Names this moment for [`Executor::rollback`].
    fn savepoint(&self) -> usize;

    fn rollback(&mut self, to: usize);
}

/// Why a transaction did not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotExecuted {
    /// It fails [`validate::check`].
    Malformed,
    /// Its sender cannot pay [`validate::max_cost`].
    Unfunded,
    /// Ethereum would not take it in this state, as when its sender is a contract.
    Rejected,
    /// None of the above, and its work is over the limit.
    OverLimit,
}

impl Tx {
    /// The first check of [`Executor::execute`].
    pub fn validated(&self, env: &BlockEnv) -> Result<TxEnvelope, NotExecuted> {
        validate::check(env.version, &env.params, &self.raw).map_err(|_| NotExecuted::Malformed)
    }
}

impl AccountView {
    /// The second check of [`Executor::execute`].
    pub fn can_pay_for(&self, tx: &TxEnvelope) -> Result<(), NotExecuted> {
        if self.balance < validate::max_cost(tx) { Err(NotExecuted::Unfunded) } else { Ok(()) }
    }
}

/// What a transaction did.
#[derive(Clone, Debug, Default)]
pub struct Executed {
    pub success: bool,
    pub gas_used: u64,
    /// What [`meter::run`] counts for it.
    pub work: Work,
    /// The price of writing, once each, the slots that it changed. Only version 1 uses it.
    pub storage_gas: u64,
    pub logs: Vec<Log>,
    /// What all balances gained together, and what the gateway's did, modulo 2^256.
    total_gain: U256,
    gateway_gain: U256,
    /// Accounts other than the sender whose nonce rose, each with its nonce before.
    pub(crate) authorities: Vec<(Address, u64)>,
    /// Whether the sender's nonce rose by more than the transaction's own.
    pub(crate) spent_further_nonces: bool,
    pub(crate) parties: Parties,
    /// The wrapping sum of [`payout`](crate::repeats::payout) over the coin that its code paid.
    pub payouts: u32,
}

/// All that the rules need of a [plain](Executed::is_plain) result.
pub struct Plain {
    pub success: bool,
    pub gas_used: u64,
    pub work: Work,
    pub logs: Vec<Log>,
    /// The one account besides its sender whose coin it moved.
    pub payee: Option<Address>,
    pub payouts: u32,
}

impl Executed {
    /// Whether it made no leg, conserved cash, and spent no nonce but its own.
    pub fn is_plain(&self, base_fee: u64) -> bool {
        self.logs.iter().all(|log| log.address != gateway::ADDRESS)
            && self.conserves_cash(base_fee, &[])
            && self.authorities.is_empty()
            && !self.spent_further_nonces
    }

    /// For one that [is plain](Self::is_plain). `None` if it moved the coin of several.
    #[inline(always)]
    pub fn into_plain(self) -> Option<Plain> {
        let Self { success, gas_used, work, logs, parties, payouts, .. } = self;
        let payee = match parties[..] {
            [] => None,
            [payee] => Some(payee),
            _ => return None,
        };
        Some(Plain { success, gas_used, work, logs, payee, payouts })
    }

    /// A payment between two accounts with no code. The caller records each balance that it changed.
    #[inline(always)]
    pub fn payment(to: Address, value: U256, creates_account: bool) -> Self {
        let work = meter::payment(creates_account);
        let parties = if value.is_zero() { Parties::new() } else { Parties::from_buf([to]) };
        Self { success: true, gas_used: crate::evm::TRANSFER_GAS, work, parties, ..Self::default() }
    }

    /// Another run of the same instructions, which spent no nonce but its own. The caller records each
    /// balance that it changed.
    #[inline(always)]
    pub fn again(&self, gas_used: u64, logs: Vec<Log>) -> Self {
        let Self { success, work, storage_gas, .. } = *self;
        let parties = Parties::from_slice(&self.parties);
        Self { success, gas_used, work, storage_gas, logs, parties, ..Self::default() }
    }

    /// revm's result. The caller records each account that it touched.
    pub fn new(result: ExecutionResult, work: Work) -> Self {
        let (success, gas_used) = (result.is_success(), result.tx_gas_used());
        let logs = if success { result.into_logs() } else { Vec::new() };
        Self { success, gas_used, work, logs, ..Self::default() }
    }

    /// [`Self::record_balance`] for an account that has paid and received so much.
    #[inline(always)]
    pub fn record_coin(&mut self, address: Address, paid: u128, received: u128) {
        let gain = words::wrapping_sub(words::word(received), words::word(paid));
        self.total_gain = words::wrapping_add(self.total_gain, gain);
        if address == gateway::ADDRESS {
            self.gateway_gain = words::wrapping_add(self.gateway_gain, gain);
        }
    }

    pub fn record_balance(&mut self, address: Address, before: U256, after: U256) {
        let gain = after.wrapping_sub(before);
        self.total_gain = self.total_gain.wrapping_add(gain);
        if address == gateway::ADDRESS {
            self.gateway_gain = self.gateway_gain.wrapping_add(gain);
        }
    }

    /// Records what revm did to one account in `sender`'s transaction, and returns the account.
    pub fn record(
        &mut self,
        sender: Address,
        address: Address,
        before: AccountView,
        account: &Account,
    ) -> AccountView {
        let info = &account.info;
        let after = if account.is_selfdestructed() {
            AccountView::default()
        } else {
            AccountView { nonce: info.nonce, balance: info.balance, code_hash: info.code_hash }
        };
        for (_, slot) in account.changed_storage_slots() {
            self.storage_gas += if slot.original_value.is_zero() { 22_100 } else { 5_000 };
        }
        self.record_balance(address, before.balance, after.balance);
        if address != sender && after.nonce > before.nonce {
            self.authorities.push((address, before.nonce));
        }
        self.spent_further_nonces |= address == sender && after.nonce > before.nonce + 1;
        after
    }

    /// Fails if the chain refuses a transaction that did this, whatever Harrowgate says of `legs`.
    pub fn check(&self, params: &Params, base_fee: u64, legs: &[Leg]) -> Result<(), Reason> {
        if !self.conserves_cash(base_fee, legs) {
            Err(Reason::CashBurnt)
        } else if legs.len() > params.limits.tx_legs as usize {
            Err(Reason::TooManyLegs)
        } else {
            Ok(())
        }
    }

    /// Whether only the base fee was burnt, and only `legs` moved cash in or out of circulation.
    /// `SELFDESTRUCT` can break both: it burns a new contract's balance, or forces it on the gateway.
    pub fn conserves_cash(&self, base_fee: u64, legs: &[Leg]) -> bool {
        let by_legs = legs.iter().fold(U256::ZERO, |sum, leg| match leg.kind {
            LegKind::Withdrawal => sum.wrapping_add(U256::from(leg.amount)),
            LegKind::Deposit => sum.wrapping_sub(U256::from(leg.amount)),
        });
        let burnt = U256::from(u128::from(base_fee) * u128::from(self.gas_used));
        self.total_gain.wrapping_add(burnt).is_zero() && self.gateway_gain == by_legs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_is_plain_only_with_no_leg_no_lost_cash_and_no_other_nonce() {
        let with = |change: fn(&mut Executed)| {
            let mut executed = Executed::payment(Address::ZERO, U256::ONE, false);
            executed.record_coin(Address::ZERO, 7 * u128::from(executed.gas_used), 0);
            change(&mut executed);
            executed.is_plain(7)
        };
        assert!(with(|it| it.logs.push(Log::default())));
        assert!(!with(|it| it.logs.push(Log { address: gateway::ADDRESS, ..Log::default() })));
        assert!(!with(|it| it.record_coin(Address::ZERO, 1, 0)));
        assert!(!with(|it| it.authorities.push((Address::ZERO, 0))));
        assert!(!with(|it| it.spent_further_nonces = true));
    }
}
