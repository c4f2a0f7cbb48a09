//! Signing with a node's own TLS key, for messages that reach their reader through another node.

use std::sync::Arc;

use alloy_primitives::Bytes;
use kestrel_protocol::{Role, log::NodeSignature};
use parking_lot::Mutex;
use tokio_rustls::rustls::{
    SignatureScheme,
    crypto::WebPkiSupportedAlgorithms,
    pki_types::{CertificateDer, UnixTime},
    server::danger::ClientCertVerifier,
    sign::Signer,
};
use webpki::EndEntityCert;

use crate::{SetupError, tls};

/// Why a signature is not taken.
pub(crate) enum Untrusted {
    Forged,
    /// Its certificate may have been good until it expired, or its authority was retired.
    Outdated,
}

pub(crate) struct Signatures {
    deployment: Option<String>,
    certificates: Vec<Bytes>,
    key: Box<dyn Signer>,
    authority: Arc<dyn ClientCertVerifier>,
    algorithms: WebPkiSupportedAlgorithms,
    /// The last certificate that the authority was found to have issued. A feed has one signer
    /// for long stretches.
    last_checked: Mutex<Option<(Bytes, (String, Role))>>,
}

impl Signatures {
    pub fn new(identity: &tls::Identity) -> Result<Self, SetupError> {
        let (provider, (chain, key)) =
            (tls::provider(), tls::parse(&identity.certificate, &identity.key)?);
        let algorithms = provider.signature_verification_algorithms;
        let key = provider.key_provider.load_private_key(key).map_err(tls::bad)?;
        let key = key.choose_scheme(&algorithms.supported_schemes());
        Ok(Self {
            deployment: tls::Certificate::from_pem(&identity.certificate)?.deployment,
            certificates: chain.iter().map(|der| Bytes::copy_from_slice(der)).collect(),
            key: key.ok_or_else(|| tls::bad("the key is of an unsupported kind"))?,
            authority: identity.caller_verifier()?,
            algorithms,
            last_checked: Mutex::default(),
        })
    }

    /// `message` must start with a label, so that it can stand for nothing else that the key signs.
    pub fn sign(&self, message: &[u8]) -> NodeSignature {
        NodeSignature {
            certificates: self.certificates.clone(),
            scheme: self.key.scheme().into(),
            signature: self.key.sign(message).expect("a loaded key signs").into(),
        }
    }

    /// Fails unless a trusted authority issued this chain of certificates, and it has not expired.
    pub fn check(&self, chain: &[CertificateDer]) -> Result<(), SetupError> {
        let (own, issuers) =
            chain.split_first().ok_or_else(|| tls::bad("there is no certificate"))?;
        self.authority.verify_client_cert(own, issuers, UnixTime::now()).map(drop).map_err(tls::bad)
    }

    /// The name and role of the node of this deployment that signed `message`.
    pub fn signer(
        &self,
        message: &[u8],
        signed: &NodeSignature,
    ) -> Result<(String, Role), Untrusted> {
        let chain: Vec<_> =
            signed.certificates.iter().map(|der| CertificateDer::from_slice(der)).collect();
        let own = chain.first().filter(|own| self.is_signed_by(own, message, signed));
        let own = own.ok_or(Untrusted::Forged)?;
        let mut last = self.last_checked.lock();
        if let Some((_, subject)) = last.as_ref().filter(|(checked, _)| checked[..] == own[..]) {
            return Ok(subject.clone());
        }
        if self.check(&chain).is_err() {
            let is_ours =
                tls::Certificate::from_der(own).is_ok_and(|it| it.deployment == self.deployment);
            return Err(if is_ours { Untrusted::Outdated } else { Untrusted::Forged });
        }
        let subject = tls::subject(own).ok_or(Untrusted::Forged)?;
        Ok(last.insert((Bytes::copy_from_slice(own), subject)).1.clone())
    }

    fn is_signed_by(
        &self,
        certificate: &CertificateDer,
        message: &[u8],
        signed: &NodeSignature,
    ) -> bool {
        let scheme = SignatureScheme::from(signed.scheme);
        let known = self.algorithms.mapping.iter().find(|(known, _)| *known == scheme);
        let Some((_, [algorithm, ..])) = known else { return false };
        EndEntityCert::try_from(certificate)
            .is_ok_and(|key| key.verify_signature(*algorithm, message, &signed.signature).is_ok())
    }
}
