//! The messages between provers, builders and the table of jobs.

use kestrel_log::Place;
use kestrel_protocol::Role;
use kestrel_protocol::jobs::{Assign, PostBlocks, Posted, Proofs, Renew};
use rand::Rng;

use super::network::TIMEOUT_MS;
use super::{Message, World};
use crate::nodes::Process;

#[derive(Clone)]
pub enum JobMessage {
    /// `caller` is the prover's life and the time of its call, unless it no longer waits.
    Renew {
        prover: usize,
        caller: Option<(u32, u64)>,
        call: Renew,
    },
    Renewed {
        prover: usize,
        caller: (u32, u64),
        answer: Option<Option<Assign>>,
    },
    Assign {
        prover: usize,
        call: Assign,
    },
    Deliver {
        prover: usize,
        builder: usize,
        proofs: Proofs,
    },
}

impl World {
    pub(super) fn take_post(&mut self, call: PostBlocks) -> Option<Posted> {
        self.weather.log_is_up(self.now_ms).then_some(())?;
        let reply = self.jobs.post(self.now_ms, call).expect("a post is within the limits");
        self.send_assignments();
        Some(reply)
    }

    pub(super) fn send_renewal(&mut self, prover: usize, call: Renew) {
        self.send_late_copy(JobMessage::Renew { prover, caller: None, call: call.clone() });
        let caller = Some((self.nodes[prover].life, self.now_ms));
        self.send(Message::Job(JobMessage::Renew { prover, caller, call }));
    }

    pub(super) fn send_proofs(&mut self, prover: usize, proofs: &Proofs) {
        for builder in 0..self.shape.builders {
            let proofs = proofs.clone();
            self.send(Message::Job(JobMessage::Deliver { prover, builder, proofs }));
        }
    }

    pub(super) fn job_delay_ms(&self, message: &JobMessage) -> u64 {
        let link_ms = |node: &usize| self.nodes[*node].link_ms;
        match message {
            JobMessage::Deliver { prover, builder, .. } => link_ms(prover).max(link_ms(builder)),
            JobMessage::Renew { prover, .. }
            | JobMessage::Renewed { prover, .. }
            | JobMessage::Assign { prover, .. } => link_ms(prover),
        }
    }

    pub(super) fn take_job_message(&mut self, message: JobMessage) {
        let now_ms = self.now_ms;
        match message {
            JobMessage::Renew { prover, caller, call } => {
                let answer = self.take_renewal(prover, call).filter(|_| self.gets_through(prover));
                let Some(caller) = caller else { return };
                let is_answered = answer.is_some();
                let reply = Message::Job(JobMessage::Renewed { prover, caller, answer });
                if is_answered { self.send(reply) } else { self.send_after(TIMEOUT_MS, reply) }
            }
            JobMessage::Renewed { prover, caller: (life, sent_ms), answer } => {
                let node = &mut self.nodes[prover];
                let answer = answer.filter(|_| node.is_reachable(now_ms));
                if let Some(Process::Prover(machine, _)) = &mut node.process
                    && node.life == life
                {
                    machine.on_renewed(answer.is_some().then_some(now_ms - sent_ms));
                    answer.flatten().into_iter().for_each(|call| self.obey(prover, call));
                }
            }
            JobMessage::Assign { prover, call } => {
                if self.gets_through(prover) {
                    self.obey(prover, call);
                }
            }
            JobMessage::Deliver { prover, builder, proofs } => {
                if self.gets_through(prover) && self.gets_through(builder) {
                    self.take_proofs(prover, builder, proofs);
                }
            }
        }
    }

    fn take_renewal(&mut self, prover: usize, call: Renew) -> Option<Option<Assign>> {
        (self.weather.log_is_up(self.now_ms) && self.gets_through(prover)).then_some(())?;
        let machine = ((prover - self.shape.builders) % 3).to_string();
        let reply = self.jobs.renew(self.now_ms, Place { machine, ..Place::default() }, call);
        self.send_assignments();
        Some(reply.expect("a renewal is within the limits"))
    }

    fn take_proofs(&mut self, prover: usize, builder: usize, proofs: Proofs) {
        let (name, node) = (self.nodes[prover].name.clone(), &mut self.nodes[builder]);
        if let Some(Process::Builder(builder)) = &mut node.process
            && self.now_ms >= node.until.no_provers_ms
        {
            for (block, proof) in proofs {
                builder.on_proof(self.now_ms, &name, block, proof);
            }
        }
    }

    fn obey(&mut self, prover: usize, call: Assign) {
        let node = &mut self.nodes[prover];
        let Some(Process::Prover(machine, work)) = &mut node.process else { return };
        if !machine.obey(self.now_ms, call) {
            return;
        }
        *work = machine.job().cloned().map(|job| {
            let took_ms = self.stand_in.latency_ms(&job.header) + node.extra_proof_ms;
            (job, self.now_ms + took_ms)
        });
        if let Some((job, _)) = work {
            job.headers().for_each(|header| self.promises.on_proof_started(header.hash()));
            let records = machine.announcement();
            self.send(Message::Publish { from: prover, role: Role::Prover, records });
        }
    }

    fn send_assignments(&mut self) {
        for (name, call) in self.jobs.assign() {
            self.trace.update(format!("{} {name} {}", self.now_ms, call.serial));
            let prover = self.nodes.iter().position(|node| node.name == name).expect("a prover");
            self.send_late_copy(JobMessage::Assign { prover, call: call.clone() });
            self.send(Message::Job(JobMessage::Assign { prover, call }));
        }
    }

    /// In a storm a copy may land long after its sender has moved on, or died.
    fn send_late_copy(&mut self, message: JobMessage) {
        if self.weather.strikes(self.now_ms, &mut self.rng) {
            let delay_ms = self.rng.random_range(0..20_000);
            self.send_after(delay_ms, Message::Job(message));
        }
    }

    fn gets_through(&mut self, node: usize) -> bool {
        self.nodes[node].is_reachable(self.now_ms)
            && !self.weather.strikes(self.now_ms, &mut self.rng)
    }
}
