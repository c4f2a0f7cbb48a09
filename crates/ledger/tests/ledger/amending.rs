//! Amendments of parameters, blocked wallets and service keys.

use alloy_primitives::{Address, B256, U256};
use kestrel_ledger::rules::{
    Action, Blocking, Command, CommandError, Done, NewHoldTime, NewParams, Rotation, WalletRow,
    read_blocked,
};
use kestrel_protocol::{
    Amendment, Answer, Proof, Submission, TxHash, gateway,
    ledger::{LogRecovery, Rejection, Verdict},
    parameter::Parameter::{self, *},
    undone::KeepRefused,
};

use crate::{
    blocks::{CHAIN_ID, WALLET, key},
    version_3::{open_next, under_version_3},
    version_4::under_version_4,
    world::World,
};

fn amend(values: &[(Parameter, u64)]) -> Action {
    Action::Amend(
        NewParams { values: values.iter().copied().collect(), ..Default::default() }.into(),
    )
}

fn block(wallet: Address, is_blocked: bool) -> Action {
    Action::SetBlocked(Blocking { wallet, is_blocked }.into())
}

fn rotate(rotation: Rotation) -> Action {
    Action::RotateKey(Box::new(rotation.into()))
}

/// The block that the reply names.
fn first_block(world: &mut World, action: Action) -> u64 {
    let (Done::Amended { first_block }
    | Done::Wallet(WalletRow { first_block, .. })
    | Done::KeyRotated { first_block, .. }) = world.write("operator", action).unwrap()
    else {
        panic!("it names no block")
    };
    first_block
}

fn listed(world: &World) -> Vec<Option<Amendment>> {
    let openings = world.builder.entries.iter().filter_map(|(_, answer, _)| match answer {
        Answer::End { amendment, .. } => Some(amendment.clone()),
        _ => None,
    });
    openings.collect()
}

#[test]
fn a_change_starts_at_the_block_that_its_reply_names_even_if_the_list_is_cut_back() {
    let mut world = under_version_4();
    (0..2).for_each(|_| open_next(&mut world));
    assert_eq!(first_block(&mut world, amend(&[(MinGasPrice, 3_000_000_000)])), 5);
    world.object("north", world.builder.entries[0].2, false);
    assert_eq!(world.ledger.heartbeat().terms.unwrap().min_gas_price, 3_000_000_000);
    // A later change neither overtakes it nor undoes it.
    assert_eq!(first_block(&mut world, amend(&[(TxLegs, 2)])), 5);
    assert_eq!(first_block(&mut world, block(WALLET, true)), 5);
    world.reload();
    (0..4).for_each(|_| open_next(&mut world));
    let [None, None, Some(amendment), None] = &listed(&world)[..] else { panic!() };
    let Amendment { params, wallets, .. } = amendment;
    assert_eq!((params.min_gas_price, params.limits.tx_legs), (3_000_000_000, 2));
    assert_eq!(**wallets, [(WALLET, true)].into());
    for is_amended in [false, false, true, true] {
        world.commit();
        world.reload();
        assert_eq!(world.ledger.params() == &**params, is_amended);
    }
}

#[test]
fn a_forced_recovery_brings_every_waiting_change_forward_in_its_order() {
    let (mut world, other) = (under_version_4(), Address::repeat_byte(2));
    for action in
        [block(WALLET, true), block(other, true), amend(&[(TxLegs, 2)]), block(other, false)]
    {
        open_next(&mut world);
        assert!(first_block(&mut world, action) > 3);
    }
    world.execute(Command::NoteLogRecovery(Some(LogRecovery { forced_s: 9, now_ms: 0 })));
    assert_eq!(first_block(&mut world, amend(&[(MinGasPrice, 7)])), 3);
    world.reload();
    world.catch_up();
    (0..2).for_each(|_| open_next(&mut world));
    let [Some(Amendment { params, wallets, .. }), None] = &listed(&world)[..] else { panic!() };
    assert_eq!((params.min_gas_price, params.limits.tx_legs), (7, 2));
    assert_eq!(**wallets, [(WALLET, true), (other, false)].into());
    world.commit();
    assert_eq!(world.ledger.params(), &**params);
}

