//! The form in which records are sent to the log, stored, archived and streamed to followers.
//!
//! An rpc node packs its transactions once. The log's leader compresses them, and each reader unpacks
//! them. Libraries disagree about crafted frames, so no frame from an rpc node is ever stored.

use std::cell::RefCell;

use alloy_primitives::{Address, B256, B512, Bytes};
use kestrel_crypto::keccak_each;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::{
    NodeTag, Position,
    log::{Entry, LogBatch, Record, SignedTx},
};

/// An encoded transaction ends with `r`, a length byte and `s`, which do not compress.
const SIGNATURE_BYTES: usize = 65;
const KEY_BYTES: usize = 64;
/// What each transaction has after the body.
const TRAILER_BYTES: usize = SIGNATURE_BYTES + KEY_BYTES;
/// The most that a length takes.
const LENGTH_BYTES: usize = 5;
/// One or two ordinary transactions have too little in common to be worth compressing.
const LEAST_TO_COMPRESS: usize = 128;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(ZSTD_LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The end of a transaction's signature, and the start of its sender's key. One key does not sign
/// two transactions alike, so this tells them apart as a hash would.
pub type Fingerprint = [u8; 16];

/// Transactions with their senders' keys. Their hashes and senders follow from those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedTxs {
    pub count: u32,
    /// The size of the transactions' own encodings together.
    pub raw_bytes: u32,
    /// Whether the body is a zstd frame; the body, which is each transaction's length and all of it
    /// but its signature; and then each one's signature, padded to its full size, and key.
    pub bytes: Bytes,
}

impl PackedTxs {
    pub const MAX_COUNT: usize = 4_096;
    pub const MAX_RAW_BYTES: usize = 8 << 20;

    pub fn pack(txs: &[SignedTx]) -> Self {
        let raw_bytes: usize = txs.iter().map(|tx| tx.raw.len()).sum();
        let mut body = Vec::with_capacity(raw_bytes);
        let mut signatures = Vec::with_capacity(txs.len() * TRAILER_BYTES);
        for SignedTx { raw, key, .. } in txs {
            let (unsigned, signature) = raw.split_at(raw.len().saturating_sub(SIGNATURE_BYTES));
            postcard::to_io(&raw.len(), &mut body).expect("a length encodes");
            body.extend_from_slice(unsigned);
            signatures.resize(signatures.len() + SIGNATURE_BYTES - signature.len(), 0);
            signatures.extend_from_slice(signature);
            signatures.extend_from_slice(key.as_slice());
        }
        Self {
            count: txs.len().try_into().unwrap_or(u32::MAX),
            raw_bytes: raw_bytes.try_into().unwrap_or(u32::MAX),
            bytes: join(false, &body, &signatures),
        }
    }

