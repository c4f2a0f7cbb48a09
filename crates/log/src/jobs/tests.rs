use std::ops::Range;

use alloy_consensus::Header;
use kestrel_protocol::jobs::{Job, Terms, Wants};
use kestrel_protocol::{BlockHeader, Proof};

use super::*;

const TERMS: Terms =
    Terms { block_interval_ms: 10_000, longest_proof_ms: 10_000, job_gas: 1, wants_copies: true };

/// Each fills a job.
fn header(number: u64) -> BlockHeader {
    Header { number, gas_used: 1, ..Header::default() }.into()
}

/// A table, one builder, and provers that obey at once. A prover's name starts with its site.
#[derive(Default)]
struct Rig {
    table: JobTable,
    now_ms: u64,
    blocks: Range<u64>,
    posted: Posted,
    provers: BTreeMap<String, Renew>,
}

impl Rig {
    fn new(provers: &[&str]) -> Self {
        let idle = |name: &str| Renew { prover: name.into(), serial: 1, ..Renew::default() };
        let provers = provers.iter().map(|name| (name.to_string(), idle(name))).collect();
        let mut rig = Self { provers, ..Self::default() };
        rig.run(2_000);
        rig
    }

    fn call(&self, blocks: Range<u64>) -> PostBlocks {
        let (through, blocks) = (blocks.end, blocks.map(header).collect());
        let wants = Wants { blocks, through, distrusted: [].into(), terms: TERMS };
        let leased = self.posted.leased.clone();
        PostBlocks { builder: "builder".into(), sent_ms: self.now_ms, wants, leased }
    }

    fn post(&mut self, blocks: Range<u64>) {
        self.posted = self.table.post(self.now_ms, self.call(blocks.clone())).unwrap();
        self.blocks = blocks;
        self.obey();
    }

    fn prover(&mut self, name: &str) -> &mut Renew {
        self.provers.get_mut(name).unwrap()
    }

    fn renew(&mut self, name: &str) {
        let place = Place { site: name[..1].into(), machine: name.into() };
        self.table.renew(self.now_ms, place, self.provers[name].clone()).unwrap();
        self.obey();
    }

    fn change(&mut self, name: &str, change: impl FnOnce(&mut Renew)) {
        change(self.prover(name));
        self.prover(name).serial += 1;
        self.renew(name);
    }

    fn obey(&mut self) {
        for (name, call) in self.table.assign() {
            let blocks = call.job.as_ref().map(Job::hashes).unwrap_or_default();
            if self.provers.contains_key(&name) {
                self.change(&name, |prover| (prover.blocks, prover.worked_ms) = (blocks, 0));
            }
        }
    }

    fn run(&mut self, for_ms: u64) {
        for _ in 0..for_ms / 50 {
            self.now_ms += 50;
            for name in Vec::from_iter(self.provers.keys().cloned()) {
                self.prover(&name).worked_ms += 50;
                self.renew(&name);
            }
            self.post(self.blocks.clone());
        }
    }

    fn provers_of(&self, number: u64) -> Vec<&str> {
        let holders = self.provers.values().filter(|it| it.blocks.contains(&header(number).hash()));
        holders.map(|prover| &*prover.prover).collect()
    }
}

#[test]
fn a_job_goes_to_the_nearest_prover_and_its_copy_to_another_site() {
    let mut rig = Rig::new(&["a1", "b1", "c1", "c2"]);
    (rig.prover("a1").round_trip_ms, rig.prover("b1").round_trip_ms) = (150, 80);
    rig.run(50);
    rig.post(1..2);
    assert_eq!(rig.provers_of(1), ["b1", "c1"]);
}

#[test]
fn a_copy_leaves_a_near_prover_to_the_next_block() {
    let mut rig = Rig::new(&["a1", "b1", "c1"]);
    rig.prover("c1").round_trip_ms = 80;
    rig.run(50);
    rig.post(1..2);
    assert_eq!(rig.provers_of(1), ["a1", "c1"]);
}

#[test]
fn a_job_moves_soon_if_it_is_not_acknowledged_and_after_a_second_if_it_is_not_renewed() {
    let mut rig = Rig::new(&["a1", "b1", "c1", "d1", "e1"]);
    rig.provers.remove("a1");
    rig.post(1..2);
    assert_eq!(rig.provers_of(1), ["b1"]);
    rig.run(150);
    assert_eq!(rig.provers_of(1).len(), 2);
    rig.provers.remove("b1");
    rig.run(950);
    assert_eq!(rig.provers_of(1).len(), 1);
    rig.run(50);
    assert_eq!(rig.provers_of(1).len(), 2);
}

