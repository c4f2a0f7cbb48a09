use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::testing::{entry, hash, history};

/// A chain that has the blocks of branch 0 up to this one. It is history 8, and has dealt with history 9.
pub(super) struct RestoredTo(pub u64);

impl Restored for RestoredTo {
    fn head(&self) -> BlockLink {
        entry(0, self.0, &[]).sealed.block
    }

    fn has(&self, number: u64, block: BlockHash) -> bool {
        number <= self.0 && block == hash(0, number)
    }

    fn descends_from(&self, of: Recovery) -> bool {
        of == history(0) || of == history(8)
    }

    fn ignores(&self, of: Recovery, _: u64) -> bool {
        of == history(9)
    }
}

/// A block of `branch` whose parent is on branch `from`. It refuses a hash that names its branch.
pub(super) fn fork(from: u8, branch: u8, number: u64, generation: u64, epoch: u64) -> Entry {
    let mut entry = entry(branch, number, &[branch]);
    entry.sealed.block.parent = hash(from, number - 1);
    (entry.sealed.history, entry.sealed.epoch) = (history(generation), epoch);
    entry
}

pub(super) fn evidence(entries: impl IntoIterator<Item = Entry>) -> Evidence {
    let mut evidence = Evidence::default();
    entries.into_iter().for_each(|entry| evidence.add_entry(entry));
    evidence
}

pub(super) fn first_branch(numbers: impl IntoIterator<Item = u64>) -> impl Iterator<Item = Entry> {
    numbers.into_iter().map(|number| entry(0, number, &[0]))
}

/// The undone blocks by branch and number, and the gaps.
fn undone(evidence: &Evidence, head: u64) -> (Vec<(u8, u64)>, Vec<Gap>) {
    let Undone { blocks, gaps } = evidence.undone(&RestoredTo(head));
    let mut blocks = Vec::from_iter(blocks.iter().map(|(hash, block)| (hash[0], block.number)));
    blocks.sort_unstable();
    (blocks, gaps)
}

/// The first byte of each hash that would be listed.
fn refused(evidence: &Evidence, head: u64) -> BTreeSet<u8> {
    let blocks = evidence.undone(&RestoredTo(head)).blocks;
    blocks.iter().flat_map(|(_, block)| &block.refused).map(|hash| hash[0]).collect()
}

#[test]
fn each_hole_and_each_known_block_past_the_last_entry_is_a_gap() {
    let mut found = evidence(first_branch([2, 3, 6, 9]));
    found.add_head(history(0), 11, hash(0, 11), 0);
    found.add_head(history(0), 12, hash(0, 12), 0);
    let gaps = [4..=5, 7..=8, 10..=12].map(Gap::Blocks).to_vec();
    assert_eq!(undone(&found, 3), (vec![(0, 6), (0, 9)], gaps));
    assert_eq!(undone(&found, 12), (vec![], vec![]));
}

#[test]
fn a_block_in_flight_needs_an_entry_once_its_child_has_opened() {
    let mut found = evidence(first_branch(1..=5));
    found.add_opening(history(0), Position(5));
    assert_eq!(undone(&found, 4), (vec![(0, 5)], vec![]));
    found.add_opening(history(0), Position(6));
    assert_eq!(undone(&found, 4).1, [Gap::InFlight { after: 5 }]);
    assert_eq!(undone(&found, 6).1, []);
}

#[test]
fn a_rebuilt_block_replaces_its_rival_and_that_ones_descendants_once_the_ledger_shows_it() {
    let rebuilt = [fork(0, 1, 5, 0, 1), fork(1, 1, 6, 0, 1)];
    let mut found = evidence(first_branch(1..=7).chain(rebuilt));
    found.add_head(history(0), 6, hash(1, 6), 0);
    assert_eq!(undone(&found, 3).0, [(0, 4), (0, 5), (0, 6), (0, 7), (1, 5), (1, 6)]);
    found.add_archived_head(history(0), 6, hash(1, 6), 0);
    assert_eq!(undone(&found, 3), (vec![(0, 4), (1, 5), (1, 6)], vec![]));
}

#[test]
fn the_restored_chain_replaces_its_own_historys_rivals() {
    let found = evidence(first_branch(1..=6).chain([fork(0, 1, 5, 0, 1), fork(1, 1, 6, 0, 1)]));
    assert_eq!(undone(&found, 5), (vec![(0, 6)], vec![]));
}

