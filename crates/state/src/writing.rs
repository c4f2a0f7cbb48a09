//! Makes the state after some changes.

use std::borrow::Cow;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use alloy_primitives::{B256, Bytes, KECCAK256_EMPTY, U256, keccak256, map::B256Set};
use alloy_trie::EMPTY_ROOT_HASH;
use kestrel_crypto::keccak_each;
use rayon::prelude::*;

use crate::account::{self, Account, Storage};
use crate::state::{State, Version};
use crate::trie::{Keyed, Keys, Kind, Mode, PARALLEL_CHANGES, order};
use crate::{AccountChange, Changes, prefetch};

/// Fewer keys than this are sorted on one thread.
const PARALLEL_SORT: usize = 4096;
/// How many items early the processor is asked for the next in the keys' order.
const GATHERED_AHEAD: usize = 16;

/// The usual change is copied while it is sorted, so that the update need not go back for it.
pub(crate) enum Change<'a> {
    /// It has no code, and keeps any storage.
    Wallet(u64, U256),
    Deleted,
    Other(Box<Other<'a>>),
}

pub(crate) struct Other<'a> {
    pub nonce: u64,
    pub balance: U256,
    pub code_hash: B256,
    pub wipes_storage: bool,
    pub slots: Slots<'a>,
}

pub(crate) enum Slots<'a> {
    Named(&'a [(U256, U256)]),
    /// Runs whose keys rise strictly throughout.
    Keyed(Vec<Vec<(B256, U256)>>),
}

/// How a line of states that is not the chain's keeps out of its way.
#[derive(Clone, Copy, Debug)]
pub enum Side {
    /// Its changes lie over the chain's copy. The first in each shard costs as much as a proof.
    Draft,
    /// The same with no hashing, for any number of changes. Its roots are zero, and its proofs mean nothing.
    Unhashed,
    /// It copies each shard when it first writes there, so it comes to take as much memory as the chain's.
    Copy,
}

impl State {
    #[must_use]
    pub fn apply(&self, changes: &Changes) -> Self {
        let accounts = by_key(&changes.accounts, |(address, _)| address, |(_, it)| Change::of(it));
        let mut next = Version::clone(&self.0);
        next.add_code(&changes.code);
        next.write(&accounts);
        Self(Arc::new(next))
    }

    pub fn unused_code(&self) -> Vec<B256> {
        let mut unused = B256Set::from_iter(self.0.code.keys().copied());
        let Ok(()) = self.0.accounts.each_in(Keys::ALL, |leaf| {
            let account = account::unpack(leaf.value).expect("a leaf has a value");
            if account.code_hash != KECCAK256_EMPTY {
                unused.remove(&account.code_hash);
            }
            Ok::<_, Infallible>(())
        });
        unused.into_iter().collect()
    }

    #[must_use]
    pub fn without_code(&self, hashes: &[B256]) -> Self {
        let mut next = Version::clone(&self.0);
        hashes.iter().for_each(|hash| drop(next.code.remove(hash)));
        Self(Arc::new(next))
    }

    #[must_use]
    pub fn aside(&self, side: Side) -> Self {
        static OWNERS: AtomicU64 = AtomicU64::new(1);
        let mut same = Version::clone(&self.0);
        same.mode = match side {
            _ if same.mode == Mode::Unhashed => Mode::Unhashed,
            Side::Draft => Mode::Draft,
            Side::Unhashed => Mode::Unhashed,
            Side::Copy => Mode::InPlace { owner: OWNERS.fetch_add(1, Relaxed) },
        };
        Self(Arc::new(same))
    }
}

impl<'a> Change<'a> {
    fn of(change: &'a Option<AccountChange>) -> Self {
        let Some(AccountChange { nonce, balance, code_hash, wipe_storage, storage }) = change
        else {
            return Self::Deleted;
        };
        if *code_hash == KECCAK256_EMPTY && !wipe_storage && storage.is_empty() {
            return Self::Wallet(*nonce, *balance);
        }
        let (nonce, balance, code_hash, slots) =
            (*nonce, *balance, *code_hash, Slots::Named(storage));
        Self::Other(Box::new(Other {
            nonce,
            balance,
            code_hash,
            wipes_storage: *wipe_storage,
            slots,
        }))
    }
}

impl Other<'_> {
    fn storage_after(&self, old: Option<&Storage>, mode: Mode) -> Storage {
        let slots = match &self.slots {
            Slots::Named(named) => {
                by_key(named, |(slot, _)| slot.to_be_bytes::<32>(), |it| it.1).into()
            }
            Slots::Keyed(runs) => match &runs[..] {
                [only] => Cow::Borrowed(&only[..]),
                _ => Vec::from_par_iter(runs.par_iter().flat_map_iter(|it| it.iter().copied()))
                    .into(),
            },
        };
        let old = old.filter(|_| !self.wipes_storage).cloned().unwrap_or_default();
        old.write(mode, &slots, |(_, value)| *value)
    }
}

