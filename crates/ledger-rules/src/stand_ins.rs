//! Committing a block that some participants have not confirmed.
//!
//! A mandate covers a block only if its participant has sealed no other at that height. The commit
//! records who was stood in for, and from where each of them has blocks to check.

use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    BlockHash, Submission,
    encoding::Extensible,
    ledger::Rejection,
    mandates::{Absence, Cover, Covers, Seal, StandIns},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Ledger,
    examine::tally,
    history::{Key, Subject},
    tables::ROOT,
};

/// What one participant's verifiers have sealed. Those on the hold list have one entry for each height.
#[derive(Default, Serialize, Deserialize)]
struct SealsRow {
    seals: Vec<Seal>,
}

/// The record of a commit that used a mandate. Mandates are long, so it has only their epochs.
#[derive(Serialize, Deserialize)]
struct StoodInRecord {
    mandates: Vec<(String, u64)>,
    handovers: Vec<u64>,
}

fn seals_key(participant: &str) -> Vec<u8> {
    [b"seals-", participant.as_bytes()].concat()
}

impl Ledger {
    /// A seal says nothing once the list has been cut back past it, or its height has committed.
    fn stands(&self, seal: &Seal) -> bool {
        let heights = self.head.number + 1..=self.head.number + self.holds.list().blocks() as u64;
        heights.contains(&seal.number) && self.holds.list().reaches(seal.holds)
    }

    fn standing_seals(&self, participant: &str, tables: &dyn ReadTables) -> Vec<Seal> {
        let Some(row) = tables.get(ROOT, &seals_key(participant)) else { return Vec::new() };
        let row = decode::<Extensible<SealsRow>>(&row);
        row.seals.iter().copied().filter(|seal| self.stands(seal)).collect()
    }

    pub(super) fn record_seals(&self, participant: &str, new: &[Seal], tables: &mut dyn Tables) {
        if !self.covers().contains_key(participant) {
            return;
        }
        let mut seals = self.standing_seals(participant, tables);
        for seal in new.iter().filter(|seal| self.stands(seal)) {
            match seals.iter_mut().find(|known| known.number == seal.number) {
                None => seals.push(*seal),
                // Two of its verifiers disagree, so no block at this height is covered.
                Some(known) if known != seal => {
                    let holds = std::cmp::min_by_key(known.holds, seal.holds, |it| it.len);
                    *known = Seal { holds, block: BlockHash::ZERO, ..*seal };
                }
                Some(_) => {}
            }
        }
        tables.put(ROOT, &seals_key(participant), encode(&Extensible::from(SealsRow { seals })));
    }

    /// Checks a submission whose confirmations are known to be good against the mandates and seals as
    /// they are now. That takes no signature, so it is done at every commit, whatever the epoch.
    pub(super) fn check_stand_ins(
        &self,
        submission: &Submission,
        tables: &dyn ReadTables,
    ) -> Result<(), Rejection> {
        let tally = tally(&self.confirmers.keys, self.covers(), submission);
        tally.check()?;
        let (number, hash) = (submission.header.number, submission.header.hash());
        let differs = |seal: &Seal| seal.number == number && seal.block != hash;
        let dissents = |name: &&String| self.standing_seals(name, tables).iter().any(differs);
        match tally.absent.into_iter().find(dissents) {
            Some(name) => Err(Rejection::Dissent { participant: name.clone() }),
            None => Ok(()),
        }
    }

    /// For a block that is about to become the head.
    pub(super) fn record_stand_ins(&mut self, submission: &Submission, tables: &mut dyn Tables) {
        let absent = tally(&self.confirmers.keys, self.covers(), submission).absent;
        let absent = Vec::from_iter(absent.into_iter().cloned());
        let began = Absence { number: submission.header.number, start: self.head.end };
        let changed = self.standings.by_name.iter();
        let changed = changed.filter(|(name, it)| it.absence.is_some() != absent.contains(name));
        // A verifier that confirms a block has checked every one before it that it had missed.
        for name in Vec::from_iter(changed.map(|(name, _)| name.clone())) {
            self.edit_standing(&name, tables, |it| it.absence = it.absence.xor(Some(began)));
        }
        let epoch_of = |name: String| {
            let mandate = self.standing(&name).and_then(|it| it.mandate.as_ref());
            (name, mandate.expect("it is covered").epoch)
        };
        let mandates = Vec::from_iter(absent.into_iter().map(epoch_of));
        let Some(oldest) = mandates.iter().map(|(_, epoch)| *epoch).min() else { return };
        let handovers = self.standings.by_name.values().flat_map(|it| &it.handovers);
        let mut handovers = Vec::from_iter(handovers.map(|it| it.epoch).filter(|it| *it > oldest));
        handovers.sort_unstable();
        let (key, record) = (began.number.to_be_bytes(), StoodInRecord { mandates, handovers });
        self.record_history(Key(Subject::StoodIn, &key), &encode(&record), tables);
    }
}

fn read_record(number: u64, tables: &dyn ReadTables) -> Option<StoodInRecord> {
    Key(Subject::StoodIn, &number.to_be_bytes()).read(tables).map(|row| decode(&row))
}

/// Lets a copy of a committed block's submission lack the confirmations that the first one lacked.
pub(super) fn read_excuses(number: u64, tables: &dyn ReadTables) -> Covers {
    let absent = read_record(number, tables).into_iter().flat_map(|record| record.mandates);
    absent.map(|(name, _)| (name, Cover::default())).collect()
}

/// The statements on which a committed block rested. `None` if every participant confirmed it.
pub fn read_stand_ins(number: u64, tables: &dyn ReadTables) -> Option<StandIns> {
    let StoodInRecord { mandates, handovers } = read_record(number, tables)?;
    let mandates = read_statements(mandates.into_iter().map(|(_, epoch)| epoch), tables);
    Some(StandIns { mandates, handovers: read_statements(handovers.into_iter(), tables) })
}

/// Tables that stand in for the archive lack a row until it has been fetched, so it tries them all.
fn read_statements<T: DeserializeOwned>(
    epochs: impl Iterator<Item = u64>,
    tables: &dyn ReadTables,
) -> Vec<T> {
    let rows =
        epochs.filter_map(|epoch| Key(Subject::Statement, &epoch.to_be_bytes()).read(tables));
    rows.map(|row| decode(&row)).collect()
}
