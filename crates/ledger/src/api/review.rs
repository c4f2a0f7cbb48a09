//! Which writes get through while the ledger is closed for review.

use kestrel_protocol::{Role, log::NodeSignature};

use super::{
    error::Error,
    server::{Api, Credential},
};
use crate::rules::{CommandError, Party, Write, review_pass};

impl Api {
    /// Lets in a bank that only the review has turned away. The machine decides what it may do.
    pub fn despite_review(
        &self,
        admitted: Result<Party, Error>,
        Credential(hash): Credential,
    ) -> Result<Party, Error> {
        match admitted {
            Err(closed @ Error::Refused(CommandError::ClosedForReview)) => {
                self.replica.read(|ledger, _| ledger.authenticate(hash)).ok_or(closed)
            }
            other => other,
        }
    }

    /// A repeat needs none, since it only fetches its first result.
    pub async fn check_pass(
        &self,
        write: &Write,
        pass: Option<NodeSignature>,
    ) -> Result<(), Error> {
        self.admit(Credential(write.token_hash), |party| party == write.party).await?;
        let review =
            self.replica.read(|it, tables| it.review().filter(|_| !write.is_repeat(tables)));
        let Some((review, _)) = review else { return Ok(()) };
        let message = review_pass(self.genesis_config.genesis_hash(), review, write.token_hash);
        match pass.and_then(|pass| self.net.signer(message.as_bytes(), &pass)) {
            Some((name, role @ Role::Operator)) if self.net.topology().admits(&name, role) => {
                Ok(())
            }
            _ => Err(CommandError::ClosedForReview.into()),
        }
    }
}
