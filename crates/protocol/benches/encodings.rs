//! Compares encodings on the busiest messages: `cargo bench -p kestrel-protocol --bench encodings`.

use std::{hint::black_box, time::Instant};

use alloy_primitives::{Address, B256, Bytes, keccak256};
use kestrel_protocol::{
    Answer, Leg, LegKind, Position, Question, TxLegs,
    batch::EncodedLogBatch,
    encoding,
    holds::{ExtendHolds, HoldEntry},
    ledger::LedgerUpdate,
};
use prost::Message;
use serde::{Serialize, de::DeserializeOwned};

const NOW_MS: u64 = 1_800_000_000_000;

/// The best of many short rounds, so that other work on the machine does not count.
fn best_ns<T>(work: impl Fn() -> T) -> u128 {
    let round = |_| {
        let start = Instant::now();
        (0..10).for_each(|_| drop(black_box(work())));
        start.elapsed().as_nanos() / 10
    };
    (0..300).map(round).min().unwrap()
}

fn row<T>(name: &str, value: &T, encode: impl Fn(&T) -> Vec<u8>, decode: impl Fn(&[u8]) -> T) {
    let bytes = encode(value);
    let (to, from) = (best_ns(|| encode(black_box(value))), best_ns(|| decode(black_box(&bytes))));
    println!("  {name:<14} {:>7} bytes {to:>8} ns to encode {from:>8} ns to decode", bytes.len());
}

fn compare<T: Serialize + DeserializeOwned>(title: &str, it: &T) {
    println!("{title}");
    row("postcard", it, |v| postcard::to_stdvec(v).unwrap(), |b| postcard::from_bytes(b).unwrap());
    row("postbag, slim", it, |v| encoding::encode(v).unwrap(), |b| encoding::decode(b).unwrap());
    row(
        "postbag, full",
        it,
        |v| postbag::to_full_vec(v).unwrap(),
        |b| postbag::from_full_slice(b).unwrap(),
    );
    row("fcode", it, |v| fcode::to_bytes(v).unwrap(), |b| fcode::from_bytes(b).unwrap());
    row(
        "MessagePack",
        it,
        |v| rmp_serde::to_vec_named(v).unwrap(),
        |b| rmp_serde::from_slice(b).unwrap(),
    );
}

/// Only the variants that the sample has, which flatters prost.
#[derive(Message)]
struct ProstExtension {
    #[prost(message, repeated, tag = "1")]
    questions: Vec<ProstQuestion>,
}

#[derive(Message)]
struct ProstQuestion {
    #[prost(bytes, tag = "1")]
    tx: Vec<u8>,
    #[prost(uint64, tag = "2")]
    position: u64,
    #[prost(uint64, tag = "3")]
    timestamp_ms: u64,
    #[prost(message, repeated, tag = "4")]
    legs: Vec<ProstLeg>,
}

#[derive(Message)]
struct ProstLeg {
    #[prost(bytes, tag = "1")]
    id: Vec<u8>,
    #[prost(bytes, tag = "2")]
    sender: Vec<u8>,
    #[prost(bytes, tag = "3")]
    allocation: Vec<u8>,
    #[prost(string, tag = "4")]
    recipient: String,
    #[prost(bytes, tag = "5")]
    amount: Vec<u8>,
}

fn to_prost(call: &ExtendHolds) -> Vec<u8> {
    let leg = |leg: &Leg| ProstLeg {
        id: leg.id.to_vec(),
        sender: leg.sender.to_vec(),
        allocation: leg.allocation.to_vec(),
        recipient: leg.recipient.clone(),
        amount: leg.amount.to_be_bytes().into(),
    };
    let question = |(question, _): &(Question, Answer)| {
        let Question::Legs { legs: TxLegs { tx, position, legs }, timestamp_ms } = question else {
            unreachable!()
        };
        ProstQuestion {
            tx: tx.to_vec(),
            position: position.0,
            timestamp_ms: *timestamp_ms,
            legs: legs.iter().map(leg).collect(),
        }
    };
    ProstExtension { questions: call.predictions.iter().map(question).collect() }.encode_to_vec()
}

fn from_prost(bytes: &[u8]) -> ExtendHolds {
    let leg = |leg: ProstLeg| Leg {
        kind: LegKind::Withdrawal,
        id: B256::from_slice(&leg.id),
        sender: Address::from_slice(&leg.sender),
        allocation: B256::from_slice(&leg.allocation),
        recipient: leg.recipient,
        amount: u128::from_be_bytes(leg.amount.try_into().unwrap()),
        details: None,
    };
    let question = |it: ProstQuestion| {
        let legs = it.legs.into_iter().map(leg).collect();
        let legs = TxLegs { tx: B256::from_slice(&it.tx), position: Position(it.position), legs };
        Question::Legs { legs, timestamp_ms: it.timestamp_ms }
    };
    extension(ProstExtension::decode(bytes).unwrap().questions.into_iter().map(question))
}

fn extension(questions: impl Iterator<Item = Question>) -> ExtendHolds {
    let predictions = questions.map(|question| (question, Answer::Held)).collect();
    ExtendHolds { epoch: 1, after: Default::default(), predictions, is_caught_up: true }
}

fn question(number: u64) -> Question {
    let id = keccak256(number.to_be_bytes());
    let leg = Leg {
        kind: LegKind::Withdrawal,
        id,
        sender: Address::from_word(id),
        allocation: id,
        recipient: "bank-07".into(),
        amount: 1 << 60,
        details: None,
    };
    let legs = TxLegs { tx: id, position: Position((1 << 30) + number), legs: vec![leg] };
    Question::Legs { legs, timestamp_ms: NOW_MS }
}

fn main() {
    for count in [0, 100] {
        let mut update = LedgerUpdate::default();
        update.heartbeat.time_ms = NOW_MS;
        update.holds.entries =
            (0..count).map(|n| HoldEntry::new(&question(n), Answer::Held)).collect();
        compare(&format!("An update of the ledger with {count} holds"), &update);
    }
    let call = extension((0..100).map(question));
    compare("An extension of 100 legs", &call);
    row("prost", &call, to_prost, from_prost);
    for count in [10, 1000] {
        let (batches, at) = (Bytes::from(vec![7; 160 * count]), Position(1 << 30));
        let batch = EncodedLogBatch { first: at, batches, end: at, generation: 0 };
        compare(&format!("The log's feed with {count} packed transactions"), &batch);
    }
}
