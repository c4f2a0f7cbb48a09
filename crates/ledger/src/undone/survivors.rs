//! What the followers that have outlived a lost history still have of it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use alloy_primitives::Address;
use futures::future::join_all;
use kestrel_net::{CallError, Net, blocking};
use kestrel_protocol::{
    Role, TxHash,
    undone::{
        FenceExpiries, GetLastHeads, GetSignedHeads, LastHead, ReadJournal, ReadStoredRefusals,
    },
};
use kestrel_refusals::{Commit, Evidence, Restored, journal};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::chain::Chain;

/// A follower that is this slow to answer at all is left for the next search.
const FIRST_CALL_LIMIT: Duration = Duration::from_secs(2);
const CALL_LIMIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);
/// An honest follower has fewer.
const MOST_HEADS: usize = 32;

/// It lasts for a review, so a follower that has been read may then be emptied.
#[derive(Default)]
pub(super) struct Survivors(BTreeMap<String, Survivor>);

#[derive(Clone, Copy, Default)]
struct Survivor {
    /// The file of its journal that was read last, and may have grown since.
    file: u64,
    /// The ID of the oldest file that was read, which is when that was begun, by the node's clock.
    journal_began_ms: Option<u64>,
    is_fenced: bool,
    has_answered: bool,
    /// The last other account for fees that it heard of, and when.
    fees: Option<(u64, Address)>,
}

impl Survivors {
    /// What the rpc nodes have recorded is then all that they will show of the earlier histories.
    pub async fn fence(&mut self, net: &Net, fence: FenceExpiries) {
        let topology = net.topology();
        let calls = topology.of_role(Role::Rpc).map(async |node| {
            (node.name.clone(), net.peer(&node.name).call(&fence, FIRST_CALL_LIMIT).await)
        });
        for (name, answer) in join_all(Vec::from_iter(calls)).await {
            self.0.entry(name).or_default().is_fenced = answer.is_ok();
        }
    }

    pub async fn read(&mut self, net: &Net, chain: &Chain, evidence: &Arc<Mutex<Evidence>>) {
        let topology = net.topology();
        let followers = topology.nodes.iter().filter(|it| Role::FOLLOWERS.contains(&it.role));
        let reads = followers.map(async |node| {
            let known = self.0.get(&node.name).copied().unwrap_or_default();
            let read = known.read(net, &node.name, node.role, chain, evidence).await;
            (node.name.clone(), read.unwrap_or(Survivor { has_answered: false, ..known }))
        });
        let read = join_all(Vec::from_iter(reads)).await;
        self.0.extend(read);
    }

    /// Whether this rpc node was fenced, and then read to its end, at the last try.
    pub fn has_answered(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|it| it.is_fenced && it.has_answered)
    }

    /// Whether its journal has been read from before that time. It has not if the node was emptied since.
    pub fn has_journal_from(&self, name: &str, time_s: u64) -> bool {
        self.0.get(name).is_some_and(|it| it.has_journal_from(time_s))
    }

    pub fn lost_fee_account(&self, chain: &Chain) -> Option<Address> {
        let heard = self.0.values().filter_map(|it| it.fees);
        heard.filter(|it| chain.has_revived_fees(*it)).max().map(|(_, account)| account)
    }

    /// Takes the rpc nodes' stored blocks as evidence. It returns any other hashes that they give.
    pub async fn read_stored(
        &self,
        net: &Net,
        call: &ReadStoredRefusals,
        evidence: &Mutex<Evidence>,
    ) -> Vec<TxHash> {
        let topology = net.topology();
        let nodes = topology.of_role(Role::Rpc).filter(|it| self.has_answered(&it.name));
        let reads = nodes.map(async |node| {
            loop {
                match net.peer(&node.name).call(call, CALL_LIMIT).await {
                    Ok(None) => sleep(POLL).await,
                    read => break read.ok().flatten().unwrap_or_default(),
                }
            }
        });
        let mut reported = Vec::new();
        for stored in join_all(Vec::from_iter(reads)).await {
            let mut evidence = evidence.lock();
            stored
                .blocks
                .into_iter()
                .for_each(|(block, hashes)| evidence.add_stored(block, hashes));
            reported.extend(stored.reported);
        }
        reported
    }
}

impl Survivor {
    fn has_journal_from(&self, time_s: u64) -> bool {
        self.journal_began_ms.is_some_and(|ms| ms / 1000 <= time_s)
    }

    async fn read(
        mut self,
        net: &Net,
        name: &str,
        role: Role,
        chain: &Chain,
        evidence: &Arc<Mutex<Evidence>>,
    ) -> Result<Self, CallError> {
        let node = net.peer(name);
        let heads = node.call(&GetLastHeads, FIRST_CALL_LIMIT).await?;
        for LastHead { history, number, hash, time_ms } in heads.into_iter().take(MOST_HEADS) {
            evidence.lock().add_head(history, number, hash, time_ms);
        }
        let (signed, own) = (node.call(&GetSignedHeads, CALL_LIMIT).await?, chain.clone());
        let authenticate = move || {
            let signed = signed.iter().take(GetSignedHeads::MOST);
            Vec::from_iter(signed.filter_map(|it| own.authenticate(it)))
        };
        for heartbeat in blocking(authenticate).await {
            let fees = heartbeat.terms.and_then(|it| Some((heartbeat.time_ms, it.fee_account?)));
            self.fees = self.fees.max(fees.filter(|it| chain.has_revived_fees(*it)));
            evidence.lock().add_commit(heartbeat.recovery(), Commit::from(&heartbeat));
            heartbeat.log_forced_s.into_iter().for_each(|it| evidence.lock().add_heard_log(it));
        }
        // The operator may have put back the folder that it had moved aside.
        if !self.has_journal_from(chain.head().timestamp_s) {
            (self.file, self.journal_began_ms) = (0, None);
        }
        let (mut next, mut room) =
            ((role == Role::Rpc).then_some(self.file), 2 * journal::MOST_BYTES);
        while let Some(least_id) = next
            && let Some(file) = node.call(&ReadJournal(least_id), CALL_LIMIT).await?
        {
            let bytes = journal::LEAST_FILE_BYTES.max(file.bytes.len() as u64);
            let endless = || CallError::Invalid("the journal is longer than any can be".into());
            room = room.checked_sub(bytes).ok_or_else(endless)?;
            (self.file, next) = (file.id, file.id.checked_add(1));
            self.journal_began_ms.get_or_insert(file.id);
            let evidence = evidence.clone();
            let add = move |entry| evidence.lock().add_entry(entry);
            blocking(move || journal::entries(&file).for_each(add)).await;
        }
        Ok(Self { has_answered: true, ..self })
    }
}
