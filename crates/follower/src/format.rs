//! A block and its state as bytes, on disk or on the way to a peer.
//!
//! The format is `KCKP`, a version and a length (4 bytes each, little-endian), a postcard
//! [`Summary`] of that length, the Keccak hash of all of the above, and a state delta. Later
//! versions keep this outline, so that an unknown version can be told from a damaged one.

use std::io::{self, Read, Write};

use alloy_primitives::{B256, keccak256};
use bytes::Bytes;
use kestrel_chain::{Block, Checkpoint, CheckpointError, CheckpointV1, TombstoneChanges};
use kestrel_protocol::{BlockHash, Params, Proposal};
use kestrel_state::State;
use serde::{Deserialize, Serialize};

const MAGIC: [u8; 4] = *b"KCKP";
/// It also rises with the version of the state's format.
pub(super) const VERSION: u32 = 2;
/// Release 0.1.0 wrote it, with blocks of protocol version 1. Its state is encoded in the same way.
const OLD_VERSION: u32 = 1;
const PREFIX_BYTES: usize = 12;

#[derive(Debug, thiserror::Error)]
pub(super) enum FormatError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it has format version {0}, and this release reads version {VERSION}")]
    UnknownVersion(u32),
    #[error("its summary is damaged")]
    Summary,
    #[error("it follows a block that this node does not have")]
    WrongBase,
    #[error(transparent)]
    State(#[from] kestrel_state::ReadError),
    #[error(transparent)]
    Block(#[from] CheckpointError),
}

/// A block that a later one can be written as a difference from.
#[derive(Clone)]
pub(super) struct Base {
    pub checkpoint: Checkpoint,
    pub state: State,
}

impl From<&Block> for Base {
    fn from(block: &Block) -> Self {
        Self { checkpoint: block.checkpoint(), state: block.state.clone() }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    /// With none, the whole state follows.
    base: Option<BlockHash>,
    /// With a base, it has no tombstones.
    checkpoint: Checkpoint,
    tombstones: TombstoneChanges,
    /// Whatever a role needs, besides the block, to start from a provisional checkpoint.
    pub note: Bytes,
}

/// Writes a block with its whole state, on one thread. Every node writes the same bytes.
pub fn write_snapshot(block: &Block, mut out: impl Write) -> io::Result<()> {
    write_summary(block, None, Bytes::new(), &mut out)?;
    block.state.write_delta(&State::default(), &mut out)?;
    out.flush()
}

/// As [`write_snapshot`], for a reader that compares two nodes' bytes. It leaves out the code that no
/// account has, since earlier releases kept that of undone deployments on some nodes only.
pub(super) fn write_comparable(block: &Block, mut out: impl Write) -> io::Result<()> {
    write_summary(block, None, Bytes::new(), &mut out)?;
    let state = block.state.without_code(&block.state.unused_code());
    state.write_delta(&State::default(), &mut out)?;
    out.flush()
}

/// Reads what [`write_snapshot`] wrote, and checks it against its own header. `params` are those of genesis.
pub fn read_snapshot(params: &Params, mut input: impl Read) -> anyhow::Result<Block> {
    Ok(Summary::read(&mut input)?.read_block(params, None, input)?)
}

pub(super) fn write(
    block: &Block,
    base: Option<&Base>,
    note: Bytes,
    mut out: impl Write,
) -> io::Result<()> {
    write_summary(block, base, note, &mut out)?;
    match base {
        Some(base) => block.state.write_delta(&base.state, &mut out)?,
        None => block.state.write_image(&mut out)?,
    }
    out.flush()
}

pub(super) fn write_summary(
    block: &Block,
    base: Option<&Base>,
    note: Bytes,
    mut out: impl Write,
) -> io::Result<()> {
    let (mut checkpoint, before) = (block.checkpoint(), base.map(|base| &base.checkpoint));
    let tombstones = before.map(|before| checkpoint.take_tombstones(before)).unwrap_or_default();
    let summary = Summary { base: before.map(hash_of), checkpoint, tombstones, note };
    let summary = postcard::to_stdvec(&summary).map_err(io::Error::other)?;
    let len = u32::try_from(summary.len()).map_err(io::Error::other)?;
    let front = [&MAGIC[..], &VERSION.to_le_bytes(), &len.to_le_bytes(), &summary].concat();
    out.write_all(&front)?;
    out.write_all(keccak256(&front).as_slice())
}

impl Summary {
    pub fn read(mut input: impl Read) -> Result<Self, FormatError> {
        let mut front = vec![0; PREFIX_BYTES];
        input.read_exact(&mut front)?;
        let [version, len] = [1, 2].map(|word| u32::from_le_bytes(front.as_chunks().0[word]));
        input.by_ref().take(len.into()).read_to_end(&mut front)?;
        let mut hash = B256::ZERO;
        input.read_exact(&mut hash.0)?;
        if !front.starts_with(&MAGIC) || keccak256(&front) != hash {
            return Err(FormatError::Summary);
        }
        let summary = match (version, &front[PREFIX_BYTES..]) {
            (VERSION, bytes) => postcard::from_bytes(bytes),
            (OLD_VERSION, bytes) => {
                postcard::from_bytes::<(_, CheckpointV1)>(bytes).map(|(base, old)| Self {
                    base,
                    checkpoint: old.into(),
                    tombstones: Default::default(),
                    note: Bytes::new(),
                })
            }
            _ => return Err(FormatError::UnknownVersion(version)),
        };
        summary.map_err(|_| FormatError::Summary)
    }

    /// Reads the state that follows, and checks all of it against the header.
    pub fn read_block(
        self,
        params: &Params,
        base: Option<&Base>,
        input: impl Read,
    ) -> Result<Block, FormatError> {
        let checkpoint = self.checkpoint_after(base.map(|base| &base.checkpoint))?;
        Ok(Block::from_checkpoint(params, checkpoint, state_of(base).read_delta(input)?)?)
    }

    pub fn proposal(&self) -> &Proposal {
        &self.checkpoint.proposal
    }

    pub fn checkpoint_after(self, base: Option<&Checkpoint>) -> Result<Checkpoint, FormatError> {
        match base {
            _ if self.base != base.map(hash_of) => Err(FormatError::WrongBase),
            Some(base) => Ok(self.checkpoint.with_tombstones(base, self.tombstones)?),
            None => Ok(self.checkpoint),
        }
    }
}

fn hash_of(checkpoint: &Checkpoint) -> BlockHash {
    checkpoint.proposal.header.hash()
}

fn state_of(base: Option<&Base>) -> State {
    base.map(|base| base.state.clone()).unwrap_or_default()
}
