//! The messages between nodes, and what each does when it arrives.

use kestrel_builder::{Reply, Request};
use kestrel_chain::testing;
use kestrel_log::Command;
use kestrel_protocol::ledger::CommitBatch;
use kestrel_protocol::log::{Append, ControlRecord, LogBatch, SignedTx};
use rand::Rng;

use super::World;
use crate::nodes::Process;
use crate::stores::Store;

const TIMEOUT_MS: u64 = 750;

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
    Commits {
        to: usize,
        life: u32,
        batch: CommitBatch,
    },
    Transaction(SignedTx),
    Control(ControlRecord),
}

impl World {
    /// Sends a follower what it lacks. Batches overlap, and overtake each other.
    pub(super) fn feed(&mut self, to: usize) {
        let node = &self.nodes[to];
        let Some(chain) = node.chain().filter(|_| node.is_reachable(self.now_ms)) else { return };
        let (life, from, number) = (node.life, chain.log_end(), chain.next_commit());
        // Only a pending block that trails has any use for the log's heartbeat.
        let beats = chain.is_load_heavy() && self.now_ms.is_multiple_of(100);
        if self.weather.log_is_up(self.now_ms) && (from < self.log.machine.end() || beats) {
            self.send(Message::Log { to, life, batch: self.log.read(from) });
        }
        let is_due =
            number <= self.ledger.machine.record().number || self.now_ms.is_multiple_of(100);
        if self.weather.ledger_is_up(self.now_ms) && is_due {
            self.send(Message::Commits { to, life, batch: self.ledger.read(number) });
        }
    }

    pub(super) fn request(&mut self, from: usize, request: Request) {
        let node = &self.nodes[from];
        let life = node.life;
        let is_for_prover =
            matches!(request, Request::Prove { .. } | Request::Cancel { .. } | Request::Job { .. });
        let mut is_cut = self.now_ms < node.cut_off_until_ms
            || (is_for_prover && self.now_ms < node.no_provers_until_ms);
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

    pub(super) fn deliver(&mut self, message: Message) {
        let now_ms = self.now_ms;
        if let Message::Reply { to, life, .. }
        | Message::Log { to, life, .. }
        | Message::Commits { to, life, .. } = message
        {
            let node = &self.nodes[to];
            if node.life != life {
                return;
            } else if now_ms < node.paused_until_ms {
                return self.send_after(node.paused_until_ms - now_ms, message);
            }
        }
        match message {
            Message::Request { from, life, request } => {
                let unanswered = request.unanswered();
                let reply = self.serve(request);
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
            Message::Commits { to, batch, .. } => self.nodes[to].feed_commits(batch),
            Message::Transaction(_) | Message::Control(_) if !self.weather.log_is_up(now_ms) => {
                self.send_after(200, message);
            }
            Message::Transaction(tx) => {
                self.trace.update([tx.hash.as_slice(), &now_ms.to_be_bytes()].concat());
                let (hash, settled) = (tx.hash, self.ledger.machine.record().end);
                let answers =
                    self.log.apply(now_ms, Command::Append(Append { txs: vec![tx], settled }));
                self.promises.on_appended(hash, answers[0]);
            }
            Message::Control(control) => {
                drop(self.log.apply(now_ms, Command::Publish(vec![control])))
            }
        }
    }

    /// `None` if the node that serves the request is away.
    fn serve(&mut self, request: Request) -> Option<Reply> {
        let now_ms = self.now_ms;
        self.trace.update(format!("{now_ms} {:?}", request.unanswered()));
        let ledger_is_up = self.weather.ledger_is_up(now_ms).then_some(());
        Some(match request {
            Request::Publish(call) => {
                self.weather.log_is_up(now_ms).then_some(())?;
                self.log.apply(now_ms, Command::Publish(call.0));
                Reply::Published(true)
            }
            Request::Screen(call) => {
                ledger_is_up?;
                let Store { machine, tables, skew_ms, .. } = &mut self.ledger;
                let key = testing::ledger_key();
                Reply::Screened(machine.answer_screen(now_ms + *skew_ms, call, &key, tables))
            }
            Request::Hold(call) => {
                ledger_is_up?;
                let Store { machine, tables, skew_ms, .. } = &mut self.ledger;
                let answers =
                    machine.answer_hold(now_ms + *skew_ms, &call, &testing::ledger_key(), tables);
                self.promises.on_held(&call, &answers, &self.ledger);
                Reply::Held(Some(answers))
            }
            Request::Confirmers { epoch } => {
                ledger_is_up?;
                Reply::Confirmers {
                    epoch,
                    confirmers: Some(self.ledger.machine.confirmers().clone()),
                }
            }
            Request::Submit(submission) => {
                ledger_is_up?;
                let block = submission.header.hash();
                Reply::Submitted { block, verdict: Some(self.submit(*submission)) }
            }
            Request::Confirm { verifier, call } => {
                let Process::Verifier(_, signer) = self.reach(&verifier)? else { return None };
                Reply::Confirmed {
                    answer: Some(signer.confirm(&call)),
                    verifier,
                    block: call.block,
                }
            }
            Request::Prove { prover, call } => {
                let block = call.header.hash();
                let done_ms = now_ms + self.stand_in.latency_ms(block);
                let Process::Prover(machine, job) = self.reach(&prover)? else { return None };
                let (answer, is_new) = machine.order(block);
                if is_new {
                    *job = Some((call.header, done_ms));
                    self.promises.counts.proofs += 1;
                    self.send(Message::Control(ControlRecord::Order {
                        block,
                        prover: prover.clone(),
                    }));
                }
                Reply::Proving { prover, block, answer: Some(answer) }
            }
            Request::Job { prover } => {
                let Process::Prover(machine, _) = self.reach(&prover)? else { return None };
                Reply::Job { answer: Some(machine.job()), prover }
            }
            Request::Cancel { prover, call } => {
                let Process::Prover(machine, job) = self.reach(&prover)? else { return None };
                if machine.cancel(call.block) {
                    *job = None;
                }
                Reply::Cancelled
            }
        })
    }

    fn reach(&mut self, name: &str) -> Option<&mut Process> {
        let now_ms = self.now_ms;
        let node = self.node(name);
        node.is_reachable(now_ms).then_some(node.process.as_mut()?)
    }
}
