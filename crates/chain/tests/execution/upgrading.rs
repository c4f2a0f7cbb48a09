//! Blocks of protocol version 1, and the step from it to version 2.
//!
//! `v1-chains.bin` holds two chains that release 0.1.0 made from seeded traffic, the second with
//! full blocks. In the last interval of each, wallet 0 has a leg denied and its next payment
//! refused, wallet 1 has a payment queued, and wallet 2 withdraws with the reference `0xe2e2…`.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{self, BALANCE, Log, serial_child, withdraw_input};
use kestrel_chain::{
    Block, CallRequest, CheckpointV1, DeriveError, StateView, Step, Tx, Upgrade, call, derive,
};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{BlockHash, Params, Position, Proposal, Reason, gateway, v1};
use serde::Deserialize;

use crate::harness::*;

/// Its transaction's position, its reason and the next nonce.
type OldRefusal = (Position, Reason, u64);

#[derive(Deserialize)]
struct OldChain {
    params: Params,
    genesis: BlockHash,
    /// A timestamp, a kind (transaction, cut or control record), a sender and its bytes.
    records: Vec<(u64, u8, Address, Bytes)>,
    blocks: Vec<(v1::Proposal, Vec<OldRefusal>)>,
    last_checkpoint: CheckpointV1,
}

fn old_chains() -> Vec<OldChain> {
    postcard::from_bytes(include_bytes!("v1-chains.bin")).unwrap()
}

fn genesis(version: u32, params: &Params) -> Arc<Block> {
    testing::genesis_of_version(version, params.clone(), &WALLETS.map(|wallet| wallet.address)).1
}

fn signed(sender: Address, raw: &Bytes) -> SignedTx {
    let (key, origin) = Default::default();
    SignedTx { hash: keccak256(raw), sender, key, raw: raw.clone(), origin }
}

impl OldChain {
    /// The chain at block 0, with its whole log.
    fn start(&self) -> Harness {
        let mut log = Log::default();
        for (timestamp_ms, kind, sender, raw) in &self.records {
            log.now_ms = log.now_ms.max(*timestamp_ms);
            match kind {
                0 => drop(log.append(signed(*sender, raw))),
                1 => log.cut(0),
                _ => log.steps.push(Step::Control { timestamp_ms: log.now_ms }),
            }
        }
        let head = genesis(1, &self.params);
        Harness { params: head.params.clone(), wallets: WALLETS.to_vec(), head, log }
    }

    fn replay(&self) -> Harness {
        let mut chain = self.start();
        for (proposal, refusals) in &self.blocks {
            let steps = chain.log.from(chain.head.end());
            let block = derive(chain.head.clone(), steps, &proposal.clone().into()).unwrap();
            let found = block.refusals.iter().map(|it| (it.tx.position, it.reason, it.next_nonce));
            assert_eq!(&Vec::from_iter(found), refusals);
            chain.head = Arc::new(block);
        }
        chain
    }

    fn refusals(&self) -> impl Iterator<Item = &OldRefusal> {
        self.blocks.iter().flat_map(|(_, refusals)| refusals)
    }
}

fn upgrade(chain: &mut Harness) {
    let mut upgrade = Upgrade::new(chain.head.clone());
    chain.log.steps.iter().for_each(|step| upgrade.push(step));
    chain.head = Arc::new(upgrade.finish());
}

#[test]
fn old_blocks_derive_to_their_old_hashes() {
    let mut reasons = BTreeSet::new();
    for old in old_chains() {
        assert_eq!(old.start().head.hash(), old.genesis);
        assert_eq!(old.replay().head.hash(), old.blocks.last().unwrap().0.header.hash());
        reasons.extend(old.refusals().map(|(_, reason, _)| *reason));
    }
    assert_eq!(reasons.len(), 9, "the chains have {reasons:?}");
}

#[test]
fn an_old_block_needs_exactly_its_denials_with_harrowgates_signature() {
    let old = old_chains().remove(0);
    let (mut chain, mut checked) = (old.start(), 0);
    for (proposal, _) in old.blocks {
        let derive_with = |change: fn(&mut Vec<v1::Denial>)| {
            let mut proposal = proposal.clone();
            change(&mut proposal.manifest.denials);
            derive(chain.head.clone(), chain.log.from(chain.head.end()), &proposal.into())
        };
        if let Some(first) = proposal.manifest.denials.first() {
            let forged = derive_with(|denials| denials[0].reason = Reason::BankFrozen);
            assert_eq!(forged.unwrap_err(), DeriveError::ForgedDenial { tx: first.tx });
            let repeated = derive_with(|denials| denials.push(denials[0].clone()));
            assert_eq!(repeated.unwrap_err(), DeriveError::WrongManifest);
            checked += 1;
        }
        chain.head = Arc::new(derive_with(|_| {}).unwrap());
    }
    assert!(checked > 3);
}

