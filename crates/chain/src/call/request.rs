//! A transaction that is not signed yet, and what can be said of it before it runs.

use alloy_consensus::{
    SignableTransaction, TxEip1559, TxEip2930, TxEip7702, TxEnvelope, TxLegacy, TxType,
    TypedTransaction,
};
use alloy_eips::{
    Encodable2718,
    eip2930::AccessList,
    eip7702::{
        Authorization, RecoveredAuthority, RecoveredAuthorization, SignedAuthorization,
        constants::EIP7702_DELEGATION_DESIGNATOR,
    },
};
use alloy_primitives::{Address, Bytes, Signature, U256, map::AddressMap};
use kestrel_protocol::{Params, Reason, genesis::BASE_FEE};
use kestrel_rules::{StateView, validate};

use super::{CallError, Overrides};

/// An unsigned transaction. It runs at the sender's next nonce.
#[derive(Clone, Debug, Default)]
pub struct CallRequest {
    pub from: Address,
    /// `None` creates a contract.
    pub to: Option<Address>,
    pub value: U256,
    pub data: Bytes,
    /// At most, and by default, the chain's limit for one transaction.
    pub gas: Option<u64>,
    /// The fee cap or the gas price. The gas is limited to what the sender can pay for at this
    /// price. With 0 the call is free.
    pub max_fee: u128,
    /// The tip or the gas price.
    pub tip: u128,
    pub access_list: AccessList,
    pub authorizations: Vec<SignedAuthorization>,
    pub overrides: Overrides,
}

impl CallRequest {
    /// Whether it is small, and asks for nothing but a call.
    pub fn is_plain(&self) -> bool {
        const MOST_DATA_BYTES: usize = 1_024;
        /// The client packages list three addresses and keys, for a payment's ID and its deadline.
        const MOST_LISTED: usize = 8;
        let listed = self.access_list.iter().map(|entry| 1 + entry.storage_keys.len());
        self.to.is_some()
            && self.data.len() <= MOST_DATA_BYTES
            && listed.sum::<usize>() <= MOST_LISTED
            && self.authorizations.is_empty()
            && self.overrides.state.is_empty()
            && self.overrides.block.is_empty()
    }

    /// revm checks this too, but clients know only these words for it.
    pub(super) fn check_fee_cap(&self, base_fee: u64) -> Result<(), CallError> {
        let Self { max_fee, tip, .. } = *self;
        let problem = if tip > max_fee {
            validate::ValidationError::TipAboveMaxFee { tip, max_fee }.to_string()
        } else if max_fee < base_fee.into() {
            format!("max fee per gas less than block base fee: {max_fee} < {base_fee}")
        } else {
            return Ok(());
        };
        Err(CallError::Invalid(problem))
    }

    /// `None` for a creation of type 4, which cannot be. Type 3 is taken for type 2.
    pub fn into_transaction(
        self,
        kind: TxType,
        chain_id: u64,
        nonce: u64,
        gas_limit: u64,
    ) -> Option<TypedTransaction> {
        let CallRequest { value, data: input, access_list, authorizations, .. } = self;
        let (to, gas_price) = (self.to.into(), self.max_fee);
        let (max_fee_per_gas, max_priority_fee_per_gas) = (self.max_fee, self.tip);
        Some(match kind {
            TxType::Legacy => {
                TxLegacy { chain_id: Some(chain_id), nonce, gas_price, gas_limit, to, value, input }
                    .into()
            }
            TxType::Eip2930 => {
                TxEip2930 { chain_id, nonce, gas_price, gas_limit, to, value, access_list, input }
                    .into()
            }
            TxType::Eip7702 => TxEip7702 {
                to: self.to?,
                authorization_list: authorizations,
                chain_id,
                nonce,
                gas_limit,
                max_fee_per_gas,
                max_priority_fee_per_gas,
                value,
                access_list,
                input,
            }
            .into(),
            TxType::Eip1559 | TxType::Eip4844 => TxEip1559 {
                chain_id,
                nonce,
                gas_limit,
                max_fee_per_gas,
                max_priority_fee_per_gas,
                to,
                value,
                access_list,
                input,
            }
            .into(),
        })
    }

    /// Applies admission's rules to the longest transaction that signing this could give.
    pub(super) fn validate(&self, params: &Params, view: &dyn StateView) -> Result<(), CallError> {
        if kestrel_rules::blocked::is_blocked(view, self.from) {
            return Err(CallError::Refused(Reason::WalletBlocked));
        }
        let enough = u128::from(params.min_gas_price + BASE_FEE);
        let is_free = self.max_fee == 0 && self.tip == 0;
        let (max_fee, tip) = if is_free { (enough, enough) } else { (self.max_fee, self.tip) };
        let signature = Signature::new(U256::MAX, U256::MAX, true);
        let longest = |it: &SignedAuthorization| {
            SignedAuthorization::new_unchecked(
                it.inner().clone(),
                it.y_parity(),
                U256::MAX,
                U256::MAX,
            )
        };
        let authorizations = Vec::from_iter(self.authorizations.iter().map(longest));
        let delegates = self.to.is_some() && !authorizations.is_empty();
        let kind = if delegates { TxType::Eip7702 } else { TxType::Eip1559 };
        let (data, access_list, overrides) =
            (self.data.clone(), self.access_list.clone(), Overrides::default());
        let tx = Self { max_fee, tip, authorizations, data, access_list, overrides, ..*self }
            .into_transaction(
                kind,
                params.chain_id,
                view.account(self.from).nonce,
                params.limits.tx_gas,
            )
            .expect("it delegates only if it has a recipient");
        let tx = TxEnvelope::from(tx.into_signed(signature));
        validate::check(view.env().version, params, &tx.encoded_2718())?;
        Ok(())
    }

    /// Wallets estimate before they ask for a signature. An authorization that has none is taken
    /// to be the recipient's or the sender's, whichever its nonce fits, so that the delegate runs.
    pub(super) fn authorities(
        &self,
        view: &dyn StateView,
    ) -> Result<Vec<RecoveredAuthorization>, CallError> {
        let (mut all, mut counts) = (Vec::new(), AddressMap::<u64>::default());
        for (index, signed) in self.authorizations.iter().enumerate() {
            let fits = |signer: &Address| {
                let earlier = counts.get(signer).copied().unwrap_or(0);
                could_sign(view, *signer, signed, earlier + u64::from(*signer == self.from))
            };
            let guess = || self.to.into_iter().chain([self.from]).find(fits);
            let signer = signed.recover_authority().ok().or_else(guess);
            let signer = signer.ok_or(CallError::UnknownSigner { index })?;
            *counts.entry(signer).or_default() += 1;
            let signer = RecoveredAuthority::Valid(signer);
            all.push(RecoveredAuthorization::new_unchecked(signed.inner().clone(), signer));
        }
        Ok(all)
    }
}

/// `spent` is how many of `signer`'s nonces the transaction has used before this authorization.
fn could_sign(view: &dyn StateView, signer: Address, it: &Authorization, spent: u64) -> bool {
    let code = view.code(signer);
    view.account(signer).nonce.checked_add(spent) == Some(it.nonce)
        && (code.is_empty() || code.starts_with(&EIP7702_DELEGATION_DESIGNATOR))
}
