//! Taking a batch's calls along their paths together.
//!
//! Each goes on until it needs a hash or a slot. The hashes of one round then fill the processor's
//! vector lanes, and the cache misses of its reads overlap.

use std::ops::Range;
use std::sync::Arc;

use alloy_consensus::TxEnvelope;
use alloy_primitives::map::{AddressMap, HashMap};
use alloy_primitives::{Address, U256};
use kestrel_crypto::Messages;
use kestrel_rules::{BlockEnv, Tx};

use crate::layer::Slot;
use crate::overlay::{Access, Overlay};
use crate::paths::{Call, Cursor, Kind, Path, Stop, Text, Tree};
use crate::table::Hashed;

#[derive(Default)]
pub(crate) struct Followed {
    /// For each transaction that came to a path's end, that path's place in `paths`, and its registers.
    pub ends: Vec<Option<(usize, Range<usize>)>>,
    pub paths: Vec<Arc<Path>>,
    pub registers: Vec<U256>,
    /// Those whose code was checked.
    pub contracts: AddressMap<Access<Address>>,
}

struct Runner<'a> {
    index: usize,
    tree: &'a Tree,
    call: Call<'a>,
    cursor: Cursor,
    registers: Range<usize>,
}

/// What the runners wait for, each with the place of its register among all of them.
#[derive(Default)]
struct Wanted<'a> {
    hashes: Vec<(usize, &'a Text, Range<usize>)>,
    slots: AddressMap<(Vec<usize>, Vec<Hashed<Slot>>)>,
}

pub(crate) fn follow(state: &mut Overlay, env: &BlockEnv, txs: &[(&Tx, TxEnvelope)]) -> Followed {
    let kinds = Vec::from_iter(txs.iter().map(|(_, tx)| Kind::of(env, tx)));
    let mut trees = HashMap::<Kind, _>::default();
    for kind in kinds.iter().flatten() {
        trees.entry(*kind).or_insert_with(|| kind.tree());
    }
    let (mut runners, mut end) = (Vec::with_capacity(txs.len()), 0);
    for (index, (kind, (tx, envelope))) in kinds.iter().zip(txs).enumerate() {
        let Some(tree) = kind.as_ref().and_then(|kind| trees[kind].as_deref()) else { continue };
        let (call, registers) = (Call::new(env, tx.sender, envelope), end..end + tree.registers());
        end = registers.end;
        runners.push(Runner { index, tree, call, cursor: Cursor::default(), registers });
    }
    let (ends, registers) = (vec![None; txs.len()], vec![U256::ZERO; end]);
    let (mut all, mut wanted) = (Followed { ends, registers, ..<_>::default() }, Wanted::default());
    while !runners.is_empty() {
        runners.retain_mut(|runner| all.advance(runner, state, &mut wanted));
        wanted.supply(state, &mut all.registers);
    }
    all
}

impl Followed {
    /// Says whether it now waits for something.
    fn advance<'a>(
        &mut self,
        Runner { index, tree, call, cursor, registers: own }: &mut Runner<'a>,
        state: &Overlay,
        wanted: &mut Wanted<'a>,
    ) -> bool {
        let registers = &mut self.registers[own.clone()];
        loop {
            match tree.resume(cursor, registers, call) {
                Some(Stop::Code(register, address)) => {
                    let contract = self.contracts.entry(address).or_insert_with(|| {
                        let key = address.into();
                        Access { key, found: state.peek_account(&key), written: None }
                    });
                    registers[usize::from(register)] = contract.found.code_hash.into();
                    continue;
                }
                Some(Stop::Hash(register, text)) => {
                    wanted.hashes.push((own.start + usize::from(register), text, own.clone()));
                }
                Some(Stop::Slot(register, slot)) => {
                    let (places, keys) = wanted.slots.entry(slot.0).or_default();
                    places.push(own.start + usize::from(register));
                    keys.push(slot.into());
                }
                Some(Stop::End(path)) => {
                    let known = self.paths.iter().position(|it| Arc::ptr_eq(it, path));
                    self.ends[*index] = Some((known.unwrap_or(self.paths.len()), own.clone()));
                    self.paths.extend(known.is_none().then(|| path.clone()));
                    return false;
                }
                None => return false,
            }
            return true;
        }
    }
}

impl Wanted<'_> {
    fn supply(&mut self, state: &mut Overlay, registers: &mut [U256]) {
        let write = |(_, text, own): &(_, &Text, Range<usize>), out: &mut Vec<u8>| {
            text.append_to(out, &registers[own.clone()]);
        };
        let hashes = Messages::new(&self.hashes, write).hashes();
        for ((place, ..), hash) in self.hashes.drain(..).zip(hashes) {
            registers[place] = hash.into();
        }
        let view = state.view().clone();
        for (contract, (places, keys)) in self.slots.iter_mut().filter(|it| !it.1.0.is_empty()) {
            // Calls that are in step all read a contract's own variables in the same round.
            let runs = || keys.chunk_by(|a, b| a == b);
            let distinct = Vec::from_iter(runs().map(|run| run[0]));
            let values = view.slots(state.storage_in_trie(*contract), &distinct);
            let values =
                runs().zip(values).flat_map(|(run, it)| std::iter::repeat_n(it, run.len()));
            places.drain(..).zip(values).for_each(|(place, value)| registers[place] = value);
            keys.clear();
        }
    }
}