#[test]
fn what_would_halt_the_chain_is_refused_and_changes_nothing() {
    let mut world = under_version_4();
    first_block(&mut world, rotate(Rotation::Fees { address: Address::repeat_byte(1) }));
    first_block(&mut world, block(WALLET, true));
    let before = (world.ledger.schedule().clone(), world.ledger.hold_time());
    let slow = |usual_ms| NewParams {
        settle_within_ms: None,
        values: [(LongestProofMs, 40_000)].into(),
        hold_time: NewHoldTime { usual_ms, cap_ms: None },
    };
    let harmful = [
        (amend(&[(MinGasPrice, 5), (TxGas, 20_999)]), "out_of_range"),
        (amend(&[(MinGasPrice, u64::MAX)]), "out_of_range"),
        (amend(&[(TxBytes, 1 << 40)]), "out_of_range"),
        (amend(&[(BlockGas, 1 << 24)]), "out_of_range"),
        (amend(&[(BacklogRecords, 0)]), "out_of_range"),
        (amend(&[(ShortestProofMs, 15_001)]), "out_of_range"),
        (Action::Amend(slow(None).into()), "hold_time_too_short"),
        (Action::Amend(slow(Some(83_999)).into()), "hold_time_too_short"),
        (block(gateway::ADDRESS, true), "wallet_needed"),
        (block(Address::ZERO, true), "wallet_needed"),
        (block(Address::repeat_byte(1), true), "wallet_needed"),
        (block(Address::repeat_byte(2), false), "wallet_not_blocked"),
        (rotate(Rotation::Fees { address: gateway::ADDRESS }), "bad_fee_account"),
        (rotate(Rotation::Fees { address: WALLET }), "bad_fee_account"),
    ];
    for (action, reason) in harmful {
        assert_eq!(<&str>::from(world.write("operator", action.clone()).unwrap_err()), reason);
        assert_eq!(world.write("alder", action.clone()), Err(CommandError::Forbidden));
        assert_eq!(under_version_3().write("operator", action), Err(CommandError::NotActivated));
        assert_eq!((world.ledger.schedule().clone(), world.ledger.hold_time()), before);
    }
    first_block(&mut world, Action::Amend(slow(Some(84_000)).into()));
    let back = NewHoldTime { usual_ms: Some(60_000), cap_ms: None };
    let refusal = world.write("operator", Action::SetHoldTime(back.into()));
    assert_eq!(refusal, Err(CommandError::HoldTimeTooShort { least_ms: 84_000 }));
}

#[test]
fn a_long_list_of_wallets_spills_into_later_blocks_and_a_repeat_adds_nothing() {
    let mut world = under_version_4();
    let wallet = |index: u64| Address::from_word(U256::from(index << 32).into());
    for index in (1..=1_030).chain(1..=1_030) {
        assert_eq!(first_block(&mut world, block(wallet(index), true)), 3 + (index - 1) / 1_024);
    }
    assert_eq!(first_block(&mut world, block(wallet(1), false)), 4);
    world.reload();
    (0..3).for_each(|_| open_next(&mut world));
    let sizes = listed(&world).into_iter().map(|it| it.map(|it| it.wallets.len()));
    assert_eq!(Vec::from_iter(sizes), [Some(1_024), Some(7), None]);
    assert_eq!(read_blocked(Address::ZERO, &world.tables).count(), 1_029);
}

#[test]
fn each_block_takes_only_the_prover_key_of_its_own_time() {
    let mut world = under_version_4();
    let proved_by = |name, block: &Submission| {
        let proof =
            Proof::sign(CHAIN_ID, block.header.parent_hash, block.header.hash(), &key(name));
        Submission { proof, ..block.clone() }
    };
    let names = ["prover", "second", "third"];
    for name in &names[1..] {
        open_next(&mut world);
        let drawn = |name| rotate(Rotation::Prover { key: key(name).public(), salt: B256::ZERO });
        let first = world.write_as("operator", name, drawn(name));
        assert_eq!(world.write_as("operator", name, drawn("a repeat draws another")), first);
    }
    open_next(&mut world);
    let mut blocks = Vec::new();
    for own in names {
        blocks.push((own, world.builder.first_block()));
        for (own, block) in &blocks {
            for other in names.into_iter().filter(|name| name != own) {
                let verdict = world.submit(proved_by(other, block));
                assert_eq!(verdict, Verdict::Rejected(Rejection::BadProof));
            }
            assert_eq!(world.submit(proved_by(own, block)), Verdict::Committed);
        }
        world.reload();
    }
}

