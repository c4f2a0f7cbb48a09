//! Building lost blocks again under other answers, which make light calls heavy and heavy ones light.

use std::sync::Arc;

use alloy_primitives::{B256, TxKind, hex, keccak256};
use kestrel_chain::testing::{Wallet, hold_all, unsigned};
use kestrel_chain::{Block, PendingBlock, Stop};
use kestrel_protocol::holds::latest_end_ms;
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::order::{Kept, LateRun, RunOrder};
use kestrel_protocol::{Answer, Denial, Params, Position, Question, Reason, TxHash};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{Harness, included, refused};

const DENIED: Answer = Answer::Denied(Denial { leg: 0, reason: Reason::BankFrozen });

/// A call that runs `rounds` of BLAKE2 while an odd amount has been withdrawn, and otherwise none.
fn heavy_if_odd(wallet: Wallet, nonce: u64, rounds: u32) -> SignedTx {
    let code = [
        &[0x63][..],
        &rounds.to_be_bytes(),
        &hex!("61744731 600116 02 60e01b5f52 5f5f60d55f60095afa50"),
    ];
    let mut tx = unsigned(nonce, TxKind::Create, 0, code.concat());
    tx.gas_limit = 200_000 + u64::from(rounds) * 65 / 63;
    wallet.sign(tx)
}

fn withdraw_one(wallet: Wallet, nonce: u64, reference: B256) -> SignedTx {
    wallet.withdraw(nonce, reference, B256::ZERO, "bank", 1)
}

/// A chain with its whole hold list.
struct Rebuilder {
    chain: Harness,
    list: Vec<(Question, Answer)>,
}

/// What the list says at `index`. Past its end, `is_held` decides, and the list grows.
fn answer(
    list: &mut Vec<(Question, Answer)>,
    params: &Params,
    (index, question): (u64, &Question),
    is_held: impl Fn(TxHash) -> bool,
) -> Answer {
    if index as usize == list.len() {
        let answer = match question {
            Question::Legs { legs, .. } if !is_held(legs.tx) => DENIED,
            _ => hold_all(params, question),
        };
        list.push((question.clone(), answer));
    }
    let (asked, answer) = &list[index as usize];
    assert!([question, &Question::Rebuild].contains(&asked));
    answer.clone()
}

impl Rebuilder {
    /// Seals at most `most` blocks past the head. `is_held` answers what the list does not.
    fn build(&mut self, most: usize, is_held: impl Fn(TxHash) -> bool) -> Vec<Arc<Block>> {
        let (Self { chain, list }, mut blocks) = (self, Vec::new());
        while blocks.len() < most {
            let mut pending = PendingBlock::new(blocks.last().unwrap_or(&chain.head).clone());
            let stop = chain.run(&mut pending, usize::MAX, |index, question| {
                Some(answer(list, &chain.params, (index, question), &is_held))
            });
            if stop != Stop::Ended {
                break;
            }
            blocks.push(Arc::new(pending.seal()));
        }
        blocks
    }

    /// Runs the child of `parent` until the list has grown by `entries`, and notes its order so far as
    /// a verifier would report it. Returns what it has included.
    fn leave_open(
        &mut self,
        parent: Arc<Block>,
        entries: usize,
        is_held: impl Fn(TxHash) -> bool,
    ) -> Vec<TxHash> {
        let (end, Self { chain, list }) = (self.list.len() + entries, self);
        let mut pending = PendingBlock::new(parent);
        let stop = chain.run(&mut pending, usize::MAX, |index, question| {
            ((index as usize) < end)
                .then(|| answer(list, &chain.params, (index, question), &is_held))
        });
        if stop != Stop::Ended {
            list.push((Question::Close(pending.order().into()), Answer::Closed));
        }
        pending.txs().iter().map(|tx| tx.hash).collect()
    }

    fn cut_back(&mut self, index: usize) {
        self.cut_back_within(index, usize::MAX);
    }

    /// Keeps as much of the lost order as has the size `room`.
    fn cut_back_within(&mut self, index: usize, room: usize) {
        let lost = self.list.split_off(index);
        let parts = Vec::from_iter(lost.into_iter().filter_map(|entry| match entry {
            (Question::Close(order), _) => Some(Kept { order, forfeit: None }),
            (_, answer) => answer.kept(),
        }));
        self.list.push((Question::Rebuild, Kept::join(&parts, room).0.into()));
    }

