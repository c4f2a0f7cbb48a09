//! `harrowgate_activate`. The replica that is asked calls every node.

use jsonrpsee::types::Params;
use kestrel_node::activation::{Activated, activate};
use kestrel_protocol::{Fork, VERSION};
use serde_json::json;

use super::{
    error::Error,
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
        let may_lock_out = fields.optional("lockOutBanks", Fields::take)?.unwrap_or(false);
        let pass = fields.optional("reviewPass", Fields::take)?;
        fields.finish()?;
        let review = self.replica.read(|it, tables| {
            (it.is_closed() || it.doubts_token(Party::Operator, tables)).then(|| it.recovery())
        });
        if let Some(review) = review {
            self.verify_pass(review, credential, pass)?;
        }

        let banks = self.replica.read(|ledger, _| ledger.locked_out_by_version_5());
        if let Some(bank) = banks.first().filter(|_| !may_lock_out) {
            let problem = format!(
                "banks that still have the token that `init` made could then not even revoke: {}, \
                 such as {bank}. Have them replace it under the earlier release, or accept that \
                 (`--lock-out-banks`)",
                banks.len()
            );
            return Err(Error::invalid("lockOutBanks", problem));
        }

        let (before, awaits_keys) =
            self.replica.read(|it, _| (it.heartbeat().active_version, it.awaits_own_keys()));
        let highest = if awaits_keys { Fork::OwnKeys.first_version() - 1 } else { VERSION };
        let Activated { version, outdated } = activate(&self.net, before..=highest, &gone).await?;
        tracing::info!(before, version, ?gone, "the operator has activated a protocol version");
        let mut reply =
            json!({ "protocolVersion": Quantity(version.into()), "outdated": outdated });
        if awaits_keys {
            reply["awaitsOwnKeys"] = json!(self.replica.read(|ledger, _| ledger.officers_note()));
        }
        Ok(render(&reply))
    }
}
