//! Damaged bytes are refused or harmless, and never a panic. The seed is fixed; set
//! `PROPTEST_CASES` and `PROPTEST_RNG_SEED` to search further.

use std::sync::LazyLock;

use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Bytes, keccak256};
use kestrel_chain::{Step, admit, testing};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{BlockHeader, Position, Proposal};
use kestrel_state::State;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use crate::harness::Harness;
use crate::traffic::Traffic;

/// Well-formed encodings from a short history with every kind of transaction.
struct Corpus {
    txs: Vec<Vec<u8>>,
    header: Vec<u8>,
    proposal: Vec<u8>,
    state: (Vec<u8>, State),
}

static CORPUS: LazyLock<Corpus> = LazyLock::new(|| {
    let mut chain = Harness::new();
    Traffic::new(1, &mut chain).play(&mut chain, 200);
    let block = chain.build().seal();
    let raw = |step: &Step| if let Step::Tx(tx) = step { Some(tx.raw.to_vec()) } else { None };
    let mut delta = Vec::new();
    block.state.write_delta(&State::default(), &mut delta).unwrap();
    Corpus {
        txs: chain.log.from(Position(0)).iter().filter_map(raw).collect(),
        header: Bytes::from(block.header.clone()).into(),
        proposal: postcard::to_stdvec(&block.proposal()).unwrap(),
        state: (delta, block.state),
    }
});

/// One of `originals`, with a few runs of bytes overwritten, inserted or removed.
fn damaged(originals: &[Vec<u8>]) -> impl Strategy<Value = Vec<u8>> + use<> {
    let byte = || prop_oneof![any::<u8>(), select(&[0, 1, 0x7f, 0x80, 0xb8, 0xc0, 0xf8, 0xff][..])];
    let overwrite = byte().prop_map(|byte| (1, vec![byte]));
    let splice = (0..12usize, prop::collection::vec(byte(), 0..12));
    let edit = (any::<Index>(), prop_oneof![3 => overwrite, 1 => splice]);
    (select(originals.to_vec()), prop::collection::vec(edit, 1..4)).prop_map(
        |(mut bytes, edits)| {
            for (at, (removed, inserted)) in edits {
                let at = at.index(bytes.len() + 1);
                bytes.splice(at..bytes.len().min(at + removed), inserted);
            }
            bytes
        },
    )
}

fn config() -> ProptestConfig {
    let config = ProptestConfig { failure_persistence: None, ..ProptestConfig::default() };
    let rng_seed = match config.rng_seed {
        RngSeed::Random => RngSeed::Fixed(1),
        chosen => chosen,
    };
    ProptestConfig { rng_seed, cases: config.cases.max(2_000), ..config }
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn an_admitted_transaction_has_one_encoding(raw in damaged(&CORPUS.txs)) {
        if let Ok(admitted) = admit(&testing::params(), raw.clone().into()) {
            prop_assert_eq!(kestrel_protocol::tx::decode(&admitted.tx.raw).unwrap().encoded_2718(), raw);
        }
    }

    #[test]
    fn whatever_the_log_holds_ends_or_is_queued(raw in damaged(&CORPUS.txs)) {
        let mut chain = Harness::new();
        let sender = crate::harness::alice_and_bob().0.address;
        let (key, origin) = Default::default();
        chain.send(SignedTx { hash: keccak256(&raw), sender, key, raw: raw.into(), origin });
        let block = chain.block();
        prop_assert_eq!(block.txs.len() + block.refusals.len() + block.queued().count(), 1);
    }

    #[test]
    fn a_header_has_the_hash_of_its_bytes(rlp in damaged(std::slice::from_ref(&CORPUS.header))) {
        if let Ok(header) = BlockHeader::try_from(Bytes::from(rlp.clone())) {
            prop_assert_eq!(header.hash(), keccak256(rlp));
        }
    }

    #[test]
    fn a_changed_manifest_no_longer_fits_its_header(
        bytes in damaged(std::slice::from_ref(&CORPUS.proposal)),
    ) {
        let original: Proposal = postcard::from_bytes(&CORPUS.proposal).unwrap();
        if let Ok(Proposal { manifest, .. }) = postcard::from_bytes(&bytes) {
            let fits = manifest.hash()[..] == original.header.extra_data[..];
            prop_assert_eq!(fits, manifest == original.manifest);
        }
    }

    #[test]
    fn a_state_stream_gives_its_state_or_an_error(
        bytes in damaged(std::slice::from_ref(&CORPUS.state.0)),
    ) {
        if let Ok(state) = State::default().read_delta(&bytes[..]) {
            prop_assert_eq!(state.root(), CORPUS.state.1.root());
        }
    }
}
