//! Starting each kind of node, and stepping it.

use std::collections::HashSet;

use kestrel_builder::{Builder, Peers, Prover, Settings};
use kestrel_chain::{Chain, Event};
use kestrel_protocol::ledger::FollowLedger;
use kestrel_protocol::{Proof, Role};
use kestrel_verifier::{Report, Reporter, Verifier};
use rand::Rng;

use super::{Message, World, participant_key};
use crate::nodes::{Process, SourceStream};
use crate::promises::advance;

const PUBLISH_LIMIT_MS: u64 = 30_000;

impl World {
    /// Starts a node on a disk of any age. A builder has lost its settled IDs.
    pub(super) fn start(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.heads.truncate(self.rng.random_range(1..=node.heads.len()));
        let head = node.heads[node.heads.len() - 1].clone();
        node.ledger_cursor = FollowLedger::after(&head.proposal());
        node.sources = SourceStream::default();
        (node.life, node.competes) = (node.life + 1, false);
        let mut chain = Chain::new(head);
        node.process = Some(if self.peers.builders.contains(&node.name) {
            let settings = Settings { name: node.name.clone(), provers_per_block: 2 };
            let settled = Box::new((HashSet::new(), 0));
            Process::Builder(Builder::new(chain, settled, settings, &self.peers).into())
        } else if let Some(participant) = self.peers.verifiers.get(&node.name) {
            let verifier = Verifier::new(participant.clone(), participant_key(participant));
            Process::Verifier(
                chain.into(),
                verifier.into(),
                Reporter::default(),
                Default::default(),
            )
        } else if self.peers.provers.contains(&node.name) {
            Process::Prover(Prover::new(&node.name, self.now_ms).into(), None)
        } else {
            self.promises.observer.restart();
            chain.report_results();
            Process::Observer(chain.into())
        });
    }

    pub(super) fn step(&mut self, index: usize) {
        let (node, now_ms) = (&mut self.nodes[index], self.now_ms);
        let (mut requests, mut events, mut messages) = (Vec::new(), Vec::new(), Vec::new());
        let (mut proved, mut renewal) = (None, None);
        let (mut seals, life) = (None, node.life);
        // A real node takes inputs between any two steps of its work.
        let is_single = node.takes_single_steps
            || node.costs.is_some()
            || (self.is_chaotic && self.rng.random_bool(0.5));
        let most_steps = if is_single { 1 } else { usize::MAX };
        let executed_to = node.chain().map(Chain::executed_to);
        let publish = |role, records| Message::Publish { from: index, role, records };
        match &mut node.process {
            Some(Process::Builder(builder)) => {
                // A rival believes that it is alone, so it takes every step at once.
                if node.competes != (now_ms < node.until.competing_ms) {
                    node.competes = !node.competes;
                    let builders =
                        if node.competes { Vec::new() } else { self.peers.builders.clone() };
                    builder.set_peers(&Peers { builders, ..self.peers.clone() });
                }
                for _ in 0..most_steps {
                    let (asked, happened) =
                        builder.step(now_ms).expect("P3: a commit is derivable");
                    self.promises.on_requests(builder.chain(), &asked);
                    requests.extend(asked);
                    events.extend(happened);
                    if !builder.chain().has_work() {
                        break;
                    }
                }
            }
            Some(Process::Verifier(chain, verifier, reporter, recorder)) => {
                if chain.has_work() {
                    events = advance(chain, most_steps);
                    verifier.learn(chain);
                }
                // It must get one reply, so it is neither lost nor copied here.
                seals = recorder.due(now_ms, chain).map(|call| call.seals);
                messages.extend(reporter.reports(now_ms, chain).into_iter().map(|report| {
                    match report {
                        Report::Forged(call) => publish(Role::Verifier, call.0),
                        Report::FalseEntry(call) => Message::Object { from: index, call },
                        Report::LostOrder(call) => Message::Order { from: index, call },
                    }
                }));
            }
            Some(Process::Observer(chain)) => {
                events = advance(chain, most_steps);
                self.promises.on_observed(now_ms, chain, &events);
                self.clients.hear(&events);
            }
            Some(Process::Prover(prover, job)) => {
                if let Some((call, _)) = job.take_if(|(_, done_ms)| *done_ms <= now_ms) {
                    let garbage =
                        (now_ms < node.until.garbage_ms).then(|| Proof(Default::default()));
                    let prove = |header| garbage.unwrap_or_else(|| self.stand_in.sign(header));
                    let proofs =
                        call.headers().map(|header| (header.hash(), prove(header))).collect();
                    messages.push(publish(Role::Prover, prover.finish(now_ms, &call, &proofs)));
                    proved = Some(proofs);
                }
                renewal = prover.renewal(now_ms);
            }
            None => {}
        }
        if let (Some(costs), Some((from, chain))) = (node.costs, executed_to.zip(node.chain())) {
            node.until.slow_ms = now_ms + costs.since(from, chain);
        }
        for event in events {
            if let Event::Finalized(block) = event {
                self.promises.on_finalized(&node.name, &block);
                node.heads.push(block);
            }
        }
        // Nodes keep trying to publish, though not for ever.
        let cut_off_ms = node.until.cut_off_ms.saturating_sub(now_ms);
        for message in messages {
            if cut_off_ms == 0 {
                self.send_with_copy(message);
            } else if !self.is_chaotic || self.rng.random_bool(0.5) {
                self.send_after(cut_off_ms.min(PUBLISH_LIMIT_MS), message);
            }
        }
        if let Some(seals) = seals {
            let delay_ms = cut_off_ms + self.weather.delay_ms(now_ms, &mut self.rng);
            self.send_after(delay_ms, Message::Seals { from: index, life, seals });
        }
        proved.into_iter().for_each(|proofs| self.send_proofs(index, &proofs));
        renewal.into_iter().for_each(|call| self.send_renewal(index, call));
        requests.into_iter().for_each(|request| self.request(index, request));
    }
}
