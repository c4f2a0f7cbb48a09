//! Holds every party's closed days against the blocks that were derived from the log.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_ledger::rules::{About, Date, Day, Denials, Kind, Party, Update, read_day};
use kestrel_ledger::statement::{Booker, Entry};
use kestrel_protocol::{Amount, LegKind, Reason};

use crate::world::World;

/// `days` has all the cash at each close. Returns the kinds of update that it met.
pub fn check(world: &World, days: &BTreeMap<Date, Amount>) -> BTreeSet<&'static str> {
    let (ledger, tables) = (&world.ledger.machine, &world.ledger.tables);
    let (mut totals, mut all) = (BTreeMap::<Date, Amount>::new(), Vec::new());
    for party in ledger.registry().parties() {
        let updates = ledger.updates(party, 0).read(usize::MAX, tables);
        let closed = Vec::from_iter(days.keys().filter_map(|date| read_day(party, *date, tables)));
        let is_chained = closed.windows(2).all(|pair| pair[0].closing == pair[1].opening);
        assert!(is_chained, "P8: a day did not open as the last one closed");
        for day in closed {
            let own = &updates[day.opening.place as usize..day.closing.place as usize];
            let mut booker =
                Booker { party, registry: ledger.registry(), balance: day.opening.balance };
            let entries = Vec::from_iter(own.iter().flat_map(|update| booker.book(0, update)));
            check_sums(&day, &entries);
            check_receipts(world, party, &day, &entries);
            *totals.entry(day.date).or_default() += day.closing.balance;
        }
        all.extend(updates);
    }
    assert_eq!(totals, *days, "P8: the closing balances are not all the cash");
    check_returns(&all);
    check_denials(world, &all);
    all.iter().map(|update| update.kind.into()).collect()
}

fn check_sums(day: &Day, entries: &[Entry]) {
    let end = entries.iter().fold(day.opening.balance, |balance, entry| {
        let after = if entry.is_credit { balance + entry.amount } else { balance - entry.amount };
        assert_eq!(after, entry.balance, "P8: an entry does not follow from the last");
        after
    });
    assert_eq!(end, day.closing.balance, "P8: a day's entries do not add up");
}

fn check_receipts(world: &World, party: Party, day: &Day, entries: &[Entry]) {
    let name = world.ledger.machine.registry().name(party);
    let blocks =
        &world.promises.committed[day.opening.block as usize + 1..=day.closing.block as usize];
    let txs = blocks.iter().flat_map(|block| &block.legs);
    let paid = txs.flat_map(|tx| tx.legs.iter().map(move |leg| (tx.tx, leg)));
    let paid = paid.filter(|(_, leg)| leg.kind == LegKind::Withdrawal && leg.recipient == name);
    let paid = paid.map(|(tx, leg)| (Some(tx), Some(leg.id), Some(leg.sender), leg.amount));
    let booked = entries.iter().filter(|entry| entry.kind == "withdrawal_received");
    let booked = booked.map(|entry| (entry.transaction, entry.id, entry.wallet, entry.amount));
    assert!(paid.eq(booked), "P8: a day's withdrawals are not those of its blocks");
}

fn check_returns(updates: &[Update]) {
    let mut open = BTreeSet::new();
    for update in updates {
        let About::Return { returned, .. } = &update.about else { continue };
        let is_in_turn = match update.kind {
            Kind::Returned => open.insert(returned.withdrawal),
            Kind::ReturnCancelled => open.remove(&returned.withdrawal),
            _ => open.contains(&returned.withdrawal),
        };
        assert!(is_in_turn, "P8: a withdrawal was returned twice");
    }
}

/// An allocation's two banks each hear of a denial, unless they are the same bank.
fn check_denials(world: &World, updates: &[Update]) {
    let mut told = BTreeMap::<(u64, Reason), usize>::new();
    for update in updates {
        if let About::Denials(Denials { named: Some((_, reason)), count, block }) = update.about {
            *told.entry((block, reason)).or_default() += count as usize;
        }
    }
    let mut made = BTreeMap::<(u64, Reason), usize>::new();
    for block in &world.promises.committed {
        for (_, denial) in block.manifest.v2().iter().flat_map(|manifest| &manifest.denials) {
            *made.entry((block.header.number, denial.reason)).or_default() += 1;
        }
    }
    let is_made = |(key, count): (_, &usize)| made.get(key).is_some_and(|made| *count <= 2 * made);
    assert!(told.iter().all(is_made), "P8: a bank heard of a denial that no block has");
    let mut short =
        made.iter().filter(|((_, reason), _)| *reason == Reason::AllocationInsufficient);
    let is_told = |(key, count): (_, &usize)| told.get(key) >= Some(count);
    assert!(short.all(is_told), "P8: no bank heard that an allocation ran short");
}