#[test]
fn a_new_leader_starts_new_blocks_at_once_and_repeats_no_running_job() {
    let mut rig = Rig::new(&["a1", "b1", "c1", "d1", "e1", "f1"]);
    rig.post(1..2);
    rig.run(500);
    rig.table = JobTable::default();
    ["a1", "d1", "e1", "f1"].into_iter().for_each(|name| rig.renew(name));
    rig.post(1..3);
    assert_eq!(rig.provers_of(2), ["d1", "e1"]);
    rig.run(2_000);
    assert_eq!(rig.provers_of(1), ["a1", "b1"]);
    assert_eq!(rig.prover("a1").worked_ms, 2_500);
}

#[test]
fn a_new_leader_stops_no_job_of_a_builder_that_is_slow_to_post_its_blocks_again() {
    let mut rig = Rig::new(&["a1"]);
    rig.post(1..2);
    rig.table = JobTable::default();
    rig.post(0..0);
    rig.run(5_000);
    rig.post(1..2);
    assert_eq!(rig.prover("a1").worked_ms, 5_000);
}

#[test]
fn the_leaders_own_stall_ends_no_lease() {
    let mut rig = Rig::new(&["a1", "b1", "c1"]);
    rig.post(1..2);
    rig.now_ms += 5_000;
    rig.renew("c1");
    rig.post(1..2);
    assert_eq!(rig.provers_of(1), ["a1", "b1"]);
}

#[test]
fn of_two_provers_that_drain_with_one_job_only_one_may_leave_it() {
    let mut rig = Rig::new(&["a1", "b1", "c1"]);
    rig.post(1..2);
    rig.run(3_000);
    for name in ["a1", "b1"] {
        rig.change(name, |prover| prover.is_draining = true);
        rig.run(500);
        assert_eq!(rig.provers_of(1), ["b1"]);
    }
    rig.post(1..4);
    assert_eq!([rig.provers_of(2), rig.provers_of(3)], [vec!["c1"], vec![]]);
}

#[test]
fn a_draining_prover_leaves_no_job_to_a_twin_that_has_just_died_or_to_a_later_copy() {
    let mut rig = Rig::new(&["a1", "b1", "c1", "d1"]);
    rig.post(1..2);
    rig.run(3_000);
    rig.provers.remove("b1");
    rig.change("a1", |prover| prover.is_draining = true);
    rig.run(3_000);
    assert_eq!((rig.provers_of(1)[0], rig.provers_of(1).len()), ("a1", 2));
}

#[test]
fn a_builder_that_asks_late_gets_the_proof_and_no_new_job() {
    let mut rig = Rig::new(&["a1"]);
    let (block, proof) = (header(1).hash(), Proof(Default::default()));
    rig.post(1..2);
    rig.change("a1", |prover| (prover.blocks, prover.proofs) = (vec![], vec![(block, proof)]));
    rig.run(5_000);
    assert!(rig.provers_of(1).is_empty());
    assert_eq!(rig.posted.proofs, [("a1".into(), block, proof)]);
}

#[test]
fn a_post_that_was_overtaken_or_is_too_large_changes_nothing() {
    let mut rig = Rig::new(&["a1"]);
    let overtaken = rig.call(9..9);
    rig.run(50);
    rig.post(0..MAX_BLOCKS as u64);
    rig.table.post(rig.now_ms, overtaken).unwrap();
    let too_large = rig.table.post(rig.now_ms, rig.call(1..MAX_BLOCKS as u64 + 2));
    assert!(matches!(too_large, Err(CallError::Invalid(_))));
    rig.obey();
    assert_eq!(rig.provers_of(0), ["a1"]);
}

#[test]
fn a_prover_that_the_leader_cannot_call_gets_its_job_in_the_reply_to_its_next_renewal() {
    for renews_after_ms in [50, 200] {
        let mut rig = Rig::new(&["a1"]);
        let renewal = rig.provers.remove("a1").unwrap();
        rig.post(1..2);
        rig.run(renews_after_ms);
        let reply = rig.table.renew(rig.now_ms, Place::default(), renewal).unwrap();
        assert_eq!(reply.and_then(|it| it.job), Job::of([header(1)]));
    }
}
