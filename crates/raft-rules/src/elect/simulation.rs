//! The policy under seeded faults, with a sketch of Raft's elections around it: pre-votes, votes
//! that wait for a sync, and heartbeats. Logs are left out, so any replica can win, until links are
//! cut. From then on each heartbeat stands for an entry.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use kestrel_node::Slowness;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{
    peers::{PROBE_INTERVAL_MS, Peers, Report},
    policy::{Policy, Resignation},
};
use crate::types::LeaderId;

const STEP_MS: u64 = 10;
const SEEDS: u64 = 10;
const BETWEEN_SITES_MS: u64 = 40;
const FULL_RATE: u64 = 1_000_000;

#[derive(Clone)]
enum Message {
    Probe(Report, u64),
    Reply(Report, u64),
    Heartbeat(LeaderId, u64),
    Ask { ballot: LeaderId, pre_vote: bool },
    Grant { ballot: LeaderId, pre_vote: bool },
}

#[derive(Clone, Copy, Default)]
struct Machine {
    /// Added to each message that it sends or gets.
    link_ms: u64,
    sync_ms: u64,
    apply_ms: u64,
    /// Added to `apply_ms` while it leads.
    load_ms: u64,
    /// Added to `link_ms` while it leads, when its link carries [`FULL_RATE`].
    queue_ms: u64,
    /// The bytes a second that it shows in a trial.
    width: u64,
    is_dead: bool,
}

struct Replica {
    policy: Policy,
    machine: Machine,
    vote: LeaderId,
    synced_ms: u64,
    /// The ballot that it asks for, whether as a pre-vote, and how many have granted it.
    asking: Option<(LeaderId, bool, usize)>,
    leads: bool,
    /// The ballot and the time of its last entry.
    last: Option<(LeaderId, u64)>,
}

struct World {
    replicas: Vec<Replica>,
    /// By time of arrival, with their senders and receivers.
    messages: BTreeMap<u64, Vec<(usize, usize, Message)>>,
    /// The time and the winner of each election.
    wins: Vec<(u64, usize)>,
    /// The senders and receivers between which nothing arrives.
    cuts: BTreeSet<(usize, usize)>,
    trials: usize,
    /// One way, between the first two sites, the first and the third, and the last two.
    ways_ms: [u64; 3],
    now_ms: u64,
    random: StdRng,
}

