//! `harrowgate_activate`. The replica that is asked calls every node.

use jsonrpsee::types::Params;
use kestrel_node::activation::{Activated, activate};
use serde_json::json;

use super::{
    fields::Fields,
    server::{Answer, Api, Credential},
    views::{Quantity, render},
};
use crate::rules::Party;

impl Api {
    pub async fn activate(&self, credential: Credential, params: &Params<'_>) -> Answer {
        self.admit_writer(credential, |party| party == Party::Operator).await?;
        let mut fields = Fields::new(params)?;
        let gone = fields.optional("gone", Fields::take)?.unwrap_or_default();
        fields.finish()?;

        let before = self.replica.read(|ledger, _| ledger.heartbeat().active_version);
        let Activated { version, outdated } = activate(&self.net, before, &gone).await?;
        tracing::info!(before, version, ?gone, "the operator has activated a protocol version");
        Ok(render(&json!({ "protocolVersion": Quantity(version.into()), "outdated": outdated })))
    }
}
