//! The world state.

use std::borrow::Cow;
use std::convert::Infallible;
use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256, map::B256Set};
use kestrel_crypto::keccak_each;
use rayon::prelude::*;

use crate::account::{Account, AccountLeaf, Storage, storage_of};
use crate::trie::{PARALLEL_CHANGES, Trie};
use crate::{AccountChange, Changes, prefetch};

/// Fewer keys than this are sorted on one thread.
const PARALLEL_SORT: usize = 4096;
/// How many items early the processor is asked for the next in the keys' order.
const GATHERED_AHEAD: usize = 16;

/// Every account, slot and piece of code at one moment. The default is the empty state.
#[derive(Clone, Default)]
pub struct State(pub(crate) Arc<Version>);

#[derive(Default)]
pub(crate) struct Version {
    pub accounts: Trie<AccountLeaf>,
    /// By hash. This trie's root means nothing to Ethereum.
    pub code: Trie<Bytes>,
}

impl State {
    pub fn root(&self) -> B256 {
        self.0.accounts.root()
    }

    pub fn account(&self, address: &Address) -> Option<Account> {
        self.leaf(address).map(|leaf| leaf.account())
    }

    /// Many accounts' nonces, balances and code hashes, at a fraction of [`State::account`]'s cost.
    pub fn wallets(&self, addresses: &[Address]) -> Vec<Option<(u64, U256, B256)>> {
        let keys = keccak_each(addresses);
        let leaves = self.0.accounts.get_each(&keys);
        leaves.map(|leaf| leaf.map(|leaf| (leaf.nonce, leaf.balance, leaf.code_hash()))).collect()
    }

    /// A slot's value, which is zero if the slot or the account does not exist.
    pub fn storage(&self, address: &Address, slot: &U256) -> U256 {
        let leaf = self.leaf(address);
        leaf.as_deref()
            .and_then(AccountLeaf::storage)
            .map_or(U256::ZERO, |storage| storage.get(slot))
    }

    /// An account's whole storage, for many reads or a proof. It is empty if there is no account.
    pub fn storage_of(&self, address: &Address) -> Storage {
        storage_of(self.leaf(address).as_deref())
    }

    /// The code with this hash. The hash of no code gives empty bytes.
    pub fn code(&self, hash: &B256) -> Option<Bytes> {
        if *hash == KECCAK256_EMPTY {
            Some(Bytes::new())
        } else {
            self.0.code.get(hash).map(Cow::into_owned)
        }
    }

    /// The RLP nodes from the root toward `address`, which prove its account or its absence.
    pub fn account_proof(&self, address: &Address) -> Vec<Bytes> {
        self.0.accounts.proof(&keccak256(address))
    }

    /// The state after `changes`. A large batch is spread over rayon's threads.
    ///
    /// An account exists until it is deleted, however empty: EIP-161 is the caller's rule.
    #[must_use]
    pub fn apply(&self, changes: &Changes) -> Self {
        let accounts = by_key(&changes.accounts, |(address, change)| (address, Change::of(change)));
        let accounts = self.0.accounts.update(&accounts, |old, change| match *change {
            Change::Wallet(nonce, balance) => {
                Some(AccountLeaf::new(nonce, balance, KECCAK256_EMPTY, storage_of(old)))
            }
            Change::Other(change) => change.map(|change| changed_account(old, change)),
        });
        Self(Arc::new(Version { accounts, code: self.code_with(&changes.code) }))
    }

    pub fn unused_code(&self) -> Vec<B256> {
        let mut unused = B256Set::default();
        let Ok(()) = self.0.code.diff(&Trie::default(), |hash, _, _| {
            unused.insert(*hash);
            Ok::<_, Infallible>(())
        });
        let Ok(()) = self.0.accounts.diff(&Trie::default(), |_, _, account| {
            account.inspect(|it| _ = unused.remove(&it.code_hash()));
            Ok::<_, Infallible>(())
        });
        unused.into_iter().collect()
    }

    #[must_use]
    pub fn without_code(&self, hashes: &[B256]) -> Self {
        let code = Vec::from_iter(hashes.iter().filter_map(|hash| self.code(hash)));
        let code = self.0.code.update(&by_key(&code, |code| (code, ())), |_, ()| None);
        Self(Arc::new(Version { accounts: self.0.accounts.clone(), code }))
    }

    pub(crate) fn code_with(&self, code: &[Bytes]) -> Trie<Bytes> {
        let code = by_key(code, |code| (code, code));
        // A copy, because a slice of some larger buffer would keep all of it alive.
        self.0.code.update(&code, |_, code| Some(Bytes::copy_from_slice(code)))
    }

    fn leaf(&self, address: &Address) -> Option<Cow<'_, AccountLeaf>> {
        self.0.accounts.get(&keccak256(address))
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("State").field(&self.root()).finish()
    }
}

/// The usual change is copied while it is sorted, so that the update need not go back for it.
#[derive(Clone, Copy)]
enum Change<'a> {
    Wallet(u64, U256),
    Other(Option<&'a AccountChange>),
}

impl<'a> Change<'a> {
    fn of(change: &'a Option<AccountChange>) -> Self {
        match change {
            Some(AccountChange { nonce, balance, code_hash, wipe_storage: false, storage })
                if *code_hash == KECCAK256_EMPTY && storage.is_empty() =>
            {
                Self::Wallet(*nonce, *balance)
            }
            _ => Self::Other(change.as_ref()),
        }
    }
}

fn changed_account(old: Option<&AccountLeaf>, change: &AccountChange) -> AccountLeaf {
    let mut storage = storage_of(old.filter(|_| !change.wipe_storage));
    if !change.storage.is_empty() {
        storage = storage
            .write(&by_key(&change.storage, |(slot, value)| (slot.to_be_bytes::<32>(), *value)));
    }
    AccountLeaf::new(change.nonce, change.balance, change.code_hash, storage)
}

/// Keys each item by the hash of its name, and sorts them, keeping the last of each key.
fn by_key<'a, T: Sync, N: AsRef<[u8]>, C: Send>(
    items: &'a [T],
    named: impl Fn(&'a T) -> (N, C) + Sync + Send,
) -> Vec<(B256, C)> {
    let hashed = |some: &'a [T]| keccak_each(some.iter().map(|item| named(item).0));
    let keys = match items.len() {
        ..PARALLEL_CHANGES => hashed(items),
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
        (keys[at], named(&items[at]).1)
    };
    order.par_iter().enumerate().with_min_len(PARALLEL_SORT).map(gather).collect()
}
