//! What one step does: which transactions are included, refused or queued.

use std::sync::Arc;

use alloy_consensus::TxEnvelope;
use alloy_primitives::Address;
use kestrel_protocol::{Position, Reason, TxLegs};

use super::PendingBlock;
use crate::cross_block::Edit;
use crate::evm::{self, Executed};
use crate::sender_limits::{SenderLimit, heavy_gas};
use crate::speculation::Speculation;
use crate::{Denials, Receipt, Refusal, Tx, legs, validate};

/// Why a transaction at its sender's next nonce is not included.
struct Dropped {
    reason: Reason,
    /// Gas that was executed and that nobody pays for.
    wasted_gas: u64,
}

impl From<Reason> for Dropped {
    fn from(reason: Reason) -> Self {
        Self { reason, wasted_gas: 0 }
    }
}

/// A transaction that passed the stateless checks.
#[allow(clippy::large_enum_variant, reason = "it only lives on the stack")]
enum Checked {
    Speculated(Speculation),
    Decoded(TxEnvelope),
}

impl PendingBlock {
    /// Moves the clock to a step's timestamp, and takes its transaction if it has one.
    pub(super) fn advance(
        &mut self,
        timestamp_ms: u64,
        arrival: Option<&Arc<Tx>>,
        denials: &Denials,
    ) {
        self.totals.now_ms = timestamp_ms;
        // What a full parent left over comes first.
        self.run_ready(denials);
        self.expire();
        if let Some(tx) = arrival {
            self.take(tx, denials);
            self.run_ready(denials);
        }
    }

    fn run_ready(&mut self, denials: &Denials) {
        while let Some(position) = self.cross_block.first_ready().filter(|_| !self.is_full()) {
            let tx = self.unpark(position);
            self.take(&tx, denials);
        }
    }

    fn expire(&mut self) {
        let (now_ms, carry_ms) = (self.totals.now_ms, self.params.carry_ms);
        while let Some(position) = self.cross_block.first_expired(now_ms, carry_ms) {
            let tx = self.unpark(position);
            self.refuse(&tx, Reason::NonceGap);
        }
        while let Some(sender) = self.cross_block.first_forgiven(now_ms, carry_ms) {
            self.edit(Edit::SenderLimit(sender, None));
        }
    }

    /// Includes, refuses or queues one transaction.
    fn take(&mut self, tx: &Arc<Tx>, denials: &Denials) {
        self.record_work();
        let speculated = self.speculations.take(tx.position).map(Checked::Speculated);
        let decode = || validate::check(&self.params, &tx.raw).ok().map(Checked::Decoded);
        let Some(checked) = speculated.or_else(decode) else {
            return self.refuse(tx, Reason::InvalidTransaction);
        };
        let next_nonce = self.state.account(tx.sender).nonce;
        if tx.nonce < next_nonce {
            self.refuse(tx, Reason::NonceUsed);
        } else if tx.nonce > next_nonce && self.sender_limit(tx).blocks(next_nonce) {
            self.refuse(tx, Reason::EarlierTransactionRefused);
        } else if tx.nonce > next_nonce || self.is_full() {
            self.queue(tx, tx.nonce == next_nonce);
        } else if let Err(dropped) = self.execute(tx, checked, denials) {
            self.set_back(tx, dropped);
        }
    }

    fn execute(
        &mut self,
        tx: &Arc<Tx>,
        checked: Checked,
        denials: &Denials,
    ) -> Result<(), Dropped> {
        self.sender_limit(tx).check_budgets()?;
        let (before, timestamp) = (self.state.point(), self.timestamp());
        let executed = match checked {
            Checked::Decoded(envelope) => self.run(tx, &envelope)?,
            Checked::Speculated(speculation) => {
                match self.speculations.replay(speculation, timestamp, &mut self.state) {
                    Some(executed) => executed,
                    None => self.run(tx, &tx.envelope().expect("it was rehearsed"))?,
                }
            }
        };
        let execution = before..self.state.point();
        self.state.update(self.params.operator, |account| account.balance += executed.fee);
        self.totals.gas += executed.gas_used;

        let legs =
            TxLegs { tx: tx.hash, position: self.end(), legs: legs::from_logs(&executed.logs) };
        if let Err(reason) = self.judge(&executed, &legs, denials) {
            self.state.rewind(before);
            return Err(Dropped { reason, wasted_gas: executed.gas_used });
        }
        self.totals.timestamp = Some(timestamp);
        if tx.position == self.end() && legs.legs.is_empty() && executed.authorities.is_empty() {
            self.keep_repeatable(execution, &executed);
        }
        self.include(tx, executed, legs);
        Ok(())
    }

