//! The messages between nodes, and what each does when it arrives.

use alloy_primitives::keccak256;
use kestrel_builder::{Confirmers, Reply, Request};
use kestrel_ledger::rules::read_settled_ids;
use kestrel_log::Command;
use kestrel_protocol::Role;
use kestrel_protocol::batch::PackedTxs;
use kestrel_protocol::holds::{Object, ReportOrder};
use kestrel_protocol::judge::SourceBatch;
use kestrel_protocol::ledger::LedgerUpdate;
use kestrel_protocol::log::{Append, Appended, ControlRecord, LogBatch, SignedTx};
use kestrel_protocol::mandates::Seal;
use rand::Rng;

use super::jobs::JobMessage;
use super::{TICK_MS, World};
use crate::lies::FORGER;
use crate::nodes::{Node, Process};

pub const TIMEOUT_MS: u64 = 750;

#[derive(Clone)]
pub enum Message {
    /// `life` is `None` for a copy whose sender no longer waits for it.
    Request {
        from: usize,
        life: Option<u32>,
        request: Request,
    },
    Reply {
        to: usize,
        life: u32,
        reply: Reply,
    },
    Log {
        to: usize,
        life: u32,
        batch: LogBatch,
    },
    Ledger {
        to: usize,
        life: u32,
        update: Box<LedgerUpdate>,
    },
    Sources {
        to: usize,
        life: u32,
        connection: u32,
        batch: SourceBatch,
    },
    /// From the rpc node of this name.
    Transaction {
        from: &'static str,
        tx: SignedTx,
    },
    Publish {
        from: usize,
        role: Role,
        records: Vec<ControlRecord>,
    },
    Job(JobMessage),
    Object {
        from: usize,
        call: Object,
    },
    Order {
        from: usize,
        call: ReportOrder,
    },
    Seals {
        from: usize,
        life: u32,
        seals: Vec<Seal>,
    },
    SealsRecorded {
        to: usize,
        life: u32,
        has_mandate: Option<bool>,
    },
}

impl World {
    /// Has an honest rpc node append a transaction.
    pub fn post(&mut self, delay_ms: u64, tx: SignedTx) {
        self.send_after(delay_ms, Message::Transaction { from: "rpc", tx });
    }

    /// Sends a message that needs no reply. In a storm a copy may land much later.
    pub(super) fn send_with_copy(&mut self, message: Message) {
        if self.weather.strikes(self.now_ms, &mut self.rng) {
            let delay_ms = self.rng.random_range(0..20_000);
            self.send_after(delay_ms, message.clone());
        }
        self.send(message);
    }

    pub(super) fn request(&mut self, from: usize, request: Request) {
        let node = &mut self.nodes[from];
        node.requests += 1;
        let life = node.life;
        let is_for_prover = matches!(request, Request::Post(_));
        let mut is_cut = self.now_ms < node.until.cut_off_ms
            || (is_for_prover && self.now_ms < node.until.no_provers_ms);
        if let (0, Request::Submit(submission), Some(stuck)) = (from, &request, &mut self.stuck) {
            stuck.push((**submission).clone());
            is_cut = true;
        }
        if !is_cut && self.weather.strikes(self.now_ms, &mut self.rng) {
            // A copy that lands long after its sender has moved on, or died.
            let delay_ms = self.rng.random_range(0..20_000);
            self.send_after(
                delay_ms,
                Message::Request { from, life: None, request: request.clone() },
            );
        }
        if is_cut || self.weather.strikes(self.now_ms, &mut self.rng) {
            self.send_after(
                TIMEOUT_MS,
                Message::Reply { to: from, life, reply: request.unanswered() },
            );
        } else {
            self.send(Message::Request { from, life: Some(life), request });
        }
    }

