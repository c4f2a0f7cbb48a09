use alloy_consensus::Header;
use alloy_primitives::{Address, keccak256};
use kestrel_protocol::{Position, Reason};

use super::*;
use crate::{
    history::{Ending, Times},
    status::Grounds,
};

fn block(number: u64, refused: u32) -> (Summary, Vec<Outcome>) {
    let summary = Summary {
        header: Header { number, ..Header::default() }.into(),
        end: Position(number),
        included: 0,
        refused,
        size_bytes: 0,
        times: Times::default(),
    };
    let outcome = |index: u32| Outcome {
        hash: keccak256(format!("{number} {index}")),
        sender: Address::with_last_byte(1),
        raw: index.to_be_bytes().into(),
        ending: Ending::Refused(Grounds { reason: Reason::NonceGap, next_nonce: index.into() }),
    };
    (summary, (0..refused).map(outcome).collect())
}

fn put(history: &History, number: u64, refused: u32) {
    let (summary, outcomes) = block(number, refused);
    history.put(&summary, outcomes.into_iter()).unwrap();
}

#[test]
fn a_block_reads_back_by_number_hash_and_range_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let history = History::open(folder.path()).unwrap();
    put(&history, 0, 3 * CHUNK + 1);
    drop(history);

    let history = History::open(folder.path()).unwrap();
    let (summary, outcomes) = block(0, 3 * CHUNK + 1);
    assert_eq!(history.summary(0).unwrap(), summary);
    assert_eq!(history.number_of(summary.header.hash()).unwrap(), Some(0));
    assert_eq!(history.place_of(outcomes[130].hash).unwrap(), Some((0, 130)));
    assert_eq!(history.place_of(TxHash::ZERO).unwrap(), None);
    for range in [0..0, 0..1, 63..65, 64..128, 5..193] {
        let expected = &outcomes[range.start as usize..range.end as usize];
        assert_eq!(history.outcomes(0, range).unwrap(), expected);
    }
}

#[test]
fn a_large_block_cut_off_by_a_crash_is_missing_until_it_is_stored_again() {
    let folder = tempfile::tempdir().unwrap();
    let history = History::open(folder.path()).unwrap();
    put(&history, 0, 1);
    put(&history, 1, 2_000);
    drop(history);
    let journal = folder.path().join("0.jnl");
    let written = std::fs::read(&journal).unwrap();
    let hash = block(1, 1).1[0].hash;
    let mut mentions = (0..written.len()).filter(|at| written[*at..].starts_with(&hash[..]));
    let (in_the_index, again) = (mentions.next().unwrap(), mentions.next());
    assert_eq!(again, None, "the outcomes went through the journal");
    std::fs::write(journal, &written[..in_the_index]).unwrap();

    let history = History::open(folder.path()).unwrap();
    let (summary, outcomes) = block(1, 2_000);
    assert_eq!(history.complete_below(), 1);
    assert_eq!(history.place_of(outcomes[0].hash).unwrap(), None);
    assert_eq!(history.number_of(summary.header.hash()).unwrap(), None);
    put(&history, 1, 2_000);
    put(&history, 2, 100);
    drop(history);

    let history = History::open(folder.path()).unwrap();
    assert_eq!(history.complete_below(), 3);
    assert_eq!(history.place_of(outcomes[1_999].hash).unwrap(), Some((1, 1_999)));
    assert_eq!(history.outcomes(1, 0..2_000).unwrap(), outcomes);
    assert_eq!(history.outcomes(2, 0..100).unwrap(), block(2, 100).1);
}

#[test]
fn a_gap_is_reported_until_it_is_filled() {
    let folder = tempfile::tempdir().unwrap();
    let history = History::open(folder.path()).unwrap();
    for number in [0, 2, 3] {
        put(&history, number, 1);
    }
    assert_eq!(history.complete_below(), 1);
    assert!(matches!(history.summary(1), Err(HistoryError::Missing(1))));
    put(&history, 1, 1);
    assert_eq!(history.complete_below(), 4);
}

#[test]
fn an_unknown_format_version_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let history = History::open(folder.path()).unwrap();
    history.write_meta(VERSION_KEY, &2u32).unwrap();
    drop(history);
    assert!(matches!(History::open(folder.path()), Err(HistoryError::Version(2))));
}
