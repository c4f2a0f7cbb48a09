//! A seeded search over what operators, leaders and the store can do to one chain's epochs.
//!
//! Commands and leaders run the real code of this module. A seed picks which of them makes its next
//! call to the store, whether that call fails or lands late, and who is killed between two calls.
//!
//! | Module | Job |
//! | --- | --- |
//! | `bucket` | the store, with its faults |
//! | `world` | groups, their uploads, and the checks |
//! | `commands` | restores, drills, forced recoveries and declarations |
//! | `mount` | a store's address, which may hang or lead to an empty folder from any call on |
//! | `hosts` | replicas' leases, clocks and pauses |
//! | `words` | what the operator says about the lease |
//! | `leasing` | the search with those two added |
//! | `moves` | claims that race with moves of the archive |
//!
//! `KESTREL_EPOCH_SEEDS=FROM..TO` runs other seeds.

mod bucket;
mod commands;
mod hosts;
mod leasing;
mod mount;
mod moves;
mod words;
mod world;

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ops::Range,
    rc::Rc,
    task::{Context, Waker},
};

use futures::{FutureExt, future::LocalBoxFuture};
use rand::Rng;

use self::{hosts::Power, world::World};

const STEPS: usize = 600;
const COMMANDS_AT_ONCE: usize = 2;

type Shared = Rc<RefCell<World>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Actor {
    Operator,
    /// Of this group.
    Leader(usize),
    Host {
        host: usize,
        process: u64,
    },
}

struct Task {
    actor: Actor,
    work: LocalBoxFuture<'static, ()>,
}

struct Run {
    world: Shared,
    tasks: Vec<Task>,
}

impl Run {
    fn of(world: World) -> Self {
        Self { world: Rc::new(world.into()), tasks: Vec::new() }
    }

    fn add_outcomes_to(&self, counts: &mut BTreeMap<&str, u64>) {
        self.world.borrow().counts.iter().for_each(|(it, n)| *counts.entry(*it).or_default() += n);
    }

    fn below(&self, bound: usize) -> usize {
        self.world.borrow_mut().rng.random_range(0..bound)
    }

    fn step(&mut self) {
        let groups = self.world.borrow().groups.len();
        // Most of what happens is to the newest groups.
        let group = self.below(groups).max(self.below(groups));
        match self.below(100) {
            0..3 => self.start_commands(),
            3..9 => self.start_look(group),
            9..15 => self.world.borrow_mut().acknowledge(group),
            15..21 => self.world.borrow_mut().upload(group),
            21..24 => self.world.borrow_mut().upset(group),
            _ if self.tasks.is_empty() => {}
            24 => drop(self.tasks.swap_remove(self.below(self.tasks.len()))),
            _ => self.advance(self.below(self.tasks.len())),
        }
    }

    /// Two that start together read the same past, as two operators may.
    fn start_commands(&mut self) {
        let running = self.tasks.iter().filter(|it| it.actor == Actor::Operator).count();
        for _ in running..=self.below(COMMANDS_AT_ONCE) {
            let work = commands::any(self.world.clone()).boxed_local();
            self.tasks.push(Task { actor: Actor::Operator, work });
        }
    }

    fn start_look(&mut self, group: usize) {
        if self.tasks.iter().all(|it| it.actor != Actor::Leader(group)) {
            let work = world::look(self.world.clone(), group).boxed_local();
            self.tasks.push(Task { actor: Actor::Leader(group), work });
        }
    }

    fn advance(&mut self, task: usize) {
        if let Actor::Host { host, process } = self.tasks[task].actor {
            let hosts::Host { power, process: running, .. } = self.world.borrow().hosts[host];
            match power {
                Power::On if process == running => {}
                Power::Frozen | Power::Paused => return,
                _ => return drop(self.tasks.swap_remove(task)),
            }
        }
        if self.tasks[task].work.poll_unpin(&mut Context::from_waker(Waker::noop())).is_ready() {
            self.tasks.swap_remove(task);
        }
    }

    fn finish(&mut self, work: impl Future<Output = ()> + 'static) {
        self.tasks = vec![Task { actor: Actor::Operator, work: work.boxed_local() }];
        while !self.tasks.is_empty() {
            self.advance(0);
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if let Some(world) = self.world.try_borrow().ok().filter(|_| std::thread::panicking()) {
            println!("{}", world.trace.join("\n"));
        }
    }
}

fn seeds() -> Range<u64> {
    let seeds = std::env::var("KESTREL_EPOCH_SEEDS").unwrap_or("0..1500".into());
    let (from, to) = seeds.split_once("..").expect("FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

fn assert_reached(counts: &BTreeMap<&str, u64>, outcomes: &[&str]) {
    println!("{counts:#?}");
    for outcome in outcomes {
        assert!(counts.contains_key(outcome), "no seed has reached: {outcome}");
    }
}

#[test]
fn every_seed_keeps_the_promises_of_epochs() {
    let mut counts = BTreeMap::new();
    for seed in seeds() {
        let mut run = Run::of(World::new(seed));
        run.finish(commands::genesis(run.world.clone()));
        (0..STEPS).for_each(|_| run.step());
        run.finish(commands::put_everything_right(run.world.clone()));
        run.add_outcomes_to(&mut counts);
    }
    assert_reached(
        &counts,
        &[
            "restored the archive with no flag",
            "restored a backup",
            "forced",
            "declared",
            "fenced",
            "drilled",
            "asked for --history",
            "refused an old copy",
            "refused to undo a restore",
            "a leader objected",
            "went on without the archive",
            "stopped",
            "contested",
        ],
    );
}
