//! What passes between a front node and an rpc node.
//!
//! A session is one call whose two streams stay open. Each message holds whatever was waiting, so its
//! cost is shared. The front numbers its questions, and an rpc node answers them in any order.
//!
//! Nothing long is sent unless it is being taken: a long result or notification goes a piece at a time,
//! and a connection's notifications within their usual bound. Clients also take turns to send anything but
//! small items. So no client can hold up another's answers.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{Address, B256};
use bytes::Bytes;
use futures::{Stream, stream};
use jsonrpsee::types::ErrorObjectOwned;
use kestrel_admission::{
    Client,
    jsonrpc::{Answer, Encoded, Json},
};
use kestrel_protocol::{Params, Position, Role, TxHash, call, encoding::packed};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, sleep_until},
};

use crate::{
    backend::Unfinished,
    case::{Case, Step, Verdict},
    error::Error,
    mark::{Floor, Shown},
};

/// A message is closed once it has about this much.
const MESSAGE_BYTES: usize = 512 << 10;
/// While this many questions are open, each message waits for the timer's next tick, which is at most
/// a millisecond away. A lone client's calls never wait.
const BUSY_FROM: usize = 8;
/// About what an item takes besides its texts and transactions.
const ITEM_BYTES: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct FromFront {
    /// The end of the front's latest append, if it has made one since its last message.
    pub appended: Option<Position>,
    /// No read or subscription among the items may show less than this.
    pub floor: Floor,
    pub items: Vec<Asked>,
}
call!(FromFront => ToFront, "/rpc/ServeFront", &[Role::Front, Role::Rpc]);

