//! Two honest participants with mandates, against everybody else.
//!
//! The other participants, the builders, an rpc node and the prover collude. They sign false blocks, ask
//! only whom they like, and delay commits and seals. The operator replays what participants have signed,
//! changes their keys, and restores backups. The ledger and the honest verifiers are the real ones.
//!
//! A false block may commit here, which is the price of a mandate. So this has a world of its own.

mod blocks;
mod guard;
mod oracle;
mod statements;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_chain::Block;
use kestrel_chain::testing;
use kestrel_ledger::rules::{Command, Ledger, Reply};
use kestrel_log::Log;
use kestrel_protocol::holds::{ExtendHolds, Object, ReportOrder, Stopped};
use kestrel_protocol::ledger::LogRecovery;
use kestrel_protocol::{Answer, Params, Position, Question};
use kestrel_raft::{Machine, MemoryTables};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use strum::EnumCount;

use crate::stores::Store;
use crate::world::{START_MS, participant_key};
use blocks::Attempt;
use guard::{Guard, Reader};
use oracle::Oracle;
use statements::Letter;

const HONEST: usize = 2;
const STEPS: usize = 500;
const STEP_MS: u64 = 150;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount)]
enum Count {
    StoodIn,
    Dissents,
    TooFewOwn,
    StoppedAfterExamination,
    Replays,
    NewKeys,
    Restores,
    FalseBlocksFound,
}

struct Backup {
    ledger: (Ledger, MemoryTables),
    oracle: Oracle,
}

struct Coalition {
    rng: StdRng,
    now_ms: u64,
    params: Params,
    log: Store<Log>,
    ledger: Store<Ledger>,
    /// The honest come first.
    names: Vec<String>,
    guards: Vec<Guard>,
    oracle: Oracle,
    /// One checks every signature, until a false block commits. The other checks none.
    truth: Reader,
    gullible: Reader,
    /// From genesis. Any of them can be had as a snapshot.
    committed: Vec<Arc<Block>>,
    /// The first false block that has committed.
    false_at: Option<u64>,
    letters: Vec<Letter>,
    delayed: Vec<Attempt>,
    /// The heights at which a false seal may keep a true block from being covered.
    impersonated: BTreeSet<u64>,
    backup: Backup,
    counts: BTreeMap<Count, usize>,
}

