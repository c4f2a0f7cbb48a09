//! The trie that is updated in place against the reference, on seeded random histories at sizes at which
//! pages and shards split.

use std::sync::LazyLock;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use kestrel_crypto::keccak_each;
use kestrel_reference_state::State as Oracle;
use kestrel_state::{AccountChange, Changes, Side, State};
use rand::prelude::*;

const CONTRACTS: usize = 4;

/// Words whose hashes, as slots and as addresses, start with three zero nibbles, as an attacker's could.
static CHOSEN: LazyLock<[Vec<u64>; 2]> = LazyLock::new(|| {
    [32, 20].map(|bytes| {
        let name = |index: u64| B256::from(U256::from(index))[32 - bytes..].to_vec();
        let of_run = |run: u64| {
            let indices = run << 12..(run + 1) << 12;
            let hashed = indices.clone().zip(keccak_each(indices.map(name)));
            hashed.filter(|(_, key)| key[0] == 0 && key[1] < 16).map(|(index, _)| index)
        };
        (1..1_500).flat_map(of_run).collect()
    })
});

#[derive(Clone, Copy)]
struct Names {
    space: u64,
    are_chosen: bool,
}

impl Names {
    /// A few are far busier than the rest.
    fn index(self, rng: &mut StdRng, kind: usize) -> u64 {
        match self.are_chosen && rng.random_ratio(9, 10) {
            true => *CHOSEN[kind].choose(rng).unwrap(),
            false => rng.random_range(0..self.space) >> *[0, 0, 0, 6].choose(rng).unwrap(),
        }
    }

    fn slot(self, rng: &mut StdRng) -> U256 {
        U256::from(self.index(rng, 0))
    }

    fn address(self, rng: &mut StdRng) -> Address {
        address(self.index(rng, 1))
    }
}

fn address(index: u64) -> Address {
    Address::left_padding_from(&index.to_be_bytes())
}

fn word(rng: &mut StdRng) -> U256 {
    U256::from_limbs(rng.random()) >> *[0usize, 190, 190, 249, 256].choose(rng).unwrap()
}

fn random_changes(rng: &mut StdRng, names: Names) -> Changes {
    let size = |rng: &mut StdRng| rng.random_range(0..names.space) >> rng.random_range(0..8);
    let (mut changes, deletions) = (Changes::default(), *[0.0, 0.05, 0.9].choose(rng).unwrap());
    for index in 0..CONTRACTS as u64 + size(rng) {
        let is_large = index < CONTRACTS as u64;
        let slots = if is_large { size(rng) } else { u64::from(rng.random_ratio(1, 30)) * 2 };
        let value =
            |rng: &mut StdRng| if rng.random_bool(deletions) { U256::ZERO } else { word(rng) };
        let mut change = AccountChange {
            nonce: rng.random::<u64>() >> rng.random_range(0..64),
            balance: word(rng),
            wipe_storage: rng.random_ratio(1, 15),
            storage: (0..slots).map(|_| (names.slot(rng), value(rng))).collect(),
            ..AccountChange::default()
        };
        if rng.random_ratio(1, if is_large { 2 } else { 40 }) {
            let code = Bytes::from(vec![rng.random(); rng.random_range(1..50)]);
            change.code_hash = keccak256(&code);
            changes.code.push(code);
        }
        let is_deleted = rng.random_bool(if is_large { 0.1 } else { deletions });
        let at = if is_large { address(index) } else { names.address(rng) };
        changes.accounts.push((at, (!is_deleted).then_some(change)));
    }
    changes
}

fn check_values(rng: &mut StdRng, names: Names, state: &State, oracle: &Oracle) {
    let addresses = Vec::from_iter((0..200).map(|_| names.address(rng)));
    assert_eq!(state.wallets(&addresses), oracle.wallets(&addresses));
    for at in (0..CONTRACTS as u64).map(address).chain(addresses[..4].iter().copied()) {
        let hash = oracle.account(&at).unwrap_or_default().code_hash;
        assert_eq!(state.code(&hash), oracle.code(&hash));
        let slots = Vec::from_iter((0..50).map(|_| names.slot(rng)));
        assert_eq!(state.storage_of(&at).get_each(&slots), oracle.storage_of(&at).get_each(&slots));
        assert_eq!(state.storage(&at, &slots[0]), oracle.storage(&at, &slots[0]));
    }
}

