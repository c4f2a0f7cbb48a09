use kestrel_protocol::log::LogFork;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    Entry,
    evidence::tests::{RestoredTo, evidence, first_branch, fork},
    testing::{entry, hash, history},
};

fn prove(found: &mut Evidence, generation: u64, (branch, number): (u8, u64)) {
    let commit = Commit { number, hash: hash(branch, number), end: Position(number), by_ms: 1 };
    found.add_commit(history(generation), commit);
}

/// The last block by branch and number, for a chain that has the first two blocks.
fn granted(found: &Evidence) -> Option<(u8, u64)> {
    let granted = found.granted(&RestoredTo(2), |_| true, |_| true)?;
    let is_last = |(_, block): &(&Id, &Block)| std::ptr::eq(*block, granted.last_blocks[0]);
    found.blocks.iter().find(is_last).map(|((_, hash), _)| (hash[0], granted.number))
}

#[test]
fn only_harrowgates_own_word_spares_a_block() {
    let mut found = evidence(first_branch(1..=9));
    found.add_head(history(0), 9, hash(0, 9), 1);
    // Harrowgate may have gone on to reject this one.
    found.add_archived_head(history(0), 5, hash(0, 5), 1);
    // The chain has one, and a history that an earlier review dealt with had another.
    prove(&mut found, 0, (0, 2));
    prove(&mut found, 9, (0, 8));
    assert_eq!(granted(&found), None);
    [6, 4].into_iter().for_each(|number| prove(&mut found, 0, (0, number)));
    let mut longer = entry(0, 6, &[]);
    longer.sealed.block.end = Position(99);
    found.add_entry(longer);
    let spared = found.granted(&RestoredTo(2), |_| true, |_| true).map(|it| it.spared);
    assert_eq!(spared, Some(Spared { end: Position(6), before_ms: 6_000 + CLOCK_SKEW_MS }));
}

#[test]
fn a_stored_block_may_lie_within_the_run_but_cannot_end_it() {
    let mut found = evidence(first_branch([3, 5]));
    [4, 6].into_iter().for_each(|it| found.add_stored(entry(0, it, &[]).sealed.block, Vec::new()));
    [5, 6].into_iter().for_each(|number| prove(&mut found, 0, (0, number)));
    assert_eq!(granted(&found), Some((0, 5)));
}

#[test]
fn the_run_stops_before_a_block_that_has_no_entry_or_whose_refusals_are_not_listed() {
    let mut found = evidence(first_branch([3, 4, 5, 7, 8]));
    (3..=8).for_each(|number| prove(&mut found, 0, (0, number)));
    assert_eq!(granted(&found), Some((0, 5)));
    let last = found.granted(&RestoredTo(2), |it| *it != hash(0, 4), |_| true);
    assert_eq!(last.map(|it| it.number), Some(3));
}

fn first_on_log(forced_s: u64, entry: Entry) -> Entry {
    Entry { refused: vec![crate::on_log(forced_s)], ..entry }
}

/// Where the spared records end, if the present log descends from only these histories.
fn spared_end(found: &Evidence, own_logs: &[u64]) -> Option<u64> {
    let granted = found.granted(&RestoredTo(2), |_| true, |it| own_logs.contains(&it));
    granted.map(|it| it.spared.end.0)
}

#[test]
fn blocks_that_rest_on_another_log_spare_nothing_in_this_one() {
    let mut found = evidence(first_branch([3, 4, 6, 8]));
    found.add_entry(first_on_log(50, entry(0, 5, &[])));
    found.add_entry(first_on_log(70, entry(0, 7, &[])));
    prove(&mut found, 0, (0, 8));
    let ends = [&[][..], &[50], &[70]].map(|own_logs| spared_end(&found, own_logs));
    assert_eq!(ends, [Some(4), Some(6), Some(8)]);
}

#[test]
fn blocks_on_another_log_spare_the_records_that_it_had_kept_of_this_one() {
    let on_fork = |number, (forced_s, before_s, end)| {
        let fork = LogFork { forced_s, before_s, end: Position(end) };
        Entry {
            refused: vec![crate::on_log(forced_s), crate::forked(fork)],
            ..entry(0, number, &[])
        }
    };
    // The second fork keeps all of the first, cuts it shorter, comes from elsewhere, or has two accounts.
    let seconds = [&[(70, 50, 9)][..], &[(70, 50, 5)], &[(70, 60, 9)], &[(70, 50, 9), (70, 0, 9)]];
    let ends = seconds.map(|forks| {
        let mut found = evidence(first_branch([3, 4, 6, 8]));
        found.add_entry(on_fork(5, (50, 0, 6)));
        forks.iter().for_each(|fork| found.add_entry(on_fork(7, *fork)));
        prove(&mut found, 0, (0, 8));
        assert_eq!(spared_end(&found, &[]), Some(4), "the log has not said where it comes from");
        found.set_source_log(Some(0));
        spared_end(&found, &[])
    });
    assert_eq!(ends, [6, 5, 4, 4].map(Some));
}

