//! A breadth-first search, so the first loss that it finds has a shortest trace.

use std::sync::{Arc, OnceLock};

use alloy_primitives::map::HashSet;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{choices::Step, setup::Model, world::World};

const SHARDS: usize = 1024;

pub struct Outcome {
    pub states: usize,
    /// The steps to a loss, and its kind.
    pub loss: Option<String>,
}

/// The last step of the way to a state.
struct Trace {
    earlier: Option<Arc<Trace>>,
    replica: u8,
    step: Step,
}

fn describe(last: &Trace) -> String {
    let earlier = last.earlier.as_deref().map(describe).unwrap_or_default();
    format!("{earlier}{} {:?}; ", char::from(b'A' + last.replica), last.step)
}

pub fn run(model: &Model) -> Outcome {
    let seen: Vec<Mutex<HashSet<u64>>> = (0..SHARDS).map(|_| Mutex::default()).collect();
    let is_new = |world: &World| {
        let fingerprint = world.fingerprint();
        seen[fingerprint as usize % SHARDS].lock().insert(fingerprint)
    };
    let loss = OnceLock::new();
    let expand = |mut found: Vec<_>, (world, earlier): (World, Option<Arc<Trace>>)| {
        successors(model, &world, |replica, step, next| {
            let trace = || Trace { earlier: earlier.clone(), replica: replica as u8, step };
            if let Some(kind) = next.loss {
                loss.get_or_init(|| format!("{}{kind:?}", describe(&trace())));
            } else if *next != world && is_new(next) {
                found.push((*next, Some(Arc::new(trace()))));
            }
        });
        found
    };
    let (mut level, mut states) = (vec![vec![(World::new(&model.bounds), None)]], 0);
    is_new(&level[0][0].0);
    while !level.is_empty() && loss.get().is_none() {
        states += level.iter().map(Vec::len).sum::<usize>();
        let open = level.into_par_iter().flatten().take_any_while(|_| loss.get().is_none());
        level = open.fold(Vec::new, expand).filter(|found| !found.is_empty()).collect();
    }
    Outcome { states, loss: loss.into_inner() }
}

fn successors(model: &Model, world: &World, mut visit: impl FnMut(usize, Step, &World)) {
    for (i, replica) in world.members().iter().enumerate() {
        // A replica's twin can do nothing that the replica cannot.
        if !replica.retired && !world.members()[..i].contains(replica) {
            model.choices(world, i, &mut |step| {
                let mut next = *world;
                if model.take(&mut next, i, step) {
                    visit(i, step, &next);
                }
            });
        }
    }
}