impl World {
    /// A group of three or five, by the seed, that has settled on a leader.
    fn new(seed: u64, machine: Machine) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let voters: Vec<_> = (0..3 + seed % 2 * 2).collect();
        let replicas = voters.iter().map(|id| {
            let (mut peers, vote) = (Peers::new(*id), LeaderId { term: 0, node_id: 0 });
            peers.set_voters(&voters, 0);
            let policy = Policy::new(peers, random.random());
            Replica { policy, machine, vote, synced_ms: 0, asking: None, leads: false, last: None }
        });
        let (replicas, messages) = (replicas.collect(), BTreeMap::new());
        let mut world = Self {
            replicas,
            messages,
            wins: Vec::new(),
            cuts: BTreeSet::new(),
            trials: 0,
            ways_ms: [BETWEEN_SITES_MS; 3],
            now_ms: 0,
            random,
        };
        world.run(20_000);
        world
    }

    /// Replica `n` is at site `n % 3`, and the sites' names are in the opposite order.
    fn at_three_sites(seed: u64) -> Self {
        let mut world = Self::new(seed, healthy());
        let voters = 0..world.replicas.len() as u64;
        let sites = voters.zip(["c", "b", "a", "c", "b"].map(String::from));
        world.replicas.iter_mut().for_each(|it| it.policy.peers.sites = sites.clone().collect());
        world.run(5_000);
        world
    }

    fn leader(&self) -> usize {
        self.wins.last().expect("a leader has been elected").1
    }

    /// The elections that are won in the next `time_ms`, timed from now.
    fn run(&mut self, time_ms: u64) -> Vec<(u64, usize)> {
        let (start_ms, before) = (self.now_ms, self.wins.len());
        while self.now_ms < start_ms + time_ms {
            self.now_ms += STEP_MS;
            while let Some(due) =
                self.messages.first_entry().filter(|due| *due.key() <= self.now_ms)
            {
                due.remove().into_iter().for_each(|(from, to, sent)| self.deliver(from, to, sent));
            }
            (0..self.replicas.len()).for_each(|id| self.step(id));
        }
        self.wins[before..].iter().map(|(at_ms, winner)| (at_ms - start_ms, *winner)).collect()
    }

    fn are_linked(&self, a: usize, b: usize) -> bool {
        let is_up = |id: usize| !self.replicas[id].machine.is_dead;
        is_up(a) && is_up(b) && !self.cuts.contains(&(a, b)) && !self.cuts.contains(&(b, a))
    }

    /// Whether some majority's members all reach each other.
    fn has_connected_majority(&self) -> bool {
        let mut majorities = (0..self.replicas.len()).combinations(self.replicas.len() / 2 + 1);
        majorities
            .any(|ids| ids.into_iter().tuple_combinations().all(|(a, b)| self.are_linked(a, b)))
    }

    /// Whether a majority has a recent entry of some leader, and can tell it so.
    fn commits(&self) -> bool {
        (0..).zip(&self.replicas).filter(|(_, replica)| replica.leads).any(|(id, leader)| {
            let has_entry = |(other, replica): &(usize, &Replica)| {
                let is_recent = |(by, at_ms)| by == leader.vote && at_ms + 250 > self.now_ms;
                self.are_linked(id, *other) && replica.last.is_some_and(is_recent)
            };
            (0..).zip(&self.replicas).filter(has_entry).count() > self.replicas.len() / 2
        })
    }

    /// One message in fifty is up to 150 ms late, as on a busy machine.
    fn send(&mut self, from: usize, to: usize, message: Message) {
        let most_ms = if self.random.random_ratio(1, 50) { 150 } else { 3 };
        let (sender, receiver) = (&self.replicas[from], &self.replicas[to]);
        let is_probe = matches!(message, Message::Probe(..) | Message::Reply(..));
        let sent_ms = if is_probe { self.now_ms } else { self.now_ms.max(sender.synced_ms) };
        let site = |id| sender.policy.peers.sites.get(&(id as u64));
        let way_ms = if site(from) == site(to) { 0 } else { self.ways_ms[from % 3 + to % 3 - 1] };
        let link_ms = sender.link_ms() + receiver.link_ms() + way_ms;
        if !sender.machine.is_dead && !receiver.machine.is_dead && !self.cuts.contains(&(from, to))
        {
            let due_ms = sent_ms + link_ms + self.random.random_range(0..most_ms);
            self.messages.entry(due_ms).or_default().push((from, to, message));
        }
    }

    fn broadcast(&mut self, from: usize, message: &Message) {
        for to in (0..self.replicas.len()).filter(|to| *to != from) {
            self.send(from, to, message.clone());
        }
    }

    fn step(&mut self, id: usize) {
        let (now_ms, replica) = (self.now_ms, &mut self.replicas[id]);
        let Replica { policy, machine, vote, synced_ms, asking, leads, last } = replica;
        let (opposed, own) = (policy.peers.own.opposes, &mut policy.peers.own);
        own.sync_ms = machine.sync_ms / 2 + self.random.random_range(0..=machine.sync_ms);
        (own.apply_ms, own.vouches) = (machine.apply_ms, true);
        own.last_index = Some(last.map_or(0, |(_, at_ms)| at_ms));
        own.inflow = if *leads && machine.queue_ms > 0 { FULL_RATE } else { 0 };
        if *leads {
            policy.peers.own.apply_ms += machine.load_ms;
            policy.listens_to(*vote, now_ms);
        }
        let (mut sent, is_synced) = (Vec::new(), *synced_ms <= now_ms);
        is_synced.then(|| policy.saw(*vote, now_ms));
        policy.step(now_ms);
        let oversleeps =
            policy.is_calm(now_ms) && policy.should_stand(now_ms + super::policy::CALM_STEP_MS);
        assert!(!oversleeps, "a long step would delay an election");
        if policy.start_trial(0, now_ms).is_some() {
            policy.trials.ended(Some(machine.width), now_ms);
            self.trials += 1;
        }
        if now_ms.is_multiple_of(PROBE_INTERVAL_MS) || policy.peers.own.opposes != opposed {
            sent.push(Message::Probe(policy.peers.own.clone(), now_ms));
        }
        if *leads {
            if now_ms.is_multiple_of(50) {
                *last = (!self.cuts.is_empty()).then_some((*vote, now_ms));
                sent.push(Message::Heartbeat(*vote, now_ms));
            }
        } else if is_synced && policy.should_stand(now_ms) {
            policy.stood(self.random.random(), now_ms);
            let ballot = LeaderId { term: vote.term + 1, node_id: id as u64 };
            *asking = Some((ballot, true, 1));
            sent.push(Message::Ask { ballot, pre_vote: true });
        }
        sent.iter().for_each(|message| self.broadcast(id, message));
    }

    fn deliver(&mut self, from: usize, to: usize, message: Message) {
        let (now_ms, majority) = (self.now_ms, self.replicas.len() / 2 + 1);
        let (has_logs, is_answered) = (!self.cuts.is_empty(), self.are_linked(from, to));
        let is_behind = self.replicas[from].last < self.replicas[to].last;
        let replica = &mut self.replicas[to];
        let is_probe = matches!(message, Message::Probe(..) | Message::Reply(..));
        if !is_probe && replica.synced_ms > now_ms {
            // Raft does nothing else while it syncs a vote.
            return self.messages.entry(replica.synced_ms).or_default().push((from, to, message));
        }
        (!is_probe).then(|| replica.policy.saw(replica.vote, now_ms));
        if matches!(message, Message::Ask { pre_vote: true, .. })
            && replica.policy.is_undecided(now_ms)
        {
            return self.messages.entry(now_ms + STEP_MS).or_default().push((from, to, message));
        }
        match message {
            Message::Probe(report, asked_ms) => {
                replica.policy.peers.hear(from as u64, report, None, now_ms);
                let own = replica.policy.peers.own.clone();
                self.send(to, from, Message::Reply(own, asked_ms));
            }
            Message::Reply(report, asked_ms) => {
                replica.policy.peers.hear(from as u64, report, Some(asked_ms), now_ms);
            }
            Message::Heartbeat(ballot, _) | Message::Ask { ballot, .. }
                if has_logs && is_answered && ballot < replica.vote =>
            {
                // The refusal names the higher vote.
                let vote = replica.vote;
                self.replicas[from].take(vote, now_ms);
            }
            Message::Heartbeat(ballot, at_ms) => {
                if replica.policy.listens_to(ballot, now_ms) && ballot >= replica.vote {
                    replica.take(ballot, now_ms);
                    replica.last = replica.last.max(has_logs.then_some((ballot, at_ms)));
                }
            }
            Message::Ask { ballot, pre_vote } => {
                if ballot > replica.vote
                    && !is_behind
                    && !(pre_vote && (replica.leads || replica.policy.is_loyal(now_ms)))
                {
                    match pre_vote {
                        true => replica.policy.granted_pre_vote(now_ms),
                        false => replica.take(ballot, now_ms),
                    }
                    self.send(to, from, Message::Grant { ballot, pre_vote });
                }
            }
            Message::Grant { ballot, pre_vote } => {
                let asking =
                    replica.asking.as_mut().filter(|it| (it.0, it.1) == (ballot, pre_vote));
                let Some((_, _, grants)) = asking else { return };
                *grants += 1;
                if *grants == majority && pre_vote {
                    replica.take(ballot, now_ms);
                    replica.asking = Some((ballot, false, 1));
                    self.broadcast(to, &Message::Ask { ballot, pre_vote: false });
                } else if *grants == majority {
                    replica.leads = true;
                    self.wins.push((now_ms, to));
                }
            }
        }
    }
}