#[test]
fn what_version_1_refused_never_runs_and_what_it_queued_does() {
    for old in old_chains() {
        let (mut chain, [alice, bob, ..]) = (old.replay(), *WALLETS);
        let queued = chain.head.queued().find(|tx| tx.sender == bob.address).unwrap().clone();
        let uncommitted = chain.send(bob.pay(queued.nonce - 1, alice.address, 77));
        upgrade(&mut chain);
        assert!(!chain.head.needs_upgrade() && !chain.head.is_tombstoned(&queued));

        let refused = old.refusals().map(|(at, ..)| chain.log.steps[at.0 as usize].tx().unwrap());
        let refused: Vec<Arc<Tx>> = refused.cloned().collect();
        let next_nonce = |tx: &Tx| chain.head.account(tx.sender).nonce;
        let open = refused.iter().filter(|tx| tx.nonce >= next_nonce(tx));
        assert!(open.clone().all(|tx| chain.head.is_tombstoned(tx)));
        assert_eq!(chain.head.tombstone_count(), open.count());

        // This fills Alice's gap, so only its tombstone keeps her refused payment from running.
        let filler =
            chain.send(alice.pay(chain.head.account(alice.address).nonce, bob.address, 78));
        refused.iter().for_each(|tx| drop(chain.send(signed(tx.sender, &tx.raw))));
        let block = chain.block();
        assert_eq!(included(&block), [uncommitted.hash, queued.hash, filler.hash]);
        assert!(block.refusals.iter().all(|refusal| refusal.reason == Reason::NonceUsed));
    }
}

#[test]
fn the_first_block_of_version_2_has_the_new_gateway_and_the_old_running_hash() {
    let (mut chain, carol) = (old_chains()[0].replay(), WALLETS[2]);
    let id = gateway::withdrawal_id(7447, carol.address, B256::repeat_byte(0xe2));
    let old_slot = keccak256([id, B256::with_last_byte(1)].concat()).into();
    let last = chain.head.clone();
    assert_eq!(last.storage(gateway::ADDRESS, old_slot), U256::ONE);

    upgrade(&mut chain);
    chain.send(withdraw(carol, last.account(carol.address).nonce, LIVE));
    let steps = chain.log.from(last.end());
    let serial = serial_child(&chain.head, steps, &mut |_, question| Some(chain.answer(question)));
    let block = chain.commit(serial);
    assert_eq!((block.manifest.version(), block.legs.len()), (2, 1));
    assert_eq!(block.code(gateway::ADDRESS), genesis(2, &chain.params).code(gateway::ADDRESS));
    assert_eq!(block.storage(gateway::ADDRESS, old_slot), U256::ZERO);

    let unprepared = derive(last.clone(), chain.log.from(last.end()), &block.proposal());
    assert_eq!(unprepared.unwrap_err(), DeriveError::NeedsUpgrade);
    chain.cut();
    let manifest = v1::Manifest { end: chain.log.end(), ..Default::default() };
    let back = Proposal::from(v1::Proposal { header: block.header.clone(), manifest });
    let back = derive(block.clone(), chain.log.from(block.end()), &back);
    assert_eq!(back.unwrap_err(), DeriveError::RetiredVersion);
}

#[test]
fn the_upgrade_gives_the_same_chain_from_an_old_or_a_new_checkpoint() {
    for old in old_chains() {
        let mut chain = old.replay();
        upgrade(&mut chain);
        chain.cut();
        let (last, expected) = (chain.head.clone(), chain.build().seal());
        for checkpoint in [old.last_checkpoint.into(), last.checkpoint()] {
            let restored = Block::from_checkpoint(&old.params, checkpoint, last.state.clone());
            chain.head = Arc::new(restored.unwrap());
            assert!(chain.head.needs_upgrade());
            upgrade(&mut chain);
            assert_same(&chain.build().seal(), &expected);
        }
    }
}

#[test]
fn withdrawing_and_claiming_need_no_more_gas_than_in_version_1() {
    let params = testing::params();
    let (old, new) = (genesis(1, &params), genesis(2, &params));
    let least_gas = |block: &Block, value: u128, data: &[u8]| {
        let (from, to) = (WALLETS[0].address, Some(gateway::ADDRESS));
        let (value, data) = (U256::from(value), Bytes::copy_from_slice(data));
        let request = CallRequest { from, to, value, data, ..CallRequest::default() };
        let fails = |gas: &u64| {
            call(&params, block, &CallRequest { gas: Some(*gas), ..request.clone() }).is_err()
        };
        let used = call(&params, block, &request).unwrap().gas;
        (used, Vec::from_iter(0..200_000).partition_point(fails))
    };
    let names = (1..=gateway::MAX_RECIPIENT_BYTES).map(|length| "b".repeat(length));
    let withdrawals = names.map(|name| (1, withdraw_input(B256::ZERO, LIVE, &name)));
    let claim = gateway::claimCall { deposit: LIVE, amount: U256::from(BALANCE) }.abi_encode();
    for (value, data) in withdrawals.chain([(0, claim)]) {
        let (before, after) = (least_gas(&old, value, &data), least_gas(&new, value, &data));
        println!("gas used and needed: {before:?} before, {after:?} after");
        assert!(after.0 <= before.0 && after.1 <= before.1);
    }
}