#[test]
fn a_rival_does_not_stand_in_for_a_committed_block_that_has_no_entry() {
    let mut found = evidence(first_branch(1..=5).chain([fork(1, 1, 6, 0, 1)]));
    found.add_archived_head(history(0), 6, hash(1, 6), 0);
    assert_eq!(undone(&found, 3), (vec![(0, 4), (1, 6)], vec![Gap::Blocks(5..=5)]));
}

#[test]
fn a_builder_that_names_a_lost_block_as_its_head_hides_no_final_one() {
    let mut found = evidence(first_branch(1..=6).chain([fork(0, 1, 5, 0, 1)]));
    found.add_head(history(0), 5, hash(1, 5), 0);
    found.add_head(history(0), 6, hash(0, 6), 0);
    assert!(undone(&found, 3).0.contains(&(1, 5)));
}

#[test]
fn a_node_that_seals_old_blocks_in_a_later_epoch_hides_no_newer_ones() {
    let found = evidence(first_branch([4, 5, 6]).chain([1, 4].map(|it| fork(0, 0, it, 0, 7))));
    assert_eq!(undone(&found, 3), (vec![(0, 4), (0, 5), (0, 6)], vec![]));
}

#[test]
fn every_lost_history_counts_even_below_the_head_unless_a_standing_review_has_dealt_with_it() {
    let others =
        [fork(0, 1, 3, 1, 0), fork(1, 1, 4, 1, 0), fork(0, 2, 7, 2, 0), fork(8, 9, 7, 9, 0)];
    let found = evidence(first_branch(1..=7).chain(others));
    assert_eq!(undone(&found, 5), (vec![(0, 6), (0, 7), (1, 3), (1, 4), (2, 7)], vec![]));
}

#[test]
fn stored_blocks_fill_gaps_but_take_no_hash_from_an_entry() {
    let mut found = evidence([entry(0, 6, &[1, 2])]);
    for stored in first_branch(4..=6).chain([fork(0, 1, 5, 0, 0)]) {
        found.add_stored(stored.sealed.block, stored.refused);
    }
    assert_eq!(undone(&found, 3), (vec![(0, 4), (0, 5), (0, 6), (1, 5)], vec![]));
    assert_eq!(refused(&found, 5), BTreeSet::from([0, 1, 2]));
}

#[test]
fn a_shorter_entry_takes_no_hash_from_another() {
    for entries in [[&[1, 2][..], &[3]], [&[], &[1, 2, 3]], [&[1, 2, 3], &[]]] {
        let found = evidence(entries.map(|refused| entry(0, 4, refused)));
        assert_eq!(refused(&found, 3), BTreeSet::from([1, 2, 3]));
    }
}

#[test]
fn an_archived_entry_is_fetched_unless_a_journal_has_the_same_hashes() {
    let Entry { sealed, refused } = entry(0, 4, &[1, 2]);
    let object = Object { sealed, count: 2, digest: archived::digest_of(&refused) };
    for (in_journal, fetches) in [(&[1, 2][..], 0), (&[1, 3], 1), (&[], 1)] {
        let mut found = Evidence::default();
        found.add_object(object.clone());
        found.add_entry(entry(0, 4, in_journal));
        found.add_object(object.clone());
        assert_eq!(found.undone(&RestoredTo(3)).blocks[0].1.objects.len(), fetches);
    }
}

/// It invents rivals, heads and stored blocks, and gives real blocks other parents and no hashes.
#[test]
fn whatever_a_hostile_node_adds_the_refusals_of_an_honest_nodes_blocks_are_listed() {
    for seed in 0..5_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        // The lost history may be another than the chain's, which has left it below the head.
        let (generation, restored) = [(0, 3), (1, 6)][rng.random_range(0..2)];
        let honest = (4..=10).map(|number| Entry {
            refused: entry(0, number, &[100 + number as u8]).refused,
            ..fork((number > 4).into(), 1, number, generation, 0)
        });
        let mut found = evidence(honest);
        if rng.random_bool(0.5) {
            let head = rng.random_range(4..=10);
            found.add_archived_head(history(generation), head, hash(1, head), 0);
        }
        for _ in 0..rng.random_range(1..12) {
            let (from, branch) = (rng.random_range(0..3), rng.random_range(0..3));
            let number = rng.random_range(1..13);
            let Entry { sealed, .. } = fork(from, branch, number, generation, rng.random());
            match rng.random_range(0..6) {
                0 => found.add_head(history(generation), number, hash(branch, number), 0),
                1 => found.add_stored(sealed.block, Vec::new()),
                _ => found.add_entry(Entry { sealed, refused: Vec::new() }),
            }
        }
        assert_eq!(refused(&found, restored), BTreeSet::from_iter(104..=110), "seed {seed}");
    }
}