fn check_reads(rng: &mut StdRng, names: Names, (state, oracle): &(State, Oracle)) {
    assert_eq!(state.root(), oracle.root());
    check_values(rng, names, state, oracle);
    for at in (0..CONTRACTS as u64).map(address).chain([(); 4].map(|()| names.address(rng))) {
        assert_eq!(state.account(&at), oracle.account(&at));
        assert_eq!(state.account_proof(&at), oracle.account_proof(&at));
        let (own, expected, slot) =
            (state.storage_of(&at), oracle.storage_of(&at), names.slot(rng));
        assert_eq!((own.root(), own.proof(&slot)), (expected.root(), expected.proof(&slot)));
    }
}

fn bytes(write: impl FnOnce(&mut Vec<u8>) -> std::io::Result<()>) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes).unwrap();
    bytes
}

/// Both write the same delta, so each reads the other's.
fn delta(new: &(State, Oracle), old: &(State, Oracle)) -> Vec<u8> {
    let delta = bytes(|out| new.0.write_delta(&old.0, out));
    assert!(delta == bytes(|out| new.1.write_delta(&old.1, out)), "the deltas differ");
    delta
}

fn random_history(seed: u64, names: Names, steps: usize) {
    println!("seed {seed}");
    let (rng, mut versions) =
        (&mut StdRng::seed_from_u64(seed), vec![<(State, Oracle)>::default()]);
    for _ in 0..steps {
        let any = versions.choose(rng).filter(|_| rng.random_ratio(1, 4));
        let ((state, oracle), changes) =
            (any.or(versions.last()).unwrap(), random_changes(rng, names));
        let unhashed = state.aside(Side::Unhashed).apply(&changes);
        let side = [Side::Draft, Side::Copy].choose(rng).filter(|_| rng.random_ratio(1, 10));
        let state = side.map_or(state.clone(), |side| state.aside(*side));
        let next = (state.apply(&changes), oracle.apply(&changes));
        let more = random_changes(rng, names);
        check_values(rng, names, &unhashed.apply(&more), &next.1.apply(&more));
        versions.push(next);
        for version in [versions.last(), versions.choose(rng)] {
            check_reads(rng, names, version.unwrap());
        }
    }
    // A start reads an image and the deltas after it, from either release. All are of old versions.
    let first = rng.random_range(0..steps);
    let (state, oracle) = &versions[first];
    let deltas = Vec::from_iter(versions[first..].windows(2).map(|it| delta(&it[1], &it[0])));
    let last = &versions[steps].1;
    let images = [bytes(|out| state.write_image(out)), bytes(|out| oracle.write_image(out))];
    for image in images.iter().chain([&delta(&versions[first], &Default::default())]) {
        let files = || [image].into_iter().chain(&deltas).map(|it| Ok(it.as_slice()));
        assert_eq!(Oracle::default().read_deltas(files()).unwrap().root(), last.root());
        // With one thread a batch is small, so that contracts lie in several.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let read = pool.install(|| State::default().read_deltas(files())).unwrap();
        check_reads(rng, names, &(read, last.clone()));
    }
    let read = state.read_deltas(deltas.iter().map(|it| Ok(it.as_slice()))).unwrap();
    check_reads(rng, names, &(read, last.clone()));
    versions.iter().for_each(|version| check_reads(rng, names, version));
}

#[test]
fn small_histories_give_the_oracles_roots_proofs_and_files() {
    (0..60).for_each(|seed| {
        random_history(seed, Names { space: 2 + seed * seed, are_chosen: false }, 14)
    });
}

#[test]
fn large_histories_give_the_oracles_roots_proofs_and_files() {
    (0..3).for_each(|seed| random_history(seed, Names { space: 120_000, are_chosen: false }, 10));
}

#[test]
fn chosen_keys_give_the_oracles_roots_proofs_and_files() {
    (0..10).for_each(|seed| {
        random_history(seed, Names { space: 400 << (seed % 6), are_chosen: true }, 14)
    });
}

