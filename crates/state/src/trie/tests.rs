//! Seeded random histories of chosen keys, against alloy-trie. Pages and shards are tiny here.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_trie::{HashBuilder, Nibbles, proof::ProofRetainer};
use rand::prelude::*;

use super::*;

type Model = BTreeMap<B256, Vec<u8>>;

thread_local! {
    /// The leaves that sparse copies have had to take back, and so to hash again.
    pub static COPIED_BACK: Cell<usize> = const { Cell::new(0) };
}

/// Which bytes of a key vary. Hashes never share long prefixes, but these keys do, and the deepest leaves
/// lie inside their parents.
const SHAPES: [&[usize]; 7] = [
    &[0, 1, 2, 3, 4],
    &[0, 1, 15, 31],
    &[0, 29, 30, 31],
    &[28, 29, 30, 31],
    &[3, 4, 5, 9],
    &[31],
    &[],
];

fn key(rng: &mut StdRng, shape: &[usize]) -> B256 {
    if shape.is_empty() {
        return alloy_primitives::keccak256(rng.random_range(0..3_000u32).to_be_bytes());
    }
    let mut key = B256::repeat_byte(0x5a);
    for &at in shape {
        let few = *[0, 1, 0x10, 0xf3, 0xff].choose(rng).unwrap();
        key[at] = if shape.len() == 1 { rng.random() } else { few };
    }
    key
}

fn value(rng: &mut StdRng) -> Vec<u8> {
    let len = *[1, 1, 1, 2, 9, 9, 33, 55, 56, 255].choose(rng).unwrap();
    vec![*[0, 1, 0x7f, 0x80].choose(rng).unwrap(); len]
}

/// Some only add, and some empty all but one corner of the trie.
fn random_writes(rng: &mut StdRng, shape: &[usize], model: &Model) -> Model {
    let count = rng.random_range(0..600) >> rng.random_range(0..10);
    let (deletions, mut writes) = (*[0.0, 0.1, 0.6].choose(rng).unwrap(), Model::new());
    if rng.random_ratio(1, 6) {
        let (spared, nibbles) = (key(rng, shape), rng.random_range(0..6));
        let is_spared = |key: &B256| crate::encoding::shared_nibbles(&key.0, &spared.0) > nibbles;
        return model.keys().filter(|key| !is_spared(key)).map(|key| (*key, Vec::new())).collect();
    }
    for _ in 0..count {
        let value = if rng.random_bool(deletions) { Vec::new() } else { value(rng) };
        writes.insert(key(rng, shape), value);
    }
    writes
}

fn written(trie: &Trie, model: &Model, mode: Mode, writes: Model) -> (Trie, Model) {
    let mut model = model.clone();
    model.extend(writes.clone());
    model.retain(|_, value| !value.is_empty());
    let writes = Vec::from_iter(writes);
    (trie.update((Kind::Plain, mode), &writes, |(_, value), out| out.extend(value)), model)
}

fn root_and_proof(model: &Model, key: &B256) -> (B256, Vec<Bytes>) {
    let target = Nibbles::unpack(key);
    let mut builder = HashBuilder::default().with_proof_retainer(ProofRetainer::new(vec![target]));
    model.iter().for_each(|(key, value)| builder.add_leaf(Nibbles::unpack(key), value));
    let (root, nodes) = (builder.root(), builder.take_proof_nodes().matching_nodes_sorted(&target));
    let is_listed =
        |(path, rlp): &(Nibbles, Bytes)| rlp.len() >= 32 || path.is_empty() && !model.is_empty();
    (root, nodes.into_iter().filter(is_listed).map(|(_, rlp)| rlp).collect())
}

fn collected(
    each: impl FnOnce(&mut dyn FnMut(Leaf) -> Result<(), ()>) -> Result<(), ()>,
) -> Vec<(B256, Vec<u8>)> {
    let mut all = Vec::new();
    each(&mut |leaf| {
        all.push((*leaf.key, leaf.value.to_vec()));
        Ok(())
    })
    .unwrap();
    all
}