#[test]
fn a_blocking_that_a_restore_brings_forward_is_listed_with_its_new_block() {
    let mut world = under_version_4();
    world.execute(Command::activate(5.try_into().unwrap()));
    (0..3).for_each(|_| open_next(&mut world));
    let blocking = || Action::SetBlocked(Blocking { wallet: WALLET, is_blocked: true }.into());
    let (named, next) = (first_block(&mut world, blocking()), world.ledger.record().number + 1);
    assert!(named > next);
    kestrel_raft::Machine::go_on_by_force(&mut world.ledger, Some(1), 0, &mut world.tables);
    assert_eq!(world.ledger.schedule().newest().first_block, next);
    assert_eq!(read_blocked(WALLET, &world.tables).next().unwrap().first_block, next);
}

#[test]
fn a_review_that_activates_version_5_puts_every_waiting_blocking_in_the_first_new_block() {
    let mut world = under_version_4();
    (0..3).for_each(|_| open_next(&mut world));
    let many = (1_000..3_100u64).map(|it| Address::left_padding_from(&it.to_le_bytes()));
    let many = Vec::from_iter(many);
    many.iter().for_each(|wallet| _ = first_block(&mut world, block(*wallet, true)));
    kestrel_raft::Machine::go_on_by_force(&mut world.ledger, Some(1), 0, &mut world.tables);
    world.execute(Command::activate(5.try_into().unwrap()));
    let next = world.ledger.record().number + 1;
    assert_eq!(first_block(&mut world, block(WALLET, true)), next);
    for wallet in many {
        assert_eq!(read_blocked(wallet, &world.tables).next().unwrap().first_block, next);
    }
}

#[test]
fn the_first_block_after_a_review_lists_what_was_reported_as_refused_during_it() {
    let mut world = crate::lost_orders::under_version_5();
    let report = |world: &mut World, byte| {
        let (after, hashes) = (world.ledger.recovery(), [TxHash::repeat_byte(byte)].into());
        world.execute(Command::KeepRefused(KeepRefused { after, hashes }.into()));
    };
    report(&mut world, 1);
    world.builder.is_recovering = true;
    world.execute(Command::HeadLost(world.ledger.recovery()));
    [2, 3, 2].into_iter().for_each(|byte| report(&mut world, byte));
    world.reload();
    world.execute(Command::ReopenAfter(world.ledger.recovery()));
    report(&mut world, 4);
    world.execute(Command::NoteLogRecovery(Some(LogRecovery { forced_s: 0, now_ms: 0 })));
    world.catch_up();
    (0..2).for_each(|_| open_next(&mut world));
    let [Some(first), None] = &listed(&world)[..] else { panic!("{:?}", listed(&world)) };
    assert_eq!(*first.refused, [2, 3].map(TxHash::repeat_byte).into());
}

#[test]
fn refusals_that_a_standing_block_has_listed_take_no_room_in_a_later_review() {
    let mut world = crate::lost_orders::under_version_5();
    for (reported, expected) in [([1, 1], 1), ([1, 2], 2)] {
        world.builder.is_recovering = true;
        world.execute(Command::HeadLost(world.ledger.recovery()));
        let (after, hashes) = (world.ledger.recovery(), reported.map(TxHash::repeat_byte).into());
        world.execute(Command::KeepRefused(KeepRefused { after, hashes }.into()));
        world.execute(Command::ReopenAfter(after));
        world.execute(Command::NoteLogRecovery(Some(LogRecovery { forced_s: 0, now_ms: 0 })));
        world.catch_up();
        open_next(&mut world);
        let first = listed(&world).remove(0).unwrap();
        assert_eq!(*first.refused, [TxHash::repeat_byte(expected)].into());
        world.commit();
    }
}
