use alloy_consensus::Header;
use alloy_primitives::{Address, B256, keccak256};
use kestrel_chain::testing::Wallet;
use kestrel_protocol::{
    BlockHeader, LegKind, Position, Reason, gateway,
    result::{Ending, Executed, Grounds},
};

use super::*;
use crate::history::Times;

const CHAIN_ID: u64 = 7447;

fn block(number: u64, refused: u32) -> (Summary, Vec<Outcome>) {
    let summary = Summary {
        header: Header { number, ..Header::default() }.into(),
        end: Position(number),
        included: 0,
        refused,
        size_bytes: 0,
        times: Times::default(),
        payout: None,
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
    let history = History::open(folder.path(), CHAIN_ID).unwrap();
    put(&history, 0, 3 * CHUNK + 1);
    drop(history);

    let history = History::open(folder.path(), CHAIN_ID).unwrap();
    let (summary, outcomes) = block(0, 3 * CHUNK + 1);
    assert_eq!(history.summary(0).unwrap(), summary);
    assert_eq!(history.number_of(summary.header.hash()).unwrap(), Some(0));
    assert_eq!(
        history.place_of(outcomes[130].hash).unwrap(),
        Some(Place { number: 0, index: 130 })
    );
    assert_eq!(history.place_of(TxHash::ZERO).unwrap(), None);
    for range in [0..0, 0..1, 63..65, 64..128, 5..193] {
        let expected = &outcomes[range.start as usize..range.end as usize];
        assert_eq!(history.outcomes(0, range).unwrap(), expected);
    }
}

#[test]
fn a_large_block_cut_off_by_a_crash_is_missing_until_it_is_stored_again() {
    let folder = tempfile::tempdir().unwrap();
    let history = History::open(folder.path(), CHAIN_ID).unwrap();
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

    let history = History::open(folder.path(), CHAIN_ID).unwrap();
    let (summary, outcomes) = block(1, 2_000);
    assert_eq!(history.complete_below(), 1);
    assert_eq!(history.place_of(outcomes[0].hash).unwrap(), None);
    assert_eq!(history.number_of(summary.header.hash()).unwrap(), None);
    put(&history, 1, 2_000);
    put(&history, 2, 100);
    drop(history);

    let history = History::open(folder.path(), CHAIN_ID).unwrap();
    assert_eq!(history.complete_below(), 3);
    assert_eq!(
        history.place_of(outcomes[1_999].hash).unwrap(),
        Some(Place { number: 1, index: 1_999 })
    );
    assert_eq!(history.outcomes(1, 0..2_000).unwrap(), outcomes);
    assert_eq!(history.outcomes(2, 0..100).unwrap(), block(2, 100).1);
}

#[test]
fn a_gap_is_reported_until_it_is_filled() {
    let folder = tempfile::tempdir().unwrap();
    let history = History::open(folder.path(), CHAIN_ID).unwrap();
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
    let history = History::open(folder.path(), CHAIN_ID).unwrap();
    history.write_meta(VERSION_KEY, &3u32).unwrap();
    drop(history);
    assert!(matches!(History::open(folder.path(), CHAIN_ID), Err(HistoryError::Version(3))));
}

#[test]
fn a_hash_stays_at_its_earliest_outcome_in_whatever_order_blocks_are_stored() {
    let folder = tempfile::tempdir().unwrap();
    let history = History::open(folder.path(), CHAIN_ID).unwrap();
    let repeated = block(0, 1).1.remove(0);
    for (number, earliest) in [(5, 5), (7, 5), (2, 2), (3, 2)] {
        let (summary, mut outcomes) = block(number, 3);
        outcomes[1..].fill(repeated.clone());
        history.put(&summary, outcomes.into_iter()).unwrap();
        let place = Place { number: earliest, index: 1 };
        assert_eq!(history.place_of(repeated.hash).unwrap(), Some(place));
    }
}

/// The rows are encoded here from plain tuples, field by field as release 0.1.0 wrote them.
#[test]
fn a_history_of_format_1_gives_its_old_answers_and_gains_an_index_of_legs() {
    let folder = tempfile::tempdir().unwrap();
    let wallet = Wallet::new(0);
    let [reverted, refused] = [0, 1]
        .map(|nonce| wallet.withdraw(nonce, B256::with_last_byte(nonce as u8), B256::ZERO, "b", 1));
    let header: BlockHeader = Header::default().into();
    let times = (Some(1u64), Some(2u64), None::<u64>, Some(4u64));
    let chunk = [
        encode(&2u8),
        encode(&(
            reverted.hash,
            wallet.address,
            &reverted.raw,
            0u8,
            (false, 30u64, 30u64, 0u32, 0u8),
        )),
        encode(&(refused.hash, wallet.address, &refused.raw, 1u8, (1u8, 1u64))),
    ];
    let old = Store::open(folder.path(), &TABLES[..5], CACHE_BYTES).unwrap();
    let mut batch = old.batch();
    batch.insert(META, VERSION_KEY.into(), encode(&1u32));
    batch.insert(
        OLD_SUMMARIES,
        owned([0; 8]),
        encode(&(&header, Position(9), 1u32, 1u32, 700u64, times)),
    );
    batch.insert(NUMBERS, owned(header.hash()), encode(&0u64));
    batch.insert(OUTCOMES, owned([0; 12]), chunk.map(|part| part.to_vec()).concat().into());
    batch.insert(INDEX, owned(refused.hash), encode(&(0u64, 1u32)));
    batch.commit().unwrap();
    drop(old);

    for _restart in 0..2 {
        let history = History::open(folder.path(), CHAIN_ID).unwrap();
        assert_eq!((history.complete_below(), history.last().unwrap()), (1, Some(0)));
        let summary = history.summary(0).unwrap();
        assert_eq!((&summary.header, summary.end, summary.size_bytes), (&header, Position(9), 700));
        assert_eq!((summary.times.finalized_ms, summary.payout), (Some(4), None));
        assert_eq!(history.number_of(header.hash()).unwrap(), Some(0));
        let place = history.place_of(refused.hash).unwrap().unwrap();
        let grounds = Grounds { reason: Reason::AllocationRevoked, next_nonce: 1 };
        assert_eq!(history.outcome(place).unwrap().ending, Ending::Refused(grounds));
        let ran = history.outcome(Place { number: 0, index: 0 }).unwrap().ending;
        assert!(matches!(ran, Ending::Included(Executed { success: false, gas_used: 30, .. })));
        for index in [0, 1] {
            let id =
                gateway::withdrawal_id(CHAIN_ID, wallet.address, B256::with_last_byte(index as u8));
            let expected = LegPlace { is_settled: false, place: Place { number: 0, index } };
            assert_eq!(history.place_of_leg((LegKind::Withdrawal, id)).unwrap(), Some(expected));
        }
    }
}
