//! Closing business days, the currency, and the limit on decimal places.

use kestrel_ledger::rules::{
    About, Action, Command, CommandError, Date, Day, DayToClose, Edit, Kind, NewBank, NewCurrency,
    Outcome, Party, read_day, token_hash,
};
use kestrel_protocol::{Reason, money::Decimals};
use kestrel_raft::Machine;

use crate::{
    blocks::{self, CIRCULATION, OPENING_CASH, WALLET},
    movements::terms,
    version_3::under_version_3,
    version_4::{activate, under_version_4},
    world::{World, leg},
};

/// The ledger's clock in these tests is on the first of them.
fn january(day: u8) -> Date {
    format!("1970-01-{day:02}").parse().unwrap()
}

pub fn close(world: &mut World, day: u8) -> Outcome {
    world.write("operator", Action::CloseDay(DayToClose { date: january(day) }.into()))
}

fn day(world: &World, party: &str, day: u8) -> Option<Day> {
    read_day(world.ledger.registry().party(party).unwrap(), january(day), &world.tables)
}

fn balances(world: &World, party: &str, of: u8) -> Option<(u128, u128)> {
    day(world, party, of).map(|day| (day.opening.balance, day.closing.balance))
}

#[test]
fn a_date_is_read_only_in_its_one_form() {
    for text in ["1970-01-01", "2028-02-29", "9999-12-31"] {
        assert_eq!(text.parse::<Date>().unwrap().to_string(), text);
    }
    for text in
        ["", "2027-02-29", "2027-1-8", "27-01-08", "1969-12-31", " 2027-1-08", "+10000-01-01"]
    {
        assert!(text.parse::<Date>().is_err(), "{text:?}");
    }
}

#[test]
fn days_close_once_in_order_and_not_far_ahead() {
    assert_eq!(close(&mut under_version_3(), 1), Err(CommandError::NotActivated));
    let mut world = under_version_4();
    assert_eq!(close(&mut world, 16), Err(CommandError::DayTooFarAhead { latest: january(15) }));
    let action = Action::CloseDay(DayToClose { date: january(15) }.into());
    assert_eq!(world.write("alder", action.clone()), Err(CommandError::Forbidden));
    let [first, again] =
        [(); 2].map(|()| world.write_as("operator", "once", action.clone()).unwrap());
    assert_eq!(first, again);
    world.reload();
    for earlier in [15, 14] {
        assert_eq!(close(&mut world, earlier), Err(CommandError::DayClosed { last: january(15) }));
    }
    close(&mut world, 29).unwrap();
    assert_eq!(world.story("cedar", 0), [(Kind::DayClosed, 0); 2]);
}

#[test]
fn a_leg_in_flight_at_the_close_is_the_next_days_for_every_party() {
    let mut world = under_version_4();
    let id = world.live(100, None);
    world.pass(2_000);
    world.settle(&[leg(1, id, 7)]);
    world.pass(2_000);
    world.hold(&[leg(2, id, 5)]).unwrap();
    close(&mut world, 1).unwrap();
    world.reload();
    world.commit();
    let elm = NewBank { name: "elm".into(), token_hash: token_hash("elm") };
    world.write("operator", Action::AddBank(elm.into())).unwrap();
    world.write("alder", Action::Transfer(terms(&world, "elm", 3))).unwrap();
    close(&mut world, 2).unwrap();

    let both = |party| [1, 2].map(|day| balances(&world, party, day));
    let (cash, coin) = (OPENING_CASH, CIRCULATION);
    assert_eq!(both("alder"), [Some((cash, cash)), Some((cash, cash - 3))]);
    assert_eq!(both("birch"), [Some((cash, cash + 7)), Some((cash + 7, cash + 12))]);
    assert_eq!(both("operator"), [Some((coin, coin - 7)), Some((coin - 7, coin - 12))]);
    assert_eq!(both("elm"), [None, Some((0, 3))]);
}

