//! A state on either trie: the one that is updated in place, or the reference.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_reference_state as reference;

use crate::span::Point;
use crate::{Account, Changes, ReadError, Side, Span, account, free_later, state};

static USES_REFERENCE: AtomicBool = AtomicBool::new(false);

/// From now on this process's default state is [`State::reference`]. No root, proof or file changes,
/// unless one of the tries has a bug, which the process then does not share with others.
pub fn use_reference() {
    USES_REFERENCE.store(true, Relaxed);
}

#[derive(Clone)]
enum Either<I, R> {
    InPlace(I),
    Reference(R),
}

use Either::{InPlace, Reference};

macro_rules! on_either {
    ($either:expr, $it:ident => $call:expr) => {
        match &$either.0 {
            InPlace($it) => $call,
            Reference($it) => $call,
        }
    };
}

/// Every account, slot and piece of code at one moment. Cloning copies a pointer, and dropping
/// the last clone frees its memory in the background. The default is the empty state.
#[derive(Clone)]
pub struct State(Either<state::State, Arc<FreedLater>>);

struct FreedLater(reference::State);

impl std::ops::Deref for FreedLater {
    type Target = reference::State;

    fn deref(&self) -> &reference::State {
        &self.0
    }
}

impl Drop for FreedLater {
    fn drop(&mut self) {
        free_later(std::mem::take(&mut self.0));
    }
}

impl From<state::State> for State {
    fn from(state: state::State) -> Self {
        Self(InPlace(state))
    }
}

impl From<reference::State> for State {
    fn from(state: reference::State) -> Self {
        Self(Reference(Arc::new(FreedLater(state))))
    }
}

impl Default for State {
    fn default() -> Self {
        if USES_REFERENCE.load(Relaxed) { Self::reference() } else { Self(InPlace(<_>::default())) }
    }
}

impl State {
    /// The empty state on the reference trie. All that descend from it are on that trie too.
    pub fn reference() -> Self {
        reference::State::default().into()
    }

    pub fn is_reference(&self) -> bool {
        matches!(self.0, Reference(_))
    }

    pub fn root(&self) -> B256 {
        on_either!(self, it => it.root())
    }

    pub fn account(&self, address: &Address) -> Option<Account> {
        on_either!(self, it => it.account(address))
    }

    /// Many accounts' nonces, balances and code hashes, at a fraction of [`State::account`]'s cost.
    pub fn wallets(&self, addresses: &[Address]) -> Vec<Option<(u64, U256, B256)>> {
        on_either!(self, it => it.wallets(addresses))
    }

    /// A slot's value, which is zero if the slot or the account does not exist.
    pub fn storage(&self, address: &Address, slot: &U256) -> U256 {
        on_either!(self, it => it.storage(address, slot))
    }

    /// An account's whole storage, for many reads or a proof. It is empty if there is no account.
    pub fn storage_of(&self, address: &Address) -> Storage {
        Storage(match &self.0 {
            InPlace(it) => InPlace(it.storage_of(address)),
            Reference(it) => Reference(it.storage_of(address)),
        })
    }

    /// The code with this hash. The hash of no code gives empty bytes.
    pub fn code(&self, hash: &B256) -> Option<Bytes> {
        on_either!(self, it => it.code(hash))
    }

    /// The RLP nodes from the root toward `address`, which prove its account or its absence.
    pub fn account_proof(&self, address: &Address) -> Vec<Bytes> {
        on_either!(self, it => it.account_proof(address))
    }

    /// The state after `changes`. A large batch is spread over rayon's threads.
    ///
    /// It writes the one copy that this state shares with its relatives. If that has moved on, it first
    /// takes back what was written since, in the shards that it touches. So a rewind costs what it undoes,
    /// and two lines of states that both go on would undo each other at every step: put one [aside](Self::aside).
    ///
    /// An account exists until it is deleted, however empty: EIP-161 is the caller's rule.
    #[must_use]
    pub fn apply(&self, changes: &Changes) -> Self {
        on_either!(self, it => it.apply(changes).into())
    }

    /// The hashes of its code that no account has. It reads every account, on one thread.
    pub fn unused_code(&self) -> Vec<B256> {
        on_either!(self, it => it.unused_code())
    }

    /// Forgets code that no account has, since its deployment was taken back. No root covers code, but
    /// an image has it all, and every node must write the same one.
    #[must_use]
    pub fn without_code(&self, hashes: &[B256]) -> Self {
        on_either!(self, it => it.without_code(hashes).into())
    }

    /// The same state, whose descendants never write the copy that it shares.
    #[must_use]
    pub fn aside(&self, side: Side) -> Self {
        if let InPlace(it) = &self.0 { it.aside(side).into() } else { self.clone() }
    }

    /// The state in which each of `wallets` is a new account holding `balance`.
    #[must_use]
    pub fn with_wallets(&self, wallets: &[Address], balance: U256) -> Self {
        on_either!(self, it => it.with_wallets(wallets, balance).into())
    }

