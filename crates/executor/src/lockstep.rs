//! Taking a wave's calls along their paths together.
//!
//! Each goes on until it needs a hash or a slot. The hashes of one round then fill the processor's
//! vector lanes, and the cache misses of its reads overlap.

use std::ops::Range;
use std::sync::Arc;

use alloy_consensus::TxEnvelope;
use alloy_primitives::{Address, U256};
use kestrel_crypto::Messages;
use kestrel_rules::{BlockEnv, Tx};

use crate::cells::CellId;
use crate::layer::{Hashed, Slot};
use crate::overlay::Overlay;
use crate::paths::{Call, Cursor, Kind, Stop, Text, Tree};

#[derive(Default)]
pub(crate) struct Followed {
    /// For each transaction that came to the end of a path that can be planned: its tree's place in
    /// `trees`, where it is in that, and its registers.
    pub ends: Vec<Option<(usize, Cursor, Range<usize>)>>,
    pub trees: Vec<Arc<Tree>>,
    pub registers: Vec<U256>,
    /// For each register that has a slot or a code's hash, the cell that it was read from.
    pub cells: Vec<CellId>,
}

struct Runner<'a> {
    index: usize,
    tree: usize,
    call: Call<'a>,
    cursor: Cursor,
    registers: Range<usize>,
}

/// What the runners wait for, each with the place of its register among all of them. A wave calls few
/// contracts, so those are searched one by one.
#[derive(Default)]
struct Wanted<'a> {
    hashes: Vec<(usize, &'a Text, Range<usize>)>,
    slots: Vec<(Address, Vec<usize>, Vec<Hashed<Slot>>)>,
    /// Those whose code has been checked, each with its cell and that code's hash.
    contracts: Vec<(Address, CellId, U256)>,
}

/// `None` if the top layer is full.
pub(crate) fn follow(
    state: &mut Overlay,
    env: &BlockEnv,
    txs: &[(&Tx, TxEnvelope)],
    is_hopeful: bool,
) -> Option<Followed> {
    let (mut kinds, mut trees) = (Vec::<(Kind, Option<usize>)>::new(), Vec::new());
    let (mut runners, mut end) = (Vec::with_capacity(txs.len()), 0);
    for (index, (tx, envelope)) in txs.iter().enumerate() {
        let Some(kind) = Kind::of(env, envelope) else { continue };
        let known = kinds.iter().position(|(known, _)| *known == kind).unwrap_or_else(|| {
            kinds.push((kind, kind.tree().map(|tree| (trees.len(), trees.push(tree)).0)));
            kinds.len() - 1
        });
        let Some(tree) = kinds[known].1 else { continue };
        let (call, registers) =
            (Call::new(env, tx.sender, envelope), end..end + trees[tree].registers());
        end = registers.end;
        runners.push(Runner { index, tree, call, cursor: Cursor::new(is_hopeful), registers });
    }
    let (ends, registers, cells) = (vec![None; txs.len()], vec![U256::ZERO; end], vec![0; end]);
    let (mut all, mut wanted) =
        (Followed { ends, registers, cells, trees: Vec::new() }, Wanted::default());
    while !runners.is_empty() {
        runners.retain_mut(|it| all.advance(it, &trees[it.tree], state, &mut wanted).is_some());
        wanted.supply(state, &mut all)?;
    }
    Some(Followed { trees, ..all })
}

impl Followed {
    /// `None` unless it now waits for something.
    #[inline]
    fn advance<'a>(
        &mut self,
        Runner { index, tree: number, call, cursor, registers: own }: &mut Runner,
        tree: &'a Tree,
        state: &Overlay,
        wanted: &mut Wanted<'a>,
    ) -> Option<()> {
        let registers = &mut self.registers[own.clone()];
        loop {
            match tree.resume(cursor, registers, call)? {
                Stop::Code(register, address) => {
                    let (register, (_, cell, hash)) =
                        (usize::from(register), wanted.code(state, address)?);
                    (self.cells[own.start + register], registers[register]) = (cell, hash);
                    continue;
                }
                Stop::Hash(register, text) => {
                    wanted.hashes.push((own.start + usize::from(register), text, own.clone()));
                }
                Stop::Slot(register, slot) => {
                    let known = wanted.slots.iter().position(|it| it.0 == slot.0);
                    let known = known.unwrap_or_else(|| {
                        wanted.slots.push((slot.0, Vec::new(), Vec::new()));
                        wanted.slots.len() - 1
                    });
                    let (_, places, keys) = &mut wanted.slots[known];
                    places.push(own.start + usize::from(register));
                    keys.push(slot.into());
                }
                Stop::End(path) => {
                    self.ends[*index] =
                        path.can_be_planned.then(|| (*number, *cursor, own.clone()));
                    return None;
                }
            }
            return Some(());
        }
    }
}

impl Wanted<'_> {
    /// `None` if the top layer is full.
    #[inline]
    fn code(&mut self, state: &Overlay, address: Address) -> Option<(Address, CellId, U256)> {
        if let Some(known) = self.contracts.iter().find(|it| it.0 == address) {
            return Some(*known);
        }
        let key = address.into();
        let account = state.peek_account(&key);
        let cell = state.view().top().cell_of(&key, account)?;
        self.contracts.push((address, cell, account.code_hash.into()));
        self.contracts.last().copied()
    }

    fn supply(&mut self, state: &mut Overlay, all: &mut Followed) -> Option<()> {
        let write = |(_, text, own): &(_, &Text, Range<usize>), out: &mut Vec<u8>| {
            text.append_to(out, &all.registers[own.clone()]);
        };
        let hashes = Messages::new(&self.hashes, write).hashes();
        for ((place, ..), hash) in self.hashes.drain(..).zip(hashes) {
            all.registers[place] = hash.into();
        }
        let view = state.view().clone();
        for (contract, places, keys) in self.slots.iter_mut().filter(|it| !it.1.is_empty()) {
            // Calls that are in step all read a contract's own variables in the same round.
            let runs = || keys.chunk_by(|a, b| a == b);
            let distinct = Vec::from_iter(runs().map(|run| run[0]));
            let cells = view.cells_of_slots(state.storage_in_trie(*contract), &distinct)?;
            let cells = runs().zip(cells).flat_map(|(run, it)| std::iter::repeat_n(it, run.len()));
            for (place, cell) in places.drain(..).zip(cells) {
                all.cells[place] = cell;
                all.registers[place] = view.top().cells.get(cell).value().word;
            }
            keys.clear();
        }
        Some(())
    }
}