#[test]
fn a_settlement_names_its_wallet_and_transaction_also_after_a_restart() {
    let mut world = under_version_3();
    let id = world.live(100, None);
    world.hold(&[leg(1, id, 1)]).unwrap();
    activate(&mut world);
    world.hold(&[leg(2, id, 1)]).unwrap();
    let kestrel_protocol::Question::Legs { legs, .. } = world.builder.entries[2].0.clone() else {
        panic!("the last entry has legs")
    };
    world.reload();
    world.commit();
    let updates = world.updates(Party::Bank(world.bank("birch")), 2);
    let traces = updates.iter().map(|update| match &update.about {
        About::Allocation { leg, .. } => leg.facts().map(|facts| (facts.wallet, facts.tx)).unwrap(),
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(traces), [(None, None), (Some(WALLET), Some(legs.tx))]);
}

#[test]
fn a_close_that_a_restore_undid_is_made_again_as_another_statement() {
    let mut restored = under_version_4();
    close(&mut restored, 1).unwrap();
    let mut lost = restored.clone();
    close(&mut lost, 2).unwrap();
    restored.builder.is_recovering = true;
    restored.ledger.go_on_by_force(Some(1), 5, &mut restored.tables);
    assert_eq!(
        (day(&restored, "alder", 1), day(&restored, "alder", 2)),
        (day(&lost, "alder", 1), None)
    );
    close(&mut restored, 2).unwrap();
    let [old, new] = [&lost, &restored].map(|world| day(world, "alder", 2).unwrap());
    assert_eq!(old.opening, new.opening);
    assert!(new.seq > old.seq);
}

#[test]
fn a_currency_is_named_once_and_changes_no_closed_day() {
    let mut world = under_version_4();
    let name = |world: &mut World, code: &str| {
        let new = NewCurrency { currency: code.parse().unwrap() };
        world.write("operator", Action::SetCurrency(new.into()))
    };
    close(&mut world, 1).unwrap();
    name(&mut world, "CHF").unwrap();
    assert_eq!(name(&mut world, "EUR"), Err(CommandError::CurrencyFixed("CHF".parse().unwrap())));
    close(&mut world, 2).unwrap();
    assert_eq!(
        [1, 2].map(|it| day(&world, "alder", it).unwrap().currency.to_string()),
        ["XXX", "CHF"]
    );
}

#[test]
fn a_chain_with_a_limit_on_decimals_takes_no_finer_amount_by_any_way() {
    let (mut genesis, decimals) = (blocks::genesis(), Decimals::try_from(17).unwrap());
    genesis.decimals = Some(decimals);
    let mut world = World::load_with(&genesis, &["approver"], Default::default());
    world.pass(1_000);
    world.execute(Command::BeginVersion3);
    activate(&mut world);
    let id = world.live(100, None);
    for (party, action) in [
        ("alder", world.offer(11, None)),
        ("alder", Action::CreateDeposit { wallet: WALLET, amount: 11 }),
        ("alder", Action::Edit(id, Edit::TopUp(11))),
        ("alder", Action::Edit(id, Edit::Reduce(11))),
        ("alder", Action::Transfer(terms(&world, "birch", 11))),
        ("operator", Action::PayIn(terms(&world, "birch", 11))),
        ("operator", Action::PayOut(terms(&world, "birch", 11))),
    ] {
        assert_eq!(world.write(party, action), Err(CommandError::AmountTooPrecise(decimals)));
    }
    let estimate = world.ledger.check_legs(&[leg(1, id, 11)], &world.tables);
    assert_eq!(estimate.map(|denial| denial.reason), Some(Reason::AmountTooPrecise));
    assert_eq!(world.hold(&[leg(1, id, 11)]), Err(Reason::AmountTooPrecise));
    assert_eq!(world.hold(&[leg(1, id, 20)]), Ok(()));
}
