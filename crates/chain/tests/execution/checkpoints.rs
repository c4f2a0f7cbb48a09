//! Starting from genesis or a checkpoint.

use std::sync::Arc;

use alloy_primitives::U256;
use kestrel_chain::testing::{self, BALANCE, Then};
use kestrel_chain::{
    Block, CheckpointError, GenesisError, StateView, genesis_block, token_balance_slot,
};
use kestrel_protocol::genesis::{BulkWallets, GenesisAccount, TOTAL_SUPPLY};
use kestrel_protocol::{Genesis, gateway};

use crate::harness::*;
use crate::traffic::Traffic;

#[test]
fn a_chain_restored_at_every_block_is_the_same_chain() {
    let mut chain = Harness::new();
    let mut traffic = Traffic::new(1, &mut chain);
    for _ in 0..30 {
        traffic.play(&mut chain, 12);
        let expected = chain.build().seal();
        let stored = postcard::to_stdvec(&chain.head.checkpoint()).unwrap();
        let restored = Block::from_checkpoint(
            &chain.params,
            postcard::from_bytes(&stored).unwrap(),
            chain.head.state.clone(),
        );
        chain.head = Arc::new(restored.unwrap());
        chain.commit(expected);
    }
}

#[test]
fn no_flipped_bit_in_a_checkpoint_changes_the_child() {
    let mut chain = Harness::with(|params| params.limits.sender_open = 1);
    let (genesis, (alice, bob)) = (chain.head.clone(), alice_and_bob());
    chain.send(alice.pay(1, bob.address, 1));
    // These leave Bob blocked, with a tombstone and a price floor.
    chain.send(withdraw(bob, 0, REVOKED));
    chain.send(withdraw(bob, 1, LIVE));
    chain.send(withdraw(WALLETS[2], 0, LIVE));
    // And these leave a debt, and two senders waiting for their turns.
    WALLETS[3..5].iter().for_each(|it| drop(chain.send(it.heavy(0, 100_000, Then::Stop))));
    let head = chain.block();
    chain.send(alice.pay(0, bob.address, 1));
    chain.cut();
    let child = chain.build().seal();

    let stale = Block::from_checkpoint(&chain.params, head.checkpoint(), genesis.state.clone());
    assert!(matches!(stale, Err(CheckpointError::StateRoot { .. })));
    let stored = postcard::to_stdvec(&head.checkpoint()).unwrap();
    for bit in 0..stored.len() * 8 {
        let mut damaged = stored.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let read = postcard::from_bytes(&damaged).ok();
        let restored = read
            .and_then(|read| Block::from_checkpoint(&chain.params, read, head.state.clone()).ok());
        // A node takes a checkpoint only for a hash that Harrowgate committed.
        if let Some(restored) = restored.filter(|block| block.hash() == head.hash()) {
            chain.head = Arc::new(restored);
            assert_same(&chain.build().seal(), &child);
        }
    }
}

#[test]
fn a_block_sees_the_hashes_of_the_256_before_it() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let mut hashes = vec![chain.head.hash()];
    for nonce in 0..260 {
        chain.send(alice.pay(nonce, bob.address, 1));
        hashes.push(chain.block().hash());
    }
    for (number, hash) in (0..).zip(hashes) {
        let expected = if (4..260).contains(&number) { hash } else { Default::default() };
        assert_eq!(chain.head.block_hash(number), expected, "block {number}");
    }
}

#[test]
fn genesis_funds_wallets_out_of_the_total_supply_and_commits_to_the_rules() {
    let (block, (alice, _)) = (Harness::new().head, alice_and_bob());
    assert_eq!(block.account(gateway::ADDRESS).balance, U256::from(TOTAL_SUPPLY - 8 * BALANCE));
    assert_eq!(running_hash(&block), gateway::GENESIS_RUNNING_HASH);
    assert_eq!(
        block.storage(BulkWallets::TOKEN, token_balance_slot(alice.address)),
        U256::from(BALANCE)
    );
    assert_ne!(block.hash(), Harness::with(|params| params.hold_ms += 1).head.hash());
}

#[test]
fn a_genesis_that_would_break_an_invariant_is_refused() {
    let (alice, bob) = alice_and_bob();
    let error = |change: &dyn Fn(&mut Genesis)| {
        let (mut genesis, _) = testing::genesis(testing::params(), &[alice.address]);
        change(&mut genesis);
        genesis_block(&genesis, &[alice.address]).unwrap_err()
    };
    let listing = |address, account: GenesisAccount| {
        error(&|genesis| drop(genesis.accounts.insert(address, account.clone())))
    };
    let rich = GenesisAccount { balance: U256::from(TOTAL_SUPPLY), ..Default::default() };
    let stored = GenesisAccount { storage: [Default::default()].into(), ..Default::default() };
    assert_eq!(listing(alice.address, Default::default()), GenesisError::Duplicate(alice.address));
    assert_eq!(
        listing(gateway::ADDRESS, Default::default()),
        GenesisError::Duplicate(gateway::ADDRESS)
    );
    assert_eq!(listing(bob.address, rich), GenesisError::OverSupply);
    assert_eq!(listing(bob.address, stored), GenesisError::StorageWithoutCode(bob.address));
    assert_eq!(
        error(&|genesis| genesis.wallets = None),
        GenesisError::WalletCount { expected: 0, found: 1 }
    );
    let later = kestrel_protocol::VERSION + 1;
    assert_eq!(error(&|genesis| genesis.version = later), GenesisError::Version(later));
    assert!(matches!(
        error(&|genesis| genesis.params.limits.block_gas = 1),
        GenesisError::Params(_)
    ));
}