/// A history seals, loses and commits blocks at random, and some of its entries are lost.
#[test]
fn with_its_head_known_a_history_gives_all_its_final_blocks_and_no_rival_or_else_a_gap() {
    for seed in 0..2_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (restored, loss) = (rng.random_range(1..4), [0.0, 0.15][seed as usize % 2]);
        let mut entries = Vec::from_iter(first_branch(1..=restored));
        // Each block's branch, which is the epoch in which it was sealed.
        let (mut branches, mut head, mut epoch) = (vec![0; entries.len() + 1], restored, 0);
        for _ in 0..40 {
            let next = branches.len() as u64;
            match rng.random_range(0..6) {
                0 => {
                    branches.truncate(rng.random_range(head + 1..=next) as usize);
                    epoch += 1;
                }
                1 | 2 => head = (head + 1).min(next - 1),
                _ => {
                    entries.push(fork(branches[next as usize - 1], epoch, next, 0, epoch.into()));
                    branches.push(epoch);
                }
            }
        }
        entries.retain(|_| !rng.random_bool(loss));
        let committed = Vec::from_iter((restored + 1..=head).map(|it| (branches[it as usize], it)));
        let has_entry = |&(branch, number): &(u8, u64)| {
            entries.iter().any(|it| it.sealed.block.hash == hash(branch, number))
        };
        let mut found = evidence(entries.clone());
        found.add_archived_head(history(0), head, hash(branches[head as usize], head), 0);

        let (mut blocks, gaps) = undone(&found, restored);
        // Harrowgate may have rejected its last commit, so that one's rivals count too.
        blocks.retain(|block| block.1 < head || committed.contains(block));
        blocks.sort_by_key(|(_, number)| *number);
        match committed.iter().all(has_entry) {
            true => assert_eq!(blocks, committed, "seed {seed}"),
            false => assert!(!gaps.is_empty(), "seed {seed}"),
        }
        assert!(loss > 0.0 || gaps.is_empty(), "seed {seed}");
    }
}

#[test]
fn what_a_block_has_postponed_is_kept_apart_from_what_it_has_refused() {
    let mut entry = entry(0, 3, &[1, 2]);
    entry.refused.insert(1, crate::THEN_POSTPONED);
    let mut found = evidence([entry]);
    found.add_head(history(0), 3, hash(0, 3), 1);
    let (_, last) = found.undone(&RestoredTo(2)).blocks[0];
    assert_eq!(last.postponed, [TxHash::repeat_byte(2)].into());
    assert_eq!(refused(&found, 2), [1].into());
}

#[test]
fn an_expiry_is_no_block_and_counts_only_if_the_log_may_have_lost_it_past_the_head() {
    let expired = |(log_forced_s, end)| {
        let expiry = Expiry { log_forced_s, end: Position(end), history: history(0), head: (4, 4) };
        Entry { sealed: expiry.into(), refused: vec![TxHash::repeat_byte(end as u8)] }
    };
    let found = evidence([(1, 90), (2, 10), (2, 11), (2, 12), (3, 5), (4, 20)].map(expired));
    assert_eq!(undone(&found, 3), (vec![], vec![]));
    assert_eq!(lost_expiries(&found, 0, Some(4)), [5, 12, 11]);
    assert!(lost_expiries(&found, 0, None).is_empty());
}

/// The head is block 10, which ends at position 10 of the log's history 2.
fn lost_expiries(found: &Evidence, own: u64, present: Option<u64>) -> Vec<u8> {
    let lost = found.lost_expiries((&RestoredTo(10), history(own)), 2, present);
    lost.iter().flat_map(|(_, it)| &it.expired).map(|hash| hash[0]).collect()
}

#[test]
fn an_expiry_of_a_lost_history_counts_although_the_log_has_its_record() {
    let expired = |(of, head, end)| {
        let (history, head) = (history(of), (head, head));
        let expiry = Expiry { log_forced_s: 2, end: Position(end), history, head };
        Entry { sealed: expiry.into(), refused: vec![TxHash::repeat_byte(end as u8)] }
    };
    let found =
        evidence([(0, 9, 8), (0, 10, 9), (0, 9, 11), (8, 10, 12), (9, 12, 13)].map(expired));
    assert_eq!(lost_expiries(&found, 8, Some(2)), [11, 9]);
    assert_eq!(lost_expiries(&found, 8, None), [11, 9]);
}