fn check_reads(rng: &mut StdRng, shape: &[usize], (trie, model): &(Trie, Model)) {
    let keys = Vec::from_iter((0..40).map(|_| key(rng, shape)));
    let expected =
        Vec::from_iter(keys.iter().map(|key| model.get(key).cloned().unwrap_or_default()));
    assert_eq!(trie.get_each(&keys, <[u8]>::to_vec), expected);
    assert_eq!(trie.get(&keys[0], <[u8]>::to_vec), expected[0]);

    let present = model.keys().choose(rng).copied();
    for key in [keys[1], rng.random::<[u8; 32]>().into()].into_iter().chain(present) {
        assert_eq!((trie.root(), trie.proof(Kind::Plain, &key)), root_and_proof(model, &key));
    }
    for range in [Keys::ALL, Keys { first: keys[2], last: keys[3] }] {
        let mut expected = model.clone();
        expected.retain(|key, _| (range.first..=range.last).contains(key));
        assert_eq!(collected(|visit| trie.each_in(range, visit)), Vec::from_iter(expected));
    }
}

fn check_diff((new, new_model): &(Trie, Model), (old, old_model): &(Trie, Model)) {
    let mut expected = Model::from_iter(old_model.keys().map(|key| (*key, Vec::new())));
    expected.extend(new_model.clone());
    expected.retain(|key, value| old_model.get(key) != Some(value));
    assert_eq!(collected(|visit| new.diff(old, visit)), Vec::from_iter(expected));
}

/// Most steps follow the newest version. The others rewind, or make a draft. Versions are dropped in any order.
#[test]
fn every_version_keeps_its_root_proofs_and_leaves_through_rewinds_drafts_and_splits() {
    for seed in 0..210 {
        let (rng, shape) = (&mut StdRng::seed_from_u64(seed), SHAPES[seed as usize % SHAPES.len()]);
        println!("seed {seed}");
        let mut versions = vec![(Trie::default(), Model::new())];
        for _ in 0..40 {
            let any = versions.choose(rng).filter(|_| rng.random_ratio(1, 4));
            let (trie, model) = any.or(versions.last()).unwrap();
            let mode = match rng.random_range(0..20) {
                0..4 => Mode::Draft,
                4 => Mode::InPlace { owner: 1 },
                _ => Mode::default(),
            };
            let next = written(trie, model, mode, random_writes(rng, shape, model));
            check_reads(rng, shape, &next);
            check_diff(&next, versions.choose(rng).unwrap());
            check_diff(versions.choose(rng).unwrap(), &next);
            let older = versions.choose(rng).unwrap();
            check_reads(rng, shape, older);
            versions.push(next);
            // With even seeds the oldest stay, so that the lists between are merged.
            let kept = if seed % 2 == 0 { 2 } else { 0 };
            while versions.len() > kept + 1 + seed as usize % 5 {
                versions.remove(rng.random_range(kept..versions.len()));
            }
        }
        versions.iter().for_each(|version| check_reads(rng, shape, version));
    }
}

/// The chain goes on meanwhile, and now and then a second line starts from one of the drafts.
#[test]
fn drafts_on_drafts_keep_their_roots_while_the_shards_change_under_them() {
    for seed in 0..210 {
        let (rng, shape) = (&mut StdRng::seed_from_u64(seed), SHAPES[seed as usize % SHAPES.len()]);
        println!("seed {seed}");
        let mut step = |(trie, model): &(Trie, Model), mode| {
            let next = written(trie, model, mode, random_writes(rng, shape, model));
            check_reads(rng, shape, &next);
            next
        };
        let empty = (Trie::default(), Model::new());
        let mut newest = (0..6).fold(empty, |last, _| step(&last, Mode::default()));
        let mut draft = newest.clone();
        for round in 0..24 {
            if round % 3 == seed % 4 {
                newest = step(&newest, Mode::default());
            }
            if round % 11 == 10 {
                step(&draft, Mode::Draft);
            }
            draft = step(&draft, Mode::Draft);
        }
    }
}

/// A version of 3,000 leaves, and a later one in which all have changed.
fn old_and_new() -> [(Trie, Model); 2] {
    let keys = (0..3_000u32).map(|index| alloy_primitives::keccak256(index.to_be_bytes()));
    let all = |value| Model::from_iter(keys.clone().map(|key| (key, vec![value; 8])));
    let old = written(&Trie::default(), &Model::new(), Mode::default(), all(1));
    [old.clone(), written(&old.0, &old.1, Mode::default(), all(2))]
}

