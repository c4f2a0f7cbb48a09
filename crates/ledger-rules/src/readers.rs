//! Read-only tokens. Each reads all that its party can, and no write is ever authenticated by one.

use alloy_primitives::B256;
use kestrel_machine::Tables;
use serde::{Deserialize, Serialize};

use super::{About, CommandError, Done, Kind, Ledger, Outcome, Party, tokens::retire};

/// For one party. Each token has its own share of a replica, so many would crowd other parties out.
pub(super) const MAX_READERS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewReader {
    pub name: String,
    pub token_hash: B256,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderName {
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Reader {
    party: Party,
    name: String,
}

impl Ledger {
    /// The party for which a read-only token reads.
    pub fn authenticate_reader(&self, token_hash: B256) -> Option<Party> {
        self.readers.get(&token_hash).map(|reader| reader.party)
    }

    /// The party, the name and the hash of every read-only token.
    pub fn readers(&self) -> impl Iterator<Item = (Party, &str, B256)> {
        self.readers.iter().map(|(hash, reader)| (reader.party, reader.name.as_str(), *hash))
    }

    /// The name and the hash of each of a party's read-only tokens.
    pub fn readers_of(&self, party: Party) -> impl Iterator<Item = (&str, B256)> {
        let own = self.readers.iter().filter(move |(_, reader)| reader.party == party);
        own.map(|(hash, reader)| (reader.name.as_str(), *hash))
    }

    /// It replaces one of the same name.
    pub(super) fn add_reader(
        &mut self,
        party: Party,
        new: &NewReader,
        tables: &mut dyn Tables,
    ) -> Outcome {
        if self.readers_of(party).filter(|(name, _)| *name != new.name).count() >= MAX_READERS {
            return Err(CommandError::TooManyReadTokens);
        }
        self.take_own_token(party, new.token_hash, tables)?;
        self.end_readers(party, Some(&new.name), tables);
        self.readers.insert(new.token_hash, Reader { party, name: new.name.clone() });
        self.store_readers(tables);
        self.tell(party, Kind::ReadTokenAdded, 0, About::Reader(new.name.clone()), tables);
        Ok(Done::Reader(new.name.clone()))
    }

    pub(super) fn remove_reader(
        &mut self,
        party: Party,
        name: &str,
        tables: &mut dyn Tables,
    ) -> Outcome {
        match self.end_readers(party, Some(name), tables) {
            0 => Err(CommandError::ReadTokenMissing),
            _ => Ok(Done::Reader(name.into())),
        }
    }

    /// Ends the party's read-only token of that name, or all of them. Returns how many that was.
    pub(super) fn end_readers(
        &mut self,
        party: Party,
        name: Option<&str>,
        tables: &mut dyn Tables,
    ) -> usize {
        let is_named = |it: &Reader| it.party == party && name.is_none_or(|name| it.name == name);
        let ended = Vec::from_iter(self.readers.extract_if(.., |_, reader| is_named(reader)));
        for (hash, reader) in &ended {
            retire(hash, party, tables);
            self.store_readers(tables);
            self.tell(party, Kind::ReadTokenRemoved, 0, About::Reader(reader.name.clone()), tables);
        }
        ended.len()
    }
}