    fn commit(&mut self, blocks: &[Arc<Block>]) {
        blocks.iter().for_each(|block| _ = self.chain.commit((**block).clone()));
    }
}

fn hashes(blocks: &[Arc<Block>]) -> Vec<TxHash> {
    blocks.iter().flat_map(|block| included(block)).collect()
}

/// Six intervals of traffic with early nonces and rivals. With an odd seed, blocks fill up.
fn random_chain(seed: u64, rng: &mut StdRng) -> Rebuilder {
    let mut chain = Harness::with(|params| {
        if seed % 2 == 1 {
            params.limits.block_gas = params.limits.tx_gas + 400_000;
        }
    });
    let mut nonces = vec![0; chain.wallets.len()];
    for _ in 0..6 {
        let mut txs = Vec::from_iter((0..20).map(|_| {
            let index = rng.random_range(0..nonces.len());
            let (wallet, nonce) = (chain.wallets[index], nonces[index]);
            match rng.random_range(0..3) {
                // The next transaction has the same nonce, so that a denial leaves no gap.
                0 => withdraw_one(wallet, nonce, rng.random::<[u8; 32]>().into()),
                kind => {
                    nonces[index] += 1;
                    heavy_if_odd(wallet, nonce, (kind - 1) * rng.random_range(20_000..400_000))
                }
            }
        }));
        txs.chunks_mut(4).for_each(|some| some.shuffle(rng));
        txs.into_iter().for_each(|tx| _ = chain.send(tx));
        chain.cut();
    }
    chain.log.outwait_queue(&chain.params);
    chain.cut();
    Rebuilder { chain, list: Vec::new() }
}

#[test]
fn every_lost_order_is_kept_through_repeated_losses() {
    assert_eq!(assert_orders_are_kept(false, |_| usize::MAX), 0);
}

#[test]
fn so_is_that_of_a_block_which_is_lost_at_any_of_its_questions() {
    assert_eq!(assert_orders_are_kept(true, |_| usize::MAX), 0);
}

#[test]
fn what_has_no_room_in_a_kept_order_is_refused_and_not_reordered() {
    for leaves_one_open in [false, true] {
        let refused = assert_orders_are_kept(leaves_one_open, |rng| rng.random_range(0..160));
        assert!(refused > 100, "only {refused} places were lost");
    }
}

/// Returns how many transactions lost their places.
fn assert_orders_are_kept(leaves_one_open: bool, room: fn(&mut StdRng) -> usize) -> usize {
    let (mut kept, mut late, mut forfeit) = (0, 0, 0);
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut it = random_chain(seed, rng);
        let (mut committed, mut lost) = (Vec::new(), Vec::new());
        for round in 0..4 {
            let is_held = |hash: TxHash| keccak256(hash)[round] > 100;
            let blocks =
                it.build(rng.random_range(1..if leaves_one_open { 6 } else { 30 }), is_held);
            let (first, rest) = blocks.split_at(rng.random_range(0..2).min(blocks.len()));
            it.commit(first);
            committed.extend(hashes(first));
            let (mut order, last) = (hashes(rest), it.list.len());
            if leaves_one_open {
                let parent = rest.last().unwrap_or(&it.chain.head).clone();
                order.extend(it.leave_open(parent, rng.random_range(1..8), is_held));
            }
            lost.push(order);
            let index = rng.random_range(it.chain.head.holds().len as usize..=last);
            it.cut_back_within(index, room(rng));
        }
        let blocks = it.build(usize::MAX, |hash| hash[0] > 100);
        it.commit(&blocks);
        committed.extend(hashes(&blocks));
        assert_eq!(it.chain.head.queued().count(), 0, "seed {seed}");
        for order in lost {
            let places = order.iter().filter_map(|hash| committed.iter().position(|it| it == hash));
            assert!(places.clone().is_sorted(), "seed {seed} reordered a lost block");
            kept += places.count();
        }
        let orders = blocks.iter().flat_map(|block| &block.manifest.v2().unwrap().kept_orders);
        late += orders.map(|(_, order)| order.late.len()).sum::<usize>();
        let refusals = blocks.iter().flat_map(|block| &block.refusals);
        forfeit += refusals.filter(|it| it.reason == Reason::PlaceLost).count();
    }
    assert!(kept > 3_000 && late > 200, "only {kept} places and {late} late runs were tried");
    forfeit
}

