//! Runs calls one after another, in blocks that exist only for whoever asked.

use alloy_consensus::{
    Header, ReceiptEnvelope, Sealable, Sealed, TxEnvelope, TxReceipt,
    proofs::{calculate_receipt_root, calculate_transaction_root, calculate_withdrawals_root},
};
use alloy_primitives::{B256, Bloom, Log, U256};
use kestrel_protocol::{BlockHash, Changes};
use kestrel_rules::{StateView, evm};
use kestrel_state::{Side, State};
use revm::state::EvmState;

use super::{
    CallError, CallOutput, CallRequest, Overrides,
    overlay::Overlay,
    payer,
    trial::{Trial, stand_in_hash, step_s},
};
use crate::{Block, block::empty_header};

pub struct Simulator<'a> {
    overlay: Overlay<'a>,
    parent: BlockHash,
    /// The parent's state. The pending block's has not been hashed.
    trie: Option<State>,
    /// Whether calls must pay, and keep the rules of a send.
    validates: bool,
}

/// A call that has run. Nothing of it shows until it is [kept](Simulator::keep).
pub struct Attempt {
    pub result: Result<CallOutput, CallError>,
    pub gas_used: u64,
    pub gas_before_refunds: u64,
    pub logs: Vec<Log>,
    /// `logs`, with one more for each payment of coin.
    pub logs_and_transfers: Vec<Log>,
    pub writes: Writes,
}

#[derive(Default)]
pub struct Writes(EvmState);

impl<'a> Simulator<'a> {
    pub fn after(block: &'a Block, validates: bool) -> Self {
        let (parent, trie) = (block.hash(), Some(block.state.aside(Side::Draft)));
        Self { parent, trie, ..Self::after_pending(block, validates) }
    }

    /// After the block with this hash, whose trie is no longer kept. Its blocks have zero for a state root.
    pub fn after_past(view: &'a dyn StateView, parent: BlockHash, validates: bool) -> Self {
        Self { parent, ..Self::after_pending(view, validates) }
    }

    /// Its blocks have zero for a state root.
    pub fn after_pending(view: &'a dyn StateView, validates: bool) -> Self {
        let overlay = Overlay::new(view, &Overrides::default());
        Self { overlay, parent: stand_in_hash(view.number()), trie: None, validates }
    }

    /// The state after the last call that was kept, in the last block that was opened.
    pub fn view(&self) -> &dyn StateView {
        &self.overlay
    }

    pub fn gas_limit(&self) -> u64 {
        self.overlay.block.gas_limit
    }

    /// Starts the next block. Of its parent's fields it inherits the fee recipient and the gas limit.
    pub fn open(&mut self, overrides: &Overrides) {
        let (overlay, validates) = (&mut self.overlay, self.validates);
        overlay.hashes.insert(overlay.number(), self.parent);
        let (parent, usual) = (&overlay.block, evm::block_env(overlay.env()));
        let timestamp = overlay.timestamp().saturating_add(step_s(&overlay.env().params));
        overlay.block = revm::context::BlockEnv {
            number: parent.number + U256::ONE,
            timestamp: U256::from(timestamp),
            beneficiary: parent.beneficiary,
            gas_limit: parent.gas_limit,
            basefee: if validates { usual.basefee } else { 0 },
            ..usual
        };
        overlay.apply(overrides);
    }

    /// A call that cannot start is an error. The request's own overrides are not read.
    pub fn run(&self, request: &CallRequest) -> Result<Attempt, CallError> {
        let (view, params) = (&self.overlay, &self.overlay.env().params);
        if self.validates {
            request.check_fee_cap(view.base_fee())?;
            request.validate(params, view)?;
        }
        let mut trial = Trial::new(params, view, request)?;
        if request.gas.is_some() && trial.is_short_of_funds {
            return Err(trial.out_of_gas());
        }
        let mut run = trial.run(trial.most_gas, payer(request)).started()?;
        let sender = &mut run.state.get_mut(&request.from).expect("a run loads its sender").info;
        let too_little = CallError::FeeLeavesTooLittle { gas: run.gas_used };
        sender.balance = sender.balance.checked_sub(run.loan).ok_or(too_little)?;
        Ok(Attempt {
            result: run.result,
            gas_used: run.gas_used,
            gas_before_refunds: run.gas_before_refunds,
            logs: run.logs,
            logs_and_transfers: run.transfers.logs,
            writes: Writes(run.state),
        })
    }

    pub fn keep(&mut self, Writes(state): Writes) {
        self.overlay.commit(state);
    }

    /// Ends the block that was opened with `overrides`. `apply` is [`State::apply`], on threads of the
    /// caller's choice.
    pub fn seal(
        &mut self,
        overrides: &Overrides,
        txs: &[TxEnvelope],
        receipts: &[ReceiptEnvelope],
        apply: fn(&State, &Changes) -> State,
    ) -> Sealed<Header> {
        let overlay = &mut self.overlay;
        let withdrawals = overrides.block.withdrawals.as_ref().map_or(&[][..], |all| all);
        withdrawals.iter().for_each(|it| overlay.credit(it.address, it.amount_wei()));
        self.trie = self.trie.take().map(|trie| apply(&trie, &overlay.take_changes()));
        let header = Header {
            parent_hash: self.parent,
            number: overlay.number(),
            timestamp: overlay.timestamp(),
            beneficiary: overlay.block.beneficiary,
            gas_limit: overlay.block.gas_limit,
            base_fee_per_gas: Some(overlay.base_fee()),
            mix_hash: overlay.block.prevrandao.unwrap_or_default(),
            parent_beacon_block_root: Some(overrides.block.beacon_root.unwrap_or_default()),
            state_root: self.trie.as_ref().map_or(B256::ZERO, State::root),
            transactions_root: calculate_transaction_root(txs),
            receipts_root: calculate_receipt_root(receipts),
            withdrawals_root: Some(calculate_withdrawals_root(withdrawals)),
            logs_bloom: receipts.iter().fold(Bloom::ZERO, |all, it| all | it.bloom()),
            gas_used: receipts.last().map_or(0, ReceiptEnvelope::cumulative_gas_used),
            ..empty_header()
        };
        let header = header.seal_slow();
        self.parent = header.hash();
        header
    }
}