impl Replica {
    fn link_ms(&self) -> u64 {
        self.machine.link_ms + if self.leads { self.machine.queue_ms } else { 0 }
    }

    fn take(&mut self, ballot: LeaderId, now_ms: u64) {
        self.asking = None;
        if ballot > self.vote {
            (self.vote, self.leads, self.synced_ms) =
                (ballot, false, now_ms + self.machine.sync_ms);
        }
    }
}

fn healthy() -> Machine {
    Machine { sync_ms: 2, ..Machine::default() }
}

#[test]
fn a_slow_or_dead_leader_is_replaced_once() {
    let link = |link_ms| Machine { link_ms, ..healthy() };
    let faults = [
        (Machine { is_dead: true, ..healthy() }, 750),
        (link(75), 2_500),
        (link(150), 1_200),
        (link(300), 900),
        (link(1_000), 750),
        (Machine { sync_ms: 2_000, ..healthy() }, 750),
        (Machine { apply_ms: 500, ..healthy() }, 750),
    ];
    for (seed, (case, (fault, within_ms))) in itertools::iproduct!(0..SEEDS, (0..).zip(faults)) {
        let mut world = World::new(seed, healthy());
        let slow = world.leader();
        world.replicas[slow].machine = fault;
        let wins = world.run(15_000);
        let is_replaced = matches!(wins[..], [(at_ms, next)] if at_ms <= within_ms && next != slow);
        assert!(is_replaced, "seed {seed}, case {case}: {wins:?}");
    }
}