    /// The state in which `contract`, if it exists, has `value` in one more slot for each of `owners`.
    /// `slots_of` gives the slots of some of them.
    #[must_use]
    pub fn with_slots(
        &self,
        contract: &Address,
        owners: &[Address],
        slots_of: impl Fn(&[Address]) -> Vec<B256> + Sync,
        value: U256,
    ) -> Self {
        on_either!(self, it => it.with_slots(contract, owners, slots_of, value).into())
    }

    /// This state and `base` on one trie. Only an empty base can change its trie.
    fn with_base(
        &self,
        base: &Self,
    ) -> io::Result<Either<[state::State; 2], [reference::State; 2]>> {
        let is_empty = base.root() == alloy_trie::EMPTY_ROOT_HASH;
        Ok(match (&self.0, &base.0) {
            (InPlace(it), InPlace(base)) => InPlace([it.clone(), base.clone()]),
            (Reference(it), Reference(base)) => Reference([it.0.clone(), base.0.clone()]),
            (InPlace(it), _) if is_empty => InPlace([it.clone(), <_>::default()]),
            (Reference(it), _) if is_empty => Reference([it.0.clone(), <_>::default()]),
            _ => return Err(io::Error::other("the two states are on different tries")),
        })
    }

    /// Writes what turns `base` into this state. When one descends from the other, the work is in
    /// proportion to what changed. The bytes depend only on the two states' contents.
    pub fn write_delta(&self, base: &Self, out: impl Write) -> io::Result<()> {
        on_either!((self.with_base(base)?,), both => both[0].write_delta(&both[1], out))
    }

    /// Writes a delta from the empty state, on rayon's threads.
    pub fn write_image(&self, out: impl Write) -> io::Result<()> {
        on_either!(self, it => it.write_image(out))
    }

    /// Writes all of a delta but its accounts, for which it calls `accounts`.
    pub fn write_around<W: Write>(
        &self,
        base: &Self,
        out: &mut W,
        accounts: impl FnOnce(&mut W) -> io::Result<()>,
    ) -> io::Result<()> {
        on_either!((self.with_base(base)?,), both => both[0].write_around(&both[1], out, accounts))
    }

    /// Cuts the whole state into spans of about [`SPAN_BYTES`](crate::SPAN_BYTES). It reads hardly any leaves.
    pub fn spans(&self) -> Vec<Span> {
        let point = |reference::Point { account, slot }| Point { account, slot };
        let span = |it: reference::Span| Span { from: point(it.from), to: it.to.map(point) };
        match &self.0 {
            InPlace(it) => it.spans(),
            Reference(it) => it.spans().into_iter().map(span).collect(),
        }
    }

    /// A span's leaves. Those of all the spans in turn, from any copies of this state, are the
    /// accounts of its delta from the empty state. A span that is too long is refused.
    pub fn encode_span(&self, span: &Span) -> io::Result<Vec<u8>> {
        let point = |Point { account, slot }| reference::Point { account, slot };
        match &self.0 {
            InPlace(it) => it.encode_span(span),
            Reference(it) => {
                it.encode_span(&reference::Span { from: point(span.from), to: span.to.map(point) })
            }
        }
    }

    /// Reads one delta, and no further, that was written with this state as its base.
    pub fn read_delta(&self, input: impl Read) -> Result<Self, ReadError> {
        self.read_deltas([Ok(input)])
    }

    /// The same as reading each delta onto the result of the one before, but the states between
    /// are never built, so only the last root is checked. All the inputs are open at once.
    pub fn read_deltas(
        &self,
        inputs: impl IntoIterator<Item = io::Result<impl Read>>,
    ) -> Result<Self, ReadError> {
        on_either!(self, it => Ok(it.read_deltas(inputs)?.into()))
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("State").field(&self.root()).finish()
    }
}

/// One account's storage. Holding it spares the account lookup on each read.
#[derive(Clone)]
pub struct Storage(Either<account::Storage, reference::Storage>);

impl Storage {
    pub fn get(&self, slot: &U256) -> U256 {
        on_either!(self, it => it.get(slot))
    }

    /// [`Storage::get`] for many slots, at a fraction of the cost for each.
    pub fn get_each(&self, slots: &[U256]) -> Vec<U256> {
        on_either!(self, it => it.get_each(slots))
    }

    pub fn root(&self) -> B256 {
        on_either!(self, it => it.root())
    }

    /// The RLP nodes from the storage root toward `slot`, which prove its value or its absence.
    pub fn proof(&self, slot: &U256) -> Vec<Bytes> {
        self.proofs(&[*slot]).remove(0)
    }

    /// [`Storage::proof`] for many slots, at a fraction of the cost for each if the state is an old one.
    pub fn proofs(&self, slots: &[U256]) -> Vec<Vec<Bytes>> {
        match &self.0 {
            InPlace(it) => it.proofs(slots),
            Reference(it) => slots.iter().map(|slot| it.proof(slot)).collect(),
        }
    }
}
