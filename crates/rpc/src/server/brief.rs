//! Small reads of the head, which are most of a front's questions.
//!
//! Each is a few microseconds of work, and a task, a timer and a wake-up of its own for the check of
//! Harrowgate's head would cost several times that. So those of one message wait for the check together,
//! and are then answered one after another.

use std::{sync::Arc, time::Duration};

use kestrel_rpc_types::{
    limits::GATHERED_READS,
    wire::{Topic, is_of_an_account_at_head},
};
use kestrel_view::read::head_check::HeadCheck;
use tokio::time::timeout;

use super::{answering::Question, exchange::Ended, start};

const METHODS: [&str; 4] =
    ["eth_getBalance", "eth_getTransactionCount", "eth_blockNumber", "eth_getTransactionReceipt"];
const MOST_BYTES: usize = 256;
/// About 64 share a task, which then takes about as long as one larger read.
const TOGETHER_BYTES: usize = 8 << 10;
/// After this they go on waiting for the same check apart, each as long as its method allows.
const SHARED_WAIT: Duration = Duration::from_millis(200);

pub fn is_brief(topic: &Topic) -> bool {
    let Topic::Read { method, calls, .. } = topic else { return false };
    let is_gathered = || {
        calls.len() <= GATHERED_READS
            && calls.iter().all(|it| it.as_deref().is_some_and(is_of_an_account_at_head))
    };
    METHODS.contains(&&**method)
        && (topic.bytes() <= MOST_BYTES || is_gathered())
        && !topic.may_be_provisional()
}

pub struct BriefReads {
    head_check: Arc<HeadCheck>,
    gathered: Vec<(Question, Topic, Ended)>,
    bytes: usize,
}

impl BriefReads {
    pub fn new(head_check: Arc<HeadCheck>) -> Self {
        Self { head_check, gathered: Vec::new(), bytes: 0 }
    }

    pub fn add(&mut self, question: Question, topic: Topic, ended: Ended) {
        self.bytes += topic.bytes();
        self.gathered.push((question, topic, ended));
        if self.bytes >= TOGETHER_BYTES {
            self.start();
        }
    }

    /// Has those that were added answered.
    pub fn start(&mut self) {
        if self.gathered.is_empty() {
            return;
        }
        let (reads, head_check) = (std::mem::take(&mut self.gathered), self.head_check.clone());
        self.bytes = 0;
        let check = head_check.ask();
        tokio::spawn(async move {
            timeout(SHARED_WAIT, head_check.passes(check)).await.ok();
            for (mut question, topic, ended) in reads {
                question.request.point.head_check = Some(check);
                start(question.answer(topic, ended), false);
            }
        });
    }
}
