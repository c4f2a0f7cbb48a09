//! Seeded random histories, checked against alloy-trie and a plain map.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_trie::Nibbles;
use alloy_trie::proof::verify_proof;
use alloy_trie::root::{
    ordered_trie_root_with_encoder, state_root_unhashed, storage_root_unhashed,
};
use kestrel_state::{
    Account, AccountChange, Changes, RUN, ReadError, RunHasher, State, ordered_root,
    ordered_root_around,
};
use rand::prelude::*;

#[derive(Clone, Default)]
struct Model(BTreeMap<Address, (Account, BTreeMap<U256, U256>)>);

impl Model {
    fn apply(&mut self, changes: &Changes) {
        let latest: BTreeMap<_, _> = changes.accounts.iter().cloned().collect();
        for (address, change) in latest {
            let mut slots = self.0.remove(&address).unwrap_or_default().1;
            let Some(AccountChange { nonce, balance, code_hash, wipe_storage, storage }) = change
            else {
                continue;
            };
            if wipe_storage {
                slots.clear();
            }
            slots.extend(storage);
            slots.retain(|_, value| !value.is_zero());
            let storage_root =
                storage_root_unhashed(slots.iter().map(|(k, v)| (B256::from(*k), *v)));
            self.0.insert(address, (Account { nonce, balance, storage_root, code_hash }, slots));
        }
    }

    fn root(&self) -> B256 {
        state_root_unhashed(self.0.iter().map(|(address, (account, _))| (*address, *account)))
    }

    /// Checks the reads and proofs of one account and slot, present or not.
    fn check(&self, state: &State, address: Address, slot: U256) {
        let expected = self.0.get(&address);
        let account = expected.map(|(account, _)| *account);
        let value = expected.and_then(|(_, slots)| slots.get(&slot)).copied();
        assert_eq!(state.account(&address), account);
        assert_eq!(state.storage(&address, &slot), value.unwrap_or_default());
        assert!(account.is_none_or(|account| state.code(&account.code_hash).is_some()));

        let key = Nibbles::unpack(keccak256(address));
        let proof = state.account_proof(&address);
        verify_proof(state.root(), key, account.map(alloy_rlp::encode), &proof).unwrap();
        let storage = state.storage_of(&address);
        let key = Nibbles::unpack(keccak256(B256::from(slot)));
        verify_proof(storage.root(), key, value.map(alloy_rlp::encode), &storage.proof(&slot))
            .unwrap();
    }
}

fn address(index: u64) -> Address {
    Address::left_padding_from(&index.to_be_bytes())
}

fn word(rng: &mut StdRng) -> U256 {
    U256::from_limbs(rng.random()) >> [0usize, 100, 249, 256].choose(rng).copied().unwrap()
}

/// Changes to `count` of the first `space` accounts. Account 0 has as many slots again.
fn random_changes(rng: &mut StdRng, space: u64, count: u64) -> Changes {
    let mut changes = Changes::default();
    for index in 0..count {
        let index = if index == 0 { 0 } else { rng.random_range(1..space) };
        // Wallets share buckets, which a contract among them splits.
        let contracts = u64::from(space.is_multiple_of(2) || rng.random_ratio(1, 40));
        let slots = if index == 0 { count } else { *[0, 0, 1, 3].choose(rng).unwrap() * contracts };
        let mut change = AccountChange {
            nonce: rng.random::<u64>() >> rng.random_range(0..64),
            balance: word(rng),
            wipe_storage: rng.random_ratio(1, 10),
            storage: (0..slots)
                .map(|_| (U256::from(rng.random_range(0..space)), word(rng)))
                .collect(),
            ..AccountChange::default()
        };
        if rng.random_ratio(contracts as u32, 5) {
            let code = Bytes::from(vec![rng.random(); rng.random_range(1..50)]);
            change.code_hash = keccak256(&code);
            changes.code.push(code);
        }
        changes.accounts.push((address(index), rng.random_ratio(2, 3).then_some(change)));
    }
    changes
}

fn delta(state: &State, base: &State) -> Vec<u8> {
    let mut bytes = Vec::new();
    state.write_delta(base, &mut bytes).unwrap();
    bytes
}

