//! Reading the archive's states directly, for a command that runs while the chain is down.

use std::io;

use futures::{StreamExt, TryStreamExt};
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_protocol::{Params, Proposal};
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::slots::{Label, Slots};
use crate::format::Summary;

/// The states in one chain's part of an archive, the newest first.
pub struct ArchivedStates {
    slots: Slots,
    labels: Vec<Label>,
}

impl ArchivedStates {
    pub async fn list(chain: &Archive, latest_number: u64) -> Result<Self, Error> {
        let slots = Slots(Slots::of_chain(chain).0.insisting());
        let mut labels = slots.list().await?;
        labels.retain(|label| label.number <= latest_number);
        labels.sort_by_key(|label| std::cmp::Reverse(label.number));
        Ok(Self { slots, labels })
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.labels.iter().map(|label| label.number).collect()
    }

    /// The newest of the `committed` blocks whose state can be read whole. It loads that into memory.
    pub async fn newest_whole(
        &self,
        params: &Params,
        committed: &[Proposal],
    ) -> Result<Option<Proposal>, Error> {
        for label in &self.labels {
            let parts = match self.slots.0.read_parts(&label.name()).await {
                Err(error) if error.is_loss() => continue,
                parts => parts?.map_err(io::Error::other).boxed(),
            };
            let mut input = SyncIoBridge::new(StreamReader::new(parts));
            let (params, committed) = (params.clone(), committed.to_vec());
            let read = move || {
                io::Read::read_exact(&mut input, &mut [0; Label::BYTES]).ok()?;
                let summary = Summary::read(&mut input).ok()?;
                committed.contains(summary.proposal()).then_some(())?;
                Some(summary.read_block(&params, None, input).ok()?.proposal())
            };
            if let Some(block) = blocking(read).await {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }
}
