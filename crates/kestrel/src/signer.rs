//! Signing for a participant, with the files of one of its verifiers.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, anyhow, ensure};
use kestrel_net::{Net, Topology, files};
use kestrel_node::{
    certificates::read_identity,
    config::{Config, Keys},
};
use kestrel_protocol::{
    Call, Fork, PublicKey, Role, SecretKey,
    ledger::{GetConfirmers, GetHead, Recovery},
    mandates::{GetMandates, Mandate, Mandates, NewKey, Refusal, Signed, Statement},
};
use kestrel_verifier::KeyRing;

/// It outlasts several attempts, since a change of key may wait for the archive.
const CALL_LIMIT: Duration = Duration::from_secs(30);

pub struct Signer {
    pub participant: String,
    pub is_reference: bool,
    pub ring: KeyRing,
    pub net: Net,
    chain_id: u64,
}

/// What Harrowgate says of the participants. A statement made from it fails if that has changed since.
pub struct Roll {
    pub keys: BTreeMap<String, PublicKey>,
    pub mandates: Mandates,
    recovery: Recovery,
}

impl Signer {
    /// The verifier need not be running.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let config = Config::read(path)?;
        let (keys, role) = (Keys::read(&config.keys)?, config.role);
        let participant = keys.secrets.participant.filter(|_| role == Role::Verifier);
        let participant = participant
            .with_context(|| format!("--config: {} is not a verifier's", path.display()))?;
        let genesis = files::read_genesis(&config.genesis)?;
        let keys_dir = config.keys.parent().unwrap_or(Path::new(""));
        Ok(Self {
            ring: KeyRing::load(keys_dir, &participant, &genesis)?,
            participant: participant.name,
            is_reference: config.reference.unwrap_or(false),
            net: Net::client(&read_identity(&config.keys)?, Topology::read(&config.topology)?)?,
            chain_id: genesis.params.chain_id,
        })
    }

    pub async fn roll(&self) -> anyhow::Result<Roll> {
        let head = self.read(&GetHead).await?;
        let mandates = match head.may_have_mandates {
            true => self.read(&GetMandates {}).await?,
            false => Mandates::default(),
        };
        ensure!(Fork::Mandates.is_active_in(head.active_version), Refusal::NotActivated);
        Ok(Roll { keys: self.read(&GetConfirmers).await?, mandates, recovery: head.recovery() })
    }

    /// Lets any `any` of `deputies` confirm, or with `None` of all the others. 0 ends the mandate.
    pub async fn give_mandate(
        &self,
        roll: &Roll,
        any: u32,
        deputies: Option<&[String]>,
    ) -> anyhow::Result<()> {
        let mut chosen = roll.keys.clone();
        chosen.remove(&self.participant);
        if let Some(named) = deputies {
            if let Some(name) = named.iter().find(|name| !chosen.contains_key(*name)) {
                anyhow::bail!("--of: {name:?} is not another confirming participant");
            }
            chosen.retain(|name, _| named.contains(name));
        }
        let deputies = chosen.into_iter().filter(|_| any > 0).map(|(name, key)| (name, key.into()));
        let (participant, recovery, sequence) = self.place(roll);
        let (participant, deputies) = (participant.into(), deputies.collect());
        self.send(roll, Mandate { participant, recovery, sequence, any, deputies }).await
    }

    pub async fn replace_key(&self, roll: &Roll, new: &SecretKey) -> anyhow::Result<()> {
        self.send(roll, NewKey::new(self.chain_id, self.place(roll), new)).await
    }

    fn place(&self, roll: &Roll) -> (&str, Recovery, u64) {
        let last = roll.mandates.sequences.get(&self.participant).unwrap_or(&0);
        (&self.participant, roll.recovery, last + 1)
    }

    async fn send<T: Statement>(&self, roll: &Roll, statement: T) -> anyhow::Result<()>
    where
        Signed<T>: Call<Reply = Result<(), Refusal>>,
    {
        let name = &self.participant;
        let known = roll
            .keys
            .get(name)
            .ok_or_else(|| anyhow!("{name}: {}", Refusal::UnknownParticipant))?;
        let key = self.ring.find(known).with_context(|| KeyRing::lacking(name, *known))?;
        let signed = Signed::new(self.chain_id, statement, key);
        let reply = self.net.group(Role::Ledger).call(&signed, CALL_LIMIT).await;
        let reply = reply.context("this may or may not have applied, so run it again")?;
        reply.with_context(|| format!("Harrowgate refuses what {name} signed"))
    }

    async fn read<C: Call>(&self, call: &C) -> anyhow::Result<C::Reply> {
        let reply = self.net.group(Role::Ledger).call(call, CALL_LIMIT).await;
        reply.context("cannot read from Harrowgate")
    }
}
