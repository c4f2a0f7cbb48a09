//! After a restore, the review goes on for each party until it has acted.

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    Action, CarryOver, Command, CommandError, Done, Edit, KeyOf, Kind, NewReader, NewToken,
    Outcome, Party, Request, Restriction, Stage, State, Unfinished, Write, Written, token_hash,
};
use kestrel_protocol::{Genesis, Reason, Role, VERSION, ledger::SkipLostHistory};
use serde_json::json;

use crate::{
    blocks::{self, BANKS, CONFIRMERS},
    group::TIMEOUT,
    movements::terms,
    one_officer::{self, attempt},
    restores::begin,
    reviewing::{close, rejoin_as_officers},
    world::{World, leg, made},
};

pub fn deployment() -> World {
    deployment_at(VERSION)
}

fn deployment_at(version: u32) -> World {
    let genesis = Genesis { version, own_secrets: true, ..blocks::genesis() };
    let mut world = World::load_with(&genesis, &["approver"], Default::default());
    world.builder.is_recovering = true;
    world.pass(1_000);
    world
}

pub fn as_token(world: &mut World, name: &str, token_hash: B256, action: Action) -> Outcome {
    let write = Write { token_hash, ..world.command(name, action) };
    let Written::Applied(outcome) = world.try_write(write) else { panic!("it did not apply") };
    outcome
}

/// With no archive.
pub fn reopen(world: &mut World) {
    carry_over(world, Vec::new());
    world.execute(Command::ReopenAfter(world.ledger.recovery()));
    world.reload();
}

fn approve(world: &mut World, asked: Outcome) {
    let Ok(Done::Takeover(request, Stage::Pending)) = asked else { panic!("{asked:?}") };
    world.write("approver", Action::Approve(Request { id: request.id }.into())).unwrap();
}

fn rejoin(world: &mut World, name: &str) {
    let asked = world.write(name, Action::Rejoin);
    approve(world, asked);
}

fn draw(world: &World, id: B256) -> Result<(), Reason> {
    world.ledger.judge(&[leg(1, id, 1)], world.now_ms, &world.tables).map_err(|it| it.reason)
}

fn carry_over(world: &mut World, restrictions: Vec<Restriction>) {
    let after = world.ledger.recovery();
    world.execute(Command::CarryOver(CarryOver { after, restrictions, is_last: true }.into()));
}

#[test]
fn a_bank_that_has_not_acted_is_frozen_until_it_has_whatever_the_operator_does() {
    let mut world = deployment();
    let id = world.live(10, None);
    let auditor = NewReader { name: "auditor".into(), token_hash: token_hash("reads") };
    world.write("alder", Action::AddReader(auditor.into())).unwrap();
    begin(&mut world, 1);
    rejoin(&mut world, "birch");
    reopen(&mut world);
    world.freeze("alder", false);

    let pay =
        |world: &mut World, from, to| world.write(from, Action::Transfer(terms(world, to, 1)));
    assert_eq!(draw(&world, id), Err(Reason::BankFrozen));
    assert_eq!(pay(&mut world, "alder", "birch"), Err(CommandError::BankInReview));
    assert_eq!(pay(&mut world, "birch", "alder"), Err(CommandError::RecipientFrozen));
    world.write("alder", Action::Edit(id, Edit::Reduce(1))).unwrap();

    rejoin(&mut world, "alder");
    assert_eq!(draw(&world, id), Ok(()));
    pay(&mut world, "alder", "birch").unwrap();
    assert_eq!(world.ledger.authenticate_reader(token_hash("reads")), None);
    let freezes = |name| {
        let kinds = world.story(name, 0).into_iter().map(|(kind, _)| kind);
        Vec::from_iter(kinds.filter(|it| matches!(it, Kind::Frozen | Kind::Unfrozen)))
    };
    assert_eq!((freezes("alder"), freezes("birch")), (vec![Kind::Frozen, Kind::Unfrozen], vec![]));
}