#[derive(Serialize, Deserialize)]
pub struct ToFront {
    /// The chain that these answers are about.
    pub generation: u64,
    pub recovery: u64,
    /// None of them shows a later block. It is 0 while that recovery may have undone the node's blocks.
    pub head: u64,
    /// Nor any more of what is not final.
    pub shown: Shown,
    pub items: Vec<Replied>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Asked {
    pub id: u64,
    pub ask: Ask,
}

#[derive(Serialize, Deserialize)]
pub struct Replied {
    pub id: u64,
    pub told: Told,
    /// Otherwise the question stays open until the front [ends](Ask::End) it.
    pub is_last: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Ask {
    /// Opens a question in the name of one of the front's connections.
    Open {
        client: Client,
        connection: u64,
        topic: Arc<Topic>,
        /// How long ago the batch began, if the question is for a call in one.
        #[serde(default)]
        batch_age: Option<Duration>,
        /// On a private chain, the signer of the client's token.
        #[serde(default)]
        viewer: Option<Address>,
    },
    /// The front has passed on this many more of the question's pieces or notifications.
    Took {
        count: usize,
    },
    End {
        has_reached_client: bool,
    },
    /// The front has taken an [offer](Told::Offered), and has that message already.
    Decline,
}

#[derive(Serialize, Deserialize)]
pub enum Topic {
    Condition {
        is_sending: bool,
        shed_at_distance: Option<Duration>,
    },
    HeadAfter {
        number: u64,
    },
    TrustedHead,
    /// The answer waits for the head `number`.
    Unfinished {
        hash: TxHash,
        number: u64,
    },
    Judge {
        step: Step,
        cases: Vec<Case>,
        within: Duration,
    },
    /// Each call is the text of its parameters.
    Read {
        method: String,
        calls: Vec<Option<String>>,
        /// Whether it may be told [`Told::LongGroup`]. A front of release 0.4 may not.
        #[serde(default)]
        takes_long_group: bool,
    },
    Withheld {
        poll: Option<String>,
    },
    Subscribe {
        method: String,
        params: Option<String>,
        /// The block at which to go on with what another node began.
        resume_at: Option<u64>,
        /// Whether it may be told [`Told::Piece`] and [`Told::Passed`]. A front of release 0.4 may not.
        #[serde(default)]
        takes_pieces: bool,
        /// Whether it may be told [`Told::Offered`]. A front of release 0.5 may not.
        #[serde(default)]
        takes_offers: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Told {
    /// Another node may know.
    Nothing,
    Condition(Box<Condition>),
    Head {
        number: u64,
        end: Position,
    },
    TrustedHead {
        number: u64,
    },
    Unfinished {
        found: Option<Unfinished>,
    },
    /// While the question is open, the sends that pass are counted.
    Judged {
        rulings: Vec<Ruling>,
    },
    /// A lone call's result or error follows in pieces, each once the item before it has been taken. A front
    /// that has the result with this `shared_id` need take none.
    Long {
        /// Whether the pieces are the JSON of a [`Failure`].
        is_failure: bool,
        shared_id: Option<u128>,
        stale_head: Option<u64>,
    },
    Piece {
        text: Bytes,
    },
    /// It has no answer after pieces. While the question is open, a filter has not moved on.
    /// If the answers are stale, `stale_head` is a head that they all show.
    Read {
        answers: Vec<Result<String, Failure>>,
        stale_head: Option<u64>,
    },
    Subscribed {
        /// `None` for a subscription that does not follow blocks, and so cannot be resumed.
        first_block: Result<Option<u64>, Failure>,
    },
    /// Its message is empty if that has come in pieces.
    Pushed {
        message: String,
    },
    Ended {
        reason: String,
    },
    /// A subscription has had every message up to the end of this block.
    Passed {
        number: u64,
    },
    /// As [`Self::Long`], for several calls. The pieces are the JSON of a list of `Result`s.
    LongGroup {
        stale_head: Option<u64>,
    },
    /// The next message is long, and has this hash. Its pieces follow unless the front declines them.
    Offered {
        hash: B256,
    },
}

/// How an rpc node stands.
#[derive(Clone, Serialize, Deserialize)]
pub struct Condition {
    pub fitness: Fitness,
    /// The asker's share of [`Backend::room`](super::Backend::room).
    pub room: Result<usize, String>,
    pub head: u64,
    pub shown: Shown,
    pub committed_end: Position,
    pub hears_log: bool,
    pub keeps_past_state: bool,
    pub keeps_wallet_index: bool,
    #[serde(with = "packed")]
    pub params: Arc<Params>,
    /// See [`Backend::harrowgate_ms`](super::Backend::harrowgate_ms).
    #[serde(default)]
    pub harrowgate_ms: Option<u64>,
    /// Whether the log has just fallen silent, which `hears_log` shows only after an election's time.
    #[serde(default)]
    pub misses_log: bool,
}

/// From the best node to ask to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fitness {
    Fit,
    /// It is short of CPU or catching up, and another node is not.
    Strained,
    /// It does not hear Harrowgate, and knows of no node that does.
    Unsure,
    /// It lacks what the front showed a while ago. Only the front can tell that.
    Trailing,
    /// It fails `/ready`, as when it drains.
    Leaving,
    /// It has not answered lately. Only the front can tell that.
    Silent,
    Behind,
    Stranded,
    MissedRecovery,
}

/// What a judge has changed in a [`Case`].
#[derive(Serialize, Deserialize)]
pub struct Ruling {
    verdict: Verdict,
    unread_from: Position,
    is_confirmed: bool,
    sealed_nonce: u64,
}

/// A JSON-RPC error.
#[derive(Serialize, Deserialize)]
pub struct Failure {
    pub code: i32,
    message: String,
    data: Option<String>,
}

impl Ruling {
    pub fn on(Case { tx, verdict, unread_from, is_confirmed }: Case) -> Self {
        Self { verdict, unread_from, is_confirmed, sealed_nonce: tx.sealed_nonce }
    }

