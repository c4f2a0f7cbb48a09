//! Which wallets the operator has blocked. Execution enforces that, from the amendments made here.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Fork, encoding::Extensible, gateway};
use serde::{Deserialize, Serialize};

use super::{CommandError, Done, Ledger, Outcome, schedule::WALLETS_PER_BLOCK, tables::ROOT};

/// Every follower keeps in memory each wallet that has ever been blocked.
pub(super) const MAX_BLOCKED: u64 = 1_000_000;
/// The chain needs these, as it does the account for fees.
pub const NEVER_BLOCKED: [Address; 2] = [gateway::ADDRESS, Address::ZERO];
const COUNT_ROW: &[u8] = b"wallets-listed";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocking {
    pub wallet: Address,
    pub is_blocked: bool,
}

/// The last change for one wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalletRow {
    pub change: Blocking,
    pub first_block: u64,
}

impl WalletRow {
    fn store(self, tables: &mut dyn Tables) {
        tables.put(ROOT, &key(&self.change.wallet[..]), encode(&Extensible::from(self)));
    }
}

fn key(wallet: &[u8]) -> Vec<u8> {
    [b"wallet-".as_slice(), wallet].concat()
}

pub(super) fn read_wallet(wallet: Address, tables: &dyn ReadTables) -> Option<WalletRow> {
    tables.get(ROOT, &key(&wallet[..])).map(|row| *decode::<Extensible<_>>(&row))
}

/// The wallets that are blocked or about to be, from this address on.
pub fn read_blocked(from: Address, tables: &dyn ReadTables) -> impl Iterator<Item = WalletRow> {
    let rows = tables.range(ROOT, &key(&from[..]), Some(&key(&[u8::MAX; 21])));
    rows.map(|(_, row)| *decode::<Extensible<WalletRow>>(&row)).filter(|it| it.change.is_blocked)
}

impl Ledger {
    /// All that a review decides must hold from the first new block.
    pub(super) fn wallets_per_block(&self) -> usize {
        if self.is_closed() && self.has(Fork::ReviewHoldsAtOnce) {
            MAX_BLOCKED as usize
        } else {
            WALLETS_PER_BLOCK
        }
    }

    /// For when the editions that wait have been given other blocks.
    pub(super) fn renumber_blockings(&self, tables: &mut dyn Tables) {
        for edition in &self.schedule.waiting {
            for (&wallet, &is_blocked) in edition.wallets.iter() {
                let change = Blocking { wallet, is_blocked };
                WalletRow { change, first_block: edition.first_block }.store(tables);
            }
        }
    }

    pub(super) fn set_blocked(&mut self, change: Blocking, tables: &mut dyn Tables) -> Outcome {
        let Blocking { wallet, is_blocked } = change;
        let mut listed: u64 = tables.get(ROOT, COUNT_ROW).map_or(0, |row| decode(&row));
        match read_wallet(wallet, tables) {
            Some(row) if row.change == change => return Ok(Done::Wallet(row)),
            Some(_) => {}
            None if !is_blocked => return Err(CommandError::WalletNotBlocked),
            None if listed >= MAX_BLOCKED => return Err(CommandError::TooManyBlocked),
            None => listed += 1,
        }
        if is_blocked
            && (NEVER_BLOCKED.contains(&wallet) || wallet == self.schedule.newest().params.operator)
        {
            return Err(CommandError::WalletNeeded);
        }
        let edition = self.open_edition()?;
        Arc::make_mut(&mut edition.wallets).insert(wallet, is_blocked);
        let row = WalletRow { change, first_block: edition.first_block };
        row.store(tables);
        tables.put(ROOT, COUNT_ROW, encode(&listed));
        Ok(Done::Wallet(row))
    }
}