#[test]
fn a_leader_that_resigns_is_replaced_before_any_timeout_by_a_replica_that_stays() {
    let mut times_ms = Vec::from_iter((0..2 * SEEDS).map(|seed| {
        let mut world = World::new(seed, healthy());
        let (leader, size) = (world.leader(), world.replicas.len());
        // Of five, the one that would stand first is draining too.
        let leaving = [leader, if size == 5 { usize::from(leader == 0) } else { leader }];
        for id in leaving {
            world.replicas[id].policy.peers.own.is_draining = true;
        }
        assert_eq!(world.run(1_000), [], "seed {seed}");
        assert!(world.replicas[leader].policy.peers.others_can_go_on());
        world.replicas[leader].policy.set_resignation(Some(Resignation::Announced));
        match world.run(15_000)[..] {
            [(at_ms, next)] if !leaving.contains(&next) => at_ms,
            ref wins => panic!("seed {seed}: {wins:?}"),
        }
    }));
    times_ms.sort_unstable();
    // A dead leader is not missed for 350 ms. Here the announcement waits for a probe, too.
    assert!(times_ms[times_ms.len() / 2] <= 200, "{times_ms:?}");
}

#[test]
fn a_leader_has_no_more_patience_for_a_successor_once_its_peers_have_stopped() {
    for seed in 0..2 {
        let mut world = World::new(seed, healthy());
        let leader = world.leader();
        (0..).zip(&mut world.replicas).for_each(|(id, it)| it.machine.is_dead = id != leader);
        world.run(7_000);
        let policy = &world.replicas[leader].policy;
        assert!(!policy.peers.others_can_go_on() && policy.running_election_ms() < 300);
    }
}

#[test]
fn only_logs_that_have_lately_grown_are_waited_for() {
    let mut world = World::new(0, healthy());
    let (leader, follower) = (world.leader(), (world.leader() + 1) % 3);
    let growing = |it: &World| Vec::from_iter(it.replicas[leader].policy.peers.growing_logs());
    assert_eq!(growing(&world), [0; 0]);
    world.replicas[follower].last = Some((world.replicas[follower].vote, 7));
    world.run(1_000);
    assert_eq!(growing(&world), [7]);
    world.run(6_000);
    assert_eq!(growing(&world), [0; 0]);
}