impl Version {
    pub fn add_code(&mut self, all: &[Bytes]) {
        for code in all {
            // A copy, because a slice of some larger buffer would keep all of it alive.
            self.code.entry(keccak256(code)).or_insert_with(|| Bytes::copy_from_slice(code));
        }
    }

    pub fn set_storage(&mut self, key: &B256, storage: Storage) {
        match storage.0.is_empty() {
            true => self.storages.remove(&order(key)),
            false => self.storages.insert(order(key), storage),
        };
    }

    /// The keys must rise strictly.
    pub fn write(&mut self, changes: &[(B256, Change)]) {
        let mode = self.mode;
        let storage = |(key, change): &(B256, Change)| match change {
            Change::Wallet(..) => None,
            Change::Deleted => self.storage(key).map(|_| (*key, Storage::default())),
            Change::Other(it) => {
                let (old, new) = (self.storage(key), it.storage_after(self.storage(key), mode));
                (old.is_some() || !new.0.is_empty()).then_some((*key, new))
            }
        };
        let others =
            Vec::from_iter(changes.iter().filter(|it| !matches!(it.1, Change::Wallet(..))));
        let storages = match others.len() {
            ..2 => Vec::from_iter(others.into_iter().filter_map(storage)),
            _ => Vec::from_par_iter(others.into_par_iter().filter_map(storage)),
        };
        storages.into_iter().for_each(|(key, storage)| self.set_storage(&key, storage));

        let roots = self.storage_roots(changes);
        let root = |key: B256| {
            let found = roots.binary_search_by_key(&order(&key), |(key, _)| *key);
            found.map_or(EMPTY_ROOT_HASH, |index| roots[index].1)
        };
        self.accounts =
            self.accounts.update((Kind::Accounts, mode), changes, |(key, change), out| {
                let (nonce, balance, code_hash) = match change {
                    Change::Deleted => return,
                    Change::Wallet(nonce, balance) => (*nonce, *balance, KECCAK256_EMPTY),
                    Change::Other(it) => (it.nonce, it.balance, it.code_hash),
                };
                account::pack(
                    &Account { nonce, balance, storage_root: root(*key), code_hash },
                    out,
                );
            });
    }

    /// For those of the sorted accounts that have any storage. It skips along whichever list is the longer.
    pub fn storage_roots<K: Keyed>(&self, accounts: &[K]) -> Vec<([u128; 2], B256)> {
        let of_some = |mut accounts: &[K]| {
            let (mut roots, key_of) = (Vec::new(), |it: &K| order(it.key()));
            while let Some((key, storage)) =
                accounts.first().and_then(|it| self.storages.get_next(&key_of(it)))
            {
                let below = accounts.partition_point(|it| key_of(it) < *key);
                let is_there = accounts.get(below).is_some_and(|it| key_of(it) == *key);
                roots.extend(is_there.then(|| (*key, storage.root())));
                accounts = &accounts[below + usize::from(is_there)..];
            }
            roots
        };
        match accounts.len() {
            ..PARALLEL_SORT => of_some(accounts),
            _ => accounts.par_chunks(PARALLEL_SORT).flat_map_iter(of_some).collect(),
        }
    }
}

/// Keys each item by the hash of its name, and sorts them, keeping the last of each key.
fn by_key<'a, T: Sync, N: AsRef<[u8]>, C: Send>(
    items: &'a [T],
    name: impl Fn(&'a T) -> N + Sync + Send,
    change: impl Fn(&'a T) -> C + Sync + Send,
) -> Vec<(B256, C)> {
    let hashed = |some: &'a [T]| keccak_each(some.iter().map(&name));
    let keys = match items.len() {
        0 => return Vec::new(),
        1..PARALLEL_CHANGES => hashed(items),
        _ => Vec::from_par_iter(items.par_chunks(PARALLEL_CHANGES).map(hashed)).concat(),
    };
    // Moving a key's first 8 bytes is cheaper than moving the item, and they nearly always decide.
    let prefixes = keys.iter().map(|key| u64::from_be_bytes(key.as_chunks().0[0]));
    let mut order = Vec::from_iter(prefixes.zip(0usize..));
    let compare = |a: &(u64, usize), b: &(u64, usize)| {
        a.0.cmp(&b.0).then_with(|| (keys[a.1], b.1).cmp(&(keys[b.1], a.1)))
    };
    match items.len() {
        ..PARALLEL_SORT => order.sort_unstable_by(compare),
        _ => order.par_sort_unstable_by(compare),
    }
    order.dedup_by(|a, b| a.0 == b.0 && keys[a.1] == keys[b.1]);
    let gather = |(index, &(_, at)): (usize, &(u64, usize))| {
        if let Some(&(_, later)) = order.get(index + GATHERED_AHEAD) {
            prefetch(&keys[later]);
            prefetch(&items[later]);
        }
        (keys[at], change(&items[at]))
    };
    order.par_iter().enumerate().with_min_len(PARALLEL_SORT).map(gather).collect()
}
