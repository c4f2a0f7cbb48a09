//! Reading, for a whole batch at once, what its transactions will probably touch.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::map::AddressMap;
use alloy_primitives::{Address, U256, keccak256};
use kestrel_crypto::keccak_each;
use kestrel_rules::Tx;

use crate::layer::Slot;
use crate::overlay::{Access, Overlay};
use crate::table::Hashed;

/// The selector of ERC-20's `transfer(address,uint256)`.
const TRANSFER: [u8; 4] = [0xa9, 0x05, 0x9c, 0xbb];
/// A token's balances are looked for among this many of its first variables.
const VARIABLES: u8 = 8;

/// One transaction's. A wrong guess changes no result.
pub(crate) struct Guess {
    /// The sender, and the recipient unless that is a token.
    pub accounts: [Option<Access<Address>>; 2],
    /// Both balances of a token transfer.
    pub balances: Option<[Access<Slot>; 2]>,
}

pub(crate) fn read(state: &mut Overlay, txs: &[(&Tx, TxEnvelope)]) -> Vec<Guess> {
    let mut addresses = Vec::<Hashed<Address>>::with_capacity(2 * txs.len());
    let mut transfers = AddressMap::<(Vec<usize>, Vec<Address>)>::default();
    let mut has_recipient = vec![false; txs.len()];
    for (index, (tx, envelope)) in txs.iter().enumerate() {
        addresses.push(tx.sender.into());
        let Some(to) = envelope.to() else { continue };
        if let Some(payee) = envelope.input().strip_prefix(&TRANSFER).and_then(|it| it.get(12..32))
        {
            let (indices, holders) = transfers.entry(to).or_default();
            indices.push(index);
            holders.extend([tx.sender, Address::from_slice(payee)]);
        } else {
            addresses.push(to.into());
            has_recipient[index] = true;
        }
    }
    let found = state.view().accounts(&addresses).into_iter().zip(addresses);
    let mut found = found.map(|(found, key)| Access { key, found, written: None });
    let guess = |has_recipient: bool| Guess {
        accounts: [found.next(), has_recipient.then(|| found.next()).flatten()],
        balances: None,
    };
    let mut guesses = Vec::from_iter(has_recipient.into_iter().map(guess));
    for (token, (indices, holders)) in transfers {
        for (index, both) in indices.into_iter().zip(balances(state, token, &holders).as_chunks().0)
        {
            guesses[index].balances = Some(*both);
        }
    }
    guesses
}

/// Solidity keeps a mapping's entry at the hash of its key and the variable's number. The balances
/// are taken to be the first mapping in which the first of `holders`, a payer, has an entry.
fn balances(state: &mut Overlay, token: Address, holders: &[Address]) -> Vec<Access<Slot>> {
    let entry = |holder: &Address, variable: u8| {
        let mut words = [0; 64];
        words[12..32].copy_from_slice(holder.as_slice());
        words[63] = variable;
        words
    };
    let is_held = |variable: &u8| {
        let slot = U256::from_be_bytes(keccak256(entry(&holders[0], *variable)).0);
        !state.peek_slot(&(token, slot).into()).is_zero()
    };
    // For a few transfers the search would cost more than it saves.
    let worthwhile = holders.len() > VARIABLES.into();
    let Some(variable) = (0..VARIABLES).filter(|_| worthwhile).find(is_held) else {
        return Vec::new();
    };
    let slots = keccak_each(holders.iter().map(|holder| entry(holder, variable))).into_iter();
    let slots = Vec::from_iter(slots.map(|slot| Hashed::<Slot>::from((token, slot.into()))));
    let view = state.view().clone();
    let found = view.slots(state.storage_in_trie(token), &slots).into_iter().zip(slots);
    found.map(|(found, key)| Access { key, found, written: None }).collect()
}