    pub fn apply(self, case: &mut Case) {
        Self {
            verdict: case.verdict,
            unread_from: case.unread_from,
            is_confirmed: case.is_confirmed,
            sealed_nonce: case.tx.sealed_nonce,
        } = self;
    }
}

impl Failure {
    pub fn bytes(&self) -> usize {
        self.message.len() + self.data.as_ref().map_or(0, String::len)
    }
}

impl From<ErrorObjectOwned> for Failure {
    fn from(error: ErrorObjectOwned) -> Self {
        let data = error.data().map(|data| data.get().into());
        Self { code: error.code(), message: error.message().into(), data }
    }
}

impl From<Failure> for ErrorObjectOwned {
    fn from(Failure { code, message, data }: Failure) -> Self {
        Self::owned(code, message, data.and_then(|data| json_of(data).ok()))
    }
}

pub fn text_of(result: Encoded) -> String {
    match result {
        Encoded::Own(json) => Box::<str>::from(json).into(),
        shared => shared.get().into(),
    }
}

pub fn json_of(text: String) -> Answer<Json> {
    let garbled = |_| Error::Unavailable("cannot tell: an rpc node's answer is no JSON".into());
    Ok(RawValue::from_string(text).map_err(garbled)?)
}

/// Whether these parameters are an address and `latest`, as libraries write them, and nothing else.
pub fn is_of_an_account_at_head(params: &str) -> bool {
    const DIGITS: usize = 40;
    let parts = params.strip_prefix(r#"["0x"#).and_then(|it| it.split_at_checked(DIGITS));
    parts.is_some_and(|(digits, rest)| {
        digits.bytes().all(|it| it.is_ascii_hexdigit())
            && [r#"","latest"]"#, r#"", "latest"]"#].contains(&rest)
    })
}

impl Topic {
    /// Whether its answer may show what is not final. The exceptions only spare common reads a wait.
    pub fn may_be_provisional(&self) -> bool {
        let is_of_head = |call: &Option<String>| call.iter().any(|it| it.contains("\"latest\""));
        match self {
            Self::Read { method, calls, .. } => match method.as_str() {
                "eth_getTransactionReceipt" | "eth_blockNumber" | "eth_getLogs" | "eth_syncing" => {
                    false
                }
                // A filter lives at one node, and gives each change once.
                "eth_getFilterChanges" | "eth_getFilterLogs" | "eth_uninstallFilter" => false,
                "eth_getBalance" | "eth_getTransactionCount" | "eth_getBlockByNumber" => {
                    !calls.iter().all(is_of_head)
                }
                _ => true,
            },
            Self::Subscribe { resume_at, .. } => resume_at.is_none(),
            _ => false,
        }
    }

    pub fn bytes(&self) -> usize {
        let of_text = |text: &Option<String>| ITEM_BYTES + text.as_ref().map_or(0, String::len);
        match self {
            Self::Judge { cases, .. } => {
                cases.iter().map(|it| ITEM_BYTES + it.tx.record.raw.len()).sum()
            }
            Self::Read { method, calls, .. } => {
                method.len() + calls.iter().map(of_text).sum::<usize>()
            }
            Self::Withheld { poll: text } | Self::Subscribe { params: text, .. } => of_text(text),
            _ => 0,
        }
    }
}

impl Told {
    pub fn is_for_a_client(&self) -> bool {
        !matches!(
            self,
            Self::Nothing | Self::Condition(_) | Self::Head { .. } | Self::Passed { .. }
        )
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Judged { rulings } => rulings.len() * ITEM_BYTES,
            Self::Piece { text } => text.len(),
            Self::Read { answers, .. } => {
                answers.iter().map(|it| it.as_ref().map_or_else(Failure::bytes, String::len)).sum()
            }
            Self::Pushed { message } => message.len(),
            _ => 0,
        }
    }
}

/// The items of each message. `open` says how many questions are open.
pub fn gather<T>(
    queue: UnboundedReceiver<T>,
    bytes_of: fn(&T) -> usize,
    open: impl Fn() -> usize,
) -> impl Stream<Item = Vec<T>> {
    stream::unfold((queue, open), move |(mut queue, open)| async move {
        if open() >= BUSY_FROM {
            sleep_until(Instant::now()).await;
        }
        let first = queue.recv().await?;
        let (mut bytes, mut items) = (bytes_of(&first), vec![first]);
        while bytes < MESSAGE_BYTES
            && let Ok(item) = queue.try_recv()
        {
            bytes += ITEM_BYTES + bytes_of(&item);
            items.push(item);
        }
        Some((items, (queue, open)))
    })
}