fn token(slots: std::ops::Range<u64>, value: u64) -> Changes {
    let storage = slots.map(|slot| (U256::from(slot), U256::from(value))).collect();
    let accounts = vec![(address(0), Some(AccountChange { storage, ..Default::default() }))];
    Changes { accounts, code: Vec::new() }
}

/// The newest version's pages say little about such an old one.
#[test]
fn an_old_versions_image_is_whole_although_its_storage_has_since_grown_or_gone() {
    for (count, later, value) in [(30, 30..150_000, 1), (150_000, 1..150_000, 0)] {
        let (mut state, oracle) = (State::default(), Oracle::default().apply(&token(0..count, 1)));
        // Many small steps split no shard that the old version has.
        state = state.apply(&token(0..150_000, 1)).apply(&token(count..150_000, 0));
        let steps = later.step_by(500).map(|first| token(first..first + 500, value));
        let _newest = steps.fold(state.clone(), |state, changes| state.apply(&changes));
        let image = bytes(|out| state.write_image(out));
        assert_eq!(Oracle::default().read_delta(&image[..]).unwrap().root(), oracle.root());
        assert_eq!(State::default().read_delta(&image[..]).unwrap().root(), oracle.root());
    }
}

/// Every piece of the second delta shows the deletion, and they fill several batches.
#[test]
fn a_large_contract_that_was_deleted_and_made_again_keeps_all_its_new_slots_and_no_old_one() {
    let deletion = Changes { accounts: vec![(address(0), None)], code: Vec::new() };
    let mut versions = vec![<(State, Oracle)>::default()];
    for changes in [token(0..1_000, 7), deletion, token(500..300_000, 9)] {
        let (state, oracle) = versions.last().unwrap();
        versions.push((state.apply(&changes), oracle.apply(&changes)));
    }
    let deltas = Vec::from_iter(versions[1..].windows(2).map(|it| delta(&it[1], &it[0])));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let read =
        pool.install(|| versions[1].0.read_deltas(deltas.iter().map(|it| Ok(it.as_slice()))));
    assert_eq!(read.unwrap().root(), versions[3].1.root());
}

/// The newest version's pages decide the cuts, so an old version's span may have none of a contract's slots.
#[test]
fn an_image_is_read_whole_although_most_of_its_spans_are_empty() {
    [State::default(), State::reference()].into_iter().for_each(read_empty_spans);
}

fn read_empty_spans(empty: State) {
    let contract = keccak256(address(0));
    let state = empty.apply(&token(0..5, 1));
    let cuts = (1..=255).map(|byte| Some((contract, B256::repeat_byte(byte))));
    let starts = [(B256::ZERO, B256::ZERO)].into_iter().chain(cuts.clone().flatten());
    let spans = |out: &mut Vec<u8>| {
        starts.zip(cuts.chain([None])).try_for_each(|ends| {
            let span = postcard::from_bytes(&postcard::to_stdvec(&ends).unwrap()).unwrap();
            state.encode_span(&span).map(|frame| out.extend(frame))
        })
    };
    let image = bytes(|out| state.write_around(&empty, out, spans));
    assert_eq!(Oracle::default().read_delta(&image[..]).unwrap().root(), state.root());
    assert_eq!(empty.read_delta(&image[..]).unwrap().root(), state.root());
}

/// A reference participant and the others lend each other spans, which one of them has cut.
#[test]
fn either_trie_serves_the_spans_that_the_other_has_cut() {
    let wallets = Vec::from_iter((1..30_000).map(address));
    let both = [State::default(), State::reference()]
        .map(|empty| empty.apply(&token(0..30_000, 1)).with_wallets(&wallets, U256::ONE));
    assert_eq!(both.each_ref().map(State::is_reference), [false, true]);
    for (cutter, lender) in [(&both[0], &both[1]), (&both[1], &both[0])] {
        let spans = cutter.spans();
        let lend = |out: &mut Vec<u8>| {
            spans.iter().try_for_each(|it| lender.encode_span(it).map(|frame| out.extend(frame)))
        };
        let image = bytes(|out| cutter.write_around(&State::default(), out, lend));
        for empty in [State::default(), State::reference()] {
            let read = empty.read_delta(&image[..]).unwrap();
            assert_eq!((read.root(), read.is_reference()), (both[0].root(), empty.is_reference()));
        }
        assert!(spans.len() > 4);
    }
}
