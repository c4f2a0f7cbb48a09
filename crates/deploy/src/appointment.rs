//! The authority's consent to an officer's new token.

use std::path::Path;

use alloy_primitives::B256;
use kestrel_ledger::rules::Appointment;
use kestrel_net::{Net, Topology};
use kestrel_protocol::{Role, log::NodeSignature};

use super::{Folder, folder::TOPOLOGY};

impl Folder {
    /// The key that signs is issued for this one signature, and is never written down.
    pub fn authorize_appointment(
        path: &Path,
        officer: &str,
        token_hash: B256,
    ) -> anyhow::Result<NodeSignature> {
        let (secrets, genesis) = Self::chain_in(path)?;
        let signer = secrets.authority.issue(Appointment::SIGNER, Role::Operator)?;
        let net = Net::client(&signer, Topology::read(&path.join(TOPOLOGY))?)?;
        Ok(net.sign(Appointment::message(genesis.hash, officer, token_hash).as_bytes()))
    }
}