    /// As the log stores it, which unpacks alike. `None` if it came compressed already.
    pub fn compressed(self) -> Option<Self> {
        let (body, trailers) = match self.split() {
            Some((true, ..)) => return None,
            Some((false, body, trailers)) if body.len() >= LEAST_TO_COMPRESS => (body, trailers),
            _ => return Some(self),
        };
        let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(body).ok());
        let bytes =
            frame.filter(|frame| frame.len() < body.len()).map(|it| join(true, &it, trailers));
        Some(Self { bytes: bytes.unwrap_or(self.bytes), ..self })
    }

    /// Whether the body is compressed, the body, and the trailers.
    fn split(&self) -> Option<(bool, &[u8], &[u8])> {
        let ((is_compressed, body), trailers) = postcard::take_from_bytes(&self.bytes).ok()?;
        Some((is_compressed, body, trailers))
    }

    /// Whether it costs no more to store or to unpack than its two counts say.
    pub fn is_within_limits(&self) -> bool {
        let (count, raw_bytes) = (self.count as usize, self.raw_bytes as usize);
        (1..=Self::MAX_COUNT).contains(&count)
            && raw_bytes <= Self::MAX_RAW_BYTES
            && self.bytes.len()
                <= 1 + LENGTH_BYTES + raw_bytes + count * (LENGTH_BYTES + TRAILER_BYTES)
    }

    /// One for each transaction, read without unpacking. Bytes that are too short have none.
    pub fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        let start = self.bytes.len().checked_sub(self.count as usize * TRAILER_BYTES);
        let trailers = start.map_or(&[][..], |start| &self.bytes[start..]);
        trailers.chunks_exact(TRAILER_BYTES).map(|trailer| {
            *trailer[SIGNATURE_BYTES - 8..].first_chunk().expect("a key follows the signature")
        })
    }

    /// Always `count` transactions, since the log has given each a position. If the bytes are not
    /// what the counts say, all are empty and have a false hash, so they are void like any forgery.
    pub fn unpack(&self, origin: NodeTag) -> Vec<SignedTx> {
        self.try_unpack(origin).unwrap_or_else(|| {
            let (hash, sender, key, raw) = Default::default();
            let count = Self::MAX_COUNT.min(self.count as usize);
            vec![SignedTx { hash, sender, key, raw, origin }; count]
        })
    }

    fn try_unpack(&self, origin: NodeTag) -> Option<Vec<SignedTx>> {
        self.is_within_limits().then_some(())?;
        let (is_compressed, body, mut signatures) = self.split()?;
        let (count, mut bytes_left) = (self.count as usize, self.raw_bytes as usize);
        let most = bytes_left + count * LENGTH_BYTES;
        let decompress = || DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(body, most).ok());
        let decompressed = if is_compressed { Some(decompress()?) } else { None };
        let (mut body, mut txs) =
            (decompressed.as_deref().unwrap_or(body), Vec::with_capacity(count));
        for _ in 0..count {
            let length: usize;
            (length, body) = postcard::take_from_bytes(body).ok()?;
            bytes_left = bytes_left.checked_sub(length)?;
            let unsigned = body.split_off(..length.saturating_sub(SIGNATURE_BYTES))?;
            let signature =
                &signatures.split_off(..SIGNATURE_BYTES)?[SIGNATURE_BYTES.saturating_sub(length)..];
            let key = B512::from_slice(signatures.split_off(..KEY_BYTES)?);
            let raw = Bytes::from([unsigned, signature].concat());
            txs.push(SignedTx { hash: B256::ZERO, sender: Address::ZERO, key, raw, origin });
        }
        let hashes = keccak_each(txs.iter().flat_map(|tx| [&tx.raw[..], &tx.key[..]]));
        for (tx, [hash, of_key]) in txs.iter_mut().zip(hashes.as_chunks().0) {
            (tx.hash, tx.sender) = (*hash, Address::from_word(*of_key));
        }
        (bytes_left == 0 && body.is_empty() && signatures.is_empty()).then_some(txs)
    }
}

fn join(is_compressed: bool, body: &[u8], trailers: &[u8]) -> Bytes {
    let start = postcard::to_stdvec(&(is_compressed, body.len())).expect("a length encodes");
    [&start, body, trailers].concat().into()
}

/// Consecutive records that one command wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Batch {
    /// Cuts, control records, and everything of protocol version 1.
    Records(Vec<Record>),
    /// The log sets the time and the origin, whatever the caller is.
    Transactions { timestamp_ms: u64, origin: NodeTag, id: u32, txs: PackedTxs },
}

/// How an encoded [`Batch`] starts.
#[derive(Serialize, Deserialize)]
pub enum BatchHeader {
    Records { count: u64 },
    Transactions { timestamp_ms: u64, origin: NodeTag, id: u32, count: u32, raw_bytes: u32 },
}

impl Batch {
    pub fn into_records(self) -> Vec<Record> {
        match self {
            Self::Records(records) => records,
            Self::Transactions { timestamp_ms, origin, txs, .. } => {
                let record = |tx| Record { timestamp_ms, entry: Entry::Transaction(tx) };
                txs.unpack(origin).into_iter().map(record).collect()
            }
        }
    }
}

/// A [`LogBatch`] as it is sent.
#[derive(Serialize, Deserialize)]
pub struct EncodedLogBatch {
    pub first: Position,
    /// One [`Batch`] after another, in postcard, as the log stores them.
    pub batches: Bytes,
    pub end: Position,
    pub generation: u64,
}

impl TryFrom<EncodedLogBatch> for LogBatch {
    type Error = postcard::Error;

    fn try_from(encoded: EncodedLogBatch) -> postcard::Result<Self> {
        let EncodedLogBatch { first, batches, end, generation } = encoded;
        let (mut records, mut rest) = (Vec::new(), &batches[..]);
        while !rest.is_empty() {
            let batch: Batch;
            (batch, rest) = postcard::take_from_bytes(rest)?;
            records.extend(batch.into_records());
        }
        Ok(Self { first, records, end, generation })
    }
}