#[test]
fn rejoining_does_not_lift_the_operators_freeze() {
    let mut world = deployment();
    begin(&mut world, 1);
    reopen(&mut world);
    let asked = world.write("alder", Action::Rejoin);
    world.freeze("alder", true);
    approve(&mut world, asked);
    assert_eq!(world.write("alder", world.offer(1, None)), Err(CommandError::BankFrozen));
}

#[test]
fn a_thief_who_acts_first_gains_nothing_and_does_not_keep_the_bank_out() {
    let mut world = deployment();
    let (id, alder, real) = (world.live(10, None), world.bank("alder"), token_hash("real"));
    begin(&mut world, 1);
    rejoin(&mut world, "birch");
    reopen(&mut world);
    assert_eq!(world.write("alder", Action::Rejoin), world.write("alder", Action::Rejoin));
    let thiefs = NewToken { hash: token_hash("thief") };
    world.write("alder", Action::RotateOwnToken(thiefs.into())).unwrap();
    assert_eq!(world.ledger.requests().len(), 2);

    let asked = world.write("operator", Action::RotateToken(Party::Bank(alder), real));
    approve(&mut world, asked);
    assert_eq!(world.ledger.requests(), []);
    // The bank has had no way to revoke yet.
    assert_eq!(
        (draw(&world, id), world.ledger.check_may_read(alder)),
        (Err(Reason::BankFrozen), Ok(()))
    );
    as_token(&mut world, "alder", real, Action::Edit(id, Edit::Revoke)).unwrap();
    as_token(&mut world, "alder", real, Action::Rejoin).unwrap();
    assert_eq!(draw(&world, id), Err(Reason::AllocationRevoked));
    let offer = world.offer(1, None);
    as_token(&mut world, "alder", real, offer).unwrap();
}

#[test]
fn a_revived_token_takes_nothing_back_before_or_after_the_ledger_reopens() {
    let mut world = deployment();
    let (id, alder, real) = (world.live(10, None), world.bank("alder"), token_hash("real"));
    let before = world.allocation(id);
    begin(&mut world, 1);
    world.write("alder", Action::Edit(id, Edit::Reduce(3))).unwrap();
    world.write("birch", Action::Edit(id, Edit::WithdrawAcceptance)).unwrap();
    reopen(&mut world);
    let revocation = world.command("alder", Action::Edit(id, Edit::Revoke));
    world.try_write(revocation.clone());
    world.write("alder", Action::Rejoin).unwrap();
    assert_eq!((world.allocation(id), draw(&world, id)), (before, Err(Reason::BankFrozen)));

    let asked = world.write("operator", Action::RotateToken(Party::Bank(alder), real));
    approve(&mut world, asked);
    as_token(&mut world, "alder", real, Action::Rejoin).unwrap();
    assert_eq!(world.allocation(id), before);
    // The dropped edit has not spent its command ID.
    world.try_write(Write { token_hash: real, ..revocation });
    assert_eq!(world.allocation(id).state(), State::Revoked);
}

