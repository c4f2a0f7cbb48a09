//! Writes a delta on one thread, or a whole state on many.

use std::io::{self, Write};

use alloy_primitives::KECCAK256_EMPTY;
use alloy_trie::EMPTY_ROOT_HASH;
use imbl::ordmap::DiffItem;
use kestrel_reference_state::map_in_order;

use super::{AccountDelta, Entry, Frame, Key, MAGIC, VERSION, Word};
use crate::account::{self, Account, Storage, unpack_slot};
use crate::span::{SPAN_BYTES, Span};
use crate::state::State;

/// Accounts plus slots in a delta's frame, which is about a span's worth.
const FRAME_LEAVES: usize = 1 << 13;
/// Bytes of code at which a frame is closed.
const FRAME_CODE_BYTES: usize = 1 << 20;
/// More than any of [`State::spans`] has, since a key alone takes 32 bytes.
const MOST_SPAN_LEAVES: usize = SPAN_BYTES / 24;

impl State {
    pub fn write_delta(&self, base: &State, mut out: impl Write) -> io::Result<()> {
        self.write_around(base, &mut out, |out| {
            let mut writer = Writer { out, accounts: Vec::new(), leaves: 0 };
            self.0.accounts.diff(&base.0.accounts, |leaf| {
                let account = account::unpack(leaf.value);
                let new = account.and_then(|it| self.storage_at(leaf.key, &it));
                writer.account(leaf.key, account, [base.0.storage(leaf.key), new])
            })?;
            writer.flush_accounts()
        })
    }

    pub fn write_image(&self, mut out: impl Write) -> io::Result<()> {
        self.write_around(&State::default(), &mut out, |out| {
            let spans = self.spans().into_iter().map(Ok);
            map_in_order(spans, |span| self.encode_span(&span), |frame| out.write_all(&frame?))
        })
    }

    pub fn write_around<W: Write>(
        &self,
        base: &State,
        out: &mut W,
        accounts: impl FnOnce(&mut W) -> io::Result<()>,
    ) -> io::Result<()> {
        out.write_all([MAGIC, VERSION.to_le_bytes()].as_flattened())?;
        self.write_code(base, out)?;
        accounts(out)?;
        out.write_all(&encode(&Frame::Root(self.root()))?)
    }

    pub fn encode_span(&self, span: &Span) -> io::Result<Vec<u8>> {
        let (mut accounts, mut room) = (Vec::new(), 0..MOST_SPAN_LEAVES);
        let mut count = || room.next().ok_or_else(|| io::Error::other("the span is too long"));
        self.0.accounts.each_in(span.accounts(), |leaf| {
            let account = account::unpack(leaf.value).expect("a leaf has a value");
            let mut slots = Vec::new();
            if let Some(storage) = self.storage_at(leaf.key, &account) {
                storage.0.each_in(span.slots_of(leaf.key), |slot| {
                    count().map(|_| slots.push((*slot.key, unpack_slot(slot.value).into())))
                })?;
            }
            // A frame that starts with an account and none of its slots says that no more of them follow.
            if slots.is_empty() && span.to.is_some_and(|to| to.account == *leaf.key) {
                return Ok(());
            }
            count().map(|_| accounts.push((*leaf.key, Some(AccountDelta::new(&account, slots)))))
        })?;
        encode(&Frame::Accounts(accounts))
    }

    fn storage_at(&self, key: &Key, account: &Account) -> Option<&Storage> {
        (account.storage_root != EMPTY_ROOT_HASH).then(|| self.0.storage(key))?
    }

    fn write_code(&self, base: &State, out: &mut impl Write) -> io::Result<()> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for item in base.0.code.diff(&self.0.code) {
            let DiffItem::Add(_, code) = item else { continue };
            batch.push(code.clone());
            bytes += code.len();
            if bytes >= FRAME_CODE_BYTES {
                bytes = 0;
                out.write_all(&encode(&Frame::Code(std::mem::take(&mut batch)))?)?;
            }
        }
        out.write_all(&encode(&Frame::Code(batch))?)
    }
}

impl AccountDelta {
    fn new(account: &Account, slots: Vec<(Key, Word)>) -> Self {
        let code_hash = Some(account.code_hash).filter(|hash| *hash != KECCAK256_EMPTY);
        Self { nonce: account.nonce, balance: account.balance.into(), code_hash, slots }
    }
}

struct Writer<W> {
    out: W,
    accounts: Vec<Entry>,
    leaves: usize,
}

impl<W: Write> Writer<W> {
    /// `storages` are its old one and its new one.
    fn account(
        &mut self,
        key: &Key,
        new: Option<Account>,
        storages: [Option<&Storage>; 2],
    ) -> io::Result<()> {
        let delta = |slots| new.map(|new| AccountDelta::new(&new, slots));
        let mut slots = Vec::new();
        if new.is_some() && storages.iter().any(Option::is_some) {
            let [old, new] = storages.map(|it| it.cloned().unwrap_or_default().0);
            new.diff(&old, |slot| {
                slots.push((*slot.key, unpack_slot(slot.value).into()));
                if self.leaves + slots.len() < FRAME_LEAVES {
                    return Ok(());
                }
                self.accounts.push((*key, delta(std::mem::take(&mut slots))));
                self.flush_accounts()
            })?;
        }
        self.leaves += 1 + slots.len();
        self.accounts.push((*key, delta(slots)));
        if self.leaves < FRAME_LEAVES { Ok(()) } else { self.flush_accounts() }
    }

    fn flush_accounts(&mut self) -> io::Result<()> {
        self.leaves = 0;
        let spare = Vec::with_capacity(self.accounts.len());
        let accounts = std::mem::replace(&mut self.accounts, spare);
        self.out.write_all(&encode(&Frame::Accounts(accounts))?)
    }
}

/// A frame behind its length.
fn encode(frame: &Frame) -> io::Result<Vec<u8>> {
    let mut bytes = postcard::to_stdvec(&([0u8; 4], frame)).map_err(io::Error::other)?;
    let (len, rest) = bytes.split_at_mut(4);
    len.copy_from_slice(&(rest.len() as u32).to_le_bytes());
    Ok(bytes)
}
