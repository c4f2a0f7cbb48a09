//! Starting a verifier so that it checks every block that committed without its participant.
//!
//! A start usually takes committed blocks on trust: it loads a snapshot, or replays them and checks no
//! signature. That is sound only for blocks that the participant has confirmed. A verifier with an empty
//! disk cannot know which those are, so it asks Harrowgate.

use std::{ops::Range, time::Duration};

use kestrel_chain::{Block, Mode};
use kestrel_node::Node;
use kestrel_protocol::mandates::{Absence, GetMandates, Mandates};
use kestrel_protocol::{Position, Role};
use tokio::time::timeout;

use crate::cores::Cores;
use crate::snapshot::{self, Reader, Wanted};
use crate::watchdog::{ask, ledger_head};

/// A verifier that has no answer by then checks every signature that it replays.
const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// How much of what was committed before Harrowgate's answer a verifier may take on trust.
#[derive(Clone, Copy, Debug)]
pub struct Trust {
    /// The last block that it may start from.
    pub number: u64,
    /// Where in the log it must start to check signatures.
    pub end: Position,
}

impl Trust {
    const ALL: Self = Self { number: u64::MAX, end: Position(u64::MAX) };

    pub fn of(participant: &str, mandates: &Mandates) -> Self {
        let before = |it: &Absence| Self { number: it.number - 1, end: it.start };
        mandates.absences.get(participant).map_or(Self::ALL, before)
    }

    async fn ask(node: &Node, mode: Mode) -> Self {
        match node.secrets.participant.as_ref().filter(|_| mode == Mode::Verify) {
            Some(participant) if ledger_head(node).await.may_have_mandates => {
                Self::of(&participant.name, &ask(node, Role::Ledger, &GetMandates {}).await)
            }
            _ => Self::ALL,
        }
    }
}

/// A snapshot that skips no block which this node has to check.
pub(super) async fn fetch_snapshot(
    node: &Node,
    cores: &Cores,
    mode: Mode,
    mut wanted: Wanted,
) -> Option<Block> {
    let reader = Reader { net: &node.net, params: &node.genesis.params, cores };
    let mut trust = Trust::ask(node, mode).await;
    while trust.end >= wanted.earliest_archived {
        wanted.from_peer.latest_number = wanted.from_peer.latest_number.min(trust.number);
        let block = snapshot::fetch(reader, &wanted).await?;
        // An absence may have begun while the snapshot was on its way.
        trust = Trust::ask(node, mode).await;
        if block.header.number <= trust.number {
            return Some(block);
        }
    }
    None
}

/// The part of the log before `committed` whose signatures a node that starts at `head` must check.
pub(super) async fn to_check(
    node: &Node,
    mode: Mode,
    head: &Block,
    committed: Position,
) -> Range<Position> {
    if committed <= head.end() {
        return committed..committed;
    }
    let trust = timeout(ANSWER_WAIT, Trust::ask(node, mode)).await;
    trust.map_or(head.end(), |trust| trust.end.min(committed))..committed
}