/// Each step forks from a random earlier version, which must be left as it was.
fn random_history(seed: u64, space: u64, steps: usize) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut versions = vec![(State::default(), Model::default())];
    for _ in 0..steps {
        let (parent, mut model) =
            versions[versions.len().saturating_sub(3)..].choose(rng).unwrap().clone();
        let count = rng.random_range(0..space);
        let changes = random_changes(rng, space, count);
        model.apply(&changes);
        versions.push((parent.apply(&changes), model));
    }
    let steps = versions.windows(2).map(|pair| delta(&pair[1].0, &pair[0].0));
    let steps = Vec::from_iter(steps);
    let first = rng.random_range(0..steps.len());
    let inputs = steps[first..].iter().map(|bytes| Ok(bytes.as_slice()));
    let (merged, model) =
        (versions[first].0.read_deltas(inputs).unwrap(), &versions[steps.len()].1);
    assert_eq!(merged.root(), model.root(), "seed {seed}");
    (0..space.min(30)).for_each(|index| model.check(&merged, address(index), U256::ONE));

    for (state, model) in &versions {
        assert_eq!(state.root(), model.root(), "seed {seed}");
        let base = &versions.choose(rng).unwrap().0;
        let copy = base.read_delta(delta(state, base).as_slice()).unwrap();
        assert_eq!(copy.root(), state.root(), "seed {seed}");
        for index in 0..space.min(30) {
            let slot = U256::from(rng.random_range(0..space));
            model.check(state, address(index), slot);
            model.check(&copy, address(0), slot);
        }
    }
}

#[test]
fn small_histories_agree_with_alloy() {
    (0..300).for_each(|seed| random_history(seed, 2 + seed % 40, 20));
    (0..40).for_each(|seed| random_history(seed, 101 + 20 * seed, 12));
}

#[test]
fn parallel_histories_agree_with_alloy() {
    (0..4).for_each(|seed| random_history(seed, 5_000 + seed, 10));
}

/// Leaves this deep are shorter than a hash, so they lie inside their parent.
#[test]
fn slots_with_a_long_shared_prefix_agree_with_alloy() {
    let mut seen = std::collections::HashMap::new();
    let (a, b) = (0u64..)
        .map(U256::from)
        .find_map(|slot| {
            let prefix = U256::from_be_bytes(keccak256(B256::from(slot)).0) >> (256usize - 36);
            seen.insert(prefix, slot).map(|earlier| (earlier, slot))
        })
        .unwrap();
    let (mut state, mut model) = (State::default(), Model::default());
    let other = U256::MAX;
    for (slot, value) in [(a, 1), (b, 2), (other, 3), (a, 0), (a, 4), (other, 0), (b, 0), (a, 0)] {
        let change =
            AccountChange { storage: vec![(slot, U256::from(value))], ..Default::default() };
        let changes = Changes { accounts: vec![(address(1), Some(change))], code: vec![] };
        model.apply(&changes);
        state = state.apply(&changes);
        assert_eq!(state.root(), model.root());
        [a, b, other].into_iter().for_each(|slot| model.check(&state, address(1), slot));
    }
}

#[test]
fn bulk_wallets_and_a_large_token_survive_a_stream_of_many_frames() {
    let wallets: Vec<_> = (1..300_000).map(address).collect();
    let wallet = AccountChange { balance: U256::from(7), ..Default::default() };
    let storage = (0..500_000).map(|slot| (U256::from(slot), U256::from(9))).collect();
    let token = Changes {
        accounts: vec![(address(0), Some(AccountChange { storage, ..Default::default() }))],
        code: vec![],
    };
    let state = State::default().with_wallets(&wallets, wallet.balance).apply(&token);

    let mut model = Model::default();
    model.apply(&token);
    let accounts = wallets.iter().map(|address| (*address, Some(wallet.clone()))).collect();
    model.apply(&Changes { accounts, code: vec![] });
    let copy = State::default().read_delta(delta(&state, &State::default()).as_slice()).unwrap();
    assert_eq!((state.root(), copy.root()), (model.root(), model.root()));

    let next = state.with_wallets(&wallets[..10], U256::from(8));
    assert!(delta(&next, &state).len() < 1_000, "a delta holds only what changed");
}

