//! The slots that a recorded call has used, with guards for all that decides their price.

use alloy_primitives::Address;
use revm::state::EvmState;

use crate::paths::program::{SlotUse, Step};
use crate::paths::symbols::{Expression, Symbols, Word, ZERO};

#[derive(Default)]
pub(super) struct Storage(Vec<Cell>);

struct Cell {
    address: Address,
    key: Word,
    original: Word,
    present: Word,
}

impl Storage {
    /// Guards which of the earlier slots this one is, if any. That decides whether it is cold, too.
    fn find(
        &mut self,
        symbols: &mut Symbols,
        (address, key): (Address, Word),
        state: &EvmState,
    ) -> Option<&mut Cell> {
        let is_own = |cell: &Cell| cell.address == address;
        let mut found = self.0.iter().position(|cell| is_own(cell) && cell.key == key);
        for (at, cell) in self.0.iter().enumerate().filter(|(_, cell)| is_own(cell)) {
            if found.is_none() && symbols.guard_equal(key, cell.key)? {
                found = Some(at);
            }
        }
        if found.is_none() {
            let value = state.get(&address)?.storage.get(&symbols.value(key))?.original_value;
            let original = symbols.node(Expression::Slot(address, key), value)?;
            self.0.push(Cell { address, key, original, present: original });
        }
        let last = self.0.len() - 1;
        self.0.get_mut(found.unwrap_or(last))
    }

    pub fn load(
        &mut self,
        symbols: &mut Symbols,
        slot: (Address, Word),
        state: &EvmState,
    ) -> Option<Word> {
        Some(self.find(symbols, slot, state)?.present)
    }

    /// Its gas, its refund and the work of writing depend on whether the present and the new value are
    /// zero, and whether they are the original one. The store before it has guarded that of the present.
    pub fn store(
        &mut self,
        symbols: &mut Symbols,
        slot: (Address, Word),
        new: Word,
        state: &EvmState,
    ) -> Option<()> {
        let cell = self.find(symbols, slot, state)?;
        symbols.guard_equal(cell.original, ZERO)?;
        symbols.guard_equal(new, ZERO)?;
        symbols.guard_equal(new, cell.original)?;
        cell.present = new;
        Some(())
    }

    /// The slots whose values matter, in the order in which the steps read them.
    pub fn finish(self, symbols: &mut Symbols) -> Option<Vec<SlotUse>> {
        let mut writes = Vec::new();
        for Cell { original, present, .. } in self.0 {
            if let Word::Node(number) = original
                && symbols.value(present) != symbols.value(original)
            {
                writes.push((symbols.register(number)?, symbols.operand(present)?));
            }
        }
        let read = |step: &Step| {
            let &Step::Slot(found, address, key) = step else { return None };
            let written = writes.iter().find(|(register, _)| *register == found);
            Some(SlotUse { address, key, found, written: written.map(|(_, value)| *value) })
        };
        Some(symbols.steps.iter().filter_map(read).collect())
    }
}