    fn run(&mut self, tx: &Tx, envelope: &TxEnvelope) -> Result<Executed, Reason> {
        if self.state.account(tx.sender).balance < validate::max_cost(envelope) {
            return Err(Reason::InsufficientFunds);
        }
        evm::execute(&self.params, self.timestamp(), &mut self.state, tx.sender, envelope)
            .ok_or(Reason::InvalidTransaction)
    }

    /// Decides whether a transaction that Ethereum would take may stay.
    fn judge(
        &mut self,
        executed: &Executed,
        legs: &TxLegs,
        denials: &Denials,
    ) -> Result<(), Reason> {
        if !executed.flow.is_explained_by(&legs.legs) {
            return Err(Reason::CashBurnt);
        }
        if legs.legs.is_empty() {
            return Ok(());
        }
        if legs.legs.len() > self.params.limits.tx_legs as usize {
            return Err(Reason::TooManyLegs);
        }
        self.totals.legs += legs.legs.len() as u32;
        match denials.of(legs) {
            Some(denial) => {
                self.denials.push(denial.clone());
                Err(denial.reason)
            }
            None => Ok(()),
        }
    }

    fn include(&mut self, tx: &Arc<Tx>, executed: Executed, legs: TxLegs) {
        let Executed { success, gas_used, storage_gas, logs, authorities, .. } = executed;
        let heavy = heavy_gas(gas_used, storage_gas, &logs);
        let gas_before = self.receipts.last().map_or(0, |receipt| receipt.cumulative_gas_used);
        self.receipts.push(Receipt {
            success,
            gas_used,
            cumulative_gas_used: gas_before + gas_used,
            logs,
        });
        self.txs.push(tx.clone());
        self.totals.bytes += tx.raw.len() as u64;
        if !legs.legs.is_empty() {
            self.legs.push(legs);
        }
        if heavy > 0 {
            self.edit(Edit::SenderLimit(tx.sender, Some(self.sender_limit(tx).after_heavy(heavy))));
        }
        self.release(tx.sender, tx.nonce);
        for (authority, old_nonce) in authorities {
            self.release(authority, old_nonce);
        }
    }

    /// Readies the queued transactions that `sender`'s nonce has reached since it was `old_nonce`.
    fn release(&mut self, sender: Address, old_nonce: u64) {
        let due = self.cross_block.queued_from(sender, old_nonce + 1);
        let due = due.take_while(|tx| tx.nonce <= self.nonce(sender)).map(|tx| tx.position);
        for position in due.collect::<Vec<_>>() {
            let tx = self.unpark(position);
            self.edit(Edit::Enqueue { tx, ready: true });
        }
    }

    /// Refuses a transaction at its sender's next nonce, and with it the sender's later ones.
    fn set_back(&mut self, tx: &Arc<Tx>, dropped: Dropped) {
        self.refuse(tx, dropped.reason);
        let sender_limit = self.sender_limit(tx).after_refusal(tx.nonce, dropped.wasted_gas);
        self.edit(Edit::SenderLimit(tx.sender, Some(sender_limit)));
        let later = self.cross_block.queued_from(tx.sender, tx.nonce + 1).map(|tx| tx.position);
        for position in later.collect::<Vec<_>>() {
            let tx = self.unpark(position);
            self.refuse(&tx, Reason::EarlierTransactionRefused);
        }
    }

    fn refuse(&mut self, tx: &Arc<Tx>, reason: Reason) {
        self.record_work();
        self.totals.bytes += tx.raw.len() as u64;
        let next_nonce = self.state.account(tx.sender).nonce;
        self.refusals.push(Refusal { tx: tx.clone(), reason, next_nonce, position: self.end() });
    }

    fn queue(&mut self, tx: &Arc<Tx>, ready: bool) {
        self.edit(Edit::Enqueue { tx: tx.clone(), ready });
        while let Some(position) = self.cross_block.first_excess() {
            let tx = self.unpark(position);
            self.refuse(&tx, Reason::NonceGap);
        }
    }

    fn unpark(&mut self, position: Position) -> Arc<Tx> {
        let tx = self.cross_block.queued_at(position).clone();
        self.edit(Edit::Dequeue(position));
        tx
    }

    fn sender_limit(&self, tx: &Tx) -> SenderLimit {
        self.cross_block.sender_limit(tx.sender, self.totals.now_ms)
    }

    fn edit(&mut self, edit: Edit) {
        self.cross_block_undo.push(self.cross_block.apply(edit));
    }

    fn record_work(&mut self) {
        self.totals.first_work.get_or_insert(self.totals.end);
    }
}