impl From<LogBatch> for EncodedLogBatch {
    fn from(LogBatch { first, records, end, generation }: LogBatch) -> Self {
        let batch = postcard::to_stdvec(&Batch::Records(records)).expect("records can be encoded");
        Self { first, batches: batch.into(), end, generation }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;

    use super::*;

    fn tx(id: u8, bytes: usize) -> SignedTx {
        let noise = (0..SIGNATURE_BYTES as u8).map(|index| keccak256([id, index])[0]);
        let raw = Bytes::from_iter(noise.chain(std::iter::repeat(id % 3)).take(bytes));
        let raw = Bytes::from_iter(raw.iter().rev());
        let key = B512::repeat_byte(id);
        let sender = Address::from_raw_public_key(key.as_slice());
        SignedTx { hash: keccak256(&raw), sender, key, raw, origin: NodeTag::of("rpc-1") }
    }

    /// Whatever its bytes are, compressing them changes nothing.
    fn unpacked(packed: &PackedTxs) -> Vec<SignedTx> {
        let [sent, stored] = [packed.clone(), packed.clone().compressed().unwrap()]
            .map(|packed| packed.unpack(NodeTag::of("rpc-1")));
        assert_eq!(sent, stored);
        stored
    }

    fn is_void(tx: &SignedTx) -> bool {
        keccak256(&tx.raw) != tx.hash && tx.origin == NodeTag::of("rpc-1")
    }

    #[test]
    fn transactions_of_any_size_come_back_with_their_hashes_and_senders() {
        let sizes = [0, 1, 64, 65, 66, 110, 200, 130_000];
        let all: Vec<_> = (0..).zip(sizes).map(|(id, bytes)| tx(id, bytes)).collect();
        for txs in all.chunks(1).chain([&all[..]]) {
            let packed = PackedTxs::pack(txs);
            assert!(packed.is_within_limits());
            assert_eq!(unpacked(&packed), txs);
        }
        let stored = PackedTxs::pack(&all).compressed().unwrap();
        assert!(
            stored.bytes.len() < 2_000
                && stored.fingerprints().eq(PackedTxs::pack(&all).fingerprints())
        );
        assert_eq!(stored.compressed(), None);
        let alone = |txs| Vec::from_iter(PackedTxs::pack(txs).fingerprints());
        assert_eq!(alone(&all), Vec::from_iter(all.chunks(1).flat_map(alone)));
    }

    #[test]
    fn false_counts_and_cut_or_padded_bytes_make_every_record_void() {
        let honest = PackedTxs::pack(&Vec::from_iter((0..20).map(|id| tx(id, 110))));
        let with_bytes = |bytes| PackedTxs { bytes, ..honest.clone() };
        let mut lies = vec![with_bytes([&honest.bytes[..], &[0]].concat().into())];
        lies.extend((0..honest.bytes.len()).map(|end| with_bytes(honest.bytes.slice(..end))));
        lies.extend([19, 21, 4_096].map(|count| PackedTxs { count, ..honest.clone() }));
        lies.extend([2_199, 2_201].map(|raw_bytes| PackedTxs { raw_bytes, ..honest.clone() }));
        lies.push(PackedTxs { raw_bytes: 1_000, ..PackedTxs::pack(&[tx(1, 4 << 20)]) });
        for lie in lies {
            let txs = unpacked(&lie);
            assert!(txs.len() == lie.count as usize && txs.iter().all(is_void));
        }
    }

    #[test]
    fn no_changed_bit_changes_the_number_of_records() {
        let honest = PackedTxs::pack(&Vec::from_iter((0..8).map(|id| tx(id, 150))));
        let stored = honest.clone().compressed().unwrap();
        assert_ne!(stored, honest);
        for (form, is_sent) in [(honest, true), (stored, false)] {
            for bit in 0..form.bytes.len() * 8 {
                let mut bytes = form.bytes.to_vec();
                bytes[bit / 8] ^= 1 << (bit % 8);
                let changed = PackedTxs { bytes: bytes.into(), ..form.clone() };
                let txs = changed.unpack(NodeTag::of("rpc-1"));
                assert!(txs.len() == 8 && (txs.iter().all(is_void) || !txs.iter().any(is_void)));
                match (is_sent, bit) {
                    // This one says that it is compressed, so the log refuses it.
                    (true, 0) => assert_eq!(changed.compressed(), None),
                    (true, _) => assert_eq!(unpacked(&changed), txs),
                    (false, _) => {}
                }
            }
        }
    }
}
