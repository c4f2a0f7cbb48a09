//! Reading, for a whole batch at once, what its transactions will probably touch.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::map::AddressMap;
use alloy_primitives::{Address, keccak256};
use kestrel_crypto::keccak_each;
use kestrel_rules::Tx;

use crate::known_hashes::{KnownHashes, MappingEntry};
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
    pub hashes: KnownHashes,
}

/// Of one that `has_path`, it reads only the sender.
pub(crate) fn read(
    state: &mut Overlay,
    txs: &[(&Tx, TxEnvelope)],
    has_path: impl Fn(usize) -> bool,
) -> Vec<Guess> {
    let mut addresses = Vec::<Hashed<Address>>::with_capacity(2 * txs.len());
    let mut transfers = AddressMap::<(Vec<usize>, Vec<Address>)>::default();
    let mut has_recipient = vec![false; txs.len()];
    for (index, (tx, envelope)) in txs.iter().enumerate() {
        addresses.push(tx.sender.into());
        let Some(to) = envelope.to().filter(|_| !has_path(index)) else { continue };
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
        hashes: None,
    };
    let mut guesses = Vec::from_iter(has_recipient.into_iter().map(guess));
    for (token, (indices, holders)) in transfers {
        let Some(variable) = balances_variable(state, token, &holders) else { continue };
        let entry = |at: usize| MappingEntry { key: holders[at], variable };
        let balances = read_entries(state, token, (0..holders.len()).map(entry));
        for (at, (index, both)) in indices.into_iter().zip(balances.as_chunks().0).enumerate() {
            guesses[index].balances = Some(*both);
            guesses[index].hashes = Some([0, 1].map(|it| (entry(2 * at + it), both[it].key.key.1)));
        }
    }
    guesses
}

/// The balances are taken to be the first mapping in which the first of `holders`, a payer, has an
/// entry.
fn balances_variable(state: &mut Overlay, token: Address, holders: &[Address]) -> Option<u8> {
    let is_held = |&variable: &u8| {
        let slot = keccak256(MappingEntry { key: holders[0], variable }.preimage());
        !state.peek_slot(&(token, slot.into()).into()).is_zero()
    };
    // For a few transfers the search would cost more than it saves.
    let worthwhile = holders.len() > VARIABLES.into();
    (0..VARIABLES).filter(|_| worthwhile).find(is_held)
}

fn read_entries(
    state: &mut Overlay,
    token: Address,
    entries: impl Iterator<Item = MappingEntry>,
) -> Vec<Access<Slot>> {
    let slots = keccak_each(entries.map(MappingEntry::preimage)).into_iter();
    let slots = Vec::from_iter(slots.map(|slot| Hashed::<Slot>::from((token, slot.into()))));
    let view = state.view().clone();
    let found = view.slots(state.storage_in_trie(token), &slots).into_iter().zip(slots);
    found.map(|(found, key)| Access { key, found, written: None }).collect()
}