    /// What the slow links at its ends add to a message.
    pub(super) fn link_delay_ms(&self, message: &Message) -> u64 {
        if let Message::Request { from, request: Request::Submit(_), .. } = message {
            return self.nodes[*from].link_ms + self.nodes[*from].extra_commit_ms;
        }
        let end = match message {
            Message::Request { from, .. }
            | Message::Publish { from, .. }
            | Message::Seals { from, .. }
            | Message::Order { from, .. }
            | Message::Object { from, .. } => from,
            Message::Reply { to, .. }
            | Message::Log { to, .. }
            | Message::Ledger { to, .. }
            | Message::SealsRecorded { to, .. }
            | Message::Sources { to, .. } => to,
            Message::Transaction { .. } => return 0,
            Message::Job(message) => return self.job_delay_ms(message),
        };
        let called = |node: &&Node| match message {
            Message::Request { request: Request::Ping { builder }, .. }
            | Message::Reply { reply: Reply::Pinged { builder, .. }, .. } => *builder == node.name,
            Message::Request { request: Request::Confirm { verifier, .. }, .. }
            | Message::Reply { reply: Reply::Confirmed { verifier, .. }, .. } => {
                *verifier == node.name
            }
            _ => false,
        };
        self.nodes[*end].link_ms + self.nodes.iter().find(called).map_or(0, |node| node.link_ms)
    }

    pub(super) fn deliver(&mut self, message: Message) {
        let now_ms = self.now_ms;
        if let Message::Reply { to, life, .. }
        | Message::Log { to, life, .. }
        | Message::Ledger { to, life, .. }
        | Message::SealsRecorded { to, life, .. }
        | Message::Sources { to, life, .. } = message
        {
            let node = &mut self.nodes[to];
            let paused_ms = node.until.paused_ms;
            if node.life != life {
                return;
            } else if now_ms < paused_ms {
                // A stream keeps its order, even if the pause is ended early.
                if let Message::Sources { .. } = message {
                    node.sources.last_arrival_ms = node.sources.last_arrival_ms.max(paused_ms);
                }
                return self.send_after(paused_ms - now_ms, message);
            }
        }
        let election_ms = self.weather.log_away_until_ms.saturating_sub(now_ms);
        match message {
            // The caller looks for the log's leader for so long.
            Message::Request { request: Request::Post(_), .. }
            | Message::Job(JobMessage::Renew { .. })
                if (1..TIMEOUT_MS).contains(&election_ms) =>
            {
                self.send_after(election_ms + TICK_MS, message);
            }
            Message::Request { from, life, request } => {
                let unanswered = request.unanswered();
                let reply = self.serve(from, request);
                let Some(life) = life else { return };
                match reply.filter(|_| !self.weather.strikes(now_ms, &mut self.rng)) {
                    Some(reply) => self.send(Message::Reply { to: from, life, reply }),
                    None => self.send_after(
                        TIMEOUT_MS,
                        Message::Reply { to: from, life, reply: unanswered },
                    ),
                }
            }
            Message::Reply { to, reply, .. } => {
                if let Some(Process::Builder(builder)) = &mut self.nodes[to].process {
                    builder.on_reply(now_ms, reply);
                }
            }
            Message::Log { to, batch, .. } => self.nodes[to].feed_log(batch),
            Message::Ledger { to, update, .. } => self.nodes[to].feed_ledger(*update),
            Message::Sources { to, connection, batch, .. } => {
                self.take_sources(to, connection, batch)
            }
            Message::Transaction { .. } | Message::Publish { .. }
                if !self.weather.log_is_up(now_ms) =>
            {
                self.send_after(200, message);
            }
            Message::Transaction { from, tx } => self.append(from, tx),
            Message::Publish { from, role, records } => {
                let command = Command::publish(&self.nodes[from].name, role, records);
                self.log.apply(command.expect("a node publishes only what its role may"));
            }
            Message::Object { from, call } if self.weather.ledger_is_up(now_ms) => {
                let participant = self.peers.verifiers[&self.nodes[from].name].clone();
                self.object(&participant, call);
            }
            Message::Order { from, call } if self.weather.ledger_is_up(now_ms) => {
                self.report_order(self.peers.verifiers[&self.nodes[from].name].clone(), call);
            }
            Message::Object { .. } | Message::Order { .. } => {}
            Message::Job(message) => self.take_job_message(message),
            Message::Seals { from, life, seals } => self.take_seals(from, life, seals),
            Message::SealsRecorded { to, has_mandate, .. } => {
                self.take_seals_reply(to, has_mandate)
            }
        }
    }

