//! Which calls get through while the ledger, or their party, is in review.

use kestrel_protocol::{Role, ledger::Recovery, log::NodeSignature};

use super::{
    error::Error,
    fields::Fields,
    methods::Read,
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
            Err(
                closed @ Error::Refused(CommandError::ClosedForReview | CommandError::BankInReview),
            ) => self.replica.read(|ledger, _| ledger.authenticate(hash)).ok_or(closed),
            other => other,
        }
    }

    /// As [`Api::despite_review`], and also with a new token that waits for the approver. That is all
    /// that the bank has left to repeat its rotation with. The machine takes no new command from it.
    pub fn despite_rotation(
        &self,
        admitted: Result<Party, Error>,
        credential @ Credential(hash): Credential,
    ) -> Result<Party, Error> {
        match self.despite_review(admitted, credential) {
            Err(unknown @ Error::Refused(CommandError::Unauthenticated)) => {
                self.replica.read(|it, _| it.bank_awaiting(hash)).map(Party::Bank).ok_or(unknown)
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
        let review = kestrel_cold::read(|| {
            self.replica.read(|it, tables| {
                (it.needs_review_pass(write, tables) && !write.is_repeat(tables))
                    .then(|| it.recovery())
            })
        });
        let review = review.await?;
        review.map_or(Ok(()), |it| self.verify_pass(it, Credential(write.token_hash), pass))
    }

    /// Keeps the banks' business from a token that the lost history may have replaced.
    pub fn check_reader(
        &self,
        method: Read,
        (party, credential): (Party, Credential),
        fields: &mut Fields<'_>,
    ) -> Result<(), Error> {
        let pass = fields.optional("reviewPass", Fields::take)?;
        if party == Party::Builder && self.replica.read(|it, all| it.doubts_builders_token(all)) {
            return Err(CommandError::ClosedForReview.into());
        }
        // The requests are those of the review, which the approver has to answer.
        let is_private = !method.allows(Party::Builder) && !matches!(method, Read::ListRequests);
        if !(is_private && party.is_officer()) {
            return Ok(());
        }
        let review =
            self.replica.read(|it, tables| it.doubts_token(party, tables).then(|| it.recovery()));
        review.map_or(Ok(()), |review| self.verify_pass(review, credential, pass))
    }

    pub fn verify_pass(
        &self,
        review: Recovery,
        Credential(hash): Credential,
        pass: Option<NodeSignature>,
    ) -> Result<(), Error> {
        let message = review_pass(self.genesis_config.genesis_hash(), review, hash);
        match pass.and_then(|pass| self.net.signer(message.as_bytes(), &pass)) {
            Some((name, role @ Role::Operator)) if self.net.topology().admits(&name, role) => {
                Ok(())
            }
            _ => Err(CommandError::ClosedForReview.into()),
        }
    }
}