#[test]
fn under_the_same_answers_all_that_ran_runs_again() {
    for seed in 0..10 {
        let mut it = random_chain(seed, &mut StdRng::seed_from_u64(seed));
        let [lost, mut rebuilt] = [(); 2].map(|()| {
            let blocks = it.build(usize::MAX, |hash| hash[0] > 100);
            it.cut_back(0);
            hashes(&blocks)
        });
        rebuilt.retain(|hash| lost.contains(hash));
        assert_eq!(lost, rebuilt, "seed {seed}");
    }
}

/// Harrowgate cannot check a verifier's report, and only bounds the time that it reaches.
#[test]
fn a_false_order_leaves_no_transaction_open_and_every_block_derivable() {
    for seed in 0..20 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut it = random_chain(seed, rng);
        it.build(2, |_| true);
        it.list.truncate(rng.random_range(0..it.list.len()));
        let last_ms = latest_end_ms(&it.chain.params, it.chain.log.now_ms);
        it.chain.log.outwait_queue(&it.chain.params);
        it.chain.cut();
        let mut any =
            || Position([rng.random_range(0..140), u64::MAX][usize::from(rng.random_bool(0.1))]);
        let order = RunOrder {
            start: any(),
            end: any(),
            last_ms,
            unrun: (0..30).map(|_| any()).collect(),
            late: (0..30).map(|_| LateRun { tx: any(), after: any() }).collect(),
            newer_records: Vec::new(),
        };
        it.list.push((Question::Rebuild, Answer::Keep(order.into())));
        let blocks = it.build(usize::MAX, |_| true);
        it.commit(&blocks);
        let outcomes = blocks.iter().map(|block| block.txs.len() + block.refusals.len());
        assert_eq!(outcomes.sum::<usize>(), 120, "seed {seed}");
    }
}

#[test]
fn calls_that_have_become_heavy_are_refused_once_they_have_cost_a_blocks_work() {
    let mut chain = Harness::with(|params| params.limits.block_gas = 4_000_000_000);
    let wallets = chain.wallets.clone();
    chain.send(withdraw_one(wallets[0], 0, B256::ZERO));
    let calls = Vec::from_iter(
        (0..60).map(|nonce| chain.send(heavy_if_odd(wallets[1], nonce, 15_000_000)).hash),
    );
    let payment = chain.send(wallets[2].pay(0, wallets[0].address, 1)).hash;
    (0..3).for_each(|_| chain.cut());
    let mut it = Rebuilder { chain, list: Vec::new() };
    assert_eq!(hashes(&it.build(1, |_| false)), [&calls[..], &[payment]].concat());

    it.cut_back(0);
    let blocks = it.build(usize::MAX, |_| true);
    let (ran, refusals) =
        (hashes(&blocks), Vec::from_iter(blocks.iter().flat_map(|it| refused(it))));
    let count = calls.len() - refusals.len();
    assert!(count > 1 && count < calls.len(), "{count} calls ran");
    assert_eq!(ran[1..], [&calls[..count], &[payment]].concat());
    assert_eq!(refusals[0], (calls[count], Reason::TooHeavyToRebuild));
    assert!(refusals[1..].iter().all(|(_, reason)| *reason == Reason::EarlierTransactionRefused));
}

#[test]
fn one_that_waits_for_its_place_holds_up_no_other_payment() {
    let mut chain = Harness::new();
    let [alice, bob, carol] = [0, 1, 2].map(|index| chain.wallets[index]);
    let pay = |wallet: Wallet, nonce| wallet.pay(nonce, carol.address, 1);
    let first = [alice, bob].map(|it| chain.send(withdraw_one(it, 0, B256::ZERO)).hash);
    chain.cut();
    let [placed, after_it, early, filler, other, _retry, last] = [
        withdraw_one(alice, 1, !B256::ZERO),
        pay(alice, 2),
        pay(bob, 2),
        pay(bob, 1),
        pay(carol, 0),
        pay(alice, 0),
        pay(carol, 1),
    ]
    .map(|tx| chain.send(tx).hash);
    chain.cut();
    let mut it = Rebuilder { chain, list: Vec::new() };
    it.build(usize::MAX, |_| false);
    it.cut_back(0);
    let expected = [first[0], first[1], filler, early, other, placed, after_it, last];
    assert_eq!(hashes(&it.build(usize::MAX, |_| true)), expected);
}

