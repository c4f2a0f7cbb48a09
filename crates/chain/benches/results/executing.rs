//! A follower that executes the log as it arrives, and seals its draft when a block is proposed.

use std::sync::Arc;

use anyhow::ensure;
use kestrel_chain::{Block, Denials, Draft, Step, testing};
use kestrel_protocol::{Position, Proposal, log::Record};
use serde::{Deserialize, Serialize};

use crate::wire::{Link, Waits};

#[derive(Serialize, Deserialize)]
pub enum Message {
    Log(Vec<Record>),
    Sealed(Box<Proposal>),
}

pub fn steps(draft: &Draft, records: &[Record]) -> Vec<Step> {
    (draft.end().0..).zip(records).map(|(at, record)| Step::decode(Position(at), record)).collect()
}

pub fn follow(mut link: Link, head: Arc<Block>) -> anyhow::Result<()> {
    let params = Arc::new(testing::params());
    let (mut draft, mut waits) = (Draft::new(params.clone(), head), Waits::default());
    while let Some(message) = link.receive()? {
        match message {
            Message::Log(records) => {
                let (steps, done) = (steps(&draft, &records), draft.txs().len());
                draft.push_all(&Vec::from_iter(&steps), &Denials::default())?;
                waits.end(&draft.txs()[done..]);
            }
            Message::Sealed(proposal) => {
                let block = draft.seal();
                ensure!(block.hash() == proposal.header.hash(), "the block derives differently");
                link.report(std::mem::take(&mut waits))?;
                draft = Draft::new(params.clone(), block.into());
            }
        }
    }
    Ok(())
}