/// Each delta has several frames, which end at other places than the others' do, often inside a contract.
#[test]
fn an_image_and_long_deltas_are_read_together_though_large_contracts_come_and_go() {
    for rng in &mut Vec::from_iter((0..6).map(StdRng::seed_from_u64)) {
        let mut states = vec![State::default()];
        for _ in 0..6 {
            let mut changes = random_changes(rng, 60_001, 12_000);
            for contract in (1..4).map(address) {
                let count = *[0, 1, 8_192, 20_000].choose(rng).unwrap();
                let slot = |_| (U256::from(rng.random_range(0..60_000)), word(rng));
                let storage = (0..count).map(slot).collect();
                let change = AccountChange { nonce: rng.random(), storage, ..Default::default() };
                changes.accounts.push((contract, rng.random_ratio(3, 4).then_some(change)));
            }
            states.push(states[states.len() - 1].apply(&changes));
        }
        let mut files = vec![Vec::new()];
        states[2].write_image(&mut files[0]).unwrap();
        assert!(states[2].spans().len() > 2);
        files.extend(states[2..].windows(2).map(|pair| delta(&pair[1], &pair[0])));
        for (base, files) in [(0, &files[..1]), (0, &files[..]), (2, &files[1..])] {
            let read = states[base].read_deltas(files.iter().map(|it| Ok(it.as_slice()))).unwrap();
            assert_eq!(read.root(), states[if files.len() == 1 { 2 } else { 6 }].root());
        }
    }
}

/// The account is then repeated, with no slots, at the start of the next frame.
#[test]
fn a_contract_whose_slots_just_fill_a_frame_is_read_whole() {
    let storage = (0..1 << 16).map(|slot| (U256::from(slot), U256::ONE)).collect();
    let accounts = vec![(address(0), Some(AccountChange { storage, ..Default::default() }))];
    let (empty, changes) = (State::default(), Changes { accounts, code: vec![] });
    let state = empty.apply(&changes);
    assert_eq!(empty.read_delta(delta(&state, &empty).as_slice()).unwrap().root(), state.root());
    assert!(state.encode_span(&Default::default()).is_err(), "a peer may not ask for all at once");
}

#[test]
fn a_damaged_stream_is_refused_or_harmless() {
    let (empty, rng) = (State::default(), &mut StdRng::seed_from_u64(1));
    let changes = random_changes(rng, 30, 20);
    let (state, mut model) = (empty.apply(&changes), Model::default());
    model.apply(&changes);
    let bytes = delta(&state, &empty);
    for at in 0..bytes.len() {
        assert!(matches!(empty.read_delta(&bytes[..at]), Err(ReadError::Io(_))));
        let mut flipped = bytes.clone();
        flipped[at] ^= 1 << (at % 8);
        // A flip in code that no account uses changes nothing that can be read.
        if let Ok(copy) = empty.read_delta(flipped.as_slice()) {
            assert_eq!(copy.root(), state.root());
            (0..30).for_each(|index| model.check(&copy, address(index), U256::ONE));
        }
    }
    let later = [&b"KSTD\x02\0\0\0"[..], &bytes[8..]].concat();
    assert!(matches!(empty.read_delta(later.as_slice()), Err(ReadError::UnknownVersion(2))));
    let unchanged = delta(&state, &state);
    assert!(matches!(empty.read_delta(unchanged.as_slice()), Err(ReadError::WrongRoot { .. })));
}

#[test]
fn ordered_roots_agree_with_alloy() {
    let rng = &mut StdRng::seed_from_u64(2);
    for len in (0..300).chain([4_097, 65_536, 70_000]) {
        let longest = *[2, 40, 300].choose(rng).unwrap();
        let items: Vec<_> =
            (0..len).map(|_| vec![rng.random::<u8>(); rng.random_range(1..longest)]).collect();
        let encode = |item: &Vec<u8>, out: &mut Vec<u8>| out.extend_from_slice(item);
        assert_eq!(ordered_root(&items, encode), ordered_trie_root_with_encoder(&items, encode));
    }
}

#[test]
fn a_list_has_the_same_root_when_its_runs_are_hashed_apart() {
    let encode = |item: &usize, out: &mut Vec<u8>| out.extend(vec![*item as u8; 1 + item % 40]);
    // Keys grow by a byte at 16 runs, where a run can lie alone behind an extension.
    for len in [RUN, 2 * RUN, 2 * RUN + 1, 16 * RUN, 16 * RUN + 1, 17 * RUN, 18 * RUN + 300] {
        let items = Vec::from_iter(0..len);
        let (runs, last) = items[RUN..].as_chunks::<RUN>();
        let runs = Vec::from_iter(runs.iter().map(|run| {
            let mut hasher = RunHasher::default();
            run.chunks(300).for_each(|items| hasher.add(items, encode));
            hasher.finish()
        }));
        let root = ordered_root_around(&items[..RUN], &runs, last, encode);
        assert_eq!(root, ordered_trie_root_with_encoder(&items, encode), "{len} items");
    }
}