#[test]
fn an_order_binds_nothing_before_its_start() {
    let mut chain = Harness::new();
    let alice = chain.wallets[0];
    let mut sent = Vec::new();
    for nonce in [0, 2] {
        let [second, first] =
            [nonce + 1, nonce].map(|it| chain.send(alice.pay(it, alice.address, 1)).hash);
        sent.extend([first, second]);
        chain.cut();
    }
    let start = chain.log.end();
    let order = RunOrder { start, end: start.next(), last_ms: u64::MAX, ..RunOrder::default() };
    let mut it = Rebuilder { chain, list: vec![(Question::Rebuild, Answer::Keep(order.into()))] };
    assert_eq!(hashes(&it.build(usize::MAX, |_| true)), sent);
}

#[test]
fn a_rebuilt_block_that_fills_sooner_refuses_nothing() {
    // Early nonces fill several blocks with leftovers. For some counts, that is one more the second time.
    for (early, cuts) in (8..16).flat_map(|early| (0..5).map(move |cuts| (early, cuts))) {
        let mut chain =
            Harness::with(|params| params.limits.block_gas = params.limits.tx_gas + 100_000);
        let [alice, bob] = [0, 1].map(|index| chain.wallets[index]);
        let mut sent = vec![chain.send(withdraw_one(bob, 0, B256::ZERO)).hash];
        let pay = |nonce| alice.pay(nonce, bob.address, 1);
        (1..early).chain([0]).for_each(|nonce| _ = chain.send(pay(nonce)));
        (0..cuts).for_each(|_| chain.cut());
        (early..30).for_each(|nonce| _ = chain.send(pay(nonce)));
        (0..20).for_each(|_| chain.cut());
        sent.extend((0..30).map(|nonce| pay(nonce).hash));
        let mut it = Rebuilder { chain, list: Vec::new() };
        assert_eq!(hashes(&it.build(usize::MAX, |_| false)), sent[1..]);
        it.cut_back(0);
        let blocks = it.build(usize::MAX, |_| true);
        assert_eq!(Vec::from_iter(blocks.iter().flat_map(|it| refused(it))), []);
        assert_eq!(hashes(&blocks), sent);
    }
}

#[test]
fn a_payment_does_not_time_out_while_it_waits_for_its_place() {
    let mut chain = Harness::new();
    let alice = chain.wallets[0];
    let first = chain.send(withdraw_one(alice, 0, B256::ZERO)).hash;
    chain.cut();
    chain.log.now_ms += 1_000;
    let payment = chain.send(alice.pay(1, alice.address, 1)).hash;
    (0..chain.params.carry_ms / chain.params.block_interval_ms).for_each(|_| chain.cut());
    let retry = chain.send(alice.heavy(0, 30_000, kestrel_chain::testing::Then::Stop)).hash;
    (0..3).for_each(|_| chain.cut());
    let mut it = Rebuilder { chain, list: Vec::new() };
    assert_eq!(hashes(&it.build(usize::MAX, |_| false)), [retry, payment]);
    it.cut_back(0);
    assert_eq!(hashes(&it.build(usize::MAX, |_| true)), [first, payment]);
}

#[test]
fn the_order_of_records_that_the_log_lost_binds_no_others_after_a_second_loss() {
    let mut chain = Harness::new();
    let (start, last_ms) = (chain.log.end(), chain.log.now_ms);
    chain.send(chain.wallets[0].pay(0, chain.wallets[0].address, 1));
    chain.log.now_ms += 100;
    for wallet in [chain.wallets[1], chain.wallets[2]] {
        chain.send(wallet.pay(0, wallet.address, 1));
    }
    (0..2).for_each(|_| chain.cut());
    let [second, third, end] = [1, 2, 3].map(|offset| Position(start.0 + offset));
    let late = vec![LateRun { tx: second, after: third }];
    let lost = RunOrder { start, end, last_ms, late, ..RunOrder::default() };
    let mut it = Rebuilder { chain, list: vec![(Question::Rebuild, Answer::Keep(lost.into()))] };
    let first = hashes(&it.build(usize::MAX, |_| true));
    assert_eq!(first.len(), 3);
    it.cut_back(1);
    assert_eq!(hashes(&it.build(usize::MAX, |_| true)), first);
}