#[test]
fn a_replica_with_no_permit_is_elected_only_if_no_other_has_one() {
    for (seed, do_all_lack) in itertools::iproduct!(0..2 * SEEDS, [false, true]) {
        let mut world = World::new(seed, healthy());
        let leader = world.leader();
        let first_in_line = usize::from(leader == 0);
        for (id, replica) in world.replicas.iter_mut().enumerate() {
            replica.policy.peers.own.lacks_permit = do_all_lack || id == first_in_line;
        }
        assert_eq!(world.run(1_000), [], "seed {seed}");
        world.replicas[leader].machine.is_dead = true;
        let wins = world.run(15_000);
        let is_right = matches!(wins[..], [(..=900, next)] if do_all_lack || next != first_in_line);
        assert!(is_right, "seed {seed}: {wins:?}");
    }
}

#[test]
fn a_lost_site_is_followed_by_the_largest_of_the_others_and_a_lost_leader_by_its_neighbour() {
    let as_expected = (0..4 * SEEDS).filter(|&seed| {
        let mut world = World::at_three_sites(seed);
        let (leader, size) = (world.leader(), world.replicas.len());
        let is_lost = |id: &usize| *id == leader || (seed % 4 < 2 && id % 3 == leader % 3);
        (0..size).filter(is_lost).for_each(|id| world.replicas[id].machine.is_dead = true);
        let sites = (0..size).filter(|id| !is_lost(id)).map(|id| id % 3);
        let voters = |site: usize| (site..size).step_by(3).count();
        let expected = sites.max_by_key(|site| (*site == leader % 3, voters(*site), *site));
        matches!(world.run(15_000)[..], [(..=900, next)] if Some(next % 3) == expected)
    });
    // A late message lets the second in line win now and then.
    assert!(as_expected.count() >= 34);
}

/// The median time to the election after the leader's site of two is lost, and how many of ten the other
/// site of two wins. Only the replica `ahead` has the leader's last entry, if one is named.
fn after_a_lost_site(ways_ms: [u64; 3], ahead: Option<usize>) -> (u64, usize) {
    let mut wins = Vec::from_iter((0..SEEDS).map(|seed| {
        let mut world = World::at_three_sites(2 * seed + 1);
        world.ways_ms = ways_ms;
        world.run(5_000);
        while !world.leader().is_multiple_of(3) {
            let leader = world.leader();
            world.replicas[leader].policy.peers.own.successor = Some(0);
            world.replicas[leader].policy.set_resignation(Some(Resignation::Announced));
            world.run(2_000);
            world.replicas[leader].policy.peers.own.successor = None;
            world.replicas[leader].policy.set_resignation(None);
            world.run(2_000);
        }
        [0, 3].into_iter().for_each(|id| world.replicas[id].machine.is_dead = true);
        ahead.inspect(|id| world.replicas[*id].last = Some((world.replicas[*id].vote, 1)));
        world.run(5_000)[0]
    }));
    wins.sort_unstable();
    (wins[wins.len() / 2].0, wins.iter().filter(|(_, next)| next % 3 == 1).count())
}

#[test]
fn a_lost_site_costs_the_usual_silence_and_two_round_trips_whichever_log_is_the_longest() {
    // In steps of 10 ms the ways take 20 and 50. So the silence ends at 450 ms, and two trips take 200.
    for ahead in [None, Some(1), Some(4)] {
        let (at_ms, at_larger_site) = after_a_lost_site([10, 35, 45], ahead);
        assert!(at_ms <= 670 && at_larger_site >= 9, "{ahead:?}: {at_ms}, {at_larger_site}");
    }
}

#[test]
fn a_voter_that_is_far_from_the_lost_leader_answers_a_pre_vote_once_it_has_given_that_up() {
    // In steps of 10 ms its ways take 110. So that is 110 + 690 ms after the loss, and three ways follow.
    let (at_ms, _) = after_a_lost_site([10, 100, 100], None);
    assert!(at_ms <= 1_150, "{at_ms}");
}