    fn append(&mut self, from: &str, tx: SignedTx) {
        self.trace.update([tx.hash.as_slice(), &self.now_ms.to_be_bytes()].concat());
        let is_void = self.weather.strikes(self.now_ms, &mut self.rng);
        let (hash, settled) = (tx.hash, self.ledger.machine.record().end);
        let is_hash_false = keccak256(&tx.raw) != hash;
        let mut txs = PackedTxs::pack(&[tx]);
        // A batch has no place for a hash, so this lie becomes a malformed batch.
        if is_hash_false {
            txs.bytes = txs.bytes.slice(1..);
        }
        let is_forged = kestrel_log::has_forgery(&txs);
        assert_eq!(is_forged, from == FORGER, "P4: the log's leader misjudged a signature");
        if is_forged && self.has_checking_leader {
            return;
        }
        let mut call = Append::new(txs, settled);
        // The log has written no such mark.
        call.heard.count += u64::from(is_void);
        match self.log.apply(Command::append(from, call).unwrap()) {
            Some(Appended::At(position, _)) if from == FORGER => self.promises.on_forged(position),
            Some(Appended::At(..)) => self.promises.on_accepted(hash),
            _ => {}
        }
    }

    /// `None` if the node that serves the request is away.
    fn serve(&mut self, from: usize, request: Request) -> Option<Reply> {
        let now_ms = self.now_ms;
        self.trace.update(format!("{now_ms} {:?}", request.unanswered()));
        let caller = self.nodes[from].name.clone();
        let reaches_ledger = now_ms >= self.nodes[from].until.no_ledger_ms;
        let ledger_is_up = (self.weather.ledger_is_up(now_ms) && reaches_ledger).then_some(());
        Some(match request {
            Request::Continue(call) | Request::Extend(call) => {
                ledger_is_up?;
                self.node(&caller).hold_calls += 1;
                let legs = call.call.predictions.iter().map(|(question, _)| match question {
                    kestrel_protocol::Question::Legs { legs, .. } => legs.legs.len(),
                    _ => 0,
                });
                self.node(&caller).legs_sent += legs.sum::<usize>();
                let mut sent = (*call).clone();
                if now_ms < self.nodes[from].until.withholding_ms {
                    sent.versions.clear();
                }
                Reply::Continued(call, Some(self.continue_holds(&caller, sent)))
            }
            Request::Ping { builder } => {
                self.reach(&builder)?;
                Reply::Pinged { builder, is_answered: true }
            }
            Request::ProvingLate => {
                ledger_is_up?;
                self.proving_late();
                Reply::ProvingLate
            }
            Request::SettledIds(call) => {
                ledger_is_up?;
                Reply::SettledIds(Some(read_settled_ids(call, &self.ledger.tables)))
            }
            Request::Confirmers { epoch, with_mandates } => {
                ledger_is_up?;
                let keys = self.ledger.machine.confirmers().clone();
                let covers = with_mandates.then(|| self.ledger.machine.mandates().covers);
                let confirmers = Confirmers { keys, covers: covers.unwrap_or_default() };
                Reply::Confirmers { epoch, confirmers: Some(confirmers) }
            }
            Request::Submit(submission) => {
                ledger_is_up?;
                let block = submission.header.hash();
                Reply::Submitted { block, verdict: Some(self.submit(*submission)) }
            }
            Request::Confirm { verifier, sent_ms, call } => {
                let Process::Verifier(_, signer, ..) = self.reach(&verifier)? else { return None };
                Reply::Confirmed {
                    answer: Some(signer.confirm(&call)),
                    verifier,
                    sent_ms,
                    block: call.block,
                }
            }
            Request::Post(call) => {
                Reply::Posted { sent_ms: call.sent_ms, answer: Some(self.take_post(call)?) }
            }
        })
    }

    fn reach(&mut self, name: &str) -> Option<&mut Process> {
        let now_ms = self.now_ms;
        let node = self.node(name);
        node.is_reachable(now_ms).then_some(node.process.as_mut()?)
    }
}