#[test]
fn a_stored_block_may_have_named_any_log_that_a_follower_heard_of() {
    let mut found = evidence(first_branch([3, 5]));
    found.add_stored(entry(0, 4, &[]).sealed.block, Vec::new());
    prove(&mut found, 0, (0, 5));
    found.add_heard_log(50);
    assert_eq!([spared_end(&found, &[]), spared_end(&found, &[50])], [Some(3), Some(5)]);
}

#[test]
fn a_second_restore_spares_what_both_lost_histories_had_made_final() {
    for (first_final, expected) in [(2, None), (3, Some(3)), (9, Some(4))] {
        let mut found = evidence(first_branch(1..=9));
        prove(&mut found, 0, (0, first_final));
        found.add_entry(first_on_log(50, fork(0, 1, 3, 1, 0)));
        found.add_entry(fork(1, 1, 4, 1, 0));
        prove(&mut found, 1, (1, 4));
        assert_eq!(spared_end(&found, &[]), expected);
    }
}

#[test]
fn an_earlier_history_counts_only_until_a_later_one_has_made_a_block() {
    let mut found = evidence(first_branch(1..=9));
    prove(&mut found, 0, (0, 9));
    // The next was restored to block 4, and its rpc nodes sealed that again during its review.
    found.add_entry(fork(0, 0, 4, 1, 0));
    prove(&mut found, 1, (0, 4));
    // A follower has invented the third.
    found.add_entry(fork(0, 2, 3, 2, 0));
    assert_eq!(granted(&found), Some((0, 9)));
    found.add_entry(fork(0, 1, 5, 1, 0));
    assert_eq!(granted(&found), Some((0, 4)));
    prove(&mut found, 1, (1, 5));
    assert_eq!(granted(&found), Some((1, 5)));
}

/// Up to four histories each go on from some block of the last, and some are lost in their reviews. Any
/// entry and any proof may be lost, and a follower may invent entries and heads of other branches.
#[test]
fn only_final_blocks_of_the_last_open_history_are_granted_and_all_of_them_if_nothing_is_lost() {
    for seed in 0..5_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let loss = [0.0, 0.2][seed as usize % 2];
        let (mut found, mut kept) = (Evidence::default(), BTreeSet::new());
        // The branch of each final block of the last history that was open, from genesis on.
        let mut branches = vec![0; 3];
        for generation in 0..rng.random_range(1..=4) {
            let base = rng.random_range(2..branches.len());
            prove(&mut found, generation, (branches[base], base as u64));
            if generation > 0 && rng.random_bool(0.3) {
                continue;
            }
            branches.truncate(base + 1);
            let (own, commits) = (generation as u8, rng.random_range(0..6));
            let mut parent = branches[base];
            for number in (base as u64 + 1..).take(commits + rng.random_range(1..3)) {
                let entry = fork(std::mem::replace(&mut parent, own), own, number, generation, 0);
                // A history of which nothing at all is left cannot be told from none.
                found.add_head(history(generation), number, hash(own, number), 0);
                if !rng.random_bool(loss) {
                    kept.insert((own, number));
                    found.add_entry(entry);
                }
                if number <= (base + commits) as u64 {
                    branches.push(own);
                    if !rng.random_bool(loss) {
                        prove(&mut found, generation, (own, number));
                    }
                }
            }
        }
        for _ in 0..rng.random_range(0..3) {
            let (from, number) = (rng.random_range(0..4), rng.random_range(1..12));
            let Entry { sealed, .. } = fork(from, 7, number, 5, 0);
            found.add_entry(Entry { sealed, refused: Vec::new() });
            found.add_head(history(5), number, hash(7, number), 1);
        }

        let block = |number: u64| (*branches.get(number as usize).unwrap_or(&u8::MAX), number);
        let last = granted(&found);
        if let Some(last @ (_, number)) = last {
            assert_eq!(last, block(number), "seed {seed}");
            assert!((3..=number).all(|it| kept.contains(&block(it))), "seed {seed}");
        }
        let all = Some(block(branches.len() as u64 - 1)).filter(|(_, number)| *number > 2);
        assert!(loss > 0.0 || last == all, "seed {seed}: {last:?}, and not {all:?}");
    }
}