#[test]
fn a_leader_hands_over_to_a_quick_voter_at_the_site_that_it_is_asked_to() {
    let as_expected = (0..2 * SEEDS).filter(|&seed| {
        let mut world = World::at_three_sites(seed);
        let (leader, size) = (world.leader(), world.replicas.len());
        let (site, name) = if leader % 3 == 0 { (1, "b") } else { (0, "c") };
        for apply_ms in [100, 0] {
            (site..size).step_by(3).for_each(|id| world.replicas[id].machine.apply_ms = apply_ms);
            assert_eq!(world.run(2_000), []);
            let peers = &mut world.replicas[leader].policy.peers;
            peers.own.successor = peers.successor_at(name);
            assert_eq!(peers.own.successor.is_some(), apply_ms == 0, "seed {seed}");
        }
        world.replicas[leader].policy.set_resignation(Some(Resignation::Announced));
        matches!(world.run(15_000)[..], [(_, next)] if next % 3 == site)
    });
    assert!(as_expected.count() >= 17);
}

#[test]
fn a_slow_follower_causes_no_election_and_is_the_only_one_named() {
    let faults = [
        (Machine { link_ms: 150, ..healthy() }, Slowness::Link),
        (Machine { link_ms: 1_000, ..healthy() }, Slowness::Link),
        (Machine { sync_ms: 2_000, ..healthy() }, Slowness::Disk),
    ];
    for (seed, (fault, slowness)) in itertools::iproduct!(0..SEEDS, faults) {
        let mut world = World::new(seed, healthy());
        let slow = (world.leader() + 1) % world.replicas.len();
        world.replicas[slow].machine = fault;
        assert_eq!(world.run(15_000), [], "seed {seed}");
        for (id, replica) in world.replicas.iter().enumerate() {
            assert_eq!(replica.policy.peers.slowness(), (id == slow).then_some(slowness));
        }
    }
}

#[test]
fn equally_slow_replicas_keep_their_leader_and_replace_it_when_it_dies() {
    let machines = [
        (healthy(), 750),
        (Machine { link_ms: 75, ..healthy() }, 3_000),
        (Machine { sync_ms: 500, ..healthy() }, 2_100),
        (Machine { sync_ms: 2_000, ..healthy() }, 7_000),
        (Machine { apply_ms: 300, ..healthy() }, 1_500),
    ];
    for (seed, (case, (machine, within_ms))) in itertools::iproduct!(0..SEEDS, (0..).zip(machines))
    {
        let mut world = World::new(seed, machine);
        assert_eq!(world.run(30_000), [], "seed {seed}, case {case}");
        let leader = world.leader();
        world.replicas[leader].machine.is_dead = true;
        let wins = world.run(15_000);
        let last_ms = wins.last().map(|(at_ms, _)| *at_ms);
        assert!(last_ms.is_some_and(|at_ms| at_ms <= within_ms), "{seed}, {case}: {wins:?}");
    }
}

#[test]
fn a_slow_leader_is_kept_while_no_majority_could_replace_it() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed, healthy());
        let (leader, count) = (world.leader(), world.replicas.len());
        (1..=count / 2).for_each(|n| world.replicas[(leader + n) % count].machine.is_dead = true);
        world.replicas[leader].machine.apply_ms = 1_000;
        assert_eq!(world.run(15_000), [], "seed {seed}");
        let (vote, now_ms) = (world.replicas[leader].vote, world.now_ms);
        assert!(world.replicas.iter_mut().all(|replica| replica.policy.listens_to(vote, now_ms)));
    }
}

#[test]
fn a_load_that_slows_every_leader_soon_stops_causing_elections() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed, healthy());
        world.replicas.iter_mut().for_each(|replica| replica.machine.load_ms = 300);
        let counts = [world.run(60_000).len(), world.run(120_000).len()];
        assert!(counts[0] <= 6 && counts[1] <= 1, "seed {seed}: {counts:?}");
    }
}