#[test]
fn a_banks_own_edits_apply_once_when_its_token_is_vouched_for_in_any_way() {
    for way in 0..3 {
        let mut world = deployment();
        let ([reduced, revoked], alder) =
            ([(); 2].map(|()| world.live(10, None)), world.bank("alder"));
        begin(&mut world, 1);
        let reduction = world.command("alder", Action::Edit(reduced, Edit::Reduce(6)));
        let held = world.try_write(reduction.clone());
        assert!(matches!(held, Written::Applied(Ok(Done::Held(_)))), "{held:?}");
        assert_eq!(world.try_write(reduction.clone()), held);
        let other = Write { action: Action::Edit(revoked, Edit::Revoke), ..reduction.clone() };
        assert_eq!(world.try_write(other), Written::Applied(Err(CommandError::CommandIdReused)));
        let too_much = world.write("alder", Action::Edit(reduced, Edit::Reduce(5)));
        assert_eq!(too_much, Err(CommandError::AllocationInsufficient { reducible: 4 }));
        world.write("alder", Action::Edit(revoked, Edit::Revoke)).unwrap();
        // The bank was redoing this one, and had one more.
        carry_over(&mut world, vec![Restriction::Edit(reduced, Edit::Reduce(4))]);
        world.reload();

        let new = NewToken { hash: token_hash("new") };
        let asked = match way {
            0 => world.write("alder", Action::Rejoin),
            1 => world.write("alder", Action::RotateOwnToken(new.into())),
            _ => world
                .write("operator", Action::RotateToken(Party::Bank(alder), reduction.token_hash)),
        };
        world.freeze("alder", true);
        approve(&mut world, asked);
        assert_eq!(world.allocation(reduced).amount, 4);
        assert_eq!(world.allocation(revoked).state(), State::Revoked);
        // A later review must not count the part that was carried over twice.
        assert!(matches!(reduction.first_outcome(&world.tables), Some(Ok(Done::Redone(4, _)))));
        assert_eq!(world.try_write(reduction), Written::Repeated);
    }
}

#[test]
fn held_edits_are_bounded_and_one_that_finds_no_room_can_be_sent_again() {
    let mut world = deployment();
    let (id, alder) = (world.live(10_000, None), world.bank("alder"));
    begin(&mut world, 1);
    let reduce = |count| {
        let write = world.command("alder", Action::Edit(id, Edit::Reduce(1)));
        let is_held = matches!(world.try_write(write.clone()), Written::Applied(Ok(_)));
        (!is_held).then_some((count, write))
    };
    let (count, refused) = (0..5_000).find_map(reduce).unwrap();
    let asked =
        world.write("operator", Action::RotateToken(Party::Bank(alder), refused.token_hash));
    approve(&mut world, asked);
    world.try_write(refused);
    assert_eq!((count, world.allocation(id).amount), (4_096, 10_000 - 4_097));
}

#[test]
fn a_review_at_version_5_waits_for_every_party_until_version_6_is_active() {
    let mut world = deployment_at(5);
    let id = world.live(10, None);
    begin(&mut world, 1);
    let before = world.saved();
    carry_over(&mut world, vec![Restriction::Edit(id, Edit::Revoke)]);
    assert_eq!(world.allocation(id), before.0.allocation(id, &before.1).unwrap());
    assert_eq!(world.write("alder", Action::Rejoin), Err(CommandError::NotActivated));
    let awaited = |world: &World| world.ledger.awaited_parties(&world.tables).len();
    assert_eq!(awaited(&world), BANKS.len() + 2);
    let new = NewToken { hash: token_hash("new") };
    let asked = world.write("cedar", Action::RotateOwnToken(new.into()));
    assert_eq!(awaited(&world), BANKS.len() + 2);
    approve(&mut world, asked);
    assert_eq!(awaited(&world), BANKS.len() + 1);

    world.execute(Command::activate(VERSION.try_into().unwrap()));
    assert_eq!(awaited(&world), 0);
    assert!(world.ledger.awaits_carry_over(&world.tables).is_some(), "no edit is carried over");
    world.execute(Command::ReopenAfter(world.ledger.recovery()));
    assert!(world.ledger.is_closed());
    reopen(&mut world);
    assert_eq!(draw(&world, id), Err(Reason::BankFrozen));
}

