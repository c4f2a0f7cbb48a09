//! Reading, for a whole wave at once, the balances that its token transfers on the EVM will probably touch.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::map::{AddressMap, HashMap};
use alloy_primitives::{Address, U256, keccak256};
use kestrel_crypto::keccak_each;
use kestrel_rules::Tx;

use crate::known_hashes::MappingEntry;
use crate::layer::{Hashed, Slot};
use crate::overlay::Overlay;

/// The selector of ERC-20's `transfer(address,uint256)`.
const TRANSFER: [u8; 4] = [0xa9, 0x05, 0x9c, 0xbb];
/// A token's balances are looked for among this many of its first variables.
const VARIABLES: u8 = 8;

/// Gives those balances cells, and returns their hashes by each transfer's index. A wrong guess changes
/// no result. `None` if the top layer is full.
pub(crate) fn read(
    state: &mut Overlay,
    txs: &[(&Tx, TxEnvelope)],
    has_no_path: impl Fn(usize) -> bool,
) -> Option<HashMap<usize, [(MappingEntry, U256); 2]>> {
    let mut transfers = AddressMap::<(Vec<usize>, Vec<Address>)>::default();
    for (index, (tx, envelope)) in txs.iter().enumerate().filter(|(index, _)| has_no_path(*index)) {
        let payee = envelope.input().strip_prefix(&TRANSFER).and_then(|it| it.get(12..32));
        if let Some((token, payee)) = envelope.to().zip(payee) {
            let (indices, holders) = transfers.entry(token).or_default();
            indices.push(index);
            holders.extend([tx.sender, Address::from_slice(payee)]);
        }
    }
    let mut hashes = HashMap::default();
    for (token, (indices, holders)) in transfers {
        let Some(variable) = balances_variable(state, token, &holders) else { continue };
        let entry = |at: usize| MappingEntry { key: holders[at], variable };
        let slots = keccak_each((0..holders.len()).map(|at| entry(at).preimage())).into_iter();
        let slots = Vec::from_iter(slots.map(|slot| Hashed::<Slot>::from((token, slot.into()))));
        state.view().clone().cells_of_slots(state.storage_in_trie(token), &slots)?;
        let both = |at: usize| [2 * at, 2 * at + 1].map(|at| (entry(at), slots[at].key.1));
        hashes.extend(indices.into_iter().enumerate().map(|(at, index)| (index, both(at))));
    }
    Some(hashes)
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