#[test]
fn a_load_that_stalls_each_replica_in_turn_causes_no_election_and_hides_no_slow_leader() {
    for seed in 0..SEEDS / 2 {
        let mut world = World::new(seed, healthy());
        let (leader, count) = (world.leader(), world.replicas.len());
        for turn in (leader + 1..).take(60) {
            for (id, replica) in world.replicas.iter_mut().enumerate() {
                replica.machine.apply_ms = if id == turn % count { 300 } else { 10 };
            }
            assert_eq!(world.run(500), [], "seed {seed}, turn {turn}");
        }
        world.replicas[leader].machine.apply_ms = 1_500;
        assert_eq!(world.run(1_000).len(), 1, "seed {seed}");
    }
}

#[test]
fn a_leader_whose_link_is_full_is_replaced_only_by_a_wider_one_or_for_another_fault() {
    let full = Machine { queue_ms: 100, ..healthy() };
    let cases = [
        (full, FULL_RATE, None),
        (full, 3 * FULL_RATE, Some(2_500)),
        (Machine { apply_ms: 500, ..full }, FULL_RATE, Some(1_000)),
        (Machine { is_dead: true, ..full }, FULL_RATE, Some(1_500)),
    ];
    for (seed, (case, (then, width, within_ms))) in itertools::iproduct!(0..SEEDS, (0..).zip(cases))
    {
        let mut world = World::new(seed, Machine { width, ..healthy() });
        let leader = world.leader();
        world.replicas[leader].machine = full;
        assert_eq!(world.run(400), [], "seed {seed}, case {case}");
        world.replicas[leader].machine = then;
        let wins = world.run(30_000);
        let is_right = match wins[..] {
            [] => within_ms.is_none(),
            [(at_ms, next)] => Some(at_ms) <= within_ms && next != leader,
            _ => false,
        };
        assert!(is_right, "seed {seed}, case {case}: {wins:?}");
    }
}

#[test]
fn a_follower_that_is_cut_off_from_a_loaded_leader_does_not_try_links_for_ever() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed, Machine { width: FULL_RATE, ..healthy() });
        let leader = world.leader();
        world.replicas[leader].machine.queue_ms = 100;
        world.run(400);
        let follower = (leader + 1) % world.replicas.len();
        world.cuts.extend([(leader, follower), (follower, leader)]);
        world.replicas[leader].machine.queue_ms = 0;
        world.run(5_000);
        world.trials = 0;
        world.run(30_000);
        assert_eq!(world.trials, 0, "seed {seed}: trials went on with no load");
    }
}

#[test]
fn a_connected_majority_commits_whatever_other_links_are_cut_one_way_or_both() {
    for seed in 0..6 * SEEDS {
        let mut world = World::new(seed, healthy());
        let size = world.replicas.len();
        for round in 0..5 {
            // Half of the cuts are the leader's, since those are the ones that can stop the group.
            loop {
                let (leader, random) = (world.leader(), &mut world.random);
                let dead = random.random_range(0..2 * size);
                (0..size).for_each(|id| world.replicas[id].machine.is_dead = id == dead);
                world.cuts.clear();
                for _ in 0..random.random_range(1..=size) {
                    let a = if random.random() { leader } else { random.random_range(0..size) };
                    let b = (a + random.random_range(1..size)) % size;
                    world.cuts.extend(
                        [[(a, b); 2], [(b, a); 2], [(a, b), (b, a)]][random.random_range(0..3)],
                    );
                }
                if world.has_connected_majority() {
                    break;
                }
            }
            world.run(5_000);
            let moments = (0..50).filter(|_| {
                world.run(100);
                world.commits()
            });
            assert!(moments.count() >= 40, "seed {seed}, round {round}: {:?}", world.cuts);
        }
    }
}