#[test]
fn lost_edits_are_made_again_even_for_a_frozen_bank_and_give_nothing() {
    let mut world = deployment();
    let [revoked, reduced, emptied, unaccepted] = [(); 4].map(|()| world.live(10, None));
    let deposit = Action::CreateDeposit { wallet: blocks::WALLET, amount: 10 };
    let deposit = made(world.write("alder", deposit).unwrap()).0;
    world.freeze("alder", true);
    begin(&mut world, 1);
    let edits = [
        (revoked, Edit::Revoke),
        (deposit, Edit::CancelDeposit),
        (reduced, Edit::Reduce(4)),
        (reduced, Edit::TopUp(1)),
        (emptied, Edit::Reduce(11)),
        (unaccepted, Edit::WithdrawAcceptance),
        (unaccepted, Edit::Accept),
        (B256::ZERO, Edit::Revoke),
    ];
    carry_over(&mut world, edits.map(|(id, edit)| Restriction::Edit(id, edit)).into());
    let states = [revoked, deposit, emptied, unaccepted].map(|id| world.allocation(id).state());
    assert_eq!(states, [State::Revoked, State::Revoked, State::Spent, State::Offered]);
    assert_eq!((world.allocation(reduced).amount, world.account("alder").allocated), (6, 16));
}

#[test]
fn lost_removals_of_confirmers_are_made_again_and_the_last_is_named() {
    let mut world = deployment();
    begin(&mut world, 1);
    carry_over(&mut world, CONFIRMERS.map(Restriction::remove_confirmer).into());
    let last = CONFIRMERS[CONFIRMERS.len() - 1];
    assert_eq!(Vec::from_iter(world.ledger.confirmers().keys()), [last]);
    assert_eq!(world.ledger.unfinished(&world.tables), Some(Unfinished::Confirmer(last.into())));
    reopen(&mut world);
    assert!(world.ledger.is_closed());
}

#[test]
fn a_replaced_key_keeps_the_ledger_closed_until_both_officers_have_set_it() {
    let mut world = deployment();
    begin(&mut world, 1);
    let keys = [CONFIRMERS[0], "stranger"].map(KeyOf::participant);
    carry_over(&mut world, keys.map(Restriction::ReplacedKey).into());
    let new = Some(blocks::key("new").public().into());
    let asked = world.write("operator", Action::SetConfirmer(CONFIRMERS[0].into(), new));
    let Ok(Done::Order(order, ..)) = asked else { panic!("{asked:?}") };
    reopen(&mut world);
    assert!(world.ledger.is_closed());
    world.write("approver", Action::Approve(Request { id: order.id }.into())).unwrap();
    reopen(&mut world);
    assert!(!world.ledger.is_closed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_forced_recovery_no_token_works_alone_until_its_party_has_rejoined() {
    const CLOSED: &str = "closed_for_review";
    let group = one_officer::deployment(VERSION, &["approver"]).await;
    let (review, operator) =
        (close(&group).await, group.cluster.client("operator", Role::Operator));
    let ledger = operator.group(Role::Ledger);
    ledger.call(&SkipLostHistory(review), TIMEOUT).await.unwrap();
    crate::reviewing::reopen(&group, review).await;

    let (none, transfer) = (json!({}), json!({ "recipient": "birch", "amount": "0x1" }));
    let refusal = async |token, method| {
        group.send(Some(token), method, json!([])).await.err().map(|it| it["reason"].clone())
    };
    let asked = json!({ "id": group.write("alder", "rejoin", none.clone()).await["id"] });
    assert_eq!(refusal("alder", "getBalance").await.unwrap(), "bank_in_review");
    assert_eq!(attempt(&group, "alder", "transfer", &transfer).await, "bank_in_review");
    assert_eq!(refusal("operator", "listBanks").await.unwrap(), CLOSED);
    assert_eq!(
        attempt(&group, "operator", "freezeBank", &json!({ "bank": "alder" })).await,
        CLOSED
    );
    assert_eq!(attempt(&group, "approver", "approve", &asked).await, CLOSED);
    rejoin_as_officers(&group, review).await;
    assert_eq!(attempt(&group, "approver", "approve", &asked).await, "done");
    assert_eq!(refusal("alder", "getBalance").await, None);
    let birch = &group.read("operator", "listBanks", none).await["banks"][1];
    assert_eq!((&birch["frozen"], &birch["inReview"]), (&json!(true), &json!(true)));
}