impl Coalition {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let names = Vec::from_iter((0..rng.random_range(4..=10)).map(|n| format!("bank-{n}")));
        let params = Params { block_interval_ms: 1_000, ..testing::params() };
        let (mut genesis, block) = testing::genesis(params.clone(), &[]);
        let keys = names.iter().map(|name| (name.clone(), participant_key(name)));
        let oracle = Oracle::new(keys.collect());
        genesis.confirmers =
            oracle.keys.iter().map(|(name, it)| (name.clone(), it.public())).collect();
        let ledger = Store::ledger(&genesis);
        Self {
            rng,
            now_ms: START_MS,
            params,
            log: Store::log(&genesis),
            guards: names[..HONEST].iter().map(|name| Guard::new(name, &block)).collect(),
            truth: Reader::new(&block, Position(0)),
            gullible: Reader::new(&block, Position(u64::MAX)),
            committed: vec![block],
            false_at: None,
            letters: Vec::new(),
            delayed: Vec::new(),
            impersonated: BTreeSet::new(),
            backup: Backup { ledger: ledger.saved(), oracle: oracle.clone() },
            counts: BTreeMap::new(),
            names,
            ledger,
            oracle,
        }
    }

    fn count(&mut self, count: Count) {
        *self.counts.entry(count).or_default() += 1;
    }

    fn execute(&mut self, command: Command) -> Reply {
        self.ledger.machine.execute(self.now_ms, command, &mut self.ledger.tables)
    }

    fn step(&mut self) {
        self.now_ms += STEP_MS;
        self.log.clock.now_ms = self.now_ms;
        self.log.apply(kestrel_log::Command::TICK);
        self.open_blocks();
        let guard = self.rng.random_range(0..HONEST);
        match self.rng.random_range(0..100) {
            0..16 => self.sign_mandate(),
            16..19 => self.sign_new_key(),
            19..21 => self.forge_statement(),
            21..28 => self.replay_statement(),
            28..31 => self.change_members(),
            31..33 => self.forge_record(),
            33..35 => self.cut_list(),
            35..38 => self.guards[guard].stop(),
            38..43 => self.start_guard(guard),
            43..55 => self.run_guard(guard),
            55..59 => self.deliver_late_seals(guard),
            59..61 => self.impersonate(guard),
            61..89 => self.attempt(),
            89..94 => self.commit_delayed(),
            94..96 => self.ledger.reload(),
            96..98 if self.false_at.is_none() => {
                self.backup = Backup { ledger: self.ledger.saved(), oracle: self.oracle.clone() };
            }
            98 => self.restore(),
            _ => self.expose_false_block(),
        }
    }

    /// Every honest participant returns, and must find the false block. The operator then restores.
    fn expose_false_block(&mut self) {
        let Some(number) = self.false_at else { return };
        for index in 0..HONEST {
            self.start_guard(index);
            self.run_guard(index);
            let Guard { name, alarm_at, .. } = &self.guards[index];
            if self.oracle.missed_false_block.contains(name) {
                assert_eq!(*alarm_at, Some(number), "Mandates: a false block was not found");
                self.count(Count::FalseBlocksFound);
            }
        }
        self.restore();
    }

    fn try_to_open_during_review(&mut self) {
        let Store { machine, tables, .. } = &mut self.ledger;
        let (epoch, after) = machine.holds_tip();
        let question = Question::Open { position: machine.record().end, timestamp_ms: self.now_ms };
        let end_ms = (self.now_ms + 1).next_multiple_of(self.params.block_interval_ms);
        let predictions = vec![(question, Answer::End { end_ms, amendment: None })];
        let call = ExtendHolds { epoch, after, predictions, is_caught_up: false };
        let stopped = machine.answer_extension(self.now_ms, "builder", call, tables).stopped;
        assert_eq!(stopped, Some(Stopped::ClosedForReview), "P2: a block opened during a review");
    }

    /// A restore or a forced recovery, either of which loses all that came after the backup.
    fn restore(&mut self) {
        let later = self.ledger.machine.recovery();
        let generation = later.generation + u64::from(self.rng.random_bool(0.5));
        let unix_s = (self.now_ms / 1000).max(later.forced_s + 1);
        let Store { machine, tables, .. } = &mut self.ledger;
        (*machine, *tables) = self.backup.ledger.clone();
        machine.go_on_by_force(Some(generation), unix_s, tables);
        let log = LogRecovery { forced_s: 0, now_ms: self.now_ms };
        self.execute(Command::NoteLogRecovery(Some(log)));
        let stopped_at = Object { entry: self.ledger.machine.holds_tip().1, blames_builder: false };
        let call = ReportOrder { stopped_at, order: Default::default() }.into();
        let participant = self.ledger.machine.confirmers().keys().next().unwrap().clone();
        self.execute(Command::ReportOrder { participant, call });
        self.try_to_open_during_review();
        self.execute(Command::ReopenAfter(self.ledger.machine.recovery()));

        self.oracle = Oracle::new(self.backup.oracle.keys.clone());
        self.letters.iter_mut().for_each(|letter| letter.is_spent = true);
        self.committed.truncate(self.ledger.machine.record().number as usize + 1);
        self.false_at = None;
        let head = self.committed.last().expect("it starts with genesis");
        self.truth = Reader::new(head, Position(0));
        self.gullible = Reader::new(head, Position(u64::MAX));
        self.guards.iter_mut().for_each(|it| *it = Guard::new(&it.name, &self.committed[0]));
        self.count(Count::Restores);
    }
}

#[test]
fn seeds_keep_every_mandate_against_a_coalition() {
    // The rarest planted bug shows in about one seed of 25.
    let (runs, is_chosen) = crate::run_seeds_or("0..150", |seed| {
        let mut coalition = Coalition::new(seed);
        (0..STEPS).for_each(|_| coalition.step());
        coalition.expose_false_block();
        coalition.counts
    });
    let mut total = BTreeMap::<_, usize>::new();
    runs.into_iter().flatten().for_each(|(count, more)| *total.entry(count).or_default() += more);
    println!("{total:?}");
    assert!(total.len() == Count::COUNT || is_chosen, "some kind of event never happened");
}