#[test]
fn a_line_of_drafts_on_an_old_version_takes_each_later_write_back_twice_at_most() {
    let [(mut trie, mut model), _new] = old_and_new();
    let (rng, before) = (&mut StdRng::seed_from_u64(1), COPIED_BACK.get());
    for _ in 0..256 {
        let writes = Model::from_iter((0..20).map(|_| (key(rng, &[]), vec![3; 8])));
        (trie, model) = written(&trie, &model, Mode::Draft, writes);
    }
    let copied_back = COPIED_BACK.get() - before;
    assert!(copied_back <= 2 * model.len(), "{copied_back}");
    assert_eq!(trie.root(), root_and_proof(&model, &B256::ZERO).0);
}

#[test]
fn proofs_of_an_old_version_take_each_later_write_back_once() {
    let [(trie, model), _new] = old_and_new();
    let keys = Vec::from_iter(model.keys().rev().step_by(3).copied().chain([B256::ZERO; 2]));
    let before = COPIED_BACK.get();
    let proofs = trie.proofs(Kind::Plain, &keys);
    assert!(COPIED_BACK.get() - before <= model.len());
    for (key, proof) in keys.iter().zip(proofs).rev().step_by(20) {
        assert_eq!(proof, root_and_proof(&model, key).1);
    }
}

fn only_shard(trie: &Trie) -> &Version {
    let Part::Shard(version) = &trie.top else { panic!("it has split") };
    version
}

#[test]
fn a_version_that_is_held_for_long_pins_a_bounded_amount_and_frees_it_when_dropped() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut writes = |count| {
        let write = |_| (B256::repeat_byte(rng.random_range(0..30) * 8), vec![rng.random(); 8]);
        Model::from_iter((0..count).map(write))
    };
    let first = written(&Trie::default(), &Model::new(), Mode::default(), writes(30));
    let mut newest = first.clone();
    for step in 0..2_000 {
        newest = written(&newest.0, &newest.1, Mode::default(), writes(1 + step % 5));
        let (lists, bytes) = only_shard(&newest.0).pinned();
        assert!(lists <= 9 && bytes < 4 * 30 * 50, "{lists} lists of {bytes} bytes");
    }
    check_reads(&mut StdRng::seed_from_u64(1), &[0], &first);
    check_diff(&newest, &first);
    drop(first);
    assert_eq!(only_shard(&newest.0).pinned(), (0, 0));
}

#[test]
fn a_line_that_is_put_aside_leaves_the_shard_alone() {
    let write = |byte| Model::from([(B256::repeat_byte(byte), vec![byte])]);
    let (trie, model) = written(&Trie::default(), &Model::new(), Mode::default(), write(1));
    for mode in [Mode::Draft, Mode::Unhashed, Mode::InPlace { owner: 1 }] {
        let (aside, _) = written(&trie, &model, mode, write(2));
        assert_eq!(aside.get(&B256::repeat_byte(2), <[u8]>::to_vec), [2]);
        assert_eq!(only_shard(&trie).pinned(), (0, 0));
    }
    let _next = written(&trie, &model, Mode::default(), write(2));
    assert_eq!(only_shard(&trie).pinned().0, 1);
}

#[test]
fn readers_and_rival_writers_on_other_threads_see_only_their_own_versions() {
    let (rng, is_done) = (&mut StdRng::seed_from_u64(1), AtomicBool::new(false));
    let all = Model::from_iter((0..2_000).map(|_| (key(rng, &[]), value(rng))));
    let first = written(&Trie::default(), &Model::new(), Mode::default(), all);
    let shown = parking_lot::Mutex::new(first.clone());
    let write = |seed| {
        let (rng, mut own) = (&mut StdRng::seed_from_u64(seed), first.clone());
        for _ in 0..150 {
            let writes = Model::from_iter((0..400).map(|_| (key(rng, &[]), value(rng))));
            own = written(&own.0, &own.1, Mode::default(), writes);
            assert_eq!(own.0.root(), root_and_proof(&own.1, &B256::ZERO).0);
            drop(std::mem::replace(&mut *shown.lock(), own.clone()));
        }
    };
    let read = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        while !is_done.load(Relaxed) {
            let version = shown.lock().clone();
            check_reads(rng, &[], &version);
            check_diff(&version, &first);
        }
    };
    std::thread::scope(|scope| {
        (0..3).for_each(|seed| _ = scope.spawn(move || read(seed)));
        let ends = [3, 4].map(|seed| scope.spawn(move || write(seed))).map(|it| it.join());
        is_done.store(true, Relaxed);
        ends.into_iter().for_each(Result::unwrap);
    });
}
